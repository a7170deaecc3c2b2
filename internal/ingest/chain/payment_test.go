package chain

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

func TestEntriesThatTheProviderSignedAreIndexedAfterTheirMirrorIsGone(t *testing.T) {
	for _, order := range []func(provider, mirror peer.ID) operator.Command{
		func(provider, mirror peer.ID) operator.Command {
			return operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: mirror}
		},
		func(_, mirror peer.ID) operator.Command {
			return operator.Command{Verb: operator.SetStanding, Peer: mirror, Standing: operator.Denied}
		},
	} {
		p := skippingPublisher(t)
		mirror := p.publisher("mirror")
		p.allowPublisher(p.id, mirror.id)
		ad := p.add("late", "m", 1)
		mirror.head, mirror.lacks = ad, p.link([]int{1})
		mirror.sync()
		p.wantState(wire.Skipped, ad)

		p.order(order(p.id, mirror.id))
		mirror.lacks = cid.Undef
		_ = mirror.round()
		p.wantShown(0)
		p.followFor(time.Minute)
		p.wantState(wire.Acknowledged, ad)
		p.wantShown(0, 1)
	}
}

func TestEntriesThatAHelperSignedStayOutOnceItMayNotSign(t *testing.T) {
	p := skippingPublisher(t)
	helper := p.publisher("helper")
	p.allowPublisher(p.id, helper.id)
	late := helper.adding("a", "m", 1)
	late.Provider, late.Signer = p.id, helper.id
	helper.postpone(late)
	for _, order := range []operator.Command{
		{Verb: operator.AllowServing, Peer: p.id, Publisher: helper.id},
		{Verb: operator.SetStanding, Peer: helper.id, Standing: operator.Denied},
	} {
		p.allowPublisher(p.id, helper.id)
		p.order(order)
		p.serveAll()
		_ = helper.round()
		p.wantShown(0)
	}
}

func TestNoStatusCountsAPaymentThatLookupsDoNotShow(t *testing.T) {
	p := skippingPublisher(t)
	ad := p.postpone(p.adding("late", "m", 1))
	last := p.add("last", "m", 2)
	p.sync()
	p.Hold(true)
	p.serveAll()
	p.wantShown(0, 1, 2) // which is what is committed
	p.wantLastAndPostponed(last, 1)

	p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.followFor(time.Minute)
	if got := p.status(ad); got.State == wire.Acknowledged {
		t.Fatal("a rebuild has acknowledged it")
	}
	p.wantLastAndPostponed(last, 1)
	p.Hold(false)
	p.wantState(wire.Acknowledged, ad)
	p.wantLastAndPostponed(last, 0)
}

func TestStatusSaysWhyEntriesThatHaveComeAreNotTaken(t *testing.T) {
	p := skippingPublisher(t)
	p.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 3}})
	large, flawed := p.postpone(p.adding("large", "m", 1, 2, 3)), p.postpone(p.adding("flawed", "m", 4))
	clear(p.failing)
	p.failing[p.link([]int{4})] = fetch.ErrMalformed
	p.followFor(time.Minute)
	p.wantState(wire.Skipped, large, flawed)
	wantText(t, p.status(large).Reason, "quota of 3 hashes")
	wantText(t, p.status(flawed).Reason, fetch.ErrMalformed.Error())
	p.wantShown(0)
}

func TestEntriesThatKeepTheirAskerWaitingAreAskedForAgainButNotForEver(t *testing.T) {
	for _, wait := range []time.Duration{4 * time.Minute, time.Hour} {
		p := skippingPublisher(t)
		slow, next := p.postpone(p.adding("slow", "m", 1)), p.postpone(p.adding("next", "m", 2))
		p.followFor(72 * time.Hour)
		clear(p.failing)
		p.failing[p.link([]int{1})] = fetch.ErrPaused
		p.restart()
		p.followFor(wait)
		if wait < time.Hour {
			p.serveAll()
			p.wantState(wire.Acknowledged, slow)
		}
		p.wantState(wire.Acknowledged, next)
	}
}

func TestOneOrderForManyChainsFollowsNoHeadThatMayBeOld(t *testing.T) {
	for _, served := range []string{"publisher", "mirror"} {
		p := newWorld(t).publisher("p")
		p.failing[p.add("first", "m", 8)] = fetch.ErrMissing
		stale := p.add("deal", "m", 1)
		p.failing[p.add("third", "m", 9)] = fetch.ErrMissing
		p.remove("deal")
		p.syncPruned()

		s := p
		if served == "mirror" {
			s = p.publisher("mirror")
			p.allowPublisher(p.id, s.id)
		}
		wantText(t, s.mirrorAt(stale).Error(), "cannot be told from an old one")
		if err := admin.SkipPruned(t.Context(), p.Client(auth.Admin), io.Discard, []peer.ID{p.id}); err != nil {
			t.Fatal(err)
		}
		_ = s.try()
		p.wantShown()
	}
}

