package raftlog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A backup is backupMagic, pages of the table that each follow their length in
// four bytes, an empty page, and the SHA-256 of all that.
const (
	magicStem   = "hushdex catalog "
	backupMagic = magicStem + "backup 1\n"
)

// folderUse reports whether a folder holds a catalog, or else the remains of a restore. A
// member makes the log's folder before any table, and a restore never does.
func folderUse(t *tables) (used, halfRestored bool, err error) {
	newest, last, err := t.newest()
	_, logErr := t.cfg.FS.Stat(t.cfg.FS.PathJoin(t.cfg.Dir, logFolder))
	if !errors.Is(logErr, fs.ErrNotExist) {
		return true, false, cmp.Or(err, logErr)
	}
	return newest > 0, last > 0 && newest == 0, err
}

// ErrNoBackup reports a file that is no whole backup or excerpt.
var ErrNoBackup = errors.New("this is not a complete backup of a catalog")

var errBadBackup = fmt.Errorf("%w: it is cut short or damaged", ErrNoBackup)

// WriteBackup writes the pages that a member serves, which read must fetch.
func WriteBackup(w io.Writer, read func(first []byte) (pairs, next []byte, err error)) error {
	return writePages(w, backupMagic, read)
}

func writePages(w io.Writer, magic string, read func(first []byte) (pairs, next []byte, err error)) error {
	sum := sha256.New()
	out := io.MultiWriter(w, sum)
	_, err := io.WriteString(out, magic)
	for next, more := []byte(nil), true; more && err == nil; more = next != nil {
		var pairs []byte
		pairs, next, err = read(next)
		if err == nil && len(pairs) > 0 {
			_, err = out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(pairs))), pairs...))
		}
	}
	if err != nil {
		return err
	}
	if _, err := out.Write(make([]byte, 4)); err != nil {
		return err
	}
	_, err = w.Write(sum.Sum(nil))
	return err
}

// Restore makes a member's folder from a backup, changed by edit. Its catalog has
// the members that it is configured with; the others may start empty. Restore
// refuses a folder that has been used, but not one whose restore was cut short. It leaves no table behind if it fails.
// If edit fails with context.Canceled, the restore counts as cut short, and no member starts on the folder.
func Restore(files vfs.FS, dir string, backup io.Reader, edit func(table.Writer) error) error {
	return RestoreAndReplay(files, dir, backup, func(Draft) error { return nil }, edit)
}

// RestoreAndReplay is Restore for a backup that replay brings up to date before the edit.
func RestoreAndReplay(files vfs.FS, dir string, backup io.Reader, replay func(Draft) error, edit func(table.Writer) error) (err error) {
	lock, err := lockDir(files, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	t := newTables(Config{FS: files, Dir: dir, Log: slog.Default()})
	if used, _, err := folderUse(t); err != nil || used {
		return errors.Join(fmt.Errorf("%s already holds a catalog, and a restore needs an empty folder", dir), err)
	}
	defer func() {
		if !errors.Is(err, context.Canceled) {
			err = errors.Join(err, t.abandon())
		}
		err = errors.Join(err, t.close())
	}()
	if err := t.begin(); err != nil {
		return err
	}
	// Equal restores get equal lineages.
	lineage := fnv.New64a()
	err = readPages(io.TeeReader(backup, lineage), []string{backupMagic}, func(pairs []byte) error {
		return t.incoming.update(func(w *tableWriter) { w.setPage(pairs) })
	})
	if err == nil {
		err = replay(Draft{t.incoming})
	}
	if err != nil {
		return err
	}
	err = t.incoming.update(func(w *tableWriter) {
		w.Delete(membersKey)
		must(edit(w))
		lineage.Write(w.batch.Repr())
		w.Set(lineageKey, codec.AppendUint(nil, lineage.Sum64()|2))
	})
	if err != nil {
		return err
	}
	return t.install()
}

// readPages reads a file that starts with one of magics, which are all as long.
func readPages(backup io.Reader, magics []string, take func(pairs []byte) error) error {
	sum := sha256.New()
	in := io.TeeReader(backup, sum)
	magic := make([]byte, len(backupMagic))
	switch _, err := io.ReadFull(in, magic); {
	case err != nil:
		return cutShort(err)
	case slices.Contains(magics, string(magic)):
	case bytes.HasPrefix(magic, []byte(magicStem)):
		return errors.New("this is no backup of a catalog, or one from a newer program")
	default:
		return ErrNoBackup
	}
	for {
		var size uint32
		if err := binary.Read(in, binary.BigEndian, &size); err != nil || size > loop.MaxMessageSize {
			return cutShort(err)
		}
		if size == 0 {
			break
		}
		pairs := make([]byte, size)
		if _, err := io.ReadFull(in, pairs); err != nil {
			return cutShort(err)
		}
		if err := take(pairs); err != nil {
			return err
		}
	}
	if rest, err := io.ReadAll(io.LimitReader(backup, sha256.Size+1)); err != nil || !bytes.Equal(rest, sum.Sum(nil)) {
		return cutShort(err)
	}
	return nil
}

// cutShort tells a file that ends early or makes no sense from one that cannot be read, which may be whole.
func cutShort(readErr error) error {
	if readErr == nil || errors.Is(readErr, io.EOF) || errors.Is(readErr, io.ErrUnexpectedEOF) {
		return errBadBackup
	}
	return readErr
}
