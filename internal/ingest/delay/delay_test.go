package delay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A chain is a meter on a clock that the test moves.
type chain struct {
	*Meter
	ctx          context.Context
	now          time.Time
	acknowledged index.Position
}

func newChain() *chain {
	m := &Meter{}
	c := &chain{Meter: m, ctx: With(context.Background(), m), now: time.Unix(1e9, 0)}
	c.Begin(c.now, true)
	return c
}

func (c *chain) pass(d time.Duration) {
	const step = 50 * time.Millisecond
	for ; d > 0; d -= step {
		c.now = c.now.Add(step)
		c.sample(c.now, step, c.acknowledged)
	}
}

func (c *chain) request(took time.Duration, failed bool) {
	defer c.OnPublisher()()
	c.pass(took)
	c.Replied(c.now, took, failed)
}

func (c *chain) awaitIndex(d time.Duration) {
	defer OnIndex(c.ctx)()
	c.pass(d)
}

func repeat(n int, f func(i int)) {
	for i := range n {
		f(i)
	}
}

func TestTheCauseIsWhatTakesTheTime(t *testing.T) {
	const quick, slow = 50 * time.Millisecond, 1500 * time.Millisecond
	for name, test := range map[string]struct {
		run  func(*chain)
		want Cause
	}{
		"a busy chain that keeps up": {func(c *chain) {
			repeat(100, func(int) { c.Begin(c.now, true); c.request(quick, false); c.awaitIndex(quick); c.CaughtUp(c.now) })
		}, ""},
		"one slow reply":       {func(c *chain) { c.request(slow, false); c.CaughtUp(c.now); c.pass(time.Minute) }, PublisherLatency},
		"a long walk far away": {func(c *chain) { repeat(50, func(int) { c.request(4*quick, false) }) }, PublisherLatency},
		"a publisher that has got quick": {func(c *chain) {
			repeat(20, func(int) { c.request(slow, false) })
			c.CaughtUp(c.now)
			c.pass(time.Minute)
			c.Begin(c.now, true)
			c.request(quick, false)
		}, ""},
		"retries":                     {func(c *chain) { repeat(50, func(i int) { c.request(4*quick, i%3 == 0) }) }, PublisherErrors},
		"slow replies, and a few bad": {func(c *chain) { repeat(20, func(i int) { c.request(slow, i%5 == 0) }) }, PublisherLatency},
		"slow commits":                {func(c *chain) { repeat(5, func(int) { c.request(quick, false); c.awaitIndex(time.Second) }) }, Index},
		"fetching ahead while the index is slow": {func(c *chain) {
			defer c.OnPublisher()()
			c.awaitIndex(5 * time.Second)
		}, Index},
		"slow nodes": {func(c *chain) { Committed(c.ctx, c.now, 7); c.CaughtUp(c.now); c.pass(4 * time.Second) }, Index},
		"nodes that keep just behind": {func(c *chain) {
			c.CaughtUp(c.now)
			repeat(100, func(i int) {
				c.acknowledged = index.Position(i)
				Committed(c.ctx, c.now, c.acknowledged+2)
				c.pass(4 * quick)
			})
		}, ""},
		"a quota, behind a slow publisher": {func(c *chain) { c.Blocked(Quota); c.request(slow, false); c.pass(time.Minute) }, Quota},
		"a quota that was raised": {func(c *chain) {
			c.Blocked(Quota)
			c.pass(time.Minute)
			c.Advanced(1)
			c.awaitIndex(quick)
			c.CaughtUp(c.now)
		}, ""},
	} {
		c := newChain()
		test.run(c)
		if got := c.report(c.now).Cause; got != test.want {
			t.Errorf("%s: the cause is %q, want %q", name, got, test.want)
		}
	}
}

func TestTheEstimateFollowsTheNetFallOfThePresentBacklog(t *testing.T) {
	c := newChain()
	play := func(from, change, seconds int) time.Duration {
		repeat(seconds, func(i int) { c.SetLag(uint64(from + i*change)); c.pass(time.Second) })
		return c.report(c.now).Estimate
	}
	play(50_000, -5000, 11)
	play(0, 0, 5)
	if got := play(100, 100, 10); got != 0 {
		t.Errorf("a lag that grows has an estimate of %v", got)
	}
	if got := play(1000, -10, 31); got < 60*time.Second || got > 80*time.Second {
		t.Errorf("700 at 10 a second take %v", got)
	}
	if c.Blocked(Quota); c.report(c.now).Estimate != 0 {
		t.Error("a chain that waits has an estimate")
	}
}

