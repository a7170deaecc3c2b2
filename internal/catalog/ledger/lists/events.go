package lists

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// readList has a list read from its start. Steps that were planned for it before now fail.
func readList(x *rows.Tx, publisher, provider peer.ID, search bool) {
	l := &wire.OpenList{Provider: provider, Reading: wire.Reading{Token: wire.Token{Step: uint64(x.At)}}, Search: search}
	if open := Opened(x.State, publisher, provider); open != nil {
		l.Search, l.OvertakenAt = search || open.Search, open.OvertakenAt
	} else {
		for _, last := range x.Provider(provider).Furthest {
			// A mirror that has applied part of the list has overtaken only that part.
			if last.Publisher != publisher && !history.Settled(x.State, last.Ad, publisher) {
				l.OvertakenAt = max(l.OvertakenAt, last.At)
			}
		}
	}
	l.Blind = x.Chain(publisher).Blind
	setList(x, publisher, provider, l)
	contacts.Wake(x, publisher)
}

// ReadAgain has each of a publisher's open lists read from its start.
func ReadAgain(x *rows.Tx, publisher peer.ID) {
	for _, l := range AllOpened(x.State, publisher) {
		readList(x, publisher, l.Provider, false)
	}
}

// Reconsider opens the lists that may hold advertisements which a provider's wider policy admits.
// signers are keys that have just been allowed for it. They may have signed for it as another's extended provider.
func Reconsider(x *rows.Tx, id peer.ID, signers ...peer.ID) {
	open := func(publisher, provider peer.ID, search bool) {
		if x.Chain(publisher).Gaps && x.Policy(provider).Standing != operator.Denied && (search || listsAny(x.State, publisher, provider, 0)) {
			readList(x, publisher, provider, search)
		}
	}
	for _, provider := range append([]peer.ID{id}, signers...) {
		for _, publisher := range policy.Speakers(x.State, provider) {
			open(publisher, provider, x.Chain(publisher).OldRejections && (provider == id || x.Provider(provider).Number != 0))
		}
	}
	for _, signer := range signers {
		x.Scan(rows.Key(rows.SignerSpace, string(signer), string(id)), "", func(rest string, _ []byte) bool {
			publisher, provider := rows.CutPeer(rest)
			open(publisher, peer.ID(provider), false)
			return true
		})
	}
}

// Restarted drops the lists of a chain that starts again.
func Restarted(x *rows.Tx, publisher peer.ID) {
	DropAll(x, publisher)
	x.Chain(publisher).Rejections = wire.Rejections{}
}

// Reindexed has every open list read from its start.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ChainSpace), "", func(publisher string, _ []byte) bool {
		x.EditChain(peer.ID(publisher)).ListClosedAt = 0
		ReadAgain(x, peer.ID(publisher))
		return true
	})
}

// Swapped replaces the lists of a rebuild's providers on one chain by those of its draft.
// readAll means that the draft has read all of the chain.
func Swapped(x *rows.Tx, r *rows.Rebuild, p *rows.Part, drafted *wire.Chain, readAll bool) {
	ch := x.Chain(p.Publisher)
	if p.Goal.Replaces {
		DropAll(x, p.Publisher)
		ch.Gaps, ch.OldRejections = false, false
	}
	ch.Gaps = ch.Gaps || drafted.Gaps
	for _, id := range policy.SpokenFor(x.State, p.Publisher) {
		if r.Names(id) {
			x.DeleteAll(rows.Key(rows.ListSpace, listName(p.Publisher, id)))
			setList(x, p.Publisher, id, nil)
		} else if p.Goal.Replaces && drafted.Gaps {
			readList(x, p.Publisher, id, false)
		}
	}
	if readAll {
		ch.Rejections = drafted.Rejections
	}
}

// SweepItem drops one that can never count again. A chain may return to an abandoned branch.
func SweepItem(x *rows.Tx, rest string, value []byte) (dropped bool) {
	var item listItem
	rows.MustDecode(value, &item)
	publisher, _ := rows.CutPeer(rest)
	m, _ := history.MarkOf(x.State, item.Ad, publisher)
	if m.Provider != "" && m.Holds(x.Chain(publisher)) && rows.Ordered(m.Sequence) == rest[len(rest)-rows.OrderedSize:] &&
		m.Sequence > x.Provider(m.Provider).FurthestOn(publisher).Sequence {
		return false
	}
	x.Delete(rows.Key(rows.ListSpace, rest))
	return true
}

// SweepSigner drops a row of SignerSpace whose list is empty. A draft's lists are not in sight, so drafted says whether a publisher has one.
func SweepSigner(x *rows.Tx, rest string, drafted func(*rows.State, peer.ID) bool) (dropped bool) {
	_, name := rows.CutPeer(rest)
	_, name = rows.CutPeer(name)
	publisher, provider := rows.CutPeer(name)
	if listsAny(x.State, publisher, peer.ID(provider), 0) || drafted(x.State, publisher) {
		return false
	}
	x.Delete(rows.Key(rows.SignerSpace, rest))
	return true
}
