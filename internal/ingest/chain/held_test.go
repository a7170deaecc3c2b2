package chain

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// force is what `catalog open --force` orders.
func (w *world) force() { w.order(operator.Command{Verb: operator.Skip}) }

// withGone restores a backup in which provider p has hash 1 in context "gone", and hash 2 in "kept".
func withGone(t *testing.T) *restoral {
	return afterBackupOf(t, func(p, other *source) {
		p.allowPublisher(p.id, other.id)
		p.add("gone", "m", 1)
		p.add("kept", "m", 2)
		p.sync()
	})
}

// shortChains each remove context "gone" after the backup, and restore the index so that it misses the removal. They return what mends that, if anything does.
var shortChains = map[string]func(r *restoral) (mend func()){
	"entries are pruned": func(r *restoral) func() {
		r.p.add("x", "m", 3)
		r.p.remove("gone")
		r.p.sync()
		r.failing[r.link([]int{3})] = fetch.ErrMissing
		r.restore()
		return func() {
			r.order(operator.Command{Verb: operator.Skip, Peer: r.p.id, Ad: r.p.chain().Blocked, Accept: true})
		}
	},
	"the orders are older than the removal": func(r *restoral) func() {
		r.failing[r.p.remove("gone")] = fetch.ErrUnreachable
		r.restore()
		return func() { clear(r.failing) }
	},
	"the head is stale": func(r *restoral) func() {
		stale := r.p.head
		tip := r.p.remove("gone")
		r.p.sync()
		r.p.head = stale
		r.restore()
		return func() { r.p.head = tip }
	},
	"the head is stale, as only a worker knows": func(r *restoral) func() {
		stale := r.p.head
		tip := r.p.remove("gone")
		r.p.head = stale
		r.restore()
		r.p.recall(tip)
		return func() { r.p.head = tip }
	},
	"the chain has started again": func(r *restoral) func() {
		r.p.remove("gone")
		r.p.sync()
		r.p.head = cid.Undef
		r.p.add("new", "m", 3)
		r.p.sync()
		r.restore()
		return nil
	},
	"the removal lies before a missing advertisement": func(r *restoral) func() {
		r.p.remove("gone")
		r.failing[r.p.add("missing", "m", 3)] = fetch.ErrMissing
		r.p.add("last", "m", 4)
		r.skipMissing(r.p.id)
		r.restore()
		return nil
	},
	"a rebuild has dropped it": func(r *restoral) func() {
		r.p.head = cid.Undef
		r.p.add("kept", "m", 2)
		r.forget(r.p.id)
		r.p.sync()
		r.wantFound(1)
		r.restore()
		return nil
	},
	"a publisher that only the orders know is down": func(r *restoral) func() {
		r.other.publishFor(r.p.id, removing("gone"))
		r.other.sync()
		r.other.down = true
		r.restore()
		return func() { r.other.down = false; r.other.wantUnordered(); r.other.acceptOrder() }
	},
	"a publisher that only a worker knows has not announced": func(r *restoral) func() {
		r.restore()
		r.other.publishFor(r.p.id, removing("gone"))
		r.order(operator.Command{Verb: operator.Await, Peer: r.other.id})
		r.sweep()
		return func() { r.other.wantUnordered(); r.other.acceptOrder() }
	},
}

func TestAProviderWhoseChainIsShortStaysOutOfAForcedIndex(t *testing.T) {
	for how, fallShort := range shortChains {
		for _, end := range []string{"mended", "accepted", "accepted before"} {
			t.Run(how+"/"+end, func(t *testing.T) {
				r := withGone(t)
				mend := fallShort(r)
				if end == "accepted before" {
					r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
					r.force()
					r.wantFound(2, "kept=m@")
					return
				}
				r.force()
				for _, publisher := range []*source{r.p, r.other} {
					_ = publisher.settle()
					_, _ = r.Client(auth.Admin).Send(r.now, &operator.Command{Verb: operator.Skip, Peer: publisher.id})(t.Context())
				}
				r.wantFound(1)
				if p := r.provider(r.p.id); !p.Held || p.State() != wire.Waiting {
					t.Fatalf("the provider is %s: %+v", p.State(), p)
				}
				wantText(t, r.provider(r.p.id).Problem.Reason, "hushdex provider accept-rollback "+r.p.id.String())
				if chain := r.p.chain(); chain.State() != wire.Waiting {
					t.Fatalf("its chain is %s", chain.State())
				}
				if end == "accepted" || mend == nil {
					r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
					r.wantFound(1, "gone=m@")
				} else {
					mend()
					_, _ = r.other.settle(), r.p.settle()
					r.wantFound(1)
				}
				r.wantFound(2, "kept=m@")
			})
		}
	}
}

