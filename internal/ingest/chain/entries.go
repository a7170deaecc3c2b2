package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// open prepares to read j's entries.
func (a *applier) open(j *job) error {
	sealer, err := a.Sealer.Entries(j.op.Ad.Provider, j.op.Ad.ContextID)
	if err != nil {
		return blockedAt(j.op.Ad.CID, "sealing advertisement %s: %w", j.op.Ad.CID, err)
	}
	d, effort := &download{sealer: sealer}, fetch.Retry
	if j.op.Debt != "" {
		effort = fetch.Aside // new advertisements wait meanwhile
	} else if j.op.Action == wire.Refetch && a.givingUp {
		effort = fetch.Once
	} else if j.op.Action != wire.Refetch && (a.givingUp || a.lasted(a.failedEntries.since)) {
		// A publisher that has dropped one context's entries has often dropped thousands.
		if removed, err := a.removedLater(j, j.context); removed && err == nil { // failed meets the error again
			effort = fetch.Once
		}
	}
	d.read, j.download = a.Source.Entries(j.op.Ad.Entries, effort), d
	if first, ok := a.bundledPiece(j.op.Ad.Entries); ok {
		d.read = startingWith(first, d.read)
	}
	if j.left > 0 {
		d.read, d.readsOnce = firstHashes(d.read, j.used+j.left), true
	}
	return nil
}

func startingWith(first fetch.Piece, read ReadEntries) ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		if len(at) == 0 {
			return first, nil
		}
		return read(ctx, at)
	}
}

// firstHashes ends the entries after n hashes. Each piece is to be read once, in order.
func firstHashes(read ReadEntries, n int) ReadEntries {
	return func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error) {
		piece, err := read(ctx, at)
		if err == nil && len(piece.Hashes) >= n {
			piece.Hashes, piece.Next = piece.Hashes[:n], nil
		}
		n -= len(piece.Hashes)
		return piece, err
	}
}

// ingest adds all of one advertisement to steps.
func (a *applier) ingest(j *job) error {
	if slices.Contains(a.overLimit, j.op.Ad.CID) && j.op.Action == wire.Apply && !j.op.Ad.Remove {
		if done, err := a.supersede(j, errors.New("it would pass a limit"), true); done || err != nil {
			return err
		}
	}
	if !j.fetches() {
		return a.add(j, index.Run{}, nil)
	}
	for size := 0; ; {
		p, err := a.await(j)
		if err := cmp.Or(err, a.ctx.Err()); err != nil {
			return err
		}
		if a.fitWindow(p); p.err != nil {
			a.consume(j)
			return a.failed(j, p)
		}
		if err := a.addPiece(j, p); err != nil {
			return err
		}
		a.failedEntries.clear(j.op.Ad.CID)
		size += p.charge
		a.consume(j)
		if !p.continues() {
			a.adSize = (3*cmp.Or(a.adSize, size) + size) / 4
			a.widen()
			return nil
		}
		if err := a.pause(); err != nil {
			return err
		}
	}
}

// addPiece adds what is left of p to as many steps as it needs.
func (a *applier) addPiece(j *job, p *piece) error {
	all := p.entries()
	for from := min(j.used, all.Len()); ; {
		to := min(from+a.draft.room(all.Stride()), all.Len())
		part := index.Run{ValueSize: all.ValueSize, Data: all.Data[from*all.Stride() : to*all.Stride()]}
		var resume []byte
		if to < all.Len() {
			resume = resumeAt(p.at, to)
		} else if p.continues() {
			resume = resumeAt(p.next, 0)
		}
		if err := a.add(j, part, resume); err != nil || to == all.Len() {
			return err
		}
		from = to
	}
}

// await returns j's next piece once it is done, and the chain may use it. It keeps the fetches for the jobs after j going.
func (a *applier) await(j *job) (*piece, error) {
	a.turn.takeIfFree()
	for a.noteTurn(); ; {
		if err := a.prefetch(); err != nil {
			return nil, err
		}
		p := j.download.first
		if p != nil && !p.done.Load() {
			if err := a.awaitPublisher(p.wait); err != nil {
				return nil, err
			}
		}
		switch {
		case p == nil:
		case errors.Is(p.err, errNoRoom):
			a.consume(j)
		case a.draft.size+p.charge <= lightWork:
			return p, nil
		default:
			return p, a.takeTurn()
		}
		if err := a.takeTurn(); err != nil {
			return nil, err
		}
	}
}

// isUnreadable reports whether err is of a block that matched its link, so that no other answer can come.
func isUnreadable(err error) bool {
	return errors.Is(err, fetch.ErrMalformed) || errors.Is(err, fetch.ErrLimit)
}

