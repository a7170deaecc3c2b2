package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// WithDrift returns when a time has surely run out on another machine, whose clock may be slower by a tenth.
func WithDrift(d time.Duration) time.Duration { return d + d/10 }

// A ProcessID names one run of a node. It is random, and kept only in memory.
type ProcessID uint64

// A PanelID is random, so that a catalog which was rolled back does not use one again.
type PanelID uint64

// A RosterID names one version of the log's list of panels. It is random too.
type RosterID uint64

// HostLocks names what a process holds on its machine, and no other can meanwhile: its folder and its port, in one boot.
type HostLocks [2]uint64

// Shares reports whether two processes have a lock in common. If so they are the same, or one began after the other had ended.
func (l HostLocks) Shares(other HostLocks) bool { return l[0] == other[0] || l[1] == other[1] }

// A Seat is one node process in a panel. No other process takes its place, not even a restart.
type Seat struct {
	Name, Mesh string
	Process    ProcessID
	HostLocks  HostLocks
}

// A Panel is the nodes that bound the published position while the catalog is away. A node may answer with the grants of
// Quorum seats, and nothing is published until fewer than Quorum could grant an earlier position.
type Panel struct {
	ID PanelID
	// Number counts the log's panels.
	Number uint64
	Seats  []Seat
	Quorum int
	// Outlast is the period for which a renewal lets a seat give lease grants, and Grant is how long each lasts at most.
	Outlast, Grant time.Duration
	// Members are those of the catalog whose majority can renew the period while it has no leader.
	Members []loop.Addr
}

// A Bound is a position, with what tells its log from any other.
type Bound struct {
	Mark
	Digest Digest
}

// A KnownPanel is one that the leader has told a node of. Seated is set while the node has a seat in it whose period runs.
type KnownPanel struct {
	ID      PanelID
	Number  uint64
	Outlast time.Duration
	Seated  bool
}

// A LatestPanel is the last panel that a log has named. Nodes and workers keep it on their disks, so
// that a catalog which has lost part of its log learns from them that it must wait, and for how long.
type LatestPanel struct {
	ID     PanelID
	Number uint64
	// Outlast is the longest of all the panels that stood then.
	Outlast time.Duration
	// Restore is drawn anew when a catalog is restored, which may use the same numbers again.
	Restore uint64
}

// Follows reports whether l should replace another.
func (l LatestPanel) Follows(other LatestPanel) bool {
	return l.ID != 0 && (l.Restore != other.Restore || l.Number > other.Number)
}

// A PanelReport is the part of a Report that is about panels.
type PanelReport struct {
	Process ProcessID
	// Panels are those that Roster lets it keep. The process has given up every other seat.
	Roster RosterID
	Panels []KnownPanel
	// Bound is what the process would grant now. None of its grants, running or to come, is before Cleared.
	Bound   Bound
	Cleared index.Position
	// Granting is set while one runs, Away while the process misses the leader, and Stopping once it will give no more.
	Granting, Away, Stopping bool
	// Latest is the last that the node has heard of. LatestStored is set once its disk has that.
	Latest       LatestPanel
	LatestStored bool
}

// A PanelNotice is the part of a Notice that is about panels.
type PanelNotice struct {
	// Bound is at or past the notice's Prepared. The process raises its own to that if Raise is set, or as it takes a seat.
	Bound Bound
	Raise bool
	// The rest is set only in a reply. If the node lacks Roster, Listed is set, and Panels has those that it is to keep.
	Roster RosterID
	Listed bool
	Panels []Panel
	// Renewed are the panels in which the node's seat lasts for a period from the report's Sent.
	Renewed []PanelID
	// Latest is set if the node lacks it.
	Latest LatestPanel
}

// A Renewal is a member's reply to a seat's report: it has no leader, and does not know these panels to be closed.
// Those of a majority of a panel's Members renew a period that still runs.
type Renewal struct {
	Process ProcessID
	Sent    time.Duration
	Panels  []PanelID
}

// A GrantRequest asks a seat for a Grant. Sent is the asker's clock.
type GrantRequest struct {
	Cluster ClusterID
	Panel   PanelID
	Asker   ProcessID
	Sent    time.Duration
}

// A Grant is a lease grant. Its seat counts toward no round past Bound, until Lasts after the request was sent.
type Grant struct {
	Request GrantRequest
	Seat    ProcessID
	Bound   Bound
	Lasts   time.Duration
	// Published is the newest position up to Bound that the seat knows to be published.
	Published index.Position
}

// A PanelQuery asks any node for a PanelList. It is how a node that has restarted finds the seats without the catalog.
type PanelQuery struct{ Cluster ClusterID }

// A PanelList has the panels whose grants let the sender answer.
type PanelList struct {
	Cluster ClusterID
	Panels  []Panel
}
