package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A chain goes past an advertisement that it rejects for want of a right, and puts it on a list: one for each publisher and
// provider, in chain order. An order that gives a right opens the lists that it may concern. The publisher's worker then
// fetches what is listed, and applies it in the list's own Scope. Meanwhile the chain adds that provider's new advertisements
// to the list, and goes on with the others'.

// A right is what a key needs to speak for a provider.
type right struct{ Speaker, Provider peer.ID }

func (r *right) Code(c *coding.Coder) {
	coding.Text(c, &r.Speaker)
	coding.Text(c, &r.Provider)
}

// A listItem is an advertisement on a list. It counts while its mark does.
type listItem struct {
	Ad cid.Cid
	// Signers are the rights that its signatures need, so that it is not fetched while one is lacking.
	Signers []right
}

func (i *listItem) Code(c *coding.Coder) {
	c.CID(&i.Ad)
	coding.List(c, &i.Signers, coding.Record)
}

// overtakes reports whether a marked advertisement was rejected before that, and so could undo later ones.
func overtakes(l *wire.OpenList, m *mark) bool { return m.Reason != "" && m.Position < l.OvertakenAt }

func listName(publisher, provider peer.ID) string { return string(publisher) + string(provider) }

func listKey(publisher, provider peer.ID, sequence uint64) []byte {
	return key(listSpace, listName(publisher, provider), ordered(sequence))
}

// openList returns one, or nil if that list is closed. A rebuild opens none.
func (s *state) openList(publisher, provider peer.ID) *wire.OpenList {
	if s.rebuild != nil || !s.chain(publisher).Gaps {
		return nil
	}
	name := listName(publisher, provider)
	cache := s.cachedLists()
	l, known := cache.open[name]
	if stored := new(wire.OpenList); !known && s.load(key(openListSpace, name), stored) {
		l = stored
	}
	cache.open.Set(name, l)
	return l
}

// openLists returns a publisher's, with those that this step has opened.
func (s *state) openLists(publisher peer.ID) (lists []wire.OpenList) {
	s.scan(key(openListSpace, string(publisher)), "", func(provider string, _ []byte) bool {
		s.openList(publisher, peer.ID(provider))
		return true
	})
	for name, l := range s.cachedLists().open {
		if l != nil && name == listName(publisher, l.Provider) {
			lists = append(lists, *l)
		}
	}
	slices.SortFunc(lists, func(a, b wire.OpenList) int { return cmp.Compare(a.Provider, b.Provider) })
	return lists
}

// setList closes it if l is nil.
func (x *tx) setList(publisher, provider peer.ID, l *wire.OpenList) {
	name, cache := listName(publisher, provider), x.cachedLists()
	cache.open.Set(name, l)
	cache.edited.Set(name, true)
}

func (x *tx) commitLists() {
	cache := x.cachedLists()
	if len(cache.edited) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(cache.edited)) {
		if l := cache.open[name]; l != nil {
			x.set(key(openListSpace, name), l)
		} else {
			x.delete(key(openListSpace, name))
		}
	}
}

// readList has a list read from its start. Steps that were planned for it before now fail.
func (x *tx) readList(publisher, provider peer.ID, search bool) {
	l := &wire.OpenList{Provider: provider, Reading: wire.Reading{Token: wire.Token{Step: uint64(x.at)}}, Search: search}
	if open := x.openList(publisher, provider); open != nil {
		l.Search, l.OvertakenAt = search || open.Search, open.OvertakenAt
	} else {
		for _, last := range x.provider(provider).Furthest {
			// A mirror that has applied part of the list has overtaken only that part.
			if last.Publisher != publisher && !x.settled(last.Ad, publisher) {
				l.OvertakenAt = max(l.OvertakenAt, last.At)
			}
		}
	}
	l.Blind = x.chain(publisher).Blind
	x.setList(publisher, provider, l)
	x.wake(publisher)
}

