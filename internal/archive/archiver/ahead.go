package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/archive"
)

// maxCompared bounds the segments that are searched for a change. An archive that is further ahead is taken to have one.
const maxCompared = 64

var errParted = errors.New("the archive has records that this catalog lacks, as after a rollback or a restore of its members: detach it, and attach it again")

// An AheadError reports that the archive has changes which the catalog's log lacks. It is the position at which the archive ends.
type AheadError uint64

func (e AheadError) Error() string {
	return fmt.Sprintf("the archive has changes up to position %d that this catalog lacks", uint64(e))
}

// checkResumed takes the results of Resume. It notices that the archive is ahead, even under another attachment or past a gap.
func (c Config) checkResumed(ctx context.Context, w *archive.Writer, err error, at Position) error {
	if err == nil {
		return c.checkAhead(ctx, w.Tail(), at)
	}
	if errors.Is(err, archive.ErrNotStarted) || archive.IsDamage(err) {
		if tail, tailErr := c.Archive.Tail(ctx); tailErr == nil && tail.Writer == c.Attachment.Writer {
			return cmp.Or(c.checkAhead(ctx, tail, at), err)
		}
	}
	return err
}

// checkHistory returns an error unless the catalog's log has the archive's last entry, and so all before it.
// It has not if the members were rolled back.
func (c Config) checkHistory(tail archive.Segment, at Position) error {
	return c.checkEntry(tail.Through(), tail.LastTerm, at)
}

func (c Config) checkEntry(position, term uint64, at Position) error {
	if position <= at.Applied {
		own, err := c.Source.TermAt(position)
		if err != nil || own == term || own == 0 || term == 0 {
			return err
		}
	}
	return errParted
}

// checkAhead is checkHistory, but returns an AheadError unless the log lacks only entries that change no answer, such as an election's.
func (c Config) checkAhead(ctx context.Context, tail archive.Segment, at Position) error {
	if tail.Detached() && tail.Attachment == c.Attachment.ID && !c.Detached { // The log lacks that detach, and all that came after it.
		return AheadError(tail.Through())
	}
	if err := c.checkHistory(tail, at); !errors.Is(err, errParted) {
		return err
	}
	for number := tail.Number; number > 0 && tail.Number-number < maxCompared; number-- {
		s, err := c.Archive.Segment(ctx, number)
		if err != nil {
			break
		}
		for i, e := range slices.Backward(s.Entries) {
			if c.checkEntry(s.After+uint64(i)+1, e.Term, at) == nil {
				return errParted
			} else if e.Change != nil {
				return AheadError(tail.Through())
			}
		}
		if s.Starts() {
			break
		}
	}
	return AheadError(tail.Through())
}
