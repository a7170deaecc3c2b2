package chain

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// alwaysFound fails the test if hash n is absent after any step.
func (w *world) alwaysFound(n int) {
	w.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
		receipt := apply()
		if len(w.find(n)) == 0 {
			w.t.Errorf("nobody has hash %d at position %d", n, receipt.Position)
		}
		return receipt, nil
	}
}

func TestContentThatMovesThroughASupersededContextIsAlwaysFound(t *testing.T) {
	for _, to := range []string{"c", "a"} {
		w := newWorld(t)
		p := w.publisher("p")
		first := p.add("a", "m", 1)
		p.sync()
		w.alwaysFound(1)
		through, removal := p.add("b", "m", 1, 2), p.remove("a")
		p.add(to, "m", 1, 3)
		p.remove("b")
		w.failing[w.link([]int{1, 2})], w.failing[w.link([]int{1, 3})] = fetch.ErrMissing, fetch.ErrUnreachable
		_ = p.try()
		w.wantState(ledger.Superseded, through)
		w.wantState(ledger.Waiting, removal)
		if last := w.provider(p.id).LastAd; last != first {
			t.Fatalf("the last advertisement is %s, which is %s", last, w.status(last).State)
		}

		delete(w.failing, w.link([]int{1, 3}))
		p.restart()
		w.Hold(true)
		p.sync()
		w.wantState(ledger.InProgress, removal)
		w.Hold(false)
		w.wantState(ledger.Acknowledged, removal, p.head)
		w.wantFound(1, to+"=m@")
	}
}

func TestARemovalDoesNotWaitForAGapThatAForkLeavesOpen(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	p.add("b", "m", 2)
	removal := p.remove("a")
	p.add("c", "m", 3)
	p.remove("b")
	w.failing[w.link([]int{2})], w.failing[w.link([]int{3})] = fetch.ErrMissing, fetch.ErrUnreachable
	_ = p.try()
	p.head = removal
	p.add("d", "m", 4)
	p.sync()
	w.wantState(ledger.Acknowledged, removal, p.head)
	w.wantFound(1)
	if last := w.provider(p.id).LastAd; last != p.head {
		t.Fatalf("the last advertisement is %s", last)
	}
	p.remove("d")
	p.sync()
	w.wantFound(4)
}

// This is how `hushdex publish --replace` replaces a context.
func TestEntriesOnTheirWayToAnotherContextAreNotSuperseded(t *testing.T) {
	for obstacle, put := range map[string]func(p *source, link cid.Cid){
		"failure": func(p *source, link cid.Cid) { p.failing[link] = fetch.ErrUnreachable },
		"quota": func(p *source, _ cid.Cid) {
			p.order(ledger.Order{Verb: ledger.SetQuota, Peer: p.id, Quota: ledger.Quota{Hashes: 2}})
		},
	} {
		t.Run(obstacle, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			p.add("site", "m", 1)
			p.sync()
			link := w.link([]int{2}, []int{3}, []int{1})
			put(p, link)
			w.alwaysFound(1)
			first := p.publish(ledger.Ad{ContextID: []byte("replacing"), Metadata: []byte("m"), Entries: link})
			p.remove("site")
			p.publish(ledger.Ad{ContextID: []byte("site"), Metadata: []byte("m"), Entries: link})
			p.remove("replacing")
			_ = p.try()
			w.wantState(ledger.Waiting, first)

			clear(w.failing)
			w.order(ledger.Order{Verb: ledger.SetQuota, Peer: p.id})
			p.sync()
			w.wantFound(1, "site=m@")
		})
	}
}
