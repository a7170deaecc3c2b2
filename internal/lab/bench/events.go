package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// nearRecent sends a few lookups to what has just changed, so that the event itself is checked.
var nearRecent = synth.MixOptions{Recent: 0.01}

func remove(ctx context.Context, r *rig) (seconds float64, err error) {
	if err := r.startLoaded(ctx, synth.Config{Huge: r.Hashes}); err != nil {
		return 0, err
	}
	without, err := host.DiskSpace(r.index.dirs...)
	if err != nil {
		return 0, err
	}
	huge := r.world.Huge
	if err := r.onAllCores(func() error {
		return errors.Join(r.prepareUnseen(ctx, huge), r.load(ctx, huge), r.settle(ctx, r.calm()))
	}); err != nil {
		return 0, err
	}
	with, err := host.DiskSpace(r.index.dirs...)
	if err != nil {
		return 0, err
	}
	r.report["removed_entries"] = huge.Hashes()
	patience := r.lasting(2*time.Minute, 20*time.Second)
	_, err = r.atHalfRate(ctx, patience+time.Minute, nearRecent, func(ctx context.Context) error {
		before, err := r.read()
		if err != nil {
			return err
		}
		entries := r.chains.Progress().Entries() - huge.Hashes()
		r.chains.Announce(r.world.HugeRemoval)
		if err := errors.Join(r.chains.Wait(ctx, r.world.HugeRemoval), r.checkEverywhere(ctx, huge)); err != nil {
			return err
		}
		seconds = time.Since(before.at).Seconds()

		// The space is back once nine tenths of what the context took are free, allowing for the stream's new entries.
		perEntry, back := float64(with-without)/float64(huge.Hashes()), 0.0
		for back < 0.9 && time.Since(before.at) < patience {
			disk, err := host.DiskSpace(r.index.dirs...)
			if err := errors.Join(err, sleep(ctx, time.Second)); err != nil {
				return err
			}
			back = (float64(before.disk-disk) + perEntry*(float64(r.chains.Progress().Entries())-float64(entries))) / float64(with-without)
		}
		r.note("space_back_share", back)
		r.note("space_watched_seconds", time.Since(before.at).Seconds())
		return nil
	})
	return seconds, err
}

// checkEverywhere looks up hashes of a script at each find URL, and checks the answers.
func (r *rig) checkEverywhere(ctx context.Context, script synth.Script) error {
	const each = 200
	var mu sync.Mutex
	var first error
	var asked sync.WaitGroup
	for _, url := range r.index.find {
		reader, err := r.oneGateway([]string{url})
		if err != nil {
			return err
		}
		for range each {
			entries := script[rand.IntN(len(script))].Entries
			h, began := entries.At(rand.Uint64N(entries.Len())), r.checker.Begin()
			asked.Add(1)
			reader.Find(r.world.Multihash(h), func(answer check.Answer, err error) {
				defer asked.Done()
				if err == nil {
					err = load.Judge(r.checker, began, h, answer)
				}
				mu.Lock()
				defer mu.Unlock()
				first = cmp.Or(first, err)
			})
		}
		asked.Wait()
		reader.Close()
	}
	if errors.Is(first, load.ErrWrong) {
		r.wrong.Add(1)
	}
	return cmp.Or(first, ctx.Err())
}

// replay returns the seconds of the first of its parts. In the second, the chain goes on for as long again.
func replay(ctx context.Context, r *rig) (value float64, err error) {
	r.quickly("shared")
	parts, err := r.chosen("shared", "apart")
	if err != nil {
		return 0, err
	}
	if len(r.Only) == 0 && (len(r.Other.Find) > 0 || len(r.generator) <= ingestCores) {
		parts, r.report["apart"] = parts[:1], fmt.Sprintf("left out: it needs a cluster of its own, and over %d cores besides the servers'", ingestCores)
	}
	length := cmp.Or(r.Ads, sized(r, 100_000, 20_000))
	if err := r.startLoaded(ctx, synth.Config{Replay: len(parts) * length}); err != nil {
		return 0, err
	}
	if r.Rate, err = r.heldRate(ctx); err != nil {
		return 0, err
	}
	for i, part := range parts {
		measure := func() error {
			seconds, err := r.timeReplay(ctx, r.world.Replay[i*length:][:length])
			value = cmp.Or(value, seconds)
			return err
		}
		if part == "shared" {
			err = measure()
		} else if err = r.setIngestionApart(); err == nil {
			err = r.section(part, measure)
		}
		if err != nil {
			return 0, err
		}
	}
	return value, nil
}

