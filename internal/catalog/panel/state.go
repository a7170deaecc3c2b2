package panel

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// State is what every member keeps: the log's roster, and since when this process has known each panel to be closed.
type State struct {
	roster roster
	// listed is set once the log has a roster, or f9691e9's former.Terms.
	listed   bool
	closedAt map[replication.PanelID]time.Duration
}

// Load starts again from a table.
func (s *State) Load(t table.Reader, now time.Duration) error {
	r, listed, err := loadRoster(t)
	*s = State{}
	s.replace(r, now)
	s.listed = listed
	return err
}

// Commit takes the next record of any kind.
func (s *State) Commit(record any, now time.Duration) {
	switch record := record.(type) {
	case roster:
		s.replace(record, now)
	case former.Terms:
		s.closedAt = nil
		s.replace(firstRoster(record), now)
	}
}

func (s *State) replace(r roster, now time.Duration) {
	before := s.closedAt
	s.roster, s.listed, s.closedAt = r, true, map[replication.PanelID]time.Duration{}
	for _, l := range r.at(closed, dismissed) {
		s.closedAt[l.ID] = now
		if at, known := before[l.ID]; known {
			s.closedAt[l.ID] = at
		}
	}
}

// Outlast returns how long lookups outlast the catalog.
func (s *State) Outlast() time.Duration { return s.roster.period }

// Renewal returns what a member that has no leader replies to a report of its own cluster, if anything.
func (s *State) Renewal(report *replication.Report) (_ replication.Renewal, due bool) {
	vouch := replication.Renewal{Process: report.Panel.Process, Sent: report.Sent}
	for _, p := range report.Panel.Panels {
		if p.Seated && s.mayRenew(p.ID) {
			vouch.Panels = append(vouch.Panels, p.ID)
		}
	}
	return vouch, len(vouch.Panels) > 0
}

// mayRenew need not know a panel to be open: a member that has restarted may not know that its last records are committed.
func (s *State) mayRenew(id replication.PanelID) bool {
	if l := s.roster.find(id); l != nil {
		return l.stage < closed && len(l.Members) > 0
	}
	lostSome := slices.ContainsFunc(s.roster.panels, func(l listing) bool { return l.Quorum == 0 })
	return !lostSome && !slices.Contains(s.roster.ended, id)
}
