package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// Each operator's machine saves the keys and the policy as of its own last order, so a restore cannot tell from
// its files whether another machine gave a later one. The workers' folders outlast a restore. They
// keep a note of the last order, and an index that was restored without that order does not open.
const (
	// memoNotes bounds how many indexes a worker keeps a note for. One that is founded by mistake must not displace the real one's.
	memoNotes = 8
	// witnessTimeout is how long an order waits for a worker that is alive, and does not store its note.
	witnessTimeout = 2 * time.Second
	maxNoteText    = 300
)

var (
	lastNoteKey = []byte{table.CatalogSpace, 'N'}
	// rollbackKey is there if the operator has accepted that the restore undoes orders.
	rollbackKey = []byte{table.CatalogSpace, 'R'}
	undoingKey  = []byte{table.CatalogSpace, 'U'}
)

// An orderNote is a record that says that the keys or the policy had changed by a vintage.
type orderNote struct {
	Vintage
	ID orderID
	// Text says when and from which machine. It comes from outside.
	Text string
}

func (n orderNote) append(dst []byte) []byte {
	return codec.AppendBytes(n.ID.append(n.Vintage.append(dst)), n.Text)
}

func readOrderNote(r *codec.Reader) orderNote {
	n := orderNote{readVintage(r), readOrderID(r), r.Text()}
	n.given = givenOrders{n.ID}
	return n
}

func (n orderNote) apply(t table.Writer) error {
	var given givenOrders
	if err := loadRow(t, givenKey, &given, readGivenOrders); err != nil {
		return err
	}
	t.Set(givenKey, given.with(n.ID).encode())
	t.Set(lastNoteKey, n.append(nil))
	return nil
}

// An undoing is a record of a note that a worker has shown, of an order that the catalog lacks. The worker may be gone by the next election.
type undoing struct{ orderNote }

// An acceptance is a record of the operator's word that the restore may undo orders.
type acceptance struct{}

// loadOrders reads what a table says of its restore, and the last note.
func (c *Catalog) loadOrders(t table.Reader) (err error) {
	c.restored, err = ReadVintage(t)
	_, c.rolledBack = t.Get(rollbackKey)
	return cmp.Or(err, loadRow(t, lastNoteKey, &c.lastNote, readOrderNote), loadRow(t, undoingKey, &c.undoing, readOrderNote))
}

// reviewMemo returns what a worker should keep, given what it does.
func (l *leader) reviewMemo(memo []byte) []byte {
	r := codec.NewReader(memo)
	notes := codec.List(r, readOrderNote)
	if r.Close() != nil {
		notes = nil
	}
	own := l.vintage()
	if i := slices.IndexFunc(notes, func(n orderNote) bool { return n.Origin == own.Origin }); i >= 0 {
		lacked := own.Succeeds(notes[i].Vintage) != nil
		undone := l.state.Closed || notes[i].Cluster != own.Cluster
		if lacked && !l.rolledBack && (undone || !l.answering()) {
			if undone {
				l.noteUndone(notes[i])
			}
			return memo
		}
		if lacked || l.lastNote.Origin != 0 {
			notes = slices.Delete(notes, i, i+1)
		}
	}
	if l.lastNote.Origin != 0 {
		notes = slices.Insert(notes, 0, l.lastNote)
	}
	return codec.AppendList(nil, notes[:min(len(notes), memoNotes)], orderNote.append)
}

// noteUndone logs a note that the catalog lacks, if it knows of no later one.
func (l *leader) noteUndone(n orderNote) {
	known := l.newestUndone()
	if !l.current() || known.Origin != 0 && cmp.Or(cmp.Compare(n.Refoundings, known.Refoundings), cmp.Compare(n.Head, known.Head)) <= 0 {
		return
	}
	l.undone = n
	l.propose(n.append(recordOf(kindUndoing))) // If that fails, the worker shows it to the next leader.
}

func (l *leader) newestUndone() orderNote {
	if l.undone.Origin != 0 {
		return l.undone
	}
	return l.undoing
}

// openedUnawares reports whether the index was opened without an order of a cluster that it descends from,
// as a worker has shown since. Nothing is answered then. A note of a drill is only reported.
func (l *leader) openedUnawares() bool {
	kept, note := l.restored.kept, l.newestUndone()
	return !l.state.Closed && !l.rolledBack && note.Origin != 0 && slices.ContainsFunc(kept, func(k Vintage) bool { return k.Cluster == note.Cluster })
}

// undoneOrders tells the operator of orders that a restored index is without, or returns "". It may be open: the worker may have come late.
func (l *leader) undoneOrders() string {
	note := l.newestUndone()
	if l.rolledBack || note.Origin == 0 {
		return ""
	}
	effect := ""
	if l.openedUnawares() {
		effect = ", so no node answers"
	}
	return fmt.Sprintf("the restore has undone changes of keys or policy, such as takedowns%s. The last was made %q. "+
		"Restore again with --keep and that machine's admin/orders, or repeat the orders and run `hushdex catalog open --accept-rollback`", effect, note.Text)
}

// noteOrder logs a note, and replies once the workers have stored it. The reply is empty, or says why none has.
func (l *leader) noteOrder(from caller, text string) {
	l.ordersNoted++
	note := orderNote{l.vintage(), orderID{l.epoch, l.ordersNoted}, text[:min(len(text), maxNoteText)]}
	at, ok := l.propose(note.append(recordOf(kindOrderNote)))
	if !ok {
		l.refuse(from, "the catalog's leader cannot write")
		return
	}
	l.onceApplied(from, at, func() { l.awaitWitnesses(from, l.env.Now()+witnessTimeout) })
}

func (l *leader) awaitWitnesses(from caller, deadline time.Duration) {
	behind := func(w joinedWorker) bool { return !bytes.Equal(w.Memo, l.reviewMemo(w.Memo)) }
	if now := l.env.Now(); now < deadline && (now-l.since < workerJoinWindow || slices.ContainsFunc(l.workers, behind)) {
		l.env.After(tickPeriod/4, func() { l.awaitWitnesses(from, deadline) })
		return
	}
	if slices.ContainsFunc(l.workers, func(w joinedWorker) bool { return !behind(w) }) {
		l.replyJSON(from, "")
	} else {
		l.replyJSON(from, "no worker is running, or none can write")
	}
}
