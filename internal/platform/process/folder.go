package process

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// markPrefix starts the name of an empty file that says whose a folder is. The role follows. A front
// has a node's role, and the replica tells their folders apart.
const markPrefix = "HUSHDEX."

// A layout tells a role's folder that has no mark, as those of release 202b94c and earlier ones do not.
type layout struct {
	// One of signs matches something in it.
	signs []string
	// Each of cleared matches all that its subfolder holds. The role deletes what is there.
	cleared []string
}

var layouts = map[auth.Role]layout{
	auth.Catalog: {signs: []string{"consensus.lock"}},
	auth.Node:    {signs: []string{"data/store/MANIFEST", "data/store/*.hx", "trash/store/MANIFEST"}},
	auth.Ingest:  {[]string{"spool"}, []string{"spool/" + hexDigits(16) + "-*", "spool.old/" + hexDigits(16) + "-*", "keys/" + hexDigits(32) + "*"}},
}

func hexDigits(n int) string { return strings.Repeat("[0-9a-f]", n) }

// claimFolder makes dir that of a role, and keeps other users out of all that it holds, now and later.
// It leaves the mode of dir itself, which may be a mount point that another user owns.
func claimFolder(dir string, role auth.Role) error {
	const others = 0o077
	if err := markFolder(dir, role); err != nil {
		return err
	}
	syscall.Umask(others)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		info, statErr := entry.Info()
		if statErr != nil {
			return statErr
		}
		if own := info.Sys().(*syscall.Stat_t).Uid == uint32(os.Geteuid()); own && info.Mode()&others != 0 && entry.Type() != fs.ModeSymlink {
			if err := os.Chmod(filepath.Join(dir, entry.Name()), info.Mode()&^others); err != nil { // The disk is full, or its mount fixes the modes.
				slog.Warn("other users of this machine may be able to read the folder: restrict its volume", "error", err)
			}
		}
	}
	return err
}

// markFolder makes dir that of a role, unless inspectFolder objects.
func markFolder(dir string, role auth.Role) error {
	if marked, err := inspectFolder(dir, role); marked || err != nil {
		return err
	}
	if err := createMark(dir, markPrefix+string(role)); diskio.Classify(err) != diskio.NoRoom {
		return err
	}
	return nil // a process must start on a full disk, and the next start marks it
}

// inspectFolder returns an error if dir holds files that are not a role's: every role deletes files in its folder. It changes nothing.
func inspectFolder(dir string, role auth.Role) (marked bool, _ error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	files := os.DirFS(dir)
	marks, err := fs.Glob(files, markPrefix+"*")
	if err != nil {
		return false, err
	}
	for _, mark := range marks {
		if needed := markedVersion(mark, role); needed > version.Program {
			return false, fmt.Errorf("--dir %s is of a cluster at version %d, and this program knows versions up to %d: run the release that the catalog's members run", dir, needed, version.Program)
		} else if needed == 0 && mark != markPrefix+string(role) {
			return false, fmt.Errorf("--dir %s belongs to a process of role %q: give this one a folder of its own", dir, strings.TrimPrefix(mark, markPrefix))
		}
	}
	if len(marks) > 0 {
		return true, nil
	}
	if name, err := layouts[role].foreignFile(files); err != nil {
		return false, fmt.Errorf("--dir %s: %w", dir, err)
	} else if name != "" {
		return false, fmt.Errorf("--dir %s holds %q, which is not this role's: give it an empty folder, since it deletes files there", dir, name)
	}
	return false, nil
}

func createMark(dir, name string) error {
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), wal.SyncDir(vfs.Default, dir))
}

// foreignFile names a file that shows that a folder is not of this layout, if it has any.
func (l layout) foreignFile(files fs.FS) (name string, err error) {
	glob := func(pattern string) []string {
		found, _ := fs.Glob(files, pattern) // fails only for a malformed pattern
		return found
	}
	for _, pattern := range l.cleared {
		own := glob(pattern) // in order
		for _, name := range glob(path.Dir(pattern) + "/*") {
			if _, isOwn := slices.BinarySearch(own, name); !isOwn {
				return name, nil
			}
		}
	}
	if slices.ContainsFunc(l.signs, func(pattern string) bool { return len(glob(pattern)) > 0 }) {
		return "", nil
	}
	err = fs.WalkDir(files, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file == "lost+found" && entry.IsDir(): // a new file system has one
			return fs.SkipDir
		case entry.IsDir():
			return nil
		}
		name = file
		return fs.SkipAll
	})
	return name, err
}

// ClaimCopyFolder makes dir, which exists, a local copy's, unless it holds files that are not a copy's.
func ClaimCopyFolder(dir string) error { return claimFolder(dir, "copy") }

// ClaimCatalogFolder makes dir a catalog member's, unless it holds files that are not a member's.
func ClaimCatalogFolder(dir string) error {
	if err := wal.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	return claimFolder(dir, auth.Catalog)
}
