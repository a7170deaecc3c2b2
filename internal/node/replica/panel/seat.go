// Package panel is a node's side of answering while the catalog is unavailable. The panel's nodes give lease grants, called
// grants (Seat), and every node collects them (Asker). Package catalog/panel is the other side, and docs/architecture.md has the rules.
package panel

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// grantLead is how long before the catalog counts as away a seat gives grants, since the asker may have last heard from the leader one lease renewal earlier.
const grantLead = replication.RenewPeriod * 3 / 2

// A Seat is this process's part in the panels that name it. It lives only in memory, and knows nothing
// of the node's disk, which may be slow or may have been rolled back. Its methods run on the loop.
type Seat struct {
	env     loop.Env
	catalog *contact.Catalog
	id      replication.ProcessID
	cluster replication.ClusterID

	// panels are those that roster lets it keep, whether or not they name this process.
	roster replication.RosterID
	panels []*keptPanel
	// serial is that of the last report before the roster came. A reply to that report
	// or an earlier one may have an older roster, and must not bring back a seat that was given up.
	serial uint64
	// stopping is set once the process has given up its seats for good.
	stopping bool

	// bound never falls, even if the leader withdraws its prepare.
	bound replication.Bound
	// Grants of the present bound have run out at grantedUntil. Those of lower
	// ones, of which none is before earlierBound, have run out at earlierUntil.
	grantedUntil, earlierUntil time.Duration
	earlierBound               index.Position
}

type keptPanel struct {
	replication.Panel
	// named is set if it has a seat for this process, whose outlast period runs until periodEnd.
	named     bool
	periodEnd time.Duration
	// renewals has the Sent of the newest report that each member has answered with a renewal.
	renewals map[loop.Addr]time.Duration
}

// NewSeat returns one that no panel names yet.
func NewSeat(env loop.Env, catalog *contact.Catalog) *Seat {
	return &Seat{env: env, catalog: catalog, id: replication.ProcessID(env.Rand().Uint64())}
}

// Describe returns the panels' part of a report.
func (s *Seat) Describe() replication.PanelReport {
	now := s.env.Now()
	m := replication.PanelReport{
		Process: s.id, Roster: s.roster, Bound: s.bound, Cleared: s.bound.Position,
		Granting: now < max(s.grantedUntil, s.earlierUntil), Away: s.catalog.Away(), Stopping: s.stopping,
	}
	if now < s.earlierUntil {
		m.Cleared = s.earlierBound
	}
	for _, p := range s.panels {
		m.Panels = append(m.Panels, replication.KnownPanel{ID: p.ID, Number: p.Number, Outlast: p.Outlast, Seated: now < p.periodEnd})
	}
	return m
}

// OnNotice takes a notice from a leader whose log agrees with the node's, and the serial of the node's last report.
// It reports whether the notice's list of panels is now the node's, and whether the leader may be waiting to hear so.
func (s *Seat) OnNotice(m replication.Notice, lastSerial uint64) (listed, awaited bool) {
	if !s.cluster.Admits(m.Cluster) {
		*s = *NewSeat(s.env, s.catalog)
	}
	s.cluster = m.Cluster
	if listed = m.Panel.Listed && m.Serial > s.serial && m.Panel.Roster != s.roster; listed {
		awaited = s.roster == 0 || s.named()
		s.adopt(m.Panel, lastSerial)
		awaited = awaited || s.named()
	}
	if m.Panel.Raise {
		s.raise(m.Panel.Bound)
	}
	for _, p := range s.panels {
		if !p.named || s.stopping || !slices.Contains(m.Panel.Renewed, p.ID) {
			continue
		}
		if p.periodEnd == 0 { // What was published before this panel stood needed none of its seats.
			s.raise(m.Panel.Bound)
		}
		p.periodEnd = max(p.periodEnd, m.Sent+p.Outlast)
	}
	return listed, awaited
}

func (s *Seat) adopt(m replication.PanelNotice, lastSerial uint64) {
	var panels []*keptPanel
	for _, p := range m.Panels {
		named := slices.ContainsFunc(p.Seats, func(seat replication.Seat) bool { return seat.Process == s.id })
		next := &keptPanel{Panel: p, named: named, renewals: map[loop.Addr]time.Duration{}}
		if before := s.find(p.ID); before != nil && named {
			next.periodEnd = before.periodEnd
		}
		panels = append(panels, next)
	}
	s.roster, s.panels, s.serial = m.Roster, panels, lastSerial
}

func (s *Seat) find(id replication.PanelID) *keptPanel {
	if i := slices.IndexFunc(s.panels, func(p *keptPanel) bool { return p.ID == id }); i >= 0 {
		return s.panels[i]
	}
	return nil
}

func (s *Seat) named() bool {
	return slices.ContainsFunc(s.panels, func(p *keptPanel) bool { return p.named })
}

// Seated reports whether the process has a seat whose outlast period runs.
func (s *Seat) Seated() bool {
	return slices.ContainsFunc(s.panels, func(p *keptPanel) bool { return s.env.Now() < p.periodEnd })
}

func (s *Seat) raise(to replication.Bound) {
	if to.Position <= s.bound.Position {
		return
	}
	if now := s.env.Now(); now < s.grantedUntil {
		if now >= s.earlierUntil {
			s.earlierBound = s.bound.Position
		}
		s.earlierUntil, s.grantedUntil = max(s.earlierUntil, s.grantedUntil), 0
	}
	s.bound = to
}

// OnRenewal renews only a period that still runs. The catalog takes a panel for over once there has been a whole period without a renewal.
func (s *Seat) OnRenewal(member loop.Addr, m replication.Renewal) {
	for _, id := range m.Panels {
		p := s.find(id)
		if p == nil || m.Process != s.id || s.env.Now() >= p.periodEnd || !slices.Contains(p.Members, member) {
			continue
		}
		p.renewals[member] = max(p.renewals[member], m.Sent)
		if sent, majority := slices.Sorted(maps.Values(p.renewals)), len(p.Members)/2+1; len(sent) >= majority {
			p.periodEnd = max(p.periodEnd, sent[len(sent)-majority]+p.Outlast)
		}
	}
}

// Grant answers a request, if this node misses the catalog too. Otherwise one node that is cut off would slow every round.
func (s *Seat) Grant(m replication.GrantRequest) (_ replication.Grant, given bool) {
	p, now := s.find(m.Panel), s.env.Now()
	if p == nil || now >= p.periodEnd || !s.catalog.AwayIn(grantLead) || forbidden(s.catalog) || m.Cluster != s.cluster {
		return replication.Grant{}, false
	}
	lasts := min(p.Grant, p.periodEnd-now)
	s.grantedUntil = max(s.grantedUntil, now+replication.WithDrift(lasts))
	return replication.Grant{Request: m, Seat: s.id, Bound: s.bound, Lasts: lasts, Published: min(s.catalog.Published(), s.bound.Position)}, true
}

// Stop gives up every seat for good.
func (s *Seat) Stop() {
	s.stopping = true
	for _, p := range s.panels {
		p.periodEnd = 0
	}
}

// forbidden reports whether a leader has told the node not to answer.
func forbidden(c *contact.Catalog) bool { return c.Contradicted() || c.Disputed() }
