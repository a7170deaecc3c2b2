package replica

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// prepared is how far the log can have been published on this node's word. Changes that the node
// has on disk past that position put nothing in doubt.
type prepared struct {
	position index.Position
	// known is set once a leader that answers for the log has told this process the position. Until
	// then, an earlier process of this name may have prepared for more, whatever the disk says.
	known bool
	// id is the last prepare heard of, which reports echo.
	id replication.PrepareID
	// serial is that of the last report before a notice set position. A reply to that report
	// or an earlier one may be older than that notice, and must not lower it.
	serial uint64
}

// notePrepare takes a notice's word on what may be published next, and reports whether to tell the leader now.
func (r *Replica) notePrepare(m replication.Notice) (request replication.LeaseRequest, tell bool) {
	p := &r.prepared
	if !m.Authoritative && m.Prepare == 0 {
		// A prepare seems to have been withdrawn, which only a reply can confirm.
		return replication.RequestNotice, len(m.Members) == 0 && m.Prepared < p.position
	}
	if m.Authoritative && m.Serial > p.serial {
		p.position = m.Prepared
	}
	p.position, p.serial, p.known = max(p.position, m.Prepared), r.lease.serial, p.known || m.Authoritative
	if m.Prepare == 0 || m.Prepare == p.id {
		return replication.RequestNothing, false
	}
	p.id = m.Prepare
	return replication.RequestNothing, true
}

// graceUntil counts peer leases too: a node's silence makes no majority, so they bound publication by themselves.
func (r *Replica) graceUntil() time.Duration { return max(r.lease.graceUntil, r.peers.usableUntil) }

// bound returns the furthest that publication can have come by now, if the node has a lease.
func (r *Replica) bound() index.Position {
	bound := max(r.prepared.position, r.peers.bound)
	if r.env.Now() >= r.graceUntil() {
		bound = max(bound, r.disk.durable.Position)
	}
	return bound
}

// touchedThrough indexes the changes that lie between the store and a position.
func (d *disk) touchedThrough(at index.Position) (touched []*pendingChanges) {
	for _, s := range d.pending {
		if len(s.Changes) > 0 && s.Changes[0].Position <= at {
			touched = append(touched, s.touched)
		}
	}
	return touched
}
