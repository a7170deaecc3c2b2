package probe

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Keys tells whether a server's keys, of Oblivious HTTP and of readers, are current. It could otherwise go on with retired ones for as long as its disk hangs.
type Keys struct {
	env loop.Env
	// change is the last change of keys that a node or the catalog was seen to have first.
	change atomic.Pointer[keyChange]
	last   atomic.Pointer[keyReport]
}

// A keyChange is a published shard map whose keys the server lacked, and the time by which it must have it.
type keyChange struct {
	mapVersion uint64
	due        time.Duration
}

// A keyReport is what a node or the catalog said of the keys. It holds until a lease after it was asked for.
type keyReport struct {
	mapVersion uint64
	keyIDs     string
	until      time.Duration
	// agreedUntil is the latest until of an earlier report that the server's map agreed with.
	agreedUntil time.Duration
}

func (r *keyReport) agrees(own *index.Map) bool {
	return own != nil && (r.mapVersion <= own.Version || r.keyIDs == own.KeyIDs())
}

// validUntil returns how long a map's keys are known not to have been retired. r may be nil.
func (r *keyReport) validUntil(own *index.Map) time.Duration {
	if r == nil {
		return 0
	} else if r.agrees(own) {
		return max(r.until, r.agreedUntil)
	}
	return r.agreedUntil
}

// Compare takes the reply to a request that was sent at some time. Those are a RenewPeriod apart,
// so newer keys are due a lease after their publication. own may be nil.
func (k *Keys) Compare(own *index.Map, mapVersion uint64, keyIDs string, sent time.Duration) {
	now := k.env.Now()
	if sent > now { // an earlier process's request
		return
	}
	report := &keyReport{mapVersion, keyIDs, sent + replication.Lease, k.last.Load().validUntil(own)}
	k.last.Store(report)
	if last := k.change.Load(); own != nil && !report.agrees(own) && (last == nil || own.Version >= last.mapVersion) {
		k.change.Store(&keyChange{mapVersion, now + replication.Lease - replication.RenewPeriod})
	}
}

// Stale reports whether a map lacks a change of keys that is due, or may do so, as after a restart or a pause. Any goroutine may call it.
func (k *Keys) Stale(own *index.Map) bool {
	change, now := k.change.Load(), k.env.Now()
	return own != nil && (now >= k.last.Load().validUntil(own) || change != nil && own.Version < change.mapVersion && now >= change.due)
}
