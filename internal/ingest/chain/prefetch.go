package chain

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/seal"
)

// Each chunk of entries names the next, so one advertisement gives a chunk for each
// round trip. A chain goes faster by fetching and sealing the entries of the
// advertisements after the current one, and holding them until their turn.
const (
	// The window, in advertisements, starts at firstWindow and doubles with each that is finished.
	firstWindow = 4
	maxWindow   = 32
	// ownPrefetch is the bytes that any chain may hold. More comes out of SharedPrefetch, which is for the whole worker.
	ownPrefetch    = 2 << 20
	SharedPrefetch = 128 << 20
	// currentPieces is how many the current advertisement may hold even so: one in use and two on their way.
	currentPieces = 3
	// usualPiece is 16,384 entries in format compact.
	usualPiece = 448 << 10
	// leastPiece is what any counts for, so that chunks without hashes cannot pile up.
	leastPiece = 2 << 10
	// fetchOverhead is the memory that a piece takes while it is fetched and decoded, as a multiple of its sealed size.
	fetchOverhead = 4
)

// A piece is one chunk of an advertisement's entries, fetched and sealed by a task.
type piece struct {
	at    fetch.Cursor
	asked time.Time
	wait  func()
	// The fields below are the task's until done is set or wait returns.
	done atomic.Bool
	// entries returns them sealed, in the publisher's order.
	entries func() index.Run
	next    fetch.Cursor
	err     error
	// missing is whether the publisher said twice that it does not have the piece, and served another block in between.
	missing bool
	// following is the piece at next, if it has been started.
	following *piece
	// charge is what the piece counts for in the budget.
	charge int
}

// A budget counts the bytes of one chain's pieces.
type budget struct {
	turns    *Turns // may be nil
	throttle *Throttle
	mu       sync.Mutex
	held     int
	// pieceSize is about the largest of the recent pieces.
	pieceSize int
}

// most is the bytes worth holding. Sealing far ahead of a throttled chain would be the very burst that is to be avoided.
func (b *budget) most() int {
	return max(SharedPrefetch/maxRate*b.throttle.Rate(), ownPrefetch)
}

// reserve charges for a piece that is about to be fetched. It fails if there is no room, unless forced.
func (b *budget) reserve(force bool) (charge int, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	charge = fetchOverhead * b.pieceSize
	if !force && b.held+charge > ownPrefetch && (b.held+charge > b.most() || !b.turns.canLend(charge)) {
		return 0, false
	}
	b.add(charge)
	return charge, true
}

// settle replaces a reservation with the piece's real size.
func (b *budget) settle(charge, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pieceSize = max(size, b.pieceSize/2)
	b.add(size - charge)
}

func (b *budget) release(charge int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(-charge)
}

// add needs b.mu.
func (b *budget) add(n int) {
	if b.turns != nil {
		b.turns.lent.Add(int64(max(b.held+n, ownPrefetch) - max(b.held, ownPrefetch)))
	}
	b.held += n
}

// A download is the reading of one advertisement's entries. A piece's task starts the
// next piece while the budget has room. If it has none, the applier does so later.
type download struct {
	ad     cid.Cid
	read   ReadEntries
	sealer seal.EntrySealer
	// confirms is whether a missing piece could be skipped, and so is worth confirming.
	confirms bool
	// first is the piece to use next, and last is the newest that the applier has seen. Both are nil if none is started.
	first, last *piece
	current     atomic.Bool
	pieces      atomic.Int32
}

// startPiece returns nil if the budget has no room.
func (a *applier) startPiece(d *download, at fetch.Cursor) *piece {
	charge, ok := a.budget.reserve(d.current.Load() && d.pieces.Load() < currentPieces)
	if !ok {
		return nil
	}
	d.pieces.Add(1)
	p := &piece{at: at, asked: a.Runtime.Now()}
	p.wait = a.Runtime.Start(func() {
		defer p.done.Store(true)
		got, err := d.read(a.fetching, at)
		if d.confirms && errors.Is(err, fetch.ErrMissing) && a.servesBlocks(a.fetching, d.ad) {
			got, err = d.read(a.fetching, at)
			p.missing = errors.Is(err, fetch.ErrMissing)
		}
		p.next, p.err = got.Next, err
		p.charge = max(len(got.Hashes)*(index.KeySize+int(d.sealer.ValueSize())), leastPiece)
		a.budget.settle(charge, p.charge)
		if p.continues() && a.fetching.Err() == nil {
			p.following = a.startPiece(d, p.next)
		}
		p.entries = sync.OnceValue(func() index.Run { return sealAll(d.sealer, got.Hashes) })
		if p.charge <= 2*stepBytes { // a chunk of tiny hashes can grow thirtyfold, so that waits for its turn
			p.entries()
		}
	})
	return p
}

func (p *piece) continues() bool { return p.err == nil && len(p.next) > 0 }

func sealAll(sealer seal.EntrySealer, hashes []multihash.Multihash) index.Run {
	run := index.Run{ValueSize: sealer.ValueSize()}
	run.Data = make([]byte, 0, len(hashes)*run.Stride())
	for _, h := range hashes {
		run.Data = sealer.Append(run.Data, seal.ContentHash(h))
	}
	return run
}

// prefetch starts what the window and the budget allow, nearest first. The current job always gets a piece.
func (a *applier) prefetch() error {
	// Many large advertisements would each get a little of the budget, and none would be ready in time.
	window := min(a.window, 1+a.budget.most()/max(a.adSize, 1))
	for i, j := range a.jobs {
		if !j.fetches() {
			continue
		}
		if j.download == nil {
			if err := a.open(j); err != nil && i == 0 {
				return err
			} else if err != nil {
				break // it fails again when it is the current one
			}
		}
		j.download.current.Store(i == 0)
		window--
		if !a.extend(j) || window == 0 {
			break
		}
	}
	return nil
}

// extend starts j's next piece, unless one is under way or none is left. It reports false if the budget has no room.
func (a *applier) extend(j *job) bool {
	d := j.download
	if d.first == nil {
		d.first = a.startPiece(d, j.cursor)
		d.last = d.first
		return d.first != nil
	}
	// A piece may finish, and start its follower, at any moment. So each is asked only once whether it is done.
	done := d.last.done.Load()
	for done && d.last.following != nil {
		d.last = d.last.following
		done = d.last.done.Load()
	}
	if !done || !d.last.continues() {
		return true
	}
	d.last.following = a.startPiece(d, d.last.next)
	return d.last.following != nil
}

// consume frees j's first piece, which is done, and moves j past it.
func (a *applier) consume(j *job) {
	d := j.download
	p := d.first
	a.budget.release(p.charge)
	d.pieces.Add(-1)
	j.cursor, j.used, d.first = p.next, 0, p.following
	if d.last == p {
		d.last = p.following
	}
}

// abandon waits for j's tasks and frees its pieces.
func (a *applier) abandon(j *job) {
	for j.download != nil && j.download.first != nil {
		j.download.first.wait()
		a.consume(j)
	}
}
