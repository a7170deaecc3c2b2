package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
)

// A Gap is a run of lost or damaged segments between two sound ones of one writer.
type Gap struct{ Before, After Segment }

// FindGap returns the gap around the segment that some Damage names. It returns that Damage if there is none to fill.
func (a Archive) FindGap(ctx context.Context, at Attachment, found error) (gap Gap, err error) {
	d, is := errors.AsType[*Damage](found)
	if !is || segmentNumber(d.Object) == 0 {
		return gap, found
	}
	tail, err := a.Tail(ctx)
	if err != nil {
		return gap, err
	}
	for number := segmentNumber(d.Object) + 1; gap.After.Number == 0; number++ {
		if number > tail.Number {
			return gap, found
		}
		if gap.After, err = a.Segment(ctx, number); err != nil && !IsDamage(err) {
			return gap, err
		}
	}
	for number := gap.After.Number; gap.Before.Number == 0; {
		if number, err = a.newestBefore(ctx, logFolder, segmentName(number)); err != nil {
			return gap, err
		} else if number == 0 {
			return gap, found
		}
		if gap.Before, err = a.Segment(ctx, number); err != nil && !IsDamage(err) {
			return gap, err
		}
	}
	ours := func(s Segment) bool { return s.Attachment == at.ID && s.Writer == at.Writer }
	if !ours(gap.Before) || !ours(gap.After) || gap.Before.Number+1 == gap.After.Number || gap.Before.Through() > gap.After.After {
		return gap, found
	}
	return gap, nil
}

// Fill writes a gap's segments again, so that the one after it follows them. read returns some of the entries after one position, up to another.
// Nothing is deleted: a store may carry out a deletion long after it seemed to fail, when the name has a new object.
func (a Archive) Fill(ctx context.Context, gap Gap, read func(after, through uint64) ([]*Entry, error)) error {
	for w := (&Writer{archive: a, tail: gap.Before}); w.tail.Number+1 < gap.After.Number; {
		next, last := w.next(archivepb.Segment_KIND_ENTRIES), w.tail.Number+2 == gap.After.Number
		for at := next.After; at < gap.After.After && (last || at == next.After); at = next.After + uint64(len(next.Entries)) {
			entries, err := read(at, gap.After.After)
			if err != nil {
				return fmt.Errorf("write archive object %s again: %w", segmentName(w.tail.Number+1), err)
			}
			next.Entries = append(next.Entries, entries...)
		}
		s := w.link(next)
		// The changes were archived by then at the latest, so going back to a time never takes in a later one.
		s.UnixMillis, s.LogBytes = gap.After.UnixMillis, min(s.LogBytes, gap.After.LogBytes)
		if last {
			s.Replaces = gap.After.Previous
		}
		b, err := segmentBody(next)
		if err == nil {
			s.sum, err = a.putAgain(ctx, s.Name(), b)
		}
		if err != nil {
			return err
		}
		w.tail = s
	}
	return nil
}

// VerifyLogAfter reads the rest of the log.
func (a Archive) VerifyLogAfter(ctx context.Context, gap Gap) error {
	tail, err := a.Tail(ctx)
	if err != nil {
		return err
	}
	return a.verifySegments(ctx, gap.After.Number, tail.Number)
}
