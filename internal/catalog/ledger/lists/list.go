// Package lists keeps the advertisements that a chain has rejected for want of a permission, so that they can be applied in order
// once the operator gives it.
package lists

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A chain goes past an advertisement that it rejects for want of a permission, and puts it on a list: one for each publisher and
// provider, in chain order. A command that gives a permission opens the lists that it may concern. The publisher's worker then
// fetches what is listed, and applies it in the list's own Scope. Meanwhile the chain adds that provider's new advertisements
// to the list, and goes on with the others'.

// A permission is what a key needs to speak for a provider.
type permission struct{ Speaker, Provider peer.ID }

func (r *permission) Code(c *coding.Coder) {
	coding.Text(c, &r.Speaker)
	coding.Text(c, &r.Provider)
}

// A listItem is an advertisement on a list. It counts while its mark does.
type listItem struct {
	Ad cid.Cid
	// Signers are the permissions that its signatures need, so that it is not fetched while one is lacking.
	Signers []permission
}

func (i *listItem) Code(c *coding.Coder) {
	c.CID(&i.Ad)
	coding.List(c, &i.Signers, coding.Record)
}

// Overtakes reports whether a marked advertisement was rejected before that, and so could undo later ones.
func Overtakes(l *wire.OpenList, m *history.Mark) bool {
	return m.Reason != "" && m.Position < l.OvertakenAt
}

func listName(publisher, provider peer.ID) string { return string(publisher) + string(provider) }

func listKey(publisher, provider peer.ID, sequence uint64) []byte {
	return rows.Key(rows.ListSpace, listName(publisher, provider), rows.Ordered(sequence))
}

// listCache is what a step or a query has read or changed of the lists. Each map is by listName.
type listCache struct {
	// open holds nil for a list that is closed.
	open rows.Map[string, *wire.OpenList]
	// heads are as the table has them.
	heads rows.Map[string, listHead]
	// edited names the open lists that the step has changed.
	edited rows.Map[string, bool]
	// emptied says of each list that the step has checked whether it deletes the stored items.
	emptied rows.Map[string, bool]
	// added holds the keys that the step adds to each list.
	added rows.Map[string, [][]byte]
}

func cachedLists(s *rows.State) *listCache { return rows.Local[listCache](s) }

// Opened returns a list that is being read, or nil if it is closed. A rebuild opens none.
func Opened(s *rows.State, publisher, provider peer.ID) *wire.OpenList {
	if s.Rebuild != nil || !s.Chain(publisher).Gaps {
		return nil
	}
	name := listName(publisher, provider)
	cache := cachedLists(s)
	l, known := cache.open[name]
	if stored := new(wire.OpenList); !known && s.Load(rows.Key(rows.OpenListSpace, name), stored) {
		l = stored
	}
	cache.open.Set(name, l)
	return l
}

// AllOpened returns a publisher's open lists, with those that this step has opened.
func AllOpened(s *rows.State, publisher peer.ID) (lists []wire.OpenList) {
	s.Scan(rows.Key(rows.OpenListSpace, string(publisher)), "", func(provider string, _ []byte) bool {
		Opened(s, publisher, peer.ID(provider))
		return true
	})
	for name, l := range cachedLists(s).open {
		if l != nil && name == listName(publisher, l.Provider) {
			lists = append(lists, *l)
		}
	}
	slices.SortFunc(lists, func(a, b wire.OpenList) int { return cmp.Compare(a.Provider, b.Provider) })
	return lists
}

// Edit returns an open list that the step may change, or nil if it is closed.
func Edit(x *rows.Tx, publisher, provider peer.ID) *wire.OpenList {
	cachedLists(x.State).edited.Set(listName(publisher, provider), true)
	return Opened(x.State, publisher, provider)
}

// setList closes it if l is nil.
func setList(x *rows.Tx, publisher, provider peer.ID, l *wire.OpenList) {
	name, cache := listName(publisher, provider), cachedLists(x.State)
	cache.open.Set(name, l)
	cache.edited.Set(name, true)
}

