package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// indexMark and an index's name name an empty file in the folder. It outlasts the store, which may be damaged or replaced.
const indexMark = "index-"

var (
	errOtherIndex = errors.New("the folder has a copy of another index")
	errNameless   = errors.New("the folder's store is damaged, and nothing else says which index it was of: check the URL, and then empty the folder or pin the exporter's key")
)

func formatIndex(name index.Name) string { return lookup.FormatName(uint64(name)) }

func (c *Copy) markIndex(name index.Name) error {
	return errors.Join(os.WriteFile(filepath.Join(c.Dir, indexMark+formatIndex(name)), nil, 0o600), wal.SyncDir(vfs.Default, c.Dir))
}

// checkFolder returns errOtherIndex if the folder has ever had a store of another index than a head's.
func (c *Copy) checkFolder(h *head) error {
	files, err := os.ReadDir(c.Dir)
	for _, file := range files {
		if name, is := strings.CutPrefix(file.Name(), indexMark); is && err == nil {
			err = c.checkIndex(name, h)
		}
	}
	return err
}

// knowsItsIndex reports whether anything but the store would tell another index from the folder's. Earlier releases left no mark.
func (c *Copy) knowsItsIndex() bool {
	marks, _ := fs.Glob(os.DirFS(c.Dir), indexMark+"*") // which fails only for a bad pattern
	return len(marks) > 0 || len(c.Pins) > 0
}

func (c *Copy) checkIndex(have string, h *head) error {
	if offered := formatIndex(h.Series.Index()); have != offered {
		return fmt.Errorf("%w: it is of %s, and the exporter's is %s; check the URL, or empty the folder", errOtherIndex, have, offered)
	}
	c.metOwnIndex.Store(true)
	return nil
}

// startsAtOtherIndex reports whether an error shows that the process was given the wrong URL or folder.
func (c *Copy) startsAtOtherIndex(err error) bool {
	return errors.Is(err, errOtherIndex) && !c.metOwnIndex.Load()
}
