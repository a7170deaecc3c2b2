package lists

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// A provider's advertisements are applied in the order in which its chains came to them, also if they have waited on lists.
// So while one list has something to apply, the provider's other chains add to their own lists, and those wait for their turn.

// A headOf is the first advertisement that an open list has yet to apply. It is zero if there is none.
type listHead struct {
	ad cid.Cid
	at index.Position
}

func headOf(s *rows.State, publisher, provider peer.ID) listHead {
	name := listName(publisher, provider)
	head, known := cachedLists(s).heads[name]
	l := Opened(s, publisher, provider)
	if known || l == nil || !s.Followed(publisher) || policy.Standing(s, publisher) == operator.Denied {
		return head
	}
	read := 0
	scanList(s, publisher, provider, max(l.Through, l.Passed), func(sequence uint64, item listItem) bool {
		m, due := due(s, publisher, l, sequence, &item, true)
		_, applied := history.Applied(s, item.Ad)
		// Those beyond a page came later than this one, which stands for them.
		read++
		if due && !applied || read == itemsPerPage {
			head = listHead{item.Ad, m.Position}
		}
		return !head.ad.Defined()
	})
	cachedLists(s).heads.Set(name, head)
	return head
}

// CheckTurn refuses a listed advertisement while another chain's list has one that came before. A mirror has that on its own list too.
func CheckTurn(x *rows.Tx, publisher, provider peer.ID, ad cid.Cid) *wire.Refusal {
	m, _ := history.MarkOf(x.State, ad, publisher)
	for _, other := range policy.Speakers(x.State, provider) {
		head := headOf(x.State, other, provider)
		if other == publisher || !head.ad.Defined() || head.at >= m.Position {
			continue
		}
		if _, mirrored := Listed(x.State, head.ad, publisher); !mirrored {
			return wire.Refuse(wire.Forbidden, "it comes after advertisement %s of publisher %s, which was rejected for want of a right and has yet to be applied; "+
				"`hushdex provider skip %[2]s --ad %[1]s` or `revoke-publisher` ends the wait for that", head.ad, other)
		}
	}
	return nil
}

// OthersPending reports whether a list of a provider on another chain than publisher's has something to apply.
func OthersPending(s *rows.State, publisher, provider peer.ID) bool {
	return slices.ContainsFunc(policy.Speakers(s, provider), func(other peer.ID) bool {
		return other != publisher && headOf(s, other, provider).ad.Defined()
	})
}

// WakeOthers wakes a provider's other lists that wait for their turn, since this one has gone on.
func WakeOthers(x *rows.Tx, publisher, provider peer.ID) {
	for _, other := range policy.Speakers(x.State, provider) {
		if l := Opened(x.State, other, provider); other != publisher && l != nil && l.Waiting != "" {
			contacts.Wake(x, other)
		}
	}
}

// Gap returns the gap that a list goes on in: the one that its provider's last advertisement was applied in.
// The removal that ends it is listed or past, unless some chain is still on its way there.
func Gap(s *rows.State, publisher, provider peer.ID) wire.Gap {
	p := s.Provider(provider)
	last, _ := history.Applied(s, p.FurthestOn(p.Publisher).Ad)
	if last.Gap == 0 {
		return wire.Gap{}
	}
	return wire.Gap{End: last.Gap, EndUnseen: slices.ContainsFunc(policy.Speakers(s, provider), func(speaker peer.ID) bool {
		l := Opened(s, speaker, provider)
		return s.Chain(speaker).Gap.End == last.Gap || speaker != publisher && l != nil && l.Gap == wire.Gap{End: last.Gap}
	})}
}
