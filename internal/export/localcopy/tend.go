package localcopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

const (
	tendPoll = time.Second
	// idleAfter is how long without a change the store counts as idle.
	idleAfter = 15 * time.Second
	// The scrub alone finds the damage that lookups meet. It passes over the store in scrubPeriod, and at no less than minScrubRate bytes a second.
	scrubPeriod  = 24 * time.Hour
	minScrubRate = 4 << 20
	scrubRest    = 5 * time.Second
)

// tend merges, caches and scrubs the store, and gives up what is damaged. The pace of each depends only on the store.
func (c *Copy) tend(ctx context.Context, d *data) error {
	tasks, ctx := errgroup.WithContext(ctx)
	suspects := make(chan error, 1)
	repeat := func(step func() (rest time.Duration, err error)) {
		tasks.Go(func() error {
			for rest := time.Duration(0); pause(ctx, rest); {
				var err error
				if rest, err = step(); errors.As(err, new(*store.CorruptError)) {
					select {
					case suspects <- err:
					case <-ctx.Done():
					}
				}
			}
			return nil
		})
	}
	repeat(c.merger(ctx, d))
	repeat(func() (time.Duration, error) {
		began := time.Now()
		// Lookups decide what the cache reads, so the damage that it meets must have no effect.
		if more, err := d.store.Cache(); !more || err != nil {
			return tendPoll, nil //nolint:nilerr // see above
		}
		return time.Since(began), nil
	})
	repeat(func() (time.Duration, error) {
		size, err := d.store.Scrub()
		if size == 0 && err == nil {
			return scrubRest, nil
		}
		rate := max(minScrubRate, float64(d.store.Stats().DiskBytes)/scrubPeriod.Seconds())
		return max(time.Duration(float64(size)/rate*float64(time.Second)), time.Millisecond), err
	})
	tasks.Go(func() error { return c.judge(ctx, d, suspects) })
	return tasks.Wait()
}

// merger returns one step of merging. Its rests are those of a node that has lookups.
func (c *Copy) merger(ctx context.Context, d *data) func() (time.Duration, error) {
	position, changedAt := d.state().At.Mark.Position, time.Now()
	return func() (time.Duration, error) {
		began, pressure, s := time.Now(), d.store.Pressure(), d.state()
		if s.At.Mark.Position != position {
			position, changedAt = s.At.Mark.Position, began
		}
		idle := began.Sub(changedAt) >= idleAfter && len(s.Followed) == 0
		more, err := d.store.Maintain(idle)
		c.troubles.Note(ctx, merging, err)
		if diskio.Classify(err) == diskio.NoRoom {
			more, err = d.store.Reclaim()
		}
		switch took := time.Since(began); {
		case err == nil && pressure.Wait:
			return 0, nil
		case err != nil || !more:
			return tendPoll, err
		case pressure.Merge:
			return took, nil
		default:
			return pace.MaxRestFactor * took, nil
		}
	}
}

// judge reads suspect files again, as a node does. It drops the slots that are lost, and returns errStartOver if records are, or too many slots.
func (c *Copy) judge(ctx context.Context, d *data, suspects <-chan error) error {
	damage := health.NewDamage(c.Log, c.damaged)
	for ctx.Err() == nil {
		select {
		case err := <-suspects:
			damage.Note(err, c.Now())
		case <-time.After(tendPoll):
		case <-ctx.Done():
		}
		if suspect := damage.BeginRecheck(c.Now()); suspect != nil {
			damage.EndRecheck(suspect, d.store.Recheck(suspect.File), c.Now())
		}
		if err := damage.Fatal(); err != nil {
			return fmt.Errorf("%w: %w", errStartOver, err)
		}
		if lost := damage.Lost(); tooMuchToRepair(lost, d.state().newestBase(c.head.Load())) {
			return fmt.Errorf("%w: %d slots are damaged", errStartOver, lost.Len())
		} else if len(lost) > 0 {
			err := d.drop(lost)
			if c.troubles.Note(ctx, dropping, err); err == nil {
				c.Log.Warn("dropped damaged slots, to fetch them again", "slots", lost.Len())
				damage.Forget(lost)
			}
		}
	}
	return nil
}