func TestAProviderThatIsHeldBackStaysSoAfterAnotherRestore(t *testing.T) {
	r := withGone(t)
	shortChains["a publisher that only a worker knows has not announced"](r)
	r.force()
	r.Reindex()
	r.p.sync()
	r.wantFound(1)
	wantText(t, r.shortfalls(), "must announce again")
}

func TestAProviderThatCameAfterTheBackupShowsNoOldState(t *testing.T) {
	r := afterBackupOf(t, func(_, _ *source) {})
	r.restore()
	r.p.add("gone", "m", 1)
	r.p.add("slow", "m", 2)
	r.p.remove("gone")
	r.order(operator.Command{Verb: operator.Await, Peer: r.p.id})
	r.force()
	r.sweep()
	r.failing[r.link([]int{2})] = fetch.ErrUnreachable
	_ = r.p.try()
	r.wantFound(1)
	clear(r.failing)
	r.p.sync()
	r.wantFound(2, "slow=m@")
}

func TestAcceptingOneProviderShowsNoOtherOfItsChain(t *testing.T) {
	second := peerID("second")
	r := afterBackupOf(t, func(p, _ *source) {
		p.allowPublisher(second, p.id)
		p.add("a", "m", 1)
		p.publishFor(second, p.adding("gone", "m", 2))
		p.sync()
	})
	stale := r.p.head
	r.p.publishFor(second, removing("gone"))
	r.p.sync()
	r.p.head = stale
	r.restore()
	r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
	r.force()
	r.p.sync()
	r.wantFound(1, "a=m@")
	r.wantFound(2)
}

func TestAPublisherThatOnlyTheOrdersKnowIsNotGivenUp(t *testing.T) {
	r := afterBackupOf(t, func(_, _ *source) {})
	r.p.add("a", "m", 1)
	r.p.sync()
	r.p.down = true
	r.restore()
	for began := r.now; r.now.Sub(began) < silence.UnheardFor+2*time.Hour; r.now = r.now.Add(DefaultTiming.Poll) {
		_ = r.p.round()
	}
	wantText(t, r.shortfalls(), "has not been read to its head")
}

func TestAProviderStaysOutUntilWhatAWiderPolicyLetInIsBack(t *testing.T) {
	r := afterBackupOf(t, func(p, other *source) {
		p.add("gone", "m", 1)
		p.sync()
		other.publishFor(p.id, other.adding("x", "m", 3))
		other.publishFor(p.id, removing("gone"))
		other.sync()
	})
	r.allowPublisher(r.p.id, r.other.id)
	r.other.sync()
	r.wantFound(1)
	r.failing[r.link([]int{3})] = fetch.ErrUnreachable
	r.restore()
	r.force()
	r.wantFound(1)
	wantText(t, r.provider(r.p.id).Problem.Reason, "accept-rollback")
	clear(r.failing)
	r.other.wantUnordered()
	r.wantShown()
	r.other.acceptOrder()
	r.wantFound(1)
	r.wantFound(3, "x=m@")
}

func TestAProviderThatIsDeniedToOpenTheIndexIsStillInDoubtWhenAllowed(t *testing.T) {
	var trunk cid.Cid
	r := afterBackupOf(t, func(p, _ *source) {
		trunk = p.add("kept", "m", 1)
		p.add("gone", "m", 2)
		p.sync()
	})
	r.p.remove("gone")
	r.p.sync()
	r.p.head = trunk
	r.p.add("branch", "m", 3)
	r.p.sync()
	r.wantShown(1, 3)
	r.restore()
	r.syncAll()
	wantText(t, r.shortfalls(), "forked since the backup")
	r.order(operator.Command{Verb: operator.SetStanding, Peer: r.p.id, Standing: operator.Denied})
	r.wantWhole()
	r.order(operator.Command{Verb: operator.SetStanding, Peer: r.p.id, Standing: operator.Allowed})
	r.syncAll()
	r.wantShown()
	r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
	r.wantShown(1, 2, 3)
}

