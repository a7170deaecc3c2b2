package synth

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// uploadWindow is how many advertisements LoadUploads releases at once, over all chains. It keeps twice that unacknowledged.
	uploadWindow = 1 << 15
	// uploadTick is how often the head of a chain moves in PlayUploads.
	uploadTick = 10 * time.Millisecond
)

// LoadUploads releases the first advertisements of some uploaders' chains as fast as the index takes them,
// and waits until this part's are acknowledged. Its memory does not grow with their number.
func (s *Publishers) LoadUploads(ctx context.Context, uploaders []*Provider, each int) error {
	piece := max(uploadWindow/len(uploaders), 1)
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range uploaders {
		if !s.options.Part.has(p) {
			continue
		}
		group.Go(func() error {
			var before Script
			for released := s.releasedOf(p); released < each; {
				released = min(released+piece, each)
				last := p.Ad(released - 1)
				if err := s.build(ctx, last); err != nil {
					return err
				}
				s.release(last)
				if err := s.Wait(ctx, before); err != nil {
					return err
				}
				before = Script{last}
			}
			return s.Wait(ctx, before)
		})
	}
	return group.Wait()
}

// PlayUploads releases the rest of an uploader's chain at rate advertisements a second, whether or not
// the index keeps up. It returns when all is released or ctx ends, with the most that it was ever late.
func (s *Publishers) PlayUploads(ctx context.Context, p *Provider, rate float64) (late time.Duration, err error) {
	start, first, step := time.Now(), s.releasedOf(p), max(int(rate*uploadTick.Seconds()), 1)
	for released := first; released < p.Len(); {
		released = min(released+step, p.Len())
		last, due := p.Ad(released-1), start.Add(time.Duration(float64(released-first)/rate*float64(time.Second)))
		s.CID(last)
		if err := sleep(ctx, time.Until(due)); err != nil {
			return late, err
		}
		s.release(last)
		late = max(late, time.Since(due))
	}
	return late, nil
}
