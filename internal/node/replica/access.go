package replica

import (
	"errors"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/readindex"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Any goroutine may call the methods in this file.

// Begin returns a reading under the node's lease. Without one, if ReadIndex is likely
// to succeed, it returns a reading in which everything is in doubt.
func (r *Replica) Begin() (*Reading, error) {
	// The clock is read second: if the lease holds now, it held when the view was taken.
	reading, limits := r.lookups.reading()
	if reading == nil {
		return nil, ErrUnavailable
	}
	now := r.env.Now()
	if now >= limits.GraceUntil {
		reading.at.Doubted, reading.at.Bound = reading.at.Pending, reading.at.Durable
	}
	reading.unbounded = now >= limits.HeldUntil
	if reading.unbounded && now >= limits.AskableUntil {
		reading.Release()
		return nil, ErrUnavailable
	}
	return reading, nil
}

// ReadIndex gives done a reading that never returns ErrInDoubt, or ErrUnavailable. Its answers are
// true of a position that was the published one at some instant after the call. While the catalog
// is away, the reading returns ErrUnavailable for those that only the catalog could decide.
// It needs no lease. done runs on the loop.
func (r *Replica) ReadIndex(done func(*Reading, error)) {
	r.readIndex.Wait(func(outcome readindex.Outcome) {
		switch outcome {
		case readindex.Stored:
			reading, _ := r.lookups.reading()
			reading.at.Doubted, reading.at.Bound = nil, r.disk.Manifest().Position()
			done(reading, nil)
		case readindex.Leased:
			r.show() // the grace may have ended since the last time
			reading, _ := r.lookups.reading()
			reading.doubt = ErrUnavailable
			done(reading, nil)
		default:
			done(nil, ErrUnavailable)
		}
	})
}

// Map returns the newest published shard map that the node has, with the nodes' newest addresses, or nil.
func (r *Replica) Map() *index.Map { return r.addressed(r.lookups.shownMap.Load()) }

func (r *Replica) addressed(m *index.Map) *index.Map {
	return r.addresses.apply(m, r.fronts.list.Load())
}

// Published returns the newest position that the node knows to be published.
func (r *Replica) Published() index.Position { return index.Position(r.published.Load()) }

// ClusterVersion returns the one that the catalog has told of, or 0. Package version says what it allows.
func (r *Replica) ClusterVersion() uint64 { return r.catalog.ClusterVersion() }

// Ready returns nil if the node answers for all of its group's shards or, if it
// has none, can forward.
func (r *Replica) Ready() error {
	at, now := r.lookups.snapshot(), r.env.Now()
	switch {
	case at.contradicted:
		return errors.New("the catalog's log contradicts this node's")
	case at.Suspecting:
		return errors.New("some of this node's files are damaged, or cannot be read")
	case r.front != nil:
		return r.front.ready(at)
	case at.disputed && r.catalog.Importing():
		return errors.New("no node answers until `hushdex provider import` finds the index ready for readers")
	case at.disputed:
		return errors.New("another node, or a worker, holds changes that the catalog lacks, so none answers; `hushdex status` says what to do")
	case len(at.Owned) == 0 && !r.prober.InTouch(at.heardUntil):
		return errors.New("this node is out of touch with the catalog, and reaches no node that is ready")
	case len(at.Owned) == 0 && r.prober.Keys.Stale(at.Map):
		return errOldKeys
	case len(at.Owned) > 0 && now >= max(at.heardUntil, at.limits.HeldUntil):
		return errors.New("this node is out of touch with the catalog, and cannot answer without it. That needs most panel nodes, which must not have restarted or be ahead of this node. After --outlast, it also needs a majority of the members running with their data")
	case at.Map == nil:
		return errors.New("this node has no shard map yet")
	case !at.Held.Includes(at.Owned):
		return errors.New("this node is copying its shards")
	case len(at.Owned) > 0 && now >= max(at.limits.HeldUntil, at.limits.AskableUntil):
		if r.catalog.Withheld() {
			return errors.New("the catalog lets no node answer yet; `hushdex status` says what it waits for")
		}
		return errors.New("this node is catching up")
	}
	return nil
}

// Records pins the newest version that the node has, or returns nil if it has no store fit to serve.
func (r *Replica) Records() *Records {
	reading, _ := r.lookups.reading()
	if reading != nil && reading.at.Unfit {
		reading.Release()
		return nil
	}
	return (*Records)(reading)
}

// Cluster returns the cluster that Map is of, or 0.
func (r *Replica) Cluster() replication.ClusterID { return r.lookups.snapshot().Records.Cluster }

// KeyEstimate returns about how many distinct keys the whole index shows. It is 0 if the node holds
// too little to say, or may still be replaying the log and so have only a small part of its keys.
func (r *Replica) KeyEstimate() uint64 { return r.lookups.keyEstimate() }

// Warm returns an error until the cache has first been filled. A process answers before that, but with
// a fraction of its capacity, so a balancer should wait, and so should a rolling restart.
func (r *Replica) Warm() error {
	if r.warmup.Lasts(r.env.Now()) {
		return errors.New("this process has just started, and is still reading its files into memory")
	}
	return nil
}
