package access

import (
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// reserve is how many seconds of a key's whole limit each server holds. It carries a reader that comes from a server which has died.
	reserve = 1.5
	// The dead server's last rate counts until the leader gives it up, so the reader seems to be over its limit for up to reserveLasts.
	reserveLasts = replication.Lease + 2*replication.RenewPeriod
)

// A bucket is a token bucket for one server's part of a limit. The zero value starts full.
type bucket struct {
	tokens   float64
	filledAt time.Time
	// sharedSince is zero while the server has the whole limit.
	sharedSince time.Time
}

// fill adds what has come since the last call, up to size.
func (b *bucket) fill(rate, size float64, now time.Time) {
	if b.filledAt.IsZero() {
		b.tokens, b.filledAt = size, now
	} else if now.After(b.filledAt) {
		b.tokens, b.filledAt = min(b.tokens+rate*now.Sub(b.filledAt).Seconds(), size), now
	}
}

// fillPart is fill for a part of a key's limit. Once the reader has stayed over that, the bucket holds only a second of the part.
func (b *bucket) fillPart(part, limit float64, now time.Time) {
	if part >= limit {
		b.sharedSince = time.Time{}
	} else if b.sharedSince.IsZero() {
		b.sharedSince = now
	}
	if b.sharedSince.IsZero() || now.Sub(b.sharedSince) < reserveLasts {
		b.fill(part, limit*reserve, now)
	} else {
		b.fill(part, part, now)
	}
}

// spend takes each tokens up to n times, and returns how many times. A fraction that is available counts as one token, or a low rate would never give any.
func (b *bucket) spend(n, each, available float64) float64 {
	n = min(n, math.Floor(math.Ceil(max(available, 0))/each))
	b.tokens -= n * each
	return n
}

// take reports whether there was any token. If so it takes n, and may leave a debt, since a request's lookups wait in one share.
func (b *bucket) take(n float64) bool {
	if b.tokens <= 0 {
		return false
	}
	b.tokens -= n
	return true
}
