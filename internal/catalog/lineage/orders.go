package lineage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// memoNotes bounds how many indexes a worker keeps a note for. One that is founded by mistake must not displace the real one's.
	memoNotes   = 8
	maxNoteText = 300
)

// Orders is a leader's part: it notes each order, and checks the workers' notes against the log.
type Orders struct {
	log    *logstate.Leader
	state  *State
	panels Panels
	// lost is the newest note that a worker has shown to this leader, of an order that the catalog lacks.
	lost  Note
	noted uint64
}

// NewOrders starts with what the log says.
func NewOrders(log *logstate.Leader, state *State, panels Panels) *Orders {
	return &Orders{log: log, state: state, panels: panels}
}

// Lineage returns that of the log as it is now.
func (o *Orders) Lineage() Lineage { return o.state.restored.at(&o.log.State) }

// ProposeNote logs that an order was given.
func (o *Orders) ProposeNote(text string) (index.Position, bool) {
	o.noted++
	note := Note{o.Lineage(), orderID{o.log.Epoch, o.noted}, text[:min(len(text), maxNoteText)]}
	return o.log.Propose(note.append(logstate.Header(logstate.KindOrderNote)))
}

// ProposeAcceptance logs the operator's word that the restore may undo orders.
func (o *Orders) ProposeAcceptance() (index.Position, bool) {
	return o.log.Propose(logstate.Header(logstate.KindAcceptance))
}

// reviewNotes returns the notes that a worker should keep, given those that it does.
func (o *Orders) reviewNotes(notes []Note, answering func() bool) []Note {
	own, last := o.Lineage(), o.state.last
	if i := slices.IndexFunc(notes, func(n Note) bool { return n.Origin == own.Origin }); i >= 0 {
		lacked := own.Succeeds(notes[i].Lineage) != nil
		undone := o.log.Closed || notes[i].Cluster != own.Cluster
		if lacked && !o.state.accepted && (undone || !answering()) {
			if undone {
				o.noteLost(notes[i])
			}
			return notes
		}
		if lacked || last.Origin != 0 {
			notes = slices.Delete(notes, i, i+1)
		}
	}
	if last.Origin != 0 {
		notes = slices.Insert(notes, 0, last)
	}
	return notes[:min(len(notes), memoNotes)]
}

// noteLost logs a note that the catalog lacks, if it knows of no later one.
func (o *Orders) noteLost(n Note) {
	known := o.newestLost()
	if known.Origin != 0 && cmp.Or(cmp.Compare(n.Refoundings, known.Refoundings), cmp.Compare(n.Head, known.Head)) <= 0 {
		return
	}
	o.lost = n
	o.log.Propose(n.append(logstate.Header(logstate.KindLostOrder))) // If that fails, the worker shows it to the next leader.
}

func (o *Orders) newestLost() Note {
	if o.lost.Origin != 0 {
		return o.lost
	}
	return o.state.lost
}

// OpenedWithoutOne reports whether the index was opened without an order of a cluster that it descends from,
// as a worker has shown since. Nothing is answered then. A note of a drill is only reported.
func (o *Orders) OpenedWithoutOne() bool {
	note := o.newestLost()
	return !o.log.Closed && !o.state.accepted && note.Origin != 0 &&
		slices.ContainsFunc(o.state.restored.ancestors, func(k Lineage) bool { return k.Cluster == note.Cluster })
}

// DescribeLost tells the operator of orders that a restored index is without, or returns "". It may be open: the worker may have come late.
func (o *Orders) DescribeLost() string {
	note := o.newestLost()
	if o.state.accepted || note.Origin == 0 {
		return ""
	}
	effect := ""
	if o.OpenedWithoutOne() {
		effect = ", so no node answers"
	}
	return fmt.Sprintf("the restore has undone changes of keys or policy, such as takedowns%s. The last was made %q. "+
		"Restore again with --keep and that machine's admin/orders, or repeat the commands and run `hushdex catalog open --accept-rollback`", effect, note.Text)
}
