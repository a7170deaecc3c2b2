// Package manifest is what a node saves with its store: which node and cluster it belongs to, and its position and shard map.
package manifest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// version is a manifest's first byte. Version 1 ends before Surplus, 2 before Followed, and 3 before Kept.
const version = 4

// A Manifest describes a store's contents: whose they are, and as of which position and map. It is saved atomically with them.
type Manifest struct {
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
	Assignment
	// Surplus is the slots that a shard map has taken away before they were whole, and that are still to be dropped.
	Surplus index.Spans
	// FollowedFrom is where a store that is filled from the archive began.
	FollowedFrom index.Position
}

// An Assignment is a node's part in one shard map.
type Assignment struct {
	Map   *index.Map
	Group index.GroupID
	// Held is the wanted slots of which the node has every entry.
	Held index.Spans
	// Kept is the slots that a map has taken away while they were held. The node keeps them up to date
	// until their owner has them, and holds them again if a later map gives them back first.
	Kept index.Spans
	// Followed is the other wanted slots of which it has every change past FollowedFrom. An archived page makes such a slot whole.
	Followed index.Spans
	// Owned and Wanted follow from Map.
	Owned, Wanted index.Spans
	// encodedMap spares each write to the store the encoding of every node's name and addresses.
	encodedMap []byte
}

// Under returns the named node's assignment once next replaces the map.
func (a Assignment) Under(next *index.Map, name string) Assignment {
	a.Map, a.Group, a.encodedMap = next, next.GroupOf(name), next.Append(nil)
	a.Owned, a.Wanted = next.DutiesOf(name)
	whole := a.Whole()
	a.Held, a.Kept, a.Followed = whole.Within(a.Wanted), whole.Without(a.Wanted), a.Followed.Within(a.Wanted)
	return a
}

// Whole returns the slots of which the node has every entry, wanted or not.
func (a Assignment) Whole() index.Spans { return a.Held.With(a.Kept...) }

// Maintained returns the slots whose changes go into the store.
func (a Assignment) Maintained() index.Spans { return a.Wanted.With(a.Kept...) }

// After returns the named node's assignment once it has followed the log through c.
func (a Assignment) After(c *index.Change, name string) Assignment {
	if c.Map == nil {
		return a
	}
	a = a.Under(c.Map, name)
	if c.Map.Version == 1 { // no entry comes before the first map
		a.Held = a.Wanted
	}
	return a
}

// Same reports whether two maps give the node the same slots and the same peers.
func (a Assignment) Same(other Assignment) bool {
	if a.Map == nil || other.Map == nil {
		return a.Map == other.Map
	}
	return slices.Equal(a.Owned, other.Owned) && slices.Equal(a.Wanted, other.Wanted) &&
		slices.Equal(a.Map.Group(a.Group).Nodes, other.Map.Group(other.Group).Nodes)
}

// Missing returns the slots to copy. A node that is leaving its group only keeps what it has.
func (a Assignment) Missing() index.Spans {
	if a.Group == 0 {
		return nil
	}
	return a.Wanted.Without(a.Held)
}

// Exact reports whether the records are those of the manifest's position.
func (m *Manifest) Exact() bool {
	return m.Map != nil && !m.CopyingRecords && m.Mark.Position >= m.ExactFrom
}

// Position returns how far the store has come. That position is published.
func (m *Manifest) Position() index.Position { return m.Mark.Position }

// State returns what to save with the store.
func (m *Manifest) State() store.State {
	buf := codec.AppendUint(codec.AppendBytes([]byte{version}, m.Name), m.Cluster)
	buf = codec.AppendUint(codec.AppendUint(buf, m.Mark.Epoch), m.Newest)
	buf = codec.AppendUint(codec.AppendBool(buf, m.CopyingRecords), m.ExactFrom)
	buf = append(codec.AppendBool(buf, m.Map != nil), m.encodedMap...)
	buf = m.Surplus.Append(m.Held.Append(codec.AppendUint(buf, m.Group)))
	buf = m.Kept.Append(codec.AppendUint(m.Followed.Append(buf), m.FollowedFrom))
	return store.State{Position: m.Mark.Position, Note: buf, Copying: !m.Exact() || len(m.Missing())+len(m.Followed) > 0}
}

// Decode undoes State. A new store has the zero Manifest.
func Decode(s store.State) (Manifest, error) {
	if len(s.Note) == 0 {
		return Manifest{}, nil
	}
	if s.Note[0] == 0 || s.Note[0] > version {
		return Manifest{}, fmt.Errorf("the store's note has version %d, and this program reads up to %d", s.Note[0], version)
	}
	r := codec.NewReader(s.Note[1:])
	m := Manifest{
		Name:           r.Text(),
		Cluster:        codec.Uint[replication.ClusterID](r),
		Mark:           replication.Mark{Position: s.Position, Epoch: codec.Uint[replication.Epoch](r)},
		Newest:         codec.Uint[index.Generation](r),
		CopyingRecords: r.Bool(),
		ExactFrom:      codec.Uint[index.Position](r),
		Assignment:     Assignment{Map: index.ReadOptionalMap(r), Group: codec.Uint[index.GroupID](r), Held: index.ReadSpans(r)},
	}
	if s.Note[0] > 1 {
		m.Surplus = index.ReadSpans(r)
	}
	if s.Note[0] > 2 {
		m.Followed, m.FollowedFrom = index.ReadSpans(r), codec.Uint[index.Position](r)
	}
	if s.Note[0] > 3 {
		m.Kept = index.ReadSpans(r)
	}
	if err := r.Close(); err != nil {
		return Manifest{}, fmt.Errorf("read the store's note: %w", err)
	}
	if m.Map != nil {
		m.Owned, m.Wanted = m.Map.DutiesOf(m.Name)
		m.encodedMap = m.Map.Append(nil)
	}
	return m, nil
}

// FrontPrefix goes before a front's name in its files. No node's name has a space, so no
// shard map can assign a front anything, and a front's folder never opens as a node's or the reverse.
const FrontPrefix = "front "

// ForeignError returns the error for files that another process wrote.
func ForeignError(owner string) error {
	if name, isFront := strings.CutPrefix(owner, FrontPrefix); isFront {
		return fmt.Errorf("it belongs to front %q: run `hushdex front` with that --name, or use another --dir", name)
	}
	return fmt.Errorf("it belongs to node %q: run `hushdex node` with that --name, or use another --dir", owner)
}
