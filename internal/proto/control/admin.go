package control

import (
	"time"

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
	// Undone tells of the operator's orders that a closed index is without, or is empty.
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
	// Exporters are those that the leader has heard from in the last hour.
	Exporters []ExporterStatus `json:"exporters,omitempty"`
	// FrontsDown are expected, and have not reported lately.
	FrontsDown []index.Node `json:"fronts_down,omitempty"`
	// WorkersDown names the workers that are expected, and have not reported lately.
	WorkersDown []string `json:"workers_down,omitempty"`
	// SparesSilent is only in the reply to a roll call. It names the spares that have lately fallen silent.
	SparesSilent []string `json:"spares_silent,omitempty"`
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
	// Credentials says which sets are trusted by the leader, and by each role on each host that is connected to it.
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
	// Slow is set if the leader has lately held back ingestion for it.
	Slow bool `json:"slow,omitempty"`
	// URL and Trouble come from a Probe.
	URL     string `json:"url,omitempty"`
	Trouble string `json:"trouble,omitempty"`
}

// A Probe is what one member says of itself.
type Probe struct {
	// Status has only what the member's log says, which may be out of date.
	Status
	Leads bool
	URL   string
	// Trouble says why the member is not ready, or is empty.
	Trouble string
}

// NodeStatus describes one node.
type NodeStatus struct {
	index.Node
	// Group is 0 for a spare.
	Group index.GroupID `json:"group"`
	// Leaving is the group whose shards a replaced node keeps until its successor has them. Its Group is 0.
	Leaving index.GroupID `json:"leaving,omitempty"`
	// Up is set if the node has reported lately. If not, the fields below are from its last report, if any.
	Up        bool           `json:"up"`
	Silent    time.Duration  `json:"silent_ns"`
	Leased    bool           `json:"leased"`
	Complete  bool           `json:"complete"`
	Position  index.Position `json:"position"`
	Entries   uint64         `json:"entries"`
	DiskBytes uint64         `json:"disk_bytes"`
	Trouble   string         `json:"trouble,omitempty"`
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

// An Order is an operator's change to the cluster. It sets one field, or both of the last two, and perhaps ShareZones.
type Order struct {
	// Stamp is set by the Client. History goes with it, and is the command of a step that lists the order in the history.
	Stamp   *Stamp `json:",omitempty"`
	History []byte `json:",omitempty"`

	// AddGroups makes this many groups of spare nodes, and moves an equal share of the shards to each.
	AddGroups int `json:"add_groups,omitempty"`
	// DrainGroup moves a group's shards to the others. Its nodes then become spares.
	DrainGroup index.GroupID `json:"drain_group,omitempty"`
	// CancelMoves leaves every shard with its present owner. It can be repeated.
	CancelMoves bool `json:"cancel_moves,omitempty"`
	// Balance moves shards until every group has an equal share.
	Balance bool `json:"balance,omitempty"`
	// ReplaceNode gives the named node's place to a spare.
	ReplaceNode string `json:"replace_node,omitempty"`
	// ShareZones lets AddGroups or ReplaceNode put two nodes of a group in one zone, if the spares leave no other way.
	ShareZones bool `json:"share_zones,omitempty"`
	// MendZones changes at most one node in each group, so that fewer share a zone. It is given until none does.
	MendZones bool `json:"mend_zones,omitempty"`
	// RotateKey adds an Oblivious HTTP key, which is offered to readers once the nodes have it.
	RotateKey bool `json:"rotate_key,omitempty"`
	// RetireKeys drops every Oblivious HTTP key but the one offered.
	RetireKeys bool `json:"retire_keys,omitempty"`
	// PinBits is the new index.OHTTPKeys.PlannedBits.
	PinBits *uint8 `json:"pin_bits,omitempty"`
	// ForgetFront ends the wait for the named front, which is down.
	ForgetFront string `json:"forget_front,omitempty"`
	// ForgetWorker does the same for a worker.
	ForgetWorker string `json:"forget_worker,omitempty"`
	// Open lets a closed index answer. It can be repeated.
	Open   bool    `json:"open,omitempty"`
	Import *Import `json:",omitempty"`
	// AcceptRollback goes with Open, and opens an index whose restore has undone orders.
	AcceptRollback bool `json:"accept_rollback,omitempty"`
	// NoteOrder says when and where the keys or the policy have just been changed. It can be repeated.
	NoteOrder string `json:"note_order,omitempty"`
	// AttachArchive and DetachArchive can be repeated. VerifyArchive is for Client.VerifyArchive.
	AttachArchive bool   `json:"attach_archive,omitempty"`
	DetachArchive bool   `json:"detach_archive,omitempty"`
	VerifyArchive uint64 `json:"verify_archive,omitempty"`
	// Ended is the operator's word that the silent processes of these nodes have ended, and AllEnded that of every node. Both can be repeated.
	Ended    []string `json:"ended,omitempty"`
	AllEnded bool     `json:"all_ended,omitempty"`
	// Trust is the operator's word that the members have lost nothing of the log. It can be repeated.
	Trust bool `json:"trust,omitempty"`
	// RaiseVersion ends an upgrade without the processes that are down. It can be repeated.
	RaiseVersion bool `json:"raise_version,omitempty"`
	// SnapshotArchive is for Client.SnapshotArchive.
	SnapshotArchive *uint64 `json:"snapshot_archive,omitempty"`
	// ResumeIngestion ends the pause that follows a restore to an earlier point. It can be repeated.
	ResumeIngestion bool `json:"resume_ingestion,omitempty"`
	// RemoveMember and AddMember change the catalog's members. Such an order can be repeated.
	RemoveMember loop.Addr `json:"remove_member,omitempty"`
	AddMember    loop.Addr `json:"add_member,omitempty"`
}

// An Import is an order that stops lookups while an empty index is filled from another indexer, or says that this is Done.
type Import struct {
	// Source names that indexer, and has no white space.
	Source string
	Done   bool
}
