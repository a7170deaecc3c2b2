package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
)

var (
	// ErrFenced reports that a catalog restored from the archive has taken it over.
	ErrFenced = errors.New("a restored catalog has taken the archive over")
	// ErrOvertaken reports that the log has grown by another process's writing. Resume finds out whose.
	ErrOvertaken = errors.New("another process has written to the archive")
	// ErrNotStarted reports that the archive's log does not end in this attachment, and is not another catalog's.
	ErrNotStarted = errors.New("this catalog's log is not in the archive, which may be the wrong one, or not mounted")
)

// A Writer extends the log. Several of one catalog may exist, as after an election, but only one can write each
// segment. After any error it must be dropped.
type Writer struct {
	archive Archive
	tail    Segment
}

// Tail returns the newest segment that the writer knows of.
func (w *Writer) Tail() Segment { return w.tail }

// Resume goes on with an attachment's log, which may have been marked as detached.
func (a Archive) Resume(ctx context.Context, at Attachment) (*Writer, error) {
	tail, err := a.Tail(ctx)
	switch {
	case errors.Is(err, ErrEmpty):
		return nil, ErrNotStarted
	case err != nil:
		return nil, err
	case tail.fences(at):
		return nil, fmt.Errorf("%w, as %s shows", ErrFenced, tail.Name())
	case tail.Attachment != at.ID:
		return nil, ErrNotStarted
	case tail.Writer != at.Writer: // The store has lost this catalog's takeover.
		return nil, tail.NextIsMissing()
	case !tail.Starts():
		err = a.checkJoined(ctx, tail)
	}
	return &Writer{a, tail}, err
}

// checkJoined returns Damage if the tail was written after segments that the store had lost. A damaged one before it stops no writer.
func (a Archive) checkJoined(ctx context.Context, tail Segment) error {
	switch before, err := a.Segment(ctx, tail.Number-1); {
	case err == nil:
		return tail.follows(before)
	case IsDamage(err) && !isMissing(err):
		return nil
	default:
		return err
	}
}

// fences reports whether a log that ends at this segment belongs to another catalog than at's. Between
// rivals, and where an earlier release recorded no ancestors, the archive is that of its last writer.
func (s Segment) fences(at Attachment) bool {
	relation := s.WrittenBy().RelationTo(at)
	return relation != Same && relation != Ancestor
}

// Start begins an attachment's log with the entries after a position. The store must be unused, or have a log of the same writer or an ancestor.
func (a Archive) Start(ctx context.Context, at Attachment, after uint64, entries []*Entry) (*Writer, error) {
	switch tail, err := a.Tail(ctx); {
	case errors.Is(err, ErrEmpty):
		if err := a.checkNoCopy(ctx); err != nil {
			return nil, err
		}
		return a.start(ctx, Segment{}, at, after, entries)
	case err != nil:
		return nil, err
	case tail.fences(at):
		return nil, ErrFenced
	case tail.Attachment == at.ID:
		return nil, ErrOvertaken
	default:
		return a.start(ctx, tail, at, after, entries)
	}
}

func (a Archive) start(ctx context.Context, tail Segment, at Attachment, after uint64, entries []*Entry) (*Writer, error) {
	w := &Writer{a, tail}
	if tail.Number == 0 {
		w.archive = a.founding()
		defer func() { w.archive = a }()
	}
	if err := w.archive.checkConditionalWrites(ctx); err != nil {
		return nil, err
	}
	return w, w.append(ctx, &archivepb.Segment{
		Kind: archivepb.Segment_KIND_START, Attachment: at.ID, Writer: at.Writer, Ancestors: []byte(at.Ancestors), After: after, Entries: entries,
	})
}

// TakeOver makes a restored catalog the writer, if tail is still the newest segment. Otherwise it fails with ErrOvertaken.
// From then on the old catalog can archive nothing, and so publishes nothing.
func (a Archive) TakeOver(ctx context.Context, tail Segment, writer uint64) error {
	if err := a.checkConditionalWrites(ctx); err != nil {
		return err
	}
	w := &Writer{a, tail}
	next := w.next(archivepb.Segment_KIND_TAKEOVER)
	next.Writer, next.Ancestors = writer, []byte(tail.Successor(writer).Ancestors)
	return w.append(ctx, next)
}

