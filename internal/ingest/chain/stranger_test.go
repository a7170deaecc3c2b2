package chain

import (
	"context"
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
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

func (f fallback) MayFork(_ context.Context, _ cid.Cid, announced bool) bool {
	return f.vouched && announced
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
