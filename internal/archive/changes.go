package archive

import (
	"bytes"
	"context"
	"sort"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
)

// A ChangeReader reads about batchSize bytes of log at a time, in up to maxBatch segments.
const (
	batchSize = 16 << 20
	maxBatch  = 256
)

// Contents names a copy of the index and the log since, as the catalog's leader knows them.
type Contents = archivepb.Contents

// Describe returns the Contents for a node that is to reach a position. The folder is empty if there is no copy yet.
func (a Archive) Describe(folder Folder, tail Segment, through index.Position) *Contents {
	return &Contents{
		Access: a.NodeAccess(), Attachment: tail.Attachment, Folder: string(folder),
		LastSegment: tail.Number, LastChecksum: tail.sum, Through: min(uint64(through), tail.Through()),
	}
}

// CheckHistory returns Damage unless the catalog's own log has a change, which must not be past contents.Through.
// The chain of checksums shows that only at its end.
func CheckHistory(contents *Contents, c Change) error {
	epochs := contents.Epochs
	i := sort.Search(len(epochs), func(i int) bool { return epochs[i].Last >= uint64(c.Position) })
	if i == len(epochs) || epochs[i].Id != 0 && epochs[i].Id != uint64(c.Epoch) {
		return damage(segmentName(c.segment), "is from another history of this cluster")
	}
	return nil
}

// OpenCopy returns the copy that some Contents name.
func (a Archive) OpenCopy(ctx context.Context, contents *Contents) (Copy, error) {
	if contents.Folder == "" {
		return a.emptyIndex(ctx, contents.Attachment)
	}
	return a.readManifest(ctx, Folder(contents.Folder))
}

// A ChangeReader reads the changes in the log that a copy of the index needs. A node's key is enough for that.
type ChangeReader struct {
	archive Archive
	// last is the newest segment read. Its changes are held back until the next shows that it is of the same history.
	last Segment
	// after is the position through which all changes have been returned.
	after index.Position
	batch uint64
}

// ReadChanges returns a reader of the changes past a position, which must not be before c.ReadFrom.
func (a Archive) ReadChanges(ctx context.Context, c Copy, contents *Contents, after index.Position) (*ChangeReader, error) {
	s, err := a.Segment(ctx, c.Folder.FirstSegment())
	if err == nil {
		err = c.checkEnd(s, true, false)
	}
	if err != nil {
		return nil, err
	}
	for end := contents.LastSegment; s.Number < end && s.Through() < uint64(after); {
		middle, err := a.Segment(ctx, (s.Number+end+1)/2)
		if err != nil {
			return nil, err
		}
		if middle.After <= uint64(after) {
			s = middle
		} else {
			end = middle.Number - 1
		}
	}
	return &ChangeReader{a, s, after, 2}, nil
}

// Next returns some more changes, or none once it has given all of contents. After an error, the reader must be dropped.
func (r *ChangeReader) Next(ctx context.Context, contents *Contents) (changes []Change, err error) {
	for len(changes) == 0 && r.last.Number < contents.LastSegment {
		first, last := r.last, min(r.last.Number+r.batch, contents.LastSegment)
		for s, err := range r.archive.Segments(ctx, first.Number+1, last) {
			if err == nil {
				err = s.follows(r.last)
			}
			if err == nil {
				changes, err = r.appendLast(changes)
			}
			if err != nil {
				return nil, err
			}
			if r.last = s; s.LogBytes-first.LogBytes >= 2*batchSize {
				break
			}
		}
		r.batch = min(2+batchSize*(r.last.Number-first.Number)/(r.last.LogBytes-first.LogBytes+1), maxBatch)
	}
	if r.last.Number != contents.LastSegment {
		return changes, nil
	}
	if !bytes.Equal(r.last.sum, contents.LastChecksum) {
		return nil, damage(r.last.Name(), "is not the one that the catalog wrote")
	}
	return r.appendLast(changes)
}

func (r *ChangeReader) appendLast(changes []Change) ([]Change, error) {
	all, err := r.last.Changes()
	for _, c := range all {
		if c.Position > r.after {
			changes, r.after = append(changes, c), c.Position
		}
	}
	return changes, err
}
