package control

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Status is the cluster as its leader sees it.
type Status struct {
	Leader    loop.Addr      `json:"leader"`
	LeaderURL string         `json:"leader_url"`
	Members   []MemberStatus `json:"members"`
	Format    index.Format   `json:"format"`
	// Name is what readers know the index by. A member of release ab2859b0 gives none.
	Name string `json:"name,omitempty"`
	// Settings are those in the log. WorkerSettings has, by name, those that each worker follows.
	Settings       settings.Values            `json:"settings,omitempty"`
	WorkerSettings map[string]settings.Values `json:"worker_settings,omitempty"`
	// SettingsAwaited names the running workers and members that do not have the log's settings yet.
	SettingsAwaited []string `json:"settings_awaited,omitempty"`
	// Committed is the position of the newest change, and Published of the newest that lookups show.
	// Acknowledged is behind that while some group has no node serving it.
	Committed    index.Position `json:"committed"`
	Published    index.Position `json:"published"`
	Acknowledged index.Position `json:"acknowledged"`
	Degraded     DegradedStatus `json:"degraded"`
	// Rules is the cluster version, which is that of the rules that decide outcomes, or 0 before the log has named any.
	Rules uint64 `json:"rules"`
	// Upgrade is nil without a leader, or with one of release ab2859b0.
	Upgrade *UpgradeStatus `json:"upgrade,omitempty"`
	// Stalled says why nothing is being acknowledged, or is empty.
	Stalled string `json:"stalled,omitempty"`
	// Closed is set while lookups are refused, because the index is being rebuilt after a restore.
	Closed bool `json:"closed,omitempty"`
	// Importing has the sources of the imports for which they are refused.
	Importing []string `json:"importing,omitempty"`
	// Undone tells of the operator's commands that a closed index is without, or is empty.
	Undone  string        `json:"undone,omitempty"`
	Archive ArchiveStatus `json:"archive"`
	Panel   PanelStatus   `json:"panel"`
	// Map is nil until enough nodes have shown up.
	Map *index.Map `json:"map"`
	// Moving is set until the map is published and no shard has a move target.
	Moving  bool          `json:"moving"`
	Nodes   []NodeStatus  `json:"nodes"`
	Fronts  []FrontStatus `json:"fronts"`
	Workers []Worker      `json:"workers"`
	Readers ReadersStatus `json:"readers,omitzero"`
	// Exporters are those that the leader has heard from in the last hour.
	Exporters []ExporterStatus `json:"exporters,omitempty"`
	// FrontsDown are expected, and have not reported lately.
	FrontsDown []index.Node `json:"fronts_down,omitempty"`
	// ExportersDown are expected, and have not reported lately.
	ExportersDown []index.Node `json:"exporters_down,omitempty"`
	// SparesDown names the spares that are expected, and have not reported lately.
	SparesDown []string `json:"spares_down,omitempty"`
	// SparesStopped is only in the reply to a roll call. It names those of SparesDown that were stopped in good order.
	SparesStopped []string `json:"spares_stopped,omitempty"`
	// WorkersDown names the workers that are expected, and have not reported lately.
	WorkersDown []string `json:"workers_down,omitempty"`
	// SparesSilent is only in the reply to a roll call. It names the spares that have lately fallen silent.
	SparesSilent []string `json:"spares_silent,omitempty"`
	// WorkersStopping names those of Workers that have been told to stop.
	WorkersStopping []string `json:"workers_stopping,omitempty"`
	// WorkersHung names those whose disks hang.
	WorkersHung []string `json:"workers_hung,omitempty"`
	// WorkersUnwritable names the others that cannot store their notes.
	WorkersUnwritable []string `json:"workers_unwritable,omitempty"`
	// WorkerURLsHung names those whose URLs neither answer nor refuse connections.
	WorkerURLsHung []string `json:"worker_urls_hung,omitempty"`
	// WorkersStuck names those whose large messages reach no member.
	WorkersStuck []string `json:"workers_stuck,omitempty"`
	// Unfetched counts, for each worker, the chains that another fetches while it cannot.
	Unfetched map[string]int `json:"unfetched,omitempty"`
	// TakingOver lists the new groups that own shards in Map, but none yet in the published map.
	TakingOver []index.GroupID `json:"taking_over,omitempty"`
	// Credentials says which sets are trusted by this member, and by each role on each host that is connected to it.
	// A process may reach only a follower, so the whole list takes a Probe of each member. Releases up to 7273c2bc give none in a Probe.
	Credentials []auth.Holder `json:"credentials,omitempty"`
	// Clashes describes each name that two running nodes or fronts, or two running workers, share.
	Clashes []string `json:"clashes,omitempty"`
	// Conversion is nil unless earlier contexts are being judged by the limit for small ones.
	Conversion *ConversionStatus `json:"conversion,omitempty"`
}

// A ConversionStatus says how many of the live contexts have been judged.
type ConversionStatus struct {
	Judged   uint64 `json:"judged"`
	Contexts uint64 `json:"contexts"`
	// Waiting says why it cannot go on, or is empty.
	Waiting string `json:"waiting,omitempty"`
}

// DegradedStatus describes the groups that lack a majority, and the log that is kept for them.
type DegradedStatus struct {
	Groups []index.GroupID `json:"groups,omitempty"`
	// Unserved are those of Groups that no node serves.
	Unserved []index.GroupID `json:"unserved,omitempty"`
	// AdditionRoom and RemovalRoom are how much more the log can keep before those wait.
	AdditionRoom int64 `json:"addition_room_bytes"`
	RemovalRoom  int64 `json:"removal_room_bytes"`
}

