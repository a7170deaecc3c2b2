// Package follow keeps a node's part of the catalog's log. It fetches that slice by slice, makes each
// durable in a write-ahead log, and hands it on to the store once it is published.
package follow

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	segmentSize = 8 << 20
	// recordVersion is the first byte of a record in the write-ahead log. The node's name and an encoded Feed follow.
	// In version 1 the feed lacks its two digests. Before version 3 it lacks the slots that the node only keeps.
	recordVersion = 3
)

// A Log is what a node has on disk past its store's position. Its methods run on the loop.
type Log struct {
	wal *wal.Log
	// stored describes the store. Its owner keeps it up to date.
	stored *manifest.Manifest

	// durable is how far the store and the write-ahead log reach together.
	durable replication.Mark
	// digest is that of the last feed. If none is left in the write-ahead log, all that the node holds is published.
	digest replication.Digest
	// pending is what lies between the store's position and durable.
	pending []slice
	// segments is what the write-ahead log holds, oldest first.
	segments []segment
	history  replication.History
}

// A slice is a feed that is durable but not yet wholly in the store.
type slice struct {
	replication.Feed
	touched *changeset.Set
	// dedupedAt is a position that the store had reached when repeats were dropped.
	dedupedAt index.Position
	// endsRound is set if it reached the target, so that it may be published at any time.
	endsRound bool
	// onlyWanted is set if it has only the slots that its shard map gives the node.
	onlyWanted bool
}

type segment struct {
	number  uint64
	through index.Position
}

// OpenLog replays the write-ahead log in a folder, from the position of the store that a manifest describes. It waits for the disk.
func OpenLog(fs vfs.FS, dir string, stored *manifest.Manifest) (_ *Log, err error) {
	l := &Log{stored: stored, durable: stored.Mark}
	if l.wal, err = wal.Open(fs, dir, segmentSize, l.replay); err != nil {
		return nil, err
	}
	return l, nil
}

// Truncated reports whether OpenLog cut off a damaged end.
func (l *Log) Truncated() bool { return l.wal.Damaged() }

// Close releases the files.
func (l *Log) Close() error { return l.wal.Close() }

// Durable returns how far the store and the log reach together. It is what the node reports.
func (l *Log) Durable() replication.Mark { return l.durable }

// Digest returns that of the outcomes through Durable, or 0 if that is not known.
func (l *Log) Digest() replication.Digest { return l.digest }

// Cluster returns the one that the store or the log is of, or 0 if both are empty.
func (l *Log) Cluster() replication.ClusterID {
	if l.stored.Cluster == 0 && len(l.pending) > 0 {
		return l.pending[0].Cluster
	}
	return l.stored.Cluster
}

// History returns the epochs of the positions that the node has passed since it opened its data.
func (l *Log) History() replication.History {
	l.history = l.history.With(l.stored.Mark).With(l.durable)
	return l.history
}

// Empty reports whether the store has all that is on disk.
func (l *Log) Empty() bool { return len(l.pending) == 0 }

// AwaitsPublication reports whether a whole round is on disk and not yet in the store.
func (l *Log) AwaitsPublication() bool {
	return slices.ContainsFunc(l.pending, func(s slice) bool { return s.endsRound })
}

// DedupedBefore reports whether the next slice had its repeats dropped before the store reached a position.
func (l *Log) DedupedBefore(at index.Position) bool {
	return len(l.pending) > 0 && l.pending[0].dedupedAt < at
}

// Ahead returns the node's assignment at the durable position.
func (l *Log) Ahead() manifest.Assignment {
	ahead := l.stored.Assignment
	for _, s := range l.pending {
		if n := len(s.Changes); n > 0 {
			ahead = ahead.After(&s.Changes[n-1], l.stored.Name)
		}
	}
	return ahead
}

// Slots returns those that the next slice must have: all that the store keeps, or that its map or any later one gives the node.
// So the log has no gap for a slot that a map takes away and another gives back. Only a drop, which is durable, ends the following of a whole slot.
func (l *Log) Slots() index.Spans {
	slots := l.stored.Maintained()
	for _, s := range l.pending {
		if n := len(s.Changes); n > 0 && s.Changes[n-1].Map != nil {
			_, wanted := s.Changes[n-1].Map.DutiesOf(l.stored.Name)
			slots = slots.With(wanted...)
		}
	}
	return slots
}

// TouchedThrough indexes the changes that lie between the store and a position.
func (l *Log) TouchedThrough(at index.Position) (touched []*changeset.Set) {
	for _, s := range l.pending {
		if len(s.Changes) > 0 && s.Changes[0].Position <= at {
			touched = append(touched, s.touched)
		}
	}
	return touched
}

// Remaps reports whether a shard map between the store and a position changes the node's group or its slots.
func (l *Log) Remaps(through index.Position) bool {
	return slices.ContainsFunc(l.TouchedThrough(through), func(s *changeset.Set) bool { return s.Remapped })
}

