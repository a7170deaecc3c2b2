package logstate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// FormatVersion is the first byte of every log record.
const FormatVersion = 1

// A Kind is a record's second byte. Each kind belongs to the package that proposes it.
type Kind byte

// The kinds are stored, so new ones go last.
const (
	KindFounding Kind = iota
	KindStep
	KindRemap
	KindPublication
	KindOpening
	KindRules
	KindHolders
	KindPairs
	KindExpectedFronts
	KindCommandNote
	KindResumption
	KindTerms
	KindExpectedWorkers
	KindKnownURLs
	KindLostCommand
	KindAcceptance
	KindAttachment
	KindRoster
	KindDisputers
	KindDegraded
	KindEndOfPause
	KindIntent
	KindCommand
	KindImport
	KindSpares
	KindExpectedExporters
)

// A Founding gives a cluster its identity. Only the first one counts.
type Founding struct {
	Cluster replication.ClusterID
	Sealing control.Sealing
}

// A Step is a worker's step and the role of its sender.
type Step struct {
	Epoch replication.Epoch
	By    auth.Role
	control.Step
}

// A Remap replaces the shard map, if its version is the next.
type Remap struct {
	Epoch replication.Epoch
	Map   *index.Map
}

// A Publication makes everything through Published visible. It is acknowledged too, unless a group is Unserved.
type Publication struct {
	Published index.Position
	// Oldest is the oldest position from which a node may still follow the log.
	Oldest index.Position
	// Digest is that of the outcomes through Published. A member that applies the steps again checks itself against it.
	Digest replication.Digest
}

// An Opening lets nodes answer again after a restore or an Import.
type Opening struct{}

func (f Founding) append(dst []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint(dst, f.Cluster), f.Sealing.Format), f.Sealing.Secret[:]...)
}

func readFounding(r *codec.Reader) (f Founding) {
	f.Cluster, f.Sealing.Format = codec.Uint[replication.ClusterID](r), index.Format(r.Text())
	copy(f.Sealing.Secret[:], r.Fixed(len(f.Sealing.Secret)))
	return f
}

func (p Publication) append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, p.Published), p.Oldest)
}

// Encode leaves out a digest that is 0, as all are before the first rules.
func (p Publication) Encode() []byte {
	if p.Digest == 0 {
		return p.append(Header(KindPublication))
	}
	return codec.AppendUint(p.append(Header(KindPublication)), p.Digest)
}

func readPublication(r *codec.Reader) Publication {
	return Publication{Published: codec.Uint[index.Position](r), Oldest: codec.Uint[index.Position](r)}
}

// EncodeRules makes the record that starts new rules. It counts only if their version is higher than that in force.
func EncodeRules(rules control.Rules) []byte {
	return codec.AppendBytes(codec.AppendUint(Header(KindRules), rules.Version), rules.Limits)
}

// Header returns the bytes that a record of a kind starts with.
func Header(kind Kind) []byte { return []byte{FormatVersion, byte(kind)} }

// IsKind reports whether a record is of a kind.
func IsKind(data []byte, kind Kind) bool {
	_, record := Unwrap(data)
	return bytes.HasPrefix(record, Header(kind))
}

// EncodeStep makes a record of a step that is already encoded.
func EncodeStep(epoch replication.Epoch, by auth.Role, step []byte) []byte {
	return append(codec.AppendBytes(codec.AppendUint(Header(KindStep), epoch), by), step...)
}

func (m Remap) Encode() []byte { return m.Map.Append(codec.AppendUint(Header(KindRemap), m.Epoch)) }

// Encode returns the record.
func (f Founding) Encode() []byte { return f.append(Header(KindFounding)) }

// A RowRecord is a record that leaves the State alone, and only changes rows of its own.
type RowRecord interface {
	Apply(t table.Writer) error
}

// Readers decode the kinds of record that another package owns.
type Readers map[Kind]func(*codec.Reader) RowRecord

// Decode returns a record, or nil for an entry of Raft's own.
func Decode(data []byte, others ...Readers) (record any, err error) {
	if _, data = Unwrap(data); len(data) == 0 {
		return nil, nil
	}
	r := codec.NewReader(data)
	if version := r.Uint64(); version != FormatVersion {
		return nil, fmt.Errorf("a log record has version %d, and this program reads version %d", version, FormatVersion)
	}
	switch kind := codec.Uint[Kind](r); kind {
	case KindFounding:
		record = readFounding(r)
	case KindStep:
		record = Step{codec.Uint[replication.Epoch](r), auth.Role(r.Text()), control.ReadStep(r)}
	case KindRemap:
		record = Remap{codec.Uint[replication.Epoch](r), index.ReadMap(r)}
	case KindPublication:
		p := readPublication(r)
		if r.Len() > 0 {
			p.Digest = codec.Uint[replication.Digest](r)
		}
		record = p
	case KindRules:
		record = control.Rules{Version: r.Uint64(), Limits: r.Bytes()}
	case KindOpening:
		record = Opening{}
	case KindImport:
		record = Import{r.Text(), r.Bool()}
	case KindDegraded:
		record = readDegraded(r)
	case KindIntent:
		record = readIntent(r)
	case KindResumption:
		record = codec.Uint[Resumption](r)
	default:
		i := slices.IndexFunc(others, func(readers Readers) bool { return readers[kind] != nil })
		if i < 0 {
			return nil, errors.New("a log record is of a kind that this program does not know")
		}
		record = others[i][kind](r)
	}
	return record, r.Close()
}
