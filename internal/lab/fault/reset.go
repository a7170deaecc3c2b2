package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// providersReset is how many providers a scenario resets: those with the most advertisements in the stream.
	providersReset = 4
	// leastIngestRate is the hashes a second that a worker sends however slow lookups are.
	leastIngestRate = 120_000
)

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

// readAgain gives an order for each of the busiest providers, over and over until pastLease has
// gone by and harm has returned. Meanwhile one more reader looks up those providers' hashes.
func (t *trial) readAgain(order func(provider string), harm func()) {
	providers := t.busiestProviders()
	ordering, stopOrders := context.WithCancel(t.ctx)
	reading, stopReading := context.WithCancel(t.ctx)
	var operators, reader sync.WaitGroup
	reader.Go(func() { t.keepAuditing(reading, providers) })
	for _, p := range providers {
		operators.Go(func() {
			for ordering.Err() == nil {
				began := time.Now()
				order(p.ID.String())
				t.note("after %.2f s: the order for provider %d is carried out", seconds(time.Since(began)), p.Number)
			}
		})
	}
	t.hold(pastLease)
	harm()
	stopOrders()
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
	t.persist("the reset is ordered", Bound, func(ctx context.Context) error {
		_, err := t.command(ctx, "provider", "reset", provider)
		return err
	})
	t.awaitEnd(provider, "To be sent again")
}

// rebuild gives `reset --forget`, and waits for the swap.
func (t *trial) rebuild(provider string) {
	t.persist("the rebuild is ordered", Bound, func(ctx context.Context) error { return t.orderRebuild(ctx, provider, time.Second) })
	t.awaitEnd(provider, "Rebuild")
}

// cancelRebuild discards a rebuild at whatever point it has reached, which may be its end.
func (t *trial) cancelRebuild(provider string) {
	t.must(t.orderRebuild(t.ctx, provider, time.Millisecond+rand.N(time.Second)))
	if said, err := t.command(t.ctx, "provider", "reset", "--cancel", provider); !strings.Contains(said, "is not being rebuilt") {
		t.must(err)
	}
	t.awaitEnd(provider, "Rebuild")
}

// orderRebuild succeeds once the command is recorded, and waits a while for the swap.
func (t *trial) orderRebuild(ctx context.Context, provider string, wait time.Duration) error {
	said, err := t.command(ctx, "provider", "reset", "--forget", "--wait", wait.String(), provider)
	if strings.Contains(said, "the command is recorded") {
		return nil
	}
	return err
}

// awaitEnd waits until a provider's status has no line with a label. How long that takes depends on
// the provider's size, and on how far ingestion yields to lookups. So Bound is for each change of the line.
func (t *trial) awaitEnd(provider, label string) {
	for line := label; line != "" && t.ctx.Err() == nil; t.hold(200 * time.Millisecond) {
		t.persist("the order makes progress", Bound, func(ctx context.Context) error {
			status, err := t.command(ctx, "provider", "status", provider)
			if err != nil {
				return err
			}
			last := line
			if line = regexp.MustCompile("(?m)^" + label + ".*").FindString(status); line == last {
				return errors.New(status)
			}
			return nil
		})
	}
}

// persist is like within, but does not look for crashes, so that it can run beside the scenario.
func (t *trial) persist(what string, patience time.Duration, met func(context.Context) error) {
	deadline := t.clock.now() + patience
	for err := met(t.ctx); err != nil && t.ctx.Err() == nil; err = met(t.ctx) {
		if t.hold(200 * time.Millisecond); t.clock.now() > deadline {
			t.fail(fmt.Errorf("waited %v until %s: %w", patience, what, err))
		}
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
	orders := filepath.Join(t.cluster.Credentials(), "admin", "orders")
	_, err = t.run(t.ctx, "catalog", "restore", backup, "--dir", members[0].Dir, "--keep", orders, "--reindex", "--nodes-stopped")
	t.must(err)
	for _, p := range slices.Concat(members, t.servers()) {
		t.restart(p)
	}
	// All that earlier scenarios have ingested is fetched again, at no less than a worker may always send.
	patience := Bound + time.Duration(t.publishers.Stats().Offered)*time.Second/leastIngestRate
	t.persist("the index is open", patience, func(ctx context.Context) error {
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
