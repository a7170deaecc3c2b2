package chain

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// doomedBranch returns the heads of a stretch that would remove the context "site", or bring back hash 9, if it were applied again.
func (s *source) doomedBranch() []cid.Cid {
	heads := []cid.Cid{s.remove("site"), s.add("brief", "m", 9), s.remove("brief")}
	s.sync()
	return heads
}

func TestNoHeadThatARebuildLeftOutIsFollowed(t *testing.T) {
	rebuild := func(p *source) {
		p.forget(p.id)
		p.syncAll()
		p.wantNoRebuild()
		p.sweep()
	}
	outlive := func(p *source) {
		for range 3 {
			p.fill(p.id, 15)
		}
	}
	for name, events := range map[string][]func(*source){
		"rebuilt":               {rebuild},
		"rebuilt twice":         {rebuild, rebuild},
		"rebuilt and swept":     {rebuild, outlive},
		"swept and rebuilt":     {outlive, rebuild},
		"swept between two":     {rebuild, outlive, rebuild},
		"rebuilt and deleted":   {rebuild, rereadings["expiry"]},
		"rebuilt and reindexed": {rebuild, rereadings["reindex"]},
	} {
		for _, left := range []string{"fork", "new chain", "gone back"} {
			for _, through := range []string{"p", "mirror"} {
				t.Run(fmt.Sprint(name, "/", left, "/", through), func(t *testing.T) {
					w := newWorld(t)
					w.forgetful(20)
					p := w.publisher("p")
					p.follower.Positions = allAcknowledged
					mirror := w.publishersOf(p.id, "mirror")[0]
					trunk := p.add("trunk", "m", 0)
					if left != "new chain" {
						mirror.head = trunk
						mirror.sync()
					}
					heads := p.doomedBranch()
					switch p.head = trunk; left {
					case "new chain":
						p.head = cid.Undef
						p.add("trunk", "n", 0)
					case "gone back":
						rebuild(p)
					}
					p.add("site", "m", 1)
					p.sync()
					for _, event := range events {
						event(p)
						w.syncAll()
					}

					newest, replaying := p.head, w.sources[through]
					for _, replaying.head = range heads {
						_ = replaying.try()
						w.wantShown(0, 1)
					}
					p.head = newest
					p.add("next", "m", 2)
					p.sync()
					w.wantShown(0, 1, 2)
				})
			}
		}
	}
}

func TestABranchThatARebuildLeftOutReturnsOnlyWithAnother(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.skipMissing(p.id)
	trunk := p.add("trunk", "m", 0)
	heads := p.doomedBranch()
	p.head = trunk
	p.add("site", "m", 1)
	p.sync()
	w.forget(p.id)
	p.sync()
	w.sweep()

	t.Log("a new fork is still followed")
	p.head = trunk
	p.add("fork", "m", 2)
	p.sync()

	p.head, w.failing[heads[0]] = heads[1], fetch.ErrMissing
	_ = p.try()
	w.wantShown(0, 1, 2)
	clear(w.failing)
	p.add("returned", "m", 3)
	wantText(t, fmt.Sprint(p.try()), "reset --forget")
	w.wantShown(0, 1, 2)
	w.forget(p.id)
	p.sync()
	w.wantShown(0, 3, 9)
}

func TestAPublisherThatARebuildLeftOutCannotReplayItsChain(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	earlier := p.twoPublishers()
	old := earlier.head
	earlier.publishFor(p.id, p.adding("last", "m", 4))
	earlier.sync()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: earlier.id})
	w.forget(p.id)
	p.sync()
	w.sweep()
	w.allowPublisher(p.id, earlier.id)
	newest := earlier.head
	earlier.head = old
	_ = earlier.try()
	w.wantShown(2, 3)
	earlier.head = newest
	earlier.publishFor(p.id, p.adding("next", "m", 5))
	earlier.sync()
	w.wantShown(2, 3, 5)
}

