package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/control"
)

type pageReader = func(first []byte) (pairs, next []byte, err error)

// pages returns a reader of one state of the running catalog.
func pages(ctx context.Context, client *control.Client) pageReader {
	state := client.Pages()
	return func(first []byte) (pairs, next []byte, err error) {
		page, err := wire.Promise(func(done func(control.Page, error)) { state.Read(first, done) })(ctx)
		return page.Pairs, page.Next, err
	}
}

// ErrKept starts the error of a file that was left alone, since a lost catalog may need it.
var ErrKept = errors.New("was not replaced")

// Backup saves the running catalog to a file, unless that holds another cluster's or a later state.
func Backup(ctx context.Context, client *control.Client, path string) error {
	return backupTo(ctx, path, pages(ctx, client))
}

// StreamBackup writes a backup to out. If it fails, what it has written is not a whole one, and no restore takes that.
func StreamBackup(ctx context.Context, client *control.Client, out io.Writer) error {
	written := make(chan error, 1)
	go func() { written <- raftlog.WriteBackup(out, pages(ctx, client)) }()
	select {
	case err := <-written:
		return err
	case <-ctx.Done(): // Nothing ends a write to a pipe that nobody reads.
		return ctx.Err()
	}
}

func backupTo(ctx context.Context, path string, read pageReader) error {
	path, err := destination(path) // so that all names of one file share its lock
	if err != nil {
		return err
	}
	write := func(w io.Writer) error { return raftlog.WriteBackup(w, read) }
	unlock := func() {}
	defer func() { unlock() }()
	return replaceFile(path, write, func(draft string) error {
		rows, err := readRows(draft, lineage.KeyPrefixes())
		if err != nil {
			return err
		}
		if unlock, err = lockBeside(ctx, path); err != nil { // or a newer backup could come between the check and the renaming
			return err
		}
		return checkReplaceable(path, rows)
	})
}

// lockBeside waits for a lock whose file is gone afterwards, so that nobody takes it for the newest backup. unlock is never nil.
func lockBeside(ctx context.Context, path string) (unlock func(), _ error) {
	name := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".hushdex-lock") // The job that runs this command may hold FILE.lock.
	for lock := flock.New(name); ; lock.Close() {
		if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
			return func() {}, err
		}
		held, _ := lock.Stat()
		if named, _ := os.Stat(lock.Path()); os.SameFile(held, named) { // or its last holder has removed it
			return func() {
				os.Remove(lock.Path())
				lock.Close()
			}, nil
		}
	}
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
