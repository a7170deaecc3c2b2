// Package panel lets lookups continue while the catalog is unavailable. The log names a few node processes as a panel,
// and each is said to have a seat in it. A node may answer while a quorum of them has given it a lease grant.
// So nothing is published until enough of them know of it that every such quorum includes one.
//
// Every member has a State, and the leader a Keeper. Package node/replica/panel is the nodes' side.
// docs/architecture.md has the rules, and internal/sim/models checks them.
package panel

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

const (
	// DefaultOutlast leaves a cluster that has lost most seats the time to recover within a minute.
	DefaultOutlast = 35 * time.Second
	// MinOutlast covers the time to notice that the catalog is away, and the longest grant.
	MinOutlast = 10 * time.Second
	// MaxOutlast bounds how long a slip of the operator's can hold up changes.
	MaxOutlast = 24 * time.Hour

	// keptEnded is how many of the newest panels are remembered once they are over.
	keptEnded = 128
)

// A leader draws odd IDs. These two stand for processes that no leader seats.
const (
	// sinceBackup is any panel that was opened after the backup from which the catalog was restored.
	sinceBackup replication.PanelID = 2
	// formerRelease is the processes of release f9691e9.
	formerRelease replication.PanelID = 4
)

const (
	// A panel that is only named has no seat taken, so that any archive and most groups know of every panel under which a node may answer.
	named = panelpb.Listing_NAMED
	// The outlast period of an open panel is renewed.
	open = panelpb.Listing_OPEN
	// That of a closed one is not. Nodes keep it until it has a successor, in case the catalog is back only for a moment.
	closed = panelpb.Listing_CLOSED
	// A dismissed one is closed too, and its seats resign as they hear of it. Rounds wait for all but named ones.
	dismissed = panelpb.Listing_DISMISSED
)

// A listing is a panel in the log. Seats that have left are taken out of it, and it is over once fewer than its quorum remain.
// One whose seats are not known has a quorum of 0, so only time or the operator ends it.
type listing struct {
	replication.Panel
	stage panelpb.Listing_Stage
	// membersAt is where the log made the list that Members is a copy of.
	membersAt index.Position
}

// A roster is a record, which replaces the last one, and the row that keeps it.
type roster struct {
	id replication.RosterID
	// period is the outlast period of new panels.
	period time.Duration
	latest replication.LatestPanel
	// outlasted is the longest period that is waited out, or needs no wait, of the panels from before the last restore.
	outlasted time.Duration
	// panels are those that are not over, oldest first.
	panels []listing
	ended  []replication.PanelID
}

// unloggedRoster is the ID of one that no leader has made: the first, or a restore's. No node is told of it.
const unloggedRoster replication.RosterID = 2

// Key names the roster's row.
var Key = []byte{table.CatalogSpace, 'P'}

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindRoster: func(r *codec.Reader) logstate.RowRecord { return readRoster(r) }}

func (r roster) append(dst []byte) []byte {
	m := &panelpb.Roster{Id: uint64(r.id), Outlast: int64(r.period), Latest: r.latest.Proto(), Outlasted: int64(r.outlasted)}
	for _, l := range r.panels {
		m.Panels = append(m.Panels, &panelpb.Listing{Panel: l.Proto(), Stage: l.stage, MembersAt: uint64(l.membersAt)})
	}
	for _, id := range r.ended {
		m.Ended = append(m.Ended, uint64(id))
	}
	return codec.AppendProto(dst, m)
}

func readRoster(in *codec.Reader) roster {
	m := codec.Proto(in, new(panelpb.Roster))
	r := roster{id: replication.RosterID(m.Id), period: time.Duration(m.Outlast), latest: replication.LatestPanelOf(m.Latest), outlasted: time.Duration(m.Outlasted)}
	for _, l := range m.Panels {
		r.panels = append(r.panels, listing{replication.PanelOf(l.Panel), l.Stage, index.Position(l.MembersAt)})
	}
	for _, id := range m.Ended {
		r.ended = append(r.ended, replication.PanelID(id))
	}
	return r
}

func (r roster) Apply(t table.Writer) error {
	t.Set(Key, r.append(nil))
	return nil
}

// loadRoster also reports whether the log has ever listed the processes that may answer without it.
func loadRoster(t table.Reader) (r roster, listed bool, err error) {
	if err := logstate.LoadRow(t, Key, &r, readRoster); err != nil || r.id != 0 {
		return r, true, err
	}
	periods, err := former.LoadTerms(t)
	return firstRoster(periods), periods.Logged(), err
}

// firstRoster has a closed panel for the processes of release f9691e9, which stands while any of them may be running.
func firstRoster(periods former.Terms) roster {
	r := roster{id: unloggedRoster, period: DefaultOutlast}
	if len(periods.Processes) > 0 {
		p := replication.Panel{ID: formerRelease, Seats: periods.Processes, Quorum: 1, Outlast: former.Term, Grant: former.PeerLease}
		r.panels = []listing{{Panel: p, stage: dismissed}}
	}
	return r
}

// clone returns a copy whose listings can be changed. They still share their seats and members.
func (r roster) clone() roster {
	r.panels, r.ended = slices.Clone(r.panels), slices.Clone(r.ended)
	return r
}

func (r roster) find(id replication.PanelID) *listing {
	if i := slices.IndexFunc(r.panels, func(l listing) bool { return l.ID == id }); i >= 0 {
		return &r.panels[i]
	}
	return nil
}

// at returns the listings at some stages, oldest first.
func (r roster) at(stages ...panelpb.Listing_Stage) (found []*listing) {
	for i := range r.panels {
		if slices.Contains(stages, r.panels[i].stage) {
			found = append(found, &r.panels[i])
		}
	}
	return found
}

// without returns r without the panels that are over. It changes r's slices.
func (r roster) without(over func(listing) bool) roster {
	r.panels = slices.DeleteFunc(r.panels, func(l listing) bool {
		if !over(l) {
			return false
		}
		r.ended = append(r.ended, l.ID)
		return true
	})
	r.ended = r.ended[max(len(r.ended)-keptEnded, 0):]
	return r
}
