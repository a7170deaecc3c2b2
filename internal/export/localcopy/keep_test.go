package localcopy

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

func TestAFolderKeepsItsIndexWhateverBecomesOfItsStore(t *testing.T) {
	t.Parallel()
	own, other := newMockExport(64, 1, 1<<20, ""), newMockExport(64, 1, 1<<20, "")
	other.head.Series.Name = 8
	for name, lose := range map[string]func(store string) error{
		"damaged":   func(store string) error { return os.WriteFile(filepath.Join(store, "MANIFEST"), []byte("junk"), 0o600) },
		"discarded": os.RemoveAll,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			c, stop := start(t, Options{From: serveMock(t, own), Dir: dir})
			own.expectAll(t, c, 1)
			must(0, errors.Join(stop(), lose(filepath.Join(dir, storeDir))))

			c = must(Open(t.Context(), Options{From: serveMock(t, other), Dir: dir}))
			ended := make(chan error, 1)
			go func() { ended <- c.Run(t.Context(), must(net.Listen("tcp", "127.0.0.1:0"))) }()
			await(t, func() bool { return len(ended) > 0 || c.Ready() == nil })
			if len(ended) == 0 {
				t.Fatal("the copy answers from another index")
			} else if err := errors.Join(<-ended, c.Close()); !errors.Is(err, errOtherIndex) {
				t.Fatal(err)
			}
			c, _ = start(t, Options{From: serveMock(t, own), Dir: dir})
			own.expectAll(t, c, 1)
		})
	}
}

func TestADamagedFolderWithNoMarkTakesOnlyAPinnedIndex(t *testing.T) {
	t.Parallel()
	own, other, dir := newMockExport(64, 1, 1<<20, ""), newMockExport(64, 1, 1<<20, ""), t.TempDir()
	other.head.Series.Name = 8
	c, stop := start(t, Options{From: serveMock(t, own), Dir: dir})
	own.expectAll(t, c, 1)
	mark := filepath.Join(dir, indexMark+formatIndex(own.head.Series.Index()))
	must(0, errors.Join(stop(), os.Remove(mark), os.WriteFile(filepath.Join(dir, storeDir, "MANIFEST"), []byte("junk"), 0o600)))

	c = must(Open(t.Context(), Options{From: serveMock(t, other), Dir: dir}))
	ended := make(chan error, 1)
	go func() { ended <- c.Run(t.Context(), must(net.Listen("tcp", "127.0.0.1:0"))) }()
	await(t, func() bool { return len(ended) > 0 || c.Ready() == nil })
	if len(ended) == 0 {
		t.Fatal("the copy answers from another index")
	} else if err := errors.Join(<-ended, c.Close()); !errors.Is(err, errNameless) {
		t.Fatal(err)
	}
	c, _ = start(t, Options{From: serveMock(t, own), Dir: dir, Pins: []string{export.PinOf(own.key).String()}})
	own.expectAll(t, c, 1)
}

func TestNoMemoOutlastsEntriesThatCameWithoutAChange(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	c, _ := start(t, Options{From: serveMock(t, m), Dir: t.TempDir()})
	m.expectAll(t, c, 1)
	d := c.data.Load()
	d.writing.Lock()
	defer d.writing.Unlock()
	before := d.memos
	if must(0, d.write(store.Update{Drop: index.Spans{{First: 1, Last: 1}}}, *d.state())); d.memos == before {
		t.Error("the memos are still in use")
	}
}

func TestABaseReplacesAStoreOnlyIfItHasWhatThatLacks(t *testing.T) {
	t.Parallel()
	baseAt := func(from index.Position, withholds ...index.ProviderNumber) *export.Base {
		base := &export.Base{EntryBytes: 31e9, Withholds: withholds}
		base.From.Mark.Position = from
		return base
	}
	few, many := index.Spans{{Last: 100}}, index.Spans{{Last: index.Slots / 4}}
	for name, test := range map[string]struct {
		lost      index.Spans
		allowed   []index.ProviderNumber
		offered   *export.Base
		startOver bool
	}{
		"a few slots":                  {lost: few, offered: baseAt(20)},
		"many slots":                   {lost: many, offered: baseAt(20), startOver: true},
		"many, and the same base":      {lost: many, offered: baseAt(10)},
		"many, and no base":            {lost: many},
		"a provider that it withholds": {allowed: []index.ProviderNumber{3, 4}, offered: baseAt(20, 4)},
		"a provider that the base has": {allowed: []index.ProviderNumber{3}, offered: baseAt(10, 4), startOver: true},
		"nothing, and a base is new":   {offered: baseAt(20)},
	} {
		s := &state{Base: *baseAt(10), Held: allSlots.Without(test.lost)}
		if err := checkBase(s, test.allowed, test.offered); errors.Is(err, errStartOver) != test.startOver {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStoreThatCannotBeReadIsReplacedAfterAGrace(t *testing.T) {
	t.Parallel()
	m, dir := newMockExport(64, 1, 1<<20, ""), t.TempDir()
	c, stop := start(t, Options{From: serveMock(t, m), Dir: dir})
	m.expectAll(t, c, 1)
	manifest := filepath.Join(dir, storeDir, "MANIFEST")
	// The first page of a process's memory gives EIO.
	must(0, errors.Join(stop(), os.Remove(manifest), os.Symlink("/proc/self/mem", manifest)))

	var clock atomic.Int64
	c, _ = start(t, Options{From: serveMock(t, m), Dir: dir, Now: func() time.Duration { return time.Duration(clock.Add(1)) }})
	await(t, func() bool { return c.Progress().Stage == Unopened || testutil.ToFloat64(c.restarts) > 0 })
	if testutil.ToFloat64(c.restarts) > 0 {
		t.Fatal("the first failed read has cost the copy its store")
	}
	clock.Add(int64(20 * time.Second))
	m.expectAll(t, c, 1)
}
