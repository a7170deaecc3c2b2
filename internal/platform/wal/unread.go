package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Unread returns a log with no records, in place of one that Open could not read for the given cause.
// Its files may yet be sound, so they stay as they are, and Append fails, until Erase.
func Unread(fs vfs.FS, dir string, segmentSize int64, cause error) *Log {
	l := newLog(fs, dir, segmentSize)
	l.unread = fmt.Errorf("the log is kept as it is: %w", cause)
	return l
}

// Erase deletes every segment, also those that could not be read.
func (l *Log) Erase() error {
	if l.unread == nil {
		return l.TrimBefore(l.next)
	}
	numbers, err := l.list()
	if err != nil {
		return err
	}
	// From the end, so that a crash leaves a log that was only cut short.
	for _, number := range slices.Backward(numbers) {
		if err := errors.Join(l.fs.Remove(l.path(number)), SyncDir(l.fs, l.dir)); err != nil {
			return err
		}
	}
	l.unread = nil
	return nil
}
