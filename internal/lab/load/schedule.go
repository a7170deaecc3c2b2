package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/synth"
)

// A Schedule is rates that the readers of many machines offer in turn, at the same times.
type Schedule struct {
	// Start, if zero, is a second after the readers are ready.
	Start    time.Time
	Rates    []float64 // of all machines together
	Duration time.Duration
	Mix      synth.MixOptions
}

// A Share is some readers, and their share of the rates.
type Share struct {
	Reader ReaderOptions
	Share  float64
}

// Check says what is wrong with s.
func (s Schedule) Check() error {
	if len(s.Rates) == 0 || !(slices.Min(s.Rates) >= 1 && s.Duration > 0 && s.Duration <= time.Hour) {
		return errors.New("--rate must be at least 1, and --duration positive and at most an hour")
	}
	return nil
}

// At returns when a step begins, or the last ends.
func (s Schedule) At(step int) time.Time { return s.Start.Add(time.Duration(step) * s.Duration) }

// Run checks every answer against the chains of publishers in other processes. It returns
// a result for each share and rate, even with an error, unless the readers did not get ready.
func (s Schedule) Run(ctx context.Context, publishers []string, shares ...Share) (results [][]*Result, faults check.Tally, err error) {
	if err := s.Check(); err != nil {
		return nil, faults, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	follower, err := synth.Follow(ctx, publishers)
	if err != nil {
		return nil, faults, err
	}
	progress := follower.Progress()
	checker := check.New(progress, check.Options{
		Lenient: shares[0].Reader.Protocol == IPNI,
		Refresh: func() error { return follower.Refresh(ctx) },
	})
	s.Mix.Key = LastingHash(progress.World())
	connecting, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	var sources []Source
	for _, share := range shares {
		reader, err := NewReader(share.Reader)
		if err != nil {
			return nil, faults, err
		}
		defer reader.Close()
		if err := reader.Ready(connecting); err != nil {
			return nil, faults, err
		}
		sources = append(sources, Checked(reader, checker, progress, s.Mix, rand.Uint32()))
	}
	if s.Start.IsZero() {
		s.Start = time.Now().Add(time.Second)
	}
	early := time.Until(s.Start)
	if early < 0 {
		return nil, faults, fmt.Errorf("--start passed %v before the readers were ready", -early.Round(time.Second))
	}
	slog.Info("the readers are ready", "early", early.Round(time.Second))

	followed := make(chan error, 1)
	go func() {
		err := follower.Run(ctx)
		stop()
		followed <- err
	}()
	// No run waits for the last lookups of the one before it, so each starts on time.
	var runs sync.WaitGroup
	for i, source := range sources {
		results = append(results, make([]*Result, len(s.Rates)))
		ofShare := results[i]
		offer := func(at time.Time, rate float64, length time.Duration) *Result {
			select {
			case <-time.After(time.Until(at)):
			case <-ctx.Done():
			}
			return Run(ctx, Plan{Rate: rate * shares[i].Share, Duration: length}, source)
		}
		// Until the start, lookups run uncounted. They begin gently, since each first one to a server brings a handshake.
		now, gentle := time.Now(), min(early/3, 4*time.Second)
		runs.Go(func() { offer(now, s.Rates[0]/16, gentle) })
		runs.Go(func() { offer(now.Add(gentle), s.Rates[0]/4, gentle) })
		runs.Go(func() { offer(now.Add(2*gentle), s.Rates[0], min(early-2*gentle, time.Hour)) })
		for step, rate := range s.Rates {
			runs.Go(func() { ofShare[step] = offer(s.At(step), rate, s.Duration) })
		}
	}
	runs.Wait()
	stop()
	return results, checker.Tally(), <-followed
}
