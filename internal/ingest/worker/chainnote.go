package worker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A chainNote says where a chain was served, and to which head it was followed. It is zero if only the publisher is known.
type chainNote struct {
	head  cid.Cid
	addrs []string
	// forked is ledger.Progress.Forked.
	forked time.Time
	// at is the position of the step, in the cluster that came after so many earlier ones of the index.
	cluster uint
	at      index.Position
	// later is what a closed index has applied since, or nil. It is only in memory.
	later *chainNote
}

func (n chainNote) has(addrs []string) bool {
	return n.head.Defined() && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(n.addrs, addr) })
}

// lostBy reports whether the note may be of a step that a restore has undone. It takes control.Roster.Inherited.
func (n chainNote) lostBy(inherited []index.Position) bool {
	return n.head.Defined() && (n.cluster >= uint(len(inherited)) || n.at > inherited[n.cluster])
}

// opened returns the note to keep once a reindexed cluster has opened. Its later backups know all that the note has told it.
func (n chainNote) opened(r control.Roster) chainNote {
	if !n.lostBy(r.Inherited) {
		return n
	}
	return chainNote{head: cmp.Or(n.later, &n).head, addrs: n.addrs, forked: n.forked, cluster: uint(len(r.Inherited)), at: r.Published}
}

// encodeChainNotes writes a line for each publisher: its ID and then, which releases up to 949f21bb left out, the fields of its note.
func encodeChainNotes(notes map[string]chainNote) (file []byte) {
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		file = append(file, name...)
		if n := notes[name]; n.head.Defined() {
			file = fmt.Appendf(file, "\t%s %d %d %s", n.head, n.cluster, n.at, n.forked.Format(time.RFC3339Nano))
			for _, addr := range n.addrs {
				file = strconv.AppendQuote(append(file, '\t'), addr)
			}
		}
		file = append(file, '\n')
	}
	return file
}

// decodeChainNotes keeps of a damaged line what it can read.
func decodeChainNotes(file []byte) map[string]chainNote {
	notes := map[string]chainNote{}
	for line := range strings.Lines(string(file)) {
		if fields := strings.Split(strings.TrimSpace(line), "\t"); fields[0] != "" {
			notes[fields[0]] = decodeChainNote(fields[1:])
		}
	}
	return notes
}

func decodeChainNote(fields []string) (n chainNote) {
	if len(fields) == 0 {
		return n
	}
	var head, forked string
	if _, err := fmt.Sscan(fields[0], &head, &n.cluster, &n.at, &forked); err == nil {
		n.head, _ = cid.Decode(head)                       // which is then undefined
		n.forked, _ = time.Parse(time.RFC3339Nano, forked) // or zero
	}
	for _, field := range fields[1:] {
		if addr, err := strconv.Unquote(field); err == nil {
			n.addrs = append(n.addrs, addr)
		}
	}
	return n
}

// chainNotes is the chain.Notes of one chain, in the cluster of a roster.
type chainNotes struct {
	w  *Worker
	id peer.ID
	of *control.Roster
}

func (c chainNotes) Require(p ledger.Progress) error {
	in, name := &c.w.ingested, c.id.String()
	lacking := func() bool { return !in.saved[name].has(p.Addrs) }
	in.mu.Lock()
	origin, due := in.origin, lacking()
	in.mu.Unlock()
	if origin != c.of.Origin {
		return errors.New("the file of the publishers that it has read is unreadable")
	} else if !due {
		return nil
	}
	c.Note(p, math.MaxUint64) // The step has no position yet, so any restore may lack it.
	return c.w.saveIngested(lacking)
}

func (c chainNotes) Note(p ledger.Progress, at index.Position) {
	in, name := &c.w.ingested, c.id.String()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.origin != c.of.Origin || !p.Head.Defined() || p.Presence >= ledger.Silent {
		return
	}
	next := chainNote{head: p.Head, addrs: p.Addrs, forked: p.Forked, cluster: uint(len(c.of.Inherited)), at: at}
	if old := in.notes[name]; in.closed && old.lostBy(c.of.Inherited) { // The chain may not have caught up with it yet.
		others := slices.DeleteFunc(slices.Clone(old.addrs), func(addr string) bool { return slices.Contains(p.Addrs, addr) })
		old.later = new(next)
		next = old
		next.addrs = slices.Concat(others[:min(len(others), ledger.MaxCandidates)], p.Addrs)
	}
	in.notes[name], in.stale = next, true
}
