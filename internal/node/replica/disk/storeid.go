package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// idFormat names an empty file, so that a full disk takes it and a power cut cannot tear it.
const idFormat = "id-%016x"

// identify reads the data's ID, and gives one to data that is still empty. That of earlier releases has none.
func (f *files) identify(cfg Config) error {
	dir := cfg.FS.PathJoin(cfg.Dir, dataDir)
	names, err := cfg.FS.List(dir)
	for _, name := range names {
		if _, err := fmt.Sscanf(name, idFormat, &f.id); err == nil {
			return nil
		}
	}
	if err != nil || f.log.Durable().Position > 0 {
		return err
	}
	f.id = cfg.NewID
	file, err := cfg.FS.Create(cfg.FS.PathJoin(dir, fmt.Sprintf(idFormat, f.id)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), wal.SyncDir(cfg.FS, dir))
}
