package panel

import (
	"cmp"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A log that was rolled back or restored may lack a panel under which nodes still answer. So a panel opens only once it is known
// to nodes of which any later leader must hear one before it publishes. A reindex empties the nodes, so workers keep it too.

// knows reports whether the log has, or has had, a panel.
func (r roster) knows(p replication.LatestPanel) bool {
	switch {
	case p.ID == 0 || r.find(p.ID) != nil || slices.Contains(r.ended, p.ID):
		return true
	case p.Restore != r.latest.Restore:
		return p.Outlast <= r.outlasted
	}
	return p.Number+keptEnded/2 < r.latest.Number
}

// lacking returns the panels in a report that the log does not know.
func (r roster) lacking(report replication.PanelReport) (lacked []replication.LatestPanel) {
	if !r.knows(report.Latest) {
		lacked = append(lacked, report.Latest)
	}
	for _, known := range report.Panels {
		if p := (replication.LatestPanel{ID: known.ID, Number: known.Number, Outlast: known.Outlast, Restore: r.latest.Restore}); !r.knows(p) {
			lacked = append(lacked, p)
		}
	}
	return lacked
}

// remembering returns r with a panel whose seats it does not know. It changes r's slices.
func (r roster) remembering(p replication.LatestPanel) roster {
	r = r.without(func(l listing) bool { return l.stage == named }) // Nodes take only a number that is higher than p's.
	r.panels = append(r.panels, listing{Panel: replication.Panel{ID: p.ID, Number: p.Number, Outlast: min(p.Outlast, MaxOutlast), Grant: maxGrant}, stage: dismissed})
	r.latest.ID, r.latest.Number, r.latest.Outlast = p.ID, max(r.latest.Number, p.Number)+1, max(r.latest.Outlast, p.Outlast)
	return r
}

func (k *Keeper) noteForgotten(panels ...replication.LatestPanel) {
	for _, p := range panels {
		if !k.state.roster.knows(p) && !slices.ContainsFunc(k.forgotten, func(f replication.LatestPanel) bool { return f.ID == p.ID }) {
			k.forgotten = append(k.forgotten, p)
		}
	}
}

// Incomplete reports whether a node or worker has told of a panel that the log still lacks.
func (k *Keeper) Incomplete() bool { return len(k.forgotten) > 0 }

// NoteWorker takes the panel that a worker keeps, and returns the one that it should.
// Every restore waits out the default outlast period, so a worker needs none until that is raised.
func (k *Keeper) NoteWorker(kept replication.LatestPanel) replication.LatestPanel {
	k.noteForgotten(kept)
	switch r := k.state.roster; {
	case !r.knows(kept) || r.latest.ID == 0:
		return kept
	case r.latest.Outlast > DefaultOutlast:
		return r.latest
	}
	return replication.LatestPanel{}
}

// mayHaveOpened reports whether any seat of a panel can have been taken.
func (k *Keeper) mayHaveOpened(l *listing) bool { return l.stage != named || l.Number <= k.inherited }

// latestIsRemembered reports whether a leader whose log lacked the latest panel would hear of it before it published.
func (k *Keeper) latestIsRemembered() bool {
	nodes, m := k.seats.nodes, cmp.Or(k.log.PublishedMap(), k.log.Shards)
	heard := func(s *session.Session) bool { return s != nil && s.Panel.Latest == k.state.roster.latest }
	stored := func(name string) bool { return heard(nodes.Latest(name)) && nodes.Latest(name).Panel.LatestStored }
	if k.log.Published == 0 || rollback.MostGroups(m, stored) {
		return true
	}
	// One group of two. The other could still verify a log, by a lease or by the seats of an earlier panel.
	mayVerify := func(s *session.Session) bool { return s.Leased && !s.Panel.Away && !heard(s) }
	return rollback.EnoughToPublish(m, stored) && k.unaware(heard) == nil && k.log.Age() >= rollback.ReportWait && !slices.ContainsFunc(nodes.All(), mayVerify)
}

// Seated reports whether a quorum of some panel has kept its seats, and agrees with the log. Nothing can have been published without those.
func (k *Keeper) Seated() bool {
	return slices.ContainsFunc(k.state.roster.at(open, closed), func(l *listing) bool { return len(k.seated(l)) >= l.Quorum })
}

// Bound returns the furthest that anything can have been published, by the word of such a quorum. Without one it is the highest position.
func (k *Keeper) Bound() index.Position {
	bound := index.Position(math.MaxUint64)
	for _, l := range k.state.roster.at(open, closed) {
		if seats := k.seatedSessions(l); l.Quorum > 0 && len(seats) >= l.Quorum {
			slices.SortFunc(seats, func(a, b *session.Session) int { return cmp.Compare(a.Panel.Bound.Position, b.Panel.Bound.Position) })
			bound = min(bound, seats[l.Quorum-1].Panel.Bound.Position)
		}
	}
	return bound
}
