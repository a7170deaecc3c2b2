package recovery

import (
	"cmp"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

var forkedSinceBackup = wire.Finding{Text: "its chain has forked since the backup, and its head does not lead to all that was applied"}

// noteRebuiltAgain ends the finding of an undone rebuild on a provider's chains, also on those that its rebuild leaves out.
func noteRebuiltAgain(x *rows.Tx, id peer.ID) {
	for _, publisher := range policy.EverSpeakers(x.State, id) {
		u := &x.Chain(publisher).CatchUp
		for _, doubt := range []*wire.Finding{&u.Doubt, &u.Lost} {
			if doubt.UndoneRebuild {
				x.EditChain(publisher)
				*doubt = wire.Finding{}
			}
		}
	}
}

// KeepChains gives a restored table what a newer one knows of where publishers are, and of how far their chains have come.
// It returns those whose presence has changed by that.
func KeepChains(x *rows.Tx, newer *rows.State) (returned []peer.ID) {
	newer.Scan(rows.Key(rows.ChainSpace), "", func(id string, _ []byte) bool {
		publisher := peer.ID(id)
		later := newer.Chain(publisher)
		awaited := later.CatchUp.IsBehind() && newer.Followed(publisher) // The newer table is itself of a restore.
		if !later.Known() && !awaited || later.Presence == wire.Gone {
			return true
		}
		ch := x.EditChain(publisher)
		fallBehind(&ch.CatchUp)
		ch.CatchUp.Doubt = cmp.Or(later.CatchUp.Doubt, ch.CatchUp.Doubt)
		if !later.Forked.Equal(ch.Forked) && !later.Forked.IsZero() {
			ch.CatchUp.Doubt = forkedSinceBackup
		} else if ch.Known() && (later.Epoch != ch.Epoch || later.Forgets > ch.Forgets) {
			ch.CatchUp.Doubt = wire.UndoneRebuild
		}
		history.KeepAddrs(ch, later)
		was := ch.Presence
		if history.KeepPresence(ch, later); ch.Presence != was {
			returned = append(returned, publisher)
		}
		if last := cmp.Or(later.CatchUp.Expected, later.Restart.Head, later.Cursor); !history.Passed(x.State, last, publisher) {
			ch.CatchUp.Expected = last
		}
		expect(x, publisher, later.CatchUp.Recalled...)
		contacts.Follow(x, publisher, later.Addrs)
		return true
	})
	return returned
}

// AwaitUnheard marks the publishers that the policy allows, and of which no chain is known. Any of them may have spoken since the backup.
func AwaitUnheard(x *rows.Tx) {
	x.Scan(rows.Key(rows.PolicySpace), "", func(id string, _ []byte) bool {
		for _, publisher := range policy.EverSpeakers(x.State, peer.ID(id)) {
			if !x.Chain(publisher).CatchUp.IsBehind() {
				x.EditChain(publisher).CatchUp.Phase = wire.MayBeBehind
			}
		}
		return true
	})
}
