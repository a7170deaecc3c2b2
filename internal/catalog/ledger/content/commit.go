package content

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// Commit works out what nodes must be sent of the providers and contexts that a step has edited, and writes those contexts.
// It returns the generation of each of the step's runs, or 0 if that has been removed again.
func Commit(x *rows.Tx) []index.Generation {
	for _, id := range x.EditedProviders() {
		commitProvider(x, id)
	}
	commitContexts(x)
	commitTombstones(x)
	added := additionsOf(x)
	for i, owner := range added.owners {
		if owner != nil && owner.Generation != added.generations[i] {
			added.generations[i] = 0
		}
	}
	return added.generations
}

func commitProvider(x *rows.Tx, id peer.ID) {
	old, p := x.ProviderBefore(id), x.Provider(id)
	if x.At != rows.RestoredAt { // A restore sends nodes nothing, so a refresh must still find the difference.
		p.Withheld = policy.Denied(x.State, p.Extended)
	}
	if p.Hidden != old.Hidden {
		p.HiddenAt = x.At
	}
	if x.Rebuild == nil { // A draft's contexts count from its swap on.
		x.Global.Contexts += p.Contexts - old.Contexts
	}
	if sent := p.Sent(); p.Number != 0 && !p.Refetch.Unsent && (old.Refetch.Unsent || !coding.Equal(old.Sent(), sent)) {
		sealed := x.Sealer.Provider(seal.Provider{ID: id, Addrs: p.Addrs, Extended: Without(p.Extended, p.Withheld)})
		x.Change.Providers = append(x.Change.Providers, index.Provider{Number: p.Number, Hidden: sent.Hidden, Sealed: sealed})
		if sent.Hidden && !p.Draft {
			DropRetired(x, id)
		}
	}
}

func commitContexts(x *rows.Tx) {
	var small []index.Generation
	for _, old := range x.EditedContexts() {
		c := old.Now
		if commitContext(x, old, c) {
			small = append(small, c.Generation)
		}
		if old.Generation == 0 && c.Generation != 0 {
			dropTombstone(x, old.Name, anyPosition)
		} else if old.Generation != 0 && c.Generation == 0 {
			if g, left := leaveTombstone(x, old); left {
				small = append(small, g)
			}
		}
	}
	slices.Sort(small)
	for _, g := range small {
		x.Change.Small.Add(g)
	}
	for _, records := range [][]index.Context{x.Change.Contexts, x.Change.Inline} {
		slices.SortFunc(records, func(a, b index.Context) int { return cmp.Compare(a.Generation, b.Generation) })
	}
}

// commitContext reports whether the change must list the context as small.
func commitContext(x *rows.Tx, old *rows.EditedContext, c *rows.Context) (small bool) {
	c.Withheld = policy.Denied(x.State, c.Extension.Providers)
	small = c.Generation != 0 && x.Sealer != seal.Sealer{} && sendContext(x, old, c)
	extended := !c.Extension.Empty()
	if c.Life() != 0 || extended {
		x.Set(rows.Key(rows.ContextSpace, old.Name), c)
	} else {
		x.Delete(rows.Key(rows.ContextSpace, old.Name))
	}
	if extended {
		x.Set(rows.Key(rows.ExtensionSpace, old.Name))
	} else if !old.Extension.Empty() {
		x.Delete(rows.Key(rows.ExtensionSpace, old.Name))
	}
	if old.Generation != 0 && old.Generation != c.Generation && !x.ProviderBefore(old.Provider).Refetch.Unsent {
		x.Change.Removed = append(x.Change.Removed, old.Generation)
	}
	return small
}
