package chain

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestRefusedEntries(t *testing.T) {
	for _, test := range []struct {
		name    string
		failure error
		removal wire.Ad
		want    wire.State
	}{
		{"withdrawn", fetch.ErrRefused, wire.Ad{ContextID: []byte("a"), Remove: true}, wire.Superseded},
		{"time-out", fetch.ErrUnreachable, wire.Ad{ContextID: []byte("a"), Remove: true}, wire.Superseded},
		{"other bytes", fetch.ErrCorrupt, wire.Ad{ContextID: []byte("a"), Remove: true}, wire.Superseded},
		{"no removal", fetch.ErrMissing, wire.Ad{}, wire.Waiting},
		{"other context", fetch.ErrRefused, wire.Ad{ContextID: []byte("b"), Remove: true}, wire.Waiting},
		{"forged removal", fetch.ErrRefused, wire.Ad{ContextID: []byte("a"), Remove: true, Signer: "thief"}, wire.Waiting},
		{"undecodable", fetch.ErrMalformed, wire.Ad{}, wire.Rejected},
	} {
		for _, gap := range []int{0, 2 * backlog.SegmentAds} {
			t.Run(fmt.Sprint(test.name, " ", gap), func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				before, ad, again := p.add("z", "m", 0), p.add("a", "m", 1), p.add("a", "n", 1)
				w.failing[w.ads[ad].Entries] = test.failure
				_ = p.try()
				for n := range gap {
					p.add("z", "m", n+10)
				}
				p.publish(test.removal)
				after := p.add("c", "m", -2)
				err := p.try()
				w.wantState(wire.Acknowledged, before)
				w.wantState(test.want, ad, again)
				if test.want == wire.Waiting {
					wantText(t, w.status(after).Reason, ad.String())
					w.wantFound(-2)
					for _, blocked := range []cid.Cid{ad, again} {
						w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: blocked, Accept: true})
						err = p.try()
					}
					w.wantState(wire.Skipped, ad, again)
				}
				if err != nil {
					t.Fatal(err)
				}
				w.wantFound(-2, "c=m@")
			})
		}
	}
}

func TestSkipOfMissingAdvertisement(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	missing, last := p.add("a", "m", 1), p.add("b", "m", 2)
	w.failing[missing] = fetch.ErrRefused
	_ = p.try()
	w.wantState(wire.Waiting, missing, last)
	w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: missing, Accept: true})
	p.sync()
	w.wantState(wire.Skipped, missing)
	w.wantFound(2, "b=m@")
}

func TestGrowingChainWithFlakyPublisher(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	first := p.add("0", "m", 0)
	for n := 1; n < 400; n++ {
		p.publish(wire.Ad{})
	}
	requests := 0
	w.fault = func(cid.Cid) error {
		requests++
		if requests%60 == 0 {
			return fetch.ErrRefused
		}
		return nil
	}
	_ = p.announce()
	for range 10 {
		p.publish(wire.Ad{})
		_ = p.round()
	}
	w.wantState(wire.Acknowledged, first)
}

func TestNewChainReplacesAWalkThatCannotEnd(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.failing[p.add("a", "m", 1)] = fetch.ErrRefused
	p.add("b", "m", 2)
	_ = p.try()
	p.head = cid.Undef
	p.add("c", "m", 3)
	p.sync()
	w.wantFound(3, "c=m@")
}

func TestPassingFailureSupersedesNothing(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	ad := p.add("a", "m", 1)
	p.remove("a")
	w.failing[w.ads[ad].Entries] = fetch.ErrUnreachable
	if p.announce() != nil || p.round() == nil || p.round() == nil {
		t.Fatal("want the announce to succeed and the rounds to fall short")
	}
	clear(w.failing)
	p.sync()
	w.wantState(wire.Acknowledged, ad, p.head)
}

func TestBackOffStaysShortWhileAWalkAdvances(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	for n := range 2000 {
		p.add(strconv.Itoa(n), "m", n)
	}
	requests, began := 0, w.now
	w.fault = func(cid.Cid) error {
		requests++
		if requests%50 == 0 && requests <= 2000 {
			return fetch.ErrUnreachable
		}
		return nil
	}
	_ = p.announce()
	for range 40 {
		_ = p.round()
	}
	if waited := w.now.Sub(began); waited != 40*firstRetry {
		t.Fatalf("40 failures cost %v", waited)
	}
	p.sync()
	w.wantState(wire.Acknowledged, p.head)
}

func TestHeadThatComesAfterItsAnnounceIsFollowedPromptly(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	p.sync()
	removal := p.remove("a")
	_ = p.announce()
	p.head = old
	for end := w.now.Add(4 * time.Second); w.now.Before(end); {
		before := w.now
		if err := p.round(); err != nil || w.now.Sub(before) > time.Second {
			t.Fatalf("the next look is after %v: %v", w.now.Sub(before), err)
		}
	}
	p.head = removal
	before := w.now
	if err := p.round(); err != nil || w.now.Sub(before) < DefaultTiming.Poll/2 {
		t.Fatalf("the next look is after %v: %v", w.now.Sub(before), err)
	}
	w.wantFound(1)
}

