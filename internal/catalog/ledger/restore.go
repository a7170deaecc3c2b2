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
	return newTx(open(t), seal.Sealer{}, restoredAt, time.Time{}, nil)
}

// ForgetIngested makes a restored table fetch all entries again, for empty nodes. It keeps all that was decided.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	if open(t).frozen() {
		if err := New().Adopt(t, New().Rules()); err != nil {
			return err
		}
	}
	x := restoring(t)
	x.contacts_Reindexed()
	x.history_Reindexed()
	x.lists_Reindexed()
	x.recovery_Reindexed()
	x.forgetTombstones()
	x.refetch_Reindexed()
	x.inherited_Reindexed()
	x.rebuild_Reindexed()
	x.forgetSentDenials()
	x.upkeep_Reindexed()
	commit(x)
	return nil
}

var forkedSinceBackup = wire.Finding{Text: "its chain has forked since the backup, and its head does not lead to all that was applied"}

// noteRebuiltAgain ends the finding of an undone rebuild on a provider's chains, also on those that its rebuild leaves out.
func (x *tx) noteRebuiltAgain(id peer.ID) {
	for _, publisher := range x.everSpeakers(id) {
		u := &x.chain(publisher).CatchUp
		for _, doubt := range []*wire.Finding{&u.Doubt, &u.Lost} {
			if doubt.UndoneRebuild {
				x.editChain(publisher)
				*doubt = wire.Finding{}
			}
		}
	}
}

// keepChains gives a restored table what a newer one knows of where publishers are, and of how far their chains have come.
func (x *tx) keepChains(newer *state) {
	newer.scan(key(chainSpace), "", func(id string, _ []byte) bool {
		publisher := peer.ID(id)
		later := newer.chain(publisher)
		awaited := later.CatchUp.IsBehind() && newer.followed(publisher) // The newer table is itself of a restore.
		if !later.Known() && !awaited || later.Presence == wire.Gone {
			return true
		}
		ch := x.editChain(publisher)
		fallBehind(&ch.CatchUp)
		ch.CatchUp.Doubt = cmp.Or(later.CatchUp.Doubt, ch.CatchUp.Doubt)
		if !later.Forked.Equal(ch.Forked) && !later.Forked.IsZero() {
			ch.CatchUp.Doubt = forkedSinceBackup
		} else if ch.Known() && (later.Epoch != ch.Epoch || later.Forgets > ch.Forgets) {
			ch.CatchUp.Doubt = wire.UndoneRebuild
		}
		history_KeepAddrs(ch, later)
		if last := cmp.Or(later.CatchUp.Expected, later.Restart.Head, later.Cursor); !x.passed(last, publisher) {
			ch.CatchUp.Expected = last
		}
		x.expect(publisher, later.CatchUp.Recalled...)
		x.contacts_Follow(publisher, later.Addrs)
		return true
	})
}

// awaitUnheard marks the publishers that the policy allows, and of which no chain is known. Any of them may have spoken since the backup.
func (x *tx) awaitUnheard() {
	x.scan(key(policySpace), "", func(id string, _ []byte) bool {
		for _, publisher := range x.everSpeakers(peer.ID(id)) {
			if !x.chain(publisher).CatchUp.IsBehind() {
				x.editChain(publisher).CatchUp.Phase = wire.MayBeBehind
			}
		}
		return true
	})
}

// Follows reports whether a table has a publisher polled at all of some addresses.
func Follows(t table.Reader, publisher peer.ID, addrs []string) bool {
	s := open(t)
	return s.followed(publisher) && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(s.chain(publisher).Addrs, addr) })
}

// Stores reports whether a table has a peer as a provider, or has read its chain.
func Stores(t table.Reader, id peer.ID) bool {
	s := open(t)
	return s.provider(id).Number != 0 || s.chain(id).Known()
}
