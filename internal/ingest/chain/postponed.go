package chain

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
)

// Postponed entries are asked for until they come. A provider may have millions that never will, so each waits about as long as it has been
// missing. That takes no timer for each: one pass in every 2^n seconds goes 2^(n+1) seconds further back than youngDebts.

const (
	// fullPassBits makes a pass over all debts due every 2^16 s, which is 18 hours.
	fullPassBits = 16
	// youngDebts is the age up to which every pass covers a debt. Most that ever come are only a little late.
	youngDebts = time.Minute
	// postponedTurn is how long a round goes on with a pass, and then how long it rests. A new advertisement may wait for that.
	postponedTurn = 500 * time.Millisecond
)

// A postponedPass goes through one provider's postponed entries, from some age on. It is under way while it has a bookmark.
type postponedPass struct {
	pass
	began time.Time
	// addrs were in use when it began.
	addrs []string
}

// begin starts the pass that is due, if any. The first covers all debts, as does the first at another address.
func (p *postponedPass) begin(now time.Time, addrs []string, offset int64) {
	level := bits.Len64(uint64(now.Unix()+offset) ^ uint64(p.began.Unix()+offset))
	switch {
	case level > fullPassBits || !slices.Equal(addrs, p.addrs):
		p.pass = pass{bookmark: ledger.PostponedSince(time.Time{})}
	case level > 0:
		p.pass = pass{bookmark: ledger.PostponedSince(now.Add(-youngDebts - time.Second<<level))}
	default:
		return
	}
	p.began, p.addrs = now, addrs
}

// askForPostponed takes each provider's pass further. Nothing waits for those, so it returns only failures of the catalog.
func (r *round) askForPostponed() error {
	if r.postponedNow { // which r.chain does not know yet
		r.askAgainIn(time.Second)
	}
	if r.postponed == nil {
		r.postponed = map[peer.ID]*postponedPass{}
	}
	for _, d := range r.chain.Postponers {
		p, now := cmp.Or(r.postponed[d.Provider], &postponedPass{}), r.Runtime.Now()
		if r.postponed[d.Provider] = p; p.bookmark == "" {
			inUse, _ := r.Source.Addrs()
			p.begin(now, inUse, int64(uint16(r.Session))) // or all workers' long passes would come at once
		}
		r.askAgainIn(now.Sub(d.Newest).Abs() / 4)
		if err := r.continuePass(d.Provider, p, now.Add(postponedTurn/time.Duration(len(r.chain.Postponers)))); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) continuePass(provider peer.ID, p *postponedPass, until time.Time) error {
	for p.bookmark != "" {
		more, err := r.refillPage(provider, &p.pass, until)
		switch {
		case isUnfilled(err): // the publisher is failing
			return nil
		case err != nil:
			return err
		case !more:
			p.bookmark = ""
		case r.Runtime.Now().After(until):
			r.askAgainIn(0)
			return nil
		}
	}
	return nil
}

// askAgainIn brings the next round forward, for the sake of debts.
func (r *round) askAgainIn(wait time.Duration) { r.nextAsk = min(r.nextAsk, max(wait, postponedTurn)) }
