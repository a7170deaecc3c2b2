package raftlog

import (
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// This file watches the lane that carries entries and copies of the table.

const (
	// probeSize is more than a jumbo frame. Members send each other that much every second, on that lane.
	probeSize = 10_000
	// blockedTicks is how long it may bring nothing.
	blockedTicks = 5 * secondTicks
	// While no message on it is within lateBulk of the other lane, it must bring busyBulk bytes in blockedTicks, whole messages
	// or not. Less is a crawl, and no overload. A link of 2 Mbit/s brings each of two members more, and one of 1 Mbit/s less, even if shared unevenly.
	lateBulk, busyBulk = 2 * time.Second, 440 << 10
	// For lenientFor after a member has given way for a link that crawled, it takes no other for crawling. So the lead does not circle among equally slow links.
	lenientFor = 10 * time.Minute
	// A link that takes crawledBytes in crawledTicks crawls. One that takes less passes no large message.
	crawledBytes, crawledTicks = 2 * probeSize, 3 * secondTicks
)

// A bulkLane is what a member knows of that lane from one peer.
type bulkLane struct {
	// from is the connection of its last message, and echo is that of the envelope.
	from loop.Addr
	echo time.Duration
	// passedAt is the tick at which it was last found to work, or at which this incarnation was first heard. It had then brought so many bytes.
	passedAt int
	received uint64
	// sentAt is the tick at which the lane to the peer had taken another crawledBytes, and sent in all.
	sentAt int
	sent   uint64
}

func (m *Member) probeAll() {
	for p := range m.others() {
		m.env.Send(p.addr, loop.Bulk, append(m.head(p, probeKind), zeros[:probeSize]...))
	}
}

// noteBulk takes a message that has come on the lane.
func (m *Member) noteBulk(p *peer, from loop.Addr, e envelope) {
	if p.bulk.echo = max(p.bulk.echo, e.echo); from != p.bulk.from {
		p.bulk.from, p.bulk.received = from, 0
	}
	if p.sent-e.sent < lateBulk {
		p.bulk.passedAt = m.ticks
	}
}

// tickBulk counts the bytes of messages that are late, or still arriving.
func (m *Member) tickBulk() {
	lenient := m.env.Now() < m.lenientUntil
	for p := range m.others() {
		b, progress := &p.bulk, m.env.Progress(p.bulk.from, loop.Bulk)
		if b.passedAt == m.ticks-1 || progress.Received < b.received {
			b.received = progress.Received
		}
		if came := progress.Received - b.received; came >= busyBulk || lenient && came > 0 && progress.Moving {
			b.passedAt, b.received = m.ticks, progress.Received
		}
		if sent := m.env.Progress(p.addr, loop.Bulk).Sent; sent >= b.sent+crawledBytes {
			b.sentAt, b.sent = m.ticks, sent
		} else {
			b.sent = min(b.sent, sent)
		}
	}
}

// noteGivingWay follows a leader's stepping down for its link. One that passed no large message says nothing of how fast the others' are.
func (m *Member) noteGivingWay() {
	m.shunnedUntil = m.env.Now() + shunFor
	for p := range m.others() {
		if m.ticks-p.bulk.sentAt < crawledTicks {
			m.lenientUntil = m.shunnedUntil + lenientFor
		}
	}
}

// blocked reports whether large messages from p have stopped coming.
func (m *Member) blocked(p *peer) bool {
	return p.incarnation == 0 || m.ticks-p.bulk.passedAt > blockedTicks
}

// bulkSources reports whether large messages come from some other member than p, and whether they come from p.
func (m *Member) bulkSources(p *peer) (fromOthers, fromIt bool) {
	for other := range m.others() {
		fromOthers = fromOthers || other != p && other.incarnation != 0 && m.ticks-other.bulk.passedAt <= 2*secondTicks
	}
	return fromOthers, !m.blocked(p)
}

// Replicating reports whether data is on its way to another member, and moving. Ask regularly.
func (m *Member) Replicating() (moving bool) {
	for p := range m.others() {
		moving = m.env.Progress(p.addr, loop.Bulk).Moving || moving
	}
	return moving
}

// keepSessions keeps the state of each copy whose last page is still leaving, since that member can ask for no other yet.
func (m *Member) keepSessions() {
	for client, l := range m.snapshotSessions {
		if m.env.Progress(client, loop.Bulk).Moving {
			l.used = m.env.Now()
		}
	}
}
