package history

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A row stays while its context lives, and nothing looks at it meanwhile. The context leads to it, so that a removal can put it in
// its chain's queue. A row that has no live context goes there at once. The queue is in the order in which rows stop being recent.
//
// An entry of the queue is only a hint: the advertisement may have been applied again since, for another life of its context. So it
// names the life that has ended, and the row is judged afresh when its turn comes.

// A place is where a row waits in the queue. One with Sequence 0 does not wait.
type place struct {
	Publisher peer.ID
	Sequence  uint64
}

func (p *place) Code(c *coding.Coder) {
	coding.Text(c, &p.Publisher)
	coding.Number(c, &p.Sequence)
}

func enqueue(x *rows.Tx, at place, key rows.AdKey, ended index.Generation) {
	x.Set(rows.Key(rows.QueueSpace, string(at.Publisher), rows.Ordered(at.Sequence), rows.Ordered(ended), key.Part()))
}

func laterAdKey(number index.ProviderNumber, life index.Generation, key rows.AdKey) []byte {
	return rows.Key(rows.LaterAdSpace, rows.Ordered(number), rows.Ordered(life), key.Part())
}

// track links a row to its context, or queues it.
func track(x *rows.Tx, key rows.AdKey, row *Row) {
	if row.Sequence == 0 {
		return
	} else if row.Generation == 0 || Void(x.State, row) || x.Context(row.Number, row.ContextID).Life() != row.Generation {
		enqueue(x, place{row.Publisher, row.Sequence}, key, row.Generation)
		x.NoteQueued(1)
		return
	}
	switch c := x.Context(row.Number, row.ContextID); c.FirstAd {
	case key:
		return
	case rows.AdKey{}:
		c.FirstAd = key
	default:
		c.LaterAds = true
		x.Set(laterAdKey(row.Number, row.Generation, key))
		x.NoteQueued(2) // A removal will queue this link and its row, and cannot tell how many there are.
	}
	x.SaveContext(row.Number, row.ContextID)
}

// NoteRemoved queues the rows of a context that is about to be removed, by the advertisement that gets this Sequence.
func NoteRemoved(x *rows.Tx, publisher peer.ID, p *rows.Provider, c *rows.Context, sequence uint64) {
	if c.FirstAd == (rows.AdKey{}) {
		return
	}
	at := place{Publisher: publisher}
	if filledBySpeaker(x, p, c) { // The rows then stay while the removal is recent.
		at.Sequence = sequence
	}
	enqueue(x, at, c.FirstAd, c.Life())
	if x.NoteQueued(1); c.LaterAds {
		x.Set(rows.Key(rows.RemovedSpace, rows.Ordered(p.Number), rows.Ordered(c.Life())), &at)
		x.NoteQueued(1)
	}
}

// QueueLaterAds queues some of the later rows of a removed context, given by its row in RemovedSpace.
func QueueLaterAds(x *rows.Tx, name string, value []byte, left *rows.Allowance) rows.Visited {
	var at place
	rows.MustDecode(value, &at)
	return x.Drain(rows.Key(rows.RemovedSpace, name), rows.Key(rows.LaterAdSpace, name), left, func(key string, _ []byte) {
		enqueue(x, at, rows.AdKey([]byte(key)), rows.ReadOrdered[index.Generation](name[rows.OrderedSize:]))
	})
}

// QueueRetired queues some of the rows of a provider number that a rebuild has replaced, and deletes the contexts that led to them.
func QueueRetired(x *rows.Tx, number string, value []byte, left *rows.Allowance) rows.Visited {
	var provider wire.Named
	rows.MustDecode(value, &provider)
	at := place{Publisher: provider.ID}
	contexts := x.Drain(nil, rows.Key(rows.ContextSpace, number), left, func(_ string, value []byte) {
		var c rows.Context
		if x.Decode(rows.ContextSpace, value, &c); c.FirstAd != (rows.AdKey{}) {
			enqueue(x, at, c.FirstAd, c.Life())
			x.NoteQueued(1) // which lets the next step take more, as these are read in order
		}
	})
	if contexts == rows.Unfinished {
		return contexts
	}
	return x.Drain(rows.Key(rows.RetiredSpace, number), rows.Key(rows.LaterAdSpace, number), left, func(rest string, _ []byte) {
		life, key := rows.CutAdKey(rest)
		enqueue(x, at, key, rows.ReadOrdered[index.Generation](life))
	})
}

// judged holds the rows that a step has deleted or kept. One may be in the queue twice.
type judged struct{ rows.Map[rows.AdKey, bool] }

// Dequeue judges the row of an entry in QueueSpace. It calls deleted if the step deletes that row.
func Dequeue(x *rows.Tx, rest string, settled index.Position, deleted func(rows.AdKey, *Row)) rows.Visited {
	at, ended, key := cutEntry(rest)
	if waits(x.State, at) {
		return rows.PeerWaits
	}
	row, done := rowAt(x.State, key), rows.Local[judged](x.State)
	if row == nil || done.Map[key] || row.Generation != 0 && row.Generation != ended && !Void(x.State, row) {
		x.Delete(rows.Key(rows.QueueSpace, rest))
		return rows.Dropped
	}
	due := place{row.Publisher, row.Sequence}
	var removal *Removal
	if r, found := RemovalOf(x.State, row); found {
		removal, due.Sequence = &r, max(row.Sequence, r.Sequence)
	}
	switch forget(x, key, row, removal, settled) {
	case forgotten:
		done.Set(key, true)
		deleted(key, row)
	case kept:
		done.Set(key, true)
		x.Set(laterAdKey(row.Number, 0, key)) // for when a rebuild voids it
	case held:
		if d := &x.Global.Deletion; d.DueAt == 0 && settled < row.Position && row.Position <= x.At {
			d.DueAt = x.At // Nothing else may happen to start the next pass.
		}
		if due == at && ended == row.Generation {
			return rows.Stays
		}
		enqueue(x, due, key, row.Generation)
	}
	x.Delete(rows.Key(rows.QueueSpace, rest))
	return rows.Dropped
}

// DequeueReads adds the keys that Dequeue will get for an entry.
func DequeueReads(s *rows.State, rest string, keys *[][]byte) rows.Visited {
	at, ended, key := cutEntry(rest)
	if waits(s, at) {
		return rows.PeerWaits
	}
	if *keys = append(*keys, key.In(rows.AppliedSpace)); ended != 0 {
		*keys = append(*keys, RemovalKey(at.Publisher, ended)) // if the publisher is the provider
	}
	return rows.Stays
}

func cutEntry(rest string) (_ place, ended index.Generation, _ rows.AdKey) {
	publisher, rest := rows.CutPeer(rest)
	numbers, key := rows.CutAdKey(rest)
	return place{publisher, rows.ReadOrdered[uint64](numbers)}, rows.ReadOrdered[index.Generation](numbers[rows.OrderedSize:]), key
}

// waits reports whether a chain has yet to leave a place behind. One that is no longer followed never will, but its void rows need not wait.
func waits(s *rows.State, at place) bool {
	return at.Sequence != 0 && recent(s, at.Publisher, at.Sequence) && s.Followed(at.Publisher)
}
