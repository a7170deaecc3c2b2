package localcopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// Heads are asked for at whole multiples of headPeriod. So when a request leaves does not show how long the last one's work took.
	headPeriod = time.Second
	// queueBytes and queueFiles bound what is fetched and not yet stored. Within them, fetching never waits for the store, which lookups can slow.
	queueBytes, queueFiles = 64 << 20, 4096
	// otherSeriesWait is how long only another series must be on offer before the store is given up. A balancer may have an exporter that has yet to change over.
	otherSeriesWait = 10 * time.Second
)

// A follower brings the store's records and changes up to each head. One goroutine fetches, and another applies.
type follower struct {
	*Copy
	data  *data
	queue chan job
	room  *semaphore.Weighted

	// The rest belongs to the goroutine that fetches. fetched is the store's state once the queue has been applied.
	fetched state
	// starting is set until the process has had a head of its own index.
	starting bool
	// otherSince is when heads of another series began, or 0.
	otherSince time.Duration
}

// A job is a write to the store, of about so many bytes.
type job struct {
	size  int64
	write func() error
}

func newFollower(c *Copy, d *data, starting bool) *follower {
	return &follower{Copy: c, data: d, queue: make(chan job, queueFiles), room: semaphore.NewWeighted(queueBytes), fetched: *d.state(), starting: starting}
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
		if f.troubles.Note(ctx, flushing, err); err != nil || f.data.store.Pressure().Wait {
			if pause(ctx, retryPause/10); full || err == nil {
				continue
			}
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

// fetch returns when ctx ends, or with the reason why the store cannot follow.
func (f *follower) fetch(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil; pause(ctx, headPeriod-time.Since(began)%headPeriod) {
		h, err := f.source.head(ctx)
		if err == nil {
			err = f.check(h)
		}
		if err == nil {
			f.head.Store(h)
			err = f.catchUp(ctx, h)
		}
		if errors.Is(err, errStartOver) || f.starting && errors.Is(err, errOtherIndex) {
			return err
		}
		f.troubles.Note(ctx, following, err)
	}
	return nil
}

// check returns nil if the store can be brought up to a head.
func (f *follower) check(h *head) error {
	at := f.fetched.At
	if err := checkIndex(f.fetched.Series.Index(), h); err != nil {
		return err
	}
	if f.starting = false; h.Series != f.fetched.Series {
		if f.otherSince == 0 {
			f.otherSince = h.askedAt
		}
		if h.askedAt-f.otherSince >= otherSeriesWait && h.Base != nil {
			return fmt.Errorf("%w: the exporter has begun a new series", errStartOver)
		}
		f.source.client.CloseIdleConnections() // so that a balancer chooses again
		return errors.New("the exporter has another series")
	}
	switch f.otherSince = 0; {
	case at.Number+1 < h.First:
		return fmt.Errorf("%w: the changes that it lacks have expired", errStartOver)
	case h.Last.Number < at.Number || h.Last.Number == at.Number && h.Last.Mark != at.Mark:
		return fmt.Errorf("%w: the export has lost changes that it has", errStartOver)
	}
	return nil
}

// catchUp queues all that the store lacks of a head, and then the head.
func (f *follower) catchUp(ctx context.Context, h *head) error {
	if err := f.fetchRecords(ctx, h); errors.Is(err, errNotFound) && h.Base != nil && h.Base.Number != f.fetched.Base.Number {
		return fmt.Errorf("%w: the one that it began with has expired", errStartOver)
	} else if err != nil {
		return err
	}
	if err := f.fetchChanges(ctx, h); err != nil {
		return err
	}
	if f.fetched.At.Mark != h.Last.Mark {
		return errors.New("the files of changes do not lead to the exporter's head")
	}
	return f.push(ctx, 0, func() error {
		err := f.data.confirm(h)
		if err == nil {
			f.caughtUpAt.Store(int64(h.askedAt))
		}
		return err
	})
}

// A changesFile is a file of records or of changes.
type changesFile struct {
	header  export.Changes
	changes []index.Change
	size    int
}

func (f *follower) fetchFile(ctx context.Context, h *head, name string) (file changesFile, err error) {
	var items [][]byte
	if items, file.size, err = f.source.file(ctx, h.signer, name, &file.header); err == nil {
		file.changes, err = export.ReadChanges(items)
	}
	return file, err
}

func (f *follower) fetchRecords(ctx context.Context, h *head) error {
	folder := h.Series.BaseFolder(f.fetched.Base.Number)
	return inOrder(ctx, uint64(f.fetched.RecordFiles), uint64(f.fetched.Base.RecordFiles), func(ctx context.Context, n uint64) (changesFile, error) {
		return f.fetchFile(ctx, h, folder.Records(int(n)))
	}, func(file changesFile) error {
		f.fetched.RecordFiles++
		return f.push(ctx, file.size, func() error { return f.data.addRecords(file.changes) })
	})
}

func (f *follower) fetchChanges(ctx context.Context, h *head) error {
	return inOrder(ctx, f.fetched.At.Number+1, h.Last.Number+1, func(ctx context.Context, n uint64) (changesFile, error) {
		return f.fetchFile(ctx, h, h.Series.ChangesName(n))
	}, func(file changesFile) error {
		// A name has had two signed files only if the exporter's store was rolled back, and the copy may have had either.
		if file.header.After != f.fetched.At.Mark {
			return fmt.Errorf("%w: the export's changes do not follow its own", errStartOver)
		}
		f.fetched.At = file.header.Through
		return f.push(ctx, file.size, func() error { return f.data.addChanges(&file.header, file.changes) })
	})
}
