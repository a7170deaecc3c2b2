package synth

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// ackGrace is how long past its share of the stream an advertisement is not yet overdue.
// It is released whole at the start of that share, which is up to 12.5 s long.
const ackGrace = 2 * time.Second

// loadWindow is how many providers Load keeps waiting at once: enough to keep every
// worker busy, and few enough that polling their status costs the index little.
const loadWindow = 32

// Stats count what one process's publishers have done.
type Stats struct {
	// Offered and Acknowledged count hashes, repeats included.
	Offered, Acknowledged uint64
	// Acks lists the acknowledged advertisements, in the order that they were noticed. Of an uploader's it has only those that are timed.
	Acks []Ack
	// FailedAnnounces counts the requests that were refused, or not answered in time.
	FailedAnnounces int
}

// An Ack is the acknowledgement of one advertisement.
type Ack struct {
	Provider *Provider
	// Announced is when the first announce was due. Polling adds up to 5 ms or a
	// twentieth to Delay, whichever is more, and for an uploader up to uploaderPoll.
	Announced time.Time
	Delay     time.Duration
}

// Delay returns a quantile of the times from announce to acknowledgement, or 0.
func (s Stats) Delay(quantile float64) time.Duration {
	if len(s.Acks) == 0 {
		return 0
	}
	delays := make([]time.Duration, len(s.Acks))
	for i, ack := range s.Acks {
		delays[i] = ack.Delay
	}
	slices.Sort(delays)
	return delays[min(int(quantile*float64(len(delays))), len(delays)-1)]
}

// Since returns what happened after earlier was taken.
func (s Stats) Since(earlier Stats) Stats {
	return Stats{s.Offered - earlier.Offered, s.Acknowledged - earlier.Acknowledged, s.Acks[len(earlier.Acks):], s.FailedAnnounces - earlier.FailedAnnounces}
}

// Of returns only the Acks of some providers.
func (s Stats) Of(providers ...*Provider) (of Stats) {
	wanted := map[*Provider]bool{}
	for _, p := range providers {
		wanted[p] = true
	}
	for _, ack := range s.Acks {
		if wanted[ack.Provider] {
			of.Acks = append(of.Acks, ack)
		}
	}
	return of
}

// Stats returns the counts since Start. The caller must not change Acks.
func (s *Publishers) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stats
}

// Overdue returns how many hashes of the standard providers wait for their acknowledgement
// although a stream of that rate has given them their share of its time.
func (s *Publishers) Overdue(rate float64) (hashes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.publishers[:s.progress.world.Config.Providers] {
		if p == nil {
			continue
		}
		for _, t := range p.pending {
			if (time.Since(t.released) - ackGrace).Seconds() > float64(t.hashes)/rate {
				hashes += t.hashes
			}
		}
	}
	return hashes
}

// Waiting returns an Ack for each timed advertisement of some providers that is not acknowledged, as if that happened now.
func (s *Publishers) Waiting(providers ...*Provider) (waiting []Ack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range providers {
		for _, t := range s.publishers[p.Number].pending {
			waiting = append(waiting, Ack{p, t.released, time.Since(t.released)})
		}
	}
	return waiting
}

// Acknowledged returns how many of a provider's advertisements are known to be.
func (s *Publishers) Acknowledged(p *Provider) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.publishers[p.Number].acknowledged
}

// Served returns how many advertisements and entry chunks have been fetched from a provider, repeats included.
func (s *Publishers) Served(p *Provider) (advertisements, chunks int64) {
	c := s.publishers[p.Number].chain
	return c.adsServed.Load(), c.chunksServed.Load()
}

// Released returns the advertisements of script that have been released.
func (s *Publishers) Released(script Script) Script {
	return slices.DeleteFunc(slices.Clone(script), func(ad *Ad) bool { return !s.released(ad) })
}

func (s *Publishers) released(ad *Ad) bool { return s.progress.Ceiling(ad.Provider) >= ad.Done() }

func (s *Publishers) releasedOf(p *Provider) int { return int(s.progress.Ceiling(p) / 2) }

// unreleased returns what this part has yet to release of script.
func (s *Publishers) unreleased(script Script) Script {
	return slices.DeleteFunc(slices.Clone(script), func(ad *Ad) bool {
		return !s.options.Part.has(ad.Provider) || s.released(ad)
	})
}

// lasts returns each provider's last advertisement in script, within this part.
func (s *Publishers) lasts(script Script) (lasts Script) {
	seen := map[*Provider]bool{}
	for _, ad := range slices.Backward(script) {
		if s.options.Part.has(ad.Provider) && !seen[ad.Provider] {
			seen[ad.Provider] = true
			lasts = append(lasts, ad)
		}
	}
	return lasts
}

// Prepare signs and hashes script's blocks now, on all cores, so that playing it
// only has to serve them. It returns early if ctx ends.
func (s *Publishers) Prepare(ctx context.Context, script Script) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, last := range s.lasts(script) {
		group.Go(func() error { return s.build(ctx, last) })
	}
	return group.Wait()
}

