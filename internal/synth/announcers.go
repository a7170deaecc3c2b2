package synth

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// An announcer is an uploader that announces each advertisement on its own, as soon as its last announce has been answered.
// Thousands that each polled their status would be most of the index's work, so they ask in groups, and only some ask often.
const (
	// announcersPerHost share an address, since the lab may open only 20,000 files.
	announcersPerHost = 20
	// One announcer in timedOneIn is timed: it asks every timedPoll, and the others every untimedPoll.
	timedOneIn             = 16
	timedPoll, untimedPoll = 100 * time.Millisecond, 4 * time.Second
	// Each asks after at most so many of its pending advertisements, evenly spread.
	timedProbes, untimedProbes = 8, 2
	// statusBatch is the most advertisements that IPNI lets one request ask after.
	statusBatch = 128
	// players is how many goroutines sign and release advertisements in PlayAnnouncers.
	players = 16
)

// Timed returns those of some announcers whose acknowledgements are noticed within 0.1 s. The others' take up to 4 s.
func Timed(announcers []*Provider) []*Provider {
	return slices.DeleteFunc(slices.Clone(announcers), func(p *Provider) bool { return !p.timed })
}

// PlayAnnouncers releases rate advertisements a second for some time, each on a random one of some chains, whether or not the
// index keeps up. It returns how many it has released, which is fewer if chains have ended, and the most that it was ever late.
func (s *Publishers) PlayAnnouncers(ctx context.Context, chains []*Provider, rate float64, length time.Duration) (released int, late time.Duration, err error) {
	n, start := min(players, len(chains)), time.Now()
	counts, lates := make([]int, n), make([]time.Duration, n)
	var playing errgroup.Group
	for player := range n {
		own := chains[player*len(chains)/n : (player+1)*len(chains)/n]
		rng := rand.New(rand.NewPCG(s.progress.world.derive("announcers"), uint64(player)))
		playing.Go(func() error {
			for i := player; float64(i) < rate*length.Seconds(); i += n {
				p, due := own[rng.IntN(len(own))], start.Add(time.Duration(float64(i)/rate*float64(time.Second)))
				if err := sleep(ctx, time.Until(due)); err != nil {
					return err
				}
				if seq := s.releasedOf(p); seq < p.Len() {
					s.release(p.Ad(seq))
					counts[player]++
				}
				lates[player] = max(lates[player], time.Since(due))
			}
			return nil
		})
	}
	err = playing.Wait()
	for _, count := range counts {
		released += count
	}
	return released, slices.Max(lates), err
}

// keepAnnouncing announces each new head of p until it is accepted.
func (s *Publishers) keepAnnouncing(ctx context.Context, p *publisher) {
	for announced := -1; ctx.Err() == nil; {
		switch newest := s.releasedOf(p.provider) - 1; {
		case newest == announced:
			select {
			case <-p.wake:
			case <-ctx.Done():
			}
		case s.announce(ctx, p, newest) == nil:
			announced = newest
		default:
			_ = sleep(ctx, time.Second) // as Retry-After asks; the loop notices the end
		}
	}
}

// watchAnnouncers starts the groups that poll for the announcers' acknowledgements.
func (s *Publishers) watchAnnouncers(ctx context.Context) {
	watch := func(timed bool, period time.Duration, probes int) {
		chains := slices.DeleteFunc(slices.Clone(s.publishers), func(p *publisher) bool {
			return p == nil || !p.provider.announcer || p.provider.timed != timed
		})
		for group := range slices.Chunk(chains, statusBatch/probes) {
			s.running.Go(func() {
				via := group[0].provider.Number / statusBatch
				for pause := rand.N(period); sleep(ctx, pause) == nil; pause = period {
					s.pollGroup(ctx, group, probes, &via)
				}
			})
		}
	}
	watch(true, timedPoll, timedProbes)
	watch(false, untimedPoll, untimedProbes)
}

// pollGroup asks after some pending advertisements of each of group in one request, and records those that are acknowledged.
func (s *Publishers) pollGroup(ctx context.Context, group []*publisher, probes int, via *int) {
	type probe struct {
		of  *publisher
		seq int
	}
	var asked []probe
	s.mu.Lock()
	for _, p := range group {
		for i, n := 0, min(probes, len(p.pending)); i < n; i++ {
			asked = append(asked, probe{p, p.pending[(i+1)*len(p.pending)/n-1].seq})
		}
	}
	s.mu.Unlock()
	if len(asked) == 0 {
		return
	}
	var request struct{ Ads []string }
	for _, a := range asked {
		request.Ads = append(request.Ads, a.of.cid(a.seq).String())
	}
	var reply struct{ Statuses []struct{ Indexed bool } }
	err := s.ask(ctx, group[0].client, s.options.Status, via, http.MethodPost, "/sync/status/ad", must(json.Marshal(request)), &reply)
	if err != nil || len(reply.Statuses) != len(asked) {
		return
	}
	for i, a := range asked {
		if reply.Statuses[i].Indexed {
			s.acknowledge(a.of, a.seq+1)
		}
	}
}
