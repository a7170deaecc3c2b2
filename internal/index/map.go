package index

import (
	"fmt"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A GroupID numbers a group, from 1.
type GroupID uint32

// A Node is one read-side process.
type Node struct {
	Name string `json:"name"`
	Zone string `json:"zone,omitempty"`
	// Mesh is the host:port on which other processes of the cluster reach it.
	Mesh string `json:"mesh"`
	// URL is where readers reach it.
	URL string `json:"url"`
}

// A Group is the replicas of some shards.
type Group struct {
	ID    GroupID `json:"id"`
	Nodes []Node  `json:"nodes"`
	// Leavers have no vote, and readers are not sent to them.
	Leavers []Leaver `json:"leavers,omitempty"`
}

// A Leaver has lost its place in a group, and keeps the group's shards up to date until the node in that place has them all.
type Leaver struct {
	Node
	// Place is an index in the group's Nodes.
	Place int `json:"place"`
}

// Majority returns how many of the group's nodes are more than half.
func (g Group) Majority() int { return len(g.Nodes)/2 + 1 }

// A Shard is a span of slots and the group that answers for it.
type Shard struct {
	Span
	Owner GroupID `json:"owner"`
	// MoveTarget is the group that is copying the shard to take it over, or 0.
	MoveTarget GroupID `json:"heir,omitempty"`
	// FormerOwner goes on following the shard until its hand-over is published, so that it can take it back. Otherwise it is 0.
	FormerOwner GroupID `json:"former_owner,omitempty"`
}

// A Name is what readers know an index by. At first it is the ID of its cluster.
type Name uint64

// A Map says which nodes hold which keys. It is never changed once shared.
type Map struct {
	// Version counts the cluster's maps, from 1.
	Version uint64  `json:"version"`
	Format  Format  `json:"format"`
	Groups  []Group `json:"groups"` // by rising ID
	Shards  []Shard `json:"shards"` // in order, covering every slot once
	// OHTTP is here because every node and front follows the map.
	OHTTP OHTTPKeys `json:"ohttp,omitzero"`
	// Readers is here for the same reason, and so that no server has the index's data without the list of who may read it.
	Readers Readers `json:"-"`
	// Name is 0, unless the cluster has taken over the name of an earlier one. It is the same in all of a cluster's maps.
	Name Name `json:"-"`
}

// KeyIDs changes whenever a map changes the keys of Oblivious HTTP, or who may read. A server must not go on with a map whose KeyIDs are old.
func (m *Map) KeyIDs() string {
	if m.Readers.IsZero() {
		return m.OHTTP.IDs()
	}
	return fmt.Sprintf("%s, narrowed at %d, %d readers, only those: %t", m.OHTTP.IDs(), m.Readers.NarrowedAt, len(m.Readers.Keys), m.Readers.KeysOnly)
}

// Overlapping returns the shards that hold a part of s.
func (m *Map) Overlapping(s Span) []Shard {
	from := sort.Search(len(m.Shards), func(i int) bool { return m.Shards[i].Last >= s.First })
	to := from + 1
	for m.Shards[to-1].Last < s.Last {
		to++
	}
	return m.Shards[from:to]
}

// Group returns the group with the given ID, or a group without nodes.
func (m *Map) Group(id GroupID) Group {
	i := sort.Search(len(m.Groups), func(i int) bool { return m.Groups[i].ID >= id })
	if i == len(m.Groups) || m.Groups[i].ID != id {
		return Group{}
	}
	return m.Groups[i]
}

// GroupOf returns the group of the named node, or 0.
func (m *Map) GroupOf(name string) GroupID {
	for _, g := range m.Groups {
		if slices.ContainsFunc(g.Nodes, func(n Node) bool { return n.Name == name }) {
			return g.ID
		}
	}
	return 0
}

// GivesUpShards reports whether any shard is moving away from a group, or has yet to be deleted there.
func (m *Map) GivesUpShards(id GroupID) bool {
	return id != 0 && slices.ContainsFunc(m.Shards, func(s Shard) bool { return s.Owner == id && s.MoveTarget != 0 || s.FormerOwner == id })
}

// Owns reports whether a group owns any slot. A new one owns none until it has copied its share.
func (m *Map) Owns(id GroupID) bool {
	return slices.ContainsFunc(m.Shards, func(s Shard) bool { return s.Owner == id })
}

// Duties returns the slots that a group owns, and those that it must hold: also as their move target or former owner.
func (m *Map) Duties(id GroupID) (owned, wanted Spans) {
	if id == 0 {
		return nil, nil
	}
	for _, s := range m.Shards {
		if s.Owner == id {
			owned = append(owned, s.Span)
		} else if s.MoveTarget == id || s.FormerOwner == id {
			wanted = append(wanted, s.Span)
		}
	}
	return owned.With(), wanted.With(owned...)
}

// DutiesOf is Duties for the named node. A leaver owns nothing, and goes on holding what its group holds.
func (m *Map) DutiesOf(name string) (owned, wanted Spans) {
	for _, g := range m.Groups {
		if slices.ContainsFunc(g.Leavers, func(l Leaver) bool { return l.Name == name }) {
			_, wanted = m.Duties(g.ID)
			return nil, wanted
		}
	}
	return m.Duties(m.GroupOf(name))
}

// append puts the number of leavers above the ID's 32 bits.
func (g Group) append(dst []byte) []byte {
	dst = codec.AppendList(codec.AppendUint(dst, uint64(len(g.Leavers))<<32|uint64(g.ID)), g.Nodes, Node.Append)
	for _, l := range g.Leavers {
		dst = codec.AppendUint(l.Append(dst), uint64(l.Place))
	}
	return dst
}

func readGroup(r *codec.Reader) Group {
	head := r.Uint64()
	g := Group{ID: GroupID(head), Nodes: codec.List(r, ReadNode)}
	places := uint64(len(g.Nodes))
	for range min(head>>32, places) {
		node, place := ReadNode(r), r.Uint64()
		if place >= places {
			r.Fail()
		}
		g.Leavers = append(g.Leavers, Leaver{node, int(place)})
	}
	if head>>32 > places {
		r.Fail()
	}
	return g
}

// Append encodes n.
func (n Node) Append(dst []byte) []byte {
	for _, field := range [...]string{n.Name, n.Zone, n.Mesh, n.URL} {
		dst = codec.AppendBytes(dst, field)
	}
	return dst
}

// ReadNode decodes a Node.
func ReadNode(r *codec.Reader) Node { return Node{r.Text(), r.Text(), r.Text(), r.Text()} }

// withKeys starts a map that lists Oblivious HTTP keys. Any other starts with its version, which is never 0.
const withKeys = 0

// withName stands in place of the format in a map that has a Name. The name and the format follow it.
const withName = "named"

// withReaders does the same in a map that has Readers, after any name.
const withReaders = "readers"

// Append encodes m.
func (m *Map) Append(dst []byte) []byte {
	if len(m.OHTTP.Keys) > 0 {
		dst = m.OHTTP.append(append(dst, withKeys))
	}
	if dst = codec.AppendUint(dst, m.Version); m.Name != 0 {
		dst = codec.AppendUint(codec.AppendBytes(dst, withName), m.Name)
	}
	if !m.Readers.IsZero() {
		dst = m.Readers.Append(codec.AppendBytes(dst, withReaders))
	}
	dst = codec.AppendBytes(dst, m.Format)
	dst = codec.AppendList(dst, m.Groups, Group.append)
	return codec.AppendList(dst, m.Shards, func(s Shard, dst []byte) []byte {
		return codec.AppendUint(codec.AppendUint(s.Append(dst), s.Owner), uint64(s.FormerOwner)<<32|uint64(s.MoveTarget))
	})
}

// ReadMap decodes a Map, and fails the reader unless it is Valid.
func ReadMap(r *codec.Reader) *Map {
	var keys OHTTPKeys
	version := r.Uint64()
	if version == withKeys {
		keys, version = readOHTTPKeys(r), r.Uint64()
	}
	var name Name
	format := r.Text()
	if format == withName {
		name, format = codec.Uint[Name](r), r.Text()
	}
	var readers Readers
	if format == withReaders {
		readers, format = ReadReaders(r), r.Text()
	}
	m := &Map{
		Readers: readers,
		Name:    name,
		Version: version,
		OHTTP:   keys,
		Format:  Format(format),
		Groups:  codec.List(r, readGroup),
		Shards: codec.List(r, func(r *codec.Reader) Shard {
			span, owner, others := ReadSpan(r), codec.Uint[GroupID](r), r.Uint64()
			return Shard{Span: span, Owner: owner, MoveTarget: GroupID(others), FormerOwner: GroupID(others >> 32)}
		}),
	}
	if !m.Valid() {
		r.Fail()
	}
	return m
}

// Valid reports whether every slot has exactly one owner, with nodes.
func (m *Map) Valid() bool {
	next := 0
	for _, s := range m.Shards {
		if int(s.First) != next || s.Last < s.First || len(m.Group(s.Owner).Nodes) == 0 {
			return false
		}
		next = int(s.Last) + 1
	}
	return next == Slots
}

// ReadOptionalMap decodes a flag, and then a map if the flag is set.
func ReadOptionalMap(r *codec.Reader) *Map {
	if r.Bool() {
		return ReadMap(r)
	}
	return nil
}
