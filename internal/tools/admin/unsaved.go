package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// A command can save its command only once that is in force, and may die in between. So it first leaves a mark:
// a line with its ID and a note, in a file beside admin/orders.

// ownMark starts the mark of this process.
var ownMark = rand.Text() + " "

func marksFile(ordersFile string) string { return ordersFile + "-unsaved" }

func isOwnMark(mark string) bool { return strings.HasPrefix(mark, ownMark) }

func readMarks(ordersFile string) []string {
	marks, err := os.ReadFile(marksFile(ordersFile))
	if err != nil && !os.IsNotExist(err) {
		return []string{"- at an unknown time"}
	}
	return strings.FieldsFunc(string(marks), func(r rune) bool { return r == '\n' })
}

// lockMarks gives up after a while, so that a command which is suspended holds up no takedown.
func lockMarks(ordersFile string) (unlock func(), _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return lockBeside(ctx, marksFile(ordersFile))
}

// MarkUnsaved notes durably that a file of SaveOrders is about to be out of date. The note says when and where.
func MarkUnsaved(ordersFile, note string) error {
	if HasMarked(ordersFile) {
		return nil
	}
	unlock, _ := lockMarks(ordersFile) // A mark without the lock is better than none.
	defer unlock()
	file, err := os.OpenFile(marksFile(ordersFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(ownMark + note + "\n")
	return errors.Join(err, file.Sync(), file.Close(), wal.SyncDir(vfs.Default, filepath.Dir(ordersFile)))
}

// HasMarked reports whether this process has left a mark, and the commands have not been saved since.
func HasMarked(ordersFile string) bool { return slices.ContainsFunc(readMarks(ordersFile), isOwnMark) }

// unsavedNote returns the note of the last mark, or "" if there is none.
func unsavedNote(ordersFile string) (note string) {
	for _, mark := range readMarks(ordersFile) {
		note = mark[strings.IndexByte(mark, ' ')+1:]
	}
	return note
}

// dropMarks removes some marks, and leaves any that other commands have added meanwhile.
func dropMarks(ordersFile string, settled []string) error {
	unlock, err := lockMarks(ordersFile)
	if err != nil {
		return err
	}
	defer unlock()
	marks := readMarks(ordersFile)
	left := slices.DeleteFunc(slices.Clone(marks), func(mark string) bool { return slices.Contains(settled, mark) })
	switch len(left) {
	case len(marks):
		return nil
	case 0:
		return os.Remove(marksFile(ordersFile))
	}
	write := func(w io.Writer) error {
		_, err := io.WriteString(w, strings.Join(left, "\n")+"\n")
		return err
	}
	return replaceFile(marksFile(ordersFile), write, func(string) error { return nil })
}
