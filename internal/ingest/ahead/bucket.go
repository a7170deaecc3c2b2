package ahead

import "time"

// A bucket is a token bucket to which tokens can also be added, as rate.Limiter does not allow.
type bucket struct {
	size, perSecond float64
	// tokens is the level at that time.
	tokens float64
	at     time.Time
}

func newBucket(size, perSecond float64) bucket { return bucket{size, perSecond, size, time.Now()} }

func (b *bucket) add(n float64) { b.tokens = min(max(b.tokens+n, 0), b.size) }

func (b *bucket) level() float64 {
	now := time.Now()
	b.add(now.Sub(b.at).Seconds() * b.perSecond)
	b.at = now
	return b.tokens
}

func (b *bucket) take() bool {
	if b.level() < 1 {
		return false
	}
	b.tokens--
	return true
}
