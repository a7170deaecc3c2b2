// Package gap works out, from the removals that a chain has yet to commit, where gaps end and what could vanish within them.
//
// A superseded advertisement leaves a gap: until its context is removed, lookups lack entries that the chain has. Content
// may be on its way through that context, from one that is removed within the gap to one that is filled within it. It
// would vanish for a while. Yet to put the removal off would break chain order.
//
// So a gap that has a removal of something stored, and then an addition, is committed as one step. If it cannot be, the
// chain waits before it. Any other gap may take many steps, and must not come to need that: so contexts that it both
// fills and removes, before another addition, are superseded too.
//
// A mirror may take over inside a gap, and learns of it from the last advertisement that was applied. If its head is short
// of the gap's end, it cannot tell which contexts to supersede, and so stores them all. Their removal then starts a step that
// must reach the end of the gap. A chain that cannot make that step waits at the removal.
//
// A gap ends where its removal stands in the chain, whoever applies that. Chains may speak for different providers, so a chain
// may be in a gap whose removal it only goes past.
package gap

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A Place counts a round's advertisements, up to some one.
type Place uint32

// A Removal is one that a round has yet to come to.
type Removal struct {
	// context is the short key of what it removes.
	context uint64
	Place   Place
	// additions counts the advertisements with entries before it.
	additions uint32
}

// PrecedesAdditionBy reports whether something is added between r and a later removal.
func (r Removal) PrecedesAdditionBy(later Removal) bool { return r.additions < later.additions }

func byContextAndPlace(a, b Removal) int {
	return cmp.Or(cmp.Compare(a.context, b.context), cmp.Compare(a.Place, b.Place))
}

func byPlace(r Removal, place Place) int { return cmp.Compare(r.Place, place) }

// An Outlook lists the removals that a round has yet to commit. All advertisements are added in chain order, and then it is finished.
// It names contexts by their short keys.
type Outlook struct {
	removals []Removal // in chain order
	// byContext holds indexes into removals, sorted by context and then place.
	byContext []int
	// stored[i] is 1 if removals[i] takes entries out of answers.
	stored []byte
	// others are the sound removals that the round will go past, sorted by context and then place.
	others    []Removal
	additions uint32
}

// AddAddition adds an advertisement that has entries.
func (o *Outlook) AddAddition() { o.additions++ }

// AddRemoval adds the removal of a context, with the ledger's verdict on it.
func (o *Outlook) AddRemoval(context uint64, place Place, v *wire.Verdict) {
	switch r := (Removal{context, place, o.additions}); {
	case v.Done:
	case v.Action == wire.Apply:
		var stored byte
		if v.Stored {
			stored = 1
		}
		o.removals, o.stored = append(o.removals, r), append(o.stored, stored)
	case !v.Unsound:
		o.others = append(o.others, r)
	}
}

// Finish makes the outlook ready for the methods below.
func (o *Outlook) Finish() {
	for i := range o.removals {
		o.byContext = append(o.byContext, i)
	}
	slices.SortStableFunc(o.byContext, func(i, k int) int { return cmp.Compare(o.removals[i].context, o.removals[k].context) })
	for n := 1; n < len(o.byContext); n++ {
		if o.removals[o.byContext[n]].context == o.removals[o.byContext[n-1]].context {
			o.stored[o.byContext[n]] = 0 // the first has taken what is stored now
		}
	}
	slices.SortFunc(o.others, byContextAndPlace)
}

// next returns the index of the first removal of a context after a place.
func (o *Outlook) next(context uint64, after Place) (i int, found bool) {
	n, _ := slices.BinarySearchFunc(o.byContext, Removal{context: context, Place: after + 1}, func(i int, r Removal) int { return byContextAndPlace(o.removals[i], r) })
	if n == len(o.byContext) || o.removals[o.byContext[n]].context != context {
		return 0, false
	}
	return o.byContext[n], true
}

// Next returns the first removal of a context after a place that the round will apply.
func (o *Outlook) Next(context uint64, after Place) (r Removal, found bool) {
	i, found := o.next(context, after)
	if found {
		r = o.removals[i]
	}
	return r, found
}

// End returns the first removal of a context after a place, whoever applies it.
func (o *Outlook) End(context uint64, after Place) (end Removal, found bool) {
	end, found = o.Next(context, after)
	i, _ := slices.BinarySearchFunc(o.others, Removal{context: context, Place: after + 1}, byContextAndPlace)
	if i < len(o.others) && o.others[i].context == context && (!found || o.others[i].Place < end.Place) {
		return o.others[i], true
	}
	return end, found
}

// NoteStored is for a context that has entries at a place.
func (o *Outlook) NoteStored(context uint64, at Place) {
	if i, found := o.next(context, at); found {
		o.stored[i] = 1
	}
}

// StoredAt returns the removal at a place, if there is one that takes entries out of answers.
func (o *Outlook) StoredAt(context uint64, place Place) (r Removal, found bool) {
	i, found := o.next(context, place-1)
	if !found || o.removals[i].Place != place || o.stored[i] == 0 {
		return Removal{}, false
	}
	return o.removals[i], true
}

// Exposes reports whether something stored is removed, and something else then added, between a place and a removal that Next has returned.
func (o *Outlook) Exposes(from Place, end Removal) bool {
	last, _ := slices.BinarySearchFunc(o.removals, end.Place, byPlace)
	first, _ := slices.BinarySearchFunc(o.removals[:last], from, byPlace)
	n := bytes.IndexByte(o.stored[first:last], 1)
	return n >= 0 && o.removals[first+n].PrecedesAdditionBy(end)
}
