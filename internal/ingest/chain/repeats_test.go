package chain

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/apply"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// filtering gives w's followers a folder of keys, and returns the count of dropped repeats.
func (w *world) filtering() *int {
	dropped := new(int)
	w.keys = &repeats.KeyFiles{FS: vfs.NewMem(), Filtered: func(n int, err error) {
		*dropped += n
		if err != nil {
			w.t.Errorf("filtering: %v", err)
		}
	}}
	return dropped
}

func shuffled(seed uint64, numbers []int) []int {
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	return numbers
}

func TestRepeatsAreDroppedAtTheWorker(t *testing.T) {
	w := newWorld(t)
	dropped, p := w.filtering(), w.publisher("p")
	send := func(seed uint64, n, wantDropped int) {
		t.Helper()
		*dropped = 0
		p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: w.link(slices.Collect(slices.Chunk(shuffled(seed, count(0, n)), n/3))...)})
		p.sync()
		if *dropped != wantDropped {
			t.Fatalf("%d repeats were dropped, want %d", *dropped, wantDropped)
		}
		for i := 0; i < n; i += 97 {
			w.wantFound(i, "a=m@")
		}
	}
	send(1, 60_000, 0) // several steps
	send(2, 66_000, 60_000)
	p.restart()
	send(3, 66_000, 66_000)
	p.remove("a")
	send(4, 3000, 0)
	p.remove("a")
	p.sync()
	if files, _ := w.keys.FS.List(""); len(files) > 0 {
		t.Fatalf("the keys of a removed context stay: %q", files)
	}
}

// Another publisher removes the context and starts it again, between the verdict and the step.
func TestFilteredStepIsRefusedOnceItsContextHasChanged(t *testing.T) {
	w := newWorld(t)
	dropped, p, other := w.filtering(), w.publisher("p"), w.publisher("other")
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: other.id})
	p.add("a", "m", count(0, 1000)...)
	p.sync()
	p.add("a", "m", shuffled(1, count(0, 1000))...)
	_ = p.announce()
	w.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
		w.Intercept, other.follower.Keys = nil, nil
		again := other.adding("a", "m", -1)
		again.Provider = p.id
		other.publish(wire.Ad{Provider: p.id, ContextID: []byte("a"), Remove: true})
		other.publish(again)
		other.sync()
		return apply(), nil
	}
	if p.round() == nil || *dropped != 1000 {
		t.Fatalf("want a refusal of a step without its 1,000 repeats, of which %d were dropped", *dropped)
	}
	p.sync()
	for n := -1; n < 1000; n++ {
		w.wantFound(n, "a=m@")
	}
}

// TestFilterLosesNothing runs overlapping advertisements through lost steps, resets, restarts, and files that are damaged or from the past.
func TestFilterLosesNothing(t *testing.T) {
	t.Parallel()
	const blocks = 4
	dropped := 0
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		counted, p := w.filtering(), w.publisher("p")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		w.Intercept = func(step control.Step, apply func() control.Receipt) (control.Receipt, error) {
			if len(step.Runs) == 0 || random.IntN(6) > 0 {
				return apply(), nil
			} else if random.IntN(2) == 0 {
				apply()
			}
			return control.Receipt{}, control.ErrUnavailable
		}
		w.fault = func(cid.Cid) error {
			w.now = w.now.Add(time.Duration(random.IntN(2)) * apply.StepAge) // cuts steps at random places
			return nil
		}
		held, past := map[int]bool{}, vfs.NewMem()
		p.publish(wire.Ad{})
		p.sync()
		for range 8 {
			switch rapid.IntRange(0, 11).Draw(t, "action") {
			case 0:
				p.remove("a")
				clear(held)
			case 1:
				p.restart()
			case 2:
				w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
				p.sync()
			case 3:
				past = vfs.NewMem()
				if _, err := vfs.Clone(w.keys.FS, past, "/", "/"); err != nil {
					t.Fatal(err)
				}
			case 4:
				w.keys.FS, past = past, vfs.NewMem()
			case 5:
				key := backlog.KeyOf(&wire.Ad{Provider: p.id, ContextID: []byte("a")})
				file, _ := w.keys.FS.OpenReadWrite(hex.EncodeToString(key[:16]), "")
				_, _ = file.WriteAt([]byte("damage"), random.Int64N(8000))
				_ = file.Close()
			default:
				var chunks [][]int
				for _, b := range rapid.SliceOfN(rapid.IntRange(0, blocks-1), 1, 2).Draw(t, "blocks") {
					chunks, held[b] = append(chunks, shuffled(random.Uint64(), count(b*repeats.FewestKeys, repeats.FewestKeys))), true
				}
				p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: w.link(chunks...)})
				if random.IntN(3) > 0 {
					_ = p.round()
				}
			}
		}
		p.sync()
		for n := 0; n < blocks*repeats.FewestKeys; n += 16 {
			if found := len(w.Find(hash(n))) > 0; found != held[n/repeats.FewestKeys] {
				t.Fatalf("hash %d: found is %v", n, found)
			}
		}
		dropped += *counted
	})
	if dropped == 0 {
		t.Error("no repeat was dropped")
	}
}

type smallDisk struct {
	vfs.FS
	free uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 4000}, nil
}

func TestKeysGiveWay(t *testing.T) {
	w := newWorld(t)
	w.filtering()
	disk, p := &smallDisk{FS: w.keys.FS, free: 1000}, w.publisher("p")
	w.keys.FS = disk
	want := func(shortfall uint64, files int) {
		t.Helper()
		got, err := w.keys.Shortfall()
		if names, _ := disk.List(""); err != nil || got != shortfall || len(names) != files {
			t.Fatalf("%d bytes are lacking, with files %q: %v", got, names, err)
		}
	}
	for _, context := range []string{"a", "b", "c"} {
		p.add(context, "m", count(0, 300)...)
	}
	p.sync()
	want(0, 3)
	disk.free = 999
	want(1, 3)
	p.add("d", "m", count(0, 300)...)
	p.sync()
	for files, now := range []time.Time{time.Now(), time.Now().Add(repeats.KeysKept)} {
		if err := w.keys.Trim(now, 1); err != nil {
			t.Fatal(err)
		}
		want(1, 2-2*files)
	}
	w.wantFound(0, "a=m@", "b=m@", "c=m@", "d=m@")
}
