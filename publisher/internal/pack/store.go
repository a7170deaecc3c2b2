// Package pack keeps many small blocks in a few files, and finds each by its SHA-256 digest.
//
// A folder holds numbered packs. Only the last one grows, and each of the others has an index beside it. No file is
// rewritten, so a copy that is made meanwhile is the store as it once was. Any number of processes may use a folder at once.
package pack

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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
	// MaxAppend bounds the bytes of one Append.
	MaxAppend = 1 << 30

	packName, indexName = "%06d.pack", "%06d.index"
)

// syncFile is a variable so that a test can tell what a power cut would leave.
var syncFile = (*os.File).Sync

// A Digest is a block's SHA-256.
type Digest = [sha256.Size]byte

// A Block is some bytes and their digest.
type Block struct {
	Digest Digest
	Data   []byte
}

// A Store is the packs in one folder, and the state that was saved with the last blocks. It is safe for concurrent use.
type Store struct {
	dir      string
	fullSize int64
	// lastFound is the full pack that had the last block read from any. A chain is read in order, so it likely has the next.
	lastFound atomic.Int64

	mu   sync.Mutex
	last lastPack
}

// lastPack is what has been read of the pack that grows. Its number is 0 if there is none.
type lastPack struct {
	number int64
	// end is where its sound records end.
	end    int64
	places map[Digest]place
	state  []byte
}

// New returns the store in dir, which need not exist until the first Append. A pack is full once it has fullSize bytes.
func New(dir string, fullSize int64) *Store { return &Store{dir: dir, fullSize: fullSize} }

func (s *Store) path(name string, number int64) string {
	return filepath.Join(s.dir, fmt.Sprintf(name, number))
}

// State returns what the last Append of any process saved, or nil.
func (s *Store) State() ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.refresh()
	return s.last.state, err
}

// Get returns a block, or an error that wraps fs.ErrNotExist if no pack has it.
func (s *Store) Get(d Digest) ([]byte, error) {
	number, at, err := s.find(d)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(s.path(packName, number))
	if err != nil {
		return nil, damaged(s.path(packName, number), err)
	}
	defer file.Close()
	data := make([]byte, min(at.size, MaxAppend))
	if _, err := file.ReadAt(data, int64(at.offset)); err != nil {
		return nil, damaged(file.Name(), err)
	}
	if sha256.Sum256(data) != d {
		return nil, damaged(file.Name(), errors.New("a block does not match its digest"))
	}
	return data, nil
}

// damaged does not wrap the cause: a missing file must not pass for a block that never was.
func damaged(path string, cause error) error {
	return fmt.Errorf("restore %s, which cannot be read: %s", path, cause.Error())
}

func (s *Store) find(d Digest) (number int64, _ place, _ error) {
	last, at, found, err := s.findInLast(d)
	if found || err != nil {
		return last, at, err
	}
	var unread error
	full, start := last-1, s.lastFound.Load()
	for i := range full {
		number := (start-1-i+2*full)%full + 1
		at, found, err := searchIndex(s.path(indexName, number), d)
		if found {
			s.lastFound.Store(number)
			return number, at, nil
		} else if err != nil {
			unread = damaged(s.path(indexName, number), err)
		}
	}
	if unread != nil {
		return 0, place{}, unread
	}
	return 0, place{}, fs.ErrNotExist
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
	if info, err := os.Stat(s.path(packName, s.last.number)); err == nil && info.Size() == s.last.end && s.last.end < s.fullSize {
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
	return lock, nil
}

func (s *Store) catchUp() error {
	if s.last.number == 0 || s.last.end >= s.fullSize {
		if err := s.turnToNewest(); err != nil || s.last.number == 0 {
			return err
		}
	}
	wasFull := s.last.end >= s.fullSize
	if err := s.last.readOn(s.path(packName, s.last.number)); err != nil {
		return damaged(s.path(packName, s.last.number), err)
	}
	if !wasFull && s.last.end >= s.fullSize {
		return s.catchUp()
	}
	return nil
}

func (s *Store) turnToNewest() error {
	files, err := os.ReadDir(s.dir)
	for _, file := range files {
		var number int64
		if _, err := fmt.Sscanf(file.Name(), packName, &number); err == nil && file.Name() == fmt.Sprintf(packName, number) && number > s.last.number {
			s.last = lastPack{number: number, places: map[Digest]place{}}
		}
	}
	return err
}

// readOn reads the sound records past the end that is known.
func (p *lastPack) readOn(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.Size() < p.end {
		return errors.New("it has been cut short")
	}
	if p.end == 0 {
		header := make([]byte, len(fileHeader))
		if _, err := file.ReadAt(header, 0); err != nil || string(header) != fileHeader {
			return errors.Join(errors.New("it is no pack of this release"), err)
		}
		if err := wal.SyncDir(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
		p.end = int64(len(header))
	}
	if info.Size() > p.end { // its writer may have been killed before it synced
		if err := syncFile(file); err != nil {
			return err
		}
	}
	for {
		body, err := readRecord(file, p.end, info.Size())
		if errors.Is(err, errTorn) && p.end > int64(len(fileHeader)) { // the first record is written with the file
			return nil
		} else if err != nil {
			return err
		}
		if err := p.take(body); err != nil {
			return err
		}
	}
}

// take notes the body of the record at the pack's end.
func (p *lastPack) take(body []byte) (err error) {
	p.state, err = decodeRecord(body, p.end+recordHeaderSize, func(d Digest, at place) { p.places[d] = at })
	p.end += recordHeaderSize + int64(len(body))
	return err
}

// Append saves some blocks and a new state, atomically and durably. A nil state keeps the last.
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
	if s.last.number == 0 || s.last.end >= s.fullSize {
		return s.startPack(record)
	}
	if err := writeAt(s.path(packName, s.last.number), s.last.end, record); err != nil {
		return err
	}
	return s.last.take(record[recordHeaderSize:])
}

func (s *Store) startPack(record []byte) error {
	if s.last.number > 0 {
		if err := wal.WriteFile(s.path(indexName, s.last.number), encodeIndex(s.last.places)); err != nil {
			return err
		}
	}
	if err := wal.WriteFile(s.path(packName, s.last.number+1), append([]byte(fileHeader), record...)); err != nil {
		return err
	}
	return s.catchUp()
}

// writeAt replaces whatever follows an offset, such as a torn record. If it fails, the file ends at the offset.
func writeAt(path string, offset int64, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(offset); err != nil {
		return err
	}
	if _, err = file.WriteAt(data, offset); err == nil {
		err = syncFile(file)
	}
	if err != nil {
		return errors.Join(err, file.Truncate(offset))
	}
	return nil
}
