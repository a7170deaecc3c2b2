package chain

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// recorded returns publisher p of a world in which an earlier release has lived through a story. The ledger is not yet converted.
func recorded(t *testing.T, tell func(p *source)) *source {
	w := newWorld(t)
	w.Catalog, w.recalling = ledgertest.Replayed(t, index.IPNI), true
	p := w.publisher("p")
	tell(p)
	w.recalling = false
	clear(w.failing)

	// One member has saved what the old program made of the log, and another has applied that again.
	saved := ledgertest.NewUnderFirstRules(t, index.IPNI)
	saved.Load(ledgertest.Recorded(t))
	if !maps.Equal(saved.Rows(), w.Rows()) {
		t.Fatal("replaying the log gives another table than was saved")
	}
	return p
}

// upgraded is recorded, with the ledger converted.
func upgraded(t *testing.T, tell func(p *source)) *source {
	p := recorded(t, tell)
	p.Adopt(wire.NewestRules())
	return p
}

func TestAnUpgradeFinishesWhatAnEarlierReleaseBegan(t *testing.T) {
	for name, s := range stories {
		for version := s.since; version <= 4; version++ {
			t.Run(fmt.Sprint(name, "/", version), func(t *testing.T) {
				for _, reindex := range []bool{false, true} {
					p := recorded(t, s.tell)
					want, kept := slices.Sorted(slices.Values(slices.Concat(s.kept, s.back))), s.kept
					if reindex {
						p.Reindex()
						kept = nil
					} else {
						p.Adopt(wire.NewestRules())
					}
					p.afterEachStep(func() {
						shown := p.shown(20)
						if !isSubset(kept, shown) || !isSubset(shown, want) {
							t.Fatalf("lookups give %v on the way to %v", shown, want)
						}
					})
					if p.syncAll(); reindex && name == "forgetting two publishers" { // whose order that release had forgotten
						p.wantUnordered()
						p.acceptOrder()
						p.syncAll()
					}
					if p.wantShown(want...); reindex {
						p.wantWhole()
					}
					p.wantNoRebuild()
					p.wantState(wire.Acknowledged, p.head)
					p.Intercept = nil
					p.add("new", "m", 30)
					p.sync()
					p.wantFound(30, "new=m@")
				}
			})
		}
	}
}

func TestWhatAnEarlierReleaseRejectedIsAppliedInOrder(t *testing.T) {
	for version := 1; version <= 4; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			p := upgraded(t, rejectTwo)
			p.publishFor(peerID("a"), p.adding("site", "n", 3))
			p.sync()
			p.allowPublisher(peerID("a"), p.id)
			p.sync()
			p.wantShown(2, 3, 19)
			p.wantFound(2, "site=n@")
			p.allowPublisher(peerID("b"), p.id)
			p.sync()
			p.wantShown(2, 3, 12, 19)
		})
	}
}

func TestAnUpgradeKnowsWhichPublisherSpokeFirst(t *testing.T) {
	for version := 1; version <= 4; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			p := upgraded(t, func(p *source) { p.twoPublishers() })
			p.forget(p.id)
			p.sync()
			p.syncAll()
			p.wantNoRebuild()
			p.wantShown(0, 2, 3)
		})
	}
}

func TestASkipUnderAnEarlierReleaseStopsALaggingMirror(t *testing.T) {
	p := upgraded(t, skipBesideMirrors)
	lagging, level, successor := p.sources["lagging"], p.sources["level"], p.sources["successor"]
	wantText(t, fmt.Sprint(lagging.try()), "may be from before a missing advertisement")
	successor.publishFor(p.id, removing("own"))
	successor.sync()
	level.head = p.add("next", "m", 3)
	level.sync()
	p.wantShown(3)
}

