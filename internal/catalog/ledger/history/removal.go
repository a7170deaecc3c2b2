package history

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A Removal records when a generation was removed, for as long as the rows of its advertisements stay.
// A fork undoes no removal, so status needs it to tell whether the present branch may still think that it has the context.
type Removal struct {
	// Own is whether the publisher and the signer that removed it had also filled it. Only then is Sequence stored.
	Own bool
	// Sequence is that of the removal.
	Sequence uint64
}

func (r *Removal) Code(c *coding.Coder) {
	if c.Reading() {
		r.Own = c.HasMore()
	}
	if r.Own {
		coding.Number(c, &r.Sequence)
	}
}

// RemovalKey returns the key of the record that a generation was removed.
func RemovalKey(provider peer.ID, generation index.Generation) []byte {
	return rows.Key(rows.RemovalSpace, string(provider), rows.Ordered(generation))
}

// RemovalOf returns the record of the removal of a row's context, if there is one.
func RemovalOf(s *rows.State, row *Row) (r Removal, found bool) {
	found = row.Generation != 0 && s.Load(RemovalKey(row.Provider, row.Generation), &r)
	return r, found
}

// RemovedOffChain reports whether a row's context was removed before its chain forked. The present branch may have it and lack the removal.
func RemovedOffChain(s *rows.State, row *Row) bool {
	ch := s.Chain(row.Publisher)
	if ch.Forked.IsZero() {
		return false
	}
	r, found := RemovalOf(s, row)
	return found && r.Own && r.Sequence <= ch.Branched
}

// NoteSpeaker notes who speaks for a provider now, and what ad, which gets a Sequence, is about to take back.
func NoteSpeaker(x *rows.Tx, publisher peer.ID, p *rows.Provider, ad *wire.Ad, sequence uint64) {
	if p.Publisher != "" && (p.Publisher != publisher || p.Signer != ad.Signer) {
		p.Handover = x.Global.LastGeneration
	}
	p.Publisher, p.Signer = publisher, ad.Signer
	if !ad.Remove && !ad.Extends {
		return
	}
	ch, c := x.Chain(publisher), x.Context(p.Number, ad.ContextID)
	if ad.Remove || len(c.Extension.Providers) > 0 || len(ad.ContextID) == 0 && len(p.Extended) > 0 {
		ch.Retracts = true
	}
	if ad.Remove && c.Life() != 0 {
		x.Set(RemovalKey(ad.Provider, c.Life()), &Removal{Own: filledBySpeaker(x, p, c), Sequence: sequence})
	}
}

// filledBySpeaker reports whether the publisher and the signer that now speak for a provider have given a context all that it has.
func filledBySpeaker(x *rows.Tx, p *rows.Provider, c *rows.Context) bool {
	return c.Life() > max(p.Handover, x.Global.Inherited)
}
