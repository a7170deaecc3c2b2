package disk

import (
	"bytes"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A removedBatch is the records of the contexts that were removed within one batchSpan.
type removedBatch struct {
	// until is when its last record is forgotten.
	began, until time.Duration
	places       map[index.Key]removedPlace
	// The first spilled bytes of the records are in the file, and the rest is buffered. Neither is ever overwritten.
	file     scratchFile
	spilled  int64
	buffered []byte
}

// A removedPlace is all that a removed context costs in memory once it is on disk.
type removedPlace struct {
	offset   int64
	size     uint32
	provider index.ProviderNumber
	until    time.Duration
}

func (b *removedBatch) size() int64 { return b.spilled + int64(len(b.buffered)) }

func (b *removedBatch) add(c *index.Context, until time.Duration) {
	record := codec.AppendUint(codec.AppendUint(nil, c.Generation), c.Class)
	record = codec.WithChecksum(append(codec.AppendBytes(record, c.Alias), c.Sealed...))
	b.places[index.AliasKey(c.Alias)] = removedPlace{b.size(), uint32(len(record)), c.Provider, until}
	b.buffered, b.until = append(b.buffered, record...), until
}

// inMemory returns a record, or nil if it is in the file.
func (b *removedBatch) inMemory(at removedPlace) []byte {
	if at.offset < b.spilled {
		return nil
	}
	return b.buffered[at.offset-b.spilled:][:at.size:at.size]
}

// read returns a record from memory or the file. No record may be added meanwhile.
func (b *removedBatch) read(at removedPlace) ([]byte, error) {
	if record := b.inMemory(at); record != nil {
		return record, nil
	}
	record := make([]byte, at.size)
	return record, b.file.read(record, at.offset)
}

// decode returns the context in the place's record, and whether that has an alias.
func (at removedPlace) decode(record, alias []byte) (_ index.Context, found bool, _ error) {
	record, sound := codec.CutChecksum(record)
	r := codec.NewReader(record)
	c := index.Context{Provider: at.provider, Generation: codec.Uint[index.Generation](r), Class: codec.Uint[index.Class](r), Alias: r.Bytes(), Sealed: r.Rest()}
	if !sound || r.Err() != nil {
		return index.Context{}, false, errRemovedUnknown
	}
	return c, bytes.Equal(c.Alias, alias), nil
}
