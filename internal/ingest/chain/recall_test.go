package chain

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// recall is what a worker tells a restored catalog.
func (s *source) recall(head cid.Cid) {
	if _, err := s.Client(auth.Ingest).Send(s.now, &wire.Announce{Publisher: s.id, Ad: head, Open: true, Followed: true})(context.Background()); err != nil {
		s.t.Fatal(err)
	}
}

type fakeNotes struct {
	failure error
	head    cid.Cid
	// sinceRemoval has the head that the last removal required, and those noted since.
	sinceRemoval []cid.Cid
}

func (n *fakeNotes) Require(p wire.Progress, removes bool) error {
	if removes {
		n.sinceRemoval = []cid.Cid{p.Head}
	}
	return n.failure
}

func (n *fakeNotes) Note(p wire.Progress, _ index.Position) {
	if n.head = p.Head; n.sinceRemoval != nil {
		n.sinceRemoval = append(n.sinceRemoval, p.Head)
	}
}

func TestARemovalIsNotedAheadOfItsStepAndStaysSo(t *testing.T) {
	w, notes := newWorld(t), &fakeNotes{}
	p := w.publisher("p")
	p.follower.Notes = notes
	for i := range limits.MaxStepOps + 1 {
		p.add("a", "m", i)
	}
	removal := p.remove("a")
	if p.sync(); !slices.Equal(slices.Compact(notes.sinceRemoval), []cid.Cid{removal}) {
		t.Fatalf("%v are noted, want %s", notes.sinceRemoval, removal)
	}
}

func TestANoteThatIsRecalledAgainRenewsNoDoubt(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("a", "m", 1); p.sync() })
	note := &wire.Announce{Publisher: r.p.id, Ad: r.p.head, Open: true, Followed: true, Forked: r.now}
	recall := func() {
		if _, err := r.Client(auth.Ingest).Send(r.now, note)(t.Context()); err != nil {
			t.Fatal(err)
		}
		_ = r.p.settle()
	}
	r.restore()
	recall()
	r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
	recall()
	r.wantWhole()
	r.Reindex()
	recall()
	wantText(t, r.shortfalls(), "forked since the backup")
}

func TestNothingIsAppliedFromAnAddressThatCannotBeNoted(t *testing.T) {
	w, notes := newWorld(t), &fakeNotes{failure: errors.New("no space left")}
	p := w.publisher("p")
	p.follower.Notes = notes
	head := p.add("a", "m", 1)
	_ = p.try()
	w.wantFound(1)
	if wantText(t, p.chain().Waiting, "no space left"); p.reach != reach.NoBlocks {
		t.Fatal("the chain would not go to another worker")
	}
	notes.failure = nil
	p.sync()
	if w.wantFound(1, "a=m@"); notes.head != head {
		t.Fatalf("head %s is noted, want %s", notes.head, head)
	}
}

func TestAPublisherThatHadReturnedSinceTheBackupIsFollowedAgain(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) {
		p.add("old", "m", 1)
		p.sync()
		p.expire()
	})
	r.restore()
	r.p.down = false
	r.p.recall(r.p.add("new", "m", 2))
	wantText(t, r.shortfalls(), "has not been read to its head")
	_ = r.p.settle()
	r.wantWhole()
	r.wantShown(1, 2)
}

func TestABackupsSilenceExcusesNoPublisherThatHasAnsweredSince(t *testing.T) {
	for silence, fall := range map[string]func(*source){"hidden": (*source).fallSilent, "deleted": (*source).expire} {
		for _, evidence := range []string{"orders", "note"} {
			t.Run(silence+" "+evidence, func(t *testing.T) {
				r := afterBackupOf(t, func(p, _ *source) {
					p.add("old", "m", 1)
					p.sync()
					fall(p)
				})
				r.p.down, r.p.follower.Timing = false, DefaultTiming
				last := r.p.add("new", "m", 2)
				if evidence == "orders" {
					r.p.sync()
				}
				r.backup.ReindexKeeping(r.Catalog)
				r.Catalog = r.backup.Catalog
				r.p.restart()
				if r.p.down, r.p.follower.Timing.Hide = true, DefaultTiming.Poll; evidence == "note" {
					r.p.recall(last)
				}
				_ = r.p.round()
				wantText(t, r.shortfalls(), "has not been read to its head")
				r.p.down = false
				r.p.followFor(10 * DefaultTiming.Poll)
				r.wantWhole()
				r.wantShown(1, 2)
			})
		}
	}
}

