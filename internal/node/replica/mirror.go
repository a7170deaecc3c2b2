package replica

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/replica/lease"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A Mirror gives lookups readings of a store that its owner keeps up to date outside any cluster, as a local copy does.
// Nothing that lookups do or meet reaches the owner. Show and Hide are for one goroutine at a time, and the rest for any.
type Mirror struct {
	lookups lookups
	shards  atomic.Pointer[mirrorMap]
}

type mirrorMap struct {
	*index.Map
	cluster replication.ClusterID
}

// A MirrorState is one state of the store.
type MirrorState struct {
	// View passes to the mirror.
	View    store.View
	Entries int64
	// Map gives every slot to one node. The store must have them all, since one reader's lookup can need several.
	Map     *index.Map
	Records disk.RecordsVersion
	// Memos must be replaced once the store has got entries other than by the changes in Recent.
	Memos  *changeset.Memos
	Recent changeset.Recent
	// Until is when lookups must stop using it.
	Until time.Duration
}

// NewMirror takes a monotonic clock. It refuses lookups until Show.
func NewMirror(now func() time.Duration) *Mirror {
	m := new(Mirror)
	m.lookups.now, m.lookups.estimator = now, disk.NewEstimator(rand.Uint64())
	m.shards.Store(new(mirrorMap))
	return m
}

// Show replaces the state that lookups see. It may wait for the disk.
func (m *Mirror) Show(s MirrorState) {
	all, at := index.Spans{index.Everything}, s.View.State().Position
	assignment := manifest.Assignment{Map: s.Map, Held: all, Owned: all, Wanted: all}
	if old := m.lookups.snapshot(); old.View == nil || old.Bound != at {
		m.lookups.estimator.Update(s.View, s.Entries, assignment)
	}
	m.shards.Store(&mirrorMap{s.Map, s.Records.Cluster})
	m.replace(snapshot{
		Snapshot: disk.Snapshot{View: s.View, Assignment: assignment, Durable: at, Bound: at, Recent: s.Recent, Records: s.Records},
		memos:    s.Memos, replayed: true, limits: lease.Limits{HeldUntil: s.Until},
	})
}

// Hide lets go of the state. Readings of it may last a while longer.
func (m *Mirror) Hide() { m.replace(snapshot{Snapshot: disk.Snapshot{Bound: m.Published()}}) }

func (m *Mirror) replace(next snapshot) {
	old := m.lookups.snapshot().View
	if m.lookups.show(next); old != nil {
		old.Release()
	}
}

// Busy reports whether any reading has yet to be released.
func (m *Mirror) Busy() bool { return m.lookups.readers.Load() > 0 }

// Current reports whether Begin would succeed.
func (m *Mirror) Current() bool { return m.lookups.now() < m.lookups.snapshot().limits.HeldUntil }

// Begin returns a reading in which nothing is in doubt, or ErrUnavailable.
func (m *Mirror) Begin() (*Reading, error) {
	reading, limits := m.lookups.reading()
	if reading == nil {
		return nil, ErrUnavailable
	}
	if m.lookups.now() >= limits.HeldUntil {
		reading.Release()
		return nil, ErrUnavailable
	}
	return reading, nil
}

// ReadIndex is Begin.
func (m *Mirror) ReadIndex(done func(*Reading, error)) { done(m.Begin()) }

// Records is as in a Replica.
func (m *Mirror) Records() *Records {
	reading, _ := m.lookups.reading()
	return (*Records)(reading)
}

// Map returns the last that was shown, or nil.
func (m *Mirror) Map() *index.Map { return m.shards.Load().Map }

// Cluster returns the cluster that Map is of, or 0.
func (m *Mirror) Cluster() replication.ClusterID { return m.shards.Load().cluster }

// Published returns the position that was last shown.
func (m *Mirror) Published() index.Position { return m.lookups.snapshot().Bound }

// KeyEstimate is as in a Replica.
func (m *Mirror) KeyEstimate() uint64 { return m.lookups.keyEstimate() }
