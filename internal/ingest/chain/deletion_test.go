package chain

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// publishersOf returns new publishers that may speak for a provider.
func (w *world) publishersOf(id peer.ID, names ...string) (all []*source) {
	for _, name := range names {
		all = append(all, w.publisher(name))
		w.allowPublisher(id, peerID(name))
	}
	return all
}

func TestPublishersMayReturnFromDeletionInAnyOrder(t *testing.T) {
	for _, removes := range []bool{true, false} {
		for _, swept := range []bool{true, false} {
			for _, order := range [][]int{{0, 1}, {1, 0}} {
				t.Run(fmt.Sprint(removes, swept, order), func(t *testing.T) {
					w, id := newWorld(t), peerID("p")
					w.forgetful(2)
					all := w.publishersOf(id, "earlier", "later")
					earlier, later := all[0], all[1]
					earlier.publishFor(id, earlier.adding("shared", "old", 0), "/dns4/old/tcp/1")
					earlier.publishFor(id, listing(earlier.adding("deal", "old", 1), id))
					if removes {
						earlier.publishFor(id, removing("deal"))
					}
					earlier.publishFor(id, earlier.adding("own", "old", 2))
					earlier.publishFor(id, earlier.adding("updated", "old", 5))
					earlier.sync()
					later.publishFor(id, wire.Ad{ContextID: []byte("updated"), Metadata: []byte("new")})
					later.publishFor(id, later.adding("deal", "new", 3), "/dns4/new/tcp/1")
					later.publishFor(id, wire.Ad{ContextID: []byte("shared"), Metadata: []byte("new"), Entries: w.link([]int{4})})
					later.sync()
					before := w.answers(6)
					earlier.expire()
					later.expire()
					if swept {
						w.sweep()
					}
					for _, i := range order {
						all[i].sync()
					}
					if after := w.answers(6); !slices.Equal(after, before) {
						t.Fatalf("got %q, want %q", after, before)
					}
				})
			}
		}
	}
}

func TestAPublisherThatReturnsLateRevivesNothingThatWasRemovedMeanwhile(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	all := w.publishersOf(id, "earlier", "later")
	earlier, later := all[0], all[1]
	earlier.publishFor(id, earlier.adding("deal", "m", 1))
	earlier.sync()
	later.publishFor(id, later.adding("own", "m", 2))
	later.sync()
	earlier.expire()
	later.expire()
	w.sweep()
	later.publishFor(id, removing("deal"))
	later.sync()
	earlier.publishFor(id, earlier.adding("deal", "m", 3)) // which is new, and so the latest
	earlier.publishFor(id, removing("own"))
	earlier.sync()
	w.wantFound(1)
	w.wantFound(2)
	w.wantFound(3, "deal=m@")
}

func TestMirrorsNeverWaitForEachOtherInACircle(t *testing.T) {
	for _, between := range []bool{true, false} {
		w, providers := newWorld(t), []peer.ID{peerID("p"), peerID("q")}
		all := w.publishersOf(providers[0], "a", "b")
		a, b := all[0], all[1]
		w.publishersOf(providers[1], "a", "b")
		for n, s := range []*source{a, b, b, a} {
			s.publishFor(providers[n/2], s.adding(fmt.Sprint(n), "m", n))
			s.sync()
			a.head, b.head = s.head, s.head
		}
		before := w.answers(4)
		for i, id := range providers {
			if w.forget(id); between || i == 1 {
				_, _, _ = a.try(), b.try(), a.try()
			}
		}
		if after := w.answers(4); !slices.Equal(after, before) {
			t.Fatalf("got %q, want %q", after, before)
		}
		w.syncAll()
		w.wantNoRebuild()
	}
}

// skipped publishes an advertisement whose entries fail until the operator has skipped it.
func (s *source) skipped(id peer.ID, ad wire.Ad) {
	s.publishFor(id, ad)
	s.failing[ad.Entries] = fetch.ErrMissing
	_ = s.try()
	s.order(operator.Command{Verb: operator.Skip, Peer: s.id, Ad: s.head})
	s.sync()
	clear(s.failing)
}

func TestASkipStandsOnceAnotherChainOfItsProviderHasGoneOn(t *testing.T) {
	for _, by := range []string{"a mirror", "forgetting another provider"} {
		t.Run(by, func(t *testing.T) {
			w, id, other := newWorld(t), peerID("p"), peerID("q")
			all := w.publishersOf(id, "first", "second", "mirror")
			first, second, mirror := all[0], all[1], all[2]
			w.allowPublisher(other, first.id)
			first.publishFor(other, first.adding("kept", "m", 0))
			first.skipped(id, first.adding("deal", "m", 1))
			second.publishFor(id, removing("deal"))
			second.sync()
			if mirror.head = first.head; by == "a mirror" {
				mirror.sync()
			} else {
				w.forget(other)
				first.sync()
			}
			w.wantFound(1)
			w.wantFound(0, "kept=m@")
		})
	}
}

func TestForgettingAlsoForgetsWhatWasOvertaken(t *testing.T) {
	w, id, other := newWorld(t), peerID("p"), peerID("q")
	all := w.publishersOf(id, "first", "second")
	first, second := all[0], all[1]
	w.allowPublisher(other, first.id)
	first.publishFor(other, first.adding("kept", "m", 0))
	first.skipped(id, first.adding("deal", "m", 1))
	second.publishFor(id, second.adding("own", "m", 2))
	second.sync()
	w.forget(other)
	first.sync()
	w.forget(id)
	w.syncAll()
	w.wantFound(1, "deal=m@")
}