func TestTheLagCountsAWalkAndWhatIsNotYetAcknowledged(t *testing.T) {
	c := newChain()
	expect := func(lag uint64) {
		t.Helper()
		if c.pass(time.Second); c.report(c.now).Lag != lag {
			t.Errorf("the lag is %d, want %d", c.report(c.now).Lag, lag)
		}
	}
	Found(c.ctx, 30)
	expect(30)
	for step := range 2 {
		Committed(c.ctx, c.now, index.Position(step+1))
		c.SetLag(uint64(20 - 10*step))
		c.Advanced(10)
		expect(30)
	}
	c.acknowledged = 1
	expect(20)
	c.acknowledged = 2
	expect(10)
}

func TestTheHistoryIsBoundedAndKeepsPeaks(t *testing.T) {
	var h history
	now, random := time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 2))
	for i := range 200_000 {
		now = now.Add(time.Duration(random.IntN(2000)) * time.Millisecond)
		h.note(now, map[bool]uint64{true: 1 << 40}[i == 190_000])
	}
	for i, s := range h.series() {
		peaks := 0
		for _, lag := range s.Lags {
			peaks += int(min(lag, 1))
		}
		if want := i / 2; len(s.Lags) != maxPoints || peaks != want {
			t.Errorf("the series of %d s has %d points and %d peaks, want %d", s.Seconds, len(s.Lags), peaks, want)
		}
	}
}

func TestMetricsCountEveryChainAndNameTheWorst(t *testing.T) {
	var b Board
	for i := range 5001 {
		m, _ := b.Add(peer.ID(fmt.Sprint(i)))
		m.Begin(time.Now(), i < 5000)
		m.SetLag(uint64(i))
		m.Blocked(Quota)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(&b)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counted, named := 0.0, map[string]bool{}
	for _, m := range families[0].GetMetric() {
		counted += m.GetGauge().GetValue()
	}
	for _, m := range families[1].GetMetric() {
		named[m.GetLabel()[1].GetValue()] = true
	}
	if counted != 5000 || len(named) != maxNamed || !named[peer.ID("4999").String()] || !named[peer.ID("4900").String()] {
		t.Errorf("%v chains are counted, and these are named: %v", counted, named)
	}
}

// A link delivers messages at once, and loses those to an unknown address.
type link struct {
	from loop.Addr
	all  map[loop.Addr]*Exchange
}

func (l link) Send(to loop.Addr, _ loop.Lane, payload []byte) {
	if e := l.all[to]; e != nil {
		e.Receive(loop.Message{From: l.from, Payload: payload})
	}
}

func TestOnlyTheWorkerThatHasAChainReports(t *testing.T) {
	publisher, err := peer.Decode("12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA")
	if err != nil {
		t.Fatal(err)
	}
	all := map[loop.Addr]*Exchange{}
	all["operator"] = &Exchange{Mesh: link{"operator", all}}
	for name, cause := range map[loop.Addr]Cause{"probes": PublisherErrors, "owns": Quota} {
		all[name] = &Exchange{Mesh: link{name, all}, Board: &Board{}}
		m, _ := all[name].Board.Add(publisher)
		m.Begin(time.Now(), name == "owns")
		m.Blocked(cause)
	}
	if r := all["operator"].Ask(t.Context(), publisher, "down", "probes", "owns"); r == nil || r.Cause != Quota {
		t.Errorf("the report is %+v", r)
	}
	if r := all["operator"].Ask(t.Context(), publisher, "probes"); r != nil {
		t.Errorf("a worker that only probes reports %+v", r)
	}
}

// BenchmarkSample is one sample of all of the target's providers.
func BenchmarkSample(b *testing.B) {
	meters, now := make([]Meter, 5000), time.Now()
	for i := range meters {
		meters[i].Begin(now, true)
	}
	for b.Loop() {
		now = now.Add(sampleEvery)
		for i := range meters {
			meters[i].sample(now, sampleEvery, 0)
		}
	}
}
