package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"
)

// This file finds what an archive has of an earlier time.

// A Point is a place in the log, given by a time or else by a position. It includes all that was archived by then.
type Point struct {
	Time     time.Time
	Position uint64
}

// ParsePoint reads a position, or a time in the form of RFC 3339.
func ParsePoint(text string) (Point, error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil {
		return Point{Position: position}, nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return Point{}, fmt.Errorf("%q is neither a position nor a time such as 2027-01-08T14:30:00Z", text)
	}
	return Point{Time: at}, nil
}

// Written returns when the segment was written, by its writer's clock.
func (s Segment) Written() time.Time { return time.UnixMilli(s.GetUnixMillis()) }

// Earliest returns the first segment of tail's attachment to whose end the cluster can be restored.
func (a Archive) Earliest(ctx context.Context, tail Segment) (Segment, error) {
	var number uint64
	for _, kind := range []CopyKind{TableCopy, IndexCopy} {
		whole, err := a.wholeCopies(ctx, kind, tail.Attachment)
		if err != nil {
			return Segment{}, err
		}
		if len(whole) == 0 {
			return Segment{}, a.explainNoCopy(ctx, kind)
		}
		number = max(number, whole[len(whole)-1].LastSegment)
	}
	return a.Segment(ctx, number)
}

// wholeCopies returns those of Copies whose manifests are sound.
func (a Archive) wholeCopies(ctx context.Context, kind CopyKind, attachment uint64) ([]Copy, error) {
	s, err := a.shelf(ctx, kind, attachment)
	return s.whole, err
}

// Before reports whether p lacks some of a segment.
func (p Point) Before(s Segment) bool {
	if p.Time.IsZero() {
		return p.Position < s.Through()
	}
	return p.Time.Before(s.Written())
}

// Find returns the position of a point that is not past tail, and the newest segment that does not start after it.
// earliest, unless it is zero, is one that is not after the point. Damage past the point then does not matter.
func (a Archive) Find(ctx context.Context, earliest, tail Segment, p Point) (position uint64, _ Segment, _ error) {
	if p.Time.IsZero() {
		s, err := a.newestWhere(ctx, tail, earliest.Number, func(s Segment) bool { return s.After <= p.Position })
		return p.Position, s, err
	}
	s, err := a.newestWhere(ctx, tail, earliest.Number, func(s Segment) bool { return !p.Before(s) })
	return s.Through(), s, err
}

// A Past is what it takes to restore a cluster as it was at a position.
type Past struct {
	Position uint64
	// Last is the segment that has the position. It may have later entries too.
	Last         Segment
	Table, Index Copy
	// olderIndexes, newest first, can stand in for Index.
	olderIndexes []Copy
}

// PastAt picks the newest copies that hold nothing after a point. It reads the table, and passes over any that is damaged.
func (a Archive) PastAt(ctx context.Context, tail Segment, p Point) (past Past, _ error) {
	earliest, err := a.Earliest(ctx, tail)
	if err != nil {
		return past, err
	}
	if p.Before(earliest) || p.Position > tail.Through() || p.Time.After(a.Now()) {
		return past, fmt.Errorf("the archive has only %s", DescribeRange(earliest, tail))
	}
	if past.Position, past.Last, err = a.Find(ctx, earliest, tail, p); err != nil {
		return past, err
	}
	tables, err := a.copiesAt(ctx, TableCopy, past)
	if err != nil {
		return past, err
	}
	indexes, err := a.copiesAt(ctx, IndexCopy, past)
	if err != nil {
		return past, err
	}
	past.Index, past.olderIndexes = indexes[0], indexes[1:]
	past.Table, err = firstSound(tables, func(c Copy) error {
		_, err := a.verifyPieces(ctx, c.Folder, c.Pieces)
		return err
	})
	return past, err
}

// firstSound returns the first copy that can be used without Damage, or else the first Damage.
func firstSound(copies []Copy, use func(Copy) error) (_ Copy, first error) {
	for _, c := range copies {
		err := use(c)
		if !IsDamage(err) {
			return c, err
		}
		first = cmp.Or(first, err)
	}
	return Copy{}, first
}

// DescribeRange tells an operator of the points from the end of one segment to that of another.
func DescribeRange(first, last Segment) string {
	return fmt.Sprintf("positions %d to %d, from %s to %s", first.Through(), last.Through(),
		first.Written().Add(time.Second-1).Format(time.RFC3339), last.Written().Add(time.Second-1).Format(time.RFC3339))
}

// copiesAt returns those that hold nothing after past's position, newest first. There is at least one.
func (a Archive) copiesAt(ctx context.Context, kind CopyKind, past Past) ([]Copy, error) {
	whole, err := a.wholeCopies(ctx, kind, past.Last.Attachment)
	whole = slices.DeleteFunc(whole, func(c Copy) bool {
		return c.LastSegment > past.Last.Number || slices.ContainsFunc(c.Pieces, func(p *Piece) bool { return p.NeedsThrough > past.Position })
	})
	if err == nil && len(whole) == 0 {
		err = fmt.Errorf("%s no longer has a copy from before position %d", kind, past.Position)
	}
	return whole, err
}

// LogUntil yields the log that one of past's copies needs, and cuts it after past's position.
func (a Archive) LogUntil(ctx context.Context, c Copy, past Past) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		for s, err := range a.LogOf(ctx, c, past.Last) {
			if err == nil && s.Through() > past.Position {
				s.Entries = s.Entries[:past.Position-s.After]
			}
			if !yield(s, err) {
				return
			}
		}
	}
}

// SoundSegments is Segments for a reader that can do without some: it goes on after each error that is Damage.
func (a Archive) SoundSegments(ctx context.Context, first, last uint64) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		for first <= last {
			for s, err := range a.Segments(ctx, first, last) {
				if first++; !yield(s, err) || err != nil && !IsDamage(err) {
					return
				}
			}
		}
	}
}
