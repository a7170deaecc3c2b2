package ledger

import (
	"bytes"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// complete reports whether the draft has all that its live providers' chains have.
func (d draft) complete() bool {
	for i := range d.rebuild.Parts {
		if p := &d.rebuild.Parts[i]; !d.caughtUp(p) || d.unnamed(p) != "" || d.mayBeShort(p) {
			return false
		}
	}
	return !d.inherited.FallsShort(d.state)
}

// needsAcceptance reports whether the draft may have misordered its publishers, with an effect on answers.
func (d draft) needsAcceptance() bool {
	return !d.rebuild.Accepted && len(d.differences(1)) > 0
}

func (d draft) ready() bool { return d.complete() && !d.needsAcceptance() }

// swapIfReady puts a rebuild's providers in the place of the live ones, if it can. The table carries one draft's rows at a time.
func (x *tx) swapIfReady(r *rebuild) {
	d := x.draftOf(r)
	if x.hasEnded(r) || x.global.Merging != 0 || !d.ready() {
		return
	}
	x.endRebuild(r)
	x.countForgets(r, 1)
	for i := range r.Parts {
		x.swapChain(d, &r.Parts[i])
	}
	for _, id := range r.Providers {
		x.swapProvider(id, d)
		for _, publisher := range x.everSpeakers(id) {
			if r.part(publisher) == nil && x.chain(publisher).Sequence > 0 { // so that its other providers' rows end no walk short of what is left out
				lists_NoteGap(x.editChain(publisher))
			}
		}
		if slices.ContainsFunc(x.everSpeakers(id), func(publisher peer.ID) bool { return x.chain(publisher).Horizon > 0 }) {
			x.forgetBeforeSwap(id)
		}
	}
	for _, space := range scratchSpaces {
		x.deleteAll(draftKey(r.ID, key(space)))
	}
	x.global.Merging = r.ID
	for _, p := range r.Parts {
		x.noteMoved(p.Publisher, p.Goal.Replaces)
	}
}

// swapProvider puts the draft's row in a provider's place, and lets each package carry over what it needs of the old one.
func (x *tx) swapProvider(id peer.ID, d draft) {
	old, p := x.content_Swap(id, *d.provider(id)), x.provider(id)
	p.SwappedAt = x.at
	x.inherited.Swapped(x, id)
	history_SwappedProvider(id, p, &old, d.rebuild)
	x.refetch_Swapped(p, &old)
	x.recovery_Swapped(id, &old, d.state)
	x.review(id)
	x.noteCaughtUp(id)
	if old.Number != 0 {
		x.retire(id, &old)
	}
}

// swapChain gives a live chain what a part has learnt of its past.
func (x *tx) swapChain(d draft, p *part) {
	drafted := d.chain(p.Publisher)
	if x.history_TakeMarks(p.Publisher, drafted); !x.chain(p.Publisher).Known() && !p.Goal.Chosen {
		return
	}
	ch, whole := x.editChain(p.Publisher), x.onlyOf(d.rebuild, p.Publisher)
	x.fence(p.Publisher)
	if ch.SwappedAt = x.at; !whole {
		ch.PartlyRebuilt = ch.Branched
	}
	if history_NoteRebuilt(ch, d.rebuild, whole); !p.Goal.Chosen {
		return
	}
	if p.Goal.Replaces {
		if history_Replace(ch, drafted, p.Goal.Head); !p.Older { // An older chain may yet come further.
			recovery_Replaced(ch)
		}
	}
	readAll := p.Goal.Replaces || drafted.Cursor == ch.Cursor && whole
	x.lists_Swapped(d.rebuild, p, drafted, readAll)
	history_SwappedChain(ch, drafted, readAll)
}

// onlyOf reports whether a rebuild names every provider that has content from a publisher.
func (s *state) onlyOf(r *rebuild, publisher peer.ID) bool {
	return len(slices.DeleteFunc(s.storedBy(publisher), r.names)) == 0
}

// storedBy returns the providers that publisher speaks for, and that its chain may have given content.
func (s *state) storedBy(publisher peer.ID) []peer.ID {
	return slices.DeleteFunc(s.spokenFor(publisher), func(id peer.ID) bool {
		p := s.provider(id)
		return p.furthestOn(publisher).Publisher == "" && (p.Number == 0 || s.chain(publisher).Cursor != s.chain(p.Publisher).Cursor)
	})
}

// merge moves some rows of the draft that was last swapped in to their places in the table.
func (x *tx) merge() {
	prefix := key(draftSpace, ordered(x.global.Merging))
	var keys, values [][]byte
	x.t.Scan(prefix, table.PrefixEnd(prefix), func(k, value []byte) bool {
		keys, values = append(keys, bytes.Clone(k)), append(values, bytes.Clone(value))
		return uint64(len(keys)) < x.rules().RefreshRows
	})
	if len(keys) == 0 {
		x.global.Merging = 0
		for _, r := range x.allRebuilds() {
			x.swapIfReady(r)
		}
		return
	}
	for i, value := range values {
		k := liveKey(keys[i])
		if x.setRaw(k, value); k[1] == appliedSpace {
			var row applied
			mustDecode(value, &row)
			x.delete(key(markSpace, string(k[2:]), string(row.Publisher)))
		}
	}
	x.deleteGone(keys[0], keys[len(keys)-1])
}
