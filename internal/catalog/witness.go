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
)

// An orderNote is a record that says that the keys or the policy had changed by a vintage.
type orderNote struct {
	Vintage
	// Text says when and from which machine. It comes from outside.
	Text string
}

func (n orderNote) append(dst []byte) []byte {
	return codec.AppendBytes(n.Vintage.append(dst), n.Text)
}

func readOrderNote(r *codec.Reader) orderNote { return orderNote{readVintage(r), r.Text()} }

// loadOrders reads what a table says of its restore, and the last note.
func (c *Catalog) loadOrders(t table.Reader) (err error) {
	c.restored, err = ReadVintage(t)
	_, c.rolledBack = t.Get(rollbackKey)
	return cmp.Or(err, loadRow(t, lastNoteKey, &c.lastNote, readOrderNote))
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
		if lacked && !l.rolledBack && !l.answering() {
			if l.undone.Succeeds(notes[i].Vintage) != nil {
				l.undone = notes[i]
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

// undoneOrders tells the operator of orders that a closed index is without, or returns "".
func (l *leader) undoneOrders() string {
	if !l.state.Closed || l.undone.Origin == 0 {
		return ""
	}
	return fmt.Sprintf("the restore has undone changes of keys or policy, such as takedowns. The last was made %q. "+
		"Restore again with --keep and that machine's admin/orders, or repeat the orders and run `hushdex catalog open --accept-rollback`", l.undone.Text)
}

// noteOrder logs a note, and replies once the workers have stored it.
func (l *leader) noteOrder(from caller, text string) {
	note := orderNote{l.vintage(), text[:min(len(text), maxNoteText)]}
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
	l.replyJSON(from, "the order is noted")
}
