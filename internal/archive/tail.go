package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// TailFor returns the newest segment, for a restore from a copy of the table. It fails if a copy of either kind shows that the log went further,
// even one that is damaged or of a later attachment.
func (a Archive) TailFor(ctx context.Context, c Copy) (Segment, error) {
	tables, err := a.Folders(ctx, TableCopy)
	indexes, indexErr := a.Folders(ctx, IndexCopy)
	if err := cmp.Or(err, indexErr); err != nil {
		return Segment{}, err
	}
	var reached uint64
	var shownBy Folder
	for _, folder := range append(slices.DeleteFunc(tables, func(f Folder) bool { return f <= c.Folder }), indexes...) {
		other, err := a.readManifest(ctx, folder)
		if err != nil && !IsDamage(err) {
			return Segment{}, err
		}
		if first := folder.FirstSegment(); !isMissing(err) && max(first, other.LastSegment) > reached {
			reached, shownBy = max(first, other.LastSegment), folder
		}
	}
	tail, err := a.Tail(ctx) // only now, since the log may be growing
	if err == nil && tail.Number < reached {
		err = fmt.Errorf("%w, and %s shows that it was written", tail.NextIsMissing(), shownBy.manifestName())
	}
	return tail, err
}

// CheckFit returns Damage unless the log that ends at tail starts where a copy needs it to, and is as long.
// It is not if the store has lost segments, and the catalog has written their entries again in fewer.
func (a Archive) CheckFit(ctx context.Context, c Copy, tail Segment) error {
	first := c.Folder.FirstSegment()
	if tail.Number < max(first, c.LastSegment) {
		return tail.NextIsMissing()
	}
	s, err := a.Segment(ctx, first)
	if err != nil {
		return err
	}
	return c.checkEnd(s, true, false)
}

// LogOf yields the segments that a copy needs, up to tail. It fails if they do not cover every piece's needs.
func (a Archive) LogOf(ctx context.Context, c Copy, tail Segment) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		first := c.Folder.FirstSegment()
		if tail.Number < max(first, c.LastSegment) {
			yield(Segment{}, tail.NextIsMissing())
			return
		}
		for s, err := range a.Segments(ctx, first, tail.Number) {
			if err == nil && (s.Number == first || s.Number == tail.Number) {
				err = c.checkEnd(s, s.Number == first, s.Number == tail.Number)
			}
			if !yield(s, err) || err != nil {
				return
			}
		}
	}
}

func (c Copy) checkEnd(s Segment, first, last bool) error {
	for _, piece := range c.Pieces {
		if s.Attachment != c.Attachment || first && s.After > piece.NeedsAfter || last && s.Through() < piece.NeedsThrough {
			return damage(s.Name(), "does not fit %s, which needs the log from position %d to %d", c.Folder, piece.NeedsAfter+1, piece.NeedsThrough)
		}
	}
	return nil
}

// EarlierTail returns the last segment of the attachment before tail's, or ErrEmpty if none is left.
func (a Archive) EarlierTail(ctx context.Context, tail Segment) (Segment, error) {
	var earlier Segment
	var failure error
	before := sort.Search(int(tail.Number)-1, func(i int) bool {
		s, err := a.Segment(ctx, uint64(i)+1)
		if !isMissing(err) { // or it has expired
			failure = cmp.Or(failure, err)
		}
		if s.GetAttachment() != tail.Attachment {
			earlier = s
		}
		return s.GetAttachment() == tail.Attachment
	})
	if before == 0 || earlier.Number == 0 {
		return Segment{}, cmp.Or(failure, ErrEmpty)
	}
	return earlier, failure
}
