package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

// providersReset is how many providers a scenario resets: those with the most advertisements in the stream.
const providersReset = 4

// resets read providers' content again while their chains go on. The checker makes no
// allowance for them, so an acknowledged hash that is missing at any moment is a wrong answer.
var resets = []Scenario{
	{Name: "reset", About: "have the busiest providers' entries sent again", Seamless: true, run: func(t *trial) {
		t.readAgain(t.refill, func() {})
	}},
	{Name: "reset-forget", About: "rebuild the busiest providers from their chains", Seamless: true, run: func(t *trial) {
		t.readAgain(t.rebuild, func() {})
	}},
	{Name: "reset-cancel", About: "begin to rebuild the busiest providers, and cancel that", Seamless: true, run: func(t *trial) {
		t.readAgain(t.cancelRebuild, func() {})
	}},
	{Name: "reset-flap", About: "reset and rebuild the busiest providers while processes fail at random", run: func(t *trial) {
		t.readAgain(func(provider string) {
			t.refill(provider)
			t.rebuild(provider)
		}, func() {
			flap(t)
			t.network.cut(nil)
		})
	}},
	{Name: "reset-move", About: "rebuild the busiest providers while shards move and a node loses its disk", run: func(t *trial) {
		t.readAgain(t.rebuild, func() {
			p := aNode.choose(t)
			t.move(p)
			wipe(t, p)
			t.restart(p)
			t.await("the move is over", t.settled)
		})
	}},
	{Name: "reindex", About: "restore a backup of the catalog on empty disks, and fetch all entries again", run: reindex},
}

// readAgain gives a command for each of the busiest providers, over and over until pastLease has
// gone by and harm has returned. Meanwhile one more reader looks up those providers' hashes.
func (t *trial) readAgain(command func(provider string), harm func()) {
	providers := t.busiestProviders()
	ordering, stopCommands := context.WithCancel(t.ctx)
	reading, stopReading := context.WithCancel(t.ctx)
	var operators, reader sync.WaitGroup
	reader.Go(func() { t.keepAuditing(reading, providers) })
	var unfinished atomic.Int32
	for _, p := range providers {
		unfinished.Add(1)
		operators.Go(func() {
			defer unfinished.Add(-1)
			for ordering.Err() == nil {
				began := time.Now()
				command(p.ID.String())
				t.note("after %.2f s: the order for provider %d is carried out", seconds(time.Since(began)), p.Number)
			}
		})
	}
	t.hold(pastLease)
	harm()
	stopCommands()
	t.await("the orders are carried out", func(context.Context) error {
		if n := unfinished.Load(); n > 0 {
			return fmt.Errorf("%d are not", n)
		}
		return nil
	})
	operators.Wait()
	stopReading()
	reader.Wait()
	for p := range t.through {
		t.sweep(p, t.sampleOf(providers, t.rng))
	}
}

func (t *trial) busiestProviders() []*synth.Provider {
	ads := map[*synth.Provider]int{}
	for _, ad := range t.world.Stream {
		ads[ad.Provider]++
	}
	providers := slices.SortedStableFunc(slices.Values(t.world.Providers), func(a, b *synth.Provider) int { return cmp.Compare(ads[b], ads[a]) })
	return providers[:providersReset]
}

// sampleOf returns hashes that show any lost advertisement of the providers.
func (t *trial) sampleOf(providers []*synth.Provider, rng *rand.Rand) []synth.Hash {
	released := slices.Concat(t.world.Base, t.publishers.Released(t.world.Stream))
	return slices.DeleteFunc(released, func(ad *synth.Ad) bool { return !slices.Contains(providers, ad.Provider) }).Sample(rng)
}

