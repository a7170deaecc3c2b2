package front

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// A prefix length is outgrown once the index can grow only pinHeadroom times before it fails.
	pinHeadroom = 8
	// inUseFor is how long a prefix length counts as being in use.
	inUseFor = time.Hour
)

// prefixes has the last Unix minute in which any reader used each prefix length. Every
// request shows its length, and nothing else is kept, so this tells nobody more of a reader.
type prefixes struct {
	encapsulated, direct [index.KeyBits + 1]atomic.Int64
}

// note takes a request's shortest prefix. Most direct readers follow the index's size, so theirs counts only if it is outgrown already.
func (p *prefixes) note(bits uint8, encapsulated bool, keys uint64, now time.Time) {
	last := &p.direct[bits]
	if encapsulated {
		last = &p.encapsulated[bits]
	} else if keys>>bits < lookup.MaxCandidates/pinHeadroom {
		return
	}
	if minute := now.Unix() / 60; last.Load() != minute {
		last.Store(minute)
	}
}

func (p *prefixes) outgrown(keys uint64, now time.Time) (found []replication.Outgrown) {
	for bits := range uint8(len(p.encapsulated)) {
		var full float64
		if since := now.Add(-inUseFor).Unix() / 60; p.encapsulated[bits].Load() >= since {
			full = float64(keys>>bits) / ohttp.PinCapacity
		} else if p.direct[bits].Load() >= since {
			full = float64(keys>>bits) / lookup.MaxCandidates
		}
		if full >= 1.0/pinHeadroom {
			found = append(found, replication.Outgrown{Bits: bits, Percent: uint8(100 * min(full, 1))})
		}
	}
	return found
}
