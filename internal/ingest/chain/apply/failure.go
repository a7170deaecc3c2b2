package apply

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A failure is a block of one advertisement's entries that could not be fetched, and when it was first asked for.
type failure struct {
	ad cid.Cid
	// at is the block's cursor.
	at    string
	since time.Time
	// missingSince is when the answers began to be nothing but "not found", or zero.
	missingSince time.Time
}

func (f *failure) note(ad cid.Cid, p *download.Piece) {
	if f.ad != ad || f.at != string(p.At) {
		*f = failure{ad: ad, at: string(p.At), since: p.Asked}
	}
	if f.missingSince = cmp.Or(f.missingSince, p.Answered); !errors.Is(p.Err, fetch.ErrMissing) {
		f.missingSince = time.Time{}
	}
}

func (f *failure) clear(ad cid.Cid) {
	if f.ad == ad {
		*f = failure{}
	}
}

// mayGiveUp reports whether entries have been failing for long enough that the chain may go on without them.
func (b *builder) mayGiveUp() bool { return b.givingUp || b.round.Lasted(b.state.failure.since) }

// isUnreadable reports whether err is of a block that matched its link, so that no other answer can come.
func isUnreadable(err error) bool {
	return errors.Is(err, fetch.ErrMalformed) || errors.Is(err, fetch.ErrLimit)
}

// failed decides what becomes of an advertisement whose next piece could not be read.
func (b *builder) failed(j *job, p *download.Piece) error {
	ad, err := j.op.Ad.CID, p.Err
	switch unreadable := isUnreadable(err); {
	case j.op.Action == wire.Refetch:
		return round.RefetchError{Err: fmt.Errorf("fetching entries %s of context %q of %s again: %w", ad, j.op.Ad.ContextID, j.op.Ad.Provider, err)}
	case errors.Is(err, fetch.ErrLocal): // which is no reason to go on without them
		b.state.failure.clear(ad)
		return round.Blockedf(ad, "fetching the entries of advertisement %s: %w", ad, err)
	case unreadable && j.op.Continues: // Its first pieces cannot be taken back, as a rejection would.
		why := round.Reason(fmt.Errorf("the rest of its entries cannot be read: %w", err))
		return b.giveUp(j, wire.Op{Action: wire.SkipMissing, Ad: j.op.Ad, Continues: true, Reason: why})
	case unreadable:
		why := round.Reason(fmt.Errorf("entries: %w", err))
		return b.giveUp(j, wire.Op{Action: wire.Reject, Ad: wire.Ad{CID: ad, Previous: j.op.Ad.Previous, Invalid: why}})
	}
	if b.state.failure.note(ad, p); b.mayGiveUp() {
		if done, err := b.goOnWithout(j, fmt.Errorf("its entries cannot be had: %w", err)); done || err != nil {
			b.givingUp = true
			return err
		}
	}
	if errors.Is(err, fetch.ErrMissing) && !j.mayPostpone && !b.round.Rebuilds() {
		err = fmt.Errorf("%w; if the publisher means that it is to be skipped, as Boost and Curio do, the operator can run `hushdex provider skip-missing %s`", err, j.op.Ad.Provider)
	}
	return round.Blockedf(ad, "fetching the entries of advertisement %s: %w", ad, err)
}

// goOnWithout supersedes j, or else postpones its entries, if it may do either.
func (b *builder) goOnWithout(j *job, why error) (done bool, err error) {
	// A publisher that lacks one block often lacks thousands, so only the first gets time to come.
	postpones := (j.mayPostpone || j.skipped) && errors.Is(why, fetch.ErrMissing) && (b.givingUp || b.round.Lasted(b.state.failure.missingSince))
	if done, err := b.supersede(j, why, postpones); done || err != nil || !postpones {
		return done, err
	}
	op := wire.Op{Action: wire.Postpone, Ad: j.op.Ad, Reason: round.Reason(why)}
	if j.skipped {
		op.Action, op.Reason = wire.SkipMissing, "skipped by the operator, and still missing in a rebuild: "+op.Reason
	}
	return true, b.giveUp(j, op)
}

// giveUp finishes j with op, in place of its entries.
func (b *builder) giveUp(j *job, op wire.Op) error {
	b.unplan(j)
	b.state.failure.clear(j.op.Ad.CID)
	j.op, b.effects.Postponed = op, b.effects.Postponed || op.Action == wire.Postpone
	b.window.Widen()
	return b.add(j, index.Run{}, nil)
}

// heedsNotice reports whether a notice is enough to go on without j's entries, for a reason.
// The removal may never follow, so j must never have been applied, and its failure must be none that passes by itself.
func (j *job) heedsNotice(why error) bool {
	passes := errors.Is(why, fetch.ErrUnreachable) || errors.Is(why, fetch.ErrRefused) && !errors.Is(why, fetch.ErrMissing)
	return !j.live && !passes
}

// noticeKeyOf stands for the removal with which `hushdex publish` says that it is replacing ad's context.
func noticeKeyOf(ad *wire.Ad) backlog.ContextKey {
	return backlog.KeyOf(&wire.Ad{Provider: ad.Provider, ContextID: fetch.Replacement(ad.ContextID)})
}
