package reading

import (
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Skip gives up ad, at which a reading must be waiting. dropEarlier lets it lose advertisements that it has never seen.
func Skip(x *rows.Tx, r Reading, ad cid.Cid, dropEarlier bool) *wire.Refusal {
	if at := r.edit(x); at == nil || !ad.Defined() || at.Blocked != ad {
		return wire.Refuse(wire.Invalid, "the chain of publisher %s is not waiting at that advertisement", r.subject().publisher)
	}
	return r.skip(x, dropEarlier)
}

func skipReason(at *wire.Reading) string {
	return "skipped by the operator while waiting: " + at.Waiting
}

// Accept lets a reading go on at ad, where it must be waiting in doubt, or follow ad as a head that replaces its chain.
func Accept(x *rows.Tx, r Reading, ad cid.Cid) *wire.Refusal {
	b, at := r.subject(), r.edit(x)
	named := at != nil && ad.Defined()
	switch blocked := named && at.Blocked == ad; {
	case blocked && at.Doubt == wire.MayPrecedeSkip && r.acceptAbandoned(ad):
	case blocked && at.Doubt == wire.MayBeOlder:
		recovery.AcceptOrder(b.ownChain(), ad)
	case blocked && at.Doubt != wire.NoDoubt:
		history.Accept(b.ownChain(), ad, at.Doubt)
	case named && at.Unconfirmed.Defined() && (at.Unconfirmed == ad || b.heardOf(ad)):
		history.AcceptHead(b.ownChain(), at, ad)
	default:
		return wire.Refuse(wire.Invalid, "the chain of publisher %s is not in doubt about that advertisement", b.publisher)
	}
	b.endWait(x, at)
	return nil
}

// heardOf reports whether ad was announced or found, and is still to be applied. A busy publisher has a newer head by the time that one is accepted.
func (b *base) heardOf(ad cid.Cid) bool {
	_, marked := history.MarkOf(b.State, ad, b.publisher)
	return marked && !history.Passed(b.State, ad, b.publisher)
}

// endWait has the reading's worker plan again, from where the operator has left it.
func (b *base) endWait(x *rows.Tx, at *wire.Reading) {
	history.EndWait(at)
	history.Fence(x, at)
	contacts.Wake(x, b.publisher)
}
