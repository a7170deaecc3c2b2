// Package pack keeps many small blocks in a few files, and finds each by its SHA-256 digest.
//
// A folder holds numbered packs. Only the last one grows, and each of the others has an index beside it. No record
// changes, so a copy that is made meanwhile is the store as it once was. Any number of processes may use a folder at once.
package pack

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// DefaultSize is that of a full pack. Each process reads the last pack whole, and keeps its index in memory.
	DefaultSize = 128 << 20
	// maxInherited is how large a process may find the last pack, and still add to it. It closes a larger one, so that a series
	// of short runs reads little each time, while a service fills whole packs. Smaller packs would slow the search for a block.
	maxInherited = 4 << 20
	// MaxAppend bounds the bytes of one Append.
	MaxAppend = 1 << 30

	packName, indexName = "%06d.pack", "%06d.index"
	// lostName is a file that the folder's owner makes, to go on without the newest pack.
	lostName = "%06d.lost"
)

// These are variables so that a test can make them fail, and tell what a power cut would leave.
var openFile, writeFile, syncFile = os.OpenFile, (*os.File).WriteAt, (*os.File).Sync

// ErrMaybeSaved is wrapped by the error of an Append that could neither be finished nor taken back.
var ErrMaybeSaved = errors.New("the write could not be taken back")

// A Digest is a block's SHA-256.
type Digest = [sha256.Size]byte

// A Block is some bytes and their digest.
type Block struct {
	Digest Digest
	Data   []byte
}

// A Store is the packs in one folder, and the state that was saved with the last blocks. It is safe for concurrent use.
type Store struct {
	config
	full      fullPacks
	upgrading atomic.Bool

	mu sync.Mutex
	// last is the pack that grows. Its number is 0 if there is none.
	last packFile
	// inherited is the last pack as this process first found it.
	inherited struct{ number, size int64 }
}

// A config holds the arguments of New.
type config struct {
	dir      string
	fullSize int64
	log      *slog.Logger
}

func (c config) path(name string, number int64) string {
	return filepath.Join(c.dir, fmt.Sprintf(name, number))
}

// unread returns a pack of which nothing has been read yet.
func (c config) unread(number int64) packFile {
	return packFile{path: c.path(packName, number), number: number, places: map[Digest]place{}}
}

// New returns the store in dir, which need not exist until the first Append. A pack is full once it has fullSize bytes.
// The log gets what is amiss and does not stop the store.
func New(dir string, fullSize int64, log *slog.Logger) *Store {
	c := config{dir, fullSize, log}
	return &Store{config: c, full: fullPacks{config: c, failures: map[int64]failedRebuild{}}}
}

// Upgrade ends a last pack of format 1 at the next Append. Otherwise that grows in its own format until it is full,
// since a process of release 949f21bb may share the folder, and cannot read a later one.
func (s *Store) Upgrade() { s.upgrading.Store(true) }

// State returns what the last Append of any process saved, or nothing.
func (s *Store) State() ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.refresh()
	return s.last.state, err
}

// Get returns a block, or an error that wraps fs.ErrNotExist if no pack has it.
func (s *Store) Get(d Digest) ([]byte, error) {
	last, at, found, err := s.findInLast(d)
	if err != nil {
		return nil, err
	} else if found {
		return readBlock(s.path(packName, last), at, d)
	}
	return s.full.get(last-1, d)
}

// damaged does not wrap the cause: a missing file must not pass for a block that never was.
func damaged(path string, cause error) error {
	return fmt.Errorf("restore %s, which cannot be read: %s", path, cause.Error())
}

func (s *Store) findInLast(d Digest) (number int64, at place, found bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, found = s.last.places[d]; !found {
		err = s.refresh()
		at, found = s.last.places[d]
	}
	return s.last.number, at, found, err
}

// refresh reads what other processes have appended, if they may have.
func (s *Store) refresh() error {
	if _, err := os.Stat(s.dir); s.last.number == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if s.last.end < s.fullSize && s.last.isCurrent() {
		return nil
	}
	lock, err := s.lockAndCatchUp()
	if err != nil {
		return err
	}
	return lock.Close()
}

