package pack

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// rebuildInterval keeps requests for blocks, which anyone can send, from having a damaged pack read over and over.
const rebuildInterval = 10 * time.Second

// fullPacks finds blocks in the packs before the last. It rebuilds an index that is missing or fails its checksum.
type fullPacks struct {
	config
	// lastFound is the pack that had the last block read from any. A chain is read in order, so it likely has the next.
	lastFound atomic.Int64

	// mu is held while an index is rebuilt.
	mu       sync.Mutex
	failures map[int64]failedRebuild
}

type failedRebuild struct {
	at  time.Time
	err error
}

// get searches the first count packs.
func (f *fullPacks) get(count int64, d Digest) ([]byte, error) {
	var doubtful []int64
	start := f.lastFound.Load()
	for i := range count {
		number := (start-1-i+2*count)%count + 1
		if data, sound, err := f.getFrom(number, d); !sound && err != nil {
			doubtful = append(doubtful, number)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	var unread error
	for _, number := range doubtful {
		if data, err := f.rebuildAndGet(number, d); err == nil {
			return data, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			unread = err
		}
	}
	return nil, cmp.Or(unread, fs.ErrNotExist)
}

// getFrom searches one pack. Its error counts only if the index is sound.
func (f *fullPacks) getFrom(number int64, d Digest) (data []byte, sound bool, err error) {
	at, found, unsound := searchIndex(f.path(indexName, number), number, d)
	switch {
	case found:
		f.lastFound.Store(number)
		data, err = readBlock(f.path(packName, number), at, d)
	case unsound != nil:
		err = damaged(f.path(indexName, number), unsound)
	default:
		err = fs.ErrNotExist
	}
	return data, unsound == nil, err
}

func (f *fullPacks) rebuildAndGet(number int64, d Digest) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if data, sound, err := f.getFrom(number, d); sound {
		return data, err
	} else if last := f.failures[number]; time.Since(last.at) < rebuildInterval {
		return nil, last.err
	}
	if err := f.writeIndex(number); err != nil {
		f.failures[number] = failedRebuild{time.Now(), err}
		return nil, err
	}
	f.log.Warn("an index was missing, damaged or without checksums, and has been rebuilt from its pack", "file", f.path(indexName, number))
	data, _, err := f.getFrom(number, d)
	return data, err
}

// writeIndex needs no lock, since every process would write the same.
func (f *fullPacks) writeIndex(number int64) error {
	p := f.unread(number)
	if _, err := p.readOn(); err != nil {
		return damaged(p.path, err)
	} else if !p.closed && (!p.format1 || p.end < f.fullSize) {
		return damaged(p.path, errCutShort)
	}
	return wal.WriteFile(f.path(indexName, number), encodeIndex(number, p.places))
}
