package raftlog

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// readers is how many rows are read ahead at once. A disk takes about as long for them all as for one.
	readers = 16
	// aheadEntries bounds a batch that is read ahead, so that its rows still lie in the cache when the applier comes to them.
	aheadEntries = 512
)

// readsAhead reports whether the applier may have to wait for the disk.
func (m *Member) readsAhead() bool { return m.cfg.Reads != nil && m.tables.uncached.Load() }

// readAhead starts to bring a batch's rows into the cache, so that the applier need not wait for the disk once for each. Call stop after the batch.
func (m *Member) readAhead(g *tableDB, entries []logEntry) (stop func()) {
	snapshot, filter := g.snapshot()
	view := func(read func(*reader)) error {
		return attempt(func() {
			r := &reader{from: snapshot, filter: filter}
			defer r.close()
			read(r)
		})
	}
	var stopped atomic.Bool
	var reading errgroup.Group
	reading.SetLimit(1 + readers)
	reading.Go(func() error {
		return view(func(r *reader) {
			for i := 0; i < len(entries) && !stopped.Load(); i++ {
				for _, key := range m.cfg.Reads(r, entries[i].entry()) {
					if !filter.lacks(key) && !stopped.Load() {
						reading.Go(func() error { return view(func(r *reader) { r.Get(key) }) })
					}
				}
			}
		})
	})
	return func() {
		stopped.Store(true)
		_ = g.check(reading.Wait())
		_ = g.check(snapshot.Close())
	}
}
