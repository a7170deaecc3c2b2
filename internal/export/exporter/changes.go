package exporter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// syncPeriod is the time between files of changes, and so the longest that a request for the head waits in a healthy cluster.
const syncPeriod = time.Second

var errOtherLog = errors.New("a node's page is of another log than the exported changes")

// A syncResult is the outcome of one sync, which is known once done is closed.
type syncResult struct {
	done chan struct{}
	last export.Place
	err  error
}

func newSyncResult() *syncResult { return &syncResult{done: make(chan struct{})} }

// awaitSync returns a place that was the visible position at some instant during the call, and up to which all changes are stored.
func (s *series) awaitSync(ctx context.Context) (export.Place, error) {
	s.mu.Lock()
	result := s.next
	s.mu.Unlock()
	select {
	case <-result.done:
		return result.last, result.err
	case <-ctx.Done():
		return export.Place{}, ctx.Err()
	}
}

// follow syncs until ctx ends or the series is lost.
func (s *series) follow(ctx context.Context) error {
	var succeededAt time.Time
	for ctx.Err() == nil {
		s.mu.Lock()
		result, began := s.next, time.Now()
		s.next = newSyncResult()
		s.mu.Unlock()

		// After any break, another exporter may be so far ahead that the next file has expired.
		afresh := began.Sub(succeededAt) > unreadyLag
		result.err, succeededAt = s.sync(ctx, afresh), time.Time{}
		if result.last = s.lastPlace(); result.err == nil {
			succeededAt = began
			s.exporter.caughtUpAt.Store(&began)
			s.mu.Lock()
			s.everSynced = true
			s.mu.Unlock()
		}
		close(result.done)
		if afresh && errors.Is(result.err, errLost) && time.Since(began) < time.Minute {
			s.exporter.troubles.Note(ctx, following, nil)
			return result.err
		}
		s.exporter.troubles.Note(ctx, following, result.err)
		pause(ctx, syncPeriod-time.Since(began))
	}
	return nil
}

// sync stores the changes up to the visible position, or finds that another exporter has.
func (s *series) sync(ctx context.Context, afresh bool) error {
	if afresh {
		if err := s.seek(ctx); err != nil {
			return err
		}
	}
	for {
		visible, err := s.exporter.link.visible(ctx)
		if err != nil {
			return err
		}
		if visible.Cluster != s.Cluster {
			return fmt.Errorf("%w: the catalog is another cluster's", errLost)
		}
		// A catalog that was rolled back may have the same position for other changes.
		if notice, err := s.exporter.reporter.report(ctx); err != nil {
			return err
		} else if notice.LeaseDecision == replication.Contradicted {
			return fmt.Errorf("%w: the catalog's log contradicts it", errLost)
		}
		for s.last.Through.Mark.Position < visible.Published { // Only this goroutine writes s.last.
			if err := s.extend(ctx, visible); err != nil {
				return err
			}
		}
		if s.last.Visible || s.last.Through.Mark.Position == visible.Published {
			return nil
		}
		if !pause(ctx, declinePause) { // Another exporter is in the middle of a later round.
			return ctx.Err()
		}
	}
}

// seek finds the newest file of changes.
func (s *series) seek(ctx context.Context) error {
	last := export.Changes{Through: export.Place{Mark: s.Start}}
	number, err := outermost(ctx, s.store, s.ChangesFolder(), true)
	if err == nil && number > 0 {
		_, _, err = s.read(ctx, s.ChangesName(number), &last)
	}
	switch {
	case errors.Is(err, export.ErrDamaged):
		return fmt.Errorf("%w: %w", errLost, err)
	case err != nil:
		return err
	case number < s.last.Through.Number: // Caches would keep the files that were lost, under the names of new ones.
		return fmt.Errorf("%w: its newest files are missing", errLost)
	}
	s.setLast(last)
	return nil
}

