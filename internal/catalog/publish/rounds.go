// Package publish runs the rounds that make changes visible. A round names a target position, waits
// until the nodes have it on disk, has them prepare for it, and proposes its publication.
package publish

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Rounds start at least minRoundGap apart, and roundGapPerRoot times the square root of the nodes: a second for a
	// thousand. That shares the cost of size between the time to acknowledge and the work, which is a sync and seven messages a node.
	minRoundGap     = 125 * time.Millisecond
	roundGapPerRoot = 32 * time.Millisecond
	// gatherPerNode is how long reports gather, so that the leader neither looks through the nodes nor confirms its lead once for each.
	gatherPerNode = 10 * time.Microsecond
	// StallAfter is how long a round may last before operators are told what it waits for.
	StallAfter = 2 * time.Second
)

// Leases says which nodes may be answering under a leader's lease. Package lease implements it.
type Leases interface {
	Expiry(*session.Session) (lease, grace time.Duration)
	Overdue(*session.Session) bool
	InheritedObstacle() func() string
}

// Panels says whether nodes may be answering without a lease. Package panel implements it.
type Panels interface {
	Obstacle(target index.Position, mustClear func(*session.Session) bool) func() string
}

// Rollback says how far the log can be trusted. Package rollback implements it.
type Rollback interface {
	Verified() bool
	Disputed() bool
	DescribeDispute() string
	PossiblyPublished() index.Position
}

// Backlog is the steps that wait to be published. Package admission implements it.
type Backlog interface {
	Unpublished() []admission.Step
	Backlogged() bool
	BulkLoad() bool
}

// Config is what Rounds needs besides the log and the nodes' reports.
type Config struct {
	Leases   Leases
	Panels   Panels
	Rollback Rollback
	Backlog  Backlog
	// Answering reports whether the leader grants leases at all.
	Answering func() bool
	// Unarchived reports whether an attached archive lacks a position.
	Unarchived func(index.Position) bool
	// Confirm calls a function once a majority of the members has shown that it follows this leader, or never.
	Confirm func(func())
	// MajorityIsFar reports whether a commit has to reach another region.
	MajorityIsFar func() bool
	// Followers returns the sessions of the nodes and of the fronts.
	Followers func() []*session.Session
	Send      func(to loop.Addr, m replication.Message)
	// Wake asks for a call of Advance within a time.
	Wake func(within time.Duration)
	// Retention is how many bytes of published log are kept for a node that is behind.
	Retention int64
	// RestoredHead ended the log at the last restore, or is 0. The lost catalog may have acknowledged that much, so a group that becomes unserved does not hold it back.
	RestoredHead index.Position

	RoundTime prometheus.Observer
	Withdrawn prometheus.Counter
}

// Rounds publishes for one leader.
type Rounds struct {
	log   *logstate.Leader
	nodes *session.Table
	cfg   Config

	// proposed is the newest position whose publication is in the log, committed or not.
	// A round is open while its target is past that.
	proposed index.Position
	// intended is the position of this leader's last Intent, committed or not, and announced that of its last Announce.
	intended, announced index.Position
	round
	// shortGrace is set from when the round finds an overdue node with a lease until it ends. Grants then have a short
	// grace. If they did not, and nodes died so often that some dead one always had a lease, no round would end.
	shortGrace bool
	// cancelledAt is the position of the last cancel's map. The maps that it takes back must not be published without it.
	cancelledAt index.Position
	timings     map[*session.Session]prepareTiming
	sizing      sizing
	catchUp     catchUp
	// doubtedAt is when the nodes were last asked to prepare. Until restUntil, they are not asked again.
	doubtedAt, restUntil time.Duration
	// Until pausedUntil, no round takes a step.
	pausedUntil time.Duration
	// degraded is the newest such record in the log, committed or not. It is at degradedAt, or before that if an earlier leader proposed it.
	degraded   logstate.Degraded
	degradedAt index.Position
	// trimmedAt is the position of the last publication that only trimmed the log.
	trimmedAt index.Position
}

// A round is the open one, or else the last.
type round struct {
	target       index.Position
	targetDigest replication.Digest
	// targetMap is the shard map in force at target. publishedMap is the one at the last target that was proposed, if known.
	targetMap, publishedMap *index.Map
	// growing are the groups that gain slots from one to the other.
	growing  map[index.GroupID]bool
	openedAt time.Duration
	// cutShort is set if the round left committed steps for the next, which then need not wait.
	cutShort bool
	// fetched is set once every node that the round needs has had the target on disk.
	fetched bool
	// prepare is zero until the nodes have the target. Of those that timed
	// out, withdrawals counts the real ones, and failedProbes the others.
	prepare                   prepare
	withdrawals, failedProbes int
}