// reconsider opens the lists that may hold advertisements which a provider's wider policy admits.
// signers are keys that have just been allowed for it. They may have signed for it as another's extended provider.
func (x *tx) reconsider(id peer.ID, signers ...peer.ID) {
	open := func(publisher, provider peer.ID, search bool) {
		if x.chain(publisher).Gaps && x.policy(provider).Standing != wire.Denied && (search || x.listsAny(publisher, provider, 0)) {
			x.readList(publisher, provider, search)
		}
	}
	for _, provider := range append([]peer.ID{id}, signers...) {
		for _, publisher := range x.speakers(provider) {
			open(publisher, provider, x.chain(publisher).OldRejections && (provider == id || x.provider(provider).Number != 0))
		}
	}
	for _, signer := range signers {
		x.scan(key(signerSpace, string(signer), string(id)), "", func(rest string, _ []byte) bool {
			publisher, provider := cutPeer(rest)
			open(publisher, peer.ID(provider), false)
			return true
		})
	}
}

// scanList visits a list's items after a Sequence, but for those that a later advertisement of the provider has overtaken.
func (s *state) scanList(publisher, provider peer.ID, after uint64, visit func(sequence uint64, item listItem) bool) {
	after = max(after, s.provider(provider).furthestOn(publisher).Sequence)
	s.scan(key(listSpace, listName(publisher, provider)), ordered(after), func(rest string, value []byte) bool {
		var item listItem
		mustDecode(value, &item)
		return visit(binary.BigEndian.Uint64([]byte(rest)), item)
	})
}

func (s *state) listsAny(publisher, provider peer.ID, after uint64) (found bool) {
	s.scanList(publisher, provider, after, func(uint64, listItem) bool {
		found = true
		return false
	})
	return found
}

// enlist puts the advertisement that a chain goes past at the end of its provider's list. An empty reason means that it only awaits its turn.
func (x *tx) enlist(publisher peer.ID, ad *wire.Ad, reason string) {
	ch, item := x.chain(publisher), listItem{Ad: ad.CID, Signers: []right{{ad.Signer, ad.Provider}}}
	for i, signer := range ad.ExtendedSigners[:min(len(ad.ExtendedSigners), len(ad.Extension.Providers))] {
		item.Signers = append(item.Signers, right{signer, ad.Extension.Providers[i].ID})
	}
	item.Signers = slices.DeleteFunc(item.Signers, func(r right) bool { return r.Speaker == r.Provider })
	for _, r := range item.Signers {
		if r.Provider != ad.Provider && !x.signsFor(r.Speaker, r.Provider) {
			x.set(key(signerSpace, string(r.Speaker), string(r.Provider), listName(publisher, ad.Provider)))
		}
	}
	ch.Gaps = true
	sequence := history_TakePlace(ch)
	x.mark(ad.CID, publisher, mark{Kind: markRejected, Reason: reason, Provider: ad.Provider, Foreign: !x.speaksFor(publisher, ad.Provider)})
	name, k := listName(publisher, ad.Provider), listKey(publisher, ad.Provider, sequence)
	x.set(k, &item)
	cache := x.cachedLists()
	cache.added.Set(name, append(cache.added[name], k))
	if reason == "" && x.rebuild == nil && x.openList(publisher, ad.Provider) == nil { // it has closed since the verdict
		x.readList(publisher, ad.Provider, false)
	}
}

// onList returns the mark of an advertisement that publisher's chain would apply if it had the right.
func (s *state) onList(ad cid.Cid, publisher peer.ID) (m mark, found bool) {
	m, found = s.markOf(ad, publisher)
	found = found && m.Kind == markRejected && !m.Overtaken && m.holds(s.chain(publisher))
	return m, found && (m.Provider == "" || !s.abandoned(publisher, m.Sequence))
}

