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
	memo, err := w.readFile(w.MemoFile)
	if err != nil {
		w.Log.Warn("cannot read the note of the last operator command", "error", err)
	}
	return memo
}

// readFile returns nil if there is none, or with an error.
func (w *Worker) readFile(name string) ([]byte, error) {
	file, err := w.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return data, nil
}

// keepMemo stores next in place of memo, and returns the one that is then on the disk.
func (w *Worker) keepMemo(memo, next []byte) ([]byte, error) {
	if len(memo) == 0 { // The file may have been unreadable, and the catalog must see it before it is replaced.
		if stored, err := w.readFile(w.MemoFile); err != nil || len(stored) > 0 {
			return stored, err
		}
	}
	if len(next) == 0 {
		return memo, nil
	}
	if bytes.Equal(memo, next) {
		return memo, nil
	}
	if err := w.replaceFile(w.MemoFile, next); err != nil {
		return memo, err
	}
	return next, nil
}

// replaceFile writes a file durably, or leaves it as it was.
func (w *Worker) replaceFile(name string, data []byte) error {
	draft := name + ".new"
	file, err := w.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(data)) // a vfs.File may change what it is given
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(w.FS.Rename(draft, name), wal.SyncDir(w.FS, w.FS.PathDir(name)))
}
