package access

import "time"

// A bucket is a token bucket that holds a second's worth. Whoever finds any token may take all that it needs, and leaves a debt,
// so that a request's lookups are never split. The zero value starts full.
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

// take reports whether there was any token, and takes n if so.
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
