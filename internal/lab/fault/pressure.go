package fault

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// floodRate is far more than a node answers in a tenth of its time.
	floodRate = 100_000
	// memoryLimit is what a node may use, without the page cache.
	memoryLimit = 1 << 30
)

var pressures = []Scenario{
	{Name: "overload", About: "flood nodes that get a tenth of their time: what is not answered is refused", run: overload},
	{
		Name: "crowded-hash", About: "look up a hash with up to 26,000 contexts, beside the usual load", Seamless: true,
		needs: func(c *synth.Config) { c.Crowd = int(min(c.Hashes/30, 26_000)) },
		run: func(t *trial) {
			crowding, stop := context.WithCancel(t.ctx)
			var crowd sync.WaitGroup
			crowd.Go(func() {
				t.offer(crowding, t.LookupRate/20, func(_ synth.Hash, done func(error)) { t.anyNode(synth.Crowded, done) })
			})
			t.ingest(t.world.Crowd)
			t.endure()
			stop()
			crowd.Wait()
		},
	},
	{
		Name: "hanging-publishers", About: "announce fifty publishers that never answer", Seamless: true,
		needs: func(c *synth.Config) { c.Hanging = 50 },
		run: func(t *trial) {
			t.publishers.Announce(t.world.Hanging)
			t.endure()
		},
	},
	{
		Name: "churn", About: "add and remove up to 100,000 one-hash contexts, with each worker killed on the way", Seamless: true,
		needs: func(c *synth.Config) { c.Churn = int(min(c.Hashes/10, 100_000)) },
		run: func(t *trial) {
			t.must(t.publishers.Prepare(t.ctx, t.world.Churn))
			workers := t.cluster.Role(ingest)
			for i, p := range workers {
				t.publishers.Announce(t.world.Churn[:len(t.world.Churn)*(i+1)/len(workers)])
				t.expectService()
				t.kill(p)
				t.restart(p)
			}
			t.ingest(t.world.Churn)
		},
	},
}

// ingest announces script, and requires service for everyone else until it is acknowledged.
// A chain is walked one round trip at a time, so a long one has the whole trial and not just Bound.
func (t *trial) ingest(script synth.Script) {
	t.must(t.publishers.Prepare(t.ctx, script))
	t.publishers.Announce(script)
	for began := time.Now(); t.ctx.Err() == nil; {
		t.within("others are served meanwhile", t.ingesting, t.answering(t.anyNode))
		waiting, cancel := context.WithTimeout(t.ctx, time.Second)
		err := t.publishers.Wait(waiting, script)
		cancel()
		if err == nil {
			t.note("after %.2f s: %d advertisements are acknowledged", seconds(time.Since(began)), len(script))
			return
		}
	}
}

// overload's flood is checked, but too large to record.
func overload(t *trial) {
	nodes := t.cluster.Role(node)
	reader, err := load.NewReader(t.gateway(t.cluster.PublicURLs(), 4))
	t.must(err)
	if err != nil {
		return
	}
	defer reader.Close()

	t.note("flood the nodes")
	flooding, stop := context.WithTimeout(t.ctx, 2*pastLease)
	defer stop()
	var throttles sync.WaitGroup
	for _, p := range nodes {
		throttles.Go(func() {
			for flooding.Err() == nil {
				p.Freeze()
				time.Sleep(90 * time.Millisecond)
				p.Thaw()
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	flood := t.offer(flooding, floodRate, load.Finder(reader, t.checker, t.world))
	throttles.Wait()

	total := &flood.Total
	t.note("of %d lookups in the flood, %d were answered and %d refused", total.Offered, total.Timely+total.Slow, total.Refused)
	if flood.FirstFailure != nil {
		t.fail(fmt.Errorf("a lookup was neither answered nor refused: %w", flood.FirstFailure))
	}
	for _, p := range t.servers() {
		used, err := t.metric(t.ctx, p, heapBytes)
		t.must(err)
		if used > memoryLimit {
			t.fail(fmt.Errorf("%s grew to %.0f MiB", p.Name, used/(1<<20)))
		}
	}
}
