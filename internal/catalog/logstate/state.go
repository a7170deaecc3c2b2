package logstate

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// The rows of the State and of the newest shard map.
var (
	StateKey = []byte{table.CatalogSpace, 's'}
	MapKey   = []byte{table.CatalogSpace, 'm'}
)

const (
	// stateVersion is the first byte of the state in the table. Version 1 ends before Rules.
	stateVersion = 2
	// RecentEpochs is how many epochs the state's row has.
	RecentEpochs = 16
)

// State is what the log says of the cluster, apart from the shard map and the ledger.
type State struct {
	Founding
	Publication
	// Head is the position of the newest step or shard map: the last thing that needs publishing.
	Head index.Position
	// MapVersion and MapAt are the newest shard map's version and position.
	MapVersion uint64
	MapAt      index.Position
	// Epochs holds the mark of the last change of each recent epoch, newest first. The rest is zero.
	Epochs [RecentEpochs]replication.Mark
	// Closed keeps nodes from answering, from a restore that emptied the index until an opening.
	Closed bool
	// Imports do so until each is done, or until an opening.
	Imports Imports
	// Rules is the version in force. While it is 0, steps follow the rules of release 92966d8 and have no digest.
	Rules uint64
	// earlier continues Epochs. It is not in the row, so a state that is read from there has only what it has gained since.
	earlier *earlierEpoch
}

// Advance takes a record into the state, and reports whether the record counts.
func (s *State) Advance(at index.Position, record any) bool {
	switch record := record.(type) {
	case Founding:
		if s.Cluster != 0 {
			return false
		}
		s.Founding = record
	case Step:
		s.changed(replication.Mark{Position: at, Epoch: record.Epoch})
	case Remap:
		if record.Map.Version != s.MapVersion+1 {
			return false
		}
		s.MapAt, s.MapVersion = at, record.Map.Version
		s.changed(replication.Mark{Position: at, Epoch: record.Epoch})
	case Publication:
		s.Oldest = max(s.Oldest, record.Oldest)
		if record.Published > s.Published {
			s.Published, s.Digest = record.Published, record.Digest
		}
	case control.Rules:
		if record.Version <= s.Rules {
			return false
		}
		s.Rules = record.Version
	case Opening:
		s.Closed, s.Imports = false, ""
	case Import:
		s.Imports = s.Imports.after(record)
	case RowRecord:
	default:
		return false
	}
	return true
}

func (s *State) Encode() []byte {
	dst := s.Publication.append(s.Founding.append([]byte{stateVersion}))
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, s.Head), s.MapVersion), s.MapAt)
	for _, last := range s.Epochs {
		dst = last.Append(dst)
	}
	dst = codec.AppendUint(codec.AppendUint(codec.AppendBool(dst, s.Closed), s.Rules), s.Digest)
	if s.Imports != "" {
		return codec.AppendBytes(dst, s.Imports)
	}
	return dst
}

func decodeState(data []byte) (State, error) {
	r := codec.NewReader(data)
	version := r.Uint64()
	if version == 0 || version > stateVersion {
		return State{}, fmt.Errorf("the catalog's table has version %d, and this program reads up to %d", version, stateVersion)
	}
	s := State{
		Founding: readFounding(r), Publication: readPublication(r),
		Head: codec.Uint[index.Position](r), MapVersion: r.Uint64(), MapAt: codec.Uint[index.Position](r),
	}
	for i := range s.Epochs {
		s.Epochs[i] = replication.ReadMark(r)
	}
	s.Closed = r.Len() > 0 && r.Bool()
	if version > 1 {
		s.Rules, s.Digest = r.Uint64(), codec.Uint[replication.Digest](r)
	}
	if r.Len() > 0 {
		s.Imports = Imports(r.Text())
	}
	return s, r.Close()
}

// Read returns the State of a table, which is zero before the first record.
func Read(t table.Reader) (State, error) {
	if row, found := t.Get(StateKey); found {
		return decodeState(row)
	}
	return State{}, nil
}

// LoadRow decodes a row, or gives the zero value if there is none.
func LoadRow[T any](t table.Reader, key []byte, into *T, read func(*codec.Reader) T) error {
	row, found := t.Get(key)
	if !found {
		*into = *new(T)
		return nil
	}
	r := codec.NewReader(row)
	*into = read(r)
	return r.Close()
}

// Apply takes a record into a table's State, shard maps and epochs, and trims its outcomes.
// It returns the State before and after, and whether the record counts.
func Apply(t table.Writer, at index.Position, record any) (before, after State, counts bool, err error) {
	before, err = Read(t)
	after = before
	if err != nil || !after.Advance(at, record) {
		return before, after, false, err
	}
	t.Set(StateKey, after.Encode())
	if after.earlier != nil {
		after.earlier.write(t)
	}
	applyMaps(t, &before, &after, record)
	DropOutcomes(t, before.Oldest, after.Oldest)
	return before, after, true, nil
}

// DescribesChanges reports whether a row says which changes the log has had, as nodes must be told: the State, the shard map, an epoch or a digest.
func DescribesChanges(key []byte) bool {
	return slices.ContainsFunc([][]byte{StateKey, MapKey, epochSpace, digestSpace}, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}
