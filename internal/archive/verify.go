package archive

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
)

// Verified describes a copy and a log that were read whole, and found sound.
type Verified struct {
	Copy Copy
	Tail Segment
	// Parts counts the copy's objects, and Segments those of its log.
	Parts, Segments uint64
	// PastDamage is what VerifyPast has found, if the caller has run that too.
	PastDamage error
}

// Verify reads all that a restore from the newest copy of one kind would read, up to tail or a later one. It writes nothing.
func (a Archive) Verify(ctx context.Context, kind CopyKind, tail Segment) (Verified, error) {
	for {
		c, err := a.NewestCopy(ctx, kind, tail.Attachment)
		if kind == IndexCopy && errors.Is(err, ErrNoCopy) {
			c, err = a.emptyIndex(ctx, tail.Attachment)
		}
		if err == nil && c.LastSegment > tail.Number { // It may have been finished since the caller found the tail.
			tail, err = a.Tail(ctx)
		}
		if err != nil {
			return Verified{}, err
		}
		v := Verified{Copy: c, Tail: tail}
		if v.Parts, err = a.verifyPieces(ctx, c.Folder, c.Pieces); err == nil {
			v.Segments, err = a.verifyLog(ctx, c, tail)
		}
		if !a.Expired(ctx, c, err) {
			return v, err
		}
	}
}

// VerifyPast reads what only a restore to an earlier time needs: the copies before two that Verify has read, and the log up to those.
// It returns the first damage apart, since no new copy mends that, and the newest state can still be restored.
func (a Archive) VerifyPast(ctx context.Context, table, entries Verified) (damage, err error) {
	err = a.verifyPast(ctx, table, entries)
	if IsDamage(err) {
		return err, nil
	}
	return nil, err
}

func (a Archive) verifyPast(ctx context.Context, table, entries Verified) error {
	logFrom := min(table.Copy.Folder.FirstSegment(), entries.Copy.Folder.FirstSegment())
	for i, kind := range []CopyKind{TableCopy, IndexCopy} {
		newest := []Verified{table, entries}[i]
		for c, err := range a.Copies(ctx, kind, newest.Tail.Attachment) {
			if err == nil && c.Folder >= newest.Copy.Folder {
				continue
			}
			if err == nil {
				err = a.verifyOlder(ctx, c, newest.Tail, logFrom)
			}
			if err == nil {
				logFrom = min(logFrom, c.Folder.FirstSegment())
			} else if !a.Expired(ctx, c, err) {
				return err
			}
		}
	}
	return nil
}

// verifyOlder reads a copy, and its log up to the segment from which that has been read already.
func (a Archive) verifyOlder(ctx context.Context, c Copy, tail Segment, logFrom uint64) error {
	if _, err := a.verifyPieces(ctx, c.Folder, c.Pieces); err != nil {
		return err
	}
	for _, err := range a.Segments(ctx, c.Folder.FirstSegment(), logFrom) {
		if err != nil {
			return err
		}
	}
	return a.CheckFit(ctx, c, tail)
}

// VerifyRefill reads all that a node would to get some slots back. A node's key is enough for that.
func (a Archive) VerifyRefill(ctx context.Context, c Copy, contents *Contents, slots index.Spans) error {
	pieces := slices.DeleteFunc(slices.Clone(c.Pieces), func(piece *Piece) bool {
		return piece.Kind == archivepb.Piece_KIND_ENTRIES && len(slots.Within(index.Spans{SlotsOf(piece)})) == 0
	})
	if _, err := a.verifyPieces(ctx, c.Folder, pieces); err != nil {
		return err
	}
	log, err := a.ReadChanges(ctx, c, contents, c.ReadFrom())
	for more := err == nil; more; {
		var changes []Change
		changes, err = log.Next(ctx, contents)
		more = err == nil && len(changes) > 0
	}
	return err
}

// Expired reports whether an error in reading a copy or its log comes from their expiry meanwhile, and is no damage.
func (a Archive) Expired(ctx context.Context, c Copy, err error) bool {
	if !isMissing(err) || c.Empty() {
		return false
	}
	exists, err := a.store.Exists(ctx, c.Folder.manifestName())
	return err == nil && !exists
}

func (a Archive) verifyPieces(ctx context.Context, folder Folder, pieces []*Piece) (parts uint64, _ error) {
	ends := make([]uint64, len(pieces))
	for i, piece := range pieces {
		parts += piece.Parts
		ends[i] = parts
	}
	name := func(part uint64) string {
		i := sort.Search(len(ends), func(i int) bool { return ends[i] > part })
		return partName(folder, pieces[i], part+pieces[i].Parts-ends[i])
	}
	for _, err := range a.getAll(ctx, parts, name) {
		if err != nil {
			return 0, err
		}
	}
	return parts, nil
}

func (a Archive) verifyLog(ctx context.Context, c Copy, tail Segment) (segments uint64, _ error) {
	for _, err := range a.LogOf(ctx, c, tail) {
		if segments++; err != nil {
			return 0, err
		}
	}
	return segments, nil
}
