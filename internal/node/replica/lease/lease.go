// Package lease decides when a node may answer without asking the catalog, and how far the log may be published meanwhile.
//
// A lease comes from the catalog's leader, which then publishes nothing that the node has not prepared for.
// While the catalog is unavailable, it comes from the lease grants of a majority of the panel.
package lease

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/panel"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A Log is what leases need to know of the node's data.
type Log interface {
	// Durable returns how far the log is on disk.
	Durable() replication.Mark
}

// A Holder is one process's leases. Its methods run on the loop.
type Holder struct {
	env loop.Env
	// log is nil while the node has no data.
	log Log

	incarnation replication.Incarnation
	serial      uint64
	until       time.Duration
	// graceUntil is when the leader may take the node's silence for a prepare of all that it has on disk.
	graceUntil time.Duration
	// enrollingUntil stands in for until while the leader cannot grant a lease yet. Each lookup then needs a read index.
	enrollingUntil time.Duration

	prepared prepared
	// cover is what the panel's grants gave at the last call of Limits.
	cover panel.Cover
}

// New returns a Holder without a lease, and without a log.
func New(env loop.Env) *Holder {
	return &Holder{env: env, incarnation: replication.Incarnation(env.Rand().Uint64())}
}

// Attach gives the holder the node's data.
func (h *Holder) Attach(log Log) { h.log = log }

// Detach is for a node that gives up its data. It must have released its lease.
func (h *Holder) Detach() { h.log, h.prepared.known = nil, false }

// Incarnation names the node's present series of reports. A notice to another is void.
func (h *Holder) Incarnation() replication.Incarnation { return h.incarnation }

// Serial returns that of the last report.
func (h *Holder) Serial() uint64 { return h.serial }

// Granted reports whether the node has a lease from the leader.
func (h *Holder) Granted() bool { return h.env.Now() < h.until }

// Held reports whether the node has a lease from the leader or, as of the last call of Limits, from a panel.
func (h *Holder) Held() bool { return h.env.Now() < max(h.until, h.cover.Until) }

// Bound returns the furthest that publication can have come by now, if a lease is Held.
func (h *Holder) Bound() index.Position {
	bound := max(h.prepared.position, h.cover.Bound)
	if h.env.Now() >= h.graceEnd() {
		bound = max(bound, h.log.Durable().Position)
	}
	return bound
}

// graceEnd counts the panel's grants too, which bound publication by themselves.
func (h *Holder) graceEnd() time.Duration { return max(h.graceUntil, h.cover.Until) }

// Limits say what lookups may do, so that they need only read the clock.
type Limits struct {
	// Until HeldUntil, nothing is published past Bound or, from GraceUntil on, past all that is on disk.
	HeldUntil, GraceUntil time.Duration
	Bound                 index.Position
	// Past HeldUntil and until AskableUntil, the node can answer after asking the leader.
	AskableUntil time.Duration
}

// Limits works out the present ones. It must be called after each change to the holder, its log or the cover.
func (h *Holder) Limits(cover panel.Cover) Limits {
	h.cover = cover
	l := Limits{HeldUntil: max(h.until, h.cover.Until), GraceUntil: h.graceEnd(), AskableUntil: h.enrollingUntil}
	if h.log != nil {
		l.Bound = h.Bound()
	}
	return l
}

// NextReport starts a report, with the fields that are about leases. A node that has slots to
// answer for asks for a lease with every notice, and with every report while it has none.
func (h *Holder) NextReport(request replication.LeaseRequest, holdsSlots bool) replication.Report {
	if holdsSlots && (request == replication.RequestNotice || request == replication.RequestNothing && !h.Granted()) {
		request = replication.RequestLease
	}
	h.serial++
	now, durable := h.env.Now(), h.log.Durable()
	m := replication.Report{
		Incarnation: h.incarnation, Serial: h.serial, LeaseRequest: request, Sent: now, Durable: durable, Leased: h.Granted(),
		Prepare: h.prepared.id, Prepared: durable.Position,
	}
	if h.prepared.known {
		m.Prepared = min(m.Prepared, h.prepared.position)
	}
	return m
}

// A Reaction is what a notice calls for. Lookups must get the new Limits before any report is sent.
type Reaction struct {
	// Release is set if the node alone holds up publication.
	Release bool
	// Outlived is set if the lease has ended although the clock says otherwise, as after a pause of the machine. It must be released too.
	Outlived bool
	// Report is set if the leader is to get a report now, which asks for Request.
	Report  bool
	Request replication.LeaseRequest
}

// OnNotice takes a notice to the present incarnation, from a leader whose log agrees with the node's.
func (h *Holder) OnNotice(m replication.Notice) (r Reaction) {
	r.Outlived = h.Granted() && m.Published > h.log.Durable().Position
	r.Request, r.Report = h.prepared.onNotice(m, h.serial)
	switch m.LeaseDecision {
	case replication.Disputed:
		h.until, h.enrollingUntil, h.prepared.known = 0, 0, false
	case replication.Granted:
		h.until, h.enrollingUntil = max(h.until, m.Sent+replication.Lease), 0
		h.graceUntil = max(h.graceUntil, m.Sent+m.Grace())
	case replication.Enrolling:
		h.enrollingUntil = m.Sent + replication.Lease
	case replication.Lagging:
		r.Release = h.Granted()
	}
	return r
}

// OnContradiction takes a leader's word that the node has followed another log.
func (h *Holder) OnContradiction() { h.prepared.known = false }

// Release hands back every lease. It calls tell to stop lookups and send the incarnation's last report.
// Grants still on their way name that incarnation, and so are void.
func (h *Holder) Release(tell func()) {
	h.until, h.graceUntil, h.enrollingUntil = 0, 0, 0
	tell()
	h.incarnation = replication.Incarnation(h.env.Rand().Uint64())
}
