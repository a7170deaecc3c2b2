package replica

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A keyChange is a published shard map whose keys of Oblivious HTTP a front or spare lacked, and the time by which it must have it.
// No lease holds such a server to the log, so it could go on with retired keys for as long as its disk hangs.
type keyChange struct {
	mapVersion uint64
	due        time.Duration
}

// compareKeys notes the newer keys of a node or the catalog. Their words are a RenewPeriod apart, so those are due a lease after their publication.
func (r *Replica) compareKeys(mapVersion uint64, keyIDs string) {
	own, last := r.disk.note.Map, r.front.newKeys.Load()
	if own != nil && mapVersion > own.Version && keyIDs != own.OHTTP.IDs() && (last == nil || own.Version >= last.mapVersion) {
		r.front.newKeys.Store(&keyChange{mapVersion, r.env.Now() + replication.Lease - replication.RenewPeriod})
	}
}

// missesKeys reports whether a map lacks a change of keys that is due. Any goroutine may call it.
func (r *Replica) missesKeys(own *index.Map) bool {
	change := r.front.newKeys.Load()
	return change != nil && own != nil && own.Version < change.mapVersion && r.env.Now() >= change.due
}
