package rebuild

import (
	"bytes"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// complete reports whether the draft has all that its live providers' chains have.
func (d Draft) complete() bool {
	for i := range d.Rebuild.Parts {
		if p := &d.Rebuild.Parts[i]; !d.caughtUp(p) || d.unnamed(p) != "" || d.mayBeShort(p) {
			return false
		}
	}
	return !d.Inherited.FallsShort(d.State)
}

// needsAcceptance reports whether the draft may have misordered its publishers, with an effect on answers.
func (d Draft) needsAcceptance() bool {
	return !d.Rebuild.Accepted && len(d.differences(1)) > 0
}

func (d Draft) ready() bool { return d.complete() && !d.needsAcceptance() }

// swapIfReady puts a rebuild's providers in the place of the live ones, if it can. The table carries one draft's rows at a time.
func swapIfReady(x *rows.Tx, r *rows.Rebuild) {
	d := draftOf(x.State, r)
	if hasEnded(x, r) || x.Global.Merging != 0 || !d.ready() {
		return
	}
	endRebuild(x, r)
	countForgets(x, r, 1)
	for i := range r.Parts {
		swapChain(x, d, &r.Parts[i])
	}
	for _, id := range r.Providers {
		swapProvider(x, id, d)
		for _, publisher := range policy.EverSpeakers(x.State, id) {
			if r.Part(publisher) == nil && x.Chain(publisher).Sequence > 0 { // so that its other providers' rows end no walk short of what is left out
				lists.NoteGap(x.EditChain(publisher))
			}
		}
		if slices.ContainsFunc(policy.EverSpeakers(x.State, id), func(publisher peer.ID) bool { return x.Chain(publisher).Horizon > 0 }) {
			history.ForgetBeforeSwap(x, id)
		}
	}
	for _, space := range rows.ScratchSpaces {
		x.DeleteAll(rows.DraftKey(r.ID, rows.Key(space)))
	}
	x.Global.Merging = r.ID
	for _, p := range r.Parts {
		NoteMoved(x, p.Publisher, p.Goal.Replaces)
	}
}

// swapProvider puts the draft's row in a provider's place, and lets each package carry over what it needs of the old one.
func swapProvider(x *rows.Tx, id peer.ID, d Draft) {
	old, p := content.Swap(x, id, *d.Provider(id)), x.Provider(id)
	p.SwappedAt = x.At
	x.Inherited.Swapped(x, id)
	history.SwappedProvider(id, p, &old, d.Rebuild)
	refetch.Swapped(x, p, &old)
	recovery.Swapped(x, id, &old, d.State)
	presence.Review(x, id)
	recovery.NoteCaughtUp(x, id)
	if old.Number != 0 {
		content.Retire(x, id, &old)
	}
}

// swapChain gives a live chain what a part has learnt of its past.
func swapChain(x *rows.Tx, d Draft, p *rows.Part) {
	drafted := d.Chain(p.Publisher)
	history.TakeMarks(x, p.Publisher, drafted)
	if !x.Chain(p.Publisher).Known() && !p.Goal.Chosen {
		return
	}
	ch, whole := x.EditChain(p.Publisher), onlyOf(x.State, d.Rebuild, p.Publisher)
	contacts.Fence(x, p.Publisher)
	ch.SwappedAt = x.At
	if !whole {
		ch.PartlyRebuilt = ch.Branched
	}
	history.NoteRebuilt(ch, d.Rebuild, whole)
	if !p.Goal.Chosen {
		return
	}
	if p.Goal.Replaces {
		history.Replace(ch, drafted, p.Goal.Head)
		if !p.Older { // An older chain may yet come further.
			recovery.Replaced(ch)
		}
	}
	readAll := p.Goal.Replaces || drafted.Cursor == ch.Cursor && whole
	lists.Swapped(x, d.Rebuild, p, drafted, readAll)
	history.SwappedChain(ch, drafted, readAll)
}

// onlyOf reports whether a rebuild names every provider that has content from a publisher.
func onlyOf(s *rows.State, r *rows.Rebuild, publisher peer.ID) bool {
	return len(slices.DeleteFunc(storedBy(s, publisher), r.Names)) == 0
}

// storedBy returns the providers that publisher speaks for, and that its chain may have given content.
func storedBy(s *rows.State, publisher peer.ID) []peer.ID {
	return slices.DeleteFunc(policy.SpokenFor(s, publisher), func(id peer.ID) bool {
		p := s.Provider(id)
		return p.FurthestOn(publisher).Publisher == "" && (p.Number == 0 || s.Chain(publisher).Cursor != s.Chain(p.Publisher).Cursor)
	})
}

// Merge moves some rows of the draft that was last swapped in to their places in the table.
func Merge(x *rows.Tx) {
	prefix := rows.Key(rows.DraftSpace, rows.Ordered(x.Global.Merging))
	var keys, values [][]byte
	x.Table.Scan(prefix, table.PrefixEnd(prefix), func(k, value []byte) bool {
		keys, values = append(keys, bytes.Clone(k)), append(values, bytes.Clone(value))
		return uint64(len(keys)) < x.Rules().RefreshRows
	})
	if len(keys) == 0 {
		x.Global.Merging = 0
		for _, r := range allRebuilds(x.State) {
			swapIfReady(x, r)
		}
		return
	}
	for i, value := range values {
		k := rows.LiveKey(keys[i])
		x.SetRaw(k, value)
		if k[1] == rows.AppliedSpace {
			history.Merged(x, rows.AdKey(k[2:]), value)
		}
		x.Inherited.Merged(x, k, value)
	}
	x.DeleteGone(keys[0], keys[len(keys)-1])
}
