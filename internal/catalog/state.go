package catalog

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// keptReigns is how many leaders back a node's mark can be checked.
const keptReigns = 16

// state is what the log says of the cluster, apart from the shard map and the ledger.
type state struct {
	founding
	publication
	// Head is the position of the newest step or shard map: the last thing that needs publishing.
	Head index.Position
	// MapVersion and MapAt are the newest shard map's version and position.
	MapVersion uint64
	MapAt      index.Position
	// Reigns holds the mark of the last change of each recent reign, newest first. The rest is zero.
	Reigns [keptReigns]replication.Mark
	// Closed keeps nodes from answering, from a restore that emptied the index until an opening.
	Closed bool
}

// advance takes a record into the state, and reports whether the record counts.
func (s *state) advance(at index.Position, record any) bool {
	switch record := record.(type) {
	case founding:
		if s.Cluster != 0 {
			return false
		}
		s.founding = record
	case stepRecord:
		s.changed(replication.Mark{Position: at, Reign: record.Reign})
	case remap:
		if record.Map.Version != s.MapVersion+1 {
			return false
		}
		s.MapAt, s.MapVersion = at, record.Map.Version
		s.changed(replication.Mark{Position: at, Reign: record.Reign})
	case publication:
		s.publication = publication{max(s.Published, record.Published), max(s.Oldest, record.Oldest)}
	case opening:
		s.Closed = false
	default:
		return false
	}
	return true
}

func (s *state) changed(mark replication.Mark) {
	if s.Reigns[0].Reign != mark.Reign {
		copy(s.Reigns[1:], s.Reigns[:])
	}
	s.Head, s.Reigns[0] = mark.Position, mark
}

// mark returns the mark of a position up to Head. Its reign is 0 if that is too long ago.
func (s *state) mark(at index.Position) replication.Mark {
	mark := replication.Mark{Position: at}
	if older := slices.IndexFunc(s.Reigns[:], func(last replication.Mark) bool { return last.Position < at }); older > 0 {
		mark.Reign = s.Reigns[older-1].Reign
	}
	return mark
}

// contradicts reports whether a node has followed another log than this one, or this one further than Head.
func (s *state) contradicts(cluster replication.ClusterID, theirs replication.Mark) bool {
	ours := s.mark(theirs.Position)
	return !cluster.Admits(s.Cluster) || theirs.Position > s.Head || ours.Reign != 0 && theirs.Reign != 0 && ours != theirs
}

func (s *state) encode() []byte {
	dst := s.publication.append(s.founding.append([]byte{formatVersion}))
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, s.Head), s.MapVersion), s.MapAt)
	for _, last := range s.Reigns {
		dst = last.Append(dst)
	}
	if s.Closed {
		dst = codec.AppendBool(dst, true)
	}
	return dst
}

func decodeState(data []byte) (state, error) {
	r := codec.NewReader(data)
	if version := r.Uint64(); version != formatVersion {
		return state{}, fmt.Errorf("the catalog's table has version %d, and this program reads version %d", version, formatVersion)
	}
	s := state{
		founding: readFounding(r), publication: readPublication(r),
		Head: codec.Uint[index.Position](r), MapVersion: r.Uint64(), MapAt: codec.Uint[index.Position](r),
	}
	for i := range s.Reigns {
		s.Reigns[i] = replication.ReadMark(r)
	}
	s.Closed = r.Len() > 0 && r.Bool()
	return s, r.Close()
}
