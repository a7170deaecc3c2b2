package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// Reading a large copy back can take longer than a leader lasts. So the reader leaves bookmarks in the copy's folder.

const (
	// bookmarkPeriod is the most reading that an election wastes.
	bookmarkPeriod = 5 * time.Second
	// bookmarkLife is how long a reading counts as fresh. It must cover the reading of the other copies that an expiry keeps.
	bookmarkLife = 12 * time.Hour
)

// A bookmark says how many objects of a copy have been read and found sound: its parts, and then the segments of its log.
// It is an empty object, whose name has the count and the time. If one cannot be written, some reading is done twice.
type bookmark struct {
	archive Archive
	// prefix names the pieces, since two leaders may pick different ones for an unfinished copy.
	prefix  string
	read    uint64
	names   []string
	savedAt time.Time
}

func (a Archive) bookmarkOf(ctx context.Context, c Copy) (*bookmark, error) {
	pieces := sha256.New()
	for _, piece := range c.Pieces {
		fmt.Fprintln(pieces, pieceName(piece))
	}
	b := &bookmark{archive: a, prefix: fmt.Sprintf("%sbookmark-%.8x-", c.Folder, pieces.Sum(nil)), savedAt: a.Now()}
	names, err := a.list(ctx, string(c.Folder))
	for _, name := range names {
		if rest, is := strings.CutPrefix(name, b.prefix); is {
			var read uint64
			var unixMillis int64
			if _, err := fmt.Sscanf(rest, "%d-%d", &read, &unixMillis); err == nil && a.Now().Sub(time.UnixMilli(unixMillis)).Abs() < bookmarkLife {
				b.read = max(b.read, read)
			}
			b.names = append(b.names, name)
		}
	}
	return b, err
}

// advance counts one more object.
func (b *bookmark) advance(ctx context.Context) {
	b.read++
	if now := b.archive.Now(); now.Sub(b.savedAt) >= bookmarkPeriod {
		name := fmt.Sprintf("%s%d-%d", b.prefix, b.read, now.UnixMilli())
		if b.archive.putInCopy(ctx, name, nil) == nil {
			b.remove(ctx)
		}
		b.names, b.savedAt = append(b.names, name), b.archive.Now()
	}
}

func (b *bookmark) remove(ctx context.Context) {
	for _, name := range b.names {
		_ = b.archive.delete(ctx, name) // or else it grows too old to count
	}
	b.names = nil
}

type bookmarks []*bookmark

func (all bookmarks) remove(ctx context.Context) {
	for _, b := range all {
		b.remove(ctx)
	}
}

// readBack reads the parts that follow a copy's bookmark, and looks for the others. The caller removes the bookmark once it has all its proof.
func (a Archive) readBack(ctx context.Context, c Copy) (*bookmark, error) {
	b, err := a.bookmarkOf(ctx, c)
	if err != nil {
		return nil, err
	}
	resumed := b.read > 0
	for _, err := range a.partsAfter(ctx, c.Folder, c.Pieces, b.read) {
		if err != nil {
			return nil, err
		}
		b.advance(ctx)
	}
	if resumed {
		err = a.listParts(ctx, c)
	}
	return b, err
}

// readLog follows readBack. It reads the segments after the bookmark, and checks both ends of the log.
func (b *bookmark) readLog(ctx context.Context, c Copy, tail Segment) error {
	first := c.Folder.FirstSegment()
	next := first + b.read - countParts(c.Pieces)
	for s, err := range b.archive.Segments(ctx, max(next-1, first), tail.Number) {
		if err != nil {
			return err
		} else if s.Number >= next {
			b.advance(ctx)
		}
	}
	if err := b.archive.CheckFit(ctx, c, tail); err != nil {
		return err
	}
	return c.checkEnd(tail, false, true)
}