func TestDroppingASilentPublisherEndsNoDoubtAboutItsChain(t *testing.T) {
	for _, ordersKnow := range []bool{false, true} {
		r := afterBackupOf(t, func(p, other *source) {
			p.allowPublisher(p.id, other.id)
			p.add("gone", "m", 1)
			other.publishFor(p.id, removing("none"))
			p.syncAll()
		})
		if r.other.publishFor(r.p.id, removing("gone")); ordersKnow {
			r.other.sync()
		}
		r.other.down = true
		r.restore()
		r.force()
		r.other.expire()
		r.p.sync()
		r.wantFound(1)
		wantText(t, r.provider(r.p.id).Problem.Reason, "accept-rollback")
		r.other.syncAsNewer()
		r.wantWhole()
		r.wantShown()
	}
}

func TestAProviderThatARestoredIndexHasShownReturnsAfterADenial(t *testing.T) {
	for _, opening := range []operator.Verb{operator.Open, operator.Skip} {
		w := newWorld(t)
		p := w.publisher("p")
		late := w.publishersOf(p.id, "late")[0]
		late.head = p.add("a", "m", 1)
		p.sync()
		late.sync()
		late.expire()
		w.Reindex()
		p.sync()
		w.order(operator.Command{Verb: opening})
		w.skipMissing(p.id)
		late.publishFor(p.id, p.adding("a", "other metadata", 2))
		w.failing[w.link([]int{2})] = fetch.ErrMissing
		late.sync()
		w.wantShown(1)
		w.setStanding(p.id, operator.Denied)
		w.setStanding(p.id, operator.Allowed)
		w.wantShown(1)
	}
}

func TestALaggingMirrorDoesNotCatchUpForTheChainThatItCopies(t *testing.T) {
	r := afterBackupOf(t, func(p, mirror *source) {
		p.allowPublisher(p.id, mirror.id)
		mirror.head = p.add("gone", "m", 1)
		p.sync()
		mirror.sync()
	})
	r.p.remove("gone")
	r.p.down = true
	r.restore()
	r.force()
	r.wantFound(1)
}

func TestADeniedPublishersChainCountsForTheProviderThatItSpokeFor(t *testing.T) {
	r := withGone(t)
	r.other.publishFor(r.p.id, removing("gone"))
	r.other.sync()
	r.revoke()
	r.setStanding(r.other.id, operator.Denied)
	r.restore()
	wantText(t, r.shortfalls(), "has not again")
	r.force()
	r.wantFound(1)
}

func TestASecondRestoreKeepsWhatTheFirstWasShortOf(t *testing.T) {
	for how, fallShort := range map[string]func(*restoral) func(){
		"a later publisher": shortChains["a publisher that only the orders know is down"],
		"a fork": func(r *restoral) func() {
			trunk := r.p.head
			r.p.remove("gone")
			r.p.sync()
			r.p.head = trunk
			r.p.add("branch", "m", 3)
			r.p.sync()
			r.restore()
			return nil
		},
	} {
		t.Run(how, func(t *testing.T) {
			r := withGone(t)
			fallShort(r)
			r.backup = withGone(t).backup
			r.restore()
			r.force()
			r.wantFound(1)
		})
	}
}

func TestTakingARightAwayReleasesNoHeldProvider(t *testing.T) {
	for how, restrict := range map[string]func(*restoral){
		"denied":                 func(r *restoral) { r.setStanding(r.other.id, operator.Denied) },
		"revoked":                (*restoral).revoke,
		"revoked, and then read": func(r *restoral) { r.revoke(); clear(r.failing) },
	} {
		t.Run(how, func(t *testing.T) {
			r := afterBackupOf(t, func(p, other *source) {
				p.allowPublisher(p.id, other.id)
				other.publishFor(p.id, removing("none"))
				other.sync()
				p.add("gone", "m", 1)
				p.sync()
			})
			r.other.publishFor(r.p.id, removing("gone"))
			r.failing[r.other.head] = fetch.ErrUnreachable
			r.restore()
			r.force()
			restrict(r)
			r.p.add("later", "m", 2)
			_, _ = r.other.settle(), r.p.settle()
			r.wantFound(1)
		})
	}
}
