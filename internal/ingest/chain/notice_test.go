package chain

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestNoticeOfAReplacementFreesAChainAndRemovesNothing(t *testing.T) {
	for _, between := range []int{0, 2 * backlog.SegmentAds} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("site", "m", 1)
		p.sync()
		lost := p.adding("site", "m", 2)
		w.failing[lost.Entries] = fetch.ErrCorrupt
		stuck := p.publish(lost)
		for n := range between {
			p.add("other", "m", 10+n)
		}
		first := p.add("replacing", "m", 3)
		p.remove(string(fetch.Replacement([]byte("another"))))
		_ = p.try()
		w.wantState(wire.Waiting, stuck)

		p.remove(string(fetch.Replacement([]byte("site"))))
		p.sync()
		w.wantState(wire.Superseded, stuck)
		w.wantState(wire.Acknowledged, first)
		w.wantFound(1, "site=m@")
	}
}

func TestANoticeGivesUpNothingThatMayComeOrWasApplied(t *testing.T) {
	for _, c := range []struct {
		failure error
		applied bool
	}{{fetch.ErrUnreachable, false}, {fetch.ErrRefused, false}, {fetch.ErrMissing, true}, {fetch.ErrCorrupt, true}} {
		t.Run(c.failure.Error(), func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			live := p.adding("site", "m", 1)
			ad := p.publish(live)
			p.add("replacing", "m", 2)
			p.remove(string(fetch.Replacement([]byte("site"))))
			if c.applied {
				p.sync()
				w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
			}
			w.failing[live.Entries] = c.failure
			_ = p.try()
			if c.applied {
				w.wantRebuild(p.id, wire.Waiting, ad.String())
			} else {
				w.wantState(wire.Waiting, ad)
			}
			clear(w.failing)
			p.sync()
			w.wantFound(1, "site=m@")
		})
	}
}
