// Package scan computes answers. On a node it turns a query into a bucket, from one reading of a
// replica. On a front it joins a bucket that names records with the front's own copy of them.
package scan

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	// ErrOverBudget means that the query needs more work than it was allowed. A larger budget may answer it.
	ErrOverBudget = errors.New("the query needs more than its budget")
	// ErrTooLarge means that the answer would not fit in a frame.
	ErrTooLarge = errors.New("the answer is too large")
)

const (
	// BytesPerEntry is the exchange rate in a budget: sending this much of an answer costs as much as reading an entry.
	BytesPerEntry = 256
	// MaxBudget allows as many entries as a frame could hold. At this budget, what is too much is ErrTooLarge.
	MaxBudget = 1 << 20
)

// pageSize is how many entries of a long bucket are read at a time. Their memory stays in the processor's cache.
const pageSize = 2048

// A Scanner is reusable memory for computing answers, one at a time. The zero value is ready.
// Once it has grown to the size of its answers, it does not allocate.
type Scanner struct {
	buf    store.Buffer
	writer lookup.BucketWriter
	list   shortlist
	chosen selection
	denied []index.Key
	// heads holds the records of an answer with only nonces.
	heads   []byte
	entries []lookup.Entry
	cost    int
	naming  naming
}

// A selection is an answer before it is written.
type selection struct {
	matches []store.Match
	// more says of each match whether older contexts of its provider were left out. It may be empty if none were.
	more             []bool
	withheld, denied []index.Key
	// crowding lists the providers that the operator should hear of.
	crowding []index.ProviderNumber
}

func (a *selection) reset(denied []index.Key) {
	a.matches, a.more, a.withheld, a.denied, a.crowding = a.matches[:0], a.more[:0], a.withheld[:0], denied, a.crowding[:0]
}

// clone returns a copy that shares no memory, and about its size.
func (a *selection) clone() (_ *selection, size int) {
	c := &selection{slices.Clone(a.matches), slices.Clone(a.more), slices.Clone(a.withheld), slices.Clone(a.denied), slices.Clone(a.crowding)}
	for i := range c.matches {
		m := &c.matches[i]
		m.Value, m.Context = bytes.Clone(m.Value), bytes.Clone(m.Context)
		size += int(unsafe.Sizeof(*m)) + len(m.Value) + len(m.Context)
	}
	return c, size + index.KeySize*(len(c.withheld)+len(c.denied)) + 1<<10
}

// markers are the keys of a selection that have a marker and are still to be written.
type markers struct{ withheld, denied []index.Key }

// writeBefore adds those that come before a key or, if that is nil, all.
func (ms *markers) writeBefore(w *lookup.BucketWriter, end *index.Key) {
	for len(ms.withheld)+len(ms.denied) > 0 {
		keys, marker := &ms.withheld, lookup.Withheld
		if len(ms.withheld) == 0 || len(ms.denied) > 0 && ms.denied[0].Compare(ms.withheld[0]) < 0 {
			keys, marker = &ms.denied, lookup.Denied
		}
		if end != nil && (*keys)[0].Compare(*end) > 0 {
			return
		}
		w.Add(new(marker((*keys)[0])))
		*keys = (*keys)[1:]
	}
}

// Use makes later calls use a fetch, and so fail with store.ErrNotFetched where they would wait for the disk. With nil they wait.
func (s *Scanner) Use(fetch *store.Fetch) { s.buf.Fetch = fetch }

// Append appends the bucket that answers q, in which the records that held covers are named.
//
// The budget bounds both the entries read and the bucket's size divided by BytesPerEntry. On an error dst is
// unchanged. The errors are ErrOverBudget, ErrTooLarge, and those of replica.Reading.Scan.
func (s *Scanner) Append(dst []byte, v *replica.Reading, q lookup.Query, held *lookup.Held, budget int) (_ []byte, err error) {
	defer contain.Panic(&err)
	budget = min(budget, MaxBudget)
	s.naming.reset(v.Records(), held)
	if s.naming.prepare(&s.buf); q.Nonces {
		s.buf.Filter, s.buf.WantsContexts = nil, false
	}
	chosen, err := s.collect(v, q, budget)
	if err != nil {
		return dst, err
	}
	s.writer.BeginFor(dst, int(q.Bits), held)
	if q.Nonces {
		err = s.writeNonces(v.Records(), chosen, sizeWithin(budget))
	} else {
		err = s.write(v.Records(), chosen, sizeWithin(budget))
	}
	s.cost = max(s.cost, s.writer.Len()/BytesPerEntry)
	if written := s.writer.End(); err == nil {
		dst = written
	}
	return dst, err
}

