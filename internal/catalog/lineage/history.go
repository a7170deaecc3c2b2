package lineage

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var commandsKey = []byte{table.CatalogSpace, 'G'}

// A commandID names a command by the leader that noted it, and by how many that one had noted by then.
type commandID struct {
	Epoch replication.Epoch
	Count uint64
}

func (id commandID) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, id.Epoch), id.Count)
}

func readCommandID(r *codec.Reader) commandID {
	return commandID{codec.Uint[replication.Epoch](r), r.Uint64()}
}

// commandHistory has the last command of each leader that noted any, through all restores. Two histories that part, in a
// drill or a rollback, reuse positions, but go on under different leaders. So this tells whether one has the other's commands.
type commandHistory []commandID

func (g commandHistory) encode() []byte { return codec.AppendList(nil, g, commandID.append) }

func readCommandHistory(r *codec.Reader) commandHistory { return codec.List(r, readCommandID) }

// with returns a copy that has one more command.
func (g commandHistory) with(id commandID) commandHistory {
	return append(slices.DeleteFunc(slices.Clone(g), func(o commandID) bool { return o.Epoch == id.Epoch }), id)
}

func (g commandHistory) hasAll(other commandHistory) bool {
	counts := map[replication.Epoch]uint64{}
	for _, id := range g {
		counts[id.Epoch] = id.Count
	}
	return !slices.ContainsFunc(other, func(id commandID) bool { return counts[id.Epoch] < id.Count })
}