// Commit writes the open lists that a step has changed.
func Commit(x *rows.Tx) {
	cache := cachedLists(x.State)
	if len(cache.edited) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(cache.edited)) {
		if l := cache.open[name]; l != nil {
			x.Set(rows.Key(rows.OpenListSpace, name), l)
		} else {
			x.Delete(rows.Key(rows.OpenListSpace, name))
		}
	}
}

// scanList visits a list's items after a Sequence, but for those that a later advertisement of the provider has overtaken.
func scanList(s *rows.State, publisher, provider peer.ID, after uint64, visit func(sequence uint64, item listItem) bool) {
	after = max(after, s.Provider(provider).FurthestOn(publisher).Sequence)
	s.Scan(rows.Key(rows.ListSpace, listName(publisher, provider)), rows.Ordered(after), func(rest string, value []byte) bool {
		var item listItem
		rows.MustDecode(value, &item)
		return visit(binary.BigEndian.Uint64([]byte(rest)), item)
	})
}

func listsAny(s *rows.State, publisher, provider peer.ID, after uint64) (found bool) {
	scanList(s, publisher, provider, after, func(uint64, listItem) bool {
		found = true
		return false
	})
	return found
}

// Add puts the advertisement that a chain goes past at the end of its provider's list. An empty reason means that it only awaits its turn.
func Add(x *rows.Tx, publisher peer.ID, ad *wire.Ad, reason string) {
	ch, item := x.Chain(publisher), listItem{Ad: ad.CID, Signers: []permission{{ad.Signer, ad.Provider}}}
	for i, signer := range ad.ExtendedSigners[:min(len(ad.ExtendedSigners), len(ad.Extension.Providers))] {
		item.Signers = append(item.Signers, permission{signer, ad.Extension.Providers[i].ID})
	}
	item.Signers = slices.DeleteFunc(item.Signers, func(r permission) bool { return r.Speaker == r.Provider })
	for _, r := range item.Signers {
		if r.Provider != ad.Provider && !policy.SignsFor(x.State, r.Speaker, r.Provider) {
			x.Set(rows.Key(rows.SignerSpace, string(r.Speaker), string(r.Provider), listName(publisher, ad.Provider)))
		}
	}
	ch.Gaps = true
	sequence := history.TakePlace(ch)
	foreign := !policy.SpeaksFor(x.State, publisher, ad.Provider)
	history.SetMark(x, ad.CID, publisher, history.Mark{Kind: history.Rejected, Reason: reason, Provider: ad.Provider, Foreign: foreign})
	name, k := listName(publisher, ad.Provider), listKey(publisher, ad.Provider, sequence)
	x.Set(k, &item)
	cache := cachedLists(x.State)
	cache.added.Set(name, append(cache.added[name], k))
	if reason == "" && x.Rebuild == nil && Opened(x.State, publisher, ad.Provider) == nil { // it has closed since the verdict
		readList(x, publisher, ad.Provider, false)
	}
}

// Listed returns the mark of an advertisement that publisher's chain would apply if it had permission.
func Listed(s *rows.State, ad cid.Cid, publisher peer.ID) (m history.Mark, found bool) {
	m, found = history.MarkOf(s, ad, publisher)
	found = found && m.Kind == history.Rejected && !m.Overtaken && m.Holds(s.Chain(publisher))
	return m, found && (m.Provider == "" || !abandoned(s, publisher, m.Sequence))
}

// Remove takes an advertisement off the list that is being read.
func Remove(x *rows.Tx, publisher peer.ID, ad cid.Cid) {
	m, _ := history.MarkOf(x.State, ad, publisher)
	if m.Provider != "" {
		x.Delete(listKey(publisher, m.Provider, m.Sequence))
	}
	UncountRejection(x, publisher, ad)
}

// Empty drops and closes a provider's list, since its chain has passed a later advertisement that another chain has applied.
func Empty(x *rows.Tx, publisher, provider peer.ID) {
	name, cache := listName(publisher, provider), cachedLists(x.State)
	emptied, checked := cache.emptied[name]
	if emptied {
		for _, k := range cache.added[name] {
			x.Delete(k)
		}
	} else if x.Chain(publisher).Gaps {
		emptied = len(cache.added[name]) > 0 || !checked && listsAny(x.State, publisher, provider, 0)
		cache.emptied.Set(name, emptied)
		if emptied {
			x.DeleteAll(rows.Key(rows.ListSpace, name))
		}
	}
	delete(cache.added, name)
	if Opened(x.State, publisher, provider) != nil {
		setList(x, publisher, provider, nil)
	}
}