// collect puts the matches that the answer is to have in s.buf, and returns what else there is to say of them.
func (s *Scanner) collect(v *replica.Reading, q lookup.Query, budget int) (*selection, error) {
	s.cost, s.denied = 0, s.denied[:0]
	keys := q.Range()
	// Even to find that a bucket is long takes a megabyte of reads, if its entries have their records beside them.
	if kept, found := v.Recall(keys).(*selection); found && !q.All {
		return s.adopt(v, kept, budget)
	}
	expected := v.KeyEstimate() >> q.Bits
	limit := store.Limit{Matches: budget, Skipped: budget, AllOrNothing: true}
	switch {
	case budget < MaxBudget:
	case q.All: // so that denying a provider cures any bucket that it has crowded
		limit = store.Limit{Matches: budget, Skipped: math.MaxInt}
	default:
		limit.Matches, limit.Skipped = pageSize, pageSize
	}
	more, err := s.scan(v, keys, limit)
	if err != nil {
		return nil, err
	}
	long := more || len(s.buf.Matches) > limit.Matches
	if !long {
		s.gatherIfUnusual()
		s.mask()
	}
	var chosen *selection
	switch {
	case long && q.All:
		return nil, exceeded(budget == MaxBudget)
	case long:
		if chosen, err = s.chooseFromLong(v, keys, expected, budget); err != nil {
			return nil, err
		}
	case q.All || len(s.buf.Passed.List) > 0 || needsNoCut(s.buf.Matches, usualAim):
		s.chosen.reset(s.denied) // and the matches stay where they are
		return &s.chosen, nil
	default:
		v.Records().Describe(s.buf.Matches, nil) // for those that passed the filter
		s.list.reset(expected)
		s.list.add(s.buf.Matches)
		chosen = s.choose(v)
	}
	return s.adopt(v, chosen, budget)
}

// adopt puts a selection's matches in s.buf.
func (s *Scanner) adopt(v *replica.Reading, chosen *selection, budget int) (*selection, error) {
	for _, n := range chosen.crowding {
		v.NoteCrowding(n)
	}
	size := len(chosen.matches) + len(chosen.withheld) + len(chosen.denied)
	if size > budget {
		return nil, exceeded(budget == MaxBudget)
	}
	s.cost, s.buf.Passed.List = max(s.cost, size), s.buf.Passed.List[:0] // A remembered selection follows no scan.
	s.buf.Matches = append(s.buf.Matches[:0], chosen.matches...)
	return chosen, nil
}

func (s *Scanner) scan(v *replica.Reading, keys index.Range, limit store.Limit) (more bool, err error) {
	more, err = v.Scan(keys, limit, &s.buf)
	s.cost += len(s.buf.Matches) + len(s.buf.Passed.List) + s.buf.Skipped
	return more, err
}

func (s *Scanner) choose(v *replica.Reading) *selection {
	s.list.fit(v.Records(), len(s.denied))
	s.chosen.reset(s.denied)
	s.list.choose(&s.chosen)
	return &s.chosen
}

// chooseFromLong reads a bucket of over a page, and has its answer remembered until a change touches it.
func (s *Scanner) chooseFromLong(v *replica.Reading, keys index.Range, expected uint64, budget int) (*selection, error) {
	if budget < MaxBudget {
		return nil, ErrOverBudget
	}
	s.buf.Filter, s.buf.WantsContexts = nil, false
	s.list.reset(expected)
	footprint := v.Footprint(keys)
	var done yield.Counter
	for more := true; more; keys.First, _ = s.buf.Through.Next() {
		var err error
		if more, err = s.scan(v, keys, store.Limit{Matches: pageSize, Skipped: math.MaxInt}); err != nil {
			return nil, err
		}
		footprint.Add(&s.buf)
		s.mask()
		s.list.add(s.buf.Matches)
		if len(s.list.keys)+len(s.denied) > MaxBudget {
			return nil, ErrTooLarge
		}
		done.Add(len(s.buf.Matches))
	}
	chosen := s.choose(v)
	// A bucket that is long only because its prefix is short would gain little, and push the others out.
	if uint64(s.cost) > 8*expected {
		kept, size := chosen.clone()
		v.Remember(footprint, kept, size)
	}
	return chosen, nil
}

