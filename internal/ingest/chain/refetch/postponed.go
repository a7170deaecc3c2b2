package refetch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// Postponed entries are asked for until they come. A provider may have millions that never will, so each waits about as long as it has been
// missing. That takes no timer for each: one pass in every 2^n seconds covers those of the last 2^(n+1).

const (
	// youngBits makes 2^6 s the age up to which a debt has passes of its own, which wait for no long one. Most that ever come are only a little late.
	youngBits = 6
	// fullPassBits makes a pass over all debts due every 2^16 s, which is 18 hours.
	fullPassBits = 16
	// postponedTurn is how long a round goes on with passes, unless answers are slow. A new advertisement may wait for that, so a rest as long follows.
	postponedTurn = 500 * time.Millisecond
)

// postponedPasses go through one provider's postponed entries. One is under way while it has a bookmark.
type postponedPasses struct {
	young, old pass
	// oldBegan is when the last old pass began, and addrs were then in use.
	oldBegan time.Time
	addrs    []string
	// awaited means that a restored index waits for the old pass.
	awaited bool
}

// begin starts the passes that are due. The first covers all debts, as does the first at another address.
func (p *postponedPasses) begin(now time.Time, addrs []string, offset int64) {
	p.young.bookmark = cmp.Or(p.young.bookmark, wire.PostponedSince(now.Add(-time.Second<<youngBits)))
	level := bits.Len64(uint64(now.Unix()+offset) ^ uint64(p.oldBegan.Unix()+offset))
	var since time.Time
	if level <= fullPassBits && slices.Equal(addrs, p.addrs) {
		since = now.Add(-time.Second << level)
	}
	if p.old.bookmark == "" && (level > youngBits || since.IsZero()) {
		p.old, p.oldBegan, p.addrs = pass{bookmark: wire.PostponedSince(since)}, now, addrs
	}
}

// AskForPostponed takes each provider's passes further. Nothing waits for those, so it returns only failures of the catalog.
func (f *Refetcher) AskForPostponed() error {
	if f.applier.Effects().Postponed || f.round.Began.Before(f.state.restUntil) { // the round does not know the new ones yet
		f.AskAgainIn(f.state.restUntil.Sub(f.round.Began))
		return nil
	}
	began := f.round.Now()
	for _, d := range f.round.Chain.Postponers {
		p, now := cmp.Or(f.state.postponed[d.Provider], &postponedPasses{}), f.round.Now()
		if f.state.postponed == nil {
			f.state.postponed = map[peer.ID]*postponedPasses{}
		}
		f.state.postponed[d.Provider] = p
		if d.Awaited && !p.awaited {
			*p = postponedPasses{awaited: true}
		}
		inUse, _ := f.round.Source.Addrs()
		p.begin(now, inUse, int64(uint16(f.round.Session))) // or all workers' long passes would come at once
		f.AskAgainIn(now.Sub(d.Newest).Abs() / 4)
		for _, one := range []*pass{&p.young, &p.old} {
			if err := f.continuePass(d.Provider, one, postponedTurn/time.Duration(2*len(f.round.Chain.Postponers))); err != nil {
				return err
			}
		}
		if err := f.reportAwaitedPass(d.Provider, p); err != nil {
			return err
		}
		f.state.restUntil = f.round.Now().Add(max(postponedTurn, f.round.Now().Sub(began)))
	}
	return nil
}

// reportAwaitedPass tells the ledger of a pass that it waits for, if that has ended and found only missing blocks. After other failures, it is made again.
func (f *Refetcher) reportAwaitedPass(provider peer.ID, p *postponedPasses) error {
	if !p.awaited || p.old.bookmark != "" {
		return nil
	}
	if p.awaited = false; p.old.unsure {
		f.AskAgainIn(Turn)
		return nil
	}
	return f.steps.Commit(wire.Advance{Lacks: provider})
}

func (f *Refetcher) continuePass(provider peer.ID, p *pass, turn time.Duration) error {
	for until := f.round.Now().Add(turn); p.bookmark != ""; {
		switch more, err := f.fetchPage(provider, p, until); {
		case round.IsRefetchError(err): // the publisher is failing
			f.AskAgainIn(Turn)
			return nil
		case err != nil:
			return err
		case !more:
			*p = pass{unsure: p.unsure}
		case f.round.Now().After(until):
			f.AskAgainIn(0)
			return nil
		}
	}
	return nil
}
