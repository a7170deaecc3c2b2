package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A StoppedTable is the table of a member that is not running. The lab uses it to give members a larger one.
type StoppedTable struct {
	// Applied is the index of the last entry that it had when it was opened.
	Applied uint64
	tables  *tables
	lock    io.Closer
}

// OpenStopped opens the table in a member's folder, and keeps the member from starting until Close.
func OpenStopped(dir string) (*StoppedTable, error) {
	lock, err := lockDir(vfs.Default, dir)
	if err != nil {
		return nil, err
	}
	s := &StoppedTable{tables: newTables(Config{FS: vfs.Default, Dir: dir, Log: slog.Default()}), lock: lock}
	if err = s.tables.load(logExtent{}, func() {}); err == nil {
		err = s.tables.view(func(r *reader) { s.Applied = r.applied().index })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the table in %s: %w", dir, err), s.Close())
	}
	return s, nil
}

// View is that of a Member.
func (s *StoppedTable) View(read func(table.Reader)) error {
	return s.tables.view(func(r *reader) { read(r) })
}

// FileOptions are those with which the table's files are written.
func (s *StoppedTable) FileOptions() sstable.WriterOptions {
	options := s.tables.current.Load().options
	return options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
}

// Replace puts a new table in its place, to which fill must give all rows.
func (s *StoppedTable) Replace(fill func(*pebble.DB) error) error {
	if err := s.tables.begin(); err != nil {
		return err
	}
	if err := fill(s.tables.incoming.db); err != nil {
		return cmp.Or(err, s.tables.abandon())
	}
	return s.tables.install()
}

// Close releases the folder.
func (s *StoppedTable) Close() error { return errors.Join(s.tables.close(), s.lock.Close()) }
