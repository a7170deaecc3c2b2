package chain

import (
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A restoral has a history twice. The second goes on after the backup, and the first is then restored with its orders.
type restoral struct {
	*world
	backup   *world
	p, other *source
}

func afterBackupOf(t *testing.T, history func(p, other *source)) *restoral {
	r := &restoral{world: newWorld(t), backup: newWorld(t)}
	for _, w := range []*world{r.backup, r.world} {
		r.p, r.other = w.publisher("p"), w.publisher("other")
		history(r.p, r.other)
	}
	return r
}

func (r *restoral) restore() {
	r.backup.ReindexKeeping(r.Catalog)
	r.Catalog = r.backup.Catalog
	for _, s := range []*source{r.p, r.other} {
		s.restart()
		_ = s.settle()
	}
}

func (r *restoral) revoke() {
	r.order(operator.Command{Verb: operator.RevokePublisher, Peer: r.p.id, Publisher: r.other.id})
}

func TestARestoreKeepsWhatAWiderPolicyLetIn(t *testing.T) {
	for _, remove := range []bool{false, true} {
		r := afterBackupOf(t, func(p, other *source) {
			p.add("a", "m", 1)
			p.sync()
			if remove {
				other.publishFor(p.id, removing("a"))
			} else {
				other.publishFor(p.id, p.adding("b", "m", 2))
			}
			other.sync()
		})
		rejected := r.answers(3)
		r.allowPublisher(r.p.id, r.other.id)
		r.other.sync()
		before := r.answers(3)
		r.restore()
		wantText(t, r.shortfalls(), "their order is not known")
		r.other.acceptOrder()
		if r.wantWhole(); slices.Equal(rejected, before) || !slices.Equal(before, r.answers(3)) {
			t.Fatalf("lookups gave %q, then %q, and now give %q", rejected, before, r.answers(3))
		}
	}
}

func TestARightThatCameAndWentSinceTheBackupIsADoubt(t *testing.T) {
	for _, rejectedBefore := range []bool{false, true} {
		r := afterBackupOf(t, func(p, other *source) {
			p.add("a", "m", 1)
			p.sync()
			p.allowPublisher(p.id, other.id)
			p.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: other.id})
			if other.add("own", "m", 2); rejectedBefore {
				other.publishFor(p.id, removing("a"))
			}
			other.sync()
		})
		r.allowPublisher(r.p.id, r.other.id)
		if !rejectedBefore {
			r.other.publishFor(r.p.id, removing("a"))
		}
		r.other.sync()
		r.wantFound(1)
		r.revoke()
		r.restore()
		wantText(t, r.shortfalls(), "before the policy changed")
	}
}

func TestAPublisherThatTheOrdersOnlyAllowIsOrderedToo(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("a", "m", 1); p.sync() })
	r.allowPublisher(r.p.id, r.other.id)
	r.p.remove("b") // after the addition below, which the index hears of late
	r.restore()
	r.other.publishFor(r.p.id, r.p.adding("b", "m", 2))
	r.other.wantUnordered()
	wantText(t, r.shortfalls(), "their order is not known")
}

func TestAProviderThatTheIndexOpenedWithoutShowsOnlyOnceItHasCaughtUp(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		first := func(p, _ *source) { p.add("gone", "m", 1); p.sync() }
		r := afterBackupOf(t, map[bool]func(p, _ *source){true: first, false: func(_, _ *source) {}}[inBackup])
		if !inBackup {
			first(r.p, nil)
		}
		r.p.add("kept", "m", 2)
		r.p.remove("gone")
		if r.p.sync(); !inBackup {
			r.setStanding(r.p.id, operator.Denied)
		}
		r.failing[r.link([]int{2})] = fetch.ErrUnreachable
		r.restore()
		r.setStanding(r.p.id, operator.Denied)
		r.wantWhole()
		r.setStanding(r.p.id, operator.Allowed)
		_ = r.p.settle()
		r.wantFound(1)
		clear(r.failing)
		r.p.sync()
		r.wantFound(1)
		r.wantFound(2, "kept=m@")
	}
}

func TestAnAnnounceThatTheChainHasOutlivedNeverCountsAgain(t *testing.T) {
	for how, upset := range map[string]func(*source){
		"an order":  func(p *source) { p.setStanding(p.id, operator.Allowed) },
		"a reindex": func(p *source) { p.Reindex() },
		"a reset":   func(p *source) { p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true}) },
	} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			served := p.add("a", "m", 1)
			p.sync()
			p.add("never served", "m", 2)
			_ = p.announce()
			p.head = served
			_ = p.settle()
			p.add("b", "m", 3)
			_ = p.settle()
			upset(p)
			if err := p.settle(); err != nil || p.chain().Unfollowed != "" {
				t.Fatalf("%v, and the chain is unfollowed: %q", err, p.chain().Unfollowed)
			}
			w.wantWhole()
		})
	}
}

func TestARevokedMirrorDoesNotCatchUpForItsProvider(t *testing.T) {
	id := peerID("provider")
	r := afterBackupOf(t, func(p, mirror *source) {
		p.allowPublisher(id, p.id)
		p.allowPublisher(id, mirror.id)
		p.publishFor(id, p.adding("gone", "m", 1))
		mirror.head = p.head
		p.sync()
		mirror.sync()
		p.order(operator.Command{Verb: operator.RevokePublisher, Peer: id, Publisher: mirror.id})
	})
	r.p.publishFor(id, removing("gone"))
	r.other.head = r.p.head
	r.p.sync()
	r.setStanding(id, operator.Denied)
	r.restore()
	r.p.down = true
	r.setStanding(id, operator.Allowed)
	_, _ = r.p.settle(), r.other.settle()
	r.wantFound(1)
}

