package replication

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Fetch asks any catalog member for a node's slice of the log. The member
// replies once it has applied Until.
type Fetch struct {
	Cluster ClusterID
	After   Mark
	Until   index.Position
	// Slots are those that the node wants by the shard map in force at After.
	Slots index.Spans
	// UntilDigest is the leader's. A member whose own differs does not reply.
	UntilDigest Digest
	// Survey asks for no feed, but for a Reach at once. Only Cluster and After count.
	Survey bool
}

func (m Fetch) append(dst []byte) []byte {
	dst = m.After.Append(codec.AppendUint(append(dst, kindFetch), m.Cluster))
	return codec.AppendBool(codec.AppendUint(m.Slots.Append(codec.AppendUint(dst, m.Until)), m.UntilDigest), m.Survey)
}

func readFetch(r *codec.Reader) Message {
	return Fetch{codec.Uint[ClusterID](r), ReadMark(r), codec.Uint[index.Position](r), index.ReadSpans(r), codec.Uint[Digest](r), r.Bool()}
}

// A Feed is every change past After and up to Through, with only the entries in
// the slots asked for. A change of the shard map ends it, since that changes the slots.
// So does the end of an epoch, so that a node knows the mark of every position in it.
type Feed struct {
	Cluster ClusterID
	After   index.Position
	Through Mark
	Changes []index.Change
	// AfterDigest and ThroughDigest are the member's, at the two ends.
	AfterDigest, ThroughDigest Digest
}

func (m Feed) append(dst []byte) []byte { return m.appendFields(append(dst, kindFeed)) }

func (m Feed) appendFields(dst []byte) []byte {
	size := 0
	for i := range m.Changes {
		size += m.Changes[i].Size()
	}
	dst = codec.AppendUint(codec.AppendUint(slices.Grow(dst, size), m.Cluster), m.After)
	dst = codec.AppendList(m.Through.Append(dst), m.Changes, index.Change.Append)
	return codec.AppendUint(codec.AppendUint(dst, m.AfterDigest), m.ThroughDigest)
}

func readFeed(r *codec.Reader) Message {
	return Feed{
		codec.Uint[ClusterID](r), codec.Uint[index.Position](r), ReadMark(r), codec.List(r, index.ReadChange),
		codec.Uint[Digest](r), codec.Uint[Digest](r),
	}
}

// A CutFeed is a Feed that leaves out some slots, and says which. A node that wants them by now must not take it.
type CutFeed struct {
	Omitted index.Spans
	Feed
}

func (m CutFeed) append(dst []byte) []byte {
	return m.appendFields(m.Omitted.Append(append(dst, kindCutFeed)))
}

func readCutFeed(r *codec.Reader) Message { return CutFeed{index.ReadSpans(r), readFeed(r).(Feed)} }

// Trimmed says that a member's log no longer reaches back to After.
type Trimmed struct {
	Cluster ClusterID
	After   index.Position
}

func (m Trimmed) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(dst, kindTrimmed), m.Cluster), m.After)
}

func readTrimmed(r *codec.Reader) Message {
	return Trimmed{codec.Uint[ClusterID](r), codec.Uint[index.Position](r)}
}

// A Reach answers a fetch that is a Survey. If no member Feeds, the node has to copy from the nodes in Map.
type Reach struct {
	Cluster ClusterID
	After   index.Position
	Feeds   bool
	// Oldest is the oldest position that a fetch can follow, but for what a member still has in memory.
	Oldest index.Position
	Map    *index.Map
	// First is the first shard map, if the member Feeds from position 0. The log alone fills only the slots that this gives a node.
	First *index.Map
}

func (m Reach) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(append(dst, kindReach), m.Cluster), m.After)
	dst = m.Map.Append(codec.AppendUint(codec.AppendBool(dst, m.Feeds), m.Oldest))
	if dst = codec.AppendBool(dst, m.First != nil); m.First != nil {
		dst = m.First.Append(dst)
	}
	return dst
}

func readReach(r *codec.Reader) Message {
	return Reach{codec.Uint[ClusterID](r), codec.Uint[index.Position](r), r.Bool(), codec.Uint[index.Position](r), index.ReadMap(r), index.ReadOptionalMap(r)}
}
