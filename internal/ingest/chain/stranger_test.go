package chain

import (
	"context"
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/seal"
)

// A fallback is a source whose home is down, so that Head comes from another address.
type fallback struct {
	*source
	vouched bool
}

func (s *source) fallBack(vouched bool) {
	cfg := s.follower.Config
	cfg.Source, cfg.Session = fallback{s, vouched}, cfg.Session+1000
	s.follower = New(cfg)
}

func (f fallback) MayFork(_ context.Context, _ cid.Cid, announced, _ bool) bool {
	return f.vouched && announced
}

// An heir is an address that nobody vouches for, once home has long been silent.
type heir struct{ *source }

func (heir) MayFork(_ context.Context, _ cid.Cid, _, onlyAdds bool) bool { return onlyAdds }

func (s *source) inherit() {
	cfg := s.follower.Config
	cfg.Source, cfg.Session = heir{s}, cfg.Session+1000
	s.follower = New(cfg)
}

func TestAProvisionalBranchTakesNothingBackThatItFound(t *testing.T) {
	for name, takeBack := range map[string]ledger.Ad{
		"removal":                   {ContextID: []byte("a"), Remove: true},
		"metadata":                  {ContextID: []byte("a"), Metadata: []byte("other")},
		"a first extended provider": {Extends: true, ExtendedSigners: []peer.ID{peerID("former")}, Extension: ledger.Extension{Providers: []seal.Extended{{ID: peerID("former")}}}},
		"addresses":                 {Addrs: []string{"/dns4/old.example/tcp/1"}},
		"extended providers":        {ContextID: []byte("a"), Extends: true, Extension: ledger.Extension{Override: true}},
	} {
		for _, stepwise := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", stepwise), func(t *testing.T) {
				const at = "/dns4/true.example/tcp/1"
				w := newWorld(t)
				p := w.publisher("p")
				first := p.adding("a", "m", 1)
				first.Addrs = []string{at}
				p.publish(first)
				p.sync()

				p.inherit()
				p.head = cid.Undef
				p.add("a", "m", 2)
				if p.add("own", "m", 3); stepwise {
					p.sync()
					w.wantFound(3, "own=m@"+at)
					w.Reindex()
					p.inherit() // as another worker
					p.sync()
					p.remove("own")
					p.sync()
					w.wantFound(3)
				}
				ad := p.publish(takeBack)
				wantText(t, fmt.Sprint(p.try()), "would take back")
				w.wantFound(1, "a=m@"+at)

				p.restart() // home serves it too
				p.sync()
				if w.wantState(ledger.Acknowledged, ad); p.chain().Provisional {
					t.Fatal("the branch is still provisional")
				}
			})
		}
	}
}

func TestAProvisionalBranchLeavesWhatAnotherPublisherAdds(t *testing.T) {
	for _, addsFirst := range []bool{false, true} {
		w := newWorld(t)
		p, successor := w.publisher("p"), w.publisher("successor")
		w.order(ledger.Order{Verb: ledger.AllowPublisher, Peer: p.id, Publisher: successor.id})
		p.add("a", "m", 1)
		p.sync()
		p.inherit()
		p.head = cid.Undef
		p.add("stale", "m", 2)
		p.sync()
		site := successor.adding("site", "m", 3)
		site.Provider = p.id
		successor.publish(site)
		if successor.sync(); addsFirst {
			p.add("more", "m", 4)
			p.sync()
		}
		p.remove("site")
		wantText(t, fmt.Sprint(p.try()), "would take back")
		w.wantFound(3, "site=m@")
	}
}

func TestAResetKeepsWhatAProvisionalBranchFound(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	p.inherit()
	p.head = cid.Undef
	p.add("stale", "m", 2)
	p.sync()
	w.order(ledger.Order{Verb: ledger.Reset, Peer: p.id})
	p.sync()
	w.wantFound(1, "a=m@")
	p.remove("a")
	wantText(t, fmt.Sprint(p.try()), "would take back")
}

func TestForgettingAcceptsAProvisionalBranch(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	p.inherit()
	p.head = cid.Undef
	p.add("b", "m", 2)
	ad := p.remove("a")
	wantText(t, fmt.Sprint(p.try()), "reset --forget")
	w.order(ledger.Order{Verb: ledger.Reset, Peer: p.id, Forget: true})
	p.sync()
	w.wantState(ledger.Acknowledged, ad)
	w.wantFound(1)
	w.wantFound(2, "b=m@")
}

func TestForkAtAFallbackAddressMustLeadThroughTheAnnouncedHead(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	root := p.add("a", "m", 1)
	p.add("b", "m", 2)
	p.sync()
	p.fallBack(true)
	p.head = root
	p.remove("a")
	_, _ = p.round(), p.round()
	w.wantFound(1, "a=m@")

	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	p.add("c", "m", 3)
	_ = p.round()
	w.wantFound(1)
	w.wantFound(3, "c=m@")
}

func TestStrangerCannotReplaceAChainThatIsReadAnew(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	earlier := p.add("stale", "m", 1)
	p.head = cid.Undef
	old := p.add("a", "m", 2)
	tip := p.remove("a")
	p.sync()
	w.order(ledger.Order{Verb: ledger.Reset, Peer: p.id, Forget: true})
	p.fallBack(false)
	for _, p.head = range []cid.Cid{earlier, old} {
		wantText(t, fmt.Sprint(p.try()), "only at another address")
		w.wantFound(1)
		w.wantFound(2)
	}
	p.head = tip // which any address may extend
	p.add("b", "m", 3)
	p.sync()
	w.wantFound(3, "b=m@")
}

func TestAppliedHeadAtAnotherAddressIsNotFetched(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	p.add("b", "m", 2)
	p.sync()
	before := w.fetched[old]
	p.otherHeads = []cid.Cid{old}
	if p.sync(); w.fetched[old] != before {
		t.Fatal("it was fetched again")
	}
}

func TestDeclinedHeadIsNotRecordedAsTheChains(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	tip := p.add("a", "m", 1)
	p.sync()
	p.fallBack(false)
	p.head, p.otherHeads = cid.Undef, []cid.Cid{tip}
	p.add("stale", "m", 2)
	if _ = p.round(); p.chain().Head != tip {
		t.Fatal("the chain has another head")
	}
}
