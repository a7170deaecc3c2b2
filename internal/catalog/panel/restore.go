package panel

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// RestoreWait is how long a restore takes. It covers the default outlast period, and that of release f9691e9.
// The restored catalog waits for what is left of a longer one.
const RestoreWait = former.Term + former.Term/10

// unloggedRestore stands for the ID of a restore, until a leader has drawn one.
const unloggedRestore = 2

// A Restore says what is known of the nodes that a restored catalog's predecessor has left.
type Restore struct {
	// Exact is set if the table has every panel that was ever opened, as an attached archive does.
	Exact bool
	// NewCluster is set for a reindex, which the old nodes take no part in.
	NewCluster bool
	// NodesStopped is the operator's word that none of them is running.
	NodesStopped bool
}

// Row returns the row of Key for a restored table. newest, which may be nil, has the latest commands.
func (how Restore) Row(restored, newest table.Reader) ([]byte, error) {
	r, _, err := loadRoster(restored)
	if newest != nil {
		later, _, laterErr := loadRoster(newest)
		r.period, err = max(r.period, later.period), cmp.Or(err, laterErr)
	}
	r.id, r.latest.ID, r.latest.Restore, r.outlasted = unloggedRoster, 0, unloggedRestore, max(r.period, DefaultOutlast)
	if how.Exact || how.NodesStopped {
		r.outlasted = MaxOutlast
	}
	for i := range r.panels {
		l := &r.panels[i]
		l.Members = nil // The old members have stopped, and the new ones renew no period of theirs.
		if l.stage == named {
			l.stage = open // The record that opened it may be lost.
		}
		if how.NewCluster || how.NodesStopped {
			l.stage = dismissed
		}
		if how.NodesStopped {
			l.Outlast = min(l.Outlast, former.Term)
		}
	}
	if how.NodesStopped {
		r.panels = slices.DeleteFunc(r.panels, func(l listing) bool { return l.ID == sinceBackup })
	} else if !how.Exact && r.find(sinceBackup) == nil {
		r.panels = append(r.panels, listing{Panel: replication.Panel{ID: sinceBackup, Outlast: r.period, Grant: maxGrant}, stage: dismissed})
	}
	return r.append(nil), err
}

// SeparateRow returns the row of Key for a separate index, which keeps only the outlast period. The original's nodes answer only for their own cluster.
func SeparateRow(original table.Reader) ([]byte, error) {
	r, _, err := loadRoster(original)
	if err != nil {
		return nil, err
	}
	return Restore{NodesStopped: true}.Row(table.Rows{string(Key): roster{id: unloggedRoster, period: r.period}.append(nil)}, nil)
}

// UnknownOutlast returns the outlast period that a restored catalog waits out for the panels that it cannot know of, or 0 if there are none.
func UnknownOutlast(restored table.Reader) (time.Duration, error) {
	r, _, err := loadRoster(restored)
	if l := r.find(sinceBackup); l != nil {
		return l.Outlast, err
	}
	return 0, err
}
