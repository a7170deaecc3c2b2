// Package scan computes answers. On a node it turns a query into a bucket, from one reading of a
// replica. On a front it joins a bucket that names records with the front's own copy of them.
package scan

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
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

// A Scanner is reusable memory for computing answers, one at a time. The zero value is ready.
// Once it has grown to the size of its answers, it does not allocate.
type Scanner struct {
	buf    store.Buffer
	writer lookup.BucketWriter
	// more says of each match whether older contexts of its provider were cut. It is empty if none were.
	more    []bool
	tallies tallies
	entries []lookup.Entry
	cost    int
	naming  naming
}

// Use makes later calls use a fetch, and so fail with store.ErrNotFetched where they would wait for the disk. With nil they wait.
func (s *Scanner) Use(fetch *store.Fetch) { s.buf.Fetch = fetch }

// Append appends the bucket that answers q, in which the records that held covers are named.
//
// The budget bounds both the entries read and the bucket's size divided by BytesPerEntry. On an error dst is
// unchanged. The errors are ErrOverBudget, ErrTooLarge, and those of replica.Reading.Scan.
func (s *Scanner) Append(dst []byte, v *replica.Reading, q lookup.Query, held *lookup.Held, budget int) ([]byte, error) {
	budget = min(budget, MaxBudget)
	s.naming.reset(v.Records(), held)
	s.buf.Filter = &s.naming.filter
	if err := s.collect(v, q, budget); err != nil {
		return dst, err
	}
	s.writer.Begin(dst, int(q.Bits))
	err := s.write(v.Records(), sizeWithin(budget))
	s.cost = max(s.cost, s.writer.Len()/BytesPerEntry)
	if whole := s.writer.End(); err == nil {
		dst = whole
	}
	return dst, err
}

// collect puts the matches that the answer is to have in s.buf, and fills s.more.
func (s *Scanner) collect(v *replica.Reading, q lookup.Query, budget int) error {
	limit := store.Limit{Matches: budget, Skipped: budget, AllOrNothing: true}
	if budget == MaxBudget { // so that denying a provider cures any bucket that it has crowded
		limit = store.Limit{Matches: budget, Skipped: math.MaxInt}
	}
	// At the largest budget a default lookup goes on, a page at a time, for as long as what is left after cutting fits.
	paged := budget == MaxBudget && !q.All
	var earlier []store.Match
	s.cost, s.more = 0, s.more[:0]
	for rest := q.Range(); ; rest.First, _ = s.buf.Through.Next() {
		more, err := v.Scan(rest, limit, &s.buf)
		s.cost += len(s.buf.Matches) + len(s.buf.Passed.List) + s.buf.Skipped
		if err != nil {
			return err
		}
		if !paged && (more || len(s.buf.Matches) > budget) {
			return exceeded(budget == MaxBudget)
		}
		if !q.All && (earlier != nil || mayNeedCut(s.buf.Matches)) {
			s.cut(v.Records())
			s.buf.Matches = slices.Insert(s.buf.Matches, 0, earlier...)
			s.holdToShares(v, shareOf(v.KeyEstimate()>>q.Bits))
		}
		if n := len(s.buf.Matches); n > budget || more && n == budget {
			return ErrTooLarge
		}
		if !more {
			return nil
		}
		earlier = slices.Clone(s.buf.Matches)
		for i := range earlier { // the next page takes their memory
			earlier[i].Value = bytes.Clone(earlier[i].Value)
		}
	}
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
func (s *Scanner) write(records *replica.Records, maxSize int) error {
	matches, n := s.buf.Matches, &s.naming
	s.writer.AddAllNamed(&s.buf.Passed)
	read := false
	var done yield.Counter
	for i := range matches {
		done.Add(1)
		m := &matches[i]
		if withheld(m) {
			s.writer.Add(new(lookup.Withheld(m.Key)))
			continue
		}
		context, provider, more := n.context(m), n.provider(m), len(s.more) > 0 && s.more[i]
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
		e := lookup.Entry{Key: m.Key, Value: m.Value, Context: m.Context, Generation: m.Generation, ProviderNumber: m.Provider, More: more}
		if !provider {
			e.Provider = sealedProvider(records, m.Provider)
		}
		s.writer.Add(&e)
		if s.writer.Len() > maxSize {
			break
		}
	}
	if s.writer.Len() > maxSize {
		return exceeded(maxSize == lookup.MaxBucketSize)
	}
	return nil
}

// readWhole reads the context records that are not named, unless they come to more than maxSize.
func (s *Scanner) readWhole(records *replica.Records, matches []store.Match, maxSize int) error {
	size, err := records.Read(matches, s.naming.wholeContext, maxSize, &s.buf)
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
	// wholeContext is a method value, which is made once because making it allocates.
	wholeContext func(*store.Match) bool
}

func (n *naming) reset(records *replica.Records, held *lookup.Held) {
	if n.wholeContext == nil {
		n.wholeContext = func(m *store.Match) bool { return !withheld(m) && !n.context(m) }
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

func (n *naming) context(m *store.Match) bool {
	return m.ContextChanged <= n.held.Mark.Position && n.held.HasContext(m.Generation)
}

func (n *naming) provider(m *store.Match) bool {
	return m.ProviderChanged <= n.held.Mark.Position && m.Provider <= n.held.Providers
}
