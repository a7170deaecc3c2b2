package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// restoredAt stands for the position of a restore, which is no step.
const restoredAt index.Position = 1

// A catchUp is what a restored chain must do before the index can be opened. It may have gone on after the backup.
type catchUp struct {
	// Behind is set until the chain has reached a head that it follows.
	Behind bool
	// Unheard stands in for Behind if the policy allows the chain, and nothing else is known of it. It may never come.
	Unheard bool
	// At is when it did.
	At index.Position
	// Expected is an advertisement that the chain is known to have gone past, until it has again.
	Expected cid.Cid
	// Narrowed means that the policy for one of its providers has become stricter since the backup.
	Narrowed bool
	// Doubt says why catching up may have ended otherwise than it did before, or is empty.
	Doubt string
	// Rejected is such a doubt that judging the chain again settles.
	Rejected string
}

func (u *catchUp) code(c *coder) {
	c.flag(&u.Behind)
	c.flag(&u.Unheard)
	number(c, &u.At)
	c.cid(&u.Expected)
	c.flag(&u.Narrowed)
	text(c, &u.Doubt)
	text(c, &u.Rejected)
}

func (u *catchUp) underWay() bool { return u.Behind || u.Unheard }

func (u *catchUp) noteSkip(ad cid.Cid) {
	if u.underWay() {
		u.Doubt = "advertisement " + ad.String() + " is now skipped, and it or others before it may have been applied after the backup"
	}
}

func restoring(t table.Reader) *tx { return newTx(t, seal.Sealer{}, restoredAt, time.Time{}, nil) }

// ForgetIngested makes a restored table fetch all entries again, for empty nodes. It keeps all that was decided.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	if newState(t).rules().Version < newestVersion {
		if err := New().Adopt(t, New().Rules()); err != nil {
			return err
		}
	}
	x := restoring(t)
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.editChain(peer.ID(publisher))
		if contact, found := x.contact(peer.ID(publisher)); found {
			contact = x.unspent(peer.ID(publisher), contact)
			x.set(key(contactSpace, publisher), &contact)
		}
		ch.CatchUp.Behind = ch.known() || len(ch.Addrs) > 0
		ch.Token, ch.Partial, ch.Drained = Token{}, Partial{}, 0
		ch.Progress = Progress{Addrs: ch.Addrs, Copies: ch.Copies, Provisional: ch.Provisional, Head: ch.Head, Forked: ch.Forked, Presence: ch.Presence, Silence: ch.Silence}
		return true
	})
	x.awaitUnheard()
	x.deleteAll(key(waypointSpace))
	x.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if m.Kind <= markQueued {
			t.Delete(key(markSpace, rest))
		}
		return true
	})
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if x.provider(peer.ID(id)).Number != 0 {
			p := x.editProvider(peer.ID(id))
			p.Refill.Unsent = true
			x.startEmptying(p)
			p.Refill.Restored, p.CaughtUpBy = true, ""
		}
		return true
	})
	classing := x.global.Refresh.Classing
	x.forgetSentDenials()
	x.global.Refresh.Classing = classing
	x.commit(t)
	return nil
}

// keepChains gives a restored table what a newer one knows of where publishers are, and of how far their chains have come.
func (x *tx) keepChains(newer *state) {
	newer.scan(key(chainSpace), "", func(id string, _ []byte) bool {
		publisher := peer.ID(id)
		later := newer.chain(publisher)
		if !later.known() || later.Presence == Gone {
			return true
		}
		ch := x.editChain(publisher)
		ch.CatchUp.Behind = true
		if !later.Forked.Equal(ch.Forked) && !later.Forked.IsZero() {
			ch.CatchUp.Doubt = "its chain has forked since the backup, and its head does not lead to all that was applied"
		} else if ch.known() && later.Epoch != ch.Epoch {
			ch.CatchUp.Doubt = "its chain was read anew after the backup, which the restore undoes: repeat that `provider reset`"
		}
		if len(later.Addrs) > 0 {
			ch.Addrs, ch.Copies = later.Addrs, later.Copies
		}
		if last := cmp.Or(later.CatchUp.Expected, later.Former, later.Rejudging.Left, later.Cursor); last != ch.Former && !x.passed(last, publisher) {
			ch.CatchUp.Expected = last
		}
		if !x.followed(publisher) {
			x.global.Contacts++
			x.notice(publisher, Contact{Candidates: later.Addrs})
		}
		return true
	})
}

// awaitUnheard marks the publishers that the policy allows, and of which no chain is known.
func (x *tx) awaitUnheard() {
	x.scan(key(policySpace), "", func(id string, _ []byte) bool {
		for _, publisher := range x.everSpeakers(peer.ID(id)) {
			if !x.chain(publisher).CatchUp.Behind {
				x.editChain(publisher).CatchUp.Unheard = true
			}
		}
		return true
	})
}

