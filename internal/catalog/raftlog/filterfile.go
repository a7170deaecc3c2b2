package raftlog

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A saved filter is a series of frames: a head, the filter's words in pieces, and any number of updates. An update has
// the filter's news since the last one, and names data files that the filter then covers: it has all of their keys.
//
// That is true of those files for ever, and the file claims nothing else. So it needs no order with Pebble's writes. If it is old, cut
// short or from another table, or another program has changed the table since, it covers fewer of the files that a start finds.
//
// A frame is its length in four bytes, its content, and a checksum of the whole file up to there.
const (
	filterMagic = "hushdex filter 1"
	pieceWords  = 1 << 20
	maxFrame    = 2 * maxNews
)

var errBadFilter = errors.New("it is damaged, or from a newer program")

// A fingerprint tells a data file from all others. It is 0 if unknown.
type fingerprint uint64

// fingerprints remembers them by path.
type fingerprints map[string]fingerprint

// of includes the time of the file's last write. Two tables that were once the same, as after a disk
// was rolled back, give the same numbers to different files, and rows of one size could make the rest agree too.
func (known *fingerprints) of(files vfs.FS, file dataFile) fingerprint {
	if found, ok := (*known)[file.path]; ok {
		return found
	}
	info, err := files.Stat(file.path)
	if err != nil {
		return 0
	}
	facts := codec.AppendBytes(codec.AppendBytes(nil, file.Smallest.UserKey), file.Largest.UserKey)
	for _, n := range []uint64{uint64(file.FileNum), file.Size, uint64(file.SmallestSeqNum), uint64(file.LargestSeqNum), uint64(info.ModTime().UnixNano())} {
		facts = codec.AppendUint(facts, n)
	}
	if *known == nil {
		*known = fingerprints{}
	}
	(*known)[file.path] = fingerprint(xxhash.Sum64(facts))
	return (*known)[file.path]
}

// frames reads or writes a saved filter.
type frames struct {
	file   vfs.File
	sum    *xxhash.Digest
	buffer []byte
	// size is the bytes so far, and words how many of the filter's they hold.
	size  int64
	words int
}

// write adds a frame with what content appends, and syncs it.
func (s *frames) write(content func(dst []byte) []byte) error {
	frame := content(append(s.buffer[:0], 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-4))
	_, _ = s.sum.Write(frame) // It never fails.
	s.buffer = binary.LittleEndian.AppendUint64(frame, s.sum.Sum64())
	s.size += int64(len(s.buffer))
	if _, err := s.file.Write(s.buffer); err != nil {
		return err
	}
	return s.file.SyncData()
}

// read returns the next frame's content, which lasts until the next call.
func (s *frames) read() ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(s.file, length[:]); err != nil {
		return nil, err
	}
	n := int(binary.LittleEndian.Uint32(length[:]))
	if info, err := s.file.Stat(); err != nil || n > maxFrame || int64(n) > info.Size() {
		return nil, errors.Join(errBadFilter, err)
	}
	if cap(s.buffer) < n+8 {
		s.buffer = make([]byte, n+8)
	}
	if _, err := io.ReadFull(s.file, s.buffer[:n+8]); err != nil {
		return nil, err
	}
	_, _ = s.sum.Write(length[:])
	_, _ = s.sum.Write(s.buffer[:n])
	if binary.LittleEndian.Uint64(s.buffer[n:n+8]) != s.sum.Sum64() {
		return nil, errBadFilter
	}
	return s.buffer[:n], nil
}

func (s *frames) writeHead(f *keyFilter) error {
	return s.write(func(dst []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendBytes(dst, filterMagic), f.seed), uint64(f.words()))
	})
}

// readHead returns an empty filter of at most so many bytes.
func (s *frames) readHead(memory int64) (*keyFilter, error) {
	content, err := s.read()
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(content)
	magic, seed, words := r.Text(), r.Uint64(), r.Uint64()
	if r.Close() != nil || magic != filterMagic || words == 0 {
		return nil, errBadFilter
	}
	if words <= uint64(memory/8) {
		if f := newKeyFilter(seed, int64(words)); f != nil {
			return f, nil
		}
	}
	return nil, errors.New("it needs more memory than the member has for it now")
}

func (s *frames) hasAllWords(f *keyFilter) bool { return s.words == len(f.bits) }

func (s *frames) writePiece(f *keyFilter) error {
	return s.write(func(dst []byte) []byte {
		for end := min(s.words+pieceWords, len(f.bits)); s.words < end; s.words++ {
			dst = binary.LittleEndian.AppendUint64(dst, f.word(s.words))
		}
		return dst
	})
}

// readPiece needs a filter that nothing else uses yet.
func (s *frames) readPiece(f *keyFilter) error {
	content, err := s.read()
	if err == nil && len(content) != 8*min(pieceWords, len(f.bits)-s.words) {
		return errBadFilter
	}
	for ; len(content) > 0; content, s.words = content[8:], s.words+1 {
		f.bits[s.words] = binary.LittleEndian.Uint64(content)
	}
	return err
}

func (s *frames) writeUpdate(f *keyFilter, news []byte, covered []fingerprint) error {
	return s.write(func(dst []byte) []byte {
		dst = codec.AppendBytes(codec.AppendUint(dst, uint64(f.keys.Load())), news)
		for _, file := range covered {
			dst = codec.AppendUint(dst, uint64(file))
		}
		return dst
	})
}

func (s *frames) readUpdate(f *keyFilter, covered map[fingerprint]bool) error {
	content, err := s.read()
	if err != nil {
		return err
	}
	r := codec.NewReader(content)
	keys := r.Uint64()
	f.addNews(r.Bytes())
	f.keys.Store(int64(keys))
	for r.Len() > 0 && r.Err() == nil {
		if file := fingerprint(r.Uint64()); file != 0 {
			covered[file] = true
		}
	}
	return r.Close()
}
