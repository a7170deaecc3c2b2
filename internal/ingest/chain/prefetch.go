package chain

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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
	// It ends at usualWindow, unless the publisher is far enough to be allowed more requests at once.
	firstWindow = 4
	usualWindow = 32
	// currentPieces is how many the current advertisement needs: one in use and two on their way.
	currentPieces = 3
	// quickPiece is how soon a piece must come to show that the link has room for twice as many.
	quickPiece = 5 * time.Second
)

// errNoRoom is for a piece that was larger than expected, and must be fetched again.
var errNoRoom = errors.New("there is no room for it")

// A piece is one chunk of an advertisement's entries, fetched and sealed by a task.
type piece struct {
	at   fetch.Cursor
	wait func()
	// The fields below are the task's until done is set or wait returns.
	done atomic.Bool
	// entries returns them sealed, in the publisher's order.
	entries         func() index.Run
	next            fetch.Cursor
	err             error
	asked, answered time.Time
	// following is the piece at next, if it has been started.
	following *piece
	// charge is what the piece counts for in the budget.
	charge int
}

// A download is the reading of one advertisement's entries. A piece's task starts the
// next piece while the budget has room. If it has none, the applier does so later.
type download struct {
	read   ReadEntries
	sealer seal.EntrySealer
	// readsOnce is whether no piece may be read again.
	readsOnce bool
	// first is the piece to use next, and last is the newest that the applier has seen. Both are nil if none is started.
	first, last *piece
	current     atomic.Bool
	pieces      atomic.Int32
}

// startPiece returns nil if the budget has no room.
func (a *applier) startPiece(d *download, at fetch.Cursor) *piece {
	room, ok := a.budget.reserve(d.current.Load() && d.pieces.Load() < currentPieces)
	if !ok {
		return nil
	}
	d.pieces.Add(1)
	room.sure = room.sure || d.readsOnce
	p := &piece{at: at, asked: a.Runtime.Now()}
	p.wait = a.Runtime.Start(func() {
		defer p.done.Store(true)
		got, err := d.read(a.fetching, at)
		p.next, p.err, p.answered = got.Next, err, a.Runtime.Now()
		p.charge = max(len(got.Hashes)*(index.KeySize+int(d.sealer.ValueSize())), leastPiece)
		if !a.budget.settle(room, p.charge) {
			p.err, p.charge = errNoRoom, 0
			return
		}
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

// prefetch starts what the window and the budget allow, nearest first. With a turn, the current job always gets a piece.
func (a *applier) prefetch() error {
	// Many large advertisements would each get a little of the budget, and none would be ready in time.
	window := min(a.window, cmp.Or(a.widestWindow, a.window), 1+a.budget.most()/max(a.adSize, 1))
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

// widen is for when an advertisement is finished.
func (a *applier) widen() {
	most := usualWindow
	if a.Shortcuts != nil {
		most = max(most, a.Shortcuts.Pace().Most*3/4) // or samples of the head would queue behind entries, and come in bunches
	}
	a.window = min(2*a.window, most)
}

// fitWindow fits the downloads to the publisher's link. They share it, so too many would all time out together, in every round.
func (a *applier) fitWindow(p *piece) {
	switch {
	case errors.Is(p.err, fetch.ErrTooSlow):
		a.widestWindow = 1
	case p.err != nil || p.answered.Sub(p.asked) > quickPiece:
	case a.widestWindow < usualWindow:
		a.widestWindow *= 2
	default:
		a.widestWindow = 0
	}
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
	a.budget.charge(-p.charge)
	d.pieces.Add(-1)
	if !errors.Is(p.err, errNoRoom) {
		j.cursor, j.used = p.next, 0
	}
	d.first = p.following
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
