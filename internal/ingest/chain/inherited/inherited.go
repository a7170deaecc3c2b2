// Package inherited deals with the states in which earlier releases may have left a chain. No chain comes into them any more.
package inherited

import (
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// SupersedeReason is why an advertisement is superseded on the ledger's own verdict.
const SupersedeReason = "its context was removed, before an earlier release dropped its provider's content"

// Unconfirmed reports whether the chain was left on a branch that only an unauthenticated address has served.
// Its next head then needs the same proof as a fork.
func Unconfirmed(p *wire.Progress) bool { return p.Provisional }

// LacksHistory reports whether the record of what the chain had applied was erased.
func LacksHistory(chain *wire.Publisher) bool { return chain.Erased }

// UnrecordedRemovals reports whether no head of the chain can be told from an old one, with the reason and the condition for a cure.
func UnrecordedRemovals(chain *wire.Publisher) (why, cure string, unrecorded bool) {
	return "release 92966d8 made this chain start again and kept no record of its removals, and anyone can replay an old head",
		"if the provider confirms that this is its newest", chain.TipUnknown()
}

// CheckReplaceable returns why a rebuild may read to no head that misses the live cursor, or nil.
func CheckReplaceable(chain *wire.Publisher) error {
	if !chain.MustPass {
		return nil
	}
	return round.Blockedf(cid.Undef, "no head that is served leads through the last advertisement that was applied before an earlier release dropped the content; "+
		"if the provider confirms that it serves its newest, run `hushdex provider reset --forget`")
}
