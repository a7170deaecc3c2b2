package publish

import (
	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A seat of the panel raises its bound when it prepares. But while it has grants running, a round would keep lookups in doubt until
// those have run out. So it lets them run out first. They do once the leader answers for the log, which a restored one does only
// after it has published. Seats that still grant after raiseAfter therefore raise their bounds, though nobody prepares yet.

// raiseAfter is when a new leader has had the time to hear from every node, and to reply.
const raiseAfter = lease.Wait + replication.RenewPeriod

// mustClear reports whether s counts as a seat only if it can grant nothing before the target.
func (r *Rounds) mustClear(s *session.Session) bool {
	return r.prepare.asks(s.Node.Name) && !r.prepare.probe || r.fetched && s.Panel.Granting
}

// panelNotice returns what a notice to s says of the round to the node's seat, if it has one.
func (r *Rounds) panelNotice(s *session.Session, notice *replication.Notice) replication.PanelNotice {
	at, raise := notice.Prepared, notice.Prepare != 0
	if r.fetched && s.Panel.Granting && r.log.Age() >= raiseAfter {
		at, raise = r.target, true
	}
	return replication.PanelNotice{Bound: replication.Bound{Mark: r.log.Mark(at), Digest: r.log.Checkpoints.DigestAt(at)}, Raise: raise}
}
