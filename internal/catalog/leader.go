package catalog

import (
	"cmp"
	"math"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/catalog/agreement"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/catalog/reshape"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/spares"
	"github.com/hushdex/hushdex/internal/catalog/upgrade"
	"github.com/hushdex/hushdex/internal/catalog/upkeep"
	"github.com/hushdex/hushdex/internal/catalog/usage"
	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A leader connects the parts that run while this member leads, and passes messages to them. None of it outlives the lead.
type leader struct {
	*Catalog
	log *logstate.Leader

	nodes     *session.Table
	rollback  *rollback.Detector
	leases    *lease.Manager
	panels    *panel.Keeper
	steps     *admission.Queue
	agreement *agreement.Tracker
	upgrade   *upgrade.Tracker
	rounds    *publish.Rounds
	planner   *reshape.Planner
	spares    *spares.Roster
	fronts    *fronts.Roster
	workers   *workers.Roster
	commands  *lineage.Commands
	upkeep    *upkeep.Scheduler
	archive   *archiving.Gate
	stamps    *stamps
	use       usage.Total

	// trusting is what each member has last reported. operatorTrusts is set by operator.Trust.
	trusting       map[loop.Addr]trust
	operatorTrusts bool
	// otherIndex is what describeOtherIndex returned at the last tick.
	otherIndex string
	// replies wait for the next review, and readIndexes for the doubt about earlier leaders' publications to end.
	replies     []func()
	readIndexes []readIndexRequest
	watchers    watchers
	// detours has, by their own addresses, the nodes whose newest reports came through a follower.
	detours map[loop.Addr]detour
	// readingDenied has the exporters whose reply waits for the table.
	readingDenied map[*session.Session]bool
	// doubted is what earlier leaders had possibly published, as of the last review.
	doubted index.Position
	// reviewAt is when the next review is set to run, if one is.
	reviewAt  time.Duration
	reviewing bool
	// committingAt is when the log last committed something, or had nothing to commit.
	committingAt time.Duration
	// moveLeadAt is when it may next try to hand over to a more central member, and yieldAt to one that can write to the archive.
	moveLeadAt, yieldAt time.Duration
}

func newLeader(c *Catalog) *leader {
	l := &leader{Catalog: c, committingAt: c.env.Now(), trusting: map[loop.Addr]trust{}, detours: map[loop.Addr]detour{}, readingDenied: map[*session.Session]bool{}}
	log := &logstate.Leader{
		View: &c.state, Epoch: replication.NewEpoch(c.env.Rand().Uint64()), Since: c.env.Now(), StartedAt: c.startedAt,
		Now: c.env.Now, Random: c.env.Rand().Uint64, Propose: l.propose, Members: c.members, BytesSince: c.bytesSince, Log: c.cfg.Log,
	}
	l.log, l.nodes = log, session.NewTable(log)
	l.stamps = newStamps(l)
	found := c.findings
	if c.resuming { // An archive may end before the record that the log was verified.
		found.UnverifiedSince = 0
	}
	l.rollback = rollback.NewDetector(log, l.nodes, found, rollback.Witnesses{
		Intact: l.logIsIntact, ArchiveHeard: func() bool { return l.archive.Heard() },
		ArchiveAgrees: func() bool { return l.archive.Vouches() && l.rollback.VerifiedAfter(c.archiveState.After) },
	})
	l.leases = lease.NewManager(log, l.nodes, &c.leaseState)
	l.steps = admission.New(log, l.nodes, c.member, c.logBudget, c.cfg.Ledger.Updates, l.takesWorkersSteps, admission.Metrics{
		Bytes: c.metrics.stepBytes, TurnedAway: c.metrics.busy, AcknowledgeTime: c.metrics.acknowledgeTime,
	})
	l.agreement = agreement.NewTracker(log, c.cfg.Self)
	l.upgrade = upgrade.NewTracker(log, upgrade.Config{Self: string(c.cfg.Self), Rules: c.rules, Expected: c.expectedProcesses, Listed: c.listed})
	log.HoldsVersion = l.upgrade.Holds
	l.archive = archiving.NewGate(log, c.archiveState, archiving.Config{
		Env: c.env, Self: c.cfg.Self, Log: c.member, Nodes: l.nodes, Fetched: l.fetched, History: c.archiveHistory, Wake: l.review,
	})
	l.panels = panel.NewKeeper(log, l.nodes, &c.panelState, panel.Config{
		Self: c.cfg.Self, Outlast: c.cfg.Outlast, Trusted: l.rollback.Trusted, Answering: l.answering, Unarchived: l.archive.Awaits, Ask: c.askAboutOutlast,
		MembersAt: func() index.Position { return index.Position(c.member.MembersChangedAt()) },
	})
	l.rounds = publish.New(log, l.nodes, publish.Config{
		Leases: l.leases, Panels: l.panels, Rollback: l.rollback, Backlog: l.steps, Answering: l.answering, Followers: l.followers, Send: l.tellNode, Wake: l.reviewIn,
		Confirm: l.confirm, MajorityIsFar: c.distances.MajorityIsFar, Retention: c.cfg.Retention, RestoredHead: c.resumedHead, RoundTime: c.metrics.roundTime, Withdrawn: c.metrics.withdrawn,
		Unarchived: func(at index.Position) bool { return l.archive.Awaits(at) },
	})
	l.planner = reshape.New(log, l.nodes, reshape.Config{
		Credentials: c.cfg.Credentials,
		Nodes:       c.cfg.Nodes, ReplaceAfter: c.replaceAfter, Leased: l.leases.Leased, Disputed: l.rollback.Disputed,
		FirstGroupsWait: l.firstGroupsWait,
	})
	l.spares = spares.NewRoster(log, l.nodes, &c.spareState)
	l.fronts = fronts.NewRoster(log, l.nodes, &c.frontState, l.leases.Leased, l.announceFronts)
	l.workers = workers.NewRoster(log, &c.workerState)
	l.commands = lineage.NewCommands(log, &c.commandState, l.panels.NoteWorker, l.archive.Awaits)
	l.upkeep = upkeep.NewScheduler(log, l.nodes, c.env.Work, c.askUpkeep)
	c.cfg.Log.Info("leading the catalog", "position", c.state.Committed)
	c.env.Post(l.start)
	return l
}

// takesWorkersSteps is false while the log may have been rolled back: it would acknowledge them, and then give way to
// a newer disk. Nor may they come before the step which says that a restore has lost the order of chains.
func (l *leader) takesWorkersSteps() bool { return l.rollback.Verified() && !l.lostSteps.Load() }

// current reports whether this is still the member's leader.
func (l *leader) current() bool { return l.lead == l }

func (l *leader) start() {
	if !l.current() {
		return
	}
	if l.state.Cluster == 0 {
		f := logstate.Founding{Cluster: replication.ClusterID(l.log.Random() | 1), Sealing: control.Sealing{Format: cmp.Or(l.state.Sealing.Format, l.cfg.Format)}}
		l.log.FillRandom(f.Sealing.Secret[:])
		l.propose(f.Encode())
	} else if l.resuming {
		l.propose(logstate.Resumption(l.log.Random() | 1).Encode())
	}
	l.greetNodes()
	l.review()
}

// resign ends the calls that wait, so that their clients try the next leader.
func (l *leader) resign() {
	l.watchers.wake(math.MaxInt64)
	l.steps.Close()
	l.publishedAsLeader, _ = l.rounds.Visible()
	l.archive.Close()
}

func (l *leader) propose(record []byte) (index.Position, bool) {
	if !l.current() {
		return 0, false
	}
	at, ok := l.member.Propose(l.stamps.entryFor(record))
	return index.Position(at), ok
}

// confirm runs f once a majority has shown that no newer leader exists. It drops f if that fails.
func (l *leader) confirm(f func()) {
	l.member.Confirm(func(ok bool) {
		if ok && l.current() {
			f()
		}
	})
}

func (l *leader) onCommit(record any) {
	l.committingAt = l.env.Now()
	l.rounds.Announce()
	if _, published := record.(logstate.Publication); published {
		l.steps.Published()
		l.env.Post(func() { // not from inside the log's own callback
			if l.current() {
				l.steps.Refill()
			}
		})
		l.watchers.wake(math.MaxInt64)
	}
	if _, changed := record.(logstate.Degraded); changed { // which may acknowledge what is published
		l.watchers.wake(math.MaxInt64)
	}
	if panel.Concerns(record) {
		l.env.Post(func() {
			if l.current() {
				l.panels.Review()
			}
		})
	}
	for _, s := range l.leases.Committed(record) {
		l.answerReport(s, l.decideLease(s), nil)
	}
	l.review()
}

func (l *leader) tick() {
	if l.bytesSince(l.state.Committed) == 0 {
		l.committingAt = l.env.Now()
	}
	for _, s := range l.nodes.Expire(lease.Wait) {
		l.leases.Forget(s)
		l.rounds.Forget(s)
	}
	l.leases.Tick()
	l.panels.Tick()
	l.rollback.Tick()
	l.otherIndex = l.describeOtherIndex()
	l.shareTrust()
	l.spares.Tick()
	l.fronts.Tick()
	l.workers.Tick()
	l.commands.Tick()
	l.upgrade.Tick()
	l.archive.Tick()
	if l.planner.TakeBack(l.rounds.Proposed(), l.rounds.Target()) {
		l.rounds.NoteCancel(l.planner.ChangedAt())
	}
	l.planner.Tick()
	l.rounds.Tick()
	l.nodes.FindSlowDisks()
	l.upkeep.NoteDisks(l.steps.AdditionsWait())
	l.upkeep.Tick()
	l.steps.NoteSmallContexts(l.upkeep.SmallContexts())
	l.steps.NoteMember(l.cfg.Self, l.shortage)
	l.steps.Tick()
	l.steps.Reassure(l.member.Replicating)
	l.stamps.listNext()
	l.watchers.wake(l.env.Now())
	l.moveLeadToCentre()
	l.moveLeadToArchive()
	l.review()
}

// review has the replies sent and the rounds advanced, after a wait that lets more reports arrive.
func (l *leader) review() { l.reviewIn(l.rounds.GatherTime()) }

func (l *leader) reviewIn(wait time.Duration) {
	at := l.env.Now() + wait
	if l.reviewing && l.reviewAt <= at {
		return
	}
	l.reviewing, l.reviewAt = true, at
	l.env.After(wait, func() {
		if l.current() && l.reviewing && l.reviewAt == at {
			l.reviewing = false
			l.sendReplies()
			l.announceLessDoubt()
			l.retryReadIndexes()
			l.advanceRounds()
		}
	})
}

func (l *leader) advanceRounds() {
	l.leases.Flush()
	if agreed := l.agreement.Compare(l.members()); l.mismatch() == "" {
		l.rounds.Advance(l.archive.Limit(agreed))
	}
}
