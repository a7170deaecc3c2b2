package replication

import (
	"hash/fnv"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A FrontReport is a front's Report. The leader replies with notices, but never
// gives a front a group or a lease, and never waits for one.
type FrontReport struct {
	Report
	State FrontState
	// Unreached has the groups for which its lookups have failed, and whose nodes have answered no probe for a lease since.
	Unreached []index.GroupID
	// Reached has those of FrontList.Doubted that have answered a probe within a lease.
	Reached []index.GroupID
}

// A FrontState says whether a front wants readers.
type FrontState string

// Only a front that is serving is listed.
const (
	FrontCatchingUp FrontState = "catching up"
	FrontServing    FrontState = "serving"
	FrontCutOff     FrontState = "cut off"
	FrontStopping   FrontState = "stopping"
	// FrontExporting is an exporter, which follows the log as a front does. It is sent only from cluster version 7 on.
	FrontExporting FrontState = "exporting"
)

func (m FrontReport) append(dst []byte) []byte {
	dst = codec.AppendBytes(m.appendFields(append(dst, kindFrontReport)), m.State)
	return codec.AppendUints(codec.AppendUints(dst, m.Unreached), m.Reached)
}

func readFrontReport(r *codec.Reader) Message {
	return FrontReport{readReport(r).(Report), FrontState(r.Text()), readGroups(r), readGroups(r)}
}

func readGroups(r *codec.Reader) []index.GroupID { return codec.List(r, codec.Uint[index.GroupID]) }

// A FrontList names the fronts that are serving, by name. The leader sends it to
// everyone when it changes, and in reply to a report that has another list's digest.
type FrontList struct {
	Cluster ClusterID
	Fronts  []index.Node
	// Known has the URLs of fronts, spares and replaced nodes, also of those that have stopped.
	Known []string
	// Down has the groups of which no node answers, as far as the leader knows.
	Down []index.GroupID
	// Doubted has the other groups that some front cannot reach. Every front probes them.
	Doubted []index.GroupID
	// Moved has the nodes whose addresses the published shard map lacks, or lacked a moment ago. A round may wait for long.
	Moved []index.Node
}

// A FrontsDigest tells lists of fronts apart. That of the empty list is 0.
type FrontsDigest uint64

// Digest returns the digest of the list's fronts.
func (m FrontList) Digest() FrontsDigest {
	if len(m.Fronts)+len(m.Known)+len(m.Down)+len(m.Doubted)+len(m.Moved) == 0 {
		return 0
	}
	sum := fnv.New64a()
	sum.Write(m.appendLists(nil))
	return FrontsDigest(sum.Sum64())
}

func (m FrontList) append(dst []byte) []byte {
	return m.appendLists(codec.AppendUint(append(dst, kindFrontList), m.Cluster))
}

func (m FrontList) appendLists(dst []byte) []byte {
	dst = codec.AppendTexts(codec.AppendList(dst, m.Fronts, index.Node.Append), m.Known)
	return codec.AppendList(codec.AppendUints(codec.AppendUints(dst, m.Down), m.Doubted), m.Moved, index.Node.Append)
}

func readFrontList(r *codec.Reader) Message {
	return FrontList{codec.Uint[ClusterID](r), codec.List(r, index.ReadNode), codec.List(r, (*codec.Reader).Text), readGroups(r), readGroups(r), codec.List(r, index.ReadNode)}
}

// A ReadyProbe comes from a front, or from a spare. A node of its cluster that
// answers for its shards sends it back with Reply set, and the version of its shard map.
type ReadyProbe struct {
	Cluster    ClusterID
	Reply      bool
	MapVersion uint64
	// KeyIDs has a byte for each of that map's keys of Oblivious HTTP.
	KeyIDs string
	// Sent is the prober's clock, which the reply echoes.
	Sent time.Duration
	// Group is that of the node which replies. Its address may be one that a node of another group has had.
	Group index.GroupID
}

func (m ReadyProbe) append(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendUint(append(dst, kindReadyProbe), m.Cluster), m.Reply)
	dst = codec.AppendUint(codec.AppendBytes(codec.AppendUint(dst, m.MapVersion), m.KeyIDs), uint64(m.Sent))
	return codec.AppendUint(dst, m.Group)
}

func readReadyProbe(r *codec.Reader) Message {
	return ReadyProbe{codec.Uint[ClusterID](r), r.Bool(), codec.Uint[uint64](r), r.Text(), time.Duration(r.Uint64()), codec.Uint[index.GroupID](r)}
}
