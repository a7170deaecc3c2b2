package publish

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
)

const (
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

// sizing keeps rounds to a small share of the index while it has readers.
type sizing struct {
	maxEntries   int
	servingUntil time.Duration
	// at is when maxEntries was worked out, and lookups the count of lookups at that time.
	at      time.Duration
	lookups uint64
}

// MaxEntries returns the most that a round or a step should add, or 0 for no such limit.
func (r *Rounds) MaxEntries() int { return r.sizing.maxEntries }

// Serving reports whether the cluster has had readers lately.
func (r *Rounds) Serving() bool { return r.log.Now() < r.sizing.servingUntil }

// resize works that out again, once a second.
func (r *Rounds) resize() {
	s, now := &r.sizing, r.log.Now()
	if now-s.at < time.Second {
		return
	}
	lookups, _ := r.nodes.Lookups()
	if lookups-s.lookups >= servingRate {
		s.servingUntil = now + servingFor
	}
	s.at, s.lookups, s.maxEntries = now, lookups, 0
	if r.Serving() {
		s.maxEntries = max(int(r.nodes.Entries()/placement.GroupSize/indexPerRound), minRoundEntries)
	}
}

// nextTarget returns limit, unless that would make a large round. Lookups in doubt
// wait while a node stores a round, so what piled up in a stall goes in parts.
// A bulk load goes in whole, unless a node is paced: its merges can drop only twins that are published.
func (r *Rounds) nextTarget(limit index.Position) index.Position {
	paced := func(s *session.Session) bool { return s.Paced && r.nodes.Up(s) }
	if r.cfg.Backlog.BulkLoad() && !slices.ContainsFunc(r.nodes.All(), paced) || r.log.MapAt > r.proposed {
		return limit
	}
	room, entries, last := admission.BurstPerGroup*len(r.log.Shards.Groups), 0, r.target
	for _, step := range r.cfg.Backlog.Unpublished() {
		if step.At <= r.target {
			continue
		}
		room, entries = room-step.Size, entries+step.Entries
		switch most := r.sizing.maxEntries; {
		case most > 0 && entries > most && last > r.target && r.log.Now()-step.AdmittedAt < lateAfter:
			return min(last, limit)
		case room <= 0:
			return min(step.At, limit)
		}
		last = step.At
	}
	return limit
}
