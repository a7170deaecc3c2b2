package archive

import (
	"errors"
	"slices"
	"testing"
)

// someEntries stands for a catalog's log, which gives at most three at a time.
func someEntries(after, through uint64) ([]*Entry, error) {
	return entries(int(min(through-after, 3))), nil
}

func TestAGapIsFilledWhereverTheLastAttemptStopped(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, gap := range [][]uint64{{3}, {3, 4}, {2, 3, 4, 5, 6}} {
			f := newFixture(t)
			f.copyTable(nil)
			f.grow(6)
			for _, number := range gap {
				check(harm(f.path(segmentName(number))))
			}
			before, errStop := f.names(), errors.New("killed")
			for attempt := 1; f.verify(TableCopy) != nil; attempt++ {
				reads := 0
				err := f.Fill(f.ctx, must(f.FindGap(f.ctx, attached, f.verify(TableCopy))), func(after, through uint64) ([]*Entry, error) {
					if reads++; reads > attempt {
						return nil, errStop
					}
					return someEntries(after, through)
				})
				if err != nil && !errors.Is(err, errStop) || attempt > len(gap) {
					t.Fatalf("with segments %v %s, attempt %d gives %v", gap, name, attempt, err)
				}
			}
			if slices.ContainsFunc(before, func(name string) bool { return !slices.Contains(f.names(), name) }) {
				t.Errorf("of %q, only %q are left", before, f.names())
			}
			check(f.node().verifySegments(f.ctx, 1, 7))
		}
	}
}

func TestNoGapIsFilledAcrossADetach(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	check(f.writer.MarkDetached(f.ctx))
	second := attached
	second.ID++
	f.writer = must(f.Start(f.ctx, second, 1, entries(1)))
	f.grow(1)
	check(f.store.Delete(f.ctx, segmentName(3)))
	if _, err := f.FindGap(f.ctx, second, damage(segmentName(3), missing)); !isMissing(err) {
		t.Fatal(err)
	}
}

// A deposed leader's write may land while the log is being written again after a loss.
func TestNoLogGoesOnFromASegmentOfItsLostEnd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.grow(2)
	check(f.store.Delete(f.ctx, segmentName(3)))
	check(errors.Join(must(f.Resume(f.ctx, attached)).Append(f.ctx, entries(2)), f.writer.Append(f.ctx, entries(1))))
	if _, err := f.Resume(f.ctx, attached); !IsDamage(err) {
		t.Fatal(err)
	}
}
