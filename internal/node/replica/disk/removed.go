package disk

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

const (
	// usualLookup outlasts a lookup by IPNI's own reader, and keepRemovedFor one that has waited out an overload.
	usualLookup    = 10 * time.Second
	keepRemovedFor = usualLookup + forward.AliasTimeout
	// maxRemovedBytes bounds the contexts that are kept, each of which counts removedOverhead more.
	maxRemovedBytes, removedOverhead = 32 << 20, 256
	// maxRemovedReads bounds what one write reads from the store for this, since lookups in doubt wait for it.
	maxRemovedReads = 1024
)

// removedContexts keeps contexts for a while after their removal, by alias. IPNI's own reader asks for each context's metadata
// after it has the entries, and leaves out any that has gone: content that moved between contexts would be nobody's.
//
// What is kept under an alias is the last record of its provider that had it. So it was live at some instant since any lookup found its entries.
type removedContexts struct {
	mu      sync.Mutex
	byAlias map[string]*removedContext
	// queue has the oldest first.
	queue []*removedContext
	bytes int
}

type removedContext struct {
	index.Context
	until time.Duration
}

func (c *removedContext) size() int { return len(c.Alias) + len(c.Sealed) + removedOverhead }

// note keeps the contexts that some changes are about to remove from a view. One that cannot be read, or whose provider is hidden, could not be served either.
func (rc *removedContexts) note(view store.View, changes []index.Change, now time.Duration) {
	rc.add(nil, now)
	if rc.empty() && !slices.ContainsFunc(changes, func(c index.Change) bool { return len(c.Removed) > 0 }) {
		return
	}
	written, reads := map[index.Generation]*index.Context{}, 0
	hidden := map[index.ProviderNumber]bool{}
	keep := func(c *index.Context) {
		isHidden, changed := hidden[c.Provider]
		if p, _ := view.Provider(c.Provider); !isHidden && (changed || !p.Hidden) {
			rc.add(c, now)
		}
	}
	for _, change := range changes {
		for _, p := range change.Providers {
			hidden[p.Number] = p.Hidden
		}
		// A small context's removal brings its record to the nodes that have its alias.
		records := slices.Concat(change.Contexts, change.Inline)
		for i := range records {
			c := &records[i]
			if len(c.Alias) == 0 {
				continue
			}
			written[c.Generation] = c
			if old, kept := rc.find(c.Alias, now); kept && old.Provider == c.Provider { // its next removal may be one that is not read
				rc.add(c, now)
			}
		}
		for _, g := range change.Removed {
			if c := written[g]; c != nil {
				keep(c)
			} else if !isLarge(view, g) {
				continue
			} else if reads++; reads <= maxRemovedReads {
				if next, err := view.Contexts(g-1, 1); err == nil && len(next) == 1 && next[0].Generation == g {
					keep(&next[0])
				}
			}
		}
	}
}

func isLarge(view store.View, g index.Generation) bool {
	m := []store.Match{{Generation: g}}
	return view.Describe(m, nil) && !m[0].Small
}

// add copies a context, which may be nil, and forgets those that are too old or too many.
func (rc *removedContexts) add(c *index.Context, now time.Duration) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if c != nil && len(c.Alias) > 0 {
		kept := &removedContext{*c, now + keepRemovedFor}
		kept.Alias, kept.Sealed = bytes.Clone(c.Alias), bytes.Clone(c.Sealed)
		if rc.byAlias == nil {
			rc.byAlias = map[string]*removedContext{}
		}
		rc.byAlias[string(c.Alias)], rc.queue, rc.bytes = kept, append(rc.queue, kept), rc.bytes+kept.size()
	}
	for len(rc.queue) > 0 && (rc.bytes > maxRemovedBytes || now >= rc.queue[0].until) {
		oldest := rc.queue[0]
		if rc.byAlias[string(oldest.Alias)] == oldest {
			delete(rc.byAlias, string(oldest.Alias))
		}
		rc.queue[0], rc.queue, rc.bytes = nil, rc.queue[1:], rc.bytes-oldest.size()
	}
}

func (rc *removedContexts) empty() bool {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	return len(rc.queue) == 0
}

func (rc *removedContexts) find(alias []byte, now time.Duration) (_ index.Context, found bool) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if c := rc.byAlias[string(alias)]; c != nil && now < c.until {
		return c.Context, true
	}
	return index.Context{}, false
}
