package worker

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// panelsFile holds a memo's Panels. MemoFile must have nothing but its Commands: release ab2859b0,
// to which a worker may go back until the cluster version rises, would undo takedowns without a warning if it could not read that file.
func (w *Worker) panelsFile() string { return w.FS.PathJoin(w.FS.PathDir(w.MemoFile), "last-panel") }

func (w *Worker) acceptancesFile() string {
	return w.FS.PathJoin(w.FS.PathDir(w.MemoFile), "accepted-rollbacks")
}

func (w *Worker) mapsFile() string { return w.FS.PathJoin(w.FS.PathDir(w.MemoFile), "last-shard-map") }

// readMemo returns what the catalog has last asked this worker to keep.
func (w *Worker) readMemo() control.Memo {
	commands, commandsErr := w.readFile(w.MemoFile)
	panels, panelsErr := w.readChecked(w.panelsFile())
	acceptances, acceptancesErr := w.readChecked(w.acceptancesFile())
	maps, mapsErr := w.readChecked(w.mapsFile())
	if err := errors.Join(commandsErr, panelsErr, acceptancesErr, mapsErr); err != nil {
		w.Log.Warn("cannot read the notes that a restore needs", "error", err)
	}
	return control.Memo{Commands: commands, Panels: panels, Acceptances: acceptances, Maps: maps}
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
func (w *Worker) keepMemo(memo, next control.Memo) (control.Memo, error) {
	commands, commandsErr := keepNote(w.MemoFile, memo.Commands, next.Commands, w.readFile, w.replaceFile)
	panels, panelsErr := keepNote(w.panelsFile(), memo.Panels, next.Panels, w.readChecked, w.replaceChecked)
	acceptances, acceptancesErr := keepNote(w.acceptancesFile(), memo.Acceptances, next.Acceptances, w.readChecked, w.replaceChecked)
	maps, mapsErr := keepNote(w.mapsFile(), memo.Maps, next.Maps, w.readChecked, w.replaceChecked)
	return control.Memo{Commands: commands, Panels: panels, Acceptances: acceptances, Maps: maps}, errors.Join(commandsErr, panelsErr, acceptancesErr, mapsErr)
}

// keepNote is keepMemo for one file.
func keepNote(name string, note, next []byte, read func(string) ([]byte, error), replace func(string, []byte) error) ([]byte, error) {
	if len(note) == 0 { // The file may have been unreadable, and the catalog must see it before it is replaced.
		if stored, err := read(name); err != nil || len(stored) > 0 {
			return stored, err
		}
	}
	if len(next) == 0 || bytes.Equal(note, next) {
		return note, nil
	}
	if err := replace(name, next); err != nil {
		return note, err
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

// appendToFile adds data durably to a file that must have some length.
func (w *Worker) appendToFile(name string, length int64, data []byte) error {
	if info, err := w.FS.Stat(name); err != nil || info.Size() != length {
		return cmp.Or(err, fmt.Errorf("%s has been changed by something else", name))
	}
	file, err := w.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Clone(data), length)
	return errors.Join(err, file.Sync(), file.Close())
}

// replaceChecked is replaceFile for a file that ends in a checksum.
func (w *Worker) replaceChecked(name string, data []byte) error {
	return w.replaceFile(name, codec.WithChecksum(data))
}

// readChecked is readFile for such a file, and takes a damaged one for missing.
// The catalog would take a garbled panel for one that its log has lost, and hold up all changes until that had expired.
func (w *Worker) readChecked(name string) ([]byte, error) {
	stored, err := w.readFile(name)
	if len(stored) == 0 {
		return nil, err
	}
	if data, sound := codec.CutChecksum(stored); sound {
		return data, nil
	}
	w.Log.Warn("a damaged note is ignored", "file", name)
	return nil, nil
}