// Cost returns how much of a budget the last call used, also if it failed.
func (s *Scanner) Cost() int { return s.cost }

func sizeWithin(budget int) int {
	return min(min(budget, MaxBudget)*BytesPerEntry, lookup.MaxBucketSize)
}

func exceeded(atLimit bool) error {
	if atLimit {
		return ErrTooLarge
	}
	return ErrOverBudget
}

// write adds the matches to the bucket, and reads only the records that it does not name.
func (s *Scanner) write(records *replica.Records, chosen *selection, maxSize int) error {
	matches, n, marked := s.buf.Matches, &s.naming, markers{chosen.withheld, chosen.denied}
	passed, read := s.buf.Passed, false
	var done yield.Counter
	var e lookup.Entry
	for i := range matches {
		done.Add(1)
		m := &matches[i]
		if len(passed.List) > 0 {
			s.writer.AddAllNamed(passed.CutBefore(&m.Key, m.Generation))
		}
		if len(marked.withheld)+len(marked.denied) > 0 { // which spares the usual entry a call
			marked.writeBefore(&s.writer, &m.Key)
		}
		context, provider, more := n.context(m), n.provider(m), len(chosen.more) > 0 && chosen.more[i]
		if context && provider && !more {
			s.writer.AddNamed(&m.Key, m.Generation, m.Value)
			continue
		}
		if !context && !read {
			read = true
			if err := s.readWhole(records, matches[i:], maxSize); err != nil {
				return err
			}
		}
		// A literal would be built on the stack and copied, and the copy would wait for those stores.
		e.Key, e.Value, e.Context, e.Provider, e.Generation, e.ProviderNumber, e.More = m.Key, m.Value, m.Context, nil, m.Generation, m.Provider, more
		if !provider {
			e.Provider = sealedProvider(records, m.Provider)
		}
		s.writer.Add(&e)
		if s.writer.Len() > maxSize {
			break
		}
	}
	s.writer.AddAllNamed(passed)
	marked.writeBefore(&s.writer, nil)
	if s.writer.Len() > maxSize {
		return exceeded(maxSize == lookup.MaxBucketSize)
	}
	return nil
}

// readWhole reads the context records that are not named, unless they come to more than maxSize.
func (s *Scanner) readWhole(records *replica.Records, matches []store.Match, maxSize int) error {
	size, lacks := 0, false
	for i := range matches {
		if m := &matches[i]; m.Lent {
			size += len(m.Context)
		} else {
			lacks = true
		}
	}
	var err error
	if lacks {
		var read int
		read, err = records.Read(matches, s.naming.unread, maxSize-size, &s.buf)
		size += read
	}
	s.cost = max(s.cost, size/BytesPerEntry)
	if err == nil && size > maxSize {
		return exceeded(maxSize == lookup.MaxBucketSize)
	}
	return err
}

func sealedProvider(records *replica.Records, n index.ProviderNumber) []byte {
	p, _ := records.Provider(n)
	return p.Sealed
}

// A naming decides which records an asker already has.
type naming struct {
	held lookup.Held // zero unless the records can be compared with it
	// filter passes most entries whose records are both named.
	filter store.Filter
	// records and asked are what the rest was made from. A batch of queries shares them.
	records *replica.Records
	asked   lookup.Held
	// unread is a method value, which is made once because making it allocates.
	unread func(*store.Match) bool
}

func (n *naming) reset(records *replica.Records, held *lookup.Held) {
	if n.unread == nil {
		n.unread = func(m *store.Match) bool { return !m.Lent && !n.context(m) }
	}
	if n.records == records && n.asked == *held {
		return
	}
	n.records, n.asked, n.held = records, *held, lookup.Held{}
	if records.Knows(held.Mark) {
		n.held = *held
	}
	records.Filter(&n.filter, &n.held)
}

// prepare tells the store what the asker lacks.
func (n *naming) prepare(buf *store.Buffer) {
	buf.Filter, buf.WantsContexts = &n.filter, len(n.held.Ranges()) == 0
}

func (n *naming) context(m *store.Match) bool {
	return m.ContextChanged <= n.held.Mark.Position && n.held.HasContext(m.Generation)
}

func (n *naming) provider(m *store.Match) bool {
	return m.ProviderChanged <= n.held.Mark.Position && m.Provider <= n.held.Providers
}
