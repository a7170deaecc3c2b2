package ledger

import (
	"bytes"
	"maps"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// policySpaces hold the operator's standing orders, and the past orders that denials refer to. The orders for all providers are in globals.
var policySpaces = []byte{policySpace, rightSpace, denialSpace, undeniedSpace, orderSpace}

// PolicyPrefixes cover the rows that SamePolicy and KeepPolicy read.
func PolicyPrefixes() [][]byte {
	prefixes := [][]byte{key(globalsSpace), key(chainSpace)}
	for _, space := range policySpaces {
		prefixes = append(prefixes, key(space))
	}
	return prefixes
}

// policyRows returns a table's rows in policySpaces, and the orders for all as if they were the policy of no peer.
func policyRows(t table.Reader) table.Rows {
	s, rows := open(t), table.Rows{}
	for _, space := range policySpaces {
		s.scan(key(space), "", func(rest string, value []byte) bool {
			rows[string(key(space, rest))] = value
			return true
		})
	}
	g := s.globals()
	rows[string(key(policySpace))] = coding.Encode(&wire.Policy{Quota: g.Quota, OnMissing: g.OnMissing}, &g.SmallLimit)
	return rows
}

// SamePolicy reports whether two tables that have passed Check hold the same standing orders.
func SamePolicy(a, b table.Reader) bool {
	return maps.EqualFunc(policyRows(a), policyRows(b), bytes.Equal)
}

// KeepPolicy gives a table that has been through ForgetIngested the standing orders and the publishers of a newer one, which has passed Check.
func KeepPolicy(t table.Writer, newer table.Reader) {
	from, before := open(newer), open(t)
	from.scan(key(policySpace), "", func(id string, _ []byte) bool {
		before.policy(peer.ID(id)) // which it then remembers
		return true
	})
	for _, space := range policySpaces {
		t.DeleteRange(key(space), table.PrefixEnd(key(space)))
		from.scan(key(space), "", func(rest string, value []byte) bool {
			t.Set(key(space, rest), value)
			return true
		})
	}
	x := restoring(t)
	x.policy_KeepDefaults(from)
	x.content_KeepSmallLimit(from.globals().SmallLimit)
	x.takedown_KeepCount(from)
	var widened []peer.ID
	x.scan(key(policySpace), "", func(provider string, _ []byte) bool {
		id := peer.ID(provider)
		if before.policy(id).Widenings != x.policy(id).Widenings {
			widened = append(widened, id)
		}
		x.noteNarrowed(id, before.policy(id), x.policy(id))
		x.review(id)
		return true
	})
	for _, id := range widened {
		x.reconsider(id, x.everSpeakers(id)[1:]...)
		if before.policy(id).Narrowings != x.policy(id).Narrowings {
			x.doubtLists(id)
		}
	}
	x.rebuild_PolicyKept()
	x.keepChains(from)
	x.awaitUnheard()
	commit(x)
}

// Restricting returns as much of an order as gives nothing that a table's policy withholds, or nil.
// defaults is the sum of the orders that have changed the default quota since the table, or nil.
func Restricting(t table.Reader, o, defaults *wire.OperatorCommand) wire.Command {
	s := open(t)
	switch {
	case o.Verb == wire.SetStanding && (o.Standing == wire.Denied || o.Standing == wire.Unlisted && s.policy(o.Peer).Standing != wire.Denied),
		o.Verb == wire.AllowServing && o.Publisher != o.Peer && s.signsFor(o.Publisher, o.Peer),
		o.Verb == wire.RevokePublisher, o.Verb == wire.SetOnMissing && o.OnMissing == wire.MissingWaits:
		return o
	case o.Verb == wire.SetQuota || o.Verb == wire.AmendQuota:
		old, next := s.quotaUnder(o.Peer, s.globals()), o.Quota
		if o.Verb == wire.SetQuota {
			next = next.Or(defaults.QuotaAfter(s.globals().Quota)).Or(s.rules().Quota)
		}
		ifLower := func(next, old uint64) uint64 {
			if next < old {
				return next
			}
			return 0
		}
		lower := wire.Quota{Hashes: ifLower(next.Hashes, old.Hashes), Contexts: ifLower(next.Contexts, old.Contexts), Crowding: ifLower(next.Crowding, old.Crowding), Ads: ifLower(next.Ads, old.Ads)}
		if lower != (wire.Quota{}) {
			return &wire.OperatorCommand{Verb: wire.AmendQuota, Peer: o.Peer, Quota: lower}
		}
	}
	return nil
}