// reason returns why a marked advertisement has no effect. The want of a right is no longer that if a right has come too late.
func (s *state) reason(publisher peer.ID, m *mark) string {
	if m.Kind != markRejected || m.Reason == "" || m.Position > s.policy(m.Whose).WidenedAt {
		return m.Reason
	}
	overtaken := slices.ContainsFunc(s.provider(m.Whose).Furthest, func(l lastAd) bool {
		return l.Publisher == publisher && l.Sequence > m.Sequence || l.Publisher != publisher && l.At > m.Position
	})
	if overtaken && s.speaksFor(publisher, m.Whose) && s.standing(m.Whose) != wire.Denied {
		return wire.Overtaken
	}
	return m.Reason
}

// emptyList is for a chain that passes an advertisement of the provider which another chain has applied.
func (x *tx) emptyList(publisher, provider peer.ID) {
	name, cache := listName(publisher, provider), x.cachedLists()
	emptied, checked := cache.emptied[name]
	if emptied {
		for _, k := range cache.added[name] {
			x.delete(k)
		}
	} else if x.chain(publisher).Gaps {
		emptied = len(cache.added[name]) > 0 || !checked && x.listsAny(publisher, provider, 0)
		if cache.emptied.Set(name, emptied); emptied {
			x.deleteAll(key(listSpace, name))
		}
	}
	delete(cache.added, name)
	if x.openList(publisher, provider) != nil {
		x.setList(publisher, provider, nil)
	}
}

// dropLists drops all of a publisher's.
func (x *tx) dropLists(publisher peer.ID) {
	for _, l := range x.openLists(publisher) {
		x.setList(publisher, l.Provider, nil)
	}
	if x.chain(publisher).Gaps {
		x.deleteAll(key(listSpace, string(publisher)))
		x.deleteAll(key(abandonedSpace, string(publisher)))
	}
}

// abandonAfter takes off a chain's lists what follows the advertisement that it now forks from.
func (x *tx) abandonAfter(publisher peer.ID, last cid.Cid) {
	ch := x.chain(publisher)
	if !ch.Gaps {
		return
	}
	var kept wire.Count
	if row, found := x.applied(last); found && row.Publisher == publisher {
		kept.N = row.place()
	} else if m, _ := x.markOf(last, publisher); x.settled(last, publisher) {
		kept.N = m.Sequence
	}
	x.set(key(abandonedSpace, string(publisher), ordered(ch.Sequence)), &kept)
	x.readListsAgain(publisher)
}

func (x *tx) readListsAgain(publisher peer.ID) {
	for _, l := range x.openLists(publisher) {
		x.readList(publisher, l.Provider, false)
	}
}

// abandoned reports whether what a chain listed at a Sequence is off its present branch. It follows the forks back from the last.
func (s *state) abandoned(publisher peer.ID, sequence uint64) bool {
	type fork struct{ at, from uint64 }
	var forks []fork
	s.scanFrom(key(abandonedSpace, string(publisher)), ordered(sequence), func(at string, value []byte) bool {
		var from wire.Count
		mustDecode(value, &from)
		forks = append(forks, fork{binary.BigEndian.Uint64([]byte(at)), from.N})
		return true
	})
	onBranch := uint64(math.MaxUint64)
	for _, f := range slices.Backward(forks) {
		if f.at < onBranch {
			onBranch = f.from
		}
	}
	return sequence > onBranch
}

// mayBeAbandoned reports whether an open list had rejected ad before its chain skipped a missing advertisement.
// Only that one's link could show that the chain has not forked from before ad.
func (s *state) mayBeAbandoned(publisher peer.ID, l *wire.OpenList, ad cid.Cid) bool {
	m := s.markFor(ad, publisher)
	return m.Provider != "" && m.Reason != "" && m.Sequence < l.Blind
}

// dropPassed deletes a list's items up to the last that the step passes, which has overtaken them.
func dropPassed(x *tx, a *wire.Advance, l *wire.OpenList) {
	before := l.Passed
	for i := range a.Ops {
		if op := &a.Ops[i]; op.Action == wire.Pass {
			m, _ := x.markOf(op.Ad.CID, a.Publisher)
			l.Passed = max(l.Passed, m.Sequence)
		}
	}
	if l.Passed == before {
		return
	}
	// The fifth rules store no Passed, so the range starts at the first item that is left.
	end := listKey(a.Publisher, l.Provider, l.Passed+1)
	x.t.Scan(listKey(a.Publisher, l.Provider, before), end, func(first, _ []byte) bool {
		x.deleteRange(bytes.Clone(first), end)
		return false
	})
}

