package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Heads are asked for at whole multiples of headPeriod. So when a request leaves does not show how long the last one's work took.
	headPeriod = time.Second
	// A request for a head, and those that its reply leads to, first wait for a random part of timingNoise.
	// A busy process wakes more punctually than an idle one, which would show whether it has lookups.
	timingNoise = 50 * time.Millisecond
	// queueBytes and queueFiles bound what is fetched and not yet stored. Within them, fetching never waits for the store, which lookups can slow.
	queueBytes, queueFiles = 64 << 20, 4096
	// strandedWait is how long no head may fit the store before that is given up. A balancer may have an exporter that has yet to change over.
	strandedWait = 10 * time.Second
)

// errStranded reports that an exporter lacks the changes that would continue the store.
var errStranded = errors.New("the exporter lacks the changes that follow the copy's")

// A follower brings the store's records and changes up to each head. One goroutine fetches, and another applies.
type follower struct {
	*Copy
	data  *data
	queue chan job
	room  *semaphore.Weighted

	// The rest belongs to the goroutine that fetches. fetched is the store's state once the queue has been applied.
	fetched state
	// astray is set once the store's number for its place has turned out not to be the exporter's.
	astray bool
	// strandedSince is when heads began to give errStranded, or 0.
	strandedSince time.Duration
}

// A job is a write to the store, of about so many bytes.
type job struct {
	size  int64
	write func() error
}

func newFollower(c *Copy, d *data) *follower {
	return &follower{Copy: c, data: d, queue: make(chan job, queueFiles), room: semaphore.NewWeighted(queueBytes), fetched: *d.state()}
}