func TestOldHeadIsNotFollowedAfterTheFirstReleaseDroppedContent(t *testing.T) {
	for how := range firstReleaseDrops {
		t.Run(how, func(t *testing.T) {
			for _, reindex := range []bool{false, true} {
				var old, newest cid.Cid
				p := recorded(t, func(p *source) { old, newest = dropUnderTheFirstRelease(p, how) })
				if reindex {
					p.Reindex()
				}
				p.Adopt(wire.NewestRules())
				p.sweep()

				p.head = old
				wantText(t, fmt.Sprint(p.try()), "reset --forget")
				p.wantFound(1)

				// Only in these has the catalog kept the newest head.
				if p.head = newest; how != "reset" && how != "expiry" {
					_ = p.try()
					wantText(t, p.chain().Waiting, "reset --forget")
					p.forget(p.id)
				}
				p.syncAll()
				p.wantFound(1)
				if p.wantFound(2, "kept=m@"); how == "two publishers" {
					p.wantFound(0)
				}
			}
		})
	}
}

func TestWhatTheFirstReleaseRemovedStaysOutAfterAFork(t *testing.T) {
	p := upgraded(t, forkAcrossReleases)
	p.sweep()
	p.sync()
	p.wantShown(4, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)
	p.forget(p.id)
	p.sync()
	p.wantFound(1, "removed=m@")
}

func TestAProviderThatAnEarlierReleaseUnlistedStaysOut(t *testing.T) {
	p := upgraded(t, unlistOnAnAbandonedBranch)
	wantText(t, fmt.Sprint(p.tryOrder(operator.Command{Verb: operator.CancelRebuild, Peer: p.id})), "only the rebuild brings it back")
	p.sync()
	if extended := p.Find(hash(1))[0].Provider.Extended; len(extended) != 1 || extended[0].ID != peerID("kept") {
		t.Fatalf("the extended providers are %v", extended)
	}
}

// Its recordings are found by its name.
func TestARefillAfterAnUpgradeGivesTheAnswersFromBefore(t *testing.T) {
	for past, tell := range pasts {
		for how := range refetches {
			t.Run(past+"/"+how, func(t *testing.T) {
				upgraded(t, func(p *source) { tell(p) }).wantRefetchToChangeNothing(how)
			})
		}
	}
}

func TestAnOldHeadIsNoForkOfAChainThatWasBeingJudgedAgain(t *testing.T) {
	for version := 1; version <= 4; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			var old cid.Cid
			p := upgraded(t, func(p *source) { old = allowBeforeAReplay(p) })
			newest := p.head
			p.head = old
			_ = p.try()
			p.head = newest
			p.syncAll()
			p.wantShown(2, 10, 11)
			p.wantNoRebuild()
			p.add("own", "m", 12)
			p.sync()
		})
	}
}

func TestAProviderThatWasErasedWhileDeniedShowsNothingRemoved(t *testing.T) {
	for version := 2; version <= 4; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			p := upgraded(t, eraseWhileDenied)
			p.afterEachStep(func() { p.wantFound(1) })
			p.setStanding(peerID("other"), operator.Allowed)
			p.stuckAt(2)
			clear(p.failing)
			p.syncAll()
			p.wantShown(0, 2, 3)
			p.wantNoRebuild()
		})
	}
}

func TestAForkAfterAnUpgradeUndoesNoEarlierRemoval(t *testing.T) {
	for version := 1; version <= 4; version++ {
		for how, refetchBy := range rereadings {
			t.Run(fmt.Sprint(version, "/", how), func(t *testing.T) {
				p := afterStory(t, "nothing unfinished", version)
				p.Adopt(wire.NewestRules())
				removal := p.ads[p.head].previous
				base := p.ads[removal].previous
				p.head = base
				p.add("fork", "m", 4)
				for range 2 {
					p.sync()
					p.sweep()
					p.wantShown(0, 2, 3, 4)
					p.wantState(wire.Acknowledged, base, p.head)
					if version > 1 { // the first release's rows do not name their contexts
						p.wantState(wire.Superseded, p.ads[base].previous)
					}
					refetchBy(p)
				}
			})
		}
	}
}
