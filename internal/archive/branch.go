package archive

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A Branch is the archive of a new cluster that starts from another's Past. It gets the copy of the
// index and the log since, so the new nodes are refilled as any are, and never use the original.
type Branch struct {
	archive    Archive
	attachment Attachment
	index      Copy
	// writer is nil before the first segment, which starts after a position.
	writer *Writer
	after  uint64
	// pending, of so many bytes, are the entries of the next segment.
	pending []*Entry
	size    int
}

// Branch writes a past to another cluster's archive, which must be unused. Finish must follow.
func (a Archive) Branch(ctx context.Context, past Past, into Archive, at Attachment) (*Branch, error) {
	b := &Branch{archive: into, attachment: at}
	from, err := firstSound(append([]Copy{past.Index}, past.olderIndexes...), func(c Copy) error {
		b.index = Draft(into.NewFolder(IndexCopy, 1), at.ID, c.Pieces)
		err := b.copyParts(ctx, a, c.Folder)
		if IsDamage(err) {
			_ = into.founding().Abandon(ctx, b.index.Folder) // or else it expires
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for s, err := range a.LogUntil(ctx, from, past) {
		if err != nil {
			return nil, err
		}
		if s.Number == from.Folder.FirstSegment() {
			b.after = s.After
		}
		if err := b.Append(ctx, s.Entries...); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Branch) copyParts(ctx context.Context, from Archive, folder Folder) error {
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(readAhead)
	for _, piece := range b.index.Pieces {
		for part := range piece.Parts {
			copying.Go(func() error {
				pages, err := from.ReadPages(ctx, folder, piece, part)
				if err != nil {
					return err
				}
				return b.archive.founding().WritePages(ctx, b.index.Folder, piece, part, pages)
			})
		}
	}
	return copying.Wait()
}

// Append adds to the log. It joins small segments, since each takes a round trip.
func (b *Branch) Append(ctx context.Context, entries ...*Entry) error {
	for _, e := range entries {
		if b.size >= PartSize {
			if err := b.flush(ctx); err != nil {
				return err
			}
		}
		b.pending, b.size = append(b.pending, e), b.size+EncodedSize(e)
	}
	return nil
}

func (b *Branch) flush(ctx context.Context) (err error) {
	if b.writer == nil {
		b.writer, err = b.archive.Start(ctx, b.attachment, b.after, b.pending)
	} else {
		err = b.writer.Append(ctx, b.pending)
	}
	b.pending, b.size = nil, 0
	return err
}

// Finish writes the rest of the log, and makes the copy whole. The new catalog adds its table once it runs.
func (b *Branch) Finish(ctx context.Context) error {
	if err := b.flush(ctx); err != nil {
		return err
	}
	_, err := b.archive.finishCopy(ctx, b.index.Folder, b.index.Pieces, b.writer.Tail())
	return err
}
