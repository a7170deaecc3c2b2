package archival

import (
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	logQueue loop.Queue = "log from the archive"
	// A feed ends once it holds feedSize bytes, as a member's does.
	feedSize = 4 << 20
)

var errNoChange = errors.New("the archived log lacks a change that is already visible")

// A logReader makes feeds of the archived log. While busy is set, a job is using the rest.
type logReader struct {
	busy bool
	// after and digest are where the last feed ended. ahead are changes that follow.
	after   index.Position
	digest  replication.Digest
	ahead   []archive.Change
	changes *archive.ChangeReader
}

// Reaches reports whether the archive can be read now, and has the changes that follow a position.
func (r *Reader) Reaches(after index.Position) bool {
	offer, readable := r.Offer()
	return readable && offer.Copy.ReadFrom() <= after && uint64(after) < r.contents.Through
}

// Fetch sends the node what a member would for a position that the archive Reaches, unless a feed is on its way.
func (r *Reader) Fetch(after index.Position, slots index.Spans) {
	if r.log != nil && r.log.busy {
		return
	}
	if r.log == nil || r.log.after != after {
		r.log = &logReader{after: after}
	}
	l, from, contents := r.log, r.offer.Copy, r.contents
	feed := replication.Feed{Cluster: r.Catalog.Cluster(), After: after, AfterDigest: l.digest}
	l.busy = true
	r.Location.work(r.Env, logQueue, contents.Access, func(ctx context.Context, a archive.Archive) error {
		if err := l.readAhead(ctx, a, from, contents); err != nil {
			return err
		}
		return l.fill(&feed, slots, contents)
	}, func(err error) {
		if l.busy = false; l != r.log {
			return
		}
		if r.note(err) {
			r.deliver(replication.CutFeed{Omitted: index.Spans{index.Everything}.Without(slots), Feed: feed})
		} else {
			r.log = nil
		}
	})
}

func (l *logReader) readAhead(ctx context.Context, a archive.Archive, from archive.Copy, contents *archive.Contents) (err error) {
	if l.changes == nil {
		l.changes, err = a.ReadChanges(ctx, from, contents, l.after)
	}
	if err == nil && len(l.ahead) == 0 {
		l.ahead, err = l.changes.Next(ctx, contents)
	}
	return err
}

// fill moves changes into a feed. A shard map ends that, and so does the end of an epoch.
func (l *logReader) fill(feed *replication.Feed, slots index.Spans, contents *archive.Contents) error {
	for size := 0; len(l.ahead) > 0 && size < feedSize; {
		c := l.ahead[0]
		if uint64(c.Position) > contents.Through || l.after > feed.After && c.Epoch != feed.Through.Epoch {
			break
		}
		if err := archive.CheckHistory(contents, c); err != nil {
			return err
		}
		l.ahead, l.after, l.digest = l.ahead[1:], c.Position, c.Digest
		feed.Through, feed.ThroughDigest = replication.Mark{Position: c.Position, Epoch: c.Epoch}, c.Digest
		if cut := c.Within(slots); !cut.Empty() {
			feed.Changes, size = append(feed.Changes, cut), size+cut.Size()
		}
		if c.Map != nil {
			break
		}
	}
	if l.after == feed.After {
		return errNoChange
	}
	return nil
}
