package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// A pack is magic, two copies of a mark, and then records, of which the first holds only the state. The mark is where the
// confirmed records end, as 8 big-endian bytes and their CRC-32C. It is written once those are synced, so a bad record before
// it is damage, and one after it is an interrupted write. It comes first so that a copy reads it before the records.
//
// A pack of format 1 has no marks, and does not end in zeros.
const (
	magic, format1Magic = "hushdex pack 2\n", "hushdex pack 1\n"

	markSize   = 12
	headerSize = len(magic) + 2*markSize

	// sizeStep divides the size of a pack, which ends in zeros. Tools like tar take a file's size before they read it, so their
	// copy may end before its mark. Its size tells it from a pack that damage has cut short. It is prime, unlike any block size.
	sizeStep = 1021
)

// A packFile is what has been read of one pack.
type packFile struct {
	path   string
	number int64
	// end is where its sound records end, and durable how far this process knows them to be on the disk.
	end, durable int64
	records      int
	format1      bool
	// A pack gets one closing record before the next pack is made, and another before that takes a change.
	closed, followed bool
	places           map[Digest]place
	state            []byte
}

func encodeMark(end int64) []byte {
	mark := binary.BigEndian.AppendUint64(nil, uint64(end))
	return binary.BigEndian.AppendUint32(mark, crc32.Checksum(mark, castagnoli))
}

// padding returns the zeros that follow the last record.
func padding(end int64) []byte { return make([]byte, (sizeStep-end%sizeStep)%sizeStep) }

func encodePack(state []byte) []byte {
	record := encodeRecord(state, nil)
	end := int64(headerSize + len(record))
	return slices.Concat([]byte(magic), encodeMark(end), encodeMark(end), record, padding(end))
}

