package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// A restored chain may catch up late, when its providers have gone on through other publishers. Its advertisements may then be
// older than theirs. So each chain remembers which contexts it has changed since the restore.

// maxChanges bounds what a chain remembers.
const maxChanges = 256

// changes has a digest for each context that a chain has changed, and another if it began the context after it had caught up.
type changes struct {
	Digests []uint64
	// Many stands in for more than maxChanges.
	Many bool
}

func (m *changes) code(c *coder) {
	list(c, &m.Digests, number)
	c.flag(&m.Many)
}

func (m *changes) add(digest uint64) {
	switch {
	case m.Many || slices.Contains(m.Digests, digest):
	case len(m.Digests) < maxChanges:
		m.Digests = append(m.Digests, digest)
	default:
		*m = changes{Many: true}
	}
}

func shortDigest(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

func changedDigest(ad *Ad) uint64 { return shortDigest(append([]byte(ad.Provider), ad.ContextID...)) }
func begunDigest(ad *Ad) uint64   { return ^changedDigest(ad) }

// noteChange is for an op that is about to be applied.
func (x *tx) noteChange(publisher peer.ID, op *Op) {
	if x.rebuild != nil || op.Action != Apply && op.Action != Reuse {
		return
	}
	u, ad, p := &x.chain(publisher).CatchUp, &op.Ad, x.provider(op.Ad.Provider)
	if restored := p.Refill.Restored || p.Refill.Judged || u.UnderWay() || u.At != 0; !restored || len(x.everSpeakers(ad.Provider)) == 1 {
		return
	}
	if x.editChain(publisher); op.Resume == nil { // A mirror may be the one that finishes it.
		u.Changes.add(changedDigest(ad))
	}
	if !u.UnderWay() && !ad.Remove && ad.Entries.Defined() && x.context(p.Number, ad.ContextID).life() == 0 {
		u.Changes.add(begunDigest(ad))
	}
}

// unlessOutdated returns op, or one without effect if it would change a context that was begun after its advertisement was published.
func (x *tx) unlessOutdated(publisher peer.ID, op *Op) *Op {
	if !op.Action.Changes() || x.rebuild != nil || !x.chain(publisher).CatchUp.Behind || x.shownSinceOpening(op.Ad.Provider) || !x.unreached(publisher).Defined() {
		return op
	}
	for _, other := range x.everSpeakers(op.Ad.Provider) {
		if other != publisher && slices.Contains(x.chain(other).CatchUp.Changes.Digests, begunDigest(&op.Ad)) && !x.followsOthers(publisher, &op.Ad) {
			outdated := &Op{Action: Supersede, Ad: op.Ad, Reason: "it is from before the restore, and its context was begun anew since", Continues: op.Continues, Resume: op.Resume}
			outdated.Ad.Addrs = nil
			return outdated
		}
	}
	return op
}

// rival returns another publisher that may have changed an op's context after its advertisement was published, or "".
func (s *state) rival(publisher peer.ID, op *Op) peer.ID {
	if op.Action == Supersede || s.rebuild != nil || s.followsOthers(publisher, &op.Ad) {
		return ""
	}
	for _, l := range s.provider(op.Ad.Provider).Furthest {
		if m := &s.chain(l.Publisher).CatchUp.Changes; l.Publisher != publisher && (m.Many || slices.Contains(m.Digests, changedDigest(&op.Ad))) {
			return l.Publisher
		}
	}
	return ""
}

// followsOthers reports whether an advertisement comes after the last that any other publisher has applied for its provider, as on a mirror.
func (s *state) followsOthers(publisher peer.ID, ad *Ad) bool {
	for _, last := range slices.Backward(s.provider(ad.Provider).Furthest) {
		if last.Publisher != publisher && last.Ad.Defined() {
			return last.Ad == ad.Previous || slices.ContainsFunc(s.chain(publisher).CatchUp.Passed, func(l lastAd) bool {
				return l.Publisher == last.Publisher && l.Sequence >= last.Sequence
			})
		}
	}
	return true
}
