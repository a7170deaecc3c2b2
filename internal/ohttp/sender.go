package ohttp

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp/x25519"
)

// spareFor is how long an unused key exchange may still be used. It is short, so that machines which
// are started from one snapshot do not use the same one, as they do not get the same random numbers.
const spareFor = 20 * time.Millisecond

// A sender keeps the key exchanges that were made together with the last one that it needed.
// Each has its own random key, depends on no lookup, and is used once at most.
type sender struct {
	to     recipient
	spare  []x25519.Ephemeral
	madeAt time.Time
}

var senders = sync.Pool{New: func() any { return new(sender) }}

// next returns a new key exchange with c, which is s.to afterwards.
func (s *sender) next(c KeyConfig, now time.Time) x25519.Ephemeral {
	if s.to.header == nil || s.to.KeyConfig != c {
		*s = sender{to: newRecipient(c)}
	}
	now = now.Round(0) // the monotonic clock stands still in a snapshot
	if len(s.spare) == 0 || now.Sub(s.madeAt).Abs() > spareFor {
		s.spare, s.madeAt = x25519.AppendEphemerals(s.spare[:0], c.Public), now
	}
	last := len(s.spare) - 1
	e := s.spare[last]
	s.spare[last], s.spare = x25519.Ephemeral{}, s.spare[:last]
	return e
}
