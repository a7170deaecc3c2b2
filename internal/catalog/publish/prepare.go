package publish

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// A node is slow if its last prepare took twice the median and slowMargin more.
	slowMargin = 10 * time.Millisecond
	// A round's first prepare is withdrawn after minPrepareTimeout, and each further one
	// gets four times as long. The upper bound outlasts a lease.
	minPrepareTimeout = 100 * time.Millisecond
	maxPrepareTimeout = lease.Wait + replication.RenewPeriod
	// If maxProbes of a round have each found a node missing, nodes die too often for a short doubt.
	// The others then prepare, and stay in doubt until the grace of the dead is over.
	maxProbes = 3
)

// A prepare is the second phase of a round. Having the target on disk commits a node to nothing.
// Once all have it, the leader asks them to prepare for its publication: to doubt the answers that it
// changes. So lookups are in doubt for two round trips, however long the disks and the dead took.
//
// Nodes that are slow or overdue are asked first, and the rest only when those are no obstacle.
type prepare struct {
	id replication.PrepareID
	// A probe asks the nodes to prepare for nothing new, to see that they are alive. A round that has waited makes
	// one first, since a node that has died meanwhile would keep the others in doubt until the prepare is withdrawn.
	probe bool
	// confirming is set once the members have been asked whether this one still leads, and confirmed once a majority has said so.
	confirming, confirmed bool
	// first holds the names of the nodes that were asked ahead of the rest.
	first map[string]bool
	// everyone is set once all nodes have been asked, which is withdrawn at withdrawAt.
	everyone   bool
	withdrawAt time.Duration
	// unanswered counts the sessions that were asked and have yet to answer.
	unanswered int
}

// asks reports whether any incarnation of the named node may have heard of p.
func (p *prepare) asks(name string) bool { return p.everyone || p.first[name] }

// prepareTiming is how promptly a session prepares.
type prepareTiming struct {
	// asked is the last prepare that it was sent, at askedAt, or 0 once it has answered that.
	asked   replication.PrepareID
	askedAt time.Duration
	// awaitedSince is the first askedAt since its last answer.
	awaitedSince time.Duration
	// took is how long its last answer took.
	took time.Duration
}

// NoteReport takes the position and the prepare that s has just reported. Lookups are in doubt meanwhile, so the last answer is acted on at once.
func (r *Rounds) NoteReport(s *session.Session) {
	r.considerHold(s)
	timing := r.timings[s]
	if s.Prepare == 0 || s.Prepare != timing.asked {
		return
	}
	r.timings[s] = prepareTiming{took: s.HeardAt - timing.askedAt}
	if s.Prepare != r.prepare.id {
		return
	}
	r.prepare.unanswered--
	if r.prepare.unanswered == 0 {
		r.cfg.Wake(0)
	}
}

// preparedFor returns the newest position that may come to be published on what the named node has said so far.
func (r *Rounds) preparedFor(name string) index.Position {
	if r.prepare.asks(name) && !r.prepare.probe {
		return r.target
	}
	return max(r.proposed, r.cfg.Rollback.PossiblyPublished())
}

// advancePrepare takes the open round as far as the nodes allow, and reports whether its target can be published.
func (r *Rounds) advancePrepare() bool {
	p := &r.prepare
	if !r.shortGrace && slices.ContainsFunc(r.nodes.All(), func(s *session.Session) bool { return r.cfg.Leases.Overdue(s) && r.leased(s) }) {
		r.shortGrace = true
		if !p.everyone { // so that a probe comes first
			*p = prepare{}
		}
	}
	if r.obstacle() != nil {
		if p.everyone && r.log.Now() >= p.withdrawAt {
			r.withdrawPrepare()
		}
		return false
	}
	if p.everyone && !p.probe {
		return true
	}
	if r.proposed > r.log.Published { // or doubt would pile up, round after round, while the log cannot commit
		return false
	}
	if !r.fetched {
		if r.fetched = true; r.obstacle() != nil {
			return false
		}
	}
	if p.id == 0 || p.everyone {
		due := r.shortGrace && !p.probe && r.failedProbes < maxProbes
		*p = prepare{id: replication.PrepareID(r.log.Random() | 1), probe: due, first: map[string]bool{}}
	}
	if !p.probe {
		if !r.mayCauseDoubt() {
			return false
		}
		r.proposeIntent()
	}
	median := r.medianPrepareTime()
	r.askSlowNodes(median)
	if r.obstacle() != nil {
		return false
	}
	timeout := maxPrepareTimeout + 4*median
	if r.failedProbes < maxProbes {
		timeout = min(timeout, (minPrepareTimeout+4*median)<<(2*min(r.withdrawals, 3)))
	}
	p.everyone, p.withdrawAt = true, r.log.Now()+timeout
	for _, s := range r.nodes.All() {
		if !p.first[s.Node.Name] {
			r.askToPrepare(s)
		}
	}
	return false
}

// mayCauseDoubt reports whether the nodes may be asked to prepare. They first get a rest from the last round's doubt. And a majority
// of the members must answer, since a leader that has just lost it could neither finish the round nor withdraw it from the panel.
func (r *Rounds) mayCauseDoubt() bool {
	p := &r.prepare
	if wait := r.restUntil - r.log.Now(); wait > 0 && !p.confirming && !r.cfg.Backlog.Backlogged() {
		r.cfg.Wake(wait)
	} else if id := p.id; !p.confirming {
		p.confirming = true
		r.cfg.Confirm(func() {
			if p.id == id {
				p.confirmed, r.doubtedAt = true, r.log.Now()
				r.cfg.Wake(0)
			}
		})
	}
	return p.confirmed
}

func (r *Rounds) askSlowNodes(median time.Duration) {
	p := &r.prepare
	for _, s := range r.nodes.All() {
		if timing := r.timings[s]; timing.asked != 0 || timing.took > 2*median+slowMargin || r.cfg.Leases.Overdue(s) {
			p.first[s.Node.Name] = true
		}
	}
	for _, s := range r.nodes.All() {
		if p.first[s.Node.Name] && s.Prepare != p.id && r.timings[s].asked != p.id {
			r.askToPrepare(s)
		}
	}
}

func (r *Rounds) askToPrepare(s *session.Session) {
	timing := r.timings[s]
	if timing.asked == 0 {
		timing.awaitedSince = r.log.Now()
	}
	timing.asked, timing.askedAt = r.prepare.id, r.log.Now()
	r.timings[s] = timing
	if r.nodes.Up(s) {
		r.prepare.unanswered++
		r.cfg.Send(s.From, r.Notice(s))
	}
}

// withdrawPrepare ends the doubt of the nodes that have prepared, while others keep the round waiting.
func (r *Rounds) withdrawPrepare() {
	probe := r.prepare.probe
	r.prepare = prepare{}
	if probe {
		r.failedProbes++
	} else {
		r.withdrawals++
		r.cfg.Withdrawn.Inc()
		r.Broadcast()
	}
	r.cfg.Wake(r.GatherTime())
}

func (r *Rounds) medianPrepareTime() time.Duration {
	var times []time.Duration
	for _, s := range r.nodes.All() {
		times = append(times, r.timings[s].took)
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
