package objects

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// ErrUnmarked reports that a folder lacks its mark.
var ErrUnmarked = errors.New("the folder holds no archive: it may not be mounted")

// Marked returns the same store, whose calls fail with ErrUnmarked while it lacks a top-level folder, the mark.
// So a bare mount point is neither written to nor taken for an empty store. A bucket needs no mark.
func Marked(s Store, mark string) Store {
	if c, is := s.(cancellable); is {
		c.mark = mark
		return c
	}
	return s
}

// A folder is a Store in a file system that has hard links. It does not use gocloud.dev's fileblob, which syncs nothing,
// checks for an existing file only under a lock of its own process, and leaves what it cannot read out of a listing.
type folder struct {
	dir string
	// mark is empty if none is needed.
	mark    string
	volumes *volumes
}

// open returns a handle for one call. It stays with the file system that had the mark, even if that is unmounted meanwhile.
func (f folder) open() (*os.Root, error) {
	root, err := os.OpenRoot(f.dir)
	if f.mark == "" {
		return root, err
	}
	if err == nil {
		if _, err = root.Lstat(path.Clean(f.mark)); err != nil {
			root.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrUnmarked
	}
	return root, err
}

// use runs one call, unless ctx has ended while the folder hung. The call is given a root, and the name within that.
func (f folder) use(ctx context.Context, name string, call func(*os.Root, string) error) error {
	root, err := f.open()
	if err != nil {
		return err
	}
	defer root.Close()
	// A top-level folder may be a link to another volume, which a Root does not follow.
	top, rest, _ := strings.Cut(name, "/")
	if _, err := root.Readlink(top); err == nil {
		if root, err = os.OpenRoot(filepath.Join(f.dir, top)); errors.Is(err, fs.ErrNotExist) {
			return ErrUnmarked
		} else if err != nil {
			return err
		}
		defer root.Close()
		if err := checkMounted(root); err != nil {
			return err
		}
		name = rest
	} else if err := checkVolume(root, top); err != nil {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return call(root, name)
}

// keepFile tells a linked folder that has no objects from a bare mount point. It is not listed.
const keepFile = ".keep"

// checkMounted fails if the target of a link is empty.
func checkMounted(target *os.Root) error {
	dir, err := target.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	if _, err = dir.Readdirnames(1); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s links to an empty folder: mount its volume or, if that is new, create a file %s there", target.Name(), keepFile)
	}
	return err
}

// Create links a synced draft to its name, since a link fails if the name is taken. A crash may leave the draft, which is listed.
func (f folder) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > MaxSize {
		return ErrTooLarge
	}
	if f.mark == "" {
		if err := wal.MakeDir(vfs.Default, f.dir); err != nil {
			return err
		}
	}
	return f.use(ctx, name, func(root *os.Root, name string) error {
		if linked := root.Name() != f.dir; !linked {
			if err := f.volumes.mark(root); err != nil {
				return err
			}
		}
		if err := makeDir(root, path.Dir(name)); err != nil {
			return err
		}
		draftName := name + ".draft" + rand.Text()
		draft, err := root.OpenFile(draftName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		defer func() { _ = root.Remove(draftName) }() // or else it expires
		_, err = draft.Write(data)
		if err := errors.Join(err, draft.Sync(), draft.Close(), ctx.Err()); err != nil {
			return err
		}
		linkErr := root.Link(draftName, name)
		if errors.Is(linkErr, fs.ErrExist) {
			linkErr = ErrExists
		}
		// The folder is synced also for an object that was there: an earlier call may have failed just here.
		if err := syncDir(root, path.Dir(name)); err != nil {
			return err
		}
		return linkErr
	})
}

func makeDir(root *os.Root, dir string) error {
	if _, err := root.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := root.MkdirAll(dir, 0o700)
	for ; err == nil && dir != "."; dir = path.Dir(dir) {
		err = syncDir(root, path.Dir(dir))
	}
	return err
}

func syncDir(root *os.Root, dir string) error {
	handle, err := root.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

func (f folder) Get(ctx context.Context, name string) (data []byte, _ error) {
	err := f.use(ctx, name, func(root *os.Root, name string) error {
		info, err := root.Stat(name)
		if err != nil {
			return err
		}
		if info.Size() > MaxSize {
			return ErrTooLarge
		}
		data, err = root.ReadFile(name)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	}
	return data, err
}

func (f folder) Exists(ctx context.Context, name string) (bool, error) {
	err := f.use(ctx, name, func(root *os.Root, name string) error {
		_, err := root.Stat(name)
		return err
	})
	return err == nil, unlessAbsent(err)
}

func (f folder) List(ctx context.Context, folder string) (names []string, _ error) {
	err := f.use(ctx, folder, func(root *os.Root, dir string) error {
		entries, err := fs.ReadDir(root.FS(), path.Clean(dir))
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), keepFile) {
				continue
			}
			name := folder + entry.Name()
			if entry.IsDir() {
				name += "/"
			}
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		return nil, unlessAbsent(err)
	}
	slices.Sort(names)
	return names, nil
}

// Delete also removes the folders that it leaves empty.
func (f folder) Delete(ctx context.Context, name string) error {
	return unlessAbsent(f.use(ctx, name, func(root *os.Root, name string) error {
		if linked := root.Name() != f.dir; linked {
			_ = root.WriteFile(keepFile, nil, 0o600) // A full volume must not stop the deletion.
		}
		if err := unlessAbsent(root.Remove(name)); err != nil {
			return err
		}
		for dir := path.Dir(name); dir != "." && root.Remove(dir) == nil; {
			dir = path.Dir(dir)
		}
		return nil
	}))
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (folder) Close() error { return nil }
