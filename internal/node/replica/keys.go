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

func keyIDs(m *index.Map) string {
	var ids []byte
	for _, key := range m.OHTTP.Accepted() {
		ids = append(ids, key.ID)
	}
	return string(ids)
}

// compareKeys notes a node's newer keys. Probes are a RenewPeriod apart, so they are due a lease after the node got them.
func (r *Replica) compareKeys(own *index.Map, reply replication.ReadyProbe) {
	last := r.front.newKeys.Load()
	if reply.MapVersion > own.Version && reply.KeyIDs != keyIDs(own) && (last == nil || own.Version >= last.mapVersion) {
		r.front.newKeys.Store(&keyChange{reply.MapVersion, r.env.Now() + replication.Lease - replication.RenewPeriod})
	}
}

// missesKeys reports whether a map lacks a change of keys that is due. Any goroutine may call it.
func (r *Replica) missesKeys(own *index.Map) bool {
	change := r.front.newKeys.Load()
	return change != nil && own != nil && own.Version < change.mapVersion && r.env.Now() >= change.due
}
