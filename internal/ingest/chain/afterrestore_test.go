package chain

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// openedWithoutWorker returns an index that was opened by force, without the only worker that knew what happened after the backup.
func openedWithoutWorker(t *testing.T, afterBackup func(p, helper *source)) *restoral {
	r := afterBackupOf(t, func(p, helper *source) {
		p.allowPublisher(p.id, helper.id)
		p.add("kept", "m", 1)
		p.sync()
	})
	afterBackup(r.p, r.other)
	r.Catalog = r.backup.Catalog
	r.reindexByForce()
	r.wantShown(1)
	return r
}

func (r *restoral) reindexByForce() {
	r.Reindex()
	r.p.restart()
	r.other.restart()
	_ = r.p.settle()
	r.force()
}

// wantUnordered has a chain announced, and wants it to wait for the operator's word on its order.
func (s *source) wantUnordered() {
	s.t.Helper()
	_ = s.try()
	s.wantState(wire.Waiting, s.head)
	wantText(s.t.(*testing.T), s.status(s.head).Reason, "`hushdex provider accept "+s.id.String()+"`")
}

// acceptOrder runs `hushdex provider accept`, and reads the chain.
func (s *source) acceptOrder() {
	s.t.Helper()
	if err := admin.Accept(context.Background(), s.Client(auth.Admin), io.Discard, s.id, cid.Undef); err != nil {
		s.t.Fatal(err)
	}
	s.sync()
}

// tryAsNewer is try, with the operator's word each time that the chain waits for its order.
func (s *source) tryAsNewer() error {
	for {
		err := s.try()
		if _, waiting := new(s.chain()).FirstReading(func(r wire.Reading) bool { return r.Doubt == wire.MayBeOlder }); !waiting.Blocked.Defined() {
			return err
		}
		if err := admin.Accept(context.Background(), s.Client(auth.Admin), io.Discard, s.id, cid.Undef); err != nil {
			return err
		}
	}
}

func (s *source) syncAsNewer() {
	s.t.Helper()
	if err := s.tryAsNewer(); err != nil {
		s.t.Fatal(err)
	}
}

func (r *restoral) acceptSwap() {
	r.order(operator.Command{Verb: operator.Reset, Peer: r.p.id, Forget: true, Accept: true})
	r.syncAll()
	r.wantNoRebuild()
}

func addedThenRemovedByProvider(p, helper *source) {
	helper.publishFor(p.id, p.adding("gone", "m", 2))
	helper.publishFor(p.id, p.adding("helper's", "m", 3))
	p.remove("gone")
}

func TestAChainThatTurnsUpAfterTheOpeningRevivesNothing(t *testing.T) {
	for _, noted := range []bool{false, true} {
		r := openedWithoutWorker(t, addedThenRemovedByProvider)
		shown := []int{1}
		if noted {
			r.other.recall(r.other.head)
			shown = nil
		}
		r.other.wantUnordered()
		r.wantShown(shown...)
	}
}

func TestAnOldAdditionDoesNotUndoARemovalAfterTheOpening(t *testing.T) {
	r := openedWithoutWorker(t, func(p, helper *source) { helper.publishFor(p.id, p.adding("gone", "m", 2)) })
	r.p.remove("gone")
	r.p.sync()
	r.other.recall(r.other.head)
	r.other.wantUnordered()
	r.wantFound(2)
}

func TestARebuildReadsAWaitingChainFirst(t *testing.T) {
	for _, noted := range []bool{false, true} {
		r := openedWithoutWorker(t, func(p, helper *source) {
			addedThenRemovedByProvider(p, helper)
			helper.publishFor(p.id, p.adding("again", "m", 4))
			helper.publishFor(p.id, removing("again"))
		})
		r.p.add("again", "m", 5)
		if r.p.sync(); noted {
			r.other.recall(r.other.head)
		}
		r.other.wantUnordered()
		r.forget(r.p.id)
		r.syncAll()
		r.wantRebuild(r.p.id, wire.NeedsAcceptance, "only if that chain is the older one")
		r.wantFound(3)
		r.acceptSwap()
		r.wantShown(1, 3, 5)
		r.wantState(wire.Acknowledged, r.other.head)
		r.wantWhole()

		r.p.add("next", "m", 6)
		r.p.sync()
		r.other.publishFor(r.p.id, removing("next"))
		r.other.wantUnordered()
		r.wantShown(1, 3, 5, 6)
	}
}