// failed decides what becomes of an advertisement whose next piece could not be read.
func (a *applier) failed(j *job, p *piece) error {
	ad, err := j.op.Ad.CID, p.err
	switch unreadable := isUnreadable(err); {
	case j.op.Action == wire.Refetch:
		return unfilledError{fmt.Errorf("fetching entries %s of context %q of %s again: %w", ad, j.op.Ad.ContextID, j.op.Ad.Provider, err)}
	case unreadable && j.op.Continues: // Its first pieces cannot be taken back, as a rejection would.
		return a.giveUp(j, wire.Op{Action: wire.SkipMissing, Ad: j.op.Ad, Continues: true, Reason: reason(fmt.Errorf("the rest of its entries cannot be read: %w", err))})
	case unreadable:
		return a.giveUp(j, wire.Op{Action: wire.Reject, Ad: wire.Ad{CID: ad, Previous: j.op.Ad.Previous, Invalid: reason(fmt.Errorf("entries: %w", err))}})
	}
	if a.failedEntries.note(ad, p); a.givingUp || a.lasted(a.failedEntries.since) {
		if done, err := a.goOnWithout(j, fmt.Errorf("its entries cannot be had: %w", err)); done || err != nil {
			a.givingUp = true
			return err
		}
	}
	if errors.Is(err, fetch.ErrMissing) && !j.mayPostpone && !a.rebuilds() {
		err = fmt.Errorf("%w; if the publisher means that it is to be skipped, as Boost and Curio do, the operator can run `hushdex provider skip-missing %s`", err, j.op.Ad.Provider)
	}
	return blockedAt(ad, "fetching the entries of advertisement %s: %w", ad, err)
}

// goOnWithout supersedes j, or else postpones its entries, if it may do either.
func (a *applier) goOnWithout(j *job, why error) (done bool, err error) {
	// A publisher that lacks one block often lacks thousands, so only the first gets time to come.
	postpones := (j.mayPostpone || j.skipped) && errors.Is(why, fetch.ErrMissing) && (a.givingUp || a.lasted(a.failedEntries.missingSince))
	if done, err := a.supersede(j, why, postpones); done || err != nil || !postpones {
		return done, err
	}
	op := wire.Op{Action: wire.Postpone, Ad: j.op.Ad, Reason: reason(why)}
	if j.skipped {
		op.Action, op.Reason = wire.SkipMissing, "skipped by the operator, and still missing in a rebuild: "+op.Reason
	}
	return true, a.giveUp(j, op)
}

// giveUp finishes j with op, in place of its entries.
func (a *applier) giveUp(j *job, op wire.Op) error {
	a.unplan(j)
	a.failedEntries.clear(j.op.Ad.CID)
	j.op, a.postponedNow = op, a.postponedNow || op.Action == wire.Postpone
	a.widen()
	return a.add(j, index.Run{}, nil)
}

// unplan withdraws the guess that j's entries will be there for later jobs to reuse.
func (a *applier) unplan(j *job) {
	a.planned[0][j.context] = forecast{removed: true}
	for _, next := range a.jobs[1:] {
		if next.context == j.context && next.op.Action == wire.Reuse {
			next.op.Action = wire.Apply
		}
	}
}

// removedLater reports whether a sound advertisement after j removes a context: its own, or that of its notice.
func (a *applier) removedLater(j *job, context contextKey) (bool, error) {
	for _, next := range a.jobs[slices.Index(a.jobs, j)+1:] {
		if next.context == context && next.op.Action == wire.Apply && next.op.Ad.Remove {
			return true, nil
		}
	}
	if a.kept == nil {
		a.kept = map[contextKey]bool{}
		for _, next := range a.jobs {
			a.kept[next.context], a.kept[noticeKeyOf(&next.op.Ad)] = true, true
		}
		if err := a.backlog.findRemovals(a.later, a.kept); err != nil {
			return false, err
		}
	}
	return !a.kept[context], nil
}

// heedsNotice reports whether a notice is enough to go on without j's entries, for a reason.
// The removal may never follow, so j must never have been applied, and its failure must be none that passes by itself.
func (j *job) heedsNotice(why error) bool {
	passes := errors.Is(why, fetch.ErrUnreachable) || errors.Is(why, fetch.ErrRefused) && !errors.Is(why, fetch.ErrMissing)
	return !j.live && !passes
}

// noticeKeyOf stands for the removal with which `hushdex publish` says that it is replacing ad's context.
func noticeKeyOf(ad *wire.Ad) contextKey {
	return keyOf(&wire.Ad{Provider: ad.Provider, ContextID: fetch.Replacement(ad.ContextID)})
}
