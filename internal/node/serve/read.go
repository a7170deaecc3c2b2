package serve

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A scanner is the reusable memory of one pass over a reading.
type scanner struct {
	buf     store.Buffer
	ranges  [stride]index.Range
	entries []lookup.Entry
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// stride is how many lookups are prefetched together, and answered between two looks at the clock.
const stride = 32

// misses are the lookups that a reading could not answer.
type misses struct {
	doubts, elsewhere []int
	answered          int
}

func (m *misses) answer(x *exchange, a lookup.Answer, err error) {
	switch {
	case err == nil:
		x.answer(a)
		m.answered++
	case errors.Is(err, replica.ErrInDoubt):
		m.doubts = append(m.doubts, a.ID)
	default:
		m.elsewhere = append(m.elsewhere, a.ID)
	}
}

// doubtful reports whether the rest of a request should wait for the catalog unread. While
// a large provider's record is changing, nearly every bucket is in doubt, and would be read twice.
func (m *misses) doubtful() bool { return len(m.doubts) >= 2 && 4*len(m.doubts) >= m.answered }

// pursue takes lookups in doubt to the catalog, and other misses to peers.
func (s *Server) pursue(x *exchange, m misses) {
	s.metrics.read.Add(float64(m.answered))
	if len(m.doubts) > 0 {
		s.settle(len(m.doubts), func(v reading, err error) {
			if ids := slices.DeleteFunc(m.doubts, func(id int) bool { return !x.awaits(id) }); err == nil {
				s.read(x, ids, v, false)
			} else {
				s.relay(x, ids)
			}
		})
	}
	if len(m.elsewhere) > 0 {
		s.relay(x, m.elsewhere)
	}
}

// read answers lookups from v and releases it. The first reading of a request may shed or put off some.
func (s *Server) read(x *exchange, ids []int, v reading, first bool) {
	scan := scanners.Get().(*scanner)
	var missed misses
	for i, id := range ids {
		// A slow disk makes a queue inside one request.
		if first && i > 0 && i%stride == 0 && s.gate.late(x.arrived, time.Now()) {
			x.refuse(ids[i:], lookup.Overloaded)
			break
		}
		if i%stride == 0 && !missed.doubtful() {
			next := ids[i:min(i+stride, len(ids))]
			for j, id := range next {
				scan.ranges[j] = x.lookups[id].Range
			}
			v.Prefetch(scan.ranges[:len(next)])
		}
		if l := &x.lookups[id]; first && s.crowded(l) {
			s.queueCrowded(x, id)
		} else if missed.doubtful() {
			missed.doubts = append(missed.doubts, id)
		} else {
			status, err := s.find(scan, v, l)
			missed.answer(x, lookup.Answer{ID: id, Status: status, Entries: scan.entries}, err)
		}
	}
	if first {
		v.Answered(len(ids), time.Since(x.arrived))
	}
	v.Release()
	scanners.Put(scan)
	s.pursue(x, missed)
}

// glance lends use the answer to a reader's lone lookup, if that is small, is admitted and is here. Then
// it needs no exchange, which would cost more than the scan. Otherwise it returns false, and the caller must ask.
func (s *Server) glance(l *query, arrived time.Time, use func([]lookup.Entry)) bool {
	if s.crowded(l) {
		return false
	}
	v, err := s.source.begin()
	if err != nil {
		return false
	}
	defer v.Release()
	scan := scanners.Get().(*scanner)
	defer scanners.Put(scan)
	if l.sheddable() && (s.open.Load() >= maxOpen || !s.gate.admit(1, arrived, time.Now())) {
		return false
	}
	if status, err := s.find(scan, v, l); err != nil || status != lookup.OK || len(scan.entries) >= crowdedAt {
		return false
	}
	use(scan.entries)
	s.metrics.read.Inc()
	s.metrics.results[lookup.OK].Inc()
	s.metrics.seconds.Observe(time.Since(arrived).Seconds())
	return true
}

// settle gets a reading that is never in doubt for some lookups, and passes it to then, which may block.
func (s *Server) settle(lookups int, then func(reading, error)) {
	s.metrics.asked.Add(float64(lookups))
	asked := time.Now()
	s.source.settle(func(v reading, err error) {
		s.metrics.settling.Observe(time.Since(asked).Seconds())
		if !s.spawn(func() { then(v, err) }) && err == nil {
			v.Release()
		}
	})
}

// find leaves a lookup's entries in scan.entries.
func (s *Server) find(scan *scanner, v reading, l *query) (lookup.Status, error) {
	scan.entries = scan.entries[:0]
	switch {
	case l.kind == byAlias:
		c, found, err := v.Alias(l.alias)
		if found {
			scan.entries = append(scan.entries, lookup.Entry{Context: c.Sealed})
		}
		return lookup.OK, err
	case l.kind == sample:
		_, err := v.Find(l.Range, sampleKeys, &scan.buf)
		for matches := range byKey(scan.buf.Matches) {
			scan.entries = append(scan.entries, lookup.Entry{Key: matches[0].Key})
		}
		return lookup.OK, err
	case s.census.expectedKeys(l.Range) > 2*lookup.MaxCandidates:
		return lookup.TooLarge, nil
	}
	more, err := v.Find(l.Range, lookup.MaxCandidates+1, &scan.buf)
	if err != nil || more {
		return lookup.TooLarge, err
	}
	var crowded []index.Key
	for matches := range byKey(scan.buf.Matches) {
		if len(matches) >= crowdedAt {
			crowded = append(crowded, matches[0].Key)
		}
		if len(matches) > lookup.MaxContexts && l.kind == newestContexts {
			scan.addNewest(v, matches)
			continue
		}
		for i := range matches {
			scan.add(v, &matches[i], false)
		}
	}
	if len(crowded) > 0 || s.crowd.meets(l.Range) {
		s.crowd.note(l.Range, crowded)
	}
	return lookup.OK, nil
}

// byKey yields the matches of each key.
func byKey(matches []store.Match) iter.Seq[[]store.Match] {
	return func(yield func([]store.Match) bool) {
		for len(matches) > 0 {
			n := 1
			for n < len(matches) && matches[n].Key == matches[0].Key {
				n++
			}
			if !yield(matches[:n]) {
				return
			}
			matches = matches[n:]
		}
	}
}

func (scan *scanner) add(v reading, m *store.Match, more bool) {
	scan.entries = append(scan.entries, lookup.Entry{
		Key: m.Key, Value: m.Value, Context: m.Context, Provider: v.Provider(m.Provider), More: more,
	})
}

// addNewest adds one key's matches, which are oldest first, up to lookup.MaxContexts for each provider.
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
	scan.entries = slices.Grow(scan.entries, min(len(matches), len(tallies)*lookup.MaxContexts))
	for i := range matches {
		t := tallies[matches[i].Provider]
		t.seen++
		if t.total-t.seen < lookup.MaxContexts {
			scan.add(v, &matches[i], t.total > lookup.MaxContexts)
		}
	}
}
