package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Orders are the contents of admin/orders, the keys and the policy at one time: what a restore would undo, and no publisher can give again.
type Orders struct {
	// Path is the file that they were read from.
	Path    string
	rows    table.Rows
	lineage lineage.Lineage
	// covers has the prefixes under which rows lacks nothing.
	covers [][]byte
	// attachment is the archive's at that time. If it was attached, it had the log up to visible.
	attachment archiving.Attachment
	visible    uint64
	// unsaved is the note of a command that was cut short before it had saved its command, or "".
	unsaved string
}

func orderPrefixes() [][]byte {
	return slices.Concat(lineage.KeyPrefixes(), ledger.PolicyPrefixes(), [][]byte{archiving.Key, archiving.PausedKey, panel.Key, fronts.KnownURLsKey})
}

// SaveOrders writes those of the running catalog to a file, and returns its name. If the file at path holds
// another cluster's or later ones, they go into one beside it, and the error wraps ErrKept.
func SaveOrders(ctx context.Context, client *control.Client, path string) (saved string, err error) {
	return saveOrdersTo(path, pages(ctx, client))
}

func saveOrdersTo(path string, read pageReader) (saved string, err error) {
	lock := flock.New(path + ".lock") // or a slower command could write an older state last
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	marks := readMarks(path)
	rows, err := raftlog.FetchExcerpt(orderPrefixes(), read)
	if err != nil {
		return "", err
	}
	running := maps.Clone(rows)
	noteCoverage(rows, orderPrefixes())
	current, err := lineage.Read(rows)
	if err := cmp.Or(err, noteVisible(rows), lineage.DropSecret(rows)); err != nil {
		return "", err
	}
	save := func(path string) error {
		write := func(w io.Writer) error { return raftlog.WriteExcerpt(w, rows) }
		return replaceFile(path, write, func(string) error { return checkReplaceable(path, running) })
	}
	var kept error
	if saved, err = path, save(path); errors.Is(err, ErrKept) {
		saved, kept = besideOrders(path, current.Cluster), err
		err = save(saved)
		marks = slices.DeleteFunc(marks, func(mark string) bool { return !isOwnMark(mark) }) // The others may be of the kept file's cluster.
	}
	if err != nil {
		return "", errors.Join(kept, err)
	}
	return saved, errors.Join(kept, dropMarks(path, marks))
}

// besideOrders names the file for a cluster's commands while the one at path is kept.
func besideOrders(path string, cluster replication.ClusterID) string {
	return fmt.Sprintf("%s.%016x", path, uint64(cluster))
}

func readRows(path string, prefixes [][]byte) (table.Rows, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := raftlog.ReadExcerpt(bufio.NewReader(file), prefixes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

// ReadNewestOrders returns the commands of the file that has all that the others do.
func ReadNewestOrders(paths []string) (*Orders, error) {
	var all []*Orders
	for _, path := range paths {
		o, err := ReadOrders(path)
		if err != nil {
			return nil, err
		}
		all = append(all, o)
	}
	newest := all[0]
	for _, o := range all {
		if o.lineage.Succeeds(newest.lineage) == nil {
			newest = o
		}
	}
	for _, o := range all {
		if err := newest.lineage.Succeeds(o.lineage); err != nil {
			return nil, fmt.Errorf("compared with %s, %s %w", o.Path, newest.Path, err)
		}
		newest.unsaved = cmp.Or(newest.unsaved, o.unsaved) // Nothing shows whether that command came before the newest file.
	}
	return newest, nil
}

// ReadOrders reads a file of SaveOrders, or a backup.
func ReadOrders(path string) (*Orders, error) {
	rows, err := readRows(path, orderPrefixes())
	if err != nil {
		return nil, err
	}
	o := &Orders{Path: path, rows: rows}
	o.lineage, err = lineage.Read(rows)
	err = cmp.Or(err, o.attachment.Load(rows), logstate.LoadRow(rows, visibleKey, &o.visible, codec.Uint[uint64]))
	if err = cmp.Or(err, ledger.New().Check(o.rows)); err == nil {
		o.covers, err = readCoverage(rows)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	o.unsaved = cmp.Or(unsavedNote(path), unsavedNote(filepath.Join(filepath.Dir(path), "orders"))) // The file may be one beside admin/orders.
	return o, nil
}

func (o *Orders) checkAgainst(backup table.Reader, reindex bool) error {
	saved, err := lineage.Read(backup)
	oldKeys, oldErr := catalog.ReadKeys(backup)
	keys, keysErr := catalog.ReadKeys(o.rows)
	oldReaders, oldReadersErr := catalog.ReadReaders(backup)
	readers, readersErr := catalog.ReadReaders(o.rows)
	if err := cmp.Or(err, oldErr, keysErr, oldReadersErr, readersErr, ledger.New().Check(backup), o.checkCovers(backup)); err != nil {
		return err
	}
	if err := o.lineage.Succeeds(saved); err != nil && (!reindex || !o.lineage.Amends(saved)) {
		return fmt.Errorf("compared with the backup, the file of --keep %w", err)
	}
	if !reindex && (!slices.Equal(keys.Accepted(), oldKeys.Accepted()) || !readers.Equal(oldReaders) || !ledger.SamePolicy(o.rows, backup)) {
		return errors.New("the keys or the policy have changed since the backup, and keeping that takes --reindex")
	}
	return nil
}
