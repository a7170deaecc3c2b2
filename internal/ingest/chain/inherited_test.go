package chain

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// upgrades are the ways from the first rules to the newest.
var upgrades = map[string]func(*world){
	"at once": func(w *world) { w.Adopt(ledger.NewestRules()) },
	"through the second rules": func(w *world) {
		second := ledger.NewestRules()
		second.Version = 2
		w.Adopt(second)
		w.sweep()
		w.Adopt(ledger.NewestRules())
	},
	"by reindexing": func(w *world) { w.Reindex(); w.Adopt(ledger.NewestRules()) },
}

func TestOldHeadIsNotFollowedAfterTheFirstReleaseDroppedContent(t *testing.T) {
	reset := rereadings["reset"]
	for name, test := range map[string]struct {
		// drop is given the first advertisement of a chain that has gone on to add and remove hash 1.
		drop func(p *source, first cid.Cid)
		// known is whether the catalog can tell the newest head.
		known bool
	}{
		"reset":  {func(p *source, _ cid.Cid) { reset(p) }, true},
		"expiry": {func(p *source, _ cid.Cid) { p.expire() }, true},
		"expiry and an announce": {func(p *source, _ cid.Cid) {
			p.expire()
			_ = p.announce()
		}, false},
		"read again in part": {func(p *source, _ cid.Cid) {
			reset(p)
			p.failing[p.link([]int{2})] = fetch.ErrRefused
			_ = p.try()
			clear(p.failing)
		}, false},
		"read again from an old head": {func(p *source, first cid.Cid) {
			reset(p)
			p.head = first
			p.sync()
		}, false},
		"two publishers": {func(p *source, _ cid.Cid) {
			other := p.publisher("other")
			p.order(ledger.Order{Verb: ledger.AllowPublisher, Peer: p.id, Publisher: other.id})
			other.publish(ledger.Ad{Provider: p.id, ContextID: []byte("first"), Remove: true})
			other.sync()
			reset(p)
		}, false},
	} {
		for way, upgrade := range upgrades {
			t.Run(name+"/"+way, func(t *testing.T) {
				w := newWorld(t)
				w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
				p := w.publisher("p")
				first := p.add("first", "m", 0)
				p.add("kept", "m", 2)
				old := p.add("removed", "m", 1)
				newest := p.remove("removed")
				p.sync()
				test.drop(p, first)
				upgrade(w)
				w.sweep()
				p.restart()

				p.head = old
				wantText(t, fmt.Sprint(p.try()), "reset --forget")
				w.wantFound(1)

				p.head = newest
				if !test.known {
					_ = p.try()
					wantText(t, p.chain().Waiting, "reset --forget")
					w.order(ledger.Order{Verb: ledger.Reset, Peer: p.id, Forget: true})
				}
				p.sync()
				w.wantFound(1)
				w.wantFound(2, "kept=m@")
			})
		}
	}
}

func TestChainThatTheFirstReleaseReadAgainWholeGoesOn(t *testing.T) {
	for way, upgrade := range upgrades {
		t.Run(way, func(t *testing.T) {
			w := newWorld(t)
			w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
			p := w.publisher("p")
			p.add("a", "m", 1)
			p.sync()
			rereadings["reset"](p)
			p.sync()
			upgrade(w)
			p.restart()
			p.add("b", "m", 2)
			p.sync()
			w.wantFound(1, "a=m@")
			w.wantFound(2, "b=m@")
		})
	}
}
