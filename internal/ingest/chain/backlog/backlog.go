// Package backlog keeps the advertisements that have been fetched and verified, until steps have committed them.
// A long backlog is on disk, and may outlive a crash.
package backlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/klauspost/compress/s2"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// A segment ends at either bound. It is the unit of verifying, spooling and asking the ledger.
const (
	SegmentAds   = 256
	SegmentBytes = 256 << 10
)

// A ContextKey stands for a provider and a context ID.
type ContextKey [sha256.Size]byte

// KeyOf returns the key of an advertisement's context.
func KeyOf(ad *wire.Ad) ContextKey {
	return sha256.Sum256(append([]byte(ad.Provider), ad.ContextID...))
}

// Short cuts a key to save memory.
func (k ContextKey) Short() uint64 { return binary.BigEndian.Uint64(k[:]) }

// A Segment is consecutive advertisements, oldest first.
type Segment struct {
	count uint64
	// ads is compressed.
	ads extent
	// removals holds the key of each context that a sound one of them removes.
	removals extent
}

// Len returns how many advertisements the segment has.
func (s Segment) Len() int { return int(s.count) }

// A Backlog is a stretch of a chain. It takes 40 bytes of memory a segment, and must be cleared in the end.
type Backlog struct {
	spools   *Spools
	head     cid.Cid
	segments []Segment
	ads      uint64
	// spool is nil until something is added.
	spool *spool
}

// New returns an empty backlog.
func New(spools *Spools) *Backlog { return &Backlog{spools: spools} }

// Beside returns another empty backlog in the same folder, for what a head leads to.
func (b *Backlog) Beside(head cid.Cid) *Backlog { return &Backlog{spools: b.spools, head: head} }

// Head returns the head that the backlog leads to, or cid.Undef.
func (b *Backlog) Head() cid.Cid { return b.head }

// Len returns how many advertisements it has.
func (b *Backlog) Len() uint64 { return b.ads }

// Segments returns them in the order in which they were added, unless that was reversed.
func (b *Backlog) Segments() []Segment { return b.segments }

// Reverse is for a backlog whose segments were added newest first.
func (b *Backlog) Reverse() { slices.Reverse(b.segments) }

// Unload is for a backlog that must wait. It moves to the disk what takes memory, if it can.
func (b *Backlog) Unload() { b.spool.unload() }

// Clear empties the backlog, and deletes its file.
func (b *Backlog) Clear() {
	b.spool.close()
	*b = Backlog{spools: b.spools}
}

// Replace moves what another backlog has into b, in the place of what that had.
func (b *Backlog) Replace(other *Backlog) {
	*b, *other = *other, *b
	other.Clear()
}

// Add appends a segment, with the contexts that its sound advertisements remove.
func (b *Backlog) Add(ads wire.Ads, removals []ContextKey) error {
	var keys []byte
	for _, key := range removals {
		keys = append(keys, key[:]...)
	}
	return b.put(uint64(len(ads)), s2.Encode(nil, ads.Encode()), keys)
}

func (b *Backlog) put(count uint64, ads, removals []byte) (err error) {
	if b.spool == nil {
		b.spool = b.spools.newSpool()
	}
	s := Segment{count: count}
	s.ads, err = b.spool.put(ads)
	if err != nil {
		return err
	}
	s.removals, err = b.spool.put(removals)
	if err != nil {
		return err
	}
	b.segments, b.ads = append(b.segments, s), b.ads+count
	return nil
}

// Extend copies a stretch that follows b's head.
func (b *Backlog) Extend(newer *Backlog) error {
	for _, s := range newer.segments {
		ads, err := newer.spool.get(s.ads)
		if err != nil {
			return err
		}
		removals, err := newer.spool.get(s.removals)
		if err != nil {
			return err
		}
		if err := b.put(s.count, ads, removals); err != nil {
			return err
		}
	}
	b.head = newer.head
	return nil
}

// Drop forgets the oldest n segments.
func (b *Backlog) Drop(n int) {
	for _, s := range b.segments[:n] {
		b.ads -= s.count
	}
	b.segments = b.segments[n:]
	if n > 0 && len(b.segments) == 0 {
		b.Clear()
	}
}

// Read returns the advertisements of one of b's segments.
func (b *Backlog) Read(s Segment) (wire.Ads, error) {
	data, err := b.spool.get(s.ads)
	if err != nil {
		return nil, err
	}
	if data, err = s2.Decode(nil, data); err != nil {
		return nil, fmt.Errorf("%w: reading the spool: %w", round.ErrDisk, err)
	}
	return wire.DecodeAds(data)
}

// FindRemovals deletes from kept the contexts that any of segments removes.
func (b *Backlog) FindRemovals(segments []Segment, kept map[ContextKey]bool) error {
	for _, s := range segments {
		if len(kept) == 0 {
			break
		}
		keys, err := b.spool.get(s.removals)
		if err != nil {
			return err
		}
		for key := range slices.Chunk(keys, len(ContextKey{})) {
			delete(kept, ContextKey(key))
		}
	}
	return nil
}