// lockAndCatchUp reads under the lock that writers hold until they have synced, so it never sees what a power cut could take back.
func (s *Store) lockAndCatchUp() (*flock.Flock, error) {
	lock := flock.New(filepath.Join(s.dir, "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	if err := s.catchUp(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if s.inherited.number == 0 {
		s.inherited.number, s.inherited.size = s.last.number, s.last.end
	}
	return lock, nil
}

func (s *Store) catchUp() error {
	for {
		if s.last.number > 0 {
			if err := s.last.catchUp(s.log); err != nil || !s.last.closed && s.last.end < s.fullSize {
				return err
			}
		}
		newest, err := s.newest()
		if err != nil || newest == s.last.number {
			return err
		}
		s.last = s.unread(newest)
	}
}

// newest returns the number of the last pack, or 0. It fails if any is missing.
// Either an index or a second closing record shows that another pack followed.
func (s *Store) newest() (newest int64, _ error) {
	files, err := os.ReadDir(s.dir)
	if err != nil {
		return 0, err
	}
	if s.last.followed {
		newest = s.last.number + 1
	}
	present := map[string]bool{}
	for _, file := range files {
		present[file.Name()] = true
		var number int64
		_, _ = fmt.Sscanf(file.Name(), "%d", &number) // the name is compared below
		switch file.Name() {
		case fmt.Sprintf(packName, number):
			newest = max(newest, number)
		case fmt.Sprintf(indexName, number):
			newest = max(newest, number+1)
		}
	}
	for number := int64(1); number <= newest; number++ {
		switch {
		case present[fmt.Sprintf(packName, number)]:
		case number < newest:
			return 0, damaged(s.path(packName, number), fs.ErrNotExist)
		case present[fmt.Sprintf(lostName, number)]:
			return number - 1, nil
		default:
			return 0, fmt.Errorf("restore %s, which is missing. To go on without what it held, make the empty file %s", s.path(packName, number), s.path(lostName, number))
		}
	}
	return newest, nil
}

// Append saves some blocks and a new state, atomically and durably. A nil state keeps the last.
// If it fails, it has saved nothing, unless the error wraps ErrMaybeSaved.
func (s *Store) Append(state []byte, blocks []Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last.number == 0 {
		if err := wal.MakeDir(vfs.Default, s.dir); err != nil {
			return err
		}
	}
	lock, err := s.lockAndCatchUp()
	if err != nil {
		return err
	}
	defer lock.Close()
	if state == nil {
		state = s.last.state
	}
	record := encodeRecord(state, blocks)
	if len(record) > MaxAppend {
		return fmt.Errorf("%d bytes are too many to save at once: the limit is %d", len(record), MaxAppend)
	}
	if err := s.makeRoom(); err != nil {
		return err
	}
	return s.last.append(record)
}

// makeRoom leaves a last pack that takes a record. It changes neither the state nor the blocks, so it may fail at any step.
func (s *Store) makeRoom() error {
	switch last := &s.last; {
	case last.number == 0, last.closed:
	case last.format1 && !s.upgrading.Load() && last.end < s.fullSize:
		return wal.SyncDir(vfs.Default, s.dir) // whoever started it may have been killed before that
	case last.format1, last.records > 1 && (last.end >= s.fullSize || last.number == s.inherited.number && s.inherited.size > maxInherited):
		// This also stops a process of release 949f21bb, which would go on in a pack that is not full.
		if err := last.close(); err != nil {
			return err
		}
	case last.records == 1: // whoever started it may have failed to sync its name, or to write the index
		return s.startPack(last.number)
	default:
		return nil
	}
	return s.startPack(s.last.number + 1)
}

// startPack writes a pack that holds only the state, and then the proofs that it exists.
func (s *Store) startPack(number int64) error {
	if err := wal.WriteFile(s.path(packName, number), encodePack(s.last.state)); err != nil {
		return err
	}
	if err := os.RemoveAll(s.path(lostName, number)); err != nil {
		return err
	}
	if number > 1 {
		if err := s.full.writeIndex(number - 1); err != nil {
			return err
		}
		before := s.last
		if before.number == number {
			before = s.unread(number - 1)
		}
		if err := before.noteFollowed(s.log); err != nil {
			return err
		}
	}
	s.last = s.unread(number)
	return s.last.catchUp(s.log)
}
