package lineage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// memoNotes bounds the notes that a worker keeps, for all indexes. One that is founded by mistake must not displace the real one's.
	memoNotes   = 8
	maxNoteText = 300
)

// Commands is a leader's part: it notes each command, and checks the workers' notes against the log.
type Commands struct {
	log    *logstate.Leader
	state  *State
	panels Panels
	// unarchived reports whether an attached archive lacks a position. The last note is no later than notedAt.
	unarchived func(index.Position) bool
	notedAt    index.Position
	// lost is the newest note that a worker has shown to this leader, of a command that the catalog lacks. Any acceptance after lostAfter covers it.
	lost      Note
	lostAfter acceptance
	// acceptedAt is the position of the last acceptance that this leader has proposed.
	acceptedAt index.Position
	noted      uint64
}

// NewCommands starts with what the log says.
func NewCommands(log *logstate.Leader, state *State, panels Panels, unarchived func(index.Position) bool) *Commands {
	return &Commands{log: log, state: state, panels: panels, unarchived: unarchived, notedAt: log.Committed}
}

// Lineage returns that of the log as it is now.
func (o *Commands) Lineage() Lineage { return o.state.restored.at(&o.log.State) }

// ProposeNote logs that a command was given.
func (o *Commands) ProposeNote(text string) (index.Position, bool) {
	return o.log.Propose(o.NewNote(text))
}

// NewNote returns the record for a command, which must be proposed at once.
func (o *Commands) NewNote(text string) []byte {
	o.noted++
	return Note{o.Lineage(), commandID{o.log.Epoch, o.noted}, text[:min(len(text), maxNoteText)]}.append(logstate.Header(logstate.KindCommandNote))
}

// OnNote is for when a note has just been committed.
func (o *Commands) OnNote() { o.notedAt = o.log.Committed }

// ProposeAcceptance logs the operator's word that the restore may undo commands.
func (o *Commands) ProposeAcceptance() (index.Position, bool) {
	at, ok := o.log.Propose(acceptance(o.log.Random() | 1).append(logstate.Header(logstate.KindAcceptance)))
	o.acceptedAt = max(o.acceptedAt, at)
	return at, ok
}

// Tick gives a restore's acceptance its ID.
func (o *Commands) Tick() {
	if o.state.awaitsID() && o.log.Cluster != 0 && o.acceptedAt <= o.log.Committed {
		o.ProposeAcceptance()
	}
}

// reviewNotes returns the notes that a worker should keep, given those that it does. It has up to two for an index: that of
// the last command and, while the archive lacks it, that of the last confirmed one. An exact restore may undo the first, and never the second.
func (o *Commands) reviewNotes(notes []Note, accepted bool, answering func() bool) []Note {
	own, last := o.Lineage(), o.state.last
	kept := slices.DeleteFunc(slices.Clone(notes), func(n Note) bool { return n.Origin != own.Origin })
	lacked := func(n Note) bool { return own.Succeeds(n.Lineage) != nil }
	for i, n := range kept {
		if lacked(n) && !accepted && (i == len(kept)-1 || o.log.Closed || n.Cluster != own.Cluster) {
			o.noteLost(n)
			return notes
		}
	}
	if slices.ContainsFunc(kept, lacked) && !accepted && !answering() {
		return notes
	}
	if kept = slices.DeleteFunc(kept, lacked); last.Origin != 0 {
		confirmed := Note{Lineage: Lineage{Origin: own.Origin}}
		if len(kept) > 0 {
			confirmed = kept[len(kept)-1]
		}
		if kept = []Note{last}; confirmed.ID != last.ID && o.unarchived(o.notedAt) {
			kept = append(kept, confirmed)
		}
	}
	notes = append(kept, slices.DeleteFunc(notes, func(n Note) bool { return n.Origin == own.Origin })...)
	return notes[:min(len(notes), memoNotes)]
}

// noteLost logs a note that the catalog lacks, if it knows of no later one. One of this index comes before any of a drill.
func (o *Commands) noteLost(n Note) {
	known := o.newestLost()
	matters := cmp.Or(cmp.Compare(n.Refoundings, known.Refoundings), cmp.Compare(n.Head, known.Head)) > 0
	if o.descendsFrom(n) != o.descendsFrom(known) {
		matters = o.descendsFrom(n)
	}
	if known.Origin == 0 || matters {
		o.lost, o.lostAfter = n, o.state.acceptance
		o.log.Propose(n.append(logstate.Header(logstate.KindLostCommand))) // If that fails, the worker shows it to the next leader.
	}
}

// descendsFrom reports whether a note is of this cluster, or of one that it was restored from.
func (o *Commands) descendsFrom(n Note) bool {
	return n.Origin != 0 && (n.Cluster == o.log.Cluster || slices.ContainsFunc(o.state.restored.ancestors, func(k Lineage) bool { return k.Cluster == n.Cluster }))
}

func (o *Commands) newestLost() Note {
	if o.state.awaitsID() {
		return Note{}
	}
	if o.lost.Origin != 0 && o.lostAfter == o.state.acceptance {
		return o.lost
	}
	return o.state.lost
}

// OpenedWithoutOne reports whether the index is open without a command that was given to it, or to a cluster that it descends from,
// as a worker has shown. Nothing is answered then. A note of a drill is only reported.
func (o *Commands) OpenedWithoutOne() bool {
	return !o.log.Closed && o.descendsFrom(o.newestLost())
}

// DescribeLost tells the operator of commands that a restored index is without, or returns "". It may be open: the worker may have come late.
func (o *Commands) DescribeLost() string {
	note := o.newestLost()
	if note.Origin == 0 {
		return ""
	}
	effect := ""
	if o.OpenedWithoutOne() {
		effect = ", so no node answers"
	}
	return fmt.Sprintf("a rollback or the restore has undone changes of keys or policy, such as takedowns%s. The last was made %q. "+
		"Restore again, from an archive that has them or with --reindex and --keep of that machine's admin/orders, "+
		"or repeat the commands and run `hushdex catalog open --accept-rollback`", effect, note.Text)
}