func TestOnlyAnAdvertisementThatWasAppliedIsNoted(t *testing.T) {
	w, notes := newWorld(t), &fakeNotes{}
	p := w.publisher("p")
	p.follower.Notes = notes
	applied := p.add("a", "m", 1)
	p.add("broken", "m", 2)
	w.failing[w.link([]int{2})] = fetch.ErrUnreachable
	if _ = p.try(); notes.head != applied {
		t.Fatalf("%s is noted, want %s", notes.head, applied)
	}
}

func TestANoteOfASilentPublisherKeepsNoIndexClosed(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("a", "m", 1); p.sync() })
	r.p.down = true
	r.restore()
	r.p.recall(r.p.add("last", "m", 2))
	r.p.follower.Timing.Hide = time.Hour
	for began := r.now; r.now.Sub(began) < 3*time.Hour; r.now = r.now.Add(DefaultTiming.Poll) {
		_ = r.p.round()
	}
	r.wantWhole()
}

func TestAForkThatOnlyAWorkerKnowsOfIsADoubt(t *testing.T) {
	r := withGone(t)
	r.restore()
	note := &wire.Announce{Publisher: r.p.id, Ad: r.p.head, Open: true, Followed: true, Forked: r.now}
	if _, err := r.Client(auth.Ingest).Send(r.now, note)(t.Context()); err != nil {
		t.Fatal(err)
	}
	wantText(t, r.shortfalls(), "forked since the backup")
}

func TestAnAcceptedLossKeepsNoLaterReindexClosed(t *testing.T) {
	r := afterBackupOf(t, func(p, _ *source) { p.add("a", "m", 1); p.sync() })
	kept := r.p.head
	r.restore()
	r.p.recall(r.p.add("lost", "m", 2))
	r.p.head = kept
	_ = r.p.settle()
	r.order(operator.Command{Verb: operator.AcceptRollback, Peer: r.p.id})
	r.Reindex()
	_ = r.p.settle()
	r.wantWhole()
}

func TestANotedHeadStaysReachedHoweverLongAgo(t *testing.T) {
	r := restoredWithMirror(t)
	r.forgetful(3)
	churn := func() cid.Cid {
		for range 10 {
			r.p.add("passing", "m", 2)
			r.p.sync()
			r.p.remove("passing")
			r.p.sync()
		}
		_ = r.other.mirrorAt(r.p.head)
		r.sweep()
		return r.p.head
	}
	ofMirror := r.p.add("passing", "m", 2)
	r.other.recall(ofMirror)
	late := churn()
	churn()
	r.p.recall(late)
	churn()
	r.wantWhole()

	r.order(operator.Command{Verb: operator.Open})
	churn()
	r.wantState(wire.Unknown, ofMirror)
	r.wantWhole()
}

func TestAChainStaysLeftOutUntilItHasAllThatItsOriginalHad(t *testing.T) {
	for _, forked := range []time.Time{{}, time.Unix(1, 0)} {
		w := newWorld(t)
		p := w.publisher("p")
		old := p.add("a", "m", 1)
		p.sync()
		later := p.remove("a")
		w.Edit(func(rows table.Writer) {
			ledger.LeaveOut(rows, wire.LeftOut{Publisher: p.id, Head: later, Forked: forked})
		})
		for _, p.head = range []cid.Cid{old, later} {
			p.sync()
			left, err := w.Client(auth.Admin).LeftOut(t.Context())
			if whole := p.head == later && forked.IsZero(); err != nil || (len(left) == 0) != whole {
				t.Errorf("at head %s, %+v are left out, with error %v", p.head, left, err)
			}
		}
	}
}

func TestAHeadThatGoesBackTakesNoNoteWithIt(t *testing.T) {
	w, notes := newWorld(t), &fakeNotes{}
	p, mirror := w.publisher("p"), w.publisher("mirror")
	p.follower.Notes = notes
	w.allowPublisher(p.id, mirror.id)
	mirror.head = p.add("a", "m", 1)
	mirror.sync()
	removal := p.remove("a")
	p.sync()
	p.head = mirror.head
	if _ = p.try(); notes.head != removal {
		t.Fatalf("%s is noted, want %s", notes.head, removal)
	}
}

func TestAnOldAddressDoesNotPutBackTheHeadOfAChainThatHasWaited(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old := p.add("a", "m", 1)
	p.sync()
	moved := p.add("b", "m", 2)
	p.head, p.otherHeads, w.failing[w.link([]int{2})] = old, []cid.Cid{moved}, fetch.ErrUnreachable
	_ = p.round()
	clear(w.failing)
	if _ = p.round(); p.chain().Head != moved {
		t.Fatalf("its head is %s, want %s", p.chain().Head, moved)
	}
}
