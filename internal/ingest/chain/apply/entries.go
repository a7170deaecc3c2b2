package apply

import (
	"cmp"
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// ingest adds all of one advertisement to steps.
func (b *builder) ingest(j *job) error {
	if b.steps.WasOverLimit(j.op.Ad.CID) && j.op.Action == wire.Apply && !j.op.Ad.Remove {
		if done, err := b.supersede(j, errors.New("it would pass a limit"), true); done || err != nil {
			return err
		}
	}
	if !j.fetches() {
		return b.add(j, index.Run{}, nil)
	}
	for size := 0; ; {
		p, err := b.await(j)
		if err := cmp.Or(err, b.round.Ctx.Err()); err != nil {
			return err
		}
		if b.window.Fit(p); p.Err != nil {
			j.download.Consume()
			return b.failed(j, p)
		}
		if err := b.addPiece(j, p); err != nil {
			return err
		}
		b.state.failure.clear(j.op.Ad.CID)
		size += p.Charge
		if j.download.Consume(); !p.Continues() {
			b.window.Finished(size)
			return nil
		}
		if err := b.pause(); err != nil {
			return err
		}
	}
}

// addPiece adds what is left of p to as many steps as it needs.
func (b *builder) addPiece(j *job, p *download.Piece) error {
	all := p.Entries()
	for from := min(j.download.Used(), all.Len()); ; {
		to := min(from+b.draft.room(all.Stride()), all.Len())
		part := index.Run{ValueSize: all.ValueSize, Data: all.Data[from*all.Stride() : to*all.Stride()]}
		var resume []byte
		if to < all.Len() {
			resume = download.Place{Cursor: p.At, Used: to}.Encode()
		} else if p.Continues() {
			resume = download.Place{Cursor: p.Next}.Encode()
		}
		if err := b.add(j, part, resume); err != nil || to == all.Len() {
			return err
		}
		from = to
	}
}

// await returns j's next piece once it is done, and the chain may use it. It keeps the fetches for the jobs after j going.
func (b *builder) await(j *job) (*download.Piece, error) {
	b.round.Turn.TakeIfFree()
	for b.noteTurn(); ; {
		if err := b.prefetch(); err != nil {
			return nil, err
		}
		p := j.download.First()
		if p != nil && !p.Done() {
			if err := b.awaitPublisher(p.Wait); err != nil {
				return nil, err
			}
		}
		switch {
		case p == nil && b.budget.WindsDown():
			if err := b.flushOps(); err != nil { // which may pass the turn on, and wait for the next
				return nil, err
			} else if b.budget.WindsDown() {
				if err := b.rest(); err != nil {
					return nil, err
				}
			}
		case p == nil:
		case errors.Is(p.Err, download.ErrNoRoom):
			j.download.Consume()
		case b.draft.Size+p.Charge <= limits.LightWork:
			return p, nil
		default:
			return p, b.takeTurn()
		}
		if err := b.takeTurn(); err != nil {
			return nil, err
		}
	}
}

// prefetch starts what the window and the budget allow, nearest first. With a turn, the current job always gets a piece.
func (b *builder) prefetch() (err error) {
	room, spare := b.window.Room()
	for i, j := range b.jobs {
		if !j.fetches() {
			continue
		}
		if j.download == nil {
			if j.download, err = b.window.Open(&j.op.Ad, j.from, j.hashes, b.effort(j)); err != nil && i == 0 {
				return err
			} else if err != nil {
				break // it fails again when it is the current one
			}
		}
		if !j.download.Extend(i == 0) {
			break
		} else if spare > 0 && j.download.Complete() {
			spare--
		} else if room--; room == 0 {
			break
		}
	}
	return nil
}

// effort returns how hard to try for j's entries.
func (b *builder) effort(j *job) fetch.Effort {
	switch {
	case j.op.Debt != "":
		return fetch.Aside // new advertisements wait meanwhile
	case j.op.Action == wire.Refetch && b.givingUp:
		return fetch.Once
	case j.op.Action != wire.Refetch && b.mayGiveUp():
		// A publisher that has dropped one context's entries has often dropped thousands.
		if removed, err := b.removedLater(j, j.context); removed && err == nil { // failed meets the error again
			return fetch.Once
		}
	}
	return fetch.Retry
}
