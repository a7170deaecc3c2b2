package catalog

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var givenKey = []byte{table.CatalogSpace, 'G'}

// An orderID names an order by the leader that noted it, and by how many that one had noted by then.
type orderID struct {
	Epoch replication.Epoch
	Count uint64
}

func (id orderID) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, id.Epoch), id.Count)
}

func readOrderID(r *codec.Reader) orderID {
	return orderID{codec.Uint[replication.Epoch](r), r.Uint64()}
}

// givenOrders has the last order of each leader that noted any, through all restores. Two histories that part, in a
// drill or a rollback, reuse positions, but go on under different leaders. So this tells whether one has the other's orders.
type givenOrders []orderID

func (g givenOrders) encode() []byte { return codec.AppendList(nil, g, orderID.append) }

func readGivenOrders(r *codec.Reader) givenOrders { return codec.List(r, readOrderID) }

// with returns a copy that has one more order.
func (g givenOrders) with(id orderID) givenOrders {
	return append(slices.DeleteFunc(slices.Clone(g), func(o orderID) bool { return o.Epoch == id.Epoch }), id)
}

func (g givenOrders) hasAll(other givenOrders) bool {
	counts := map[replication.Epoch]uint64{}
	for _, id := range g {
		counts[id.Epoch] = id.Count
	}
	return !slices.ContainsFunc(other, func(id orderID) bool { return counts[id.Epoch] < id.Count })
}