// PanelStatus describes the nodes that let lookups outlast the catalog.
type PanelStatus struct {
	// Outlast is for how long.
	Outlast time.Duration `json:"outlast_ns"`
	// Seats names the nodes that have one and are up. Lookups would need Quorum of them, which is 0 if there is no panel.
	Seats  []string `json:"seats"`
	Quorum int      `json:"quorum"`
	// Wait is about how long changes will still wait for an earlier panel that has lost most of its seats.
	Wait time.Duration `json:"wait_ns,omitempty"`
}

// Ready reports whether lookups would go on if the catalog went away now.
func (s PanelStatus) Ready() bool { return s.Quorum > 0 && len(s.Seats) >= s.Quorum }

// MemberStatus describes one catalog member.
type MemberStatus struct {
	Addr loop.Addr `json:"addr"`
	// Up is set if the leader has heard from the member lately.
	Up bool `json:"up"`
	// Settings are those that it follows, from a Probe.
	Settings settings.Values `json:"settings,omitempty"`
	// Slow is set if the leader has lately held back ingestion for it.
	Slow bool `json:"slow,omitempty"`
	// The rest comes from a Probe. A member of release ab2859b0 gives no name or zone.
	Name    string `json:"name,omitempty"`
	Zone    string `json:"zone,omitempty"`
	URL     string `json:"url,omitempty"`
	Trouble string `json:"trouble,omitempty"`
	// Credentials are its own Status.Credentials.
	Credentials []auth.Holder `json:"-"`
	// Access comes from Client.Examine.
	Access ArchiveAccess `json:"archive_access,omitzero"`
}

// A Probe is what one member says of itself.
type Probe struct {
	// Status has only what the member's log says, which may be out of date.
	Status
	Leads bool
	URL   string
	// Followed are the settings that the member follows, whether from the log or from its flags.
	Followed settings.Values `json:",omitempty"`
	// Member and Zone are its --name and --zone.
	Member string `json:",omitempty"`
	Zone   string `json:",omitempty"`
	// Trouble says why the member is not ready, or is empty.
	Trouble string
	// Access is only in the reply to Client.Examine.
	Access ArchiveAccess `json:",omitzero"`
}

// ArchiveAccess says whether a member could write to the archive if it led. It is zero if so, or if no archive is attached.
type ArchiveAccess struct {
	// Pending is set while its try has not ended.
	Pending bool   `json:"pending,omitempty"`
	Failure string `json:"failure,omitempty"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	index.Node
	// Group is 0 for a spare.
	Group index.GroupID `json:"group"`
	// Leaving is the group whose shards a replaced node keeps until its successor has them. Its Group is 0.
	Leaving index.GroupID `json:"leaving,omitempty"`
	// Backs lists the degraded groups, besides its own, of whose slots it has some. It may have their last copy.
	Backs []index.GroupID `json:"backs,omitempty"`
	// Up is set if the node has reported lately. If not, the fields below are from its last report, if any.
	Up        bool           `json:"up"`
	Silent    time.Duration  `json:"silent_ns"`
	Leased    bool           `json:"leased"`
	Complete  bool           `json:"complete"`
	Position  index.Position `json:"position"`
	Entries   uint64         `json:"entries"`
	DiskBytes uint64         `json:"disk_bytes"`
	Trouble   string         `json:"trouble,omitempty"`
	// Space is zero for a node of release ab2859b0. DaysLeft is nil unless it is known to grow.
	Space    replication.Space `json:"space,omitzero"`
	DaysLeft *float64          `json:"days_left,omitempty"`
	// Refusing is set from when the catalog forbids it to answer, as during an import, until it has heard otherwise.
	Refusing bool `json:"refusing,omitempty"`
	// CannotWrite is set while its disk is full, or refuses writes.
	CannotWrite bool `json:"cannot_write,omitempty"`
	// WriteTime is how long the node usually takes to write and sync a round, or 0 if it is idle.
	WriteTime time.Duration `json:"write_ns"`
	// Crowding lists the providers that the node's lookups have lately found crowding a bucket.
	Crowding []index.ProviderNumber `json:"crowding,omitempty"`
	// Foreign is set if the node runs, but is not up because its data contradicts the catalog's log.
	Foreign bool               `json:"foreign,omitempty"`
	Vitals  replication.Vitals `json:"vitals,omitzero"`
}

// Successors returns the spares that could take a node's place.
func (s Status) Successors() (spares []index.Node) {
	for _, n := range s.Nodes {
		if n.Group == 0 && n.Leaving == 0 && n.Up && !n.CannotWrite {
			spares = append(spares, n.Node)
		}
	}
	return spares
}

// FrontStatus describes a front that has reported lately.
type FrontStatus struct {
	index.Node
	// State is "catching up", "serving" or "stopping".
	State     string             `json:"state"`
	Position  index.Position     `json:"position"`
	DiskBytes uint64             `json:"disk_bytes"`
	Trouble   string             `json:"trouble,omitempty"`
	Vitals    replication.Vitals `json:"vitals,omitzero"`
}

// An ExporterStatus is what the leader knows of an exporter.
type ExporterStatus struct {
	index.Node
	Up       bool           `json:"up"`
	Position index.Position `json:"position"`
	// LagSeconds is the time since it last had every visible change.
	LagSeconds float64 `json:"lag_seconds"`
	// BaseBytes is the size of its newest base, or 0 while it has none.
	BaseBytes uint64 `json:"base_bytes"`
	Trouble   string `json:"trouble,omitempty"`
}
