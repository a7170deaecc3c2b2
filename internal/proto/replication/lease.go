package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// A LeaseRequest is what a report asks of the leader.
type LeaseRequest uint8

const (
	// RequestNothing only tells the node's position.
	RequestNothing LeaseRequest = iota
	// RequestNotice asks for a Notice in reply.
	RequestNotice
	// RequestLease asks for a Notice that grants a lease.
	RequestLease
	// RequestRelease hands back every lease of this incarnation, and is its last report.
	RequestRelease
)

// A PrepareID names one request of a leader's that the nodes prepare for a publication. It is random.
type PrepareID uint64

// A Report tells the leader what a node has on disk.
type Report struct {
	Node        index.Node
	Cluster     ClusterID
	Incarnation Incarnation
	// Serial rises within an incarnation.
	Serial       uint64
	LeaseRequest LeaseRequest
	// Sent is the node's clock. A grant echoes it.
	Sent    time.Duration
	Durable Mark
	// Prepare is the last that the node has heard of. Its lookups doubt all that this would publish.
	Prepare PrepareID
	// Leased is set if the node has a lease now, so that nothing past Durable is published.
	Leased bool
	// Paced is set while the node holds back a flood of repeats for its merges, and they are getting on.
	Paced bool
	// MapVersion is the shard map in force at Durable. By that map, the node has
	// on disk every entry of the shards that its group owns (HoldsOwned), and of
	// those that are moving to it as well (HoldsAll).
	MapVersion           uint64
	HoldsOwned, HoldsAll bool
	// Entries, DiskBytes and Trouble are for operators.
	Entries, DiskBytes uint64
	Trouble            string
	// Fronts is the digest of the list of fronts that the node has.
	Fronts FrontsDigest
	// Digest is that of the outcomes through Durable.
	Digest Digest
	// WriteTime is how long the node usually takes to write a round to its log, or 0 if it cannot say.
	WriteTime time.Duration
	// Lookups were answered since the last report, and SlowLookups of them took long enough to worry readers.
	Lookups, SlowLookups uint64
	HostLocks            HostLocks
	Vitals               Vitals
	// Full is set while the node lives on its disk's reserve, which must last through the shard maps that relieve it.
	Full bool
	// Backlog is the most unpublished bytes that a small disk's reserve could take, or 0 if it could take any.
	Backlog uint64
	// Spare is by how many bytes the store may grow before its disk is short of room.
	// Overrides counts the records that its merges have yet to copy to their entries.
	Spare, Overrides uint64
	// Published is the newest position that the node knows to be published.
	Published index.Position
	// Prepared is the newest position that can have been published on the word of this node. A process that has not been told gives Durable.
	Prepared index.Position
	Panel    PanelReport
	// Whole is every slot of which the node has all entries on disk, whether or not its map gives it that slot.
	Whole index.Spans
	// NoRoom is set while the node lacks the disk space for a write, and WritesFail while its disk refuses writes for any other reason.
	NoRoom, WritesFail bool
	// LogFull is set while lack of space keeps the node from following the log, even if it still has its reserve.
	LogFull bool
	// StoreID is drawn whenever the node starts with empty data.
	StoreID uint64
	ReportExtension
}

func (m Report) append(dst []byte) []byte { return m.appendFields(append(dst, kindReport)) }

