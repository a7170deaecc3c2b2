package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// nextDigest extends a running hash by one outcome. A refusal counts, but its wording does not.
func nextDigest(previous replication.Digest, result control.Outcome) replication.Digest {
	// The map is in the log itself, so members cannot differ on it.
	result.Change.Map = nil
	message := codec.AppendBool(codec.AppendUint(nil, previous), len(result.Reply) > 0)
	sum := sha256.Sum256(append(message, outcome{result.Change, result.Generations}.encode()...))
	return replication.Digest(binary.BigEndian.Uint64(sum[:]) | 1)
}

// digestKey names the row that holds the digest after a step or a shard map. Rows are kept from state.Oldest on.
func digestKey(at index.Position) []byte {
	return binary.BigEndian.AppendUint64([]byte{table.CatalogSpace, 'd'}, uint64(at))
}

func readDigest(t table.Reader, at index.Position) replication.Digest {
	if row, found := t.Get(digestKey(at)); found {
		return replication.Digest(binary.BigEndian.Uint64(row))
	}
	return 0
}

func writeDigest(t table.Writer, p checkpoint) {
	t.Set(digestKey(p.at), binary.BigEndian.AppendUint64(nil, uint64(p.digest)))
}

// A checkpoint is the position of a step or a shard map, and the digest after it.
type checkpoint struct {
	at     index.Position
	digest replication.Digest
}

// keptCheckpoints is how many published checkpoints stay in memory, for members and nodes that are behind.
const keptCheckpoints = 1 << 14

// checkpoints are this member's recent ones, by rising position.
type checkpoints []checkpoint

func loadCheckpoints(t table.Reader, s *state) (loaded checkpoints) {
	t.Scan(digestKey(s.Published), digestKey(s.Head+1), func(key, row []byte) bool {
		at := index.Position(binary.BigEndian.Uint64(key[len(key)-8:]))
		loaded = append(loaded, checkpoint{at, replication.Digest(binary.BigEndian.Uint64(row))})
		return true
	})
	if len(loaded) == 0 { // the log is older than digests
		return checkpoints{{at: s.Head}}
	}
	return loaded
}

func (c checkpoints) with(next checkpoint, published index.Position) checkpoints {
	if len(c) > 2*keptCheckpoints && c[keptCheckpoints].at <= published {
		c = slices.Delete(c, 0, keptCheckpoints)
	}
	return append(c, next)
}

func (c checkpoints) newest() checkpoint { return c[len(c)-1] }

// digestAt returns 0 for a position that is too old, or not yet applied.
func (c checkpoints) digestAt(at index.Position) replication.Digest {
	i, found := slices.BinarySearchFunc(c, at, func(p checkpoint, at index.Position) int { return cmp.Compare(p.at, at) })
	if !found {
		return 0
	}
	return c[i].digest
}

// contradict reports whether this member is known to have had other outcomes than those that led to p.
func (c checkpoints) contradict(p checkpoint) bool { return c.digestAt(p.at).Differs(p.digest) }

func readCheckpoint(r *codec.Reader) checkpoint {
	return checkpoint{codec.Uint[index.Position](r), codec.Uint[replication.Digest](r)}
}
