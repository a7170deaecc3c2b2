package chain

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/apply"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func (w *world) afterEachStep(check func()) {
	w.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
		defer check()
		return apply(), nil
	}
}

// alwaysFound fails the test if hash n is absent after any step.
func (w *world) alwaysFound(n int) {
	w.afterEachStep(func() {
		if len(w.find(n)) == 0 {
			w.t.Errorf("nobody has hash %d", n)
		}
	})
}

// cutEveryStep makes each fetch so slow that a step ends after it.
func (w *world) cutEveryStep() {
	w.fault = func(cid.Cid) error {
		w.now = w.now.Add(apply.StepAge)
		return nil
	}
}

// TestContentThatMovesThroughASupersededContextIsAlwaysFound also checks that nothing shows before the removal that precedes it.
func TestContentThatMovesThroughASupersededContextIsAlwaysFound(t *testing.T) {
	for _, to := range []string{"c", "a", "kept"} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("kept", "m", 0)
		first := p.add("a", "m", 1, 4)
		p.sync()
		w.afterEachStep(func() {
			if len(w.find(1)) == 0 || len(w.find(4)) > 0 && len(w.find(5))+len(w.find(3)) > 0 {
				t.Fatalf("the content is at %q, what was removed at %q, and what came after at %q", w.find(1), w.find(4), w.find(5))
			}
		})
		through, removal := p.add("b", "m", 1, 2), p.remove("a")
		p.add("new", "m", 5)
		last := w.link([]int{3}, []int{1})
		p.publish(wire.Ad{ContextID: []byte(to), Metadata: []byte("m"), Entries: last})
		p.remove("b")
		w.failing[w.link([]int{1, 2})], w.failing[name(last, byte(1))] = fetch.ErrMissing, fetch.ErrUnreachable
		w.cutEveryStep()
		_ = p.try()
		w.wantState(wire.Waiting, through, removal)
		if s := w.provider(p.id); s.LastAd != first || s.Lag != 5 || s.Progress.Blocked != through {
			t.Fatalf("the provider waits as %+v", s)
		}

		delete(w.failing, name(last, byte(1)))
		p.restart()
		p.sync()
		w.wantState(wire.Superseded, through)
		w.wantState(wire.Acknowledged, removal, p.head)
		w.wantFound(1, to+"=m@")
		w.wantFound(4)
	}
}

func TestContentDoesNotComeAndGoWithinAGap(t *testing.T) {
	for _, mirrors := range []bool{false, true} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("b", "m", 1, 2)
		p.add("slow", "m", 5)
		brief := p.add("a", "m", 1)
		p.remove("a")
		p.add("c", "m", 1, 3)
		p.remove("b")
		later := p.add("a", "m", 4)
		var seen bool
		w.afterEachStep(func() {
			if seen = seen || len(w.find(1)) > 0; seen && len(w.find(1)) == 0 {
				t.Fatal("nobody has the content any more")
			}
		})
		w.cutEveryStep()
		w.failing[w.link([]int{1, 2})], w.failing[w.link([]int{5})] = fetch.ErrMissing, fetch.ErrUnreachable
		_ = p.try()
		delete(w.failing, w.link([]int{5}))
		if p.restart(); mirrors { // either takes over in the middle of the gap
			mirror := w.publishersOf(p.id, "mirror")[0]
			mirror.head = p.head
			mirror.sync()
		}
		p.sync()
		w.wantState(wire.Superseded, brief)
		w.wantState(wire.Acknowledged, later)
		w.wantFound(1, "c=m@")
	}
}

func TestTheChainWaitsBeforeAGapThatIsTooWide(t *testing.T) {
	large := make([]int, 60_000)
	for i := range large {
		large[i] = i + 10
	}
	for cure, end := range map[string]func(p *source, ad cid.Cid) wire.State{
		"the entries return": func(p *source, _ cid.Cid) wire.State { clear(p.failing); return wire.Acknowledged },
		"skip": func(p *source, ad cid.Cid) wire.State {
			p.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: ad})
			return wire.Skipped
		},
		"skip-missing": func(p *source, _ cid.Cid) wire.State {
			p.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
			return wire.Superseded
		},
	} {
		t.Run(cure, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			p := w.publisher("p")
			p.add("a", "m", 1)
			p.sync()
			through := p.add("b", "m", 1, 2)
			p.remove("a")
			wide := p.add("c", "m", large...)
			p.remove("b")
			w.failing[w.link([]int{1, 2})] = fetch.ErrMissing
			_ = p.try()
			wantText(t, w.status(through).Reason, "more than 2 MiB")
			w.wantFound(1, "a=m@")
			w.wantFound(10)
			if n := w.fetched[w.ads[wide].Entries]; n > 20 {
				t.Fatalf("its entries were fetched %d times", n)
			}
			want := end(p, through)
			p.sync()
			w.wantState(want, through)
			w.wantFound(10, "c=m@")
		})
	}
}

func TestRemovalsAloneDoNotMakeAGapTooWide(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	through := p.add("b", "m", 2)
	for n := range 40 {
		p.publish(wire.Ad{ContextID: []byte("a"), Remove: true, Metadata: make([]byte, 60_000+n)})
	}
	p.remove("b")
	w.failing[w.link([]int{2})] = fetch.ErrMissing
	p.sync()
	w.wantState(wire.Superseded, through)
}

func TestARemovalDoesNotWaitForAGapThatAForkLeavesOpen(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("b", "m", 2)
	branch := p.add("a", "m", 1)
	p.add("c", "m", 3)
	p.remove("b")
	w.failing[w.link([]int{2})], w.failing[w.link([]int{3})] = fetch.ErrMissing, fetch.ErrUnreachable
	_ = p.try()
	p.head = branch
	removal, brief := p.remove("a"), p.add("e", "m", 5)
	p.remove("e")
	p.add("d", "m", 4)
	p.sync()
	w.wantState(wire.Acknowledged, removal, brief, p.head)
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
			p.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 2}})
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
			first := p.publish(wire.Ad{ContextID: []byte("replacing"), Metadata: []byte("m"), Entries: link})
			p.remove("site")
			p.publish(wire.Ad{ContextID: []byte("site"), Metadata: []byte("m"), Entries: link})
			p.remove("replacing")
			_ = p.try()
			w.wantState(wire.Waiting, first)

			clear(w.failing)
			w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id})
			p.sync()
			w.wantFound(1, "site=m@")
		})
	}
}

func TestAGapOfManyBatchesMayFillARemovedContextWithItsOldEntries(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("a", "m", 1)
	p.sync()
	p.add("b", "m", 2)
	p.remove("a")
	for range (2 + apply.BatchesAhead) * backlog.SegmentAds {
		p.publish(wire.Ad{})
	}
	p.add("a", "m", 1)
	p.remove("b")
	w.failing[w.link([]int{2})] = fetch.ErrMissing
	p.sync()
	w.wantFound(1, "a=m@")
}

func TestRemovalsFreeAChainThatHasPassedItsQuotaTwiceInOneGap(t *testing.T) {
	for _, second := range []string{"big", "other"} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("old", "m", 1)
		p.sync()
		w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 2}})
		p.add("big", "m", 2, 3, 4)
		p.remove("old")
		p.add(second, "m", 2, 3, 4)
		p.add("small", "m", 5)
		p.remove("big")
		p.remove(second)
		p.sync()
		w.wantFound(1)
		w.wantFound(5, "small=m@")
	}
}
