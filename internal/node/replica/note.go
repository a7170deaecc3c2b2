package replica

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// noteVersion is a note's first byte. Version 1 ends before Surplus.
const noteVersion = 2

// A note describes a store's contents: whose they are, and as of which position and map. It is saved atomically with them.
type note struct {
	// Name is the node's. The contents are right only for the groups that it has been in.
	Name    string
	Cluster replication.ClusterID
	Mark    replication.Mark
	// Newest is the newest generation born by Mark.
	Newest index.Generation
	// CopyingRecords is set while the records are only partly copied from another node.
	CopyingRecords bool
	// ExactFrom is the newest position that a page of records was read at. The
	// records are a mix of positions until the log has been replayed that far.
	ExactFrom index.Position
	duties
	// Surplus is the slots that a shard map has taken away, and that are still to be dropped.
	Surplus index.Spans
}

// duties are a node's part in one shard map.
type duties struct {
	Map   *index.Map
	Group index.GroupID
	// Held is the wanted slots of which the node has every entry.
	Held index.Spans
	// owned and wanted follow from Map.
	owned, wanted index.Spans
	// encodedMap spares each write to the store the encoding of every node's name and addresses.
	encodedMap []byte
}

// under returns the named node's duties once next replaces the map.
func (d duties) under(next *index.Map, name string) duties {
	d.Map, d.Group, d.encodedMap = next, next.GroupOf(name), next.Append(nil)
	d.owned, d.wanted = next.DutiesOf(name)
	d.Held = d.Held.Within(d.wanted)
	return d
}

// after returns the named node's duties once it has followed the log through c.
func (d duties) after(c *index.Change, name string) duties {
	if c.Map == nil {
		return d
	}
	d = d.under(c.Map, name)
	if c.Map.Version == 1 { // no entry comes before the first map
		d.Held = d.wanted
	}
	return d
}

// same reports whether two maps give the node the same slots and the same peers.
func (d duties) same(other duties) bool {
	if d.Map == nil || other.Map == nil {
		return d.Map == other.Map
	}
	return slices.Equal(d.owned, other.owned) && slices.Equal(d.wanted, other.wanted) &&
		slices.Equal(d.Map.Group(d.Group).Nodes, other.Map.Group(other.Group).Nodes)
}

// missing returns the slots to copy. A node that is leaving its group only keeps what it has.
func (d duties) missing() index.Spans {
	if d.Group == 0 {
		return nil
	}
	return d.wanted.Without(d.Held)
}

// exact reports whether the records are those of the note's position.
func (n *note) exact() bool {
	return n.Map != nil && !n.CopyingRecords && n.Mark.Position >= n.ExactFrom
}

func (n *note) state() store.State {
	buf := codec.AppendUint(codec.AppendBytes([]byte{noteVersion}, n.Name), n.Cluster)
	buf = codec.AppendUint(codec.AppendUint(buf, n.Mark.Epoch), n.Newest)
	buf = codec.AppendUint(codec.AppendBool(buf, n.CopyingRecords), n.ExactFrom)
	buf = append(codec.AppendBool(buf, n.Map != nil), n.encodedMap...)
	buf = n.Surplus.Append(n.Held.Append(codec.AppendUint(buf, n.Group)))
	return store.State{Position: n.Mark.Position, Note: buf}
}

func decodeNote(s store.State) (note, error) {
	if len(s.Note) == 0 {
		return note{}, nil
	}
	if s.Note[0] == 0 || s.Note[0] > noteVersion {
		return note{}, fmt.Errorf("the store's note has version %d, and this program reads up to %d", s.Note[0], noteVersion)
	}
	r := codec.NewReader(s.Note[1:])
	n := note{
		Name:           r.Text(),
		Cluster:        codec.Uint[replication.ClusterID](r),
		Mark:           replication.Mark{Position: s.Position, Epoch: codec.Uint[replication.Epoch](r)},
		Newest:         codec.Uint[index.Generation](r),
		CopyingRecords: r.Bool(),
		ExactFrom:      codec.Uint[index.Position](r),
		duties:         duties{Map: index.ReadOptionalMap(r), Group: codec.Uint[index.GroupID](r), Held: index.ReadSpans(r)},
	}
	if s.Note[0] > 1 {
		n.Surplus = index.ReadSpans(r)
	}
	if err := r.Close(); err != nil {
		return note{}, fmt.Errorf("read the store's note: %w", err)
	}
	if n.Map != nil {
		n.owned, n.wanted = n.Map.DutiesOf(n.Name)
		n.encodedMap = n.Map.Append(nil)
	}
	return n, nil
}
