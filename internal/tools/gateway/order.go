package gateway

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/client"
)

// A rank is a provider's place in one answer: by its best address, and among equals by chance.
// Clients take the first few providers, so a fixed order would send them all to the same ones.
type rank uint64

// rankOf takes a seed that is new for each answer.
func rankOf(seed maphash.Seed, id peer.ID, best reach) rank {
	return rank(best)<<56 | rank(maphash.Comparable(seed, id)>>8)
}

func orderPeers(peers []peerRecord) {
	if len(peers) < 2 {
		return
	}
	seed := maphash.MakeSeed()
	for i, p := range peers {
		best := nowhere
		for _, a := range p.addrs {
			best = min(best, a.reach)
		}
		peers[i].rank = rankOf(seed, p.id, best)
	}
	slices.SortFunc(peers, func(a, b peerRecord) int { return cmp.Compare(a.rank, b.rank) })
}

// orderRecords returns the records provider by provider. Each provider's keep their order.
func orderRecords(records []client.Record) []*client.Record {
	best := map[peer.ID]reach{}
	for _, r := range records {
		reach, known := best[r.Provider]
		if !known {
			reach = nowhere
		}
		for i := 0; i < len(r.Addrs) && reach > public; i++ {
			reach = min(reach, addrOf(r.Addrs[i]).reach)
		}
		best[r.Provider] = reach
	}
	type ranked struct {
		rank  rank
		place int
	}
	seed, order := maphash.MakeSeed(), make([]ranked, len(records))
	for i, r := range records {
		order[i] = ranked{rankOf(seed, r.Provider, best[r.Provider]), i}
	}
	slices.SortFunc(order, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.place, b.place)) })
	ordered := make([]*client.Record, len(records))
	for i, o := range order {
		ordered[i] = &records[o.place]
	}
	return ordered
}
