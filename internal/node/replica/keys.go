package replica

import (
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var errOldKeys = errors.New("the keys of Oblivious HTTP may have changed, and this server has yet to store that; if this lasts, check its disk")

// A keyChange is a published shard map whose keys of Oblivious HTTP a front or spare lacked, and the time by which it must have it.
// No lease holds such a server to the log, so it could go on with retired keys for as long as its disk hangs.
type keyChange struct {
	mapVersion uint64
	due        time.Duration
}

// A keyWord is what a node or the catalog last said of the keys. It holds until a lease after it was asked for.
type keyWord struct {
	mapVersion uint64
	keyIDs     string
	until      time.Duration
	// agreedUntil is the latest until of an earlier word that the server's map agreed with.
	agreedUntil time.Duration
}

func (w *keyWord) agrees(own *index.Map) bool {
	return own != nil && (w.mapVersion <= own.Version || w.keyIDs == own.OHTTP.IDs())
}

// vouchedUntil returns how long a map's keys are known not to have been retired.
func (w *keyWord) vouchedUntil(own *index.Map) time.Duration {
	if w == nil {
		return 0
	} else if w.agrees(own) {
		return max(w.until, w.agreedUntil)
	}
	return w.agreedUntil
}

// compareKeys takes the reply to a request that was sent at some time. Those are a RenewPeriod apart, so newer keys are due a lease after their publication.
func (r *Replica) compareKeys(mapVersion uint64, keyIDs string, sent time.Duration) {
	f, own, now := &r.front, r.disk.note.Map, r.env.Now()
	if sent > now { // an earlier process's request
		return
	}
	word := &keyWord{mapVersion, keyIDs, sent + replication.Lease, f.keyWord.Load().vouchedUntil(own)}
	f.keyWord.Store(word)
	if last := f.newKeys.Load(); own != nil && !word.agrees(own) && (last == nil || own.Version >= last.mapVersion) {
		f.newKeys.Store(&keyChange{mapVersion, now + replication.Lease - replication.RenewPeriod})
	}
}

// missesKeys reports whether a map lacks a change of keys that is due, or may do so, as after a restart or a pause. Any goroutine may call it.
func (r *Replica) missesKeys(own *index.Map) bool {
	change, now := r.front.newKeys.Load(), r.env.Now()
	return own != nil && (now >= r.front.keyWord.Load().vouchedUntil(own) || change != nil && own.Version < change.mapVersion && now >= change.due)
}
