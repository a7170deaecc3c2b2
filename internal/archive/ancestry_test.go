package archive

import (
	"testing"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
)

// restore takes the archive over as a new writer.
func (f *fixture) restore(writer uint64) Attachment {
	tail := must(f.Tail(f.ctx))
	check(f.TakeOver(f.ctx, tail, writer))
	f.writer = must(f.Resume(f.ctx, tail.Successor(writer)))
	return tail.Successor(writer)
}

func TestADescendantFencesAcrossADetach(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	child, grandchild := f.restore(21), f.restore(22)
	check(f.writer.MarkDetached(f.ctx))
	grandchild.ID++
	must(f.Start(f.ctx, grandchild, 1, nil))
	for _, old := range []Attachment{attached, child} {
		want(t, "Resume", errorOf(f.Resume(f.ctx, old)), ErrFenced)
		if got := must(f.Tail(f.ctx)).WrittenBy().RelationTo(old); got != Descendant {
			t.Errorf("the relation to writer %d is %d", old.Writer, got)
		}
	}
}

func TestAnAncestorNeverFencesAndTheTailDecidesBetweenRivals(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	restored := f.restore(21)
	check(f.delete(f.ctx, f.writer.Tail().Name()))
	if _, err := f.Resume(f.ctx, restored); !isMissing(err) {
		t.Fatalf("Resume without the takeover: %v", err)
	}

	rival := f.restore(22)
	want(t, "Resume after a rival's takeover", errorOf(f.Resume(f.ctx, restored)), ErrFenced)
	if got := rival.RelationTo(restored); got != Rival {
		t.Errorf("their relation is %d", got)
	}

	check(f.delete(f.ctx, f.writer.Tail().Name()))
	restored.ID++
	must(f.Start(f.ctx, restored, 1, nil))
	want(t, "the ancestor's Resume after an attach", errorOf(f.Resume(f.ctx, attached)), ErrFenced)
}

func TestAnEarlierReleasesTakeoverIsLearnedFromTheLog(t *testing.T) {
	var tail Segment
	for i, writer := range []uint64{1, 1, 2, 2} {
		s := Segment{Segment: &archivepb.Segment{Writer: writer, After: uint64(10 * i)}, Number: uint64(i + 1)}
		s.Inherit(tail)
		tail = s
	}
	if relation := (Attachment{Writer: 1}).RelationTo(tail.WrittenBy()); relation != Ancestor || tail.ThroughOf(1) != 10 {
		t.Errorf("the first writer's relation is %d, up to position %d", relation, tail.ThroughOf(1))
	}
}
