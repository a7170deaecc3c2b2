package chain

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestTheCommittedPiecesOfASkippedAdvertisementAreFetchedAgain(t *testing.T) {
	for how, refetchBy := range refetches {
		for _, order := range []operator.Verb{operator.Skip, operator.SetOnMissing} {
			t.Run(how, func(t *testing.T) {
				w := newWorld(t)
				p, link := w.publisher("p"), w.link([]int{1, 2}, []int{3}, []int{4})
				ad := wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: link}
				skipped := p.publish(ad)
				w.cutEveryStep()
				w.failing[name(link, byte(2))] = fetch.ErrMissing
				_ = p.try()
				w.order(operator.Command{Verb: order, Peer: p.id, Ad: skipped, OnMissing: operator.MissingIsSkipped})
				p.sync()
				w.wantFound(3, "a=m@")
				same := func() {
					t.Helper()
					before := w.answers(5)
					refetchBy(w, p.id)
					p.sync()
					if after, s := w.answers(5), w.provider(p.id); !slices.Equal(after, before) || s.Owed != 0 || s.Refetching {
						t.Fatalf("got %q, want %q; %d are owed", after, before, s.Owed)
					}
				}
				same()
				if clear(w.failing); order == operator.SetOnMissing { // which has only postponed the rest
					p.followFor(time.Minute)
					w.wantFound(4, "a=m@")
				}
				same()
				p.publish(ad)
				p.sync()
				w.wantFound(4, "a=m@")
				same()
				p.remove("a")
				p.sync()
				same()
			})
		}
	}
}

func TestTheLastAdvertisementIsNeverOneWhoseEntriesWereGivenUp(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	last := p.add("a", "m", 1)
	p.sync()
	w.failing[w.link([]int{1})] = fetch.ErrUnreachable
	w.Reindex()
	_ = p.try()
	w.order(operator.Command{Verb: operator.Skip, Peer: p.id})
	if w.wantState(wire.Skipped, last); w.provider(p.id).LastAd.Defined() {
		t.Fatal("it is the last advertisement")
	}
	clear(w.failing)
	if p.sync(); w.provider(p.id).LastAd != last {
		t.Fatal("it is not the last advertisement once it is back")
	}
}

// go-libipni's reader keeps its copy of a provider until that time rises.
func TestAnUnfinishedAdvertisementThatChangesAddressesMovesTheProvidersTime(t *testing.T) {
	for _, superseded := range []bool{false, true} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("a", "m", 1)
		p.sync()
		before, root := w.provider(p.id).LastAdTime, w.link([]int{2}, []int{3})
		p.publish(wire.Ad{ContextID: []byte("b"), Metadata: []byte("m"), Entries: root, Addrs: []string{"/dns4/new.example/tcp/1"}})
		if p.lacks = name(root, byte(1)); superseded {
			p.lacks, w.failing[w.link([]int{4})] = root, fetch.ErrUnreachable
			p.add("stuck", "m", 4)
			p.remove("b")
		}
		_ = p.try()
		if w.wantFound(1, "a=m@/dns4/new.example/tcp/1"); !w.provider(p.id).LastAdTime.After(before) {
			t.Errorf("the time stands still, with superseded=%v", superseded)
		}
	}
}

func TestAProviderSaysThatItsLastAdvertisementHasPassedOthers(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	want := func(passed uint64) {
		t.Helper()
		last := p.add("sound", "m", 1)
		if p.sync(); w.provider(p.id).LastAd != last || w.provider(p.id).PassedOver != passed {
			t.Fatalf("want %d passed over, got %+v", passed, w.provider(p.id))
		}
	}
	want(0)
	p.publishFor(p.id, wire.Ad{Invalid: "it is not signed"})
	want(1)
	lost := p.add("lost", "m", 2)
	w.failing[w.link([]int{2})] = fetch.ErrMissing
	_ = p.try()
	w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: lost})
	want(2)
}

func TestALaterChunkThatCannotBeDecodedCostsOnlyTheRestOfItsAdvertisement(t *testing.T) {
	for _, flaw := range []error{fetch.ErrMalformed, fetch.ErrLimit} {
		p := newWorld(t).publisher("p")
		link := p.link([]int{1}, []int{2})
		p.failing[name(link, byte(1))] = flaw
		ad := p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: link})
		p.add("b", "m", 3)
		for _, reread := range []func(){func() {}, p.Reindex, func() { p.forget(p.id) }} {
			reread()
			p.sync()
			p.wantShown(1, 3)
			p.wantState(wire.Skipped, ad)
			p.wantState(wire.Acknowledged, p.head)
		}
	}
}