// build makes the blocks of a chain up to last.
func (s *Publishers) build(ctx context.Context, last *Ad) error {
	p := s.publishers[last.Provider.Number]
	for _, seq := p.kept(); seq <= last.Seq && ctx.Err() == nil; seq++ {
		p.cid(seq)
	}
	return context.Cause(ctx)
}

// Announce releases all of script at once, with one announce for each provider.
// It does not wait for the index.
func (s *Publishers) Announce(script Script) {
	for _, ad := range s.lasts(script) {
		s.release(ad)
	}
}

// Load releases script as fast as the index takes it, and waits until it is acknowledged.
func (s *Publishers) Load(ctx context.Context, script Script) error {
	// Longest chain first, since each is ingested in order and would otherwise finish alone.
	lasts, sizes := s.lasts(script), map[*Provider]int{}
	for _, ad := range s.unreleased(script) {
		sizes[ad.Provider] += int(ad.Entries.Len())
	}
	slices.SortStableFunc(lasts, func(a, b *Ad) int { return sizes[b.Provider] - sizes[a.Provider] })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadWindow)
	for _, last := range lasts {
		group.Go(func() error { return s.loadChain(ctx, last) })
	}
	return group.Wait()
}

// loadChain releases a chain up to last, in pieces so that building overlaps ingestion.
func (s *Publishers) loadChain(ctx context.Context, last *Ad) error {
	var piece uint64
	first, _ := s.publishers[last.Provider.Number].kept()
	for _, ad := range last.Provider.Chain[min(first, last.Seq+1) : last.Seq+1] {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		piece += ad.Entries.Len()
		if piece >= largestAd || ad == last {
			s.release(ad)
			piece = 0
		}
	}
	return s.Wait(ctx, Script{last})
}

// Play releases the rest of script at rate hashes a second over all parts, whether
// or not the index keeps up. It returns when all is released or ctx ends.
func (s *Publishers) Play(ctx context.Context, script Script, rate float64) error {
	rest := s.unreleased(script)
	if len(rest) == 0 {
		return nil
	}
	start, sent := time.Now(), uint64(0)
	for _, ad := range script[slices.Index(script, rest[0]):] {
		if s.options.Part.has(ad.Provider) {
			s.CID(ad)
			if err := sleep(ctx, time.Until(start.Add(time.Duration(float64(sent)/rate*float64(time.Second))))); err != nil {
				return err
			}
			s.release(ad)
		}
		sent += ad.Entries.Len()
	}
	return nil
}

// Wait returns when this part's share of script is acknowledged.
func (s *Publishers) Wait(ctx context.Context, script Script) error {
	for lasts := s.lasts(script); len(lasts) > 0; {
		s.mu.Lock()
		lasts = slices.DeleteFunc(lasts, func(ad *Ad) bool { return s.publishers[ad.Provider.Number].acknowledged > ad.Seq })
		changed, lastErr := s.changed, s.lastErr
		s.mu.Unlock()
		if len(lasts) == 0 {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%d chains are not acknowledged, such as %s up to %s (last failed request: %v): %w",
				len(lasts), lasts[0].Provider.ID, s.CID(lasts[0]), lastErr, context.Cause(ctx)) //nolint:errorlint // lastErr may be nil
		}
	}
	return nil
}

// release makes ad its chain's head, unless a later one is, and has it announced.
func (s *Publishers) release(ad *Ad) {
	p := s.publishers[ad.Provider.Number]
	if s.released(ad) {
		return
	}
	s.CID(ad)
	if s.options.Witness != nil {
		s.options.Witness.Released(ad)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress.RaiseCeiling(ad.Provider, ad.Done())
	var hashes uint64
	for now, seq := time.Now(), p.released(); seq <= ad.Seq; seq++ {
		hashes += ad.Provider.hashesAt(seq)
		if ad.Provider.uploader == nil || seq == ad.Seq || (seq+1)%timedEvery == 0 {
			p.pending = append(p.pending, timed{seq, hashes, now})
			s.stats.Offered, hashes = s.stats.Offered+hashes, 0
		}
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// acknowledge records that the first n advertisements of p are acknowledged.
func (s *Publishers) acknowledge(p *publisher, n int) {
	s.progress.RaiseFloor(p.provider, Stage(2*n))
	if s.options.Witness != nil {
		s.options.Witness.Acknowledged(p.provider.Ad(n - 1))
	}
	if p.provider.uploader != nil {
		p.forgetBefore(n - timedEvery) // the rest is for requests that are on their way
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for p.acknowledged = n; len(p.pending) > 0 && p.pending[0].seq < n; p.pending = p.pending[1:] {
		t := p.pending[0]
		s.stats.Acknowledged += t.hashes
		s.stats.Acks = append(s.stats.Acks, Ack{p.provider, t.released, time.Since(t.released)})
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