func TestARebuildReadsAChainFirstWhoseListWaits(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("kept", "m", 1); p.sync() })
	addedThenRemovedByProvider(r.p, r.other)
	r.restore()
	r.other.sync()
	r.allowPublisher(r.p.id, r.other.id)
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.acceptSwap()
	r.wantWhole()
	r.wantShown(1, 3)
}

func TestARebuildDoesNotOrderTwoWaitingChainsUnasked(t *testing.T) {
	r := openedWithoutWorker(t, addedThenRemovedByProvider)
	third := r.publisher("third")
	r.allowPublisher(r.p.id, third.id)
	third.publishFor(r.p.id, removing("helper's"))
	third.wantUnordered()
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.wantRebuild(r.p.id, wire.NeedsAcceptance, "may have alternated")
}

func TestARebuildDoesNotOverruleAnAcceptedChainUnasked(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	r.other.publishFor(r.p.id, removing("kept"))
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.other.acceptOrder()
	r.syncAll()
	r.wantRebuild(r.p.id, wire.NeedsAcceptance, "only if that chain is the older one")
	r.wantShown()
}

func TestARebuildDoesNotStandInForANotedAdvertisement(t *testing.T) {
	r := openedWithoutWorker(t, addedThenRemovedByProvider)
	stale := r.other.head
	r.other.publishFor(r.p.id, removing("helper's"))
	r.other.recall(r.other.head)
	r.other.head = stale
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.acceptSwap()
	r.wantShown()
}

func TestPublishersThatAlternateNeedOneAcceptanceEachUntilTheNextReindex(t *testing.T) {
	r := openedWithoutWorker(t, func(p, _ *source) { p.remove("gone") })
	r.other.publishFor(r.p.id, r.p.adding("gone", "m", 2))
	r.other.wantUnordered()
	r.other.acceptOrder()
	r.p.add("own", "m", 3)
	r.p.wantUnordered()
	r.wantShown(1, 2)
	r.p.acceptOrder()
	r.other.publishFor(r.p.id, removing("own"))
	r.other.sync()
	r.p.remove("gone")
	r.p.sync()
	r.wantShown(1)

	r.other.publishFor(r.p.id, r.p.adding("later", "m", 4))
	r.reindexByForce()
	r.other.wantUnordered()
	r.wantShown()
	r.other.acceptOrder()
	r.wantShown(1, 4)
}

func TestAnAcceptanceIsForOneProviderOfAChain(t *testing.T) {
	w := newWorld(t)
	service, providers := w.publisher("service"), []*source{w.publisher("p"), w.publisher("q")}
	for i, p := range providers {
		w.allowPublisher(p.id, service.id)
		p.add("site", "m", i)
		p.sync()
		service.publishFor(p.id, removing("site"))
	}
	w.Reindex()
	w.syncAll()
	service.wantUnordered()
	service.accept()
	service.wantUnordered()
	w.wantShown(1)
	service.acceptOrder()
	w.wantShown()
}

func TestAChainThatWaitsAtTheOpeningHoldsItsProvider(t *testing.T) {
	r := afterBackupOf(t, func(p, helper *source) {
		p.allowPublisher(p.id, helper.id)
		p.add("gone", "m", 1)
		p.add("kept", "m", 2)
		p.sync()
	})
	r.restore()
	r.other.publishFor(r.p.id, removing("gone"))
	r.other.wantUnordered()
	wantText(t, r.shortfalls(), "hushdex provider accept ")
	r.other.down = true
	_ = r.other.settle()
	r.force()
	r.wantShown()
	r.other.down = false
	r.other.wantUnordered()
	r.other.acceptOrder()
	r.wantShown(2)
}

func TestAPermissionThatIsRepeatedAfterTheOpeningOrdersNothing(t *testing.T) {
	for _, history := range []string{"open allow", "note open allow", "note read open allow", "open allow note"} {
		r := afterBackupOf(t, func(p, _ *source) { p.add("kept", "m", 1); p.sync() })
		addedThenRemovedByProvider(r.p, r.other)
		r.restore()
		for event := range strings.FieldsSeq(history) {
			map[string]func(){
				"open": r.force, "read": r.other.sync, "note": func() { r.other.recall(r.other.head) }, "allow": func() { r.allowPublisher(r.p.id, r.other.id) },
			}[event]()
		}
		r.other.wantUnordered()
		r.wantFound(2)
	}
}

