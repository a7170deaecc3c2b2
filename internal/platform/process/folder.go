package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

// markPrefix starts the name of an empty file that says whose a folder is. The role follows. A front
// has a node's role, and the replica tells their folders apart.
const markPrefix = "HUSHDEX."

// ownFiles has, for each role, patterns of files that only its folder holds. They tell
// a folder that has no mark: one that was restored, or made by release 202b94c or an earlier one.
var ownFiles = map[auth.Role][]string{
	auth.Catalog: {"consensus.lock"},
	auth.Node:    {"data/store/LOCK", "data/store/MANIFEST", "trash/store/LOCK"},
	auth.Ingest:  {"keys/" + hexDigits(32), "spool/" + hexDigits(16) + "-*", "spool.old/" + hexDigits(16) + "-*"},
}

func hexDigits(n int) string { return strings.Repeat("[0-9a-f]", n) }

// markFolder makes dir that of a role, unless it holds files that are not that role's: every role deletes files in its folder.
func markFolder(dir string, role auth.Role) error {
	files := os.DirFS(dir)
	marks, err := fs.Glob(files, markPrefix+"*")
	if err != nil {
		return err
	}
	for _, mark := range marks {
		if mark != markPrefix+string(role) {
			return fmt.Errorf("--dir %s belongs to a process of role %q: give this one a folder of its own", dir, strings.TrimPrefix(mark, markPrefix))
		}
	}
	if len(marks) > 0 {
		return nil
	}
	if name, err := foreignFile(files, ownFiles[role]); err != nil {
		return fmt.Errorf("--dir %s: %w", dir, err)
	} else if name != "" {
		return fmt.Errorf("--dir %s holds %q, and no data of this role: give it an empty folder, since it deletes files there", dir, name)
	}
	f, err := os.OpenFile(filepath.Join(dir, markPrefix+string(role)), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), wal.SyncDir(vfs.Default, dir))
}

// foreignFile names a file in a folder where none matches the patterns.
func foreignFile(files fs.FS, patterns []string) (name string, err error) {
	for _, pattern := range patterns {
		if found, err := fs.Glob(files, pattern); err != nil || len(found) > 0 {
			return "", err
		}
	}
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path == "lost+found" && entry.IsDir(): // a new file system has one
			return fs.SkipDir
		case entry.IsDir():
			return nil
		}
		name = path
		return fs.SkipAll
	})
	return name, err
}

// ClaimCatalogFolder makes dir a catalog member's, unless it holds files that are not a member's.
func ClaimCatalogFolder(dir string) error {
	if err := wal.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	return markFolder(dir, auth.Catalog)
}
