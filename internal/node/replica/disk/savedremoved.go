package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// savedRemovedFile takes the removed contexts from an orderly stop to the next start, which deletes it. It has the store's
// position, the records with the time that each has left, and a checksum. The functions of this file wait for the disk.
const savedRemovedFile = "removed"

// maxSavedRemoved bounds the memory and the time that saving takes.
const maxSavedRemoved = 64 << 20

var errTooManyRemoved = errors.New("there are too many")

func savedRemovedPath(cfg Config) string { return cfg.FS.PathJoin(cfg.Dir, dataDir, savedRemovedFile) }

// save writes all the records or none, since an alias must not lead to an older record than its last. Nothing else may use rc.
func (rc *removedContexts) save(cfg Config, stored index.Position) error {
	now := cfg.Env.Now()
	if len(rc.batches) == 0 {
		return nil
	} else if now < rc.incompleteUntil {
		return errRemovedUnknown
	}
	data := codec.AppendUint(nil, stored)
	for _, b := range rc.batches {
		for _, at := range slices.SortedFunc(maps.Values(b.places), func(x, y removedPlace) int { return cmp.Compare(x.offset, y.offset) }) {
			if now >= at.until {
				continue
			}
			record, err := b.read(at)
			if err != nil {
				return err
			}
			if data = codec.AppendBytes(codec.AppendUint(codec.AppendUint(data, at.provider), uint64(at.until-now)), record); len(data) > maxSavedRemoved {
				return errTooManyRemoved
			}
		}
	}
	file, err := cfg.FS.Create(savedRemovedPath(cfg), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.WithChecksum(data))
	return errors.Join(err, file.Close())
}

// load takes what save wrote, unless the store has gone further since, as under an earlier release.
func (rc *removedContexts) load(cfg Config, stored index.Position) error {
	file, err := cfg.FS.Open(savedRemovedPath(cfg))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	saved, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close(), cfg.FS.Remove(savedRemovedPath(cfg))); err != nil {
		return err
	}
	data, sound := codec.CutChecksum(saved)
	if !sound {
		return errors.New("their file is incomplete")
	}
	r, now := codec.NewReader(data), cfg.Env.Now()
	if codec.Uint[index.Position](r) < stored {
		return nil
	}
	for r.Len() > 0 {
		at, left := removedPlace{provider: codec.Uint[index.ProviderNumber](r)}, time.Duration(r.Uint64())
		c, _, err := at.decode(r.Bytes(), nil)
		if err != nil {
			rc.batches = nil
			return err
		}
		rc.add(&c, now+left-keepRemovedFor)
	}
	return nil
}
