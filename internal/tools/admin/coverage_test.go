package admin

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

func rowsOf(c *ledgertest.Catalog) (all table.Rows) {
	c.Edit(func(t table.Writer) { all = tape.RowsOf(t) })
	return all
}

// serving adds a ledger's rows to a lineage.
func serving(all table.Rows) pageReader {
	pairs, _, _ := catalogAt(1, 0, 5, 1)(nil)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		pairs = codec.AppendBytes(codec.AppendBytes(pairs, key), all[key])
	}
	return func([]byte) ([]byte, []byte, error) { return pairs, nil, nil }
}

func TestOrdersThatLeaveOutAPartOfThePolicyUndoNoneOfIt(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	for _, setting := range [][2]string{{"open", "true"}, {"poll", "90s"}, {"open", "false"}, {"hide-after", "120m"}, {"poll", ""}} {
		if err := ledgertest.Send(c, auth.Admin, &operator.Command{Verb: operator.Configure, Name: setting[0], Value: setting[1]}); err != nil {
			t.Fatal(err)
		}
	}
	whole := rowsOf(c)
	savedWithout := func(left []byte, saysSo bool) *Orders {
		known := slices.DeleteFunc(orderPrefixes(), func(prefix []byte) bool { return bytes.Equal(prefix, left) })
		saved, err := raftlog.FetchExcerpt(known, serving(whole))
		if saysSo {
			noteCoverage(saved, known)
		}
		var file bytes.Buffer
		path := filepath.Join(t.TempDir(), "orders")
		err = errors.Join(err, raftlog.WriteExcerpt(&file, saved), os.WriteFile(path, file.Bytes(), 0o600))
		o, readErr := ReadOrders(path)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		return o
	}
	backup := savedWithout(nil, true).rows
	if o := savedWithout(rows.Key(rows.SettingSpace), false); !ledger.SamePolicy(o.rows, whole) || o.checkAgainst(backup, true) != nil {
		t.Error("the file of release ab2859b0 does not give the settings")
	}
	for _, space := range []byte{rows.SettingSpace, rows.PastCommandSpace, rows.DenialSpace} {
		if err := savedWithout(rows.Key(space), true).checkAgainst(backup, true); (err == nil) != (space == rows.DenialSpace) { // The backup has no denial.
			t.Errorf("a file without space %c gave %v", space, err)
		}
	}
}

func TestABackupThatIsSeenToMixStatesIsRestoredOnlyOnTheOperatorsWord(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "a"), ledgertest.Add(2, "m"))); err != nil {
		t.Fatal(err)
	}
	before := rowsOf(c)
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(1, ledgertest.Remove(3, "a"), ledgertest.Add(4, "z"))); err != nil {
		t.Fatal(err)
	}
	after := rowsOf(c)
	restore := func(mode Mode, head, tail table.Rows, from []byte) error {
		head, tail = maps.Clone(head), maps.Clone(tail)
		maps.DeleteFunc(head, func(key string, _ []byte) bool { return key >= string(from) })
		maps.DeleteFunc(tail, func(key string, _ []byte) bool { return key < string(from) })
		maps.Copy(head, tail)
		var backup bytes.Buffer
		return errors.Join(raftlog.WriteBackup(&backup, serving(head)), Restore(vfs.NewMem(), "catalog", &backup, mode, nil, nil))
	}
	for name, pages := range map[string]struct {
		head, tail table.Rows
		from       []byte
	}{
		"the contexts are from the past":   {after, before, rows.Key(rows.ContextSpace)},
		"a removed context is back":        {before, after, rows.ContextKey(1, []byte("b"))},
		"a live context is missing":        {after, before, rows.ContextKey(1, []byte("b"))},
		"the contexts are from the future": {before, after, rows.Key(rows.ContextSpace)},
	} {
		if err := restore(Mode{Reindex: true}, pages.head, pages.tail, pages.from); !errors.Is(err, ledger.ErrMixed) || !strings.Contains(err.Error(), "--accept-mixed") {
			t.Errorf("%s, and the restore gave %v", name, err)
		}
		if err := errors.Join(restore(Mode{Reindex: true, AcceptMixed: true}, pages.head, pages.tail, pages.from), restore(Mode{Reindex: true}, pages.head, pages.head, pages.from)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
