package repair

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A Source has pages of the index, such as another node. It keeps nothing between requests, and must not block. Its reply,
// a page or a Decline, is later given to Repairer.OnReply. A source that sends none is passed over after a while.
type Source interface {
	AskRecords(replication.RecordsRequest)
	AskEntries(replication.EntriesRequest)
}

// Sources says whom to ask. Those of each list are tried in turn.
type Sources interface {
	// Records returns sources of the provider and context records of a cluster that has a shard map.
	Records(m *index.Map) []Source
	// Entries returns sources of the first slots of a span, under a shard map. The newest that the node knows of may have newer addresses.
	Entries(span index.Span, m, newest *index.Map) []Source
}

// Peers is the other nodes of the cluster, as Sources.
type Peers struct {
	Network loop.Network
	// Self is the name of the node that asks.
	Self string
	// Outside, unless it is nil, lists further nodes that have slots, such as a move's target or a node that has left their group.
	Outside func() []replication.OutsideCopy
}

// Records lists every node, since each has every record. The node's own group goes first. The rest are in
// an order that follows from its name, or all the new nodes of a growing cluster would ask the same few.
func (p Peers) Records(m *index.Map) []Source {
	var all []index.Node
	for _, g := range m.Groups {
		all = append(all, g.Nodes...)
		for _, leaver := range g.Leavers { // It may be the last node that is whole.
			all = append(all, leaver.Node)
		}
	}
	order := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(p.Self))), 0))
	order.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return append(p.others(slices.Concat(m.Group(m.GroupOf(p.Self)).Nodes, all)), p.outside(index.Everything)...)
}

// Entries lists the owners and the nodes that are leaving their group, at their newest
// addresses. The publication of a new address may be waiting for this very copy. Any outside copies follow.
func (p Peers) Entries(span index.Span, m, newest *index.Map) []Source {
	group := m.Group(m.Overlapping(span)[0].Owner)
	nodes := slices.Clone(group.Nodes)
	for _, leaver := range group.Leavers {
		nodes = append(nodes, leaver.Node)
	}
	for _, moved := range newest.Group(group.ID).Nodes {
		if i := slices.IndexFunc(nodes, func(n index.Node) bool { return n.Name == moved.Name }); i >= 0 {
			nodes[i] = moved
		}
	}
	return append(p.others(nodes), p.outside(index.Span{First: span.First, Last: span.First})...)
}

// outside returns the outside copies that have a part of a span.
func (p Peers) outside(span index.Span) (sources []Source) {
	if p.Outside == nil {
		return nil
	}
	for _, c := range p.Outside() {
		if len(c.Slots.Within(index.Spans{span})) > 0 {
			sources = append(sources, peer{p.Network, c.Mesh})
		}
	}
	return sources
}

func (p Peers) others(nodes []index.Node) []Source {
	sources := make([]Source, 0, len(nodes))
	for _, n := range nodes {
		if n.Name != p.Self {
			sources = append(sources, peer{p.Network, loop.Addr(n.Mesh)})
		}
	}
	return sources
}

type peer struct {
	network loop.Network
	addr    loop.Addr
}

// AddrOf returns the address of a source that is a node, or "". Its pages come on loop.Bulk.
func AddrOf(s Source) loop.Addr {
	p, _ := s.(peer)
	return p.addr
}

func (p peer) AskRecords(m replication.RecordsRequest) {
	replication.Send(p.network, p.addr, loop.Bulk, m)
}

func (p peer) AskEntries(m replication.EntriesRequest) {
	replication.Send(p.network, p.addr, loop.Bulk, m)
}
