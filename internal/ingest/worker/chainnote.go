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
	// later has what each closed index has applied since, by its cluster's ID. The map is never changed.
	later map[uint64]chainNote
}

func (n chainNote) has(addrs []string) bool {
	return n.head.Defined() && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(n.addrs, addr) })
}

// lostBy reports whether the note may be of a step that a restore has undone. It takes control.Roster.Inherited.
func (n chainNote) lostBy(inherited []index.Position) bool {
	return n.head.Defined() && (n.cluster >= uint(len(inherited)) || n.at > inherited[n.cluster])
}

// allLostBy returns the note and the later ones, as far as they are lostBy a restore.
func (n chainNote) allLostBy(inherited []index.Position) []chainNote {
	return slices.DeleteFunc(slices.AppendSeq([]chainNote{n}, maps.Values(n.later)), func(n chainNote) bool { return !n.lostBy(inherited) })
}

// opened returns the note to keep once a reindexed cluster has opened. Its later backups know all that the note has told it.
func (n chainNote) opened(r control.Roster) chainNote {
	if len(n.allLostBy(r.Inherited)) == 0 {
		return n
	}
	return chainNote{head: cmp.Or(n.later[r.Cluster].head, n.head), addrs: n.addrs, forked: n.forked, cluster: uint(len(r.Inherited)), at: r.Published}
}

// encodeChainNotes writes a line for each publisher: its ID and then, which releases up to 949f21bb left out, the fields of its note.
// Each later note follows on a line of its own.
func encodeChainNotes(notes map[string]chainNote) (file []byte) {
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		n := notes[name]
		file = n.appendLine(file, name, 0)
		for _, closed := range slices.Sorted(maps.Keys(n.later)) {
			file = n.later[closed].appendLine(file, name, closed)
		}
	}
	return file
}

func (n chainNote) appendLine(file []byte, name string, closed uint64) []byte {
	file = append(file, name...)
	if n.head.Defined() {
		file = fmt.Appendf(file, "\t%s %d %d %s %d", n.head, n.cluster, n.at, n.forked.Format(time.RFC3339Nano), closed)
		for _, addr := range n.addrs {
			file = strconv.AppendQuote(append(file, '\t'), addr)
		}
	}
	return append(file, '\n')
}

// decodeChainNotes keeps of a damaged line what it can read.
func decodeChainNotes(file []byte) map[string]chainNote {
	notes := map[string]chainNote{}
	for line := range strings.Lines(string(file)) {
		if fields := strings.Split(strings.TrimSpace(line), "\t"); fields[0] != "" {
			n, closed := decodeChainNote(fields[1:])
			if first, repeated := notes[fields[0]]; repeated {
				n = first.withLater(closed, n)
			}
			notes[fields[0]] = n
		}
	}
	return notes
}

func (n chainNote) withLater(closed uint64, later chainNote) chainNote {
	n.later = maps.Collect(maps.All(n.later))
	n.later[closed] = later
	return n
}

func decodeChainNote(fields []string) (n chainNote, closed uint64) {
	if len(fields) == 0 {
		return n, 0
	}
	var head, forked string
	if read, _ := fmt.Sscan(fields[0], &head, &n.cluster, &n.at, &forked, &closed); read >= 4 {
		n.head, _ = cid.Decode(head)                       // which is then undefined
		n.forked, _ = time.Parse(time.RFC3339Nano, forked) // or zero
	}
	for _, field := range fields[1:] {
		if addr, err := strconv.Unquote(field); err == nil {
			n.addrs = append(n.addrs, addr)
		}
	}
	return n, closed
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
	if old := in.notes[name]; in.closed && len(old.allLostBy(c.of.Inherited)) > 0 { // The chain may not have caught up with it yet.
		others := slices.DeleteFunc(slices.Clone(old.addrs), func(addr string) bool { return slices.Contains(p.Addrs, addr) })
		next = old.withLater(c.of.Cluster, next)
		next.addrs = slices.Concat(others[:min(len(others), ledger.MaxCandidates)], p.Addrs)
	}
	in.notes[name], in.stale = next, true
}