func TestASkipByHandWhileCatchingUpIsADoubt(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("gone", "m", 1); p.sync() })
	r.p.remove("gone")
	missing := r.p.add("missing", "m", 2)
	r.p.add("last", "m", 3)
	r.failing[missing] = fetch.ErrMissing
	r.restore()
	r.order(operator.Command{Verb: operator.Skip, Peer: r.p.id, Ad: missing, Accept: true})
	r.p.sync()
	wantText(t, r.shortfalls(), "is now skipped")
}

func TestADoubtAboutADeniedProviderIsToldWhenItIsAllowed(t *testing.T) {
	for _, forced := range []bool{false, true} {
		r := afterBackupOf(t, func(p, _ *source) { p.add("gone", "m", 1); p.sync() })
		r.p.remove("gone")
		r.p.sync()
		r.p.head = cid.Undef
		r.p.add("new", "m", 2)
		r.p.sync()
		r.setStanding(r.p.id, operator.Denied)
		r.restore()
		if r.wantWhole(); forced { // for some other provider's sake
			r.order(operator.Command{Verb: operator.Skip})
		}
		r.setStanding(r.p.id, operator.Allowed)
		r.p.sync()
		r.wantFound(1)
		wantText(t, r.status(r.p.head).Reason, "has forked since the backup")
		r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
		r.wantFound(2, "new=m@")
		r.wantWhole()
	}
}

func TestRepeatingARebuildEndsTheDoubtOfARevokedPublishersChain(t *testing.T) {
	r := afterBackupOf(t, func(p, other *source) {
		p.allowPublisher(p.id, other.id)
		other.publishFor(p.id, other.adding("revoked", "m", 1))
		other.sync()
		p.add("own", "m", 2)
		p.sync()
	})
	r.revoke()
	r.forget(r.p.id)
	r.syncAll()
	r.wantShown(2)
	r.restore()
	wantText(t, r.shortfalls(), "repeat that `provider reset --forget`")
	r.forget(r.p.id)
	r.syncAll()
	r.wantShown(2)
	r.wantWhole()
}

func TestAStalePrimaryKeepsNoIndexClosedIfAMirrorHasAppliedTheNewAddressesHead(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	mirror := w.publishersOf(p.id, "mirror")[0]
	older := p.add("a", "m", 0)
	_ = mirror.mirrorAt(older)
	stale := p.add("b", "m", 1)
	p.add("c", "m", 2)
	p.sync()
	newest := p.add("d", "m", 3)
	_ = mirror.mirrorAt(newest)
	p.head, p.otherHeads = stale, []cid.Cid{older}
	w.Reindex()
	_, _ = mirror.settle(), p.settle()
	wantText(t, w.shortfalls(), "is an old one")
	p.otherHeads = []cid.Cid{older, newest}
	_ = p.settle()
	w.wantWhole()
}

// restoredWithMirror returns a restore after which neither a publisher nor its mirror has caught up.
func restoredWithMirror(t *testing.T) *restoral {
	r := afterBackupOf(t, func(p, other *source) {
		p.allowPublisher(p.id, other.id)
		other.head = p.add("a", "m", 1)
		p.sync()
		other.sync()
	})
	r.p.down, r.other.down = true, true
	r.restore()
	r.p.down, r.other.down = false, false
	return r
}

func TestAMirrorAndItsPublisherCatchUpInAKnownOrder(t *testing.T) {
	r := restoredWithMirror(t)
	r.other.head = r.p.add("b", "m", 2)
	r.other.sync()
	r.p.publishFor(peerID("stranger"), r.p.adding("rejected", "m", 3))
	r.p.remove("a")
	r.p.sync()
	r.wantWhole()
	r.wantShown(2)
}

func TestTwoChainsThatBeginOneAdvertisementCatchUpInAKnownOrder(t *testing.T) {
	r := restoredWithMirror(t)
	r.cutEveryStep()
	cut := r.p.publish(wire.Ad{ContextID: []byte("cut"), Metadata: []byte("m"), Entries: r.link([]int{2}, []int{3})})
	r.other.head, r.failing[name(r.ads[cut].Entries, byte(1))] = cut, fetch.ErrMissing
	for _, s := range []*source{r.p, r.other} {
		_ = s.try()
	}
	r.order(operator.Command{Verb: operator.Skip, Peer: r.p.id, Ad: cut})
	r.p.remove("a")
	if r.p.sync(); strings.Contains(r.shortfalls(), "order is not known") {
		t.Fatal(r.shortfalls())
	}
}

func TestAChainThatGoesOnAfterCatchingUpStaysInAKnownOrder(t *testing.T) {
	r := restoredWithMirror(t)
	for n := range 2 {
		r.p.add("b", "m", 2+n)
		r.p.sync()
	}
	r.p.publishFor(peerID("stranger"), r.p.adding("rejected", "m", 4))
	r.other.head = r.p.remove("a")
	r.other.sync()
	r.wantWhole()
}

func TestAMirrorThatCatchesUpAfterTheOpeningLeavesNoDoubtForTheNextReindex(t *testing.T) {
	r := restoredWithMirror(t)
	r.p.add("b", "m", 2)
	r.p.sync()
	r.order(operator.Command{Verb: operator.Skip})
	r.wantShown(1, 2)
	third := r.publisher("third")
	r.allowPublisher(r.p.id, third.id)
	third.head = r.p.add("c", "m", 3)
	third.sync()
	r.other.head = r.p.remove("a")
	r.other.sync()
	r.Reindex()
	_, _, _ = r.p.settle(), r.other.settle(), third.settle()
	r.wantWhole()
}
