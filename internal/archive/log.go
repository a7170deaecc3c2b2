package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
)

const logFolder = "log/"

// ErrEmpty reports a store without a log.
var ErrEmpty = errors.New("there is no archive at this URL")

// A Segment is one link of the log. The first has number 1.
type Segment struct {
	*archivepb.Segment
	Number  uint64
	Cluster uint64
	sum     []byte
}

// Name is the segment's in the store.
func (s Segment) Name() string { return segmentName(s.Number) }

// Through returns the position of the newest entry, in this segment or an earlier one.
func (s Segment) Through() uint64 { return s.GetAfter() + uint64(len(s.GetEntries())) }

// Detached reports whether the catalog has gone on from here without the archive.
func (s Segment) Detached() bool { return s.GetKind() == archivepb.Segment_KIND_DETACHED }

// TakesOver reports whether a restore wrote the segment.
func (s Segment) TakesOver() bool { return s.GetKind() == archivepb.Segment_KIND_TAKEOVER }

// NextIsMissing returns the Damage for a log that ends here, and is known to have gone on.
func (s Segment) NextIsMissing() error { return damage(segmentName(s.Number+1), missing) }

// Starts reports whether the segment begins an attachment.
func (s Segment) Starts() bool { return s.GetKind() == archivepb.Segment_KIND_START }

// segmentName keeps every folder to one page of a listing, so that three requests find the newest of a billion.
func segmentName(number uint64) string {
	return fmt.Sprintf("%s%06d/%03d/%03d", logFolder, number/1e6, number/1e3%1e3, number%1e3)
}

// segmentNumber returns 0 for a name that is no segment's.
func segmentNumber(name string) uint64 {
	number, err := strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(name, logFolder), "/", ""), 10, 64)
	if err != nil || segmentName(number) != name {
		return 0
	}
	return number
}

func segmentIn(o object) (Segment, error) {
	s := Segment{new(archivepb.Segment), segmentNumber(o.name), o.cluster, o.sum}
	if err := o.unmarshal(o.sealed, s.Segment); err != nil {
		return Segment{}, err
	}
	if err := o.fillEntries(s.Entries); err != nil {
		return Segment{}, err
	}
	if _, known := archivepb.Segment_Kind_name[int32(s.Kind)]; !known {
		return Segment{}, fmt.Errorf("archive object %s is from a newer program", o.name)
	}
	return s, nil
}

// Segment reads one.
func (a Archive) Segment(ctx context.Context, number uint64) (Segment, error) {
	o, err := a.get(ctx, segmentName(number))
	if err != nil {
		return Segment{}, err
	}
	return segmentIn(o)
}

// Tail returns the newest segment, or ErrEmpty.
func (a Archive) Tail(ctx context.Context) (Segment, error) {
	switch number, err := a.newestIn(ctx, logFolder); {
	case err != nil:
		return Segment{}, err
	case number == 0:
		return Segment{}, ErrEmpty
	default:
		return a.Segment(ctx, number)
	}
}

// CheckUnused returns an error unless a store can be reached, and has neither a log nor a copy.
func CheckUnused(ctx context.Context, store objects.Store) error {
	a := New(store)
	switch number, err := a.newestIn(ctx, logFolder); {
	case err != nil:
		return err
	case number != 0:
		return errors.New("it holds a cluster's archive, and a new cluster needs an empty place")
	}
	return a.checkNoCopy(ctx)
}

// checkNoCopy keeps a new log from being started beside the remains of an archive, which its expiry would delete.
func (a Archive) checkNoCopy(ctx context.Context) error {
	a = a.founding()
	folders, err := a.Folders(ctx, TableCopy)
	for _, folder := range folders {
		if exists, err := a.exists(ctx, folder.manifestName()); err != nil {
			return err
		} else if exists {
			return damage(folder.manifestName(), "is left of an archive whose log is gone")
		}
	}
	return err
}

func (a Archive) newestIn(ctx context.Context, folder string) (uint64, error) {
	return a.founding().newestBefore(ctx, folder, folder+"\xff")
}

// newestBefore returns the number of the last segment under a folder whose name is less than end, or 0.
func (a Archive) newestBefore(ctx context.Context, folder, end string) (number uint64, err error) {
	names, err := a.list(ctx, folder)
	before, _ := slices.BinarySearch(names, end)
	for _, name := range slices.Backward(names[:before]) {
		if number = segmentNumber(name); strings.HasSuffix(name, "/") {
			number, err = a.newestBefore(ctx, name, end)
		}
		if number != 0 || err != nil {
			break
		}
	}
	return number, err
}

// follows checks the join between two segments of one attachment.
func (s Segment) follows(previous Segment) error {
	switch {
	case !bytes.Equal(s.Previous, previous.sum) && (previous.Replaces == nil || !bytes.Equal(s.Previous, previous.Replaces)):
		return damage(s.Name(), "does not follow %s: one of them is from another history of this cluster", previous.Name())
	case s.Starts() || previous.Detached() || s.Attachment != previous.Attachment:
		return damage(s.Name(), "follows a time when the archive was detached")
	case s.After != previous.Through():
		return damage(s.Name(), "goes on after position %d, but %s ends at %d", s.After, previous.Name(), previous.Through())
	case s.Writer != previous.Writer && !s.TakesOver():
		return damage(s.Name(), "is from a catalog that had not taken the archive over")
	}
	return nil
}

// Segments yields those from first to last, each once it is known to follow the one before. It ends at the first error.
func (a Archive) Segments(ctx context.Context, first, last uint64) iter.Seq2[Segment, error] {
	return func(yield func(Segment, error) bool) {
		var previous, s Segment
		for o, err := range a.getAll(ctx, max(last+1, first)-first, func(i uint64) string { return segmentName(first + i) }) {
			if err == nil {
				s, err = segmentIn(o)
			}
			if err == nil && previous.Number != 0 {
				err = s.follows(previous)
			}
			if !yield(s, err) || err != nil {
				return
			}
			previous = s
		}
	}
}

// errBeforeLog reports that a segment would have to be older than its attachment.
var errBeforeLog = errors.New("the archived log does not go back that far")

// newestWhere returns the newest segment of tail's attachment that is old enough. That is seldom far from the tail,
// so it goes back in steps that double, and then halves them. No segment from floor on has expired, if floor is not 0.
func (a Archive) newestWhere(ctx context.Context, tail Segment, floor uint64, oldEnough func(Segment) bool) (Segment, error) {
	if oldEnough(tail) {
		return tail, nil
	}
	found, failure := Segment{}, errBeforeLog
	for older, newer, step := max(floor, 1)-1, tail.Number, uint64(1); newer-older > 1; step = min(2*step, tail.Number) {
		number := newer - min(step, (newer-older)/2)
		s, err := a.Segment(ctx, number)
		for before := number - 1; IsDamage(err) && floor != 0 && before > max(floor, older); before-- {
			if sound, beforeErr := a.Segment(ctx, before); beforeErr == nil && oldEnough(sound) {
				break
			} else if !IsDamage(beforeErr) {
				number, s, err = before, sound, beforeErr
			}
		}
		switch {
		case IsDamage(err):
			older, found, failure = number, Segment{}, err
		case err != nil:
			return Segment{}, err
		case s.Attachment != tail.Attachment:
			older, found, failure = number, Segment{}, errBeforeLog
		case oldEnough(s):
			older, found, failure = number, s, nil
		default:
			newer = number
		}
	}
	return found, failure
}
