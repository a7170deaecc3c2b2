package admin

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// catalogAt serves a table that has only a lineage.
func catalogAt(origin, refoundings, head, cluster uint64) pageReader {
	var pairs []byte
	for key, values := range map[byte][]uint64{'v': {origin, refoundings, head}, 'C': {cluster}} {
		var row []byte
		for _, v := range values {
			row = codec.AppendUint(row, v)
		}
		pairs = codec.AppendBytes(codec.AppendBytes(pairs, []byte{table.CatalogSpace, key}), row)
	}
	return func([]byte) ([]byte, []byte, error) { return pairs, nil, nil }
}

func TestFileIsReplacedOnlyByALaterStateOfItsCluster(t *testing.T) {
	savers := map[string]func(string, pageReader) error{
		"backup": func(path string, read pageReader) error { return backupTo(t.Context(), path, read) },
		"orders": func(path string, read pageReader) error {
			saved, err := saveOrdersTo(path, read)
			if _, readErr := ReadOrders(saved); readErr != nil || (saved == path) != (err == nil) {
				t.Errorf("the orders went to %q with %v, and read as %v", saved, err, readErr)
			}
			return err
		},
	}
	for name, save := range savers {
		for refusal, later := range map[string]pageReader{
			"another cluster": catalogAt(2, 1, 900, 2), "older": catalogAt(1, 1, 499, 5), "another restore": catalogAt(1, 1, 900, 6), "": catalogAt(1, 2, 3, 7),
		} {
			path := filepath.Join(t.TempDir(), name)
			if err := errors.Join(os.WriteFile(path, nil, 0o600), save(path, catalogAt(1, 1, 500, 5))); err != nil {
				t.Fatal(err)
			}
			before, _ := os.ReadFile(path)
			err := save(path, later)
			after, _ := os.ReadFile(path)
			if kept := bytes.Equal(before, after); kept != (refusal != "") || kept != errors.Is(err, ErrKept) || kept && !strings.Contains(err.Error(), refusal) {
				t.Errorf("%s, for %q: kept is %v, with %v", name, refusal, kept, err)
			}
		}
	}
}

func TestOfSeveralBackupsAtOnceTheNewestStays(t *testing.T) {
	const newest = 8
	for range 30 {
		dir := t.TempDir()
		path := filepath.Join(dir, "backup")
		if err := backupTo(t.Context(), path, with(catalogAt(1, 0, 0, 1), 'z', make([]byte, 1<<20))); err != nil { // which takes a while to check
			t.Fatal(err)
		}
		var all sync.WaitGroup
		for head := range uint64(newest) {
			all.Go(func() {
				if err := backupTo(t.Context(), path, catalogAt(1, 0, head+1, 1)); err != nil && !errors.Is(err, ErrKept) {
					t.Error(err)
				}
			})
		}
		all.Wait()
		o, err := ReadOrders(path)
		if files, _ := os.ReadDir(dir); err != nil || o.lineage.Head != newest || len(files) != 1 {
			t.Fatalf("the backup is %+v, among %v: %v", o.lineage, files, err)
		}
	}
}

func TestABackupWaitsOnlyForAnotherBackupAndCanBeStopped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	job := flock.New(path + ".lock")
	defer job.Close()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	if err := errors.Join(job.Lock(), backupTo(ctx, path, catalogAt(1, 0, 1, 1))); err != nil {
		t.Fatal(err)
	}
	unlock, err := lockBeside(ctx, path)
	defer unlock()
	if stop(); err != nil || !errors.Is(backupTo(ctx, path, catalogAt(1, 0, 2, 1)), context.Canceled) {
		t.Fatal("it was not stopped", err)
	}
}

