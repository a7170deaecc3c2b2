package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

type pageReader = func(first []byte) (pairs, next []byte, err error)

// pages returns a reader of one state of the running catalog.
func pages(ctx context.Context, client *control.Client) pageReader {
	id := rand.Uint64()
	return fromOneLeader(func(first []byte) (control.BackupPage, error) {
		return ledger.Promise(func(done func(control.BackupPage, error)) { client.Backup(id, first, done) })(ctx)
	})
}

// fromOneLeader fails if the lead changes. A first page that was asked for twice may have fixed a state at each leader.
func fromOneLeader(fetch func(first []byte) (control.BackupPage, error)) pageReader {
	var epoch uint64
	return func(first []byte) (pairs, next []byte, err error) {
		page, err := fetch(first)
		if epoch = cmp.Or(epoch, page.Epoch); err == nil && page.Epoch != epoch {
			err = errors.New("the catalog's leader has changed meanwhile; start again")
		}
		return page.Pairs, page.Next, err
	}
}

// ErrKept starts the error of a file that was left alone, since a lost catalog may need it.
var ErrKept = errors.New("was not replaced")

// Backup saves the running catalog to a file, unless that holds another cluster's or a later state.
func Backup(ctx context.Context, client *control.Client, path string) error {
	return backupTo(path, pages(ctx, client))
}

func backupTo(path string, read pageReader) error {
	write := func(w io.Writer) error { return raftlog.WriteBackup(w, read) }
	return replaceFile(path, write, func(draft string) error {
		rows, err := readRows(draft, lineage.KeyPrefixes())
		if err != nil {
			return err
		}
		return checkReplaceable(path, rows)
	})
}

// checkReplaceable returns nil if a file holds nothing that the running catalog lacks, and is not of a cluster that may go on beside it.
func checkReplaceable(path string, running table.Rows) error {
	by, err := lineage.Read(running)
	if err != nil {
		return err
	}
	saved, err := readRows(path, lineage.KeyPrefixes())
	old, lineageErr := lineage.Read(saved)
	elsewhere, mapErr := lineage.RestoredElsewhere(running, saved)
	switch err = cmp.Or(err, lineageErr, mapErr); {
	case errors.Is(err, os.ErrNotExist), errors.Is(err, raftlog.ErrNoBackup), err == nil && old.Origin == 0:
		return nil
	case err != nil:
		return fmt.Errorf("%s %w, since it cannot be read: %w", path, ErrKept, err)
	}
	if err = by.Succeeds(old); err == nil && elsewhere {
		err = errors.New("is a restore with none of its nodes' addresses, as in a drill")
	}
	if err != nil {
		return fmt.Errorf("%s %w: compared with it, the running catalog %w. If the file is no longer needed, move it away", path, ErrKept, err)
	}
	return nil
}

// Orders are the keys and the policy at one time: what a restore would undo, and no publisher can give again.
type Orders struct {
	// Path is the file that they were read from.
	Path    string
	rows    table.Rows
	lineage lineage.Lineage
}

func orderPrefixes() [][]byte {
	return slices.Concat(lineage.KeyPrefixes(), ledger.PolicyPrefixes(), [][]byte{archiving.Key, panel.Key})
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
	rows, err := raftlog.FetchExcerpt(orderPrefixes(), read)
	if err != nil {
		return "", err
	}
	running := maps.Clone(rows)
	current, err := lineage.Read(rows)
	if err := cmp.Or(err, lineage.DropSecret(rows)); err != nil {
		return "", err
	}
	save := func(path string) error {
		write := func(w io.Writer) error { return raftlog.WriteExcerpt(w, rows) }
		return replaceFile(path, write, func(string) error { return checkReplaceable(path, running) })
	}
	var kept error
	if err = save(path); errors.Is(err, ErrKept) {
		path, kept = besideOrders(path, current.Cluster), err
		err = save(path)
	}
	if err != nil {
		return "", errors.Join(kept, err)
	}
	return path, kept
}

// besideOrders names the file for a cluster's orders while the one at path is kept.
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

// ReadNewestOrders returns the orders of the file that has all that the others do.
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
	if err = cmp.Or(err, ledger.New().Check(o.rows)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return o, nil
}

