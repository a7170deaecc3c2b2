package logstate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// NextDigest extends a running hash by one outcome. A refusal counts, but its wording does not.
func NextDigest(previous replication.Digest, result control.Outcome) replication.Digest {
	// The map is in the log itself, so members cannot differ on it.
	result.Change.Map = nil
	message := codec.AppendBool(codec.AppendUint(nil, previous), len(result.Reply) > 0)
	sum := sha256.Sum256(append(message, Outcome{result.Change, result.Generations}.Encode()...))
	return replication.Digest(binary.BigEndian.Uint64(sum[:]) | 1)
}

var digestSpace = []byte{table.CatalogSpace, 'd'}

// digestKey names the row that holds the digest after a step or a shard map. Rows are kept from state.Oldest on.
func digestKey(at index.Position) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(digestSpace), uint64(at))
}

// ReadDigest returns the digest after a position, or 0 if it is not kept.
func ReadDigest(t table.Reader, at index.Position) replication.Digest {
	if row, found := t.Get(digestKey(at)); found {
		return replication.Digest(binary.BigEndian.Uint64(row))
	}
	return 0
}

// WriteDigest stores a checkpoint.
func WriteDigest(t table.Writer, p Checkpoint) {
	t.Set(digestKey(p.At), binary.BigEndian.AppendUint64(nil, uint64(p.Digest)))
}

// A Checkpoint is the position of a step or a shard map, and the digest after it.
type Checkpoint struct {
	At     index.Position
	Digest replication.Digest
}

// keptCheckpoints is how many published checkpoints stay in memory, for members and nodes that are behind.
const keptCheckpoints = 1 << 14

// Checkpoints are this member's recent ones, by rising position.
type Checkpoints []Checkpoint

func loadCheckpoints(t table.Reader, s *State) (loaded Checkpoints) {
	t.Scan(digestKey(s.Published), digestKey(s.Head+1), func(key, row []byte) bool {
		at := index.Position(binary.BigEndian.Uint64(key[len(key)-8:]))
		loaded = append(loaded, Checkpoint{at, replication.Digest(binary.BigEndian.Uint64(row))})
		return true
	})
	if len(loaded) == 0 { // the log is older than digests
		return Checkpoints{{At: s.Head}}
	}
	return loaded
}

func (c Checkpoints) with(next Checkpoint, published index.Position) Checkpoints {
	if len(c) > 2*keptCheckpoints && c[keptCheckpoints].At <= published {
		c = slices.Delete(c, 0, keptCheckpoints)
	}
	return append(c, next)
}

func (c Checkpoints) Newest() Checkpoint { return c[len(c)-1] }

// DigestAt returns 0 for a position that is too old, or not yet applied.
func (c Checkpoints) DigestAt(at index.Position) replication.Digest {
	i, found := slices.BinarySearchFunc(c, at, func(p Checkpoint, at index.Position) int { return cmp.Compare(p.At, at) })
	if !found {
		return 0
	}
	return c[i].Digest
}

// NewestUpTo returns the position of the newest checkpoint that is not past at, or 0.
func (c Checkpoints) NewestUpTo(at index.Position) index.Position {
	if n := sort.Search(len(c), func(i int) bool { return c[i].At > at }); n > 0 {
		return c[n-1].At
	}
	return 0
}

// Contradict reports whether this member is known to have had other outcomes than those that led to p.
func (c Checkpoints) Contradict(p Checkpoint) bool { return c.DigestAt(p.At).Differs(p.Digest) }

// ReadCheckpoint decodes a position and a digest.
func ReadCheckpoint(r *codec.Reader) Checkpoint {
	return Checkpoint{codec.Uint[index.Position](r), codec.Uint[replication.Digest](r)}
}
