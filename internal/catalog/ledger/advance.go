package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// noteQueued keeps the step's waypoint, and returns the advertisements that may be marked. A chain may have no start, so both are bounded.
func noteQueued(x *tx, a *wire.Advance) []cid.Cid {
	ch, queued, most := x.chain(a.Publisher), a.Queued, x.rules().QueuedMarks
	if len(queued) == 0 || ch.Marked >= 2*most {
		return nil
	} else if ch.Marked >= most {
		queued = queued[:1]
	}
	if ch.Marked += uint64(len(queued)); a.Waypoint {
		x.set(key(waypointSpace, string(a.Publisher), ordered(x.at), queued[0].KeyString()))
	}
	return queued
}

func (x *tx) dropWaypoints(publisher peer.ID) {
	x.scan(key(waypointSpace, string(publisher)), "", func(string, []byte) bool {
		x.deleteAll(key(waypointSpace, string(publisher))) // only if needed: range deletions slow reads
		return false
	})
}