// Append stores the entries that follow the tail. They are durable, and part of every later restore, once it returns nil.
func (w *Writer) Append(ctx context.Context, entries []*Entry) error {
	next := w.next(archivepb.Segment_KIND_ENTRIES)
	next.Entries = entries
	return w.append(ctx, next)
}

// MarkDetached ends the attachment, so that no restore takes its log for all that was published.
func (w *Writer) MarkDetached(ctx context.Context) error {
	if w.tail.Detached() {
		return nil
	}
	return w.append(ctx, w.next(archivepb.Segment_KIND_DETACHED))
}

// Check is for a writer with nothing to write. It returns an error unless the log still ends at its tail.
func (w *Writer) Check(ctx context.Context) error {
	switch grown, err := w.archive.store.Exists(ctx, segmentName(w.tail.Number+1)); {
	case err != nil:
		return fmt.Errorf("look at the archive: %w", err)
	case grown:
		return ErrOvertaken
	default:
		return w.archive.require(ctx, w.tail.Number)
	}
}

func (w *Writer) next(kind archivepb.Segment_Kind) *archivepb.Segment {
	return &archivepb.Segment{
		Kind: kind, Attachment: w.tail.Attachment, Writer: w.tail.Writer, Ancestors: w.tail.Ancestors, After: w.tail.Through(), LastTerm: w.tail.LastTerm,
	}
}

// link makes next the segment that follows the tail.
func (w *Writer) link(next *archivepb.Segment) Segment {
	s := Segment{Segment: next, Number: w.tail.Number + 1, Cluster: w.archive.cluster}
	s.Previous, s.LogBytes, s.UnixMillis = w.tail.sum, w.tail.GetLogBytes(), w.archive.Now().UnixMilli()
	for _, e := range s.Entries {
		s.LastTerm, s.LogBytes = e.Term, s.LogBytes+uint64(EncodedSize(e))
	}
	return s
}

func (w *Writer) append(ctx context.Context, next *archivepb.Segment) error {
	s := w.link(next)
	if w.tail.Detached() && !s.Starts() {
		return errors.New("the archive is marked as detached")
	}
	b, err := segmentBody(next)
	if err != nil {
		return err
	}
	if s.sum, err = w.archive.put(ctx, s.Name(), b); errors.Is(err, errTaken) {
		return ErrOvertaken
	}
	// A name is also free once its segment has expired, or the store has lost its newest objects. In each case
	// the segment before it is gone too, since expiry goes in order. The new one stays, and counts once the Gap is filled.
	if err == nil && w.tail.Number > 0 {
		err = w.archive.require(ctx, w.tail.Number)
	}
	if err == nil {
		w.tail = s
	}
	return err
}

func (a Archive) require(ctx context.Context, number uint64) error {
	if exists, err := a.exists(ctx, segmentName(number)); exists || err != nil {
		return err
	}
	return damage(segmentName(number), missing)
}

// checkConditionalWrites tests what fencing rests on. A server may take S3's If-None-Match, and ignore it.
func (a Archive) checkConditionalWrites(ctx context.Context) error {
	name := fmt.Sprintf("probe-%016x", a.Random())
	for range 2 {
		if err := a.store.Create(ctx, name, []byte(magic)); errors.Is(err, objects.ErrExists) {
			return a.delete(ctx, name)
		} else if err != nil {
			return fmt.Errorf("write to the archive: %w", err)
		}
	}
	return errors.Join(errors.New("the store overwrites an object although it is told not to, so it cannot keep two catalogs apart: "+
		"use one that has conditional writes"), a.delete(ctx, name))
}

// Probe returns an error unless this process could go on with an attachment's log. It leaves one small object.
func (a Archive) Probe(ctx context.Context, at Attachment) error {
	if _, err := a.Resume(ctx, at); err != nil {
		return err
	}
	if err := a.store.Create(ctx, "probe", []byte(magic)); !errors.Is(err, objects.ErrExists) {
		return err
	}
	return nil
}