func TestARepeatedAcceptSucceedsAndAcceptsNothingElse(t *testing.T) {
	p := newWorld(t).publisher("p")
	kept := p.add("kept", "m", 0)
	p.add("abandoned", "m", 1)
	p.sync()
	forkElsewhere := func(n int) cid.Cid {
		own := p.head
		p.head = kept
		fork := p.add("fork", "m", n)
		p.otherHeads = []cid.Cid{fork}
		if err := p.announce(); err != nil {
			t.Fatal(err)
		}
		p.head = own
		_, _ = p.round(), p.round()
		return fork
	}
	accept := func(ad cid.Cid) error { return admin.Accept(t.Context(), p.Client(auth.Admin), io.Discard, p.id, ad) }

	first := forkElsewhere(2)
	p.wantShown(0, 1)
	for range 2 {
		if err := accept(first); err != nil {
			t.Fatal(err)
		}
		_, _ = p.round(), p.round()
		p.wantShown(0, 1, 2)
	}
	p.head = first
	forkElsewhere(3)
	if err := accept(first); err != nil || accept(name("other")) == nil {
		t.Fatalf("the repeat gives %v, or a head that never waited is accepted", err)
	}
	_, _ = p.round(), p.round()
	p.wantShown(0, 1, 2)
}

func TestOneOrderForManyChainsFollowsNoForkFromAnUnconfirmedAddress(t *testing.T) {
	p := skippingPublisher(t)
	own := p.head
	p.head = cid.Undef
	p.failing[p.add("lost", "m", 1)] = fetch.ErrMissing
	p.otherHeads = []cid.Cid{p.add("other", "m", 2)}
	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	p.head, p.down = own, true
	p.follower.Source = &strangersHead{p}
	_, _ = p.round(), p.round()
	if got := p.chain(); got.Pruned || !got.Blocked.Defined() {
		t.Fatalf("the chain is %+v", got.Progress)
	}
}

// strangersHead is a source whose only address is one that may not replace the chain.
type strangersHead struct{ *source }

func (s strangersHead) Head(context.Context, cid.Cid) (cid.Cid, error) { return s.otherHeads[0], nil }

func TestASweepDropsOnlyTheDebtsOfRemovedContexts(t *testing.T) {
	p := skippingPublisher(t)
	kept := p.postpone(p.adding("kept", "m", 1))
	p.postpone(p.adding("removed", "m", 2))
	p.remove("removed")
	p.sync()
	p.sweep()
	if debts, err := p.Client(auth.Ingest).Debts(t.Context(), p.id, wire.PostponedSince(time.Time{})); err != nil || len(debts) != 1 {
		t.Fatalf("the debts are %+v, %v", debts, err)
	}
	p.serveAll()
	p.wantState(wire.Acknowledged, kept)
}

func TestAContextWithOnlyPostponedEntriesKeepsItsAge(t *testing.T) {
	for how, reread := range rereadings {
		p := skippingPublisher(t)
		p.postpone(p.adding("older", "m", 1, 2))
		p.add("newer", "m", 1)
		p.sync()
		reread(p)
		p.followFor(time.Minute)
		clear(p.failing)
		p.followFor(time.Hour)
		if got := p.Find(hash(1)); len(got) != 2 || string(got[0].Context.ID) != "older" {
			t.Fatalf("after a %s, the generations are in the order %q", how, got)
		}
	}
}

func TestPostponedEntriesCountOnceTowardTheQuota(t *testing.T) {
	p := skippingPublisher(t)
	half := wire.Ad{ContextID: []byte("half"), Metadata: []byte("m"), Entries: p.link([]int{1}, []int{2})}
	p.failing[name(half.Entries, byte(1))] = fetch.ErrMissing
	ads := []cid.Cid{p.publish(half), p.postpone(p.adding("repeated", "m", 3)), p.postpone(p.adding("repeated", "m", 3))}
	p.serveAll()
	if p.wantState(wire.Acknowledged, ads...); p.provider(p.id).Hashes != 4 {
		t.Fatalf("%d hashes are counted", p.provider(p.id).Hashes)
	}
	p.wantShown(0, 1, 2, 3)
}

func TestNothingIsPaidForAProviderThatIsDeniedOrEmptied(t *testing.T) {
	p := skippingPublisher(t)
	mirror := p.publisher("mirror")
	p.allowPublisher(p.id, mirror.id)
	late := mirror.adding("late", "m", 1)
	late.Provider, late.Signer = p.id, mirror.id
	mirror.postpone(late)
	p.setStanding(p.id, operator.Denied)
	if got := mirror.chain().Postponers; len(got) > 0 {
		t.Fatalf("a denied provider is paid: %v", got)
	}
	p.setStanding(p.id, operator.Allowed)
	p.Reindex()
	if got := mirror.chain().Postponers; len(got) > 0 {
		t.Fatalf("a provider whose contexts have no generations is paid: %v", got)
	}
}

func TestNoStatusCountsEntriesThatARebuildHasYetToShow(t *testing.T) {
	p := skippingPublisher(t)
	p.postpone(p.adding("late", "m", 1))
	last := p.add("last", "m", 2)
	p.sync()
	p.Hold(true)
	p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.serveAll()
	p.wantShown(0, 1, 2)
	p.wantLastAndPostponed(last, 1)
}

func TestAReindexWaitsForThePiecesThatWerePaid(t *testing.T) {
	p := skippingPublisher(t)
	half := wire.Ad{ContextID: []byte("half"), Metadata: []byte("m"), Entries: p.link([]int{1}, []int{2})}
	p.postpone(half)
	p.failing = map[cid.Cid]error{name(half.Entries, byte(1)): fetch.ErrMissing}
	p.followFor(time.Minute)
	p.wantShown(0, 1)
	p.failing[half.Entries] = fetch.ErrUnreachable
	rereadings["reindex"](p)
	p.followFor(time.Minute)
	p.wantShown()
}