func TestANoteHoldsAProviderThatAllowsItsPublisherLater(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("gone", "m", 1); p.add("kept", "m", 2); p.sync() })
	r.restore()
	r.other.publishFor(r.p.id, removing("gone"))
	r.other.recall(r.other.head)
	r.force()
	r.allowPublisher(r.p.id, r.other.id)
	r.wantShown()
	r.other.wantUnordered()
	r.other.acceptOrder()
	r.wantShown(2)
}

func TestANoteOfASilentPublisherHoldsItsProviderAtTheOpening(t *testing.T) {
	r := afterBackupOf(t, func(p, other *source) {
		p.allowPublisher(p.id, other.id)
		other.head = p.add("gone", "m", 1)
		p.add("kept", "m", 2)
		p.sync()
		other.sync()
	})
	r.other.publishFor(r.p.id, removing("gone"))
	r.other.down = true
	r.restore()
	r.other.recall(r.other.head)
	r.other.follower.Timing.Hide = DefaultTiming.Poll
	r.other.followFor(10 * DefaultTiming.Poll)
	r.wantWhole()
	r.order(operator.Command{Verb: operator.Open})
	r.wantShown()
	r.other.down = false
	r.other.wantUnordered()
	r.other.acceptOrder()
	r.wantShown(2)
}

func TestOnlyARestoreMakesASecondPublisherWait(t *testing.T) {
	w := newWorld(t)
	p, other := w.publisher("p"), w.publisher("other")
	w.allowPublisher(p.id, other.id)
	p.add("site", "m", 1)
	p.sync()
	other.publishFor(p.id, removing("site"))
	other.sync()
	w.wantShown()
}

func TestAChainThatIsStillBeingReadWaitsAgainOnceAnotherIsAccepted(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	third := r.publisher("third")
	r.allowPublisher(r.p.id, third.id)
	r.other.publishFor(r.p.id, r.p.adding("gone", "m", 2))
	third.publishFor(r.p.id, removing("gone"))
	r.other.wantUnordered()
	third.wantUnordered()
	r.other.accept()
	third.acceptOrder()
	r.other.wantUnordered()
	r.wantShown(1)
}

func TestAnAcceptanceDoesNotCoverWhatALaterNoteShows(t *testing.T) {
	r := openedWithoutWorker(t, func(p, helper *source) { helper.publishFor(p.id, p.adding("helper's", "m", 2)) })
	r.other.wantUnordered()
	r.other.acceptOrder()
	r.p.add("again", "m", 3)
	r.p.wantUnordered()
	r.p.acceptOrder()
	r.other.publishFor(r.p.id, removing("again"))
	r.other.recall(r.other.head)
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.acceptSwap()
	r.wantShown(1, 2, 3)
}

func TestARebuildsEarlierAcceptanceOrdersNoWaitingChain(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	r.order(operator.Command{Verb: operator.Reset, Peer: r.p.id, Forget: true, Accept: true})
	r.other.publishFor(r.p.id, removing("kept"))
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.wantRebuild(r.p.id, wire.NeedsAcceptance, "only if that chain is the older one")
}

func TestARebuildOrdersAWaitingChainOnlyForTheProvidersThatItNames(t *testing.T) {
	r := openedWithoutWorker(t, addedThenRemovedByProvider)
	fresh, own := r.publisher("fresh"), r.publisher("own")
	r.allowPublisher(fresh.id, r.other.id)
	r.allowPublisher(own.id, r.other.id)
	own.add("own", "m", 7)
	own.sync()
	r.other.publishFor(fresh.id, r.p.adding("fresh", "m", 6))
	r.other.publishFor(own.id, removing("own"))
	r.other.wantUnordered()
	r.forget(r.p.id)
	r.syncAll()
	r.acceptSwap()
	r.other.wantUnordered()
	r.wantShown(1, 3, 6, 7)
	r.other.acceptOrder()
	r.wantShown(1, 3, 6)
}

