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
}

func (m Fetch) append(dst []byte) []byte {
	dst = m.After.Append(codec.AppendUint(append(dst, kindFetch), m.Cluster))
	return m.Slots.Append(codec.AppendUint(dst, m.Until))
}

func readFetch(r *codec.Reader) Message {
	return Fetch{codec.Uint[ClusterID](r), ReadMark(r), codec.Uint[index.Position](r), index.ReadSpans(r)}
}

// A Feed is every change past After and up to Through, with only the entries in
// the slots asked for. A change of the shard map ends it, since that changes the slots.
type Feed struct {
	Cluster ClusterID
	After   index.Position
	Through Mark
	Changes []index.Change
}

func (m Feed) append(dst []byte) []byte {
	size := 0
	for i := range m.Changes {
		size += m.Changes[i].Size()
	}
	dst = codec.AppendUint(codec.AppendUint(append(slices.Grow(dst, size), kindFeed), m.Cluster), m.After)
	return codec.AppendList(m.Through.Append(dst), m.Changes, index.Change.Append)
}

func readFeed(r *codec.Reader) Message {
	return Feed{codec.Uint[ClusterID](r), codec.Uint[index.Position](r), ReadMark(r), codec.List(r, index.ReadChange)}
}

// Trimmed says that the log no longer reaches back to After. The node has to copy from the nodes in Map.
type Trimmed struct {
	Cluster ClusterID
	After   index.Position
	// Oldest is the oldest position that a fetch can follow.
	Oldest index.Position
	Map    *index.Map
}

func (m Trimmed) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(append(dst, kindTrimmed), m.Cluster), m.After)
	return m.Map.Append(codec.AppendUint(dst, m.Oldest))
}

func readTrimmed(r *codec.Reader) Message {
	return Trimmed{codec.Uint[ClusterID](r), codec.Uint[index.Position](r), codec.Uint[index.Position](r), index.ReadMap(r)}
}
