package lineage

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Each operator's machine saves the keys and the policy as of its own last command, so a restore cannot tell from
// its files whether another machine gave a later one. The workers' folders outlast a restore. They
// keep a note of the last command, and an index that was restored without that command does not open.

var (
	lastNoteKey = []byte{table.CatalogSpace, 'N'}
	// acceptedKey is there if the operator has accepted that the restore undoes commands. It holds that acceptance.
	acceptedKey    = []byte{table.CatalogSpace, 'R'}
	lostCommandKey = []byte{table.CatalogSpace, 'U'}
)

// A Note is a record that says that the keys or the policy had changed by some point of a lineage.
type Note struct {
	Lineage
	ID commandID
	// Text says when and from which machine. It comes from outside.
	Text string
}

func (n Note) append(dst []byte) []byte {
	return codec.AppendBytes(n.ID.append(n.Lineage.append(dst)), n.Text)
}

func readNote(r *codec.Reader) Note {
	n := Note{readLineage(r), readCommandID(r), r.Text()}
	n.commands = commandHistory{n.ID}
	return n
}

// Apply implements logstate.RowRecord.
func (n Note) Apply(t table.Writer) error {
	var commands commandHistory
	if err := logstate.LoadRow(t, commandsKey, &commands, readCommandHistory); err != nil {
		return err
	}
	t.Set(commandsKey, commands.with(n.ID).encode())
	t.Set(lastNoteKey, n.append(nil))
	return nil
}

// With returns v with the commands of some later notes.
func (v Lineage) With(notes []Note) Lineage {
	for _, n := range notes {
		v.commands = v.commands.with(n.ID)
	}
	return v
}

// A lostCommand is a record of a note that a worker has shown, of a command that the catalog lacks. The worker may be gone by the next election.
type lostCommand struct{ Note }

func (o lostCommand) Apply(t table.Writer) error {
	t.Set(lostCommandKey, o.append(nil))
	return nil
}

// NoteLost tells a table which is restored from v that it may lack a later command. The text is as that of a Note.
func (v Lineage) NoteLost(t table.Writer, text string) error {
	return lostCommand{Note{Lineage: v, Text: text[:min(len(text), maxNoteText)]}}.Apply(t)
}

// An acceptance is a record of the operator's word that the restore may undo commands. It is a random ID, which each worker notes
// once it has dropped the notes that this covers. A restore leaves it out for the first leader to choose, as did releases up to 949f21bb.
type acceptance uint64

func (a acceptance) append(dst []byte) []byte {
	if a == 0 {
		return dst
	}
	return codec.AppendUint(dst, a)
}

func readAcceptance(r *codec.Reader) acceptance {
	if r.Len() == 0 {
		return 0
	}
	return codec.Uint[acceptance](r)
}

func (a acceptance) Apply(t table.Writer) error {
	t.Set(acceptedKey, a.append(nil))
	t.Delete(lostCommandKey)
	return nil
}

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindCommandNote: func(r *codec.Reader) logstate.RowRecord { return readNote(r) },
	logstate.KindLostCommand: func(r *codec.Reader) logstate.RowRecord { return lostCommand{readNote(r)} },
	logstate.KindAcceptance:  func(r *codec.Reader) logstate.RowRecord { return readAcceptance(r) },
}

// Refound writes the lineage of a cluster that takes over from v, and whether the operator accepts that later commands are undone.
func (v Lineage) Refound(t table.Writer, acceptLoss bool) {
	if acceptLoss {
		t.Set(acceptedKey, nil)
	}
	t.Set(lineageKey, Lineage{Origin: v.Origin, Refoundings: v.Refoundings + 1}.appendRow(nil))
	t.Set(ancestorsKey, codec.AppendList(nil, append(slices.Clone(v.ancestors), v), Lineage.append))
	t.Set(originalsKey, codec.AppendList(nil, v.originals, func(id replication.ClusterID, dst []byte) []byte { return codec.AppendUint(dst, id) }))
	t.Set(commandsKey, v.commands.encode())
}

// Branch is Refound for a separate index, beside which v's may go on.
func (v Lineage) Branch(t table.Writer, acceptLoss bool) {
	v.originals = append(slices.Clip(v.originals), v.Cluster)
	v.Refound(t, acceptLoss)
}

// Resume writes whether the operator accepts that a restore which keeps the cluster's ID undoes commands. An earlier acceptance does not cover it.
func Resume(t table.Writer, acceptLoss bool) {
	if id, accepted := t.Get(acceptedKey); accepted && len(id) == 0 {
		t.Delete(lostCommandKey)
	}
	t.Delete(acceptedKey)
	if acceptLoss {
		t.Set(acceptedKey, nil)
	}
}

// LossAccepted reports whether the operator has accepted that a table's last restore undid commands.
func LossAccepted(t table.Reader) bool {
	_, accepted := t.Get(acceptedKey)
	return accepted
}

// State is what the log says of restores and commands. Every member keeps it.
type State struct {
	// restored is the table's lineage when it was loaded, with the commands given since.
	restored Lineage
	// accepted is set if the operator accepted that the restore undid commands.
	accepted   bool
	acceptance acceptance
	last, lost Note
}

// Load starts again from a table.
func (s *State) Load(t table.Reader) (err error) {
	s.restored, err = Read(t)
	s.accepted = LossAccepted(t)
	return cmp.Or(err, logstate.LoadRow(t, acceptedKey, &s.acceptance, readAcceptance),
		logstate.LoadRow(t, lastNoteKey, &s.last, readNote), logstate.LoadRow(t, lostCommandKey, &s.lost, readNote))
}

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	switch record := record.(type) {
	case Note:
		s.last, s.restored.commands = record, s.restored.commands.with(record.ID)
	case lostCommand:
		s.lost = record.Note
	case acceptance:
		s.accepted, s.acceptance, s.lost = true, record, Note{}
	}
}

// awaitsID reports whether there is an acceptance without an ID. It covers all that is known to be lost.
func (s *State) awaitsID() bool { return s.accepted && s.acceptance == 0 }
