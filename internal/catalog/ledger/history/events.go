package history

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Reindexed forgets what each chain's worker had under way. The chains keep their places.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ChainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.EditChain(peer.ID(publisher))
		ch.Token, ch.Partial, ch.Drained = wire.Token{}, wire.Partial{}, 0
		ch.Progress = wire.Progress{
			Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Provisional: ch.Provisional,
			Head: ch.Head, Forked: ch.Forked, Presence: ch.Presence, Silence: ch.Silence,
		}
		return true
	})
	x.DeleteAll(rows.Key(rows.WaypointSpace))
	x.Scan(rows.Key(rows.MarkSpace), "", func(rest string, value []byte) bool {
		var m Mark
		rows.MustDecode(value, &m)
		if m.Kind <= Queued {
			x.Delete(rows.Key(rows.MarkSpace, rest))
		}
		return true
	})
}

// KeepAddrs gives a restored chain the addresses that it has in a newer table.
func KeepAddrs(ch, later *wire.Chain) {
	if len(later.Addrs) > 0 {
		ch.Addrs, ch.Copies, ch.ManyAddrs = later.Addrs, later.Copies, ch.ManyAddrs || later.ManyAddrs
	}
}

// KeepPresence ends as much of a restored chain's silence as a newer table shows to have ended.
func KeepPresence(ch, later *wire.Chain) {
	if later.Presence != wire.Unheard || ch.Presence == wire.Gone {
		ch.Presence, ch.Silence = min(ch.Presence, later.Presence), min(ch.Silence, later.Silence)
	}
}

// Answered ends a restored chain's silence, since its publisher has served an advertisement that the table lacks.
func Answered(ch *wire.Chain) { ch.Presence, ch.Silence = min(ch.Presence, wire.Present), 0 }

// BeginDraft numbers a draft's chain after the live one, since its rows and marks will become that one's.
// The marks that the live chain has now will not hold if the draft replaces it.
func BeginDraft(drafted, live *wire.Chain, replaces bool) {
	drafted.Sequence, drafted.Epoch = live.Sequence, live.Epoch
	if replaces {
		drafted.Epoch++
	}
}

// TakeMarks makes a live chain heed the marks that it gets from its draft.
func TakeMarks(x *rows.Tx, publisher peer.ID, drafted *wire.Chain) {
	if drafted.Settles {
		x.EditChain(publisher).Settles = true
	}
}

// NoteRebuilt clears what a swap makes untrue of each of its chains. whole means that the rebuild names all the chain's providers.
func NoteRebuilt(ch *wire.Chain, r *rows.Rebuild, whole bool) {
	ch.Erased = ch.Erased && (r.Converted || !whole)
	if r.Names(ch.Partial.Provider) { // Its pieces go with the old provider, and no skip may come before they are fetched again.
		ch.Waiting, ch.Blocked = "", cid.Undef
	}
}

// Replace moves a live chain to the head up to which its draft was read, on another branch.
func Replace(ch, drafted *wire.Chain, head cid.Cid) {
	ch.Cursor, ch.Partial, ch.Epoch, ch.Ads, ch.Restart = head, wire.Partial{}, drafted.Epoch, drafted.Ads, wire.Restart{}
	ch.Progress = wire.Progress{Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Head: head, Served: ch.Served, Presence: ch.Presence, Silence: ch.Silence}
	ch.Forgotten, ch.AcceptedHead = 0, cid.Undef
}

// SwappedChain gives a live chain what its draft has learnt of its past. If the draft has read all of the chain, it knows best.
func SwappedChain(ch, drafted *wire.Chain, readAll bool) {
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
	ch.MissedAt = max(ch.MissedAt, drafted.MissedAt)
	if drafted.Tip == ch.Cursor {
		ch.Tip = ch.Cursor
	}
	ch.Skips = max(ch.Skips, drafted.Skips)
}

// SwappedProvider carries the order of a provider's publishers over to the row that a rebuild has made.
func SwappedProvider(id peer.ID, p, old *rows.Provider, r *rows.Rebuild) {
	// Turns that have no effect now may have one once a fork has abandoned what came after them.
	p.TookTurns = p.TookTurns || slices.Contains(r.TookTurns, id) && !r.Accepted
	for _, l := range slices.Backward(old.Furthest) {
		// A chain that was left out, because another contained it, spoke before that one.
		if part := r.Part(l.Publisher); part != nil && !part.Goal.Chosen && p.FurthestOn(l.Publisher).Publisher == "" {
			p.Furthest = slices.Insert(p.Furthest, 0, rows.LastAd{Publisher: l.Publisher})
		}
	}
}
