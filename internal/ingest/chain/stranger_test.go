package chain

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// A fallback is a source whose primary address is down, so that Head comes from another address.
type fallback struct {
	*source
	authenticated bool
}

func (s *source) fallBack(authenticated bool) {
	cfg := s.follower.Config
	cfg.Source, cfg.Session = fallback{s, authenticated}, cfg.Session+1000
	s.follower = New(cfg)
}

func (f fallback) MayFork(_ context.Context, _ cid.Cid, announced bool) bool {
	return f.authenticated && announced
}

func (s *source) tryAccept(ad cid.Cid) error {
	return admin.Accept(context.Background(), s.Client(auth.Admin), io.Discard, s.id, ad)
}

func (s *source) mustAccept(ad cid.Cid) {
	s.t.Helper()
	if err := s.tryAccept(ad); err != nil {
		s.t.Fatal(err)
	}
}

func TestAnUnconfirmedForkChangesNothing(t *testing.T) {
	for name, change := range map[string]wire.Ad{
		"no more":                   {ContextID: []byte("own"), Metadata: []byte("m")},
		"removal":                   {ContextID: []byte("a"), Remove: true},
		"metadata":                  {ContextID: []byte("a"), Metadata: []byte("other")},
		"a first extended provider": {Extends: true, ExtendedSigners: []peer.ID{peerID("former")}, Extension: wire.Extension{Providers: []seal.Extended{{ID: peerID("former")}}}},
		"addresses":                 {Addrs: []string{"/dns4/old.example/tcp/1"}},
		"extended providers":        {ContextID: []byte("a"), Extends: true, Extension: wire.Extension{Override: true}},
	} {
		for cure, confirm := range map[string]func(*source){"proof": func(p *source) { p.fallBack(true) }, "order": func(p *source) { p.mustAccept(cid.Undef) }} {
			t.Run(name+" until "+cure, func(t *testing.T) {
				const at = "/dns4/true.example/tcp/1"
				w := newWorld(t)
				p := w.publisher("p")
				first := p.adding("a", "m", 1)
				first.Addrs = []string{at}
				p.publish(first)
				p.sync()

				p.head = cid.Undef
				p.add("a", "m", 2)
				p.add("own", "m", 3)
				ad := p.publish(change)
				for range 2 {
					p.fallBack(false)
					wantText(t, fmt.Sprint(p.try()), fmt.Sprintf("provider accept %s --ad %s", p.id, ad))
					w.wantFound(1, "a=m@"+at)
					w.wantFound(2)
					w.wantFound(3)
					w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
				}
				if admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, ad, true) == nil {
					t.Fatal("a skip has moved the chain to the fork")
				}
				confirm(p)
				p.sync()
				w.wantState(wire.Acknowledged, ad)
			})
		}
	}
}

func TestAnAcceptanceCoversOneForkAndWhatExtendsIt(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	p.sync()
	p.fallBack(false)
	p.head = cid.Undef
	replay := p.remove("a")
	p.head = cid.Undef
	moved := p.add("b", "m", 2)
	_ = p.try()
	newest := p.add("c", "m", 3)
	_ = p.try()
	for _, other := range []cid.Cid{old, name("mistyped")} {
		wantText(t, fmt.Sprint(p.tryAccept(other)), "not in doubt")
	}
	p.mustAccept(moved)
	for range 2 {
		p.head = replay
		wantText(t, fmt.Sprint(p.try()), "provider accept")
		p.head = newest
		p.sync()
		w.wantFound(1, "a=m@")
		w.wantFound(3, "c=m@")
	}
	wantText(t, fmt.Sprint(p.tryAccept(cid.Undef)), "not waiting")
}

func TestAForkFromWhatAMirrorHasAppliedNeedsProofToo(t *testing.T) {
	for _, fromStart := range []bool{false, true} {
		w := newWorld(t)
		p, mirror := w.publisher("p"), w.publisher("mirror")
		w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
		root := p.add("a", "m", 1)
		mirror.head = p.add("b", "m", 2)
		mirror.sync()
		p.sync()
		p.fallBack(false)
		if p.head = root; fromStart {
			p.head = cid.Undef
		}
		p.remove("b")
		wantText(t, fmt.Sprint(p.try()), "provider accept")
		w.wantFound(2, "b=m@")

		p.head = mirror.head // which any address may extend
		mirror.head = p.add("c", "m", 3)
		mirror.sync()
		p.add("d", "m", 4)
		p.sync()
		w.wantFound(4, "d=m@")
	}
}

func TestARebuildReadsAnUnconfirmedForkOnlyOnceItIsAccepted(t *testing.T) {
	for _, standing := range []operator.Standing{operator.Allowed, operator.Denied} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("a", "m", 1)
		p.sync()
		p.fallBack(false)
		p.head = cid.Undef
		w.setStanding(p.id, standing)
		w.forget(p.id)
		for _, p.head = range []cid.Cid{cid.Undef, p.add("b", "m", 2)} {
			if _ = p.settle(); len(p.chain().Rebuilds) == 0 {
				t.Fatalf("the rebuild has ended at head %s", p.head)
			}
		}
		p.mustAccept(cid.Undef)
		_ = p.settle()
		w.setStanding(p.id, operator.Allowed)
		p.sync()
		w.wantFound(1)
		w.wantFound(2, "b=m@")
	}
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
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.fallBack(false)
	for _, p.head = range []cid.Cid{earlier, old} {
		wantText(t, fmt.Sprint(p.try()), "has not confirmed")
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
