package archive

import (
	"context"
	"errors"
	"iter"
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
	// Findings are those of VerifyPast, if the caller has run that too.
	Findings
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
// It returns damage apart from other errors, since the newest state can still be restored.
func (a Archive) VerifyPast(ctx context.Context, table, entries Verified) (Findings, error) {
	logFrom := min(table.Copy.Folder.FirstSegment(), entries.Copy.Folder.FirstSegment())
	return a.inspect(ctx, table.Tail.Attachment, func(c Copy) error {
		newest := table
		if nodesWrite(string(c.Folder)) {
			newest = entries
		}
		if c.Folder >= newest.Copy.Folder || newest.Copy.Empty() {
			return nil
		}
		if _, err := a.verifyPieces(ctx, c.Folder, c.Pieces); err != nil {
			return err
		}
		if err := a.verifySegments(ctx, c.Folder.FirstSegment(), logFrom); err != nil {
			return err
		}
		logFrom = min(logFrom, c.Folder.FirstSegment())
		return a.CheckFit(ctx, c, newest.Tail)
	})
}

func (a Archive) verifySegments(ctx context.Context, first, last uint64) error {
	for _, err := range a.Segments(ctx, first, last) {
		if err != nil {
			return err
		}
	}
	return nil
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
	exists, err := a.exists(ctx, c.Folder.manifestName())
	return err == nil && !exists
}

func (a Archive) verifyPieces(ctx context.Context, folder Folder, pieces []*Piece) (parts uint64, _ error) {
	for _, err := range a.partsAfter(ctx, folder, pieces, 0) {
		if err != nil {
			return 0, err
		}
	}
	return countParts(pieces), nil
}

func countParts(pieces []*Piece) (parts uint64) {
	for _, piece := range pieces {
		parts += piece.Parts
	}
	return parts
}

// partsAfter yields the parts of some pieces, less the first few.
func (a Archive) partsAfter(ctx context.Context, folder Folder, pieces []*Piece, skipped uint64) iter.Seq2[object, error] {
	var parts uint64
	ends := make([]uint64, len(pieces))
	for i, piece := range pieces {
		parts += piece.Parts
		ends[i] = parts
	}
	return a.getAll(ctx, parts-min(skipped, parts), func(part uint64) string {
		part += skipped
		i := sort.Search(len(ends), func(i int) bool { return ends[i] > part })
		return partName(folder, pieces[i], part+pieces[i].Parts-ends[i])
	})
}

func (a Archive) verifyLog(ctx context.Context, c Copy, tail Segment) (segments uint64, _ error) {
	for _, err := range a.LogOf(ctx, c, tail) {
		if segments++; err != nil {
			return 0, err
		}
	}
	return segments, nil
}
