package route

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	ms = time.Millisecond
	// frozen is the delay of a replica that never answers. Its requests end after requestTimeout.
	frozen         = time.Hour
	requestTimeout = 3 * time.Second
)

// A testGroup is three replicas on a simulated clock, of which slot 0 prefers the first.
type testGroup struct {
	*Router[int]
	replicas [3]struct {
		delay             atomic.Int64
		requests, lookups atomic.Int64 // probes aside
	}
	serial atomic.Int64
}

func withGroup(t *testing.T, delay time.Duration, test func(*testing.T, *testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := new(testGroup)
		g.Router = New(Config[int]{Send: g.send, TrustSilence: true})
		g.SetTable(&Table[int]{
			Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*Target[int]{{g.NewTarget("0"), g.NewTarget("1"), g.NewTarget("2")}},
		})
		g.setDelay(delay, 0, 1, 2)
		test(t, g)
		time.Sleep(time.Minute)
		if g.requests.Load() != 0 || g.ticking.Load() {
			t.Error("an idle router still works")
		}
	})
}

func (g *testGroup) setDelay(d time.Duration, replicas ...int) {
	for _, i := range replicas {
		g.replicas[i].delay.Store(int64(d))
	}
}

func (g *testGroup) send(r *Request[int]) {
	replica := &g.replicas[r.To.Addr[0]-'0']
	replica.requests.Add(int64(min(len(r.Queries), 1)))
	replica.lookups.Add(int64(len(r.Queries)))
	delay := time.Duration(replica.delay.Load())
	time.AfterFunc(min(delay, requestTimeout), func() {
		if delay < requestTimeout {
			r.Heard(true)
			for id := range r.Queries {
				for c := range r.Answered(id) {
					c.(result) <- nil
				}
			}
		}
		r.End(errTimedOut)
	})
}

type result chan error

func (r result) Fail(err error) { r <- err }

// find makes one lookup, for a bucket of its own.
func (g *testGroup) find() (took time.Duration, err error) {
	began, done := time.Now(), make(result, 1)
	g.Start(&Call[int]{Query: int(g.serial.Add(1)), Deadline: began.Add(requestTimeout), Caller: done})
	err = <-done
	return time.Since(began), err
}

// offer starts n lookups, one every gap, and returns their times in rising order.
func (g *testGroup) offer(t *testing.T, n int, gap time.Duration, want error) []time.Duration {
	times := make([]time.Duration, n)
	var lookups sync.WaitGroup
	for i := range times {
		lookups.Go(func() {
			var err error
			times[i], err = g.find()
			if !errors.Is(err, want) {
				t.Errorf("lookup %d: %v", i, err)
			}
		})
		time.Sleep(gap)
	}
	lookups.Wait()
	slices.Sort(times)
	return times
}

func TestWhenLookupsGather(t *testing.T) {
	for name, c := range map[string]struct {
		quickest, delay, gap, longestHold time.Duration
		leastPerRequest                   int64
	}{
		"one at a time":              {ms, ms, 2 * ms, 0, 1},
		"a target seldom used":       {80 * ms, 80 * ms, 200 * ms, 0, 1},
		"busy":                       {ms / 4, ms / 4, ms / 10, minPace, 38},
		"busy, and far":              {8*ms + ms/4, 8*ms + ms/4, ms / 10, minPace + tick, 38}, // a reply at the instant of a beat would race with it
		"busy, and queueing":         {ms / 4, ms/2 + 2*ms, ms / 10, 7 * ms, 55},
		"busy, on an uneven network": {3 * ms, 6 * ms, ms / 10, minPace + tick, 38},
		"busy, and far behind":       {ms / 4, 9 * ms, ms / 10, maxPace + tick, 70},
	} {
		withGroup(t, c.quickest, func(t *testing.T, g *testGroup) {
			g.Table().Groups[0] = g.Table().Groups[0][:1]
			g.offer(t, 1, 0, nil)
			g.setDelay(c.delay, 0)
			g.offer(t, 2000, c.gap, nil)
			// The first of them find the target idle, and then silent, so requests are counted for the last 1,600.
			time.AfterFunc(400*c.gap-c.gap/4, func() { g.replicas[0].requests.Store(0) })
			times := g.offer(t, 2000, c.gap, nil)
			if hold, n := times[1900]-c.delay, g.replicas[0].requests.Load(); hold > c.longestHold || 1600/n < c.leastPerRequest {
				t.Errorf("%s: held for %v, and made %d requests", name, hold, n)
			}
		})
	}
}

func TestBusyTargetsGetTheirRequestsTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := new(testGroup), time.Now()
		var mu sync.Mutex
		sentAt := map[time.Duration]int{}
		g.Router = New(Config[int]{Send: func(r *Request[int]) {
			mu.Lock()
			defer mu.Unlock()
			sentAt[time.Since(began)]++
			g.send(r)
		}})
		g.SetTable(&Table[int]{
			Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*Target[int]{{g.NewTarget("0"), g.NewTarget("1"), g.NewTarget("2")}},
		})
		g.setDelay(ms, 0, 1, 2)
		for i := range 1000 {
			g.Start(&Call[int]{Query: i, Slot: index.Slot(i / 7 * 64), Deadline: began.Add(time.Minute), Caller: make(result, 1)})
			time.Sleep(ms / 7)
		}
		g.Wait()
		if beats := int(1000 * ms / 7 / minPace); len(sentAt) > beats+5 {
			t.Errorf("requests left at %d times, in %d beats", len(sentAt), beats)
		}
	})
}

func TestCallersThatWaitForTheirAnswersAreNotPaced(t *testing.T) {
	const delay, each = ms / 5, 5000
	withGroup(t, delay, func(t *testing.T, g *testGroup) {
		began := time.Now()
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for range each {
					if _, err := g.find(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		// A lookup may wait for the request before it. Paced, it would take ten times the delay.
		if mean := time.Since(began) / each; mean > 2*delay+delay/4 {
			t.Errorf("a lookup took %v", mean)
		}
	})
}

func TestManyCallersThatWaitShareRequests(t *testing.T) {
	const callers, each = 2 * manyCallers, 300
	withGroup(t, ms/20, func(t *testing.T, g *testGroup) {
		g.Table().Groups[0] = g.Table().Groups[0][:1]
		began := time.Now()
		var running sync.WaitGroup
		for i := range callers {
			running.Go(func() {
				for range each {
					time.Sleep(time.Duration(i) * ms / callers) // so that they do not come all at once
					if _, err := g.find(); err != nil {
						t.Error(err)
					}
				}
			})
		}
		running.Wait()
		if mean, batch := time.Since(began)/each, callers*each/g.replicas[0].requests.Load(); mean > 3*ms || batch < callers/3 {
			t.Errorf("a lookup took %v, and a request had %d", mean, batch)
		}
	})
}

func TestASlowReplicaIsLeftAndReturnedTo(t *testing.T) {
	withGroup(t, ms/2, func(t *testing.T, g *testGroup) {
		g.offer(t, 1000, ms/2, nil)
		g.setDelay(45*ms, 0)
		if times := g.offer(t, 4000, ms/2, nil); times[len(times)-1] > 25*ms || times[3900] > 5*ms {
			t.Errorf("the slowest lookup took %v, and the hundredth slowest %v", times[len(times)-1], times[3900])
		}
		g.setDelay(ms/2, 0)
		g.offer(t, 10000, ms/2, nil)
		g.replicas[0].lookups.Store(0)
		g.offer(t, 100, ms/2, nil)
		if n := g.replicas[0].lookups.Load(); n != 100 {
			t.Errorf("the preferred replica got %d of 100 lookups", n)
		}
	})
}

func TestAFrozenGroupGivesQuickErrorsAndResumes(t *testing.T) {
	withGroup(t, frozen, func(t *testing.T, g *testGroup) {
		if times := g.offer(t, 1000, ms, ErrUnavailable); times[999] > DownAfter+100*ms {
			t.Errorf("the first errors took up to %v", times[999])
		}
		if times := g.offer(t, 10000, ms, ErrUnavailable); times[9999] > 0 {
			t.Errorf("later errors took up to %v", times[9999])
		}
		g.setDelay(ms, 2)
		began := time.Now()
		for _, err := g.find(); err != nil; _, err = g.find() {
			time.Sleep(ms)
		}
		if took := time.Since(began); took > probeSilentEvery+20*ms {
			t.Errorf("the first answer came after %v", took)
		}
	})
}

func TestSilenceProvesNothingWhileNobodyAsks(t *testing.T) {
	withGroup(t, frozen, func(t *testing.T, g *testGroup) {
		g.offer(t, 1000, ms, ErrUnavailable)
		g.setDelay(ms, 0, 1, 2)
		time.Sleep(probeSilentEvery + DownAfter + 10*ms)
		g.offer(t, 1, 0, nil)
	})
}

// A layout fetched while one front was dead names only the other. Then the first returns and the other freezes.
func TestAForwarderThatOnceFailedIsTriedAgain(t *testing.T) {
	for _, groups := range []int{1, 2} {
		withGroup(t, ms, func(t *testing.T, g *testGroup) {
			table := g.Table()
			both := table.Groups[0][:2]
			g.config.TrustSilence = false // as in the client
			g.setDelay(frozen, 0)
			g.offer(t, 1000, ms, nil)
			table.Groups, table.Forwarders = slices.Repeat([][]*Target[int]{both[1:]}, groups), both
			g.offer(t, 10000, ms, nil)
			g.setDelay(ms, 0)
			g.offer(t, 10, ms, nil)
			g.setDelay(frozen, 1)
			if times := g.offer(t, 1000, ms, nil); times[999] > time.Second {
				t.Errorf("with %d groups, the slowest lookup took %v", groups, times[999])
			}
		})
	}
}
