package chain

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// failFor makes a block fail in each round that begins within a time.
func (s *source) failFor(block cid.Cid, err error, d time.Duration) {
	s.failing[block] = err
	for end := s.now.Add(d); s.now.Before(end); s.follower.Hurry() {
		_ = s.round()
	}
	delete(s.failing, block)
}

func skippingPublisher(t *testing.T) *source {
	p := newWorld(t).publisher("p")
	p.add("first", "m", 0)
	p.sync()
	p.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
	return p
}

func TestABlockIsSkippedOnlyAfterAnUnbrokenAbsence(t *testing.T) {
	for _, kind := range []string{"entries", "advertisement", "listed advertisement"} {
		t.Run(kind, func(t *testing.T) {
			p, other := skippingPublisher(t), peerID("other")
			late := p.adding("late", "m", 1)
			if kind == "listed advertisement" {
				late.Provider = other
			}
			block := p.publish(late)
			switch p.add("last", "m", 2); kind {
			case "entries":
				block = late.Entries
			case "listed advertisement":
				p.sync()
				p.order(operator.Command{Verb: operator.AllowPublisher, Peer: other, Publisher: p.id})
			}
			for range 3 {
				p.failFor(block, fetch.ErrUnreachable, 3*time.Second)
				p.failFor(block, fetch.ErrMissing, 1500*time.Millisecond)
			}
			p.wantShown(map[bool][]int{true: {0, 2}, false: {0}}[kind == "listed advertisement"]...)
			p.sync()
			p.wantShown(0, 1, 2)
		})
	}
}

func TestEachBlockHasAGraceOfItsOwn(t *testing.T) {
	p := skippingPublisher(t)
	p.add("gone", "m", 1)
	p.failing[p.link([]int{1})] = fetch.ErrMissing
	p.failFor(p.link([]int{2}), fetch.ErrMissing, 1500*time.Millisecond)
	p.add("late", "m", 2)
	p.failFor(p.link([]int{2}), fetch.ErrMissing, 1500*time.Millisecond)
	p.sync()
	p.wantShown(0, 2)
}

func TestGracesRunAtTheSameTime(t *testing.T) {
	for _, oneIn := range []int{1, 50} {
		p := skippingPublisher(t)
		for n := 1; n <= 500; n++ {
			if p.add(fmt.Sprint(n), "m", n); n%oneIn == 0 {
				p.failing[p.link([]int{n})] = fetch.ErrMissing
			}
		}
		p.failFor(cid.Undef, nil, 4*round.FailureGrace)
		p.wantState(wire.Skipped, p.head)
		wantText(t, p.status(p.head).Reason, fetch.ErrMissing.Error())
	}
}

func TestASkipDropsUnseenAdvertisementsOnlyIfToldTo(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	p.remove("a")
	stuck := p.add("b", "m", 2)
	p.add("c", "m", 3)
	w.failing[stuck] = fetch.ErrUnreachable
	_ = p.try()
	wantText(t, fmt.Sprint(admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, cid.Undef, false)), "--drop-earlier")
	p.skipStuck()
	p.sync()
	w.wantShown(1, 3)
	wantText(t, new(p.chain()).Unread(), stuck.String())

	clear(w.failing)
	w.forget(p.id)
	p.sync()
	if w.wantShown(2, 3); new(p.chain()).Unread() != "" {
		t.Fatal("the status still shows a gap")
	}
}

func TestAnOutageOfTheWholeServerBreaksAnAbsence(t *testing.T) {
	for _, entries := range []bool{false, true} {
		p := skippingPublisher(t)
		block := p.add("late", "m", 1)
		if p.add("last", "m", 2); entries {
			block = p.link([]int{1})
		}
		for _, p.down = range []bool{false, true, false} {
			p.failFor(block, fetch.ErrMissing, 1500*time.Millisecond)
		}
		p.wantShown(0)
		p.sync()
		p.wantShown(0, 1, 2)
	}
}
