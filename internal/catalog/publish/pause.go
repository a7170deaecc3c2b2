package publish

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
)

// A new leader cannot tell whether what the nodes have prepared for was published, so those lookups wait for its first
// publication. That can take a lease, which is longer than they wait. A leader that chooses to go therefore leaves no prepare behind.

// Pause makes no new prepare for a time. It withdraws that of the open round, unless the log has its intent.
func (r *Rounds) Pause(d time.Duration) {
	if r.pausedUntil = r.log.Now() + d; r.intended != r.target {
		r.prepare = prepare{}
	}
	r.Broadcast()
}

// Settled reports whether every publication is committed, and no node that is up has last reported being prepared for more.
func (r *Rounds) Settled() bool {
	inDoubt := func(s *session.Session) bool { return r.nodes.Up(s) && s.Prepared > r.log.Published }
	return max(r.proposed, r.intended) <= r.log.Published && !slices.ContainsFunc(r.nodes.All(), inDoubt)
}
