package worker

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// readMemo returns what the catalog has last asked this worker to keep.
func (w *Worker) readMemo() []byte {
	file, err := w.FS.Open(w.MemoFile)
	var memo []byte
	if err == nil {
		memo, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.Log.Warn("cannot read the note of the operator's last order", "error", err)
	}
	return memo
}

// keepMemo stores next in place of memo, and returns the one that is then on the disk.
func (w *Worker) keepMemo(memo, next []byte) ([]byte, error) {
	if len(next) == 0 || bytes.Equal(memo, next) {
		return memo, nil
	}
	draft := w.MemoFile + ".new"
	file, err := w.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return memo, err
	}
	_, err = file.Write(bytes.Clone(next)) // a vfs.File may change what it is given
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = errors.Join(w.FS.Rename(draft, w.MemoFile), wal.SyncDir(w.FS, w.FS.PathDir(w.MemoFile)))
	}
	if err != nil {
		return memo, err
	}
	return next, nil
}