// DropPassed deletes a list's items up to the last that the step passes, which has overtaken them.
func DropPassed(x *rows.Tx, a *wire.Advance, l *wire.OpenList) {
	before := l.Passed
	for i := range a.Ops {
		if op := &a.Ops[i]; op.Action == wire.Pass {
			m, _ := history.MarkOf(x.State, op.Ad.CID, a.Publisher)
			l.Passed = max(l.Passed, m.Sequence)
		}
	}
	if l.Passed == before {
		return
	}
	// The fifth rules store no Passed, so the range starts at the first item that is left.
	end := listKey(a.Publisher, l.Provider, l.Passed+1)
	x.Table.Scan(listKey(a.Publisher, l.Provider, before), end, func(first, _ []byte) bool {
		x.DeleteRange(bytes.Clone(first), end)
		return false
	})
}

// EndPass notes that a list has been read up to a Sequence. It closes the list unless more has been added, and reports whether it did.
func EndPass(x *rows.Tx, publisher peer.ID, l *wire.OpenList, through uint64) (closed bool) {
	l.Through, l.Search = through, false
	if listsAny(x.State, publisher, l.Provider, through) {
		return false
	}
	setList(x, publisher, l.Provider, nil)
	x.Chain(publisher).ListClosedAt = x.At
	return true
}

// DropAll drops all of a publisher's lists.
func DropAll(x *rows.Tx, publisher peer.ID) {
	for _, l := range AllOpened(x.State, publisher) {
		setList(x, publisher, l.Provider, nil)
	}
	if x.Chain(publisher).Gaps {
		x.DeleteAll(rows.Key(rows.ListSpace, string(publisher)))
		x.DeleteAll(rows.Key(rows.AbandonedSpace, string(publisher)))
		NoteClosed(x, publisher) // which leaves no row of a stranger that is forgotten
	}
}

// admits reports whether a listed advertisement has every permission that it needs.
func admits(s *rows.State, publisher, provider peer.ID, item *listItem, open bool) bool {
	return policy.SpeaksFor(s, publisher, provider) && policy.Bars(s, provider, open) == "" &&
		!slices.ContainsFunc(item.Signers, func(r permission) bool { return !policy.SignsFor(s, r.Speaker, r.Provider) })
}

// due reports whether an open list is to apply its item at a Sequence, and returns that one's mark.
func due(s *rows.State, publisher peer.ID, l *wire.OpenList, sequence uint64, item *listItem, open bool) (history.Mark, bool) {
	m, found := Listed(s, item.Ad, publisher)
	return m, found && m.Sequence == sequence && !Overtakes(l, &m) && admits(s, publisher, l.Provider, item, open)
}

// itemsPerPage bounds the work of one query.
const itemsPerPage = 1024

// Page returns the next stretch of an open list, after a Sequence.
func Page(s *rows.State, publisher, provider peer.ID, after uint64, open bool) *wire.ListPage {
	page, read := &wire.ListPage{Through: after}, 0
	l := Opened(s, publisher, provider)
	if l == nil {
		return page
	}
	scanList(s, publisher, provider, max(after, l.Passed), func(sequence uint64, item listItem) bool {
		if _, due := due(s, publisher, l, sequence, &item, open); due {
			page.Ads = append(page.Ads, item.Ad)
		}
		read++
		page.Through, page.More = sequence, read == itemsPerPage
		return !page.More
	})
	return page
}

// LacksPermission reports whether the policy rejects something that is on a list.
func LacksPermission(s *rows.State, publisher, provider peer.ID) bool {
	lacks := s.Chain(publisher).OldRejections && !policy.SpeaksFor(s, publisher, provider)
	scanList(s, publisher, provider, 0, func(_ uint64, item listItem) bool {
		lacks = lacks || !admits(s, publisher, provider, &item, true)
		return !lacks
	})
	return lacks
}