func TestTheOpeningWaitsUntilPostponedEntriesHaveBeenAskedFor(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) {
		p.skipMissing(p.id)
		p.add("kept", "m", 1)
		p.postpone(p.adding("late", "m", 2))
		p.postpone(p.adding("never", "m", 3))
	})
	late := r.link([]int{2})
	r.failing[late] = fetch.ErrUnreachable
	r.restore()
	r.p.followFor(time.Minute)
	wantText(t, r.shortfalls(), "are postponed")
	delete(r.failing, late)
	r.p.followFor(time.Minute)
	r.wantWhole()
	r.wantShown(1, 2)
}

func TestASuccessorThatTheOperatorHasNamedTakesOverUnasked(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	r.order(operator.Command{Verb: operator.SetSuccession, Peer: r.p.id, Succession: []peer.ID{r.p.id, r.other.id}})
	r.other.publishFor(r.p.id, removing("kept"))
	r.other.sync()
	r.p.add("kept", "m", 2)
	r.p.wantUnordered()
	r.wantShown()
}

func TestAMirrorThatBeginsAfterTheOpeningGetsThrough(t *testing.T) {
	r := openedWithoutWorker(t, func(p, _ *source) { p.remove("gone") })
	r.p.add("new", "m", 2)
	r.other.head = r.p.add("gone", "m", 3)
	r.other.sync()
	r.wantShown(1, 2, 3)
}

func TestMirrorsOfAChainOfSeveralProvidersTakeTurnsUnasked(t *testing.T) {
	w := newWorld(t)
	providers := []*source{w.publisher("p"), w.publisher("q"), w.publisher("r")}
	mirrors := []*source{w.publisher("a"), w.publisher("b"), w.publisher("c")}
	for _, p := range providers {
		for _, m := range mirrors {
			w.allowPublisher(p.id, m.id)
		}
	}
	var all []int
	for n := range 20 {
		if n == 7 {
			w.Reindex()
			w.syncAll()
		}
		mirrors[0].publishFor(providers[n%3].id, mirrors[0].adding("site", "m", n))
		turn := mirrors[n/2%3]
		turn.head, all = mirrors[0].head, append(all, n)
		turn.sync()
	}
	w.wantShown(all...)
}

func TestOfTwoBranchesAfterTheLatestAdvertisementTheSecondWaits(t *testing.T) {
	r := restoredWithMirror(t)
	r.other.publishFor(r.p.id, r.p.adding("gone", "m", 2))
	r.p.remove("gone")
	r.p.sync()
	r.other.wantUnordered()
	r.wantFound(2)
}

func TestANoteAfterTheOpeningHoldsItsProviderUntilTheChainHasCaughtUp(t *testing.T) {
	for _, swept := range []bool{false, true} {
		r := openedWithoutWorker(t, func(_, _ *source) {})
		if swept {
			r.forgetful(3)
			r.p.follower.Positions = allAcknowledged
			for range 10 {
				r.p.add("passing", "m", 3)
				r.p.sync()
				r.p.remove("passing")
				r.p.sync()
			}
			if r.sweep(); r.p.chain().Horizon == 0 {
				t.Fatal("no row was dropped")
			}
		}
		r.p.add("new", "m", 2)
		r.p.recall(r.p.remove("kept"))
		r.wantShown()
		r.p.sync()
		r.wantShown(2)
	}
}

func TestANewNoteHoldsAProviderWhoseRollbackWasAccepted(t *testing.T) {
	r := openedWithoutWorker(t, addedThenRemovedByProvider)
	r.other.recall(r.other.head)
	r.other.wantUnordered()
	r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
	r.other.wantUnordered()
	r.wantShown(1)
	r.p.recall(r.p.remove("kept"))
	r.wantShown()
}

func TestAChainThatWaitsForItsOrderAtMissingEntriesKeepsSayingSo(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	r.skipMissing(r.p.id)
	for n := range 2 {
		ad := r.p.adding("late", "m", 2+n)
		r.failing[ad.Entries] = fetch.ErrMissing
		r.other.publishFor(r.p.id, ad)
	}
	_ = r.other.try()
	for range 20 {
		if _ = r.other.round(); r.other.chain().Doubt != wire.MayBeOlder {
			t.Fatalf("the chain waits for %q", r.other.chain().Waiting)
		}
	}
	r.other.acceptOrder()
	r.other.serveAll()
	r.wantShown(1, 2, 3)
}