// timeReplay kills every worker, so that the chain's own is among them, and starts them again at once.
// Another index is left running.
func (r *rig) timeReplay(ctx context.Context, chain synth.Script) (seconds float64, err error) {
	if err := r.prepareUnseen(ctx, chain); err != nil {
		return 0, err
	}
	r.report["advertisements"] = len(chain)
	_, err = r.atHalfRate(ctx, 30*time.Minute, nearRecent, func(ctx context.Context) error {
		began := time.Now()
		r.chains.Announce(chain)
		if err := r.chains.Wait(ctx, chain[:1]); err != nil {
			return err
		}
		r.note("first_acknowledged_after_seconds", time.Since(began).Seconds())
		if r.index.cluster != nil {
			if err := r.chains.Wait(ctx, chain[:len(chain)/2]); err != nil {
				return err
			}
			r.note("killed_after_seconds", time.Since(began).Seconds())
			r.report["acknowledged_when_killed"] = int(r.chains.Progress().Floor(chain[0].Provider, r.checker.Begin())/2) - chain[0].Seq
			if err := restart(ctx, r.index.cluster.Role(auth.Ingest), (*local.Process).Kill); err != nil {
				return err
			}
		}
		err := r.chains.Wait(ctx, chain)
		seconds = time.Since(began).Seconds()
		return err
	})
	if err != nil {
		return 0, err
	}
	r.note("seconds", seconds)
	r.note("advertisements_per_second", float64(len(chain))/seconds)
	return seconds, r.checkEverywhere(ctx, chain)
}

// farChain times a chain from its announce until all of it is acknowledged.
func farChain(ctx context.Context, r *rig) (float64, error) {
	if err := r.startLoaded(ctx, synth.Config{Far: cmp.Or(r.Ads, sized(r, 5000, 1000))}); err != nil {
		return 0, err
	}
	chain := r.world.Far
	if err := r.prepareUnseen(ctx, chain); err != nil {
		return 0, err
	}
	var took time.Duration
	walk := time.Duration(len(chain)) * synth.FarRoundTrip
	_, err := r.atHalfRate(ctx, 10*walk+time.Minute, nearRecent, func(ctx context.Context) error {
		began := time.Now()
		r.chains.Announce(chain)
		err := r.chains.Wait(ctx, chain)
		took = time.Since(began)
		return err
	})
	if err != nil {
		return 0, err
	}
	r.report["advertisements"] = len(chain)
	r.note("seconds", took.Seconds())
	return float64(took) / float64(walk), r.checkEverywhere(ctx, chain)
}

// restart ends processes, starts them again and waits until they are ready.
func restart(ctx context.Context, processes []*local.Process, end func(*local.Process)) error {
	each(processes, end)
	return revive(ctx, processes)
}

// each does something to processes at once.
func each(processes []*local.Process, do func(*local.Process)) {
	var doing sync.WaitGroup
	for _, p := range processes {
		doing.Go(func() { do(p) })
	}
	doing.Wait()
}

// revive starts processes that have ended, and waits until they are ready.
func revive(ctx context.Context, processes []*local.Process) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, p.Start())
	}
	for _, p := range processes {
		errs = append(errs, p.WaitReady(ctx))
	}
	return errors.Join(errs...)
}

// startOwn is startLoaded for the benchmarks that end processes.
func (r *rig) startOwn(ctx context.Context, c synth.Config) error {
	if len(r.Other.Find) > 0 {
		return errors.New("this benchmark ends processes, so it runs only on a cluster of its own")
	}
	return r.startLoaded(ctx, c)
}

func startUp(ctx context.Context, r *rig) (float64, error) {
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	// A stretch of the stream leaves a log to replay, as a real crash would.
	if _, err := r.run(ctx, load.Plan{Rate: 1000, Duration: r.length()}, nearRecent, nil); err != nil {
		return 0, err
	}
	began := time.Now()
	if err := r.watched(ctx, func(ctx context.Context) error {
		return restart(ctx, r.index.cluster.Processes, (*local.Process).Kill)
	}); err != nil {
		return 0, err
	}
	return time.Since(began).Seconds(), r.checkEverywhere(ctx, r.world.Base[:1])
}

func catchUp(ctx context.Context, r *rig) (seconds float64, err error) {
	if err := r.startOwn(ctx, synth.Config{}); err != nil {
		return 0, err
	}
	node := r.index.cluster.Role(auth.Node)[0]
	lost, err := host.DiskSpace(node.Dir)
	if err != nil {
		return 0, err
	}
	_, err = r.atHalfRate(ctx, 30*time.Minute, nearRecent, func(ctx context.Context) error {
		node.Kill()
		if err := os.RemoveAll(node.Dir); err != nil {
			return err
		}
		began := time.Now()
		if err := node.Start(); err != nil {
			return err
		}
		err := node.WaitReady(ctx)
		seconds = time.Since(began).Seconds()
		return err
	})
	if err != nil {
		return 0, err
	}
	r.note("mib_per_second", float64(lost>>20)/seconds)
	return seconds, r.sample(ctx)
}
