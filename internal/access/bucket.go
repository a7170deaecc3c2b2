package access

import (
	"math"
	"time"
)

// A bucket is a token bucket that holds a second's worth. The zero value starts full.
type bucket struct {
	tokens   float64
	filledAt time.Time
}

// level adds what has come since it was last asked, and returns the tokens.
func (b *bucket) level(rate float64, now time.Time) float64 {
	if b.filledAt.IsZero() {
		b.tokens, b.filledAt = rate, now
	} else if now.After(b.filledAt) {
		b.tokens, b.filledAt = min(b.tokens+rate*now.Sub(b.filledAt).Seconds(), rate), now
	}
	return b.tokens
}

// spend takes up to n whole tokens, and returns how many. A fraction that is available counts as one, or a low rate would never give any.
func (b *bucket) spend(n, available float64) float64 {
	n = min(n, math.Ceil(max(available, 0)))
	b.tokens -= n
	return n
}

// take reports whether there was any token. If so it takes n, and may leave a debt, since a request's lookups wait in one share.
func (b *bucket) take(n, rate float64, now time.Time) bool {
	if b.level(rate, now) <= 0 {
		return false
	}
	b.tokens -= n
	return true
}

// part returns how much of a limit for the whole cluster one server may use, if it is asked own and the others the rest.
// That is all that the others leave, and past the limit a share in proportion to what each is asked.
func part(limit, own, others float64) float64 {
	if others <= 0 {
		return limit
	}
	return max(limit-others, limit*own/(own+others))
}
