package admin

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// catalogAt serves a table that has only a vintage.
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
		"backup": backupTo,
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
	err := backupTo(path, func([]byte) ([]byte, []byte, error) { return nil, nil, nil })
	backup, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if err := Restore(vfs.NewMem(), "catalog", bytes.NewReader(backup), true, nil); err == nil || !strings.Contains(err.Error(), "empty catalog") {
		t.Fatal(err)
	}
}

func TestPagesOfTwoLeadersMakeNoBackup(t *testing.T) {
	served := []control.BackupPage{{Epoch: 1, Next: []byte("k")}, {Epoch: 3}}
	err := backupTo(filepath.Join(t.TempDir(), "backup"), fromOneLeader(func(first []byte) (control.BackupPage, error) { return served[len(first)], nil }))
	if err == nil || !strings.Contains(err.Error(), "leader has changed") {
		t.Fatal(err)
	}
}