func openSized(path string) (*os.File, int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func readBlock(path string, at place, d Digest) ([]byte, error) {
	file, size, err := openSized(path)
	if err != nil {
		return nil, damaged(path, err)
	}
	defer file.Close()
	data := make([]byte, min(int64(at.size), size))
	if _, err := file.ReadAt(data, int64(at.offset)); err != nil {
		return nil, damaged(path, err)
	}
	if sha256.Sum256(data) != d {
		return nil, damaged(path, errors.New("a block does not match its digest"))
	}
	return data, nil
}

// isCurrent reports that all that has been read is durable, and that no record follows. It needs no lock.
func (p *packFile) isCurrent() bool {
	file, size, err := openSized(p.path)
	if err != nil {
		return false
	}
	defer file.Close()
	var next, zeros [recordHeaderSize]byte
	_, err = file.ReadAt(next[:], p.end)
	return (err == nil || errors.Is(err, io.EOF)) && next == zeros && size >= p.end && p.records > 0 && p.durable == p.end && !p.closed
}

// readHeader returns the mark, which is 0 in format 1.
func (p *packFile) readHeader(file io.ReaderAt) (mark int64, _ error) {
	header := make([]byte, headerSize)
	if _, err := file.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if p.format1 = string(header[:len(magic)]) == format1Magic; p.format1 {
		p.end = max(p.end, int64(len(format1Magic)))
		return 0, nil
	} else if string(header[:len(magic)]) != magic {
		return 0, errors.New("it is no pack of this release")
	}
	p.end = max(p.end, int64(headerSize))
	for encoded := range slices.Chunk(header[len(magic):], markSize) {
		if soundHeader(encoded) {
			return int64(binary.BigEndian.Uint64(encoded)), nil
		}
	}
	return 0, errors.New("its header does not match its checksum")
}

// readOn reads the sound records past the end that is known, and returns the mark. Only in a copy do they end before that.
func (p *packFile) readOn() (mark int64, _ error) {
	file, size, err := openSized(p.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if mark, err = p.readHeader(file); err != nil {
		return 0, err
	} else if size < p.end {
		return 0, errCutShort
	}
	for err == nil {
		var record []byte
		if record, err = readRecord(file, p.end, size); err == nil {
			err = p.take(record)
		}
	}
	switch cut := errors.Is(err, errCutShort); {
	case !cut && !errors.Is(err, errChecksum), p.records == 0: // the first record is written with the file
		return 0, err
	case p.format1 && !cut:
		return 0, checkTorn(file, p.end, size)
	case p.end >= mark, cut && size%sizeStep == 0:
		return mark, nil
	}
	return 0, err
}

// take notes the record at the pack's end.
func (p *packFile) take(record []byte) error {
	p.followed = p.closed
	if p.closed = len(record) == recordHeaderSize; !p.closed {
		state, err := decodeRecord(record[recordHeaderSize:], p.end+recordHeaderSize, func(d Digest, at place) { p.places[d] = at })
		if err != nil {
			return err
		}
		p.state = state
	}
	p.end, p.records = p.end+int64(len(record)), p.records+1
	return nil
}

// catchUp reads on, and makes sure that all it has read is on the disk. The caller holds the lock.
func (p *packFile) catchUp(log *slog.Logger) error {
	known := p.durable
	p.durable = 0 // until this succeeds
	mark, err := p.readOn()
	if err != nil {
		return damaged(p.path, err)
	}
	if mark > p.end {
		log.Warn("a pack lacks its newest records, like a copy made during a run, and goes on from the last that it has", "file", p.path)
	}
	if known = max(known, mark); known != p.end {
		if err := p.rewrite(min(known, p.end)); err != nil {
			return err
		}
	}
	p.durable = p.end
	return nil
}

// rewrite confirms the records from an offset on. Their writer may have failed to sync them, after which the kernel
// keeps them in memory as if they were on the disk, and another sync does nothing.
func (p *packFile) rewrite(from int64) error {
	file, err := openFile(p.path, os.O_RDWR, 0)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return diskio.Settle(vfs.Default, p.path) // which only reads, if the disk has it all
	} else if err != nil {
		return err
	}
	defer file.Close()
	records := make([]byte, p.end-from)
	if _, err := file.ReadAt(records, from); err != nil {
		return err
	}
	if err := writeSynced(file, records, from); err != nil {
		return err
	}
	return p.writeMark(file, p.end)
}

// writeMark writes the second copy only once the first is synced, so that a power cut tears at most one.
func (p *packFile) writeMark(file *os.File, end int64) error {
	if p.format1 {
		return nil
	}
	if err := writeSynced(file, encodeMark(end), int64(len(magic))); err != nil {
		return err
	}
	_, err := writeFile(file, encodeMark(end), int64(len(magic)+markSize))
	return err
}

// append replaces whatever follows the sound records, such as a torn one. The caller holds the lock, and has caught up.
func (p *packFile) append(record []byte) error {
	file, err := openFile(p.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	end := p.end + int64(len(record))
	padded := record
	if !p.format1 {
		padded = slices.Concat(record, padding(end))
	}
	if err := file.Truncate(p.end + int64(len(padded))); err != nil {
		return err
	}
	if err = writeSynced(file, padded, p.end); err == nil {
		err = p.writeMark(file, end)
		if err != nil && p.writeMark(file, p.end) != nil {
			return fmt.Errorf("%w: %w", ErrMaybeSaved, err)
		}
	}
	if err == nil {
		p.durable = end
		return p.take(record)
	}
	// No other process has read the record, since that takes the lock.
	if file.Truncate(p.end) != nil || syncFile(file) != nil {
		return fmt.Errorf("%w: %w", ErrMaybeSaved, err)
	}
	return err
}

func (p *packFile) close() error {
	if err := p.append(closingRecord); err != nil {
		return fmt.Errorf("closing %s: %s", p.path, err.Error()) // not ErrMaybeSaved, since that record holds nothing
	}
	return nil
}

// noteFollowed records in a closed pack that the next one exists.
func (p *packFile) noteFollowed(log *slog.Logger) error {
	if err := p.catchUp(log); err != nil || p.followed {
		return err
	}
	return p.close()
}

func writeSynced(file *os.File, data []byte, offset int64) error {
	if _, err := writeFile(file, data, offset); err != nil {
		return err
	}
	return syncFile(file)
}