// recentMark returns a mark from a little before a series' end that the catalog's log still reaches, or the zero mark. A series
// with a new key starts there, so that copies can change over to it. The mark needs no trusted signature, since the catalog checks it.
func (s *series) recentMark(ctx context.Context) replication.Mark {
	const filesBack = 60
	last, _ := outermost(ctx, s.store, s.ChangesFolder(), true) // After any failure here, copies download a base.
	for number := max(last, filesBack) - filesBack; number <= last; number++ {
		header := export.Changes{Through: export.Place{Mark: s.Start}}
		if name := s.ChangesName(number); number > 0 {
			data, _ := s.store.Get(ctx, name)
			if _, err := export.Open(export.Signer(data), name, data, &header); err != nil {
				continue
			}
		}
		if reached, err := s.exporter.link.reaches(ctx, s.Cluster, header.Through.Mark); reached {
			return header.Through.Mark
		} else if err != nil {
			break
		}
	}
	return replication.Mark{}
}

func (s *series) setLast(last export.Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = last
}

// extend goes on by one file.
func (s *series) extend(ctx context.Context, visible replication.ReadIndexReply) error {
	from := s.last
	next, _, err := ensure(ctx, s.files, s.ChangesName(from.Through.Number+1), func() (header export.Changes, items [][]byte, _ error) {
		feed, err := s.exporter.link.fetch(ctx, replication.Fetch{
			Cluster: s.Cluster, After: from.Through.Mark, Until: visible.Published, UntilDigest: visible.Digest, Slots: index.Spans{index.Everything},
		})
		if errors.Is(err, errTrimmed) {
			return header, nil, fmt.Errorf("%w: %w", errLost, err)
		} else if err != nil {
			return header, nil, err
		}
		if from.Digest.Differs(feed.AfterDigest) {
			return header, nil, fmt.Errorf("%w: its outcomes differ from the catalog's", errLost)
		}
		header = export.Changes{
			After: from.Through.Mark, Through: export.Place{Number: from.Through.Number + 1, Mark: feed.Through, Bytes: from.Through.Bytes},
			Digest: feed.ThroughDigest, Visible: feed.Through.Position == visible.Published, Time: time.Now().UTC(),
		}
		for _, c := range feed.Changes {
			if c.Map = nil; !c.Empty() { // The nodes' addresses are private, and a copy has every shard.
				items = append(items, c.Append(make([]byte, 0, c.Size())))
				header.Through.Bytes += int64(len(items[len(items)-1]))
			}
		}
		return header, items, nil
	})
	if err == nil && next.After != from.Through.Mark {
		err = fmt.Errorf("%w: file %d does not follow the one before", errLost, next.Through.Number)
	}
	if err == nil {
		s.setLast(next)
	}
	return err
}

// awaitPosition waits until the changes have reached the position of a node's page.
func (s *series) awaitPosition(ctx context.Context, p index.Position) error {
	if s.lastPlace().Mark.Position >= p {
		return nil
	}
	last, err := s.awaitSync(ctx)
	if err == nil && last.Mark.Position < p {
		err = errOtherLog
	}
	return err
}

// confirm waits until the changes have passed some marks, and returns errOtherLog unless those lie on them. None may be before a place.
// A node that has followed another log has the same numbers for other contexts.
func (s *series) confirm(ctx context.Context, marks export.Marks, since export.Place) error {
	if err := s.awaitPosition(ctx, marks.Newest()); err != nil {
		return err
	}
	for _, m := range marks {
		// Find the first file that reaches the position. Each file lies in one epoch.
		found := s.lastPlace()
		for low := since; found.Mark.Epoch != m.Epoch && !m.Epoch.Legacy() && m != since.Mark; {
			if low.Number+1 >= found.Number {
				return errOtherLog
			}
			var middle export.Changes
			if _, _, err := s.read(ctx, s.ChangesName((low.Number+found.Number)/2), &middle); errors.Is(err, objects.ErrNotFound) {
				return errOtherLog
			} else if err != nil {
				return err
			}
			if middle.Through.Mark.Position < m.Position {
				low = middle.Through
			} else {
				found = middle.Through
			}
		}
	}
	return nil
}
