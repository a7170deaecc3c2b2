package admin

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// pages returns a reader of one state of the running catalog.
func pages(ctx context.Context, client *control.Client) func(first []byte) (pairs, next []byte, err error) {
	id := rand.Uint64()
	return func(first []byte) (pairs, next []byte, err error) {
		page, err := ledger.Promise(func(done func(control.BackupPage, error)) { client.Backup(id, first, done) })(ctx)
		return page.Pairs, page.Next, err
	}
}

// Backup saves the running catalog to a file.
func Backup(ctx context.Context, client *control.Client, path string) error {
	return replaceFile(path, func(w io.Writer) error { return raftlog.WriteBackup(w, pages(ctx, client)) })
}

// Orders are the keys and the policy at one time: what a restore would undo, and no publisher can give again.
type Orders struct {
	rows    table.Rows
	vintage catalog.Vintage
}

func orderPrefixes() [][]byte { return slices.Concat(catalog.KeyPrefixes(), ledger.PolicyPrefixes()) }

// SaveOrders writes those of the running catalog to a file. If that held another
// cluster's or newer ones, a lost catalog may need them, so it is renamed and not replaced.
func SaveOrders(ctx context.Context, client *control.Client, path string) error {
	lock := flock.New(path + ".lock") // or a slower command could write an older state last
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	rows, err := raftlog.FetchExcerpt(orderPrefixes(), pages(ctx, client))
	if err != nil {
		return err
	}
	vintage, err := catalog.ReadVintage(rows)
	if err := cmp.Or(err, catalog.DropSecret(rows)); err != nil {
		return err
	}
	if old, err := ReadOrders(path); err == nil && vintage.Succeeds(old.vintage) != nil {
		if err := os.Rename(path, fmt.Sprintf("%s.%x", path, rand.Uint32())); err != nil {
			return err
		}
	}
	return replaceFile(path, func(w io.Writer) error { return raftlog.WriteExcerpt(w, rows) })
}

// ReadOrders reads a file of SaveOrders, or a backup.
func ReadOrders(path string) (*Orders, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	o := new(Orders)
	o.rows, err = raftlog.ReadExcerpt(bufio.NewReader(file), orderPrefixes())
	if err == nil {
		o.vintage, err = catalog.ReadVintage(o.rows)
	}
	if err = cmp.Or(err, ledger.New().Check(o.rows)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return o, nil
}

// Restore makes a member's folder from a backup. With reindex it founds a new cluster for empty nodes. Without, the
// catalog is exactly as it was, and suits only nodes that have not moved on. If keep is nil, keys and policy are the backup's.
func Restore(fs vfs.FS, dir string, backup io.Reader, reindex bool, keep *Orders) error {
	return raftlog.Restore(fs, dir, backup, func(t table.Writer) error {
		var newest table.Reader = t
		if keep != nil {
			if err := keep.checkAgainst(t, reindex); err != nil {
				return err
			}
			newest = keep.rows
		}
		if !reindex {
			return nil
		}
		if err := cmp.Or(catalog.Refound(t, newest), ledger.ForgetIngested(t)); err != nil {
			return err
		}
		if keep != nil {
			ledger.KeepPolicy(t, newest)
		}
		return nil
	})
}

func (o *Orders) checkAgainst(backup table.Reader, reindex bool) error {
	vintage, err := catalog.ReadVintage(backup)
	oldKeys, oldErr := catalog.ReadKeys(backup)
	keys, keysErr := catalog.ReadKeys(o.rows)
	if err := cmp.Or(err, oldErr, keysErr, ledger.New().Check(backup)); err != nil {
		return err
	}
	if err := o.vintage.Succeeds(vintage); err != nil {
		return fmt.Errorf("compared with the backup, the file of --keep %w", err)
	}
	if !reindex && (!slices.Equal(keys.Accepted(), oldKeys.Accepted()) || !ledger.SamePolicy(o.rows, backup)) {
		return errors.New("the keys or the policy have changed since the backup, and keeping that takes --reindex")
	}
	return nil
}

// replaceFile puts what write makes in place of name, durably, or leaves name alone.
func replaceFile(name string, write func(io.Writer) error) error {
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
	if err := os.Rename(draft.Name(), name); err != nil {
		return err
	}
	return wal.SyncDir(vfs.Default, dir)
}