// rejudgeRestored has chains judge again what the backup's policy rejected, if that has widened for these providers.
func (x *tx) rejudgeRestored(providers []peer.ID) {
	var publishers []peer.ID
	for _, id := range providers {
		for _, speaker := range x.everSpeakers(id) {
			publishers = append(append(publishers, speaker), x.sharingWith(speaker)...)
		}
	}
	slices.Sort(publishers)
	publishers = slices.DeleteFunc(slices.Compact(publishers), func(publisher peer.ID) bool { return !x.chain(publisher).Gaps })
	if len(publishers) == 0 {
		return
	}
	var lastMark index.Position
	x.scan(key(markSpace), "", func(_ string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		lastMark = max(lastMark, m.Position)
		return true
	})
	for _, publisher := range publishers {
		x.rejudge(publisher, lastMark+1)
	}
}

// passed reports whether nothing is left to do for ad on publisher's chain.
func (s *state) passed(ad cid.Cid, publisher peer.ID) bool {
	_, applied := s.applied(ad)
	return !ad.Defined() || applied || ad == s.chain(publisher).Cursor || s.settled(ad, publisher)
}

// noteNarrowed marks the chains of a provider whose policy has lost something since the backup.
func (x *tx) noteNarrowed(id peer.ID, old, now *Policy) {
	revoked := slices.ContainsFunc(now.Revoked, func(publisher peer.ID) bool { return !slices.Contains(old.Revoked, publisher) })
	// The orders of earlier releases have no counts.
	if old.Narrowings != now.Narrowings || revoked || old.Standing == Allowed && now.Standing == Unlisted {
		for _, publisher := range x.everSpeakers(id) {
			x.editChain(publisher).CatchUp.Narrowed = true
		}
	}
}

// holdBack keeps a provider that is hidden, or new, out of answers until its chains have caught up: opening the index need not have waited for them.
func (x *tx) holdBack(id peer.ID) {
	if slices.ContainsFunc(x.sources(id), func(publisher peer.ID) bool {
		u := &x.chain(publisher).CatchUp
		return u.Behind || !x.passed(u.Expected, publisher)
	}) {
		x.editProvider(id).Refill.Behind = true
	}
}

// noteCaughtUp lets a provider that was held back into answers, once its last publisher, or a mirror
// of that, has caught up, and the others have come as far as they had.
func (x *tx) noteCaughtUp(id peer.ID) {
	p := x.provider(id)
	if !p.Refill.Behind || p.Hidden {
		return
	}
	caughtUp := slices.ContainsFunc(x.served(id), func(publisher peer.ID) bool {
		mirrors := x.speaksFor(publisher, id) && x.chain(publisher).Head == x.chain(p.Publisher).Head // a revoked one catches up by rejecting
		return (publisher == p.Publisher || mirrors) && !x.behind(publisher)
	})
	short := slices.ContainsFunc(x.served(id), func(publisher peer.ID) bool {
		return publisher == p.Publisher && !caughtUp || !x.passed(x.chain(publisher).CatchUp.Expected, publisher)
	})
	if !short {
		x.editProvider(id).Refill.Behind = false
		x.endRefill(id)
	}
}

// acceptCatchUps is for the operator's order to open all the same. The next restore then starts without doubts.
func (x *tx) acceptCatchUps() {
	x.scan(key(chainSpace), "", func(id string, _ []byte) bool {
		if u := x.chain(peer.ID(id)).CatchUp; u.Doubt != "" || u.Rejected != "" || u.Expected.Defined() || u.Unheard {
			x.editChain(peer.ID(id)).CatchUp = catchUp{Behind: u.Behind, At: u.At}
		}
		return true
	})
}

// noteCatchingUp notes an op whose outcome may differ from the one that it had after the backup.
func (x *tx) noteCatchingUp(publisher peer.ID, op *Op, reason string) {
	u, ad := &x.chain(publisher).CatchUp, &op.Ad
	if ad.CID == u.Expected {
		u.Expected = cid.Undef
	}
	if !u.underWay() || op.Action == Pass || op.Action == Keep || ad.Invalid != "" {
		return
	}
	switch op.Action {
	case Reject:
		if u.Narrowed && x.policy(ad.Provider).Standing != Denied {
			u.Rejected = "advertisement " + ad.CID.String() + " may have been applied before the policy changed, and is now rejected: " + reason
		}
	case SkipMissing:
		u.noteSkip(ad.CID)
	default:
		p := x.editProvider(ad.Provider)
		if previous, _ := x.row(ad.Previous); p.CaughtUpBy != "" && p.CaughtUpBy != publisher && previous.Publisher != p.CaughtUpBy {
			u.Doubt = "it and " + p.CaughtUpBy.String() + " have both advertised for provider " + ad.Provider.String() + " since the backup, and their order is not known"
		}
		p.CaughtUpBy = publisher
	}
}
