package admin

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestLaterChainsThatShareAProviderAreOnlyListed(t *testing.T) {
	later := newLaterChains()
	for publisher, provider := range map[peer.ID]peer.ID{"alone": "alone", "own": "own", "service": "own"} {
		step := &wire.Advance{Publisher: publisher, Ops: make([]wire.Op, 1), Progress: wire.Progress{Head: cid.MustParse("bafkqaalb"), Addrs: []string{"/a"}}}
		step.Ops[0].Ad.Provider = provider
		later.take(wire.Logged{Command: step})
	}
	chains := later.unknownTo(table.Rows{})
	if len(chains) != 3 || chains[0].Refusal != nil || chains[1].Refusal == nil || chains[2].Refusal == nil {
		t.Fatalf("the chains are %+v", chains)
	}
}

func TestAChainIsLeftOutUntilItAnnouncesOrTheOperatorDecides(t *testing.T) {
	for name, end := range map[string]operator.Command{
		"an announce":   {Verb: operator.Follow, Peer: "publisher", Ad: cid.MustParse("bafkqaalb")},
		"an acceptance": {Verb: operator.AcceptRollback, Peer: "provider"},
		"a revocation":  {Verb: operator.RevokePublisher, Peer: "provider", Publisher: "publisher"},
		"a denial":      {Verb: operator.SetStanding, Peer: "publisher", Standing: operator.Denied},
	} {
		catalog := ledgertest.New(t, index.Compact)
		c := catalog.Client(auth.Admin)
		catalog.Edit(func(w table.Writer) {
			ledger.LeaveOut(w, wire.LeftOut{Publisher: "publisher", Providers: []peer.ID{"provider"}})
		})
		mustOrder(t, c, operator.Command{Verb: operator.SetStanding, Peer: "provider", Standing: operator.Allowed})
		mustOrder(t, c, operator.Command{Verb: operator.AllowPublisher, Peer: "provider", Publisher: "publisher"})
		before, beforeErr := c.LeftOut(t.Context())
		mustOrder(t, c, end)
		if after, err := c.LeftOut(t.Context()); len(before) != 1 || len(after) != 0 || err != nil {
			t.Errorf("%v are left out before %s, and %v after: %v, %v", before, name, after, beforeErr, err)
		}
	}
}

func TestANewChainIsFollowedOnlyIfItHasGoneStraightOn(t *testing.T) {
	step := func(action wire.Action, addr string, forked time.Time) *wire.Advance {
		progress := wire.Progress{Head: cid.MustParse("bafkqaalb"), Addrs: []string{addr}, Forked: forked}
		return &wire.Advance{Publisher: "p", Ops: []wire.Op{{Action: action, Ad: wire.Ad{Provider: "p"}}}, Progress: progress}
	}
	plain := step(wire.Apply, "/a", time.Time{})
	for name, event := range map[string]wire.Command{
		"nothing":          plain,
		"a move":           step(wire.Apply, "/b", time.Time{}),
		"a fork":           step(wire.Apply, "/a", time.Unix(1, 0)),
		"a standing order": step(wire.SkipMissing, "/a", time.Time{}),
		"a skip":           &operator.Command{Verb: operator.Skip, Peer: "p"},
	} {
		later := newLaterChains()
		for _, command := range []wire.Command{plain, event, plain} {
			later.take(wire.Logged{Command: command})
		}
		if chains := later.unknownTo(table.Rows{}); len(chains) != 1 || (chains[0].Refusal == nil) != (name == "nothing") {
			t.Errorf("after %s, the chains are %+v", name, chains)
		}
	}
}