func TestAChainGoesOnFromNoBranchThatARebuildHasLeftOutInPart(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	shared.publishFor(a, shared.adding("removed", "m", 0))
	shared.publishFor(b, shared.adding("base", "m", 1))
	base := shared.head
	shared.publishFor(a, removing("removed"))
	shared.publishFor(b, shared.adding("abandoned", "m", 2))
	abandoned := shared.head
	shared.sync()
	forkFrom := func(ad cid.Cid, n int) error {
		shared.head = ad
		shared.publishFor(a, shared.adding("fork", "m", n))
		return shared.try()
	}
	_ = forkFrom(base, 3)
	w.forget(a)
	shared.sync()
	_ = forkFrom(base, 4)
	w.wantShown(0, 1, 2, 3, 4)
	wantText(t, fmt.Sprint(forkFrom(abandoned, 5)), "reset --forget")
	w.forget(a, b)
	shared.sync()
	w.wantShown(1, 2, 5)
}

func TestAChainGoesOnFromNoRejectionOnABranchThatARebuildHasLeftOut(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	base := p.add("removed", "m", 0)
	p.remove("removed")
	abandoned := p.publish(wire.Ad{Invalid: "invalid"})
	p.sync()
	p.head = base
	p.add("fork", "m", 1)
	p.sync()
	w.forget(p.id)
	p.sync()
	p.head = abandoned
	p.add("return", "m", 2)
	wantText(t, fmt.Sprint(p.try()), "reset --forget")
	w.forget(p.id)
	p.sync()
	w.wantShown(2)
}

func TestAForkWhoseFirstAdvertisementIsSkippedStillAbandonsWhatWasListed(t *testing.T) {
	for _, overQuota := range []bool{false, true} {
		w := newWorld(t)
		p, provider := w.publisher("p"), peerID("provider")
		w.allowPublisher(provider, p.id)
		p.publishFor(provider, p.adding("kept", "m", 1))
		base := p.head
		p.sync()
		w.order(operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: p.id})
		p.publishFor(provider, removing("kept"))
		abandoned := p.head
		p.sync()
		p.head = base
		lost := p.add("lost", "m", 2, 3)
		if overQuota {
			w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 1}})
		} else {
			w.failing[w.link([]int{2, 3})] = fetch.ErrMissing
		}
		_ = p.try()
		w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: lost})
		w.allowPublisher(provider, p.id)
		p.sync()
		w.wantState(wire.Rejected, abandoned)
	}
}

func TestWhatWasListedBeforeAMissingAdvertisementWaitsForTheOperator(t *testing.T) {
	for verb, want := range map[operator.Verb][]string{operator.Skip: {"kept=m@"}, operator.Accept: nil} {
		w := newWorld(t)
		p, provider := w.publisher("p"), peerID("provider")
		w.allowPublisher(provider, p.id)
		p.publishFor(provider, p.adding("kept", "m", 1))
		p.sync()
		w.order(operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: p.id})
		p.publishFor(provider, removing("kept"))
		doubted := p.head
		if verb == operator.Accept { // which is for the whole list
			p.publishFor(provider, p.adding("more", "m", 4))
		}
		p.sync()
		w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
		w.failing[p.add("lost", "m", 2)] = fetch.ErrMissing
		p.publishFor(provider, p.adding("new", "m", 3))
		p.syncPruned()
		w.allowPublisher(provider, p.id)
		_ = p.try()
		w.wantState(wire.Waiting, doubted)
		w.wantFound(1, "kept=m@")
		asAdmin := w.Client(auth.Admin)
		asAdmin.Scope.List = provider
		if _, err := asAdmin.Send(w.now, &operator.Command{Verb: verb, Peer: p.id, Ad: doubted})(t.Context()); err != nil {
			t.Fatal(err)
		}
		p.sync()
		w.wantFound(1, want...)
		w.wantFound(3, "new=m@")
	}
}

func TestAListThatIsOpenAtASkipWaitsForTheOperatorToo(t *testing.T) {
	w := newWorld(t)
	p, provider := w.publisher("p"), peerID("provider")
	w.allowPublisher(provider, p.id)
	p.publishFor(provider, p.adding("kept", "m", 1))
	p.sync()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: p.id})
	p.publishFor(provider, removing("kept"))
	doubted := p.head
	p.add("own", "m", 4)
	p.sync()
	w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
	w.failing[doubted] = fetch.ErrUnreachable
	w.allowPublisher(provider, p.id)
	w.failing[p.add("lost", "m", 2)] = fetch.ErrMissing
	p.add("new", "m", 3)
	_ = p.try()
	p.skipStuck()
	_ = p.try()
	delete(w.failing, doubted)
	_ = p.try()
	w.wantFound(1, "kept=m@")
	w.wantState(wire.Waiting, doubted)
}
