package catalog

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// roundSizePerGroup is the bytes of steps that end a round: half a second of a full burst.
	roundSizePerGroup = 1 << 20
	// bulkLoad is the unpublished bytes from which rounds are no longer cut to that size.
	bulkLoad = minUnpublished / 4

	// A bucket has about 32 entries, so a round that adds one for every indexPerRound puts 0.4% of the buckets in doubt.
	// That is what stays refused if the catalog goes away in the middle of it.
	indexPerRound = 8192
	// minRoundEntries keeps a small index from paying for many small rounds.
	minRoundEntries = 8192
	// A cluster counts as serving for servingFor after a second with servingRate lookups.
	servingRate = 100
	servingFor  = 2 * time.Minute
	// A step that has waited for lateAfter goes in a round of the usual size, so that slow rounds still keep up.
	lateAfter = time.Second
)

// roundSizing keeps rounds to a small share of the index while it has readers.
type roundSizing struct {
	// roundEntries is the most that a round or a step should add, or 0 for no such limit.
	roundEntries int
	servingUntil time.Duration
	// sizedAt is when roundEntries was worked out, and lookupsThen the count of lookups at that time.
	sizedAt     time.Duration
	lookupsThen uint64
}

func (l *leader) sizeRounds() {
	now := l.env.Now()
	if now-l.sizedAt < time.Second {
		return
	}
	if l.lookups-l.lookupsThen >= servingRate {
		l.servingUntil = now + servingFor
	}
	l.sizedAt, l.lookupsThen, l.roundEntries = now, l.lookups, 0
	if now < l.servingUntil {
		var entries uint64
		for _, s := range l.latest {
			entries += s.Entries
		}
		l.roundEntries = max(int(entries/placement.GroupSize/indexPerRound), minRoundEntries)
	}
}

// nextTarget returns the newest change that the members agree on, unless that would make a large round. Lookups
// in doubt wait while a node stores a round, so what piled up in a stall goes in parts.
// A bulk load goes in whole, unless a node is paced: its merges can drop only twins that are published.
func (l *leader) nextTarget() index.Position {
	if l.backlogged() && l.unpublished >= bulkLoad && !l.anyPaced() || l.state.MapAt > l.proposed {
		return l.agreed
	}
	room, entries, last := roundSizePerGroup*len(l.shards.Groups), 0, l.target
	for _, c := range l.charges {
		if c.at <= l.target {
			continue
		}
		room, entries = room-c.size, entries+c.entries
		switch {
		case l.roundEntries > 0 && entries > l.roundEntries && last > l.target && l.env.Now()-c.admittedAt < lateAfter:
			return min(last, l.agreed)
		case room <= 0:
			return min(c.at, l.agreed)
		}
		last = c.at
	}
	return l.agreed
}

func (l *leader) anyPaced() bool {
	for _, s := range l.sessions {
		if s.Paced && l.up(s) {
			return true
		}
	}
	return false
}
