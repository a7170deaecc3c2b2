package repair

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A recordsCopy fills an empty store with the records of providers and large contexts, and the bits of small ones.
// Each page is at whatever
// position its source has reached, and replaying the log from the first page's position makes them exact.
type recordsCopy struct {
	pageStream
	sources []Source
	// archived is set if the source is the archive.
	archived *archival.Offer
	next     replication.RecordsRequest
	// page, unless it is nil, waits for the store.
	page *replication.RecordsPage
	// newest is the newest generation at the first page. Later ones come from the log alone.
	newest index.Generation
	// replaying is set once the providers are through, without which the store would ignore a context.
	// The log then goes into the store between pages, or a long copy would fall behind its retention.
	replaying bool
	// replayed has the generations still to be copied that the log has written or removed. A page may be older than that.
	replayed map[index.Generation]bool
	// erased has the providers that it has removed, and with them all their contexts up to newest.
	erased map[index.ProviderNumber]bool
}

// onReplayed takes changes that go into the store.
func (c *recordsCopy) onReplayed(changes []index.Change) {
	note := func(g index.Generation) {
		if c.next.AfterGeneration < g && g <= c.newest {
			c.replayed[g] = true
		}
	}
	for _, change := range changes {
		for _, context := range change.Contexts {
			note(context.Generation)
		}
		for _, g := range change.Removed {
			note(g)
		}
		for _, n := range change.RemovedProviders {
			c.erased[n] = true
		}
	}
}

// replayedThrough returns, in order, those of c.replayed that are not past last.
func (c *recordsCopy) replayedThrough(last index.Generation) (list []index.Generation) {
	for g := range c.replayed {
		if g <= c.next.AfterGeneration {
			delete(c.replayed, g)
		} else if g <= last {
			list = append(list, g)
		}
	}
	slices.Sort(list)
	return list
}

// take returns what to store of the waiting page, and turns next into the manifest for that. Once it is stored, stored must be called.
func (c *recordsCopy) take(next *manifest.Manifest, cluster replication.ClusterID) (_ index.Change, stored func()) {
	page := c.page
	providers, contexts := page.Records.Providers, page.Records.Contexts
	first := !next.CopyingRecords
	if first {
		*next = manifest.Manifest{Name: next.Name, Cluster: cluster, Mark: page.ReadAt(), Newest: page.Newest}
		next.Assignment = next.Under(page.Records.Map, next.Name)
		c.newest, c.replayed, c.erased = page.Newest, map[index.Generation]bool{}, map[index.ProviderNumber]bool{}
	}
	if i := slices.IndexFunc(contexts, func(context index.Context) bool { return context.Generation > c.newest }); i >= 0 {
		contexts = contexts[:i]
	}
	small := page.Records.Small.Through(c.newest)
	reached := (&index.Change{Contexts: contexts, Small: small}).Newest()
	// A page of providers alone says nothing of the contexts.
	next.CopyingRecords, next.ExactFrom = reached > 0 || len(providers) > 0, max(next.ExactFrom, page.ReadAt().Position)
	change := index.Change{Contexts: slices.DeleteFunc(slices.Clone(contexts), func(context index.Context) bool {
		return c.replayed[context.Generation] || c.erased[context.Provider]
	})}
	change.Small = small.Without(c.replayedThrough(reached))
	if !c.replaying { // any that are left after that were born since the first page
		change.Providers = providers
	}
	return change, func() {
		c.next, c.replaying = c.next.After(*page), c.replaying || reached > 0
		if c.page = nil; first {
			c.next.AtLeast = page.ReadAt().Position
		}
	}
}
