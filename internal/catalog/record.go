package catalog

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/api"
	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/loop"
	"github.com/hushdex/hushdex/internal/protocol"
)

// formatVersion is the first byte of every log record, and of the state in the table.
const formatVersion = 1

// A record's second byte is its kind.
const (
	kindFounding = iota
	kindStep
	kindRemap
	kindPublication
)

// A founding gives a cluster its identity. Only the first one counts.
type founding struct {
	Cluster protocol.ClusterID
	Sealing api.Sealing
}

// A stepRecord is a step and the role of its sender.
type stepRecord struct {
	By loop.Role
	api.Step
}

// A remap replaces the shard map, if its version is the next.
type remap struct{ Map *index.Map }

// A publication makes everything through Published visible and acknowledged.
type publication struct {
	Published index.Position
	// Oldest is the oldest position from which a node may still follow the log.
	Oldest index.Position
}

func (f founding) append(dst []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint(dst, f.Cluster), f.Sealing.Format), f.Sealing.Secret[:]...)
}

func readFounding(r *codec.Reader) (f founding) {
	f.Cluster, f.Sealing.Format = codec.Uint[protocol.ClusterID](r), index.Format(r.Text())
	copy(f.Sealing.Secret[:], r.Fixed(len(f.Sealing.Secret)))
	return f
}

func (p publication) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, p.Published), p.Oldest)
}

func readPublication(r *codec.Reader) publication {
	return publication{codec.Uint[index.Position](r), codec.Uint[index.Position](r)}
}

func recordOf(kind byte) []byte { return []byte{formatVersion, kind} }

// encodeStep makes a record of a step that is already encoded.
func encodeStep(by loop.Role, step []byte) []byte {
	return append(codec.AppendBytes(recordOf(kindStep), by), step...)
}

// decodeRecord returns one of the four record types, or nil for an entry of Raft's own.
func decodeRecord(data []byte) (record any, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	r := codec.NewReader(data)
	if version := r.Uint64(); version != formatVersion {
		return nil, fmt.Errorf("a log record has version %d, and this program reads version %d", version, formatVersion)
	}
	switch r.Uint64() {
	case kindFounding:
		record = readFounding(r)
	case kindStep:
		record = stepRecord{loop.Role(r.Text()), api.ReadStep(r)}
	case kindRemap:
		record = remap{index.ReadMap(r)}
	case kindPublication:
		record = readPublication(r)
	default:
		return nil, errors.New("a log record is of a kind that this program does not know")
	}
	return record, r.Close()
}

// state is what the log says of the cluster, apart from the shard map and the ledger.
type state struct {
	founding
	publication
	// Head is the position of the newest step or shard map: the last thing that needs publishing.
	Head index.Position
	// MapVersion and MapAt are the newest shard map's version and position.
	MapVersion uint64
	MapAt      index.Position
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
		s.Head = at
	case remap:
		if record.Map.Version != s.MapVersion+1 {
			return false
		}
		s.Head, s.MapAt, s.MapVersion = at, at, record.Map.Version
	case publication:
		s.publication = publication{max(s.Published, record.Published), max(s.Oldest, record.Oldest)}
	default:
		return false
	}
	return true
}

func (s *state) encode() []byte {
	dst := s.publication.append(s.founding.append([]byte{formatVersion}))
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, s.Head), s.MapVersion), s.MapAt)
}

func decodeState(data []byte) (state, error) {
	r := codec.NewReader(data)
	if version := r.Uint64(); version != formatVersion {
		return state{}, fmt.Errorf("the catalog's table has version %d, and this program reads version %d", version, formatVersion)
	}
	s := state{readFounding(r), readPublication(r), codec.Uint[index.Position](r), r.Uint64(), codec.Uint[index.Position](r)}
	return s, r.Close()
}
