package ledger

import (
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// resumable reports whether the generation that took p's pieces still lives.
func (s *state) resumable(p wire.Partial) bool {
	return p.Ad.Defined() && s.context(s.provider(p.Provider).Number, p.ContextID).Generation == p.Generation
}

// fence makes every step fail that was planned before now, and wakes the chain's worker.
func (x *tx) fence(publisher peer.ID) {
	x.history_Fence(&x.editChain(publisher).Reading)
	x.wake(publisher)
}

// wake makes the chain's worker start a round. After a restore or an upgrade, all do anyway.
func (x *tx) wake(publisher peer.ID) {
	if contact, found := x.contact(publisher); found && x.at != restoredAt {
		x.notice(publisher, x.unspent(publisher, contact))
	}
}

type markKind uint8

const (
	markAnnounced markKind = iota
	markQueued
	// The chain has gone past an advertisement with this kind of mark, or a later kind.
	markRejected
	markSkipped
	// markInvalid is a rejection that no other publisher of the same bytes would escape.
	markInvalid
)

// A mark is what one publisher's chain knows of an advertisement that it has
// not applied. It binds no other publisher.
type mark struct {
	Kind     markKind
	Epoch    uint64
	Position index.Position
	Time     time.Time
	Reason   string
	// Distance counts the advertisements between this one and the head that led to it.
	Distance uint64
	// Sequence was the chain's.
	Sequence uint64
	// Foreign means that the chain had neither the right to speak for its provider, nor the operator's word for this one.
	Foreign bool
	// Provider is set if the advertisement is on that provider's list.
	Provider peer.ID
	// Overtaken means that it was rejected for good, since a later advertisement of its provider was applied first.
	// Whose is Provider, and is also known for the rejections of earlier releases. A row has both only in its Reason, so they are set in decoding.
	Overtaken bool
	Whose     peer.ID
}

func (m *mark) Code(c *coding.Coder) {
	coding.Number(c, &m.Kind)
	coding.Number(c, &m.Epoch)
	coding.Number(c, &m.Position)
	c.Time(&m.Time)
	coding.Text(c, &m.Reason)
	coding.Number(c, &m.Distance)
	if c.Has(coding.Second) {
		coding.Number(c, &m.Sequence)
	}
	switch {
	case c.Has(coding.Fifth):
		c.Flag(&m.Foreign)
		coding.Text(c, &m.Provider)
	case c.Has(coding.Fourth):
		c.SkipNumbers(1)
		c.Flag(&m.Foreign)
	default: // those releases kept only the words
		m.Foreign = strings.HasPrefix(m.Reason, "publisher ") || strings.HasSuffix(m.Reason, "nothing leads to the advertisements before it")
	}
	if c.Reading() {
		if m.Overtaken, m.Whose = m.Reason == wire.Overtaken, m.Provider; m.Kind == markRejected && m.Whose == "" {
			m.Whose = wire.Refused{Reason: m.Reason}.Provider()
		}
	}
}

// holds reports whether m is still true of its chain.
func (m *mark) holds(ch *wire.Chain) bool {
	switch m.Kind {
	case markAnnounced:
		return m.Position > ch.Served
	case markQueued:
		return m.Position > ch.Drained
	default:
		return m.Epoch == ch.Epoch
	}
}

// mark writes what a chain knows of an advertisement, at the chain's present Sequence.
func (x *tx) mark(ad cid.Cid, publisher peer.ID, m mark) {
	x.markAt(ad, publisher, x.chain(publisher).Sequence, m)
}

// markAt is mark for an advertisement that has its own place in the chain.
func (x *tx) markAt(ad cid.Cid, publisher peer.ID, sequence uint64, m mark) {
	ch := x.chain(publisher)
	m.Epoch, m.Sequence, m.Position, m.Time = ch.Epoch, sequence, x.at, x.now
	if m.Kind >= markRejected && !ch.Settles {
		x.editChain(publisher).Settles = true
	}
	x.set(markKey(ad, publisher), &m)
	x.noteRows(1)
}

// markOpen marks ad, unless the chain has nothing left to do for it.
func (x *tx) markOpen(ad cid.Cid, publisher peer.ID, m mark) {
	var old mark
	if x.load(markKey(ad, publisher), &old) && old.Kind > m.Kind && old.holds(x.chain(publisher)) {
		return
	}
	if _, done := x.applied(ad); !done {
		x.mark(ad, publisher, m)
	}
}
