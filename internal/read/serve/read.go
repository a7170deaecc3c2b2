package serve

import (
	"errors"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/read/replica"
	"github.com/hushdex/hushdex/internal/read/store"
	"github.com/hushdex/hushdex/internal/wire"
)

// A scanner is the reusable memory of one pass over a reading.
type scanner struct {
	buf     store.Buffer
	entries []wire.Entry
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// read answers lookups from v and releases it. Those in doubt go to the catalog, and those that v cannot answer to peers.
func (s *Server) read(x *exchange, ids []int, v reading) {
	scan := scanners.Get().(*scanner)
	var doubts, elsewhere []int
	for _, id := range ids {
		status, err := scan.find(v, &x.lookups[id])
		switch {
		case err == nil:
			x.answer(wire.Answer{ID: id, Status: status, Entries: scan.entries})
		case errors.Is(err, replica.ErrInDoubt):
			doubts = append(doubts, id)
		default:
			elsewhere = append(elsewhere, id)
		}
	}
	v.Release()
	scanners.Put(scan)

	s.metrics.read.Add(float64(len(ids) - len(doubts) - len(elsewhere)))
	if len(doubts) > 0 {
		s.settle(x, doubts)
	}
	if len(elsewhere) > 0 {
		s.relay(x, elsewhere)
	}
}

// settle answers lookups at the position that the catalog has published.
func (s *Server) settle(x *exchange, ids []int) {
	s.metrics.asked.Add(float64(len(ids)))
	s.source.settle(func(v reading, err error) {
		if err != nil {
			s.spawn(func() { s.relay(x, ids) })
		} else if !s.spawn(func() { s.read(x, x.unanswered(ids), v) }) {
			v.Release()
		}
	})
}

// find leaves a lookup's entries in scan.entries.
func (scan *scanner) find(v reading, l *lookup) (wire.Status, error) {
	scan.entries = scan.entries[:0]
	if l.kind == byAlias {
		c, found, err := v.Alias(l.alias)
		if found {
			scan.entries = append(scan.entries, wire.Entry{Context: c.Sealed})
		}
		return wire.OK, err
	}
	more, err := v.Find(l.Range, wire.MaxCandidates+1, &scan.buf)
	if err != nil || more {
		return wire.TooLarge, err
	}
	for matches := scan.buf.Matches; len(matches) > 0; {
		n := 1
		for n < len(matches) && matches[n].Key == matches[0].Key {
			n++
		}
		if n > wire.MaxContexts && l.kind == newestContexts {
			scan.addNewest(v, matches[:n])
		} else {
			for i := range n {
				scan.add(v, &matches[i], false)
			}
		}
		matches = matches[n:]
	}
	return wire.OK, nil
}

func (scan *scanner) add(v reading, m *store.Match, more bool) {
	scan.entries = append(scan.entries, wire.Entry{
		Key: m.Key, Value: m.Value, Context: m.Context, Provider: v.Provider(m.Provider), More: more,
	})
}

// addNewest adds one key's matches, which are oldest first, up to wire.MaxContexts for each provider.
func (scan *scanner) addNewest(v reading, matches []store.Match) {
	type tally struct{ total, seen int }
	tallies := map[index.ProviderNumber]*tally{}
	for i := range matches {
		t := tallies[matches[i].Provider]
		if t == nil {
			t = new(tally)
			tallies[matches[i].Provider] = t
		}
		t.total++
	}
	scan.entries = slices.Grow(scan.entries, min(len(matches), len(tallies)*wire.MaxContexts))
	for i := range matches {
		t := tallies[matches[i].Provider]
		if t.seen++; t.total-t.seen < wire.MaxContexts {
			scan.add(v, &matches[i], t.total > wire.MaxContexts)
		}
	}
}