func (f *follower) push(ctx context.Context, size int, write func() error) error {
	if err := f.room.Acquire(ctx, int64(size)); err != nil {
		return err
	}
	select {
	case f.queue <- job{int64(size), write}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// apply runs the jobs, while the disk has room for them and merges keep up.
func (f *follower) apply(ctx context.Context) error {
	for ctx.Err() == nil {
		full, err := f.data.flushIfDue()
		if f.troubles.Note(ctx, flushing, err); full {
			pause(ctx, retryPause)
			continue
		} else if f.data.store.Pressure().Wait {
			pause(ctx, retryPause/10)
			continue
		}
		select {
		case j := <-f.queue:
			if err := j.write(); err != nil {
				return err
			}
			f.room.Release(j.size)
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
	}
	return nil
}

// fetch returns when ctx ends, or with the reason why the store cannot follow. It begins with a head, unless that is nil.
func (f *follower) fetch(ctx context.Context, h *head) error {
	for began := time.Now(); ctx.Err() == nil; pause(ctx, headPeriod-time.Since(began)%headPeriod) {
		var err error
		if h == nil {
			pause(ctx, rand.N(timingNoise))
			h, err = f.source.head(ctx)
			pause(ctx, rand.N(timingNoise))
		}
		if err == nil {
			err = f.take(ctx, h)
		}
		h = nil
		if errors.Is(err, errStartOver) || f.startsAtOtherIndex(err) {
			return err
		}
		f.troubles.Note(ctx, following, err)
	}
	return nil
}

// take brings the store up to a head, or gives it up once no head has allowed that for a while.
func (f *follower) take(ctx context.Context, h *head) error {
	if err := f.checkIndex(formatIndex(f.fetched.Series.Index()), h); err != nil {
		return err
	}
	err := f.align(ctx, h)
	if err == nil {
		f.head.Store(h)
		if err = f.catchUp(ctx, h); !errors.Is(err, errStranded) {
			f.strandedSince = 0
		}
	}
	if errors.Is(err, errStranded) {
		if f.strandedSince = cmp.Or(f.strandedSince, h.askedAt); h.askedAt-f.strandedSince >= strandedWait && h.Base != nil {
			return fmt.Errorf("%w: %w", errStartOver, err)
		}
		f.source.client.CloseIdleConnections() // so that a balancer chooses again
	}
	return err
}

// align makes sure that the store's place is one in a head's series. Any series of the same log will do, if it reaches back far enough.
// So a copy can change to an exporter with other files, or go on with one whose files were rolled back.
func (f *follower) align(ctx context.Context, h *head) error {
	at, same := f.fetched.At, h.Series == f.fetched.Series && !f.astray
	switch {
	case same && at.Number+1 < h.First:
		return fmt.Errorf("%w: they have expired", errStranded)
	case same && (at.Number < h.Last.Number || at == h.Last):
		return nil
	case h.Series.Cluster != f.fetched.Series.Cluster:
		return fmt.Errorf("%w: the index has been built again", errStranded)
	case h.Series != f.fetched.Series && f.fetched.RecordFiles < f.fetched.Base.RecordFiles:
		return fmt.Errorf("%w: it has begun a new series", errStranded)
	}
	place, err := f.locate(ctx, h, at.Mark)
	if err != nil {
		return err
	}
	f.fetched.Series, f.fetched.At, f.astray = h.Series, place, false
	return f.push(ctx, 0, func() error { return f.data.relocate(h.Series, place) })
}

// locate searches the exporter's own files for the first that goes past a mark, and returns the place before it.
func (f *follower) locate(ctx context.Context, h *head, mark replication.Mark) (export.Place, error) {
	if h.Last.Mark == mark {
		return h.Last, nil
	}
	var found export.Changes
	for low, high := h.First, h.Last.Number+1; low < high; {
		var header export.Changes
		middle := (low + high) / 2
		if _, _, err := f.source.ownFile(ctx, h.signer, h.Series.ChangesName(middle), &header); err != nil {
			return export.Place{}, err
		}
		if header.Through.Mark.Position > mark.Position {
			found, high = header, middle
		} else {
			low = middle + 1
		}
	}
	if found.Through.Number == 0 || !found.Continues(mark) {
		return export.Place{}, fmt.Errorf("%w: it has begun a new series", errStranded)
	}
	return export.Place{Number: found.Through.Number - 1, Mark: mark, Bytes: found.Through.Bytes}, nil
}

// catchUp queues all that the store lacks of a head, and then the head.
func (f *follower) catchUp(ctx context.Context, h *head) error {
	if err := f.fetchRecords(ctx, h); errors.Is(err, errNotFound) && h.Base != nil && h.Base.Number != f.fetched.Base.Number {
		return fmt.Errorf("%w: the base that it began with has expired", errStranded)
	} else if err != nil {
		return err
	}
	if err := f.fetchChanges(ctx, h); err != nil {
		return err
	}
	if f.fetched.At.Mark != h.Last.Mark {
		return f.goAstray()
	}
	return f.push(ctx, 0, func() error { return f.data.confirm(h) })
}

// A changesFile is a file of records or of changes.
type changesFile[Header any] struct {
	header  Header
	changes []index.Change
	size    int
}

func fetchFile[Header any](ctx context.Context, s *source, h *head, name string, limit time.Duration) (file changesFile[Header], err error) {
	var items [][]byte
	if items, file.size, err = s.file(ctx, h.signer, name, limit, &file.header); err == nil {
		file.changes, err = export.ReadChanges(items)
	}
	return file, err
}

func (f *follower) fetchRecords(ctx context.Context, h *head) error {
	type recordsFile = changesFile[export.Records]
	s := &f.fetched
	folder := h.Series.BaseFolder(s.Base.Number)
	return inOrder(ctx, uint64(s.RecordFiles), uint64(s.Base.RecordFiles), func(ctx context.Context, n uint64) (recordsFile, error) {
		return fetchFile[export.Records](ctx, f.source, h, folder.Records(int(n)), basePatience)
	}, func(file recordsFile) error {
		if !file.header.Fits(s.LastRecords, &s.Base) || s.RecordFiles+1 == s.Base.RecordFiles && file.header.ID != s.Base.LastRecords {
			f.source.distrustCaches()
			return fmt.Errorf("%w: %w", errStartOver, errMisfit)
		}
		s.RecordFiles, s.LastRecords = s.RecordFiles+1, file.header.ID
		return f.push(ctx, file.size, func() error { return f.data.addRecords(file.header.ID, file.changes) })
	})
}

func (f *follower) fetchChanges(ctx context.Context, h *head) error {
	return inOrder(ctx, f.fetched.At.Number+1, h.Last.Number+1, func(ctx context.Context, n uint64) (changesFile[export.Changes], error) {
		return fetchFile[export.Changes](ctx, f.source, h, h.Series.ChangesName(n), changesPatience)
	}, func(file changesFile[export.Changes]) error {
		from := f.fetched.At.Mark
		if !file.header.Continues(from) {
			return f.goAstray()
		}
		changes := slices.DeleteFunc(file.changes, func(c index.Change) bool { return c.Position <= from.Position })
		f.fetched.At = file.header.Through
		return f.push(ctx, file.size, func() error { return f.data.addChanges(file.header.Through, changes) })
	})
}

// goAstray has the next head's align look for the store's place.
func (f *follower) goAstray() error {
	f.astray = true
	f.source.distrustCaches()
	return errMisfit
}