func (m Report) appendFields(dst []byte) []byte {
	dst = m.Node.Append(dst)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.Cluster), m.Incarnation), m.Serial)
	dst = m.Durable.Append(codec.AppendUint(codec.AppendUint(dst, m.LeaseRequest), uint64(m.Sent)))
	dst = codec.AppendBool(codec.AppendBool(codec.AppendUint(dst, m.Prepare), m.Leased), m.Paced)
	dst = codec.AppendBool(codec.AppendBool(codec.AppendUint(dst, m.MapVersion), m.HoldsOwned), m.HoldsAll)
	dst = codec.AppendBytes(codec.AppendUint(codec.AppendUint(dst, m.Entries), m.DiskBytes), m.Trouble)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.Fronts), m.Digest), uint64(m.WriteTime))
	dst = codec.AppendUint(codec.AppendUint(dst, m.Lookups), m.SlowLookups)
	dst = m.HostLocks.Append(dst)
	dst = codec.AppendUint(codec.AppendBool(m.Vitals.append(dst), m.Full), m.Backlog)
	dst = codec.AppendUint(codec.AppendUint(dst, m.Spare), m.Overrides)
	dst = m.Panel.append(codec.AppendUint(codec.AppendUint(dst, m.Published), m.Prepared), m.extensionProto())
	dst = codec.AppendBool(codec.AppendBool(m.Whole.Append(dst), m.NoRoom), m.WritesFail)
	return codec.AppendUint(codec.AppendBool(dst, m.LogFull), m.StoreID)
}

func readReport(r *codec.Reader) Message {
	panel := new(panelpb.PanelReport)
	return Report{
		index.ReadNode(r), codec.Uint[ClusterID](r), codec.Uint[Incarnation](r), r.Uint64(),
		codec.Uint[LeaseRequest](r), time.Duration(r.Uint64()), ReadMark(r), codec.Uint[PrepareID](r), r.Bool(), r.Bool(),
		r.Uint64(), r.Bool(), r.Bool(), r.Uint64(), r.Uint64(), r.Text(), codec.Uint[FrontsDigest](r), codec.Uint[Digest](r), time.Duration(r.Uint64()),
		r.Uint64(), r.Uint64(), ReadHostLocks(r), readVitals(r),
		r.Bool(), r.Uint64(), r.Uint64(), r.Uint64(), codec.Uint[index.Position](r), codec.Uint[index.Position](r), panelReportOf(codec.Proto(r, panel)),
		index.ReadSpans(r), r.Bool(), r.Bool(), r.Bool(), r.Uint64(), reportExtensionOf(panel),
	}
}

// A LeaseDecision is the leader's answer to a report.
type LeaseDecision uint8

const (
	// NoDecision grants nothing.
	NoDecision LeaseDecision = iota
	// Granted lets the node answer until Lease after Sent.
	Granted
	// Enrolling says that a grant waits for a write to the catalog's log. Meanwhile the node can ask for read indexes.
	Enrolling
	// Lagging asks the node to hand back its lease, because it alone holds up publication.
	Lagging
	// Contradicted says that the node has followed another log. The notice's positions are left out.
	Contradicted
	// Disputed says that another node, or a worker, contradicts the log, so that this one may be in the past too. It must not answer.
	Disputed
)

// A Notice tells a node how far to follow the log. The leader sends one when a round opens,
// is prepared or is published, and in reply to a report that asks for one.
type Notice struct {
	Cluster ClusterID
	// Incarnation, Serial and Sent echo the report that LeaseDecision answers.
	Incarnation   Incarnation
	Serial        uint64
	Sent          time.Duration
	LeaseDecision LeaseDecision
	Published     index.Position
	// Target is the position that the leader means to publish next.
	Target       index.Position
	TargetDigest Digest
	// Prepared is the newest position that this leader may publish on the word of any process
	// of the node's name. Prepare, unless 0, asks the node to doubt everything up to there.
	Prepared index.Position
	Prepare  PrepareID
	// Authoritative is set in the reply of a leader that is confirmed, vouched for and open.
	// What the node told any leader before that report can publish nothing past Prepared.
	Authoritative bool
	// ShortGrace shortens a grant's grace from Lease to ShortGrace. Once the grace of all its grants is over, a node doubts
	// every change that it has on disk, so that a round need not wait for the rest of its lease if it has died.
	ShortGrace bool
	Panel      PanelNotice
	// Members and the rest are set only in a reply.
	Members []loop.Addr
	// MapVersion is that of the published shard map, and KeyIDs is as in a ReadyProbe.
	MapVersion uint64
	KeyIDs     string
	// Degraded is set while the node's group is.
	Degraded bool
	// OutsideCopies are further sources for a node that lacks slots of a degraded group.
	OutsideCopies []OutsideCopy
	// Indirect is set in any notice that comes through a follower.
	Indirect bool
	NoticeExtension
}