// delist takes an advertisement off the list that is being read.
func (x *tx) delist(publisher peer.ID, ad cid.Cid) {
	m, _ := x.markOf(ad, publisher)
	if m.Provider != "" {
		x.delete(listKey(publisher, m.Provider, m.Sequence))
	}
	x.uncountRejection(publisher, ad)
}

// uncountRejection is for a marked advertisement that leaves its list.
func (x *tx) uncountRejection(publisher peer.ID, ad cid.Cid) {
	if r := &x.chain(publisher).Rejections; x.markFor(ad, publisher).Reason != "" {
		if r.Count -= min(r.Count, 1); r.Count == 0 {
			*r = wire.Rejections{}
		} else if r.Last == ad {
			*r = wire.Rejections{Count: r.Count}
		}
	}
}

// sweepListItem drops one that can never count again. A chain may return to an abandoned branch.
func (x *tx) sweepListItem(rest string, value []byte) (dropped bool) {
	var item listItem
	mustDecode(value, &item)
	publisher, _ := cutPeer(rest)
	m, _ := x.markOf(item.Ad, publisher)
	if m.Provider != "" && m.holds(x.chain(publisher)) && ordered(m.Sequence) == rest[len(rest)-orderedSize:] && m.Sequence > x.provider(m.Provider).furthestOn(publisher).Sequence {
		return false
	}
	x.delete(key(listSpace, rest))
	return true
}

// sweepSigner drops a row of signerSpace whose list is empty. A draft's lists are not in sight, so drafted says whether a publisher has one.
func (x *tx) sweepSigner(rest string, drafted func(publisher peer.ID) bool) (dropped bool) {
	_, name := cutPeer(rest)
	_, name = cutPeer(name)
	publisher, provider := cutPeer(name)
	if x.listsAny(publisher, peer.ID(provider), 0) || drafted(publisher) {
		return false
	}
	x.delete(key(signerSpace, rest))
	return true
}

// itemsPerPage bounds the work of one query.
const itemsPerPage = 1024

// admits reports whether a listed advertisement has every right that it needs.
func (s *state) admits(publisher, provider peer.ID, item *listItem, open bool) bool {
	return s.speaksFor(publisher, provider) && s.bars(provider, open) == "" &&
		!slices.ContainsFunc(item.Signers, func(r right) bool { return !s.signsFor(r.Speaker, r.Provider) })
}

// due reports whether an open list is to apply its item at a Sequence, and returns that one's mark.
func (s *state) due(publisher peer.ID, l *wire.OpenList, sequence uint64, item *listItem, open bool) (mark, bool) {
	m, found := s.onList(item.Ad, publisher)
	return m, found && m.Sequence == sequence && !overtakes(l, &m) && s.admits(publisher, l.Provider, item, open)
}

// doubtLists is for a provider whose policy has both widened and narrowed since a backup. What stays on its lists may have been applied in between.
func (x *tx) doubtLists(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		if x.lists_LacksPermission(publisher, id) && x.policy(id).Standing != wire.Denied {
			x.editChain(publisher).CatchUp.Rejected = wire.Finding{Text: "advertisements of " + id.String() + " may have been applied before the policy changed, and are now rejected"}
		}
	}
}

func (s *state) listPage(publisher, provider peer.ID, after uint64, open bool) *wire.ListPage {
	page, read := &wire.ListPage{Through: after}, 0
	l := s.openList(publisher, provider)
	if l == nil {
		return page
	}
	s.scanList(publisher, provider, max(after, l.Passed), func(sequence uint64, item listItem) bool {
		if _, due := s.due(publisher, l, sequence, &item, open); due {
			page.Ads = append(page.Ads, item.Ad)
		}
		read++
		page.Through, page.More = sequence, read == itemsPerPage
		return !page.More
	})
	return page
}

