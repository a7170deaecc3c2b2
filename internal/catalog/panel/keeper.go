package panel

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// steadyAfter is long enough for nodes that fall silent or return together to have all done so.
const steadyAfter = replication.RenewPeriod * 6 / 5

// Config is what a Keeper needs besides the log and the nodes' reports.
type Config struct {
	Self loop.Addr
	// Outlast is this member's --outlast, or 0.
	Outlast time.Duration
	// MembersAt returns where the log made the present list of members.
	MembersAt func() index.Position
	// Trusted reports whether the nodes have shown that the log has lost nothing, and Answering whether the leader lets them answer.
	Trusted, Answering func() bool
	// Unarchived reports whether an attached archive lacks a record.
	Unarchived func(at index.Position) bool
	// Ask sends a question to another member, which passes it to State.Answer.
	Ask func(member loop.Addr, q *panelpb.OutlastQuestion)
}

// A Keeper names, renews and ends the panels for one leader.
type Keeper struct {
	log     *logstate.Leader
	state   *State
	cfg     Config
	seats   seatTracker
	periods outlastClock

	// proposed is the last roster that this leader has put in the log, at changedAt. No other is proposed until it is committed.
	proposed  roster
	changedAt index.Position
	// namedAt is a position by which the log had every panel that is named.
	namedAt index.Position
	// best have been the best seats since bestSince.
	best      []replication.Seat
	bestSince time.Duration
	// forgotten are the panels that nodes or workers know and the log does not, since it was rolled back or restored.
	forgotten []replication.LatestPanel
	// inherited is the number of the last panel that an earlier leader named. The log may have lost the record that opened it.
	inherited uint64
	// members, of membersAt, are those that the leader began with.
	members   []loop.Addr
	membersAt index.Position
}

// NewKeeper takes over from earlier leaders.
func NewKeeper(log *logstate.Leader, nodes *session.Table, state *State, cfg Config) *Keeper {
	return &Keeper{
		log: log, state: state, cfg: cfg, proposed: state.roster, inherited: state.roster.latest.Number, members: log.Members(), membersAt: cfg.MembersAt(),
		seats: seatTracker{log: log, nodes: nodes, state: state, processes: map[replication.ProcessID]*process{}, leftAt: map[seatKey]time.Duration{}},
		periods: outlastClock{
			log: log, state: state, cfg: cfg, flags: map[loop.Addr]time.Duration{cfg.Self: cfg.Outlast},
			witnesses: map[question][]loop.Addr{}, overAt: map[replication.PanelID]time.Duration{},
		},
	}
}

// NoteReport takes a session's newest report.
func (k *Keeper) NoteReport(s *session.Session) {
	k.seats.noteReport(s, k.cfg.Answering())
	if s.Cluster == k.log.Cluster {
		k.noteForgotten(k.state.roster.lacking(s.Panel)...)
	}
}

// NoteMember takes another member's --outlast, or 0.
func (k *Keeper) NoteMember(member loop.Addr, period time.Duration) { k.periods.flags[member] = period }

// NoteAnswer takes another member's answer to Config.Ask.
func (k *Keeper) NoteAnswer(m *panelpb.OutlastAnswer) { k.periods.noteAnswer(m) }

// FillReply adds the panels to a reply that a confirmed leader sends to s. An authoritative one renews the node's seats.
func (k *Keeper) FillReply(s *session.Session, reply *replication.Notice) {
	r, m := k.state.roster, &reply.Panel
	if r.id == unloggedRoster || len(r.lacking(s.Panel)) > 0 {
		return // The node must not forget a panel before the log has it.
	}
	m.Roster, m.Listed = r.id, s.Panel.Roster != r.id
	if r.latest.Follows(s.Panel.Latest) {
		m.Latest = r.latest
	}
	for _, l := range r.at(open, closed) {
		if m.Listed {
			m.Panels = append(m.Panels, l.Panel)
		}
		if next := k.proposed.find(l.ID); reply.Authoritative && next != nil && next.stage == open {
			m.Renewed = append(m.Renewed, l.ID)
		}
	}
}

// Tick lets time pass.
func (k *Keeper) Tick() {
	k.seats.tick()
	k.periods.tick()
	k.Review()
}

// Concerns reports whether a committed record calls for a Review.
func Concerns(record any) bool {
	switch record.(type) {
	case roster, logstate.Remap:
		return true
	}
	return false
}

// Review logs the changes to the roster.
func (k *Keeper) Review() {
	k.forgotten = slices.DeleteFunc(k.forgotten, k.state.roster.knows)
	if k.changedAt > k.log.Committed || k.log.Cluster == 0 || k.unheardSinceUpgrade() != 0 {
		return
	}
	next := k.plan()
	if next.id != unloggedRoster && bytes.Equal(next.append(nil), k.state.roster.append(nil)) {
		return
	}
	next.id = replication.RosterID(k.log.Random() | 1)
	at, ok := k.log.Propose(next.append(logstate.Header(logstate.KindRoster)))
	if !ok {
		return
	}
	if next.latest.ID != k.state.roster.latest.ID {
		k.namedAt = at
	}
	k.proposed, k.changedAt = next, at
}

