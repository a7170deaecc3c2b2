package exporter

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

var (
	// errLost reports that no exporter can go on with a series.
	errLost = errors.New("the series cannot go on")
	// errReplaced reports that the store's newest series is another one.
	errReplaced = errors.New("another exporter has begun a new series")
)

// A series is what an exporter knows of the one that it works on. Three goroutines write its changes, write its bases, and expire both.
type series struct {
	export.Series
	files
	exporter *Exporter
	number   uint64
	withhold withholder
	// repairBytes is how much copies have had read from the nodes since the newest base.
	repairBytes atomic.Int64

	mu sync.Mutex
	// last is the newest file of changes that is known.
	last export.Changes
	// first is the number of the oldest that is of use.
	first uint64
	// base is the newest complete one, or nil. No base up to the number damagedBase is offered.
	base        *export.Base
	damagedBase uint64
	// next is the sync that has yet to begin. everSynced is set once one has succeeded.
	next       *syncResult
	everSynced bool
}

func newSeries(e *Exporter, number uint64) *series {
	return &series{exporter: e, number: number, next: newSyncResult(), withhold: withholder{turn: make(chan struct{}, 1)}}
}

func (s *series) run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.follow(ctx) })
	tasks.Go(func() error { return s.keepBases(ctx) })
	tasks.Go(func() error { return s.keepExpiring(ctx) })
	return tasks.Wait()
}

// request begins one for a node's page.
func (s *series) request(atLeast index.Position) replication.Request {
	return replication.Request{Cluster: s.Cluster, AtLeast: atLeast, Export: s.exporter.reporter.clusterVersion.Load() >= version.Eighth}
}

func (s *series) lastPlace() export.Place {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.Through
}

func (s *series) synced() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.everSynced
}

// offered returns the base that a copy can begin with, or nil.
func (s *series) offered() *export.Base {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.base == nil || s.base.Number <= s.damagedBase || s.base.From.Number+1 < s.first {
		return nil
	}
	return s.base
}

// oldest returns the number of the oldest file of changes that is of use.
func (s *series) oldest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.first, 1)
}

// dropBefore notes that the changes before a number are gone.
func (s *series) dropBefore(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.first = max(s.first, number)
}

// dropBase notes that a base is of no use, so that a new one is written.
func (s *series) dropBase(number uint64, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number > s.damagedBase {
		s.exporter.cfg.Log.Error("giving up a base, and writing another", "base", number, "reason", why)
		s.damagedBase = number
	}
}