// Restore makes a member's folder from a backup. With reindex it founds a new cluster for empty nodes. Without, the
// catalog is exactly as it was, and suits only nodes that have not moved on. If keep is nil, keys and policy are the backup's.
// ready is called once nothing speaks against the restore, which is not whole until it has returned nil.
// A nil ready is the operator's word that no node is running.
func Restore(fs vfs.FS, dir string, backup io.Reader, reindex bool, keep *Orders, ready func() error) error {
	return raftlog.Restore(fs, dir, backup, func(t table.Writer) error {
		nodes := panel.Restore{NewCluster: reindex, NodesStopped: ready == nil}
		if err := keepingPanels(t, nodes, keep, func() error { return editRestored(t, reindex, keep) }); err != nil || ready == nil {
			return err
		}
		return ready()
	})
}

// keepingPanels edits a restored table, and has it wait for the panels under which the old nodes may be answering. keep may be nil.
func keepingPanels(t table.Writer, nodes panel.Restore, keep *Orders, edit func() error) error {
	var newest table.Reader
	if keep != nil {
		newest = keep.rows
	}
	row, err := nodes.Row(t, newest)
	if err := cmp.Or(edit(), err); err != nil {
		return err
	}
	t.Set(panel.Key, row)
	return nil
}

func editRestored(t table.Writer, reindex bool, keep *Orders) error {
	if v, err := lineage.Read(t); err != nil || v.Origin == 0 {
		return cmp.Or(err, errors.New("the backup is of an empty catalog: use an earlier one"))
	}
	var newest table.Reader
	if keep != nil {
		if err := keep.checkAgainst(t, reindex); err != nil {
			return err
		}
		newest = keep.rows
	}
	if !reindex {
		return catalog.Resume(t)
	}
	if err := cmp.Or(catalog.Refound(t, newest), ledger.ForgetIngested(t)); err != nil {
		return err
	}
	if keep != nil {
		ledger.KeepPolicy(t, newest)
	}
	return nil
}

// OutlastOldNodes returns a ready for Restore that waits until the nodes of a catalog which has ended by now have stopped
// answering. No backup knows the nodes that joined after it, and they may be running where nothing reaches them.
func OutlastOldNodes(ctx context.Context, out io.Writer) (ready func() error) {
	return outlastFor(ctx, out, panel.RestoreWait)
}

func outlastFor(ctx context.Context, out io.Writer, wait time.Duration) (ready func() error) {
	until := time.Now().Add(wait)
	return func() error {
		if left := time.Until(until); left > 0 {
			fmt.Fprintf(out, "Waiting %v, since a node that was left running may answer for that long without its catalog.\n", left.Round(time.Second))
		}
		select {
		case <-time.After(time.Until(until)):
			return nil
		case <-ctx.Done():
			return fmt.Errorf("the restore was cut short, so run it again: %w", ctx.Err())
		}
	}
}

func (o *Orders) checkAgainst(backup table.Reader, reindex bool) error {
	saved, err := lineage.Read(backup)
	oldKeys, oldErr := catalog.ReadKeys(backup)
	keys, keysErr := catalog.ReadKeys(o.rows)
	if err := cmp.Or(err, oldErr, keysErr, ledger.New().Check(backup)); err != nil {
		return err
	}
	if err := o.lineage.Succeeds(saved); err != nil && (!reindex || !o.lineage.Amends(saved)) {
		return fmt.Errorf("compared with the backup, the file of --keep %w", err)
	}
	if !reindex && (!slices.Equal(keys.Accepted(), oldKeys.Accepted()) || !ledger.SamePolicy(o.rows, backup)) {
		return errors.New("the keys or the policy have changed since the backup, and keeping that takes --reindex")
	}
	return nil
}

// replaceFile puts what write makes in place of name, durably, or leaves name alone. approve has the last word.
func replaceFile(name string, write func(io.Writer) error, approve func(draft string) error) error {
	dir := filepath.Dir(name)
	draft, err := os.CreateTemp(dir, filepath.Base(name)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	out := bufio.NewWriter(draft)
	if err := errors.Join(write(out), out.Flush(), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := approve(draft.Name()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), name); err != nil {
		return err
	}
	return wal.SyncDir(vfs.Default, dir)
}