// plan returns the roster as it should be next.
func (k *Keeper) plan() roster {
	next := k.state.roster.clone()
	if next.period = k.periods.agreed(); next.latest.Restore == unloggedRestore {
		next.latest.Restore = k.log.Random() | 1
	}
	for i := range next.panels {
		l := &next.panels[i]
		if l.Seats = k.seats.remaining(l); l.stage == named && k.mayHaveOpened(l) {
			l.stage = dismissed
		}
		if l.membersAt == k.membersAt && len(l.Members) > 0 { // The same members may have new addresses.
			l.Members = slices.Sorted(slices.Values(k.members))
		}
	}
	next = next.without(func(l listing) bool { return len(l.Seats) < l.Quorum || k.periods.over(&l) })
	for _, p := range k.forgotten {
		next = next.remembering(p)
	}
	if !k.seats.allHeard() {
		return next
	}
	candidates, nodes := k.seats.candidates()
	if best := choose(candidates); !slices.Equal(best, k.best) {
		k.best, k.bestSince = best, k.log.Now()
	}
	late := func(seat replication.Seat) bool {
		return k.log.Now()-k.seats.session(seat.Process).HeardAt >= steadyAfter
	}
	steady := len(candidates) == nodes || k.log.Now()-k.bestSince >= steadyAfter && !slices.ContainsFunc(k.best, late)
	if k.retire(next.at(open, closed), candidates, steady); !steady {
		return next
	}
	return k.withSuccessor(next, nodes)
}

// retire closes the panels whose quorum may be cut off. It dismisses those whose successor is ready, and those of which half is lost.
func (k *Keeper) retire(panels []*listing, candidates []candidate, steady bool) {
	succeeded := false
	for _, l := range slices.Backward(panels) {
		fit := len(slices.DeleteFunc(slices.Clone(l.Seats), func(seat replication.Seat) bool { return !k.seats.fit(seat.Process) }))
		switch {
		case succeeded:
			l.stage = dismissed
		case len(l.Seats)-fit >= l.Quorum:
			l.stage = closed
		case fit < l.Quorum && steady:
			l.stage = dismissed
		case fit >= l.Quorum && l.stage == open:
			succeeded = len(k.seated(l)) == fit && !slices.ContainsFunc(candidates, func(c candidate) bool { return knownTo(c.Session, l) == nil })
		}
	}
}

// knownTo returns what a node has reported of a panel, or nil.
func knownTo(s *session.Session, l *listing) *replication.KnownPanel {
	if i := slices.IndexFunc(s.Panel.Panels, func(p replication.KnownPanel) bool { return p.ID == l.ID }); i >= 0 {
		return &s.Panel.Panels[i]
	}
	return nil
}

// seated returns the names of the fit seats of a panel whose periods run.
func (k *Keeper) seated(l *listing) (names []string) {
	for _, s := range k.seatedSessions(l) {
		names = append(names, s.Node.Name)
	}
	return names
}

func (k *Keeper) seatedSessions(l *listing) (sessions []*session.Session) {
	for _, seat := range l.Seats {
		if !k.seats.fit(seat.Process) {
			continue
		}
		if p := knownTo(k.seats.session(seat.Process), l); p != nil && p.Seated {
			sessions = append(sessions, k.seats.session(seat.Process))
		}
	}
	return sessions
}

// withSuccessor names the best panel, if that is not the open one, and opens it once no later catalog could overlook it.
func (k *Keeper) withSuccessor(next roster, nodes int) roster {
	seats := k.best
	best := listing{stage: named, membersAt: k.cfg.MembersAt(), Panel: replication.Panel{
		Seats: seats, Quorum: quorumOf(len(seats)), Outlast: next.period, Grant: grantFor(nodes), Members: slices.Sorted(slices.Values(k.log.Members())),
	}}
	isBest := func(l *listing) bool {
		return slices.Equal(l.Seats, seats) && l.Quorum == best.Quorum && l.Outlast == best.Outlast && l.Grant == best.Grant &&
			l.membersAt == best.membersAt && slices.Equal(l.Members, best.Members)
	}
	next = next.without(func(l listing) bool { return l.stage == named && !isBest(&l) })
	switch waiting, opened := next.at(named), next.at(open); {
	case len(waiting) > 0:
		if !k.cfg.Unarchived(k.namedAt) && k.latestIsRemembered() {
			waiting[0].stage = open
		}
	case len(opened) > 1 || slices.ContainsFunc(opened, isBest):
	case !k.cfg.Trusted() && k.log.Published > 0: // A new cluster has its panel by its first lease.
	case len(seats) > 1 || len(seats) == 1 && nodes == 1: // The loss of one node must not make the others wait for the outlast period.
		best.ID, best.Number = replication.PanelID(k.log.Random()|1), next.latest.Number+1
		next.panels = append(next.panels, best)
		longest := slices.MaxFunc(next.panels, func(a, b listing) int { return cmp.Compare(a.Outlast, b.Outlast) })
		next.latest.ID, next.latest.Number, next.latest.Outlast = best.ID, best.Number, longest.Outlast
	}
	return next
}