// New starts from the published position.
func New(log *logstate.Leader, nodes *session.Table, cfg Config) *Rounds {
	return &Rounds{
		log: log, nodes: nodes, cfg: cfg, proposed: log.Published, announced: log.Published, degraded: log.Degraded, degradedAt: log.Committed,
		round: round{target: log.Published, targetDigest: log.Digest}, timings: map[*session.Session]prepareTiming{},
		catchUp: catchUp{holds: map[string]time.Duration{}},
	}
}

func (r *Rounds) open() bool { return r.target > r.proposed }

// Proposed returns the newest position whose publication is in the log, committed or not.
func (r *Rounds) Proposed() index.Position { return r.proposed }

// Target returns that of the open round, or else of the last.
func (r *Rounds) Target() index.Position { return r.target }

// ShortGrace reports whether leases should be granted with a short grace.
func (r *Rounds) ShortGrace() bool { return r.shortGrace }

// NoteCancel keeps the maps before a position from being published without the one there, which takes them back.
func (r *Rounds) NoteCancel(at index.Position) { r.cancelledAt = at }

// Forget drops a session that has expired.
func (r *Rounds) Forget(s *session.Session) { delete(r.timings, s) }

// GatherTime returns how long to let more reports arrive before calling Advance.
func (r *Rounds) GatherTime() time.Duration { return time.Duration(len(r.nodes.All())) * gatherPerNode }

// Waited returns how long the open round has lasted, or 0.
func (r *Rounds) Waited() time.Duration {
	if !r.open() {
		return 0
	}
	return r.log.Now() - r.openedAt
}

// Tick reviews the degraded groups, the start of the log and the size of rounds.
func (r *Rounds) Tick() {
	r.reviewGroups()
	r.trimIfIdle()
	r.resize()
}

// Advance takes the open round as far as the nodes allow, and opens the next, whose target is at most limit.
func (r *Rounds) Advance(limit index.Position) {
	paused := r.log.Now() < r.pausedUntil
	if r.open() && (!paused || r.intended == r.target) && r.advancePrepare() {
		if _, ok := r.log.Propose(logstate.Publication{Published: r.target, Oldest: r.oldestNeeded(r.targetMap), Digest: r.targetDigest}.Encode()); ok {
			r.cfg.RoundTime.Observe(r.Waited().Seconds())
			r.proposed, r.prepare, r.shortGrace = r.target, prepare{}, false
			r.Announce()
		}
	}
	if paused || limit <= r.target || limit < max(r.log.MapAt, r.cfg.Rollback.PossiblyPublished()) || r.open() && !r.outdated() {
		return
	}
	gap := max(minRoundGap, time.Duration(math.Sqrt(float64(len(r.nodes.All()))))*roundGapPerRoot)
	if wait := r.openedAt + gap - r.log.Now(); wait > 0 && !r.cfg.Backlog.Backlogged() && !r.cutShort {
		r.cfg.Wake(wait)
		return
	}
	if wait := r.holdLeft(); wait > 0 && r.cfg.Answering() {
		r.cfg.Wake(wait)
		return
	}
	target, published := r.nextTarget(limit), r.log.MapFor(r.proposed)
	r.round = round{
		target: target, targetDigest: r.log.Checkpoints.DigestAt(target), openedAt: r.log.Now(), cutShort: target < limit,
		targetMap: r.log.Shards, publishedMap: published,
	}
	r.growing = growingGroups(published, r.targetMap)
	r.catchUp.noteOpening(target, r.openedAt)
	r.Broadcast()
}

// outdated reports whether the open round should move on to a newer shard map,
// which may have replaced the very nodes that it waits for.
func (r *Rounds) outdated() bool { return r.log.Shards != r.targetMap && r.Waited() >= StallAfter }

// growingGroups returns the groups that own slots which they lacked in an earlier map. That may be nil.
func growingGroups(before, after *index.Map) map[index.GroupID]bool {
	if before == after {
		return nil
	}
	before = cmp.Or(before, &index.Map{})
	growing := map[index.GroupID]bool{}
	for _, group := range after.Groups {
		had, _ := before.Duties(group.ID)
		if has, _ := after.Duties(group.ID); !had.Includes(has) {
			growing[group.ID] = true
		}
	}
	return growing
}

// Notice returns what s is to be told of the round.
func (r *Rounds) Notice(s *session.Session) replication.Notice {
	notice := replication.Notice{
		Cluster: r.log.Cluster, Incarnation: s.Incarnation,
		Target: r.target, TargetDigest: r.targetDigest, Prepared: r.preparedFor(s.Node.Name),
	}
	notice.Published, _ = r.Visible()
	if r.prepare.asks(s.Node.Name) {
		notice.Prepare = r.prepare.id
	}
	notice.Panel = r.panelNotice(s, &notice)
	return notice
}

// Broadcast tells every node and front the published position and the target.
func (r *Rounds) Broadcast() {
	for _, s := range r.cfg.Followers() {
		if r.nodes.Up(s) {
			r.cfg.Send(s.From, r.Notice(s))
		}
	}
}