func TestNewestOfSeveralMachinesOrdersCounts(t *testing.T) {
	dir := t.TempDir()
	file := func(name string, read pageReader) string {
		path, err := saveOrdersTo(filepath.Join(dir, name), read)
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	old, newest, foreign := file("old", catalogAt(1, 0, 5, 1)), file("newest", catalogAt(1, 0, 9, 1)), file("foreign", catalogAt(2, 0, 20, 2))
	for _, paths := range [][]string{{old, newest}, {newest, old}} {
		if o, err := ReadNewestOrders(paths); err != nil || o.Path != newest {
			t.Errorf("%v gave %v, %v", paths, o, err)
		}
	}
	if _, err := ReadNewestOrders([]string{old, foreign}); err == nil {
		t.Error("orders of two clusters passed")
	}
}

func TestBackupOfAnEmptyTableIsNotRestored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	err := backupTo(t.Context(), path, func([]byte) ([]byte, []byte, error) { return nil, nil, nil })
	backup, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if err := Restore(vfs.NewMem(), "catalog", bytes.NewReader(backup), Mode{Reindex: true}, nil, nil); err == nil || !strings.Contains(err.Error(), "empty catalog") {
		t.Fatal(err)
	}
}

// with adds a row of the catalog's own to what read serves.
func with(read pageReader, key byte, row []byte) pageReader {
	pairs, _, _ := read(nil)
	pairs = codec.AppendBytes(codec.AppendBytes(pairs, []byte{table.CatalogSpace, key}), row)
	return func([]byte) ([]byte, []byte, error) { return pairs, nil, nil }
}

// withNodeAt adds a shard map of one node, and a state in the first format that counts it.
func withNodeAt(read pageReader, mesh string) pageReader {
	m := index.Map{Version: 1, Format: index.Compact, Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "n", Mesh: mesh}}}},
		Shards: []index.Shard{{Span: index.Everything, Owner: 1}}}
	state := slices.Concat([]byte{1, 0, 0}, make([]byte, len(control.Sealing{}.Secret)), []byte{0, 0, 0, 1, 0}, make([]byte, 2*16))
	return with(with(read, 'm', m.Append(nil)), 's', state)
}

func TestDrillReplacesNoFileOfTheClusterThatItCameFrom(t *testing.T) {
	refounded, resumed := catalogAt(1, 1, 3, 7), with(catalogAt(1, 0, 900, 1), 'I', []byte{9})
	for name, c := range map[string]struct {
		running pageReader
		kept    bool
	}{
		"a drill":                    {withNodeAt(refounded, "elsewhere:1"), true},
		"a drill without a reindex":  {withNodeAt(resumed, "elsewhere:1"), true},
		"a restore with no map yet":  {refounded, true},
		"a restore in place":         {withNodeAt(refounded, "here:1"), false},
		"the cluster with new nodes": {withNodeAt(catalogAt(1, 0, 900, 1), "elsewhere:1"), false},
	} {
		orders, backup, production := filepath.Join(t.TempDir(), "orders"), filepath.Join(t.TempDir(), "backup"), withNodeAt(catalogAt(1, 0, 500, 1), "here:1")
		_, err := saveOrdersTo(orders, production)
		if err := errors.Join(err, backupTo(t.Context(), backup, production)); err != nil {
			t.Fatal(err)
		}
		saved, err := saveOrdersTo(orders, c.running)
		backupErr := backupTo(t.Context(), backup, c.running)
		if saved == "" || (saved != orders) != c.kept || errors.Is(backupErr, ErrKept) != c.kept {
			t.Errorf("%s saved its orders in %q with %v, and its backup with %v", name, saved, err, backupErr)
		}
	}
}

func TestBackupOfARestoreTakesTheOrdersThatWereLeftOut(t *testing.T) {
	read := func(from pageReader) *Orders {
		path, err := saveOrdersTo(filepath.Join(t.TempDir(), "orders"), from)
		o, readErr := ReadOrders(path)
		if err := errors.Join(err, readErr); err != nil {
			t.Fatal(err)
		}
		return o
	}
	backup := read(with(catalogAt(1, 1, 3, 7), 'K', []byte{1, 1, 0, 50, 1})).rows // It kept cluster 1 as of position 50.
	for head, taken := range map[uint64]bool{40: false, 60: true} {
		if err := read(catalogAt(1, 0, head, 1)).checkAgainst(backup, true); (err == nil) != taken {
			t.Errorf("orders of position %d gave %v", head, err)
		}
	}
}
