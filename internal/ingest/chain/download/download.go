package download

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// CurrentPieces is how many the current advertisement needs: one in use and two on their way.
const CurrentPieces = 3

// ErrNoRoom is for a piece that was larger than expected, and must be fetched again.
var ErrNoRoom = errors.New("there is no room for it")

// A Place is in an advertisement's entries: in the piece at Cursor, after its first Used hashes.
type Place struct {
	Cursor fetch.Cursor
	Used   int
}

// Encode returns the place as the ledger keeps it.
func (p Place) Encode() []byte { return append(codec.AppendCount(nil, p.Used), p.Cursor...) }

// DecodePlace is the inverse of Encode.
func DecodePlace(encoded []byte) Place {
	r := codec.NewReader(encoded)
	used := int(codec.Uint[uint32](r))
	return Place{r.Rest(), used}
}

// A Piece is one chunk of an advertisement's entries, fetched and sealed by a task.
type Piece struct {
	At   fetch.Cursor
	Wait func()
	// The fields below are the task's until it is Done or Wait returns.
	done atomic.Bool
	// Entries returns them sealed, in the publisher's order.
	Entries         func() index.Run
	Next            fetch.Cursor
	Err             error
	Asked, Answered time.Time
	// Charge is what the piece counts for in the budget.
	Charge int
	// following is the piece at Next, if it has been started.
	following *Piece
}

// Done reports whether the piece's task has ended.
func (p *Piece) Done() bool { return p.done.Load() }

// Continues reports whether a piece that is done leads to another.
func (p *Piece) Continues() bool { return p.Err == nil && len(p.Next) > 0 }

// A Download is the reading of one advertisement's entries. A piece's task starts the
// next piece while the budget has room. If it has none, Extend does so later.
type Download struct {
	window *Window
	read   round.ReadEntries
	sealer seal.EntrySealer
	// readsOnce is whether no piece may be read again.
	readsOnce bool
	// place is that of the next hash to use.
	place Place
	// first is the piece to use next, and last is the newest that Extend has seen. Both are nil if none is started.
	first, last *Piece
	current     atomic.Bool
	pieces      atomic.Int32
}

// Open prepares to read an advertisement's entries from a place on: so many hashes or, with 0, all.
// The Download must be read to its end, or abandoned.
func (w *Window) Open(ad *wire.Ad, from Place, hashes int, effort fetch.Effort) (*Download, error) {
	sealer, err := w.round.Sealer.Entries(ad.Provider, ad.ContextID)
	if err != nil {
		return nil, round.Blockedf(ad.CID, "sealing advertisement %s: %w", ad.CID, err)
	}
	d := &Download{window: w, sealer: sealer, place: from, read: under(ad.CID, w.round.Source.Entries(ad.Entries, effort))}
	if first, ok := w.bundles.piece(ad.Entries); ok {
		d.read = startingWith(first, d.read)
	}
	if d.read = paced(w.round, d.read); hashes > 0 {
		d.read, d.readsOnce = firstHashes(d.read, from.Used+hashes), true
	}
	return d, nil
}

// under tells each read whose entries it is for.
func under(ad cid.Cid, read round.ReadEntries) round.ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		return read(fetch.UnderAd(ctx, ad), at)
	}
}

func startingWith(first fetch.Piece, read round.ReadEntries) round.ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		if len(at) == 0 {
			return first, nil
		}
		return read(ctx, at)
	}
}

// paced keeps reads to the pace of the worker's throttle. They must come one at a time.
func paced(r *round.Round, read round.ReadEntries) round.ReadEntries {
	var asked time.Time
	var hashes int
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		if err := r.Throttle.Pace(ctx, hashes, r.Now().Sub(asked)); err != nil {
			return fetch.Piece{}, err
		}
		asked = r.Now()
		piece, err := read(ctx, at)
		hashes = len(piece.Hashes)
		return piece, err
	}
}

// firstHashes ends the entries after n hashes. Each piece is to be read once, in order.
func firstHashes(read round.ReadEntries, n int) round.ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		piece, err := read(ctx, at)
		if err == nil && len(piece.Hashes) >= n {
			piece.Hashes, piece.Next = piece.Hashes[:n], nil
		}
		n -= len(piece.Hashes)
		return piece, err
	}
}

// First returns the piece to use next, or nil if none is started. Used of its hashes are not wanted.
func (d *Download) First() *Piece { return d.first }

// Used returns how many those are.
func (d *Download) Used() int { return d.place.Used }

// Extend starts the next piece, unless one is under way or none is left. It reports false if the budget has no room.
// With a turn there always is for the current advertisement.
func (d *Download) Extend(current bool) bool {
	d.current.Store(current)
	if d.first == nil {
		d.first = d.start(d.place.Cursor)
		d.last = d.first
		return d.first != nil
	}
	// A piece may finish, and start its follower, at any moment. So each is asked only once whether it is done.
	done := d.last.Done()
	for done && d.last.following != nil {
		d.last = d.last.following
		done = d.last.Done()
	}
	if !done || !d.last.Continues() {
		return true
	}
	d.last.following = d.start(d.last.Next)
	return d.last.following != nil
}

// Complete reports whether Extend has seen the last piece come.
func (d *Download) Complete() bool {
	return d.last != nil && d.last.Done() && d.last.Err == nil && !d.last.Continues()
}

// start returns nil if the budget has no room.
func (d *Download) start(at fetch.Cursor) *Piece {
	w := d.window
	room, ok := w.budget.Reserve(d.current.Load() && d.pieces.Load() < CurrentPieces)
	if !ok {
		return nil
	}
	if d.pieces.Add(1); d.readsOnce {
		room = room.Sure()
	}
	p := &Piece{At: at, Asked: w.round.Now()}
	p.Wait = w.round.Runtime.Start(func() {
		defer p.done.Store(true)
		got, err := d.read(w.ctx, at)
		p.Next, p.Err, p.Answered = got.Next, err, w.round.Now()
		p.Charge = max(len(got.Hashes)*(index.KeySize+int(d.sealer.ValueSize())), limits.LeastPiece)
		if !w.budget.Settle(room, p.Charge) {
			p.Err, p.Charge = ErrNoRoom, 0
			return
		}
		if p.Continues() && w.ctx.Err() == nil {
			p.following = d.start(p.Next)
		}
		p.Entries = sync.OnceValue(func() index.Run { return seal.Run(d.sealer, got.Hashes) })
		if p.Charge <= 2*limits.StepBytes { // a chunk of tiny hashes can grow thirtyfold, so that waits for its turn
			p.Entries()
		}
	})
	return p
}

// Consume frees the first piece, which is done, and moves past it.
func (d *Download) Consume() {
	p := d.first
	d.window.budget.Charge(-p.Charge)
	d.pieces.Add(-1)
	if !errors.Is(p.Err, ErrNoRoom) {
		d.place = Place{Cursor: p.Next}
	}
	d.first = p.following
	if d.last == p {
		d.last = p.following
	}
}

// Abandon waits for the download's tasks, and frees its pieces. It may be called on nil.
func (d *Download) Abandon() {
	for d != nil && d.first != nil {
		d.first.Wait()
		d.Consume()
	}
}
