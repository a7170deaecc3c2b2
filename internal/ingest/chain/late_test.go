package chain

import (
	"context"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/platform/auth"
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
	r.Reindex()
	r.p.restart()
	r.other.restart()
	r.p.sync()
	r.order(ledger.Order{Verb: ledger.Skip, WithoutWorker: true})
	r.wantShown(1)
	return r
}

// tellNote tells the note that a chain had been followed to its present head.
func (s *source) tellNote() {
	s.t.Helper()
	if _, err := s.Client(auth.Ingest).Send(s.now, &ledger.Announce{Publisher: s.id, Ad: s.head, Open: true, Followed: true})(context.Background()); err != nil {
		s.t.Fatal(err)
	}
}

func TestAChainThatTurnsUpAfterTheOpeningRevivesNothing(t *testing.T) {
	for _, noted := range []bool{false, true} {
		r := openedWithoutWorker(t, func(p, helper *source) {
			helper.publishFor(p.id, p.adding("gone", "m", 2))
			p.remove("gone")
		})
		if noted {
			r.other.tellNote()
		}
		r.other.sync()
		r.wantFound(2)
		wantText(t, r.status(r.other.head).Reason, "their order is not known")
	}
}

func TestAnOldAdditionDoesNotUndoARemovalAfterTheOpening(t *testing.T) {
	r := openedWithoutWorker(t, func(p, helper *source) { helper.publishFor(p.id, p.adding("gone", "m", 2)) })
	r.p.remove("gone")
	r.p.sync()
	r.other.tellNote()
	r.other.sync()
	r.wantFound(2)
}

func TestAnOldRemovalSparesAContextThatWasBegunAfterTheOpening(t *testing.T) {
	for _, removedAgain := range []bool{false, true} {
		r := openedWithoutWorker(t, func(p, helper *source) {
			helper.publishFor(p.id, p.adding("again", "m", 2))
			helper.publishFor(p.id, removing("again"))
		})
		r.p.add("again", "m", 3)
		r.p.sync()
		want := []int{1, 3}
		if r.other.tellNote(); removedAgain {
			r.other.publishFor(r.p.id, removing("again"))
			r.other.sync()
			r.order(ledger.Order{Verb: ledger.AcceptRollback, Peer: r.p.id})
			want = want[:1]
		}
		r.other.sync()
		r.wantShown(want...)
	}
}

func TestAPublisherThatBeginsAfterTheOpeningGetsThrough(t *testing.T) {
	r := openedWithoutWorker(t, func(p, _ *source) { p.remove("gone") })
	r.other.publishFor(r.p.id, r.p.adding("new", "m", 2))
	r.other.sync()
	r.other.publishFor(r.p.id, r.p.adding("gone", "m", 3))
	r.other.sync()
	r.wantShown(1, 2, 3)
}

func TestAMirrorThatBeginsAfterTheOpeningGetsThrough(t *testing.T) {
	r := openedWithoutWorker(t, func(p, _ *source) { p.remove("gone") })
	r.p.add("new", "m", 2)
	r.other.head = r.p.add("gone", "m", 3)
	r.other.sync()
	r.wantShown(1, 2, 3)
}

func TestANoteAfterTheOpeningHoldsItsProviderUntilTheChainHasCaughtUp(t *testing.T) {
	r := openedWithoutWorker(t, func(_, _ *source) {})
	r.p.add("new", "m", 2)
	r.p.remove("kept")
	r.p.tellNote()
	r.wantShown()
	r.p.sync()
	r.wantShown(2)
}
