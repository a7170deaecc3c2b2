package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// restoredAt stands for the position of a restore or a conversion, which is no step.
const restoredAt index.Position = 1

func restoring(t table.Reader) *tx {
	return newTx(newState(t), seal.Sealer{}, restoredAt, time.Time{}, nil)
}

// ForgetIngested makes a restored table fetch all entries again, for empty nodes. It keeps all that was decided.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	if newState(t).frozen() {
		if err := New().Adopt(t, New().Rules()); err != nil {
			return err
		}
	}
	x := restoring(t)
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.editChain(peer.ID(publisher))
		x.dropSpentAnnounces(peer.ID(publisher))
		ch.CatchUp.Behind = ch.CatchUp.Behind || ch.Known() || len(ch.Addrs) > 0
		ch.Token, ch.Partial, ch.Drained, ch.ListClosedAt, ch.CatchUp.Told = wire.Token{}, wire.Partial{}, 0, 0, nil
		for _, l := range x.openLists(peer.ID(publisher)) {
			x.readList(peer.ID(publisher), l.Provider, false)
		}
		ch.Progress = wire.Progress{Addrs: ch.Addrs, Copies: ch.Copies, ManyAddrs: ch.ManyAddrs, Provisional: ch.Provisional, Head: ch.Head, Forked: ch.Forked, Presence: ch.Presence, Silence: ch.Silence}
		return true
	})
	x.awaitUnheard()
	x.loseOrder()
	x.forgetTombstones()
	x.deleteAll(key(waypointSpace))
	x.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		if m.Kind <= markQueued {
			x.delete(key(markSpace, rest))
		}
		return true
	})
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if x.provider(peer.ID(id)).Number != 0 {
			p := x.editProvider(peer.ID(id))
			p.Refill.Unsent = true
			x.startDropping(p)
			p.StillShown = false
			p.Refill.Restored, p.Refill.Judged = true, false
		}
		return true
	})
	for _, r := range x.allRebuilds() {
		for _, p := range r.Parts {
			if !r.Converted && x.chain(p.Publisher).Known() {
				x.editChain(p.Publisher).CatchUp.Lost = undoesRebuild
			}
		}
		x.interruptRebuild(r)
	}
	classing := x.global.Refresh.Classing
	x.forgetSentDenials()
	x.global.Refresh.Classing, x.global.Sweep.Paused = classing, true
	x.commit()
	return nil
}

const forkedSinceBackup = "its chain has forked since the backup, and its head does not lead to all that was applied"

const undoesRebuild = "the restore undoes a rebuild of its provider: repeat that `provider reset --forget`"

// noteRebuiltAgain ends that doubt on a provider's chains, also on those that its rebuild leaves out.
func (x *tx) noteRebuiltAgain(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		u := &x.chain(publisher).CatchUp
		for _, doubt := range []*string{&u.Doubt, &u.Lost} {
			if *doubt == undoesRebuild {
				x.editChain(publisher)
				*doubt = ""
			}
		}
	}
}

// keepChains gives a restored table what a newer one knows of where publishers are, and of how far their chains have come.
func (x *tx) keepChains(newer *state) {
	newer.scan(key(chainSpace), "", func(id string, _ []byte) bool {
		publisher := peer.ID(id)
		later := newer.chain(publisher)
		awaited := later.CatchUp.Behind && newer.followed(publisher) // The newer table is itself of a restore.
		if !later.Known() && !awaited || later.Presence == wire.Gone {
			return true
		}
		ch := x.editChain(publisher)
		ch.CatchUp.Behind, ch.CatchUp.Doubt = true, cmp.Or(later.CatchUp.Doubt, ch.CatchUp.Doubt)
		if !later.Forked.Equal(ch.Forked) && !later.Forked.IsZero() {
			ch.CatchUp.Doubt = forkedSinceBackup
		} else if ch.Known() && (later.Epoch != ch.Epoch || later.Forgets > ch.Forgets) {
			ch.CatchUp.Doubt = undoesRebuild
		}
		if len(later.Addrs) > 0 {
			ch.Addrs, ch.Copies, ch.ManyAddrs = later.Addrs, later.Copies, ch.ManyAddrs || later.ManyAddrs
		}
		if last := cmp.Or(later.CatchUp.Expected, later.Restart.Head, later.Cursor); !x.passed(last, publisher) {
			ch.CatchUp.Expected = last
		}
		x.expect(publisher, later.CatchUp.Recalled...)
		if !x.followed(publisher) {
			x.global.Contacts++
			x.notice(publisher, wire.Contact{Candidates: later.Addrs})
		}
		return true
	})
}

// awaitUnheard marks the publishers that the policy allows, and of which no chain is known. Any of them may have spoken since the backup.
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

// Follows reports whether a table has a publisher polled at all of some addresses.
func Follows(t table.Reader, publisher peer.ID, addrs []string) bool {
	s := newState(t)
	return s.followed(publisher) && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(s.chain(publisher).Addrs, addr) })
}

// Stores reports whether a table has a peer as a provider, or has read its chain.
func Stores(t table.Reader, id peer.ID) bool {
	s := newState(t)
	return s.provider(id).Number != 0 || s.chain(id).Known()
}
