package admin

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestLaterChainsThatShareAProviderAreOnlyListed(t *testing.T) {
	later := newLaterChains()
	for publisher, provider := range map[peer.ID]peer.ID{"alone": "alone", "own": "own", "service": "own"} {
		step := &ledger.Advance{Publisher: publisher, Ops: make([]ledger.Op, 1), Progress: ledger.Progress{Head: cid.MustParse("bafkqaalb"), Addrs: []string{"/a"}}}
		step.Ops[0].Ad.Provider = provider
		later.take(ledger.Logged{Command: step})
	}
	chains := later.unknownTo(table.Rows{})
	if len(chains) != 3 || chains[0].Refusal != nil || chains[1].Refusal == nil || chains[2].Refusal == nil {
		t.Fatalf("the chains are %+v", chains)
	}
}

func TestAChainIsLeftOutUntilItAnnouncesOrTheOperatorDecides(t *testing.T) {
	for name, end := range map[string]ledger.Order{
		"an announce":   {Verb: ledger.Follow, Peer: "publisher", Ad: cid.MustParse("bafkqaalb")},
		"an acceptance": {Verb: ledger.AcceptRollback, Peer: "provider"},
		"a revocation":  {Verb: ledger.RevokePublisher, Peer: "provider", Publisher: "publisher"},
		"a denial":      {Verb: ledger.SetStanding, Peer: "publisher", Standing: ledger.Denied},
	} {
		catalog := ledgertest.New(t, index.Compact)
		c := catalog.Client(auth.Admin)
		catalog.Edit(func(w table.Writer) {
			ledger.LeaveOut(w, ledger.LeftOut{Publisher: "publisher", Providers: []peer.ID{"provider"}})
		})
		mustOrder(t, c, ledger.Order{Verb: ledger.SetStanding, Peer: "provider", Standing: ledger.Allowed})
		mustOrder(t, c, ledger.Order{Verb: ledger.AllowPublisher, Peer: "provider", Publisher: "publisher"})
		before, beforeErr := c.LeftOut(t.Context())
		mustOrder(t, c, end)
		if after, err := c.LeftOut(t.Context()); len(before) != 1 || len(after) != 0 || err != nil {
			t.Errorf("%v are left out before %s, and %v after: %v, %v", before, name, after, beforeErr, err)
		}
	}
}

func TestANewChainIsFollowedOnlyIfItHasGoneStraightOn(t *testing.T) {
	step := func(action ledger.Action, addr string, forked time.Time) *ledger.Advance {
		progress := ledger.Progress{Head: cid.MustParse("bafkqaalb"), Addrs: []string{addr}, Forked: forked}
		return &ledger.Advance{Publisher: "p", Ops: []ledger.Op{{Action: action, Ad: ledger.Ad{Provider: "p"}}}, Progress: progress}
	}
	plain := step(ledger.Apply, "/a", time.Time{})
	for name, event := range map[string]ledger.Command{
		"nothing":          plain,
		"a move":           step(ledger.Apply, "/b", time.Time{}),
		"a fork":           step(ledger.Apply, "/a", time.Unix(1, 0)),
		"a standing order": step(ledger.SkipMissing, "/a", time.Time{}),
		"a skip":           &ledger.Order{Verb: ledger.Skip, Peer: "p"},
	} {
		later := newLaterChains()
		for _, command := range []ledger.Command{plain, event, plain} {
			later.take(ledger.Logged{Command: command})
		}
		if chains := later.unknownTo(table.Rows{}); len(chains) != 1 || (chains[0].Refusal == nil) != (name == "nothing") {
			t.Errorf("after %s, the chains are %+v", name, chains)
		}
	}
}
