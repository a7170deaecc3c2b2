package scan

import (
	"errors"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/platform/prefetch"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// ErrMissingRecord means that a bucket names a record which the version that it was made for does not have.
var ErrMissingRecord = errors.New("an answer names a record that is not held")

// Entries returns the entries of a bucket that a node made for own.Held(), with every record whole. They last
// until the scanner's next use, and as long as the bucket and own do. It fails with ErrOverBudget once the
// context records come to more than budget × BytesPerEntry, or with ErrTooLarge once they could not fit in a frame.
func (s *Scanner) Entries(own *replica.Records, bucket lookup.Bucket, budget int) (_ []lookup.Entry, err error) {
	defer contain.Panic(&err)
	err = s.join(own, bucket, &lookup.Held{}, budget)
	return s.entries, err
}

// Join appends a bucket that a node made for own.Held() and the query q, as a bucket for a reader that has held.
// The budget is as in Append. On an error dst is unchanged.
func (s *Scanner) Join(dst []byte, own *replica.Records, q lookup.Query, bucket lookup.Bucket, held *lookup.Held, budget int) (_ []byte, err error) {
	defer contain.Panic(&err)
	if err := s.join(own, bucket, held, budget); err != nil {
		return dst, err
	}
	maxSize := sizeWithin(budget)
	s.writer.BeginFor(dst, int(q.Bits), held)
	var done yield.Counter
	for i := 0; i < len(s.entries) && s.writer.Len() <= maxSize; i++ {
		done.Add(1)
		s.writer.Add(&s.entries[i])
	}
	size, whole := s.writer.Len(), s.writer.End()
	s.cost = max(s.cost, size/BytesPerEntry)
	if size > maxSize {
		return dst, exceeded(maxSize == lookup.MaxBucketSize)
	}
	return whole, nil
}

// join decodes a bucket into s.entries, and fills in the named records that held does not cover.
//
// A named record is the same at own's version as at the instant of the answer. So the reader has it if it is
// also the same at the reader's version, which own's log tells whether that is before or after own's.
func (s *Scanner) join(own *replica.Records, bucket lookup.Bucket, held *lookup.Held, budget int) (err error) {
	s.entries, err = bucket.AppendEntries(s.entries[:0])
	s.cost = len(s.entries)
	if err != nil {
		return err
	}
	if s.cost > budget {
		return exceeded(budget >= MaxBudget)
	}
	named := slices.Grow(s.buf.Matches[:0], len(s.entries))
	for i := range s.entries {
		if e := &s.entries[i]; e.Context == nil {
			named = named[:len(named)+1]
			m := &named[len(named)-1]
			m.Generation, m.Context, m.Small, m.Inline, m.Lent = e.Generation, nil, false, false, false
		}
	}
	s.buf.Matches = named
	n := &s.naming
	n.reset(own, held)
	if n.prepare(&s.buf); !own.Describe(named, &s.buf) {
		return ErrMissingRecord
	}
	ahead := n.held.Mark.Position > own.Position()
	for i := 0; ahead && i < len(named); i++ {
		if named[i].Provider != 0 { // else it has passed the filter
			markPending(own, &named[i])
		}
	}
	if err := s.readWhole(own, named, sizeWithin(budget)); err != nil {
		return err
	}
	for i := range s.entries {
		e, providerHeld := &s.entries[i], false
		if e.Context == nil {
			e.Context, e.ProviderNumber, providerHeld = named[0].Context, named[0].Provider, n.provider(&named[0])
			named = named[1:]
		} else if e.Provider == nil {
			m := store.Match{Provider: e.ProviderNumber, ProviderChanged: own.ProviderChanged(e.ProviderNumber)}
			if ahead {
				markPending(own, &m)
			}
			providerHeld = n.provider(&m)
		}
		if e.Provider == nil && !providerHeld {
			e.Provider = sealedProvider(own, e.ProviderNumber)
			if e.Provider == nil {
				return ErrMissingRecord
			}
			prefetch.Bytes(e.Provider)
		}
	}
	return nil
}

// markPending treats the records that change past own's version as changed at the end of time.
func markPending(own *replica.Records, m *store.Match) {
	if own.Pending(m.Generation, 0) {
		m.ContextChanged = math.MaxUint64
	}
	if own.Pending(0, m.Provider) {
		m.ProviderChanged = math.MaxUint64
	}
}
