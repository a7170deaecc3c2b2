package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// probeRate is the advertisements a second by which a copy's lag is timed. They are uploads, so they add little to the stream.
	probeRate = 10
	probePoll = 10 * time.Millisecond
)

// timeLag plays an uploader's chain, and returns for each upload how much later the copy showed it than the index did.
func (r *rig) timeLag(ctx context.Context, p *synth.Provider, copied load.Reader, lagging *check.Lagging) (lags synth.Stats, _ error) {
	direct, err := r.oneGateway(r.index.find)
	if err != nil {
		return lags, err
	}
	defer direct.Close()
	var atIndex, atCopy []time.Time
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { _, err := r.chains.PlayUploads(ctx, p, probeRate); return err })
	group.Go(func() (err error) {
		atIndex, err = r.watchUploads(ctx, p, direct, check.New(r.chains.Progress(), check.Options{}))
		return err
	})
	group.Go(func() (err error) {
		atCopy, err = r.watchUploads(ctx, p, copied, lagging.Checker)
		return err
	})
	if err := group.Wait(); err != nil {
		return lags, err
	}
	for i := range atIndex {
		lags.Acks = append(lags.Acks, synth.Ack{Delay: atCopy[i].Sub(atIndex[i])})
	}
	return lags, nil
}

// watchUploads returns when a reader first found each upload that is never removed. They show in order, so it asks for one at a time.
func (r *rig) watchUploads(ctx context.Context, p *synth.Provider, reader load.Reader, checker *check.Checker) (seen []time.Time, _ error) {
	for seq := range p.Len() {
		ad := p.Ad(seq)
		if len(ad.New) == 0 || ad.Removal != nil {
			continue
		}
		for h, deadline := ad.New.At(0), time.Now().Add(stalled); ; {
			found, ended, began := false, make(chan error, 1), checker.Begin()
			reader.Find(r.world.Multihash(h), func(answer check.Answer, err error) {
				if found = len(answer.Records) > 0; err == nil {
					err = load.Judge(checker, began, h, answer)
				}
				ended <- err
			})
			if err := <-ended; errors.Is(err, load.ErrWrong) {
				r.wrong.Add(1)
				return nil, err
			} else if err == nil && found {
				break
			} else if time.Now().After(deadline) {
				return nil, errors.Join(fmt.Errorf("upload %d has not shown within %v", seq, stalled), err)
			} else if err := sleep(ctx, probePoll); err != nil {
				return nil, err
			}
		}
		seen = append(seen, time.Now())
	}
	return seen, nil
}