func TestAResetAfterAForkKeepsWhatARevokedSignerAdvertised(t *testing.T) {
	w := newWorld(t)
	p, signer := w.publisher("p"), peerID("signer")
	w.allowPublisher(p.id, signer)
	ad := p.adding("signed", "m", 1)
	ad.Signer = signer
	branch := p.publish(ad)
	p.add("abandoned", "m", 2)
	p.sync()
	p.head = branch
	p.add("present", "m", 3)
	p.sync()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: signer})
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
	p.sync()
	w.wantFound(1, "signed=m@")
	w.wantFound(3, "present=m@")
}

// forkedAfterASkip makes a chain that skips hash 1, removes its context, and then forks from before the removal to add hash 2.
func forkedAfterASkip(w *world) *source {
	p := w.publisher("p")
	p.add("kept", "m", 0)
	p.skipped(p.id, p.adding("deal", "m", 1))
	branch := p.head
	p.remove("deal")
	p.sync()
	p.head = branch
	p.add("present", "m", 2)
	p.sync()
	return p
}

func TestAResetAfterAForkLeavesASkipAsItWas(t *testing.T) {
	w := newWorld(t)
	p := forkedAfterASkip(w)
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
	p.sync()
	w.wantFound(1)
	w.wantFound(2, "present=m@")
}

func TestASkipOutlastsDeletion(t *testing.T) {
	w := newWorld(t)
	p := forkedAfterASkip(w)
	p.expire()
	w.sweep()
	p.sync()
	w.wantFound(1)
	w.wantFound(2, "present=m@")
}

func TestAMirrorsSkipDoesNotOutlastWhatWasAcknowledged(t *testing.T) {
	for _, swept := range []bool{true, false} {
		for _, order := range [][]int{{0, 1}, {1, 0}} {
			w, id := newWorld(t), peerID("p")
			all := w.publishersOf(id, "main", "mirror")
			main, mirror := all[0], all[1]
			mirror.publishFor(id, removing("other"))
			mirror.skipped(id, mirror.adding("deal", "m", 1))
			main.head = mirror.head
			main.publishFor(id, main.adding("later", "m", 2))
			main.publishFor(id, main.adding("last", "m", 3))
			main.sync()
			mirror.head = main.head
			mirror.sync()
			w.wantFound(1, "deal=m@")
			main.expire()
			mirror.expire()
			if swept {
				w.sweep()
			}
			for _, i := range order {
				all[i].sync()
			}
			w.wantFound(1, "deal=m@")
		}
	}
}

func TestOnlyARebuildTriesASkipAgain(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.remove("other")
	p.skipped(p.id, p.adding("deal", "m", 1))
	p.expire()
	p.sync()
	w.wantFound(1)
	w.forget(p.id)
	p.sync()
	w.wantFound(1, "deal=m@")
}

func TestAnOldRemovalDoesNotEraseALaterOne(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	all := w.publishersOf(id, "earlier", "later")
	earlier, later := all[0], all[1]
	earlier.publishFor(id, removing("deal"))
	earlier.publishFor(id, earlier.adding("deal", "m", 1))
	earlier.sync()
	later.publishFor(id, later.adding("own", "m", 2))
	later.sync()
	earlier.expire()
	later.expire()
	later.publishFor(id, removing("deal"))
	later.sync()
	earlier.sync()
	w.wantFound(1)
}

func TestARemovalThatWasSkippedAsMissingCountsOnceItsAdditionDoes(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	other := w.publishersOf(p.id, "other")[0]
	other.publishFor(p.id, other.adding("own", "m", 0))
	other.sync()
	p.remove("first")
	p.sync()
	p.add("deal", "m", 1)
	removal := p.remove("deal")
	p.add("later", "m", 2)
	w.failing[removal] = fetch.ErrMissing
	_ = p.try()
	w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: removal, Accept: true})
	p.sync()
	clear(w.failing)
	p.expire()
	other.expire()
	p.sync()
	w.wantFound(1)
	w.wantFound(2, "later=m@")
}

func TestAProviderThatReturnsShowsAfterOnePass(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	kept, lost := p.add("kept", "m", 0), p.add("lost", "m", 1)
	p.add("removed", "m", 2)
	p.sync()
	p.expire()
	w.wantShown()
	w.wantState(wire.Hidden, kept, lost)

	w.failing[w.link([]int{1})] = fetch.ErrMissing
	p.remove("removed")
	w.afterEachStep(func() { w.wantFound(2) })
	p.sync()
	w.wantShown(0)
	w.wantState(wire.Skipped, lost)

	clear(w.failing)
	w.now = w.now.Add(time.Hour)
	p.sync()
	w.wantShown(0, 1)
	w.wantState(wire.Acknowledged, kept, lost)
}

func TestARebuildWithoutPublishersFreesTheRowsOfADeletedProvider(t *testing.T) {
	w := newWorld(t)
	empty, p := w.sweep(), w.publisher("p")
	for n := range 50 {
		p.add(fmt.Sprint(n), "m", n)
	}
	p.sync()
	p.expire()
	w.forget(p.id)
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: p.id})
	w.wantNoRebuild()
	if rows := w.sweep() - empty; rows > 6 {
		t.Fatalf("%d rows are left", rows)
	}
	p.sync()
	w.wantFound(49, "49=m@")
}
