package ledger

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// history_Reindexed forgets what each chain's worker had under way. The chains keep their places.
func (x *tx) history_Reindexed() {
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.editChain(peer.ID(publisher))
		ch.Token, ch.Partial, ch.Drained = wire.Token{}, wire.Partial{}, 0
		ch.Progress = wire.Progress{
			Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Provisional: ch.Provisional,
			Head: ch.Head, Forked: ch.Forked, Presence: ch.Presence, Silence: ch.Silence,
		}
		return true
	})
	x.deleteAll(key(waypointSpace))
	x.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		if mustDecode(value, &m); m.Kind <= markQueued {
			x.delete(key(markSpace, rest))
		}
		return true
	})
}

// history_KeepAddrs gives a restored chain the addresses that it has in a newer table.
func history_KeepAddrs(ch, later *wire.Chain) {
	if len(later.Addrs) > 0 {
		ch.Addrs, ch.Copies, ch.ManyAddrs = later.Addrs, later.Copies, ch.ManyAddrs || later.ManyAddrs
	}
}

// history_BeginDraft numbers a draft's chain after the live one, since its rows and marks will become that one's.
// The marks that the live chain has now will not hold if the draft replaces it.
func history_BeginDraft(drafted, live *wire.Chain, replaces bool) {
	if drafted.Sequence, drafted.Epoch = live.Sequence, live.Epoch; replaces {
		drafted.Epoch++
	}
}

// history_TakeMarks is for a live chain that gets the marks of its draft.
func (x *tx) history_TakeMarks(publisher peer.ID, drafted *wire.Chain) {
	if drafted.Settles {
		x.editChain(publisher).Settles = true
	}
}

// history_NoteRebuilt is for a chain of a rebuild that is swapped in. whole means that the rebuild names all the chain's providers.
func history_NoteRebuilt(ch *wire.Chain, r *rebuild, whole bool) {
	ch.Erased = ch.Erased && (r.Converted || !whole)
	if r.names(ch.Partial.Provider) { // Its pieces go with the old provider, and no skip may come before they are fetched again.
		ch.Waiting, ch.Blocked = "", cid.Undef
	}
}

// history_Replace moves a live chain to the head up to which its draft was read, on another branch.
func history_Replace(ch, drafted *wire.Chain, head cid.Cid) {
	ch.Cursor, ch.Partial, ch.Epoch, ch.Ads, ch.Restart = head, wire.Partial{}, drafted.Epoch, drafted.Ads, wire.Restart{}
	ch.Progress = wire.Progress{Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Head: head, Served: ch.Served, Presence: ch.Presence, Silence: ch.Silence}
	ch.Forgotten, ch.AcceptedHead = 0, cid.Undef
}

// history_SwappedChain gives a live chain what its draft has learnt of its past. If the draft has read all of the chain, it knows best.
func history_SwappedChain(ch, drafted *wire.Chain, readAll bool) {
	// Rows that were left out, and other providers', keep their Sequences, which no longer tell whether they come before or after the new ones.
	ch.Sequence = max(ch.Sequence, drafted.Sequence)
	ch.Unordered, ch.Retracts = ch.Sequence, ch.Retracts || drafted.Retracts
	if readAll {
		old := ch.History
		ch.History, ch.Skips = drafted.History, drafted.Skips
		ch.Sequence, ch.Unordered, ch.Horizon, ch.Retracts, ch.Erased = old.Sequence, old.Unordered, old.Horizon, old.Retracts, old.Erased
		ch.Walked, ch.Forked, ch.Provisional = true, drafted.Forked, false
		return
	}
	ch.Blind, ch.BlindStart = max(ch.Blind, drafted.Blind), ch.BlindStart || drafted.BlindStart
	ch.Missed = cmp.Or(drafted.Missed, ch.Missed)
	if ch.MissedAt = max(ch.MissedAt, drafted.MissedAt); drafted.Tip == ch.Cursor {
		ch.Tip = ch.Cursor
	}
	ch.Skips = max(ch.Skips, drafted.Skips)
}

// history_SwappedProvider carries the order of a provider's publishers over to the row that a rebuild has made.
func history_SwappedProvider(id peer.ID, p, old *provider, r *rebuild) {
	// Turns that have no effect now may have one once a fork has abandoned what came after them.
	p.TookTurns = p.TookTurns || slices.Contains(r.TookTurns, id) && !r.Accepted
	for _, l := range slices.Backward(old.Furthest) {
		// A chain that was left out, because another contained it, spoke before that one.
		if part := r.part(l.Publisher); part != nil && !part.Goal.Chosen && p.furthestOn(l.Publisher).Publisher == "" {
			p.Furthest = slices.Insert(p.Furthest, 0, lastAd{Publisher: l.Publisher})
		}
	}
}
