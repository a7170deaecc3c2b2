package ledger

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/takedown"
	"github.com/hushdex/hushdex/internal/catalog/ledger/upkeep"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/seal"
)

func restoring(t table.Reader) *rows.Tx {
	return rows.NewTx(open(t), seal.Sealer{}, rows.RestoredAt, time.Time{}, nil)
}

// ForgetIngested makes a restored table fetch all entries again, for empty nodes. It keeps all that was decided.
func ForgetIngested(t table.Writer) error {
	if err := New().Check(t); err != nil {
		return err
	}
	if frozen(open(t)) {
		if err := New().Adopt(t, New().Rules()); err != nil {
			return err
		}
	}
	x := restoring(t)
	contacts.Reindexed(x)
	history.Reindexed(x)
	lists.Reindexed(x)
	recovery.Reindexed(x)
	content.ForgetTombstones(x)
	refetch.Reindexed(x)
	inherited.Reindexed(x)
	rebuild.Reindexed(x)
	takedown.Reindexed(x)
	upkeep.Reindexed(x)
	commit(x)
	return nil
}

// Follows reports whether a table has a publisher polled at all of some addresses.
func Follows(t table.Reader, publisher peer.ID, addrs []string) bool {
	s := open(t)
	return s.Followed(publisher) && !slices.ContainsFunc(addrs, func(addr string) bool { return !slices.Contains(s.Chain(publisher).Addrs, addr) })
}

// Stores reports whether a table has a peer as a provider, or has read its chain.
func Stores(t table.Reader, id peer.ID) bool {
	s := open(t)
	return s.Provider(id).Number != 0 || s.Chain(id).Known()
}

// NoteLostSteps tells a restored table that its log had gone further. The first step of upkeep acts on
// that, and no outcome may depend on it: an archive that is replayed from an earlier copy lacks a restore's edits.
func NoteLostSteps(t table.Writer) { t.Set(rows.Key(rows.LostStepsSpace), nil) }

// LoseOrder implements control.Ledger.
func (Ledger) LoseOrder(t table.Reader) []byte {
	if s := open(t); frozen(s) || s.Globals().OrderLost {
		return nil
	}
	return coding.Encode(&wire.Logged{Command: &wire.Upkeep{LostSteps: true}})
}

// LeaveOut tells a restored table of a chain that it does not follow where its original later did.
func LeaveOut(t table.Writer, l wire.LeftOut) {
	x := restoring(t)
	recovery.LeaveOut(x, l)
	commit(x)
}

// PolicyPrefixes cover the rows that SamePolicy and KeepPolicy read.
func PolicyPrefixes() [][]byte {
	prefixes := [][]byte{rows.Key(rows.GlobalsSpace), rows.Key(rows.ChainSpace)}
	for _, space := range policy.Spaces {
		prefixes = append(prefixes, rows.Key(space))
	}
	return prefixes
}

// policyRows returns a table's rows in policy.Spaces, and the settings for all as if they were the policy of no peer.
func policyRows(t table.Reader) table.Rows {
	s, found := open(t), table.Rows{}
	for _, space := range policy.Spaces {
		s.Scan(rows.Key(space), "", func(rest string, value []byte) bool {
			found[string(rows.Key(space, rest))] = value
			return true
		})
	}
	g := s.Globals()
	found[string(rows.Key(rows.PolicySpace))] = coding.Encode(&wire.Policy{Quota: g.Quota, OnMissing: g.OnMissing}, &g.SmallLimit)
	return found
}

// SamePolicy reports whether two tables that have passed Check hold the same settings.
func SamePolicy(a, b table.Reader) bool {
	return maps.EqualFunc(policyRows(a), policyRows(b), bytes.Equal)
}

// KeepPolicy gives a table that has been through ForgetIngested the settings and the publishers of a newer one, which has passed Check.
func KeepPolicy(t table.Writer, newer table.Reader) {
	from, before := open(newer), open(t)
	from.Scan(rows.Key(rows.PolicySpace), "", func(id string, _ []byte) bool {
		before.Policy(peer.ID(id)) // which it then remembers
		return true
	})
	for _, space := range policy.Spaces {
		t.DeleteRange(rows.Key(space), table.PrefixEnd(rows.Key(space)))
		from.Scan(rows.Key(space), "", func(rest string, value []byte) bool {
			t.Set(rows.Key(space, rest), value)
			return true
		})
	}
	x := restoring(t)
	policy.KeepDefaults(x, from)
	content.KeepSmallLimit(x, from.Globals().SmallLimit)
	takedown.KeepCount(x, from)
	var widened []peer.ID
	x.Scan(rows.Key(rows.PolicySpace), "", func(provider string, _ []byte) bool {
		id := peer.ID(provider)
		if before.Policy(id).Widenings != x.Policy(id).Widenings {
			widened = append(widened, id)
		}
		recovery.NoteNarrowed(x, id, before.Policy(id), x.Policy(id))
		presence.Review(x, id)
		return true
	})
	for _, id := range widened {
		lists.Reconsider(x, id, policy.EverSpeakers(x.State, id)[1:]...)
		if before.Policy(id).Narrowings != x.Policy(id).Narrowings {
			recovery.DoubtLists(x, id)
		}
	}
	rebuild.PolicyKept(x)
	for _, publisher := range recovery.KeepChains(x, from) {
		presence.ReviewSpokenFor(x, publisher)
	}
	recovery.AwaitUnheard(x)
	commit(x)
}

// Restricting returns as much of a command as gives nothing that a table's policy withholds, or nil.
// defaults is the sum of the commands that have changed the default quota since the table, or nil.
func Restricting(t table.Reader, o, defaults *operator.Command) wire.Command {
	return policy.Restricting(open(t), o, defaults)
}
