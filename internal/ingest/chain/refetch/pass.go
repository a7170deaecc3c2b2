package refetch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

const (
	// mostFailures in a row end a round's refetching, unless the publisher says that it lacks the blocks.
	mostFailures = 8
	// longestAwaited is how long a pass stays at postponed entries that may yet come.
	longestAwaited = 15 * time.Minute
)

// A pass goes through one provider's debts.
type pass struct {
	bookmark string
	// failure is its first, and unsure is set if any was other than a missing block.
	failure error
	unsure  bool
	// lacked is when a turn last ended with a missing block. lackingSince is when passes began to find nothing but missing blocks, or zero.
	lacked, lackingSince time.Time
	// firstLacked is when a turn first did.
	firstLacked time.Time
	// lackedAt are the addresses that were then in use.
	lackedAt []string
	// pageEnds are the positions of the last two pages' last steps, older first.
	pageEnds [2]index.Position
	// window is the page's when the last page ended, or 0. awaited is when the publisher began to keep the next debt waiting, or zero.
	window  int
	awaited time.Time
}

// rest returns how long debts that nothing waits for are left alone, once the publisher has lacked them.
func (p *pass) rest() time.Duration { return min(optionalRetry, p.lacked.Sub(p.firstLacked)/4) }

// fetchPage fetches what it can of a provider's next debts until a time, and reports whether there were any.
func (f *Refetcher) fetchPage(provider peer.ID, p *pass, until time.Time) (more bool, err error) {
	debts, err := f.round.Ledger.Debts(f.round.Ctx, provider, p.bookmark)
	if err != nil || len(debts) == 0 {
		return false, err
	}
	page, err := f.applier.OpenPage(provider, debts, p.window)
	if err != nil {
		return false, err
	}
	defer page.Close()
	debts = slices.Clone(debts[:page.Len()]) // which frees those that it has left out
	var passed, failures int
	var stays bool
	for overtime := false; page.Len() > 0 && failures < mostFailures; {
		err := page.Fetch()
		now := f.round.Now()
		p.awaited = cmp.Or(p.awaited, now)
		// A late answer is kept for minutes, and the next pass may be hours away.
		if stays = wire.IsPostponed(debts[passed].Bookmark) && fetch.MayCome(err) && now.Sub(p.awaited) < longestAwaited; stays {
			p.failure = err
			break
		}
		switch p.awaited = (time.Time{}); {
		case err == nil:
			failures = 0
		case !round.IsRefetchError(err):
			return false, err
		case errors.Is(err, fetch.ErrMissing):
			p.failure = cmp.Or(p.failure, err)
			page.ExpectMissing() // The rest may well be another publisher's too.
		default:
			p.failure, p.unsure, failures = cmp.Or(p.failure, err), true, failures+1
		}
		page.Next()
		if passed++; !now.After(until) {
			continue
		} else if overtime {
			break
		}
		// Those that were asked for get a little more time, or a distant publisher would get through one debt in each turn.
		overtime, until = true, now.Add(postponedTurn)
		page.DropUnasked()
	}
	if err := page.Commit(); err != nil {
		return false, err
	}
	if p.window = page.Window(); stays {
		p.window = 1
	}
	if passed > 0 {
		p.bookmark = debts[passed-1].Bookmark
	}
	if stays || failures == mostFailures {
		return false, p.failure
	}
	return true, nil
}