// Grace returns how long after Sent a grant lets the node go by Prepared.
func (m Notice) Grace() time.Duration {
	if m.ShortGrace {
		return ShortGrace
	}
	return Lease
}

func (m Notice) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(append(dst, kindNotice), m.Cluster), m.Incarnation), m.Serial)
	dst = codec.AppendUint(codec.AppendUint(dst, uint64(m.Sent)), m.LeaseDecision)
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.Published), m.Target), m.TargetDigest)
	dst = codec.AppendBool(codec.AppendUint(codec.AppendUint(dst, m.Prepared), m.Prepare), m.Authoritative)
	dst = loop.AppendAddrs(m.Panel.append(codec.AppendBool(dst, m.ShortGrace), m.extensionProto()), m.Members)
	dst = codec.AppendBool(codec.AppendBytes(codec.AppendUint(dst, m.MapVersion), m.KeyIDs), m.Degraded)
	return codec.AppendBool(codec.AppendList(dst, m.OutsideCopies, OutsideCopy.append), m.Indirect)
}

func readNotice(r *codec.Reader) Message {
	panel := new(panelpb.PanelNotice)
	return Notice{
		codec.Uint[ClusterID](r), codec.Uint[Incarnation](r), r.Uint64(), time.Duration(r.Uint64()), codec.Uint[LeaseDecision](r),
		codec.Uint[index.Position](r), codec.Uint[index.Position](r), codec.Uint[Digest](r),
		codec.Uint[index.Position](r), codec.Uint[PrepareID](r), r.Bool(), r.Bool(), panelNoticeOf(codec.Proto(r, panel)),
		codec.List(r, func(r *codec.Reader) loop.Addr { return loop.Addr(r.Text()) }), r.Uint64(), r.Text(), r.Bool(),
		codec.List(r, readOutsideCopy), r.Bool(), noticeExtensionOf(panel),
	}
}

// A Redirect is a follower's reply to what only the leader can answer. Leader is empty if it knows of none. A new leader sends one too.
type Redirect struct{ Leader loop.Addr }

func (m Redirect) append(dst []byte) []byte {
	return codec.AppendBytes(append(dst, kindRedirect), m.Leader)
}

func readRedirect(r *codec.Reader) Message { return Redirect{loop.Addr(r.Text())} }

// A ReadIndexRequest asks the leader for the published position. Its ID is random.
type ReadIndexRequest struct {
	ID uint64
	// WorkerOnly asks for just the WorkerUp of a reply, which need not wait until the position is known.
	WorkerOnly bool
}

func (m ReadIndexRequest) append(dst []byte) []byte {
	return codec.AppendBool(codec.AppendUint(append(dst, kindReadIndexRequest), m.ID), m.WorkerOnly)
}

func readReadIndexRequest(r *codec.Reader) Message { return ReadIndexRequest{r.Uint64(), r.Bool()} }

// A ReadIndexReply gives the position that was the published one at some instant after the request was first sent.
type ReadIndexReply struct {
	ID        uint64
	Cluster   ClusterID
	Published index.Position
	Digest    Digest
	// WorkerUp is set if the leader had lately heard from a worker that is not stopping, and knew of none that hangs.
	WorkerUp bool
}

func (m ReadIndexReply) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(append(dst, kindReadIndexReply), m.ID), m.Cluster)
	return codec.AppendBool(codec.AppendUint(codec.AppendUint(dst, m.Published), m.Digest), m.WorkerUp)
}

func readReadIndexReply(r *codec.Reader) Message {
	return ReadIndexReply{r.Uint64(), codec.Uint[ClusterID](r), codec.Uint[index.Position](r), codec.Uint[Digest](r), r.Bool()}
}