func TestStandingOrderToSkip(t *testing.T) {
	const own, all, unset = "p", "", operator.MissingUnset
	for name, test := range map[string]struct {
		orders  map[string]operator.OnMissing
		failure error
		want    wire.State
	}{
		"none":          {nil, fetch.ErrMissing, wire.Waiting},
		"its own":       {map[string]operator.OnMissing{own: operator.MissingIsSkipped}, fetch.ErrMissing, wire.Skipped},
		"for all":       {map[string]operator.OnMissing{all: operator.MissingIsSkipped, own: unset}, fetch.ErrMissing, wire.Skipped},
		"an exception":  {map[string]operator.OnMissing{all: operator.MissingIsSkipped, own: operator.MissingWaits}, fetch.ErrMissing, wire.Waiting},
		"another's":     {map[string]operator.OnMissing{"q": operator.MissingIsSkipped}, fetch.ErrMissing, wire.Waiting},
		"other failure": {map[string]operator.OnMissing{all: operator.MissingIsSkipped}, fetch.ErrRefused, wire.Waiting},
	} {
		for _, block := range []string{"entries", "advertisement"} {
			t.Run(name+" "+block, func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				p.add("a", "m", 1)
				p.sync()
				lost := p.add("b", "m", 2)
				p.add("c", "m", 3)
				w.failing[map[string]cid.Cid{"entries": w.ads[lost].Entries, "advertisement": lost}[block]] = test.failure
				_ = p.try()
				w.wantState(wire.Waiting, lost)
				for who, order := range test.orders {
					var id peer.ID
					if who != all {
						id = peerID(who)
					}
					w.order(operator.Command{Verb: operator.SetOnMissing, Peer: id, OnMissing: order})
				}
				_ = p.try()
				want := map[string]wire.State{"entries": test.want, "advertisement": wire.Waiting}[block]
				w.wantState(want, lost)
				w.wantFound(1, "a=m@")
				w.wantFound(2)
				if want == wire.Waiting {
					w.wantFound(3)
					return
				}
				w.wantFound(3, "c=m@")
				if !p.chain().Forked.IsZero() {
					t.Error("flagged as a fork")
				}
			})
		}
	}
}

func TestStandingOrderSkipsNothingThatMayBeThere(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
	first, head := p.add("a", "m", 1), p.add("b", "m", 2)

	t.Log("the head itself")
	w.failing[head] = fetch.ErrMissing
	_ = p.try()
	w.wantState(wire.Waiting, head)

	t.Log("entries that are late")
	clear(w.failing)
	w.failing[w.ads[first].Entries] = fetch.ErrMissing
	_, _ = p.round(), p.round()
	w.wantState(wire.Waiting, first, head)

	t.Log("an order that is withdrawn while the step is on its way")
	w.now = w.now.Add(round.FailureGrace)
	w.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
		w.Intercept = nil
		w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingWaits})
		return apply(), nil
	}
	_ = p.round()
	w.wantState(wire.Waiting, first, head)
	clear(w.failing)
	p.sync()
	w.wantState(wire.Acknowledged, first, head)
}

func TestChainStatusSaysWhatHappened(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	want := func(state wire.State, reason string) {
		t.Helper()
		chain, provider := p.chain(), w.provider(p.id)
		if chain.State() != state || provider.Problem != chain.Problem() || (reason == "") != (provider.Problem.Reason == "") {
			t.Fatalf("the chain is %s with %+v, and the provider has %+v", chain.State(), chain.Problem(), provider.Problem)
		}
		wantText(t, chain.Problem().Reason, reason)
	}
	old := p.add("a", "m", 1)
	bad := p.publish(wire.Ad{Invalid: "bad signature"})
	p.sync()
	want(wire.Rejected, "bad signature")
	tip := p.add("b", "m", 2)
	p.sync()
	want(wire.Idle, "")
	if r := p.chain().Rejections; r.Count != 1 || r.Last != bad {
		t.Fatalf("got %+v", r)
	}

	p.head = old
	p.sync()
	want(wire.Unfollowed, "is an old one")
	p.head = tip
	p.sync()
	want(wire.Idle, "")

	announceOnly := func() cid.Cid {
		announced := p.head
		_ = p.announce()
		p.head = tip
		_, _ = p.round(), p.round()
		return announced
	}
	p.add("unserved", "m", 3)
	wantText(t, w.status(announceOnly()).Reason, "not under the signed head")
	want(wire.Unfollowed, "not under the signed head")

	p.head = cid.Undef
	p.otherHeads = []cid.Cid{p.add("new chain", "m", 4)}
	announceOnly()
	want(wire.Unfollowed, "has not confirmed")

	p.add("unannounced", "m", 5)
	for range 2 {
		_ = p.round()
		want(wire.Idle, "")
	}
}

func TestRejectionIsNoProblemOnceAnotherPublisherHasGonePastIt(t *testing.T) {
	w := newWorld(t)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
	p.publish(wire.Ad{Invalid: "bad signature"})
	p.sync()
	mirror.head = p.add("a", "m", 1)
	mirror.sync()
	p.sync()
	if chain := p.chain(); chain.State() != wire.Idle {
		t.Fatalf("the chain is %s", chain.State())
	}
}

func TestFailuresOfTwoPiecesAreNotOneThatLasts(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	root := w.link([]int{1}, []int{2})
	ad := p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: root})
	p.remove("a")
	w.failing[root] = fetch.ErrUnreachable
	_, _ = p.announce(), p.round()
	first := p.follower
	p.restart()
	w.failing = map[cid.Cid]error{name(root, byte(1)): fetch.ErrUnreachable}
	_ = p.round()
	p.follower, w.now = first, w.now.Add(time.Minute)
	_ = p.round()
	w.wantState(wire.Waiting, ad)
}
