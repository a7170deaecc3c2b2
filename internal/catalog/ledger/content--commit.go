package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// content_Commit works out what nodes must be sent of the providers and contexts that a step has edited, and writes those contexts.
// It returns the generation of each of the step's runs, or 0 if that has been removed again.
func (x *tx) content_Commit() []index.Generation {
	for _, id := range x.editedProviders() {
		x.commitProvider(id)
	}
	x.commitContexts()
	x.commitTombstones()
	added := x.additions()
	for i, owner := range added.owners {
		if owner != nil && owner.Generation != added.generations[i] {
			added.generations[i] = 0
		}
	}
	return added.generations
}

func (x *tx) commitProvider(id peer.ID) {
	old, p := x.providerBefore(id), x.provider(id)
	if x.at != restoredAt { // A restore sends nodes nothing, so a refresh must still find the difference.
		p.Withheld = x.denied(p.Extended)
	}
	if p.Hidden != old.Hidden {
		p.HiddenAt = x.at
	}
	if x.rebuild == nil { // A draft's contexts count from its swap on.
		x.global.Contexts += p.Contexts - old.Contexts
	}
	if sent := p.sent(); p.Number != 0 && !p.Refill.Unsent && (old.Refill.Unsent || !bytes.Equal(coding.Encode(old.sent()), coding.Encode(sent))) {
		sealed := x.sealer.Provider(seal.Provider{ID: id, Addrs: p.Addrs, Extended: without(p.Extended, p.Withheld)})
		x.change.Providers = append(x.change.Providers, index.Provider{Number: p.Number, Hidden: sent.Hidden, Sealed: sealed})
		if sent.Hidden && !p.Draft {
			x.dropRetired(id)
		}
	}
}

func (x *tx) commitContexts() {
	var small []index.Generation
	for _, old := range x.editedContexts() {
		c := old.now
		if x.commitContext(old, c) {
			small = append(small, c.Generation)
		}
		if old.Generation == 0 && c.Generation != 0 {
			x.dropTombstone(old.name, anyPosition)
		} else if old.Generation != 0 && c.Generation == 0 {
			if g, left := x.leaveTombstone(old); left {
				small = append(small, g)
			}
		}
	}
	slices.Sort(small)
	for _, g := range small {
		x.change.Small.Add(g)
	}
	for _, records := range [][]index.Context{x.change.Contexts, x.change.Inline} {
		slices.SortFunc(records, func(a, b index.Context) int { return cmp.Compare(a.Generation, b.Generation) })
	}
}

// commitContext reports whether the change must list the context as small.
func (x *tx) commitContext(old *oldContext, c *contextRecord) (small bool) {
	c.Withheld = x.denied(c.Extension.Providers)
	small = c.Generation != 0 && x.sealer != seal.Sealer{} && x.sendContext(old, c)
	extended := !c.Extension.Empty()
	if c.life() != 0 || extended {
		x.set(key(contextSpace, old.name), c)
	} else {
		x.delete(key(contextSpace, old.name))
	}
	if extended {
		x.set(key(extensionSpace, old.name))
	} else if !old.Extension.Empty() {
		x.delete(key(extensionSpace, old.name))
	}
	if old.Generation != 0 && old.Generation != c.Generation && !x.providerBefore(old.provider).Refill.Unsent {
		x.change.Removed = append(x.change.Removed, old.Generation)
	}
	return small
}