// listCache is what a step or a query has read or changed of the lists. Each map is by listName.
type listCache struct {
	// open holds nil for a list that is closed.
	open Map[string, *wire.OpenList]
	// heads are as the table has them.
	heads Map[string, listHead]
	// edited names the open lists that the step has changed.
	edited Map[string, bool]
	// emptied says of each list that the step has checked whether it deletes the stored items.
	emptied Map[string, bool]
	// added holds the keys that the step adds to each list.
	added Map[string, [][]byte]
}

func (s *state) cachedLists() *listCache { return local[listCache](s) }

// lists_Edit returns an open list that the step may change, or nil if it is closed.
func (x *tx) lists_Edit(publisher, provider peer.ID) *wire.OpenList {
	x.cachedLists().edited.Set(listName(publisher, provider), true)
	return x.openList(publisher, provider)
}

// lists_EndPass is for a list that has been read up to a Sequence. It closes the list unless more has been added, and reports whether it did.
func (x *tx) lists_EndPass(publisher peer.ID, l *wire.OpenList, through uint64) (closed bool) {
	if l.Through, l.Search = through, false; x.listsAny(publisher, l.Provider, through) {
		return false
	}
	x.setList(publisher, l.Provider, nil)
	x.chain(publisher).ListClosedAt = x.at
	return true
}

// lists_NoteGap is for a chain that has left something out, and not put it on a list.
func lists_NoteGap(ch *wire.Chain) { ch.Gaps = true }

// lists_CountRejection makes ad the last that its chain has rejected.
func (x *tx) lists_CountRejection(ch *wire.Chain, ad *wire.Ad, reason string) {
	ch.Rejections = wire.Rejections{Count: ch.Rejections.Count + 1, Last: ad.CID, Provider: ad.Provider, Reason: reason, Time: x.now}
}

// lists_AcceptAbandoned is the operator's word that the chain has not forked away from what an open list holds.
func lists_AcceptAbandoned(l *wire.OpenList) { l.Blind = 0 }

// lists_Restarted drops the lists of a chain that starts again.
func (x *tx) lists_Restarted(publisher peer.ID) {
	x.dropLists(publisher)
	x.chain(publisher).Rejections = wire.Rejections{}
}

// lists_Reindexed has every open list read from its start.
func (x *tx) lists_Reindexed() {
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		x.editChain(peer.ID(publisher)).ListClosedAt = 0
		x.readListsAgain(peer.ID(publisher))
		return true
	})
}

// lists_Swapped replaces the lists of a rebuild's providers on one chain by those of its draft.
// readAll means that the draft has read all of the chain.
func (x *tx) lists_Swapped(r *rebuild, p *part, drafted *wire.Chain, readAll bool) {
	ch := x.chain(p.Publisher)
	if p.Goal.Replaces {
		x.dropLists(p.Publisher)
		ch.Gaps, ch.OldRejections = false, false
	}
	ch.Gaps = ch.Gaps || drafted.Gaps
	for _, id := range x.spokenFor(p.Publisher) {
		if r.names(id) {
			x.deleteAll(key(listSpace, listName(p.Publisher, id)))
			x.setList(p.Publisher, id, nil)
		} else if p.Goal.Replaces && drafted.Gaps {
			x.readList(p.Publisher, id, false)
		}
	}
	if readAll {
		ch.Rejections = drafted.Rejections
	}
}

// lists_LacksPermission reports whether the policy rejects something that is on a list.
func (s *state) lists_LacksPermission(publisher, provider peer.ID) bool {
	lacks := s.chain(publisher).OldRejections && !s.speaksFor(publisher, provider)
	s.scanList(publisher, provider, 0, func(_ uint64, item listItem) bool {
		lacks = lacks || !s.admits(publisher, provider, &item, true)
		return !lacks
	})
	return lacks
}