// keepAuditing looks up the providers' hashes until ctx ends. A wrong answer fails the trial, and a refusal does not.
func (t *trial) keepAuditing(ctx context.Context, providers []*synth.Provider) {
	rng, answered := rand.New(rand.NewPCG(t.Seed, 1)), int64(0)
	for ctx.Err() == nil {
		hashes := t.sampleOf(providers, rng)
		rng.Shuffle(len(hashes), func(i, j int) { hashes[i], hashes[j] = hashes[j], hashes[i] })
		n, _ := load.Audit(ctx, hashes[:min(len(hashes), probeSize)], t.strict(t.anyNode))
		answered += n
		t.hold(50 * time.Millisecond)
	}
	t.note("%d lookups of those providers' hashes were answered rightly", answered)
}

// refill gives a plain reset, and waits until all entries have been sent again.
func (t *trial) refill(provider string) {
	t.persist(func(ctx context.Context) error {
		_, err := t.command(ctx, "provider", "reset", provider)
		return err
	})
	t.awaitEnd(provider, "To be sent again")
}

// rebuild gives `reset --forget`, and waits for the swap.
func (t *trial) rebuild(provider string) {
	t.persist(func(ctx context.Context) error { return t.startRebuild(ctx, provider, time.Second) })
	t.awaitEnd(provider, "Rebuild")
}

// cancelRebuild discards a rebuild at whatever point it has reached, which may be its end.
func (t *trial) cancelRebuild(provider string) {
	t.must(t.startRebuild(t.ctx, provider, time.Millisecond+rand.N(time.Second)))
	if said, err := t.command(t.ctx, "provider", "reset", "--cancel", provider); !strings.Contains(said, "is not being rebuilt") {
		t.must(err)
	}
	t.awaitEnd(provider, "Rebuild")
}

// startRebuild succeeds once the command is recorded, and waits a while for the swap.
func (t *trial) startRebuild(ctx context.Context, provider string, wait time.Duration) error {
	said, err := t.command(ctx, "provider", "reset", "--forget", "--wait", wait.String(), provider)
	if strings.Contains(said, "the command is recorded") {
		return nil
	}
	return err
}

// awaitEnd waits until a provider's status has no line with a label.
func (t *trial) awaitEnd(provider, label string) {
	t.persist(func(ctx context.Context) error {
		status, err := t.command(ctx, "provider", "status", provider)
		if strings.Contains(status, "\n"+label) {
			return errors.New(status)
		}
		return err
	})
}

// persist tries a condition until it is met or the trial ends. readAgain sets the time limit.
func (t *trial) persist(met func(context.Context) error) {
	for met(t.ctx) != nil && t.ctx.Err() == nil {
		t.hold(200 * time.Millisecond)
	}
}

// reindex follows the manual's steps. Lookups are refused until the index is opened.
func reindex(t *trial) {
	backup, members := filepath.Join(t.Dir, fmt.Sprintf("backup-%d", t.rng.Uint64())), t.cluster.Role(catalog)
	_, err := t.command(t.ctx, "catalog", "backup", backup)
	t.must(err)
	t.hold(time.Second)
	emptied := slices.Concat(t.servers(), members)
	t.kill(emptied...)
	for _, p := range emptied {
		wipe(t, p)
	}
	commands := filepath.Join(t.cluster.Credentials(), "admin", "orders")
	_, err = t.run(t.ctx, "catalog", "restore", backup, "--dir", members[0].Dir, "--keep", commands, "--reindex", "--nodes-stopped")
	t.must(err)
	for _, p := range slices.Concat(members, t.servers()) {
		t.restart(p)
	}
	t.await("the index is open", func(ctx context.Context) error {
		_, err := t.command(ctx, "catalog", "open")
		return err
	})
}

// command runs one of the operator's commands on the cluster.
func (r *rig) command(ctx context.Context, args ...string) (string, error) {
	return r.run(ctx, append(args, "--catalog", strings.Join(r.cluster.Catalog(), ","), "--credentials", r.cluster.Credentials())...)
}

func (r *rig) run(ctx context.Context, args ...string) (string, error) {
	said, err := exec.CommandContext(ctx, r.Binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("hushdex %s: %w: %s", strings.Join(args, " "), err, said)
	}
	return string(said), err
}
