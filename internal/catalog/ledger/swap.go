package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// complete reports whether the draft has all that its live providers' chains have.
func (d draft) complete() bool {
	for i := range d.rebuild.Parts {
		if p := &d.rebuild.Parts[i]; !d.caughtUp(p) || d.unnamed(p) != "" || d.mayBeShort(p) {
			return false
		}
	}
	return !d.fallsShort()
}

// needsAcceptance reports whether the draft may have misordered its publishers, with an effect on answers.
func (d draft) needsAcceptance() bool {
	return !d.rebuild.Accepted && len(d.differences(1)) > 0
}

func (d draft) ready() bool { return d.complete() && !d.needsAcceptance() }

// swapIfReady puts a rebuild's providers in the place of the live ones, if it can. The table carries one draft's rows at a time.
func (x *tx) swapIfReady(r *rebuild) {
	d := x.draftOf(r)
	if x.rebuilds[r.ID] == nil || x.global.Merging != 0 || !d.ready() {
		return
	}
	x.endRebuild(r)
	x.countForgets(r, 1)
	for i := range r.Parts {
		x.swapChain(d, &r.Parts[i])
	}
	for _, id := range r.Providers {
		x.noteRebuiltAgain(id)
		x.swapProvider(id, d)
		for _, publisher := range x.everSpeakers(id) {
			if r.part(publisher) == nil && x.chain(publisher).Sequence > 0 { // so that its other providers' rows end no walk short of what is left out
				x.editChain(publisher).Gaps = true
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

func (x *tx) swapProvider(id peer.ID, d draft) {
	p, next := x.editProvider(id), d.provider(id)
	if p.Number != 0 {
		x.deleteStored(p.Number)
		x.noteRows(p.milestoneAt(x.at).Count)
	}
	x.dropRecordsOfErasure(id)
	old, last := *p, next.milestoneAt(x.at)
	*p = *next
	x.global.Contexts += p.Contexts - x.oldProviders[id].Contexts
	p.Hidden, p.HiddenAt = old.Hidden, old.HiddenAt
	x.oldProviders[id] = *p // which is what nodes have under its number
	p.Draft, p.SwappedAt = false, x.at
	if p.SettledAt = old.SettledAt; old.Postponed > 0 {
		p.SettledAt = x.at
	}
	if p.ExtendedBytes > 0 { // the draft may have records from earlier rules
		x.global.Refresh.restart(x.at)
	}
	// Turns that have no effect now may have one once a fork has abandoned what came after them.
	p.TookTurns = p.TookTurns || slices.Contains(d.rebuild.TookTurns, id) && !d.rebuild.Accepted
	for _, l := range slices.Backward(old.Furthest) {
		// A chain that was left out, because another contained it, spoke before that one.
		if part := d.rebuild.part(l.Publisher); part != nil && !part.Goal.Chosen && p.furthestOn(l.Publisher).Publisher == "" {
			p.Furthest = slices.Insert(p.Furthest, 0, lastAd{Publisher: l.Publisher})
		}
	}
	// The draft has come only as far as the live chains, so what a restore holds back stays so.
	p.Refill = refill{Restored: old.Refill.Restored, Judged: old.Refill.Judged && p.Number != 0, Behind: old.Refill.Behind, GivenUp: old.Refill.Behind && old.Refill.GivenUp}
	p.AfterRestore = old.AfterRestore
	p.AfterRestore.Current = slices.DeleteFunc(slices.Clone(old.current()), func(l lastAd) bool {
		_, kept := d.applied(l.Ad) // or else the draft's latest takes its place
		return !kept
	})
	if old.Erased || old.Refill.pending() {
		p.Refill.WholeAt = x.at
	}
	if old.Number == 0 && p.Number != 0 {
		x.holdBack(id)
	}
	// Until the swap is published, the last advertisement is the old provider's.
	p.History, p.Clock = slices.Clone(old.History), old.Clock
	p.History = slices.DeleteFunc(p.History, func(m milestone) bool { return m.Position == x.at })
	p.tick(x.now)
	p.History = append(p.History, milestone{x.at, last.Ad, p.Clock, old.milestoneAt(x.at).Count})
	x.review(id, false)
	x.noteCaughtUp(id)
	if old.Number != 0 {
		x.retire(id, &old)
	}
}

// swapChain gives a live chain what a part has learnt of its past.
func (x *tx) swapChain(d draft, p *part) {
	publisher := p.Publisher
	if d.chain(publisher).Settles { // its marks become the live chain's
		x.editChain(publisher).Settles = true
	}
	if !x.chain(publisher).Known() && !p.Goal.Chosen {
		return
	}
	ch, read := x.editChain(publisher), d.chain(publisher)
	ch.Erased = ch.Erased && (d.rebuild.Converted || !x.onlyOf(d.rebuild, publisher))
	x.fence(publisher)
	if ch.SwappedAt = x.at; !x.onlyOf(d.rebuild, publisher) {
		ch.PartlyRebuilt = ch.Branched
	}
	if d.rebuild.names(ch.Partial.Provider) { // Its pieces go with the old provider, and no skip may come before they are fetched again.
		ch.Waiting, ch.Blocked = "", cid.Undef
	}
	if !p.Goal.Chosen {
		return
	}
	if p.Goal.Replaces {
		x.dropLists(publisher)
		ch.Cursor, ch.Partial, ch.Epoch, ch.Ads, ch.Restart = p.Goal.Head, wire.Partial{}, read.Epoch, read.Ads, wire.Restart{}
		ch.Progress = wire.Progress{Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Head: p.Goal.Head, Served: ch.Served, Presence: ch.Presence, Silence: ch.Silence}
		ch.Gaps, ch.OldRejections, ch.Forgotten, ch.AcceptedHead = false, false, 0, cid.Undef
		if !p.Older { // which may yet come further
			ch.CatchUp.Expected, ch.CatchUp.Recalled = cid.Undef, nil
		}
	}
	ch.Gaps = ch.Gaps || read.Gaps
	for _, id := range x.spokenFor(publisher) {
		if d.rebuild.names(id) {
			x.deleteAll(key(listSpace, listName(publisher, id)))
			x.setList(publisher, id, nil)
		} else if p.Goal.Replaces && read.Gaps {
			x.readList(publisher, id, false)
		}
	}
	// Rows that were left out, and other providers', keep their Sequences, which no longer tell whether they come before or after the new ones.
	ch.Sequence = max(ch.Sequence, read.Sequence)
	ch.Unordered, ch.Retracts = ch.Sequence, ch.Retracts || read.Retracts
	if p.Goal.Replaces || read.Cursor == ch.Cursor && x.onlyOf(d.rebuild, publisher) {
		old := ch.History
		ch.History, ch.Rejections, ch.Skips = read.History, read.Rejections, read.Skips
		ch.Sequence, ch.Unordered, ch.Horizon, ch.Retracts, ch.Erased = old.Sequence, old.Unordered, old.Horizon, old.Retracts, old.Erased
		ch.Walked, ch.Forked, ch.Provisional = true, read.Forked, false
		return
	}
	ch.Blind, ch.BlindStart = max(ch.Blind, read.Blind), ch.BlindStart || read.BlindStart
	ch.Missed = cmp.Or(read.Missed, ch.Missed)
	if ch.MissedAt = max(ch.MissedAt, read.MissedAt); read.Tip == ch.Cursor {
		ch.Tip = ch.Cursor
	}
	ch.Skips = max(ch.Skips, read.Skips)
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
	// The rows are gone already. Without this, each later step would scan past every one of their deletions.
	x.writes = append(x.writes, func(t table.Writer) { t.DeleteRange(keys[0], keys[len(keys)-1]) })
}
