package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A provider's advertisements are applied in the order in which its chains came to them, also if they have waited on lists.
// So while one list has something to apply, the provider's other chains add to their own lists, and those wait for their turn.

// A listHead is the first advertisement that an open list has yet to apply. It is zero if there is none.
type listHead struct {
	ad cid.Cid
	at index.Position
}

func (s *state) listHead(publisher, provider peer.ID) listHead {
	name := listName(publisher, provider)
	head, known := s.cachedLists().heads[name]
	l := s.openList(publisher, provider)
	if known || l == nil || !s.followed(publisher) || s.standing(publisher) == wire.Denied {
		return head
	}
	read := 0
	s.scanList(publisher, provider, max(l.Through, l.Passed), func(sequence uint64, item listItem) bool {
		m, due := s.due(publisher, l, sequence, &item, true)
		_, applied := s.applied(item.Ad)
		// Those beyond a page came later than this one, which stands for them.
		if read++; due && !applied || read == itemsPerPage {
			head = listHead{item.Ad, m.Position}
		}
		return !head.ad.Defined()
	})
	s.cachedLists().heads.Set(name, head)
	return head
}

// otherListsPending reports whether a list of a provider on another chain than publisher's has something to apply.
func (s *state) otherListsPending(publisher, provider peer.ID) bool {
	return slices.ContainsFunc(s.speakers(provider), func(other peer.ID) bool {
		return other != publisher && s.listHead(other, provider).ad.Defined()
	})
}

// checkListTurn refuses a listed advertisement while another chain's list has one that came before. A mirror has that on its own list too.
func (x *tx) checkListTurn(publisher, provider peer.ID, ad cid.Cid) *wire.Refusal {
	m, _ := x.markOf(ad, publisher)
	for _, other := range x.speakers(provider) {
		head := x.listHead(other, provider)
		if other == publisher || !head.ad.Defined() || head.at >= m.Position {
			continue
		}
		if _, mirrored := x.onList(head.ad, publisher); !mirrored {
			return wire.Refuse(wire.Forbidden, "it comes after advertisement %s of publisher %s, which was rejected for want of a right and has yet to be applied; "+
				"`hushdex provider skip %[2]s --ad %[1]s` or `revoke-publisher` ends the wait for that", head.ad, other)
		}
	}
	return nil
}

// wakeOtherLists is for a list that has gone on.
func (x *tx) wakeOtherLists(publisher, provider peer.ID) {
	for _, other := range x.speakers(provider) {
		if l := x.openList(other, provider); other != publisher && l != nil && l.Waiting != "" {
			x.wake(other)
		}
	}
}

// listGap returns the gap that a list goes on in: the one that its provider's last advertisement was applied in.
// The removal that ends it is listed or past, unless some chain is still on its way there.
func (s *state) listGap(publisher, provider peer.ID) wire.Gap {
	p := s.provider(provider)
	last, _ := s.applied(p.furthestOn(p.Publisher).Ad)
	if last.Gap == 0 {
		return wire.Gap{}
	}
	return wire.Gap{End: last.Gap, EndUnseen: slices.ContainsFunc(s.speakers(provider), func(speaker peer.ID) bool {
		l := s.openList(speaker, provider)
		return s.chain(speaker).Gap.End == last.Gap || speaker != publisher && l != nil && l.Gap == wire.Gap{End: last.Gap}
	})}
}
