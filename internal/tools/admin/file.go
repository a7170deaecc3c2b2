package admin

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// destination returns the name to which a file must be renamed, so that it is found at path. That follows
// symbolic links, also to a file that does not exist yet. It refuses whatever is not a regular file.
func destination(path string) (string, error) {
	switch info, err := os.Stat(path); {
	case err == nil && !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a regular file, so nothing was saved there", path)
	case err == nil:
		return filepath.EvalSymlinks(path)
	case !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	dir, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(dir + ".")
	if err != nil {
		return "", err
	}
	target, err := os.Readlink(path)
	switch {
	case err != nil: // It is no link.
		return filepath.Join(dir, name), nil
	case filepath.IsAbs(target):
		return destination(target)
	}
	return destination(dir + string(filepath.Separator) + target) // Join would take ".." for the parent of a link, and not of its target.
}

// replaceFile puts what write makes in place of the file at path, durably, or leaves that alone. approve has the last word.
func replaceFile(path string, write func(io.Writer) error, approve func(draft string) error) error {
	name, err := destination(path)
	if err != nil {
		return err
	}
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
