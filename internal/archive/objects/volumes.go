package objects

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync/atomic"
	"syscall"
	"time"
)

// A top-level folder may be a volume of its own. On a machine that has not mounted it, it looks empty, and takes objects that no other
// machine sees. So whoever has it mounted puts keepFile in it, and a note beside it which says that this file must be there.

// lookEvery is how often a writer looks for volumes that have no note yet.
const lookEvery = time.Minute

func volumeNote(top string) string { return keepFile + "-" + top }

// volumes is when a store last looked for them, or nil.
type volumes struct{ lookedAt atomic.Pointer[time.Time] }

// mark gives a note to each that lacks one.
func (v *volumes) mark(root *os.Root) error {
	if at := v.lookedAt.Load(); at != nil && time.Since(*at) < lookEvery {
		return nil
	}
	entries, err := fs.ReadDir(root.FS(), ".")
	if err != nil {
		return err
	}
	for _, entry := range entries {
		top := entry.Name()
		if !isMounted(root, top) || isThere(root, volumeNote(top)) {
			continue
		}
		if touch(root, path.Join(top, keepFile)) != nil { // A volume that takes no writes must not stop those to another.
			continue
		}
		if err := touch(root, volumeNote(top)); err != nil {
			return err
		}
	}
	v.lookedAt.Store(new(time.Now()))
	return nil
}

// checkVolume fails if a top-level folder is the bare mount point of a volume.
func checkVolume(root *os.Root, top string) error {
	if isThere(root, volumeNote(top)) && !isThere(root, path.Join(top, keepFile)) && !isMounted(root, top) {
		return fmt.Errorf("%s is a volume of its own, and is not mounted here: mount it or, if it has been moved or replaced, create a file %s there", path.Join(root.Name(), top), keepFile)
	}
	return nil
}

func isMounted(root *os.Root, top string) bool {
	own, ownErr := root.Stat(".")
	info, err := root.Lstat(top)
	return errors.Join(ownErr, err) == nil && info.IsDir() && deviceOf(info) != deviceOf(own)
}

func deviceOf(info fs.FileInfo) any { return info.Sys().(*syscall.Stat_t).Dev }

func isThere(root *os.Root, name string) bool {
	_, err := root.Lstat(name)
	return err == nil
}

// touch durably creates an empty file.
func touch(root *os.Root, name string) error {
	if err := root.WriteFile(name, nil, 0o600); err != nil {
		return err
	}
	return syncDir(root, path.Dir(name))
}
