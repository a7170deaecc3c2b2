package worker

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// undated stands for the position of a step that may yet be committed, so that any restore may lack it.
	undated index.Position = math.MaxUint64
	// settlesIn is how long a working index takes at most to make a step visible, if it ever does.
	settlesIn = 10 * time.Second
)

// A chainNote says where a chain was served, and to which head it was followed. It has no head if only the publisher is known.
type chainNote struct {
	head  cid.Cid
	addrs []string
	// forked is ledger.Progress.Forked.
	forked time.Time
	// at is the position from which a backup needs no note, in the cluster that came after so many earlier ones of the index.
	cluster uint
	at      index.Position
	// lineage has the IDs of those clusters and then of that one, since two restores of one backup have the same count.
	lineage []uint64
	// sent is when an undated step was. It is not stored.
	sent time.Time
}

func (n chainNote) has(addrs []string) bool {
	return n.head.Defined() && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(n.addrs, addr) })
}

// ofOriginal reports whether the note is from before the index went back in time. It takes control.Roster.Inherited.
func (n chainNote) ofOriginal(inherited []index.Position) bool {
	return slices.Contains(inherited[min(n.cluster, uint(len(inherited))):], math.MaxUint64)
}

// lostBy reports whether the note may be of a step that a restore has undone.
func (n chainNote) lostBy(r *control.Roster) bool {
	return n.head.Defined() && !n.ofOriginal(r.Inherited) && (n.cluster >= uint(len(r.Inherited)) || n.at > r.Inherited[n.cluster] || n.ofSibling(r))
}

func lineageOf(r *control.Roster) []uint64 {
	ids := make([]uint64, len(r.Inherited), len(r.Inherited)+1)
	copy(ids, r.Ancestors)
	return append(ids, r.Cluster)
}

// ofSibling reports whether the note's position is in a cluster that is neither an ancestor of a roster's, nor that one, nor restored from it.
func (n chainNote) ofSibling(r *control.Roster) bool {
	for i, id := range lineageOf(r) {
		if i < len(n.lineage) && id != n.lineage[i] && id != 0 && n.lineage[i] != 0 {
			return true
		}
	}
	return false
}

// publisherNotes has one publisher's notes, by the ID of the cluster that read its chain. A cluster's steps replace only its
// own: it may never come as far as another had, and a backup can be restored again. The map is never changed.
type publisherNotes map[uint64]chainNote

// lostBy returns those that a reindexed cluster must be told.
func (p publisherNotes) lostBy(r control.Roster) (lost []chainNote) {
	for by, n := range p {
		if by != r.Cluster && n.lostBy(&r) {
			lost = append(lost, n)
		}
	}
	return lost
}

// covers reports whether p has a note in the place of each of earlier ones. A line that is appended to the file cannot drop one.
func (p publisherNotes) covers(earlier publisherNotes) bool {
	for by := range earlier {
		if _, has := p[by]; !has {
			return false
		}
	}
	return true
}

// with returns them with a new note of a cluster. One with a head makes up for those that the cluster has inherited.
func (p publisherNotes) with(r *control.Roster, n chainNote) publisherNotes {
	next := maps.Collect(maps.All(p))
	maps.DeleteFunc(next, func(_ uint64, old chainNote) bool { return n.head.Defined() && !old.lostBy(r) })
	n.cluster, n.lineage = uint(len(r.Inherited)), lineageOf(r)
	next[r.Cluster] = n
	return next
}

// dated returns them as an open index knows them, or nil if that changes none.
// Its later backups have all that it was told or has given up, and every step that has settled.
func (p publisherNotes) dated(r control.Roster) (next publisherNotes) {
	for by, n := range p {
		due := n.cluster != uint(len(r.Inherited)) || n.ofSibling(&r)
		if by == r.Cluster {
			due = n.head.Defined() && (due || n.at == undated && time.Since(n.sent) >= settlesIn)
		} else {
			due = n.lostBy(&r) && (due || n.at > r.Published)
		}
		if !due {
			continue
		}
		if next == nil {
			next = maps.Clone(p)
		}
		n.cluster, n.lineage, n.at = uint(len(r.Inherited)), lineageOf(&r), r.Published
		next[by] = n
	}
	return next
}

// chainNotes is the chain.Notes of one chain, in the cluster of a roster.
type chainNotes struct {
	w  *Worker
	id peer.ID
	of *control.Roster
}

func (c chainNotes) Require(p wire.Progress, removes bool) error {
	in, name := &c.w.ingested, c.id.String()
	lacking := func() bool {
		saved := in.saved[name][c.of.Cluster]
		return !saved.has(p.Addrs) || removes && (saved.head != p.Head || saved.at != undated)
	}
	in.mu.Lock()
	origin, due := in.origin, removes || lacking()
	in.mu.Unlock()
	if origin != c.of.Origin {
		return errors.New("the file of the publishers that it has read is unreadable")
	} else if !due {
		return nil
	}
	c.Note(p, undated)
	return c.w.saveRequired(name, lacking)
}

func (c chainNotes) Note(p wire.Progress, at index.Position) {
	in, name := &c.w.ingested, c.id.String()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.origin == c.of.Origin && p.Head.Defined() && p.Presence < wire.Silent {
		in.notes[name], in.stale = in.notes[name].with(c.of, chainNote{head: p.Head, addrs: p.Addrs, forked: p.Forked, at: at, sent: time.Now()}), true
	}
}