func comesFirst(c *index.Change) bool {
	return c.Map != nil || len(c.RemovedProviders) > 0 || slices.ContainsFunc(c.Providers, func(p index.Provider) bool { return p.Hidden })
}

// Next returns the pending changes for one write to the store, and the mark that they bring it to. A new
// shard map goes by itself, so that no write has entries of the slots that it takes away. A change that
// removes or hides providers comes first, so that some view shows them as they last were. Stored must follow the write.
func (l *Log) Next(published index.Position) (changes []index.Change, reached replication.Mark) {
	for _, s := range l.pending {
		if len(changes) > 0 && len(s.Changes) > 0 && comesFirst(&s.Changes[0]) {
			break
		}
		for _, c := range s.Changes {
			switch {
			case c.Position > published:
				return changes, s.markAt(published)
			case comesFirst(&c) && len(changes) > 0:
				return changes, s.markAt(c.Position - 1)
			case c.Map != nil:
				return []index.Change{c}, s.Through
			}
			changes = append(changes, c)
		}
		if s.Through.Position > published {
			return changes, s.markAt(published)
		}
		reached = s.Through
		if reached.Position == published {
			break
		}
	}
	return changes, reached
}

// Stored lets go of the changes through a position.
func (l *Log) Stored(through index.Position) {
	l.pending = slices.DeleteFunc(l.pending, func(s slice) bool { return s.Through.Position <= through })
	if len(l.pending) > 0 {
		l.pending[0].Changes = slices.DeleteFunc(l.pending[0].Changes, func(c index.Change) bool { return c.Position <= through })
	}
}

// replay takes one record of the write-ahead log, at start-up.
func (l *Log) replay(at wal.Location, record []byte) error {
	s, err := decodeSlice(record, l.stored.Name)
	if err != nil {
		return err
	}
	reached := l.durable.Position
	if !l.stored.Cluster.Admits(s.Cluster) || s.After > reached || s.Through.Position <= reached {
		l.noteSegment(at, 0) // already stored, or past a gap
		return nil
	}
	if s.onlyWanted && len(l.Ahead().Kept) > 0 { // to be fetched again, with the kept slots
		l.noteSegment(at, s.Through.Position)
		return nil
	}
	s.Changes = slices.DeleteFunc(s.Changes, func(c index.Change) bool { return c.Position <= reached })
	l.extend(s, at)
	return nil
}

func (l *Log) extend(s slice, at wal.Location) {
	before := l.Ahead()
	l.pending = append(l.pending, s)
	s.touched.Remapped = !before.Same(l.Ahead())
	l.history = l.history.With(l.durable).With(s.Through)
	l.durable, l.digest = s.Through, s.ThroughDigest
	l.noteSegment(at, s.Through.Position)
}

func (l *Log) noteSegment(at wal.Location, through index.Position) {
	if n := len(l.segments); n > 0 && l.segments[n-1].number == at.Segment {
		l.segments[n-1].through = max(l.segments[n-1].through, through)
	} else {
		l.segments = append(l.segments, segment{at.Segment, through})
	}
}

// forgetSegments lets go of those that end by a position, and returns the number after the last of them, or 0 if there is none.
func (l *Log) forgetSegments(through index.Position) (keepFrom uint64) {
	for len(l.segments) > 0 && l.segments[0].through <= through {
		keepFrom, l.segments = l.segments[0].number+1, l.segments[1:]
	}
	return keepFrom
}

// markAt returns the mark of a position in s. A slice that a legacy release was fed may span epochs.
func (s *slice) markAt(at index.Position) replication.Mark {
	if s.Through.Epoch.Legacy() {
		return replication.Mark{Position: at}
	}
	return replication.Mark{Position: at, Epoch: s.Through.Epoch}
}

func encodeSlice(feed replication.Feed, name string) []byte {
	return append(codec.AppendBytes([]byte{recordVersion}, name), replication.Encode(feed)...)
}

// decodeSlice reads a record that the named node wrote.
func decodeSlice(record []byte, name string) (slice, error) {
	r := codec.NewReader(record)
	version := r.Uint64()
	if version == 0 || version > recordVersion {
		return slice{}, fmt.Errorf("a record of the write-ahead log has version %d, and this program reads up to %d", version, recordVersion)
	}
	if owner := r.Text(); owner != name {
		return slice{}, manifest.ForeignError(owner)
	}
	payload := r.Rest()
	if version == 1 {
		payload = append(payload, 0, 0)
	}
	m, err := replication.Decode(payload)
	feed, isFeed := m.(replication.Feed)
	if !isFeed {
		return slice{}, fmt.Errorf("a record of the write-ahead log is not a slice: %w", err)
	}
	return slice{Feed: feed, touched: changeset.New(feed.Changes), onlyWanted: version < 3}, nil
}
