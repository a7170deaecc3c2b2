package readpath

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

const (
	readerTimeout = 5 * time.Second
	timely        = 40 * time.Millisecond
	second        = time.Second
)

// A crowd is readers of one kind, which share a host so that they can all stand still. Their load is open-loop.
type crowd struct {
	host
	name string
	// rate is in lookups a second, and ends the crowd at 0. hotShare of them are for hotKey.
	rate, hotShare float64
	// pick makes the other queries.
	pick func() query
	// asks is where apps connect.
	asks  []*server
	begun int
	ended []outcome
}

type outcome struct {
	due, took time.Duration
	failed    bool
}

// errCutOff ends a lookup whose connection to a front was reset. It is not held against the index.
var errCutOff = fmt.Errorf("%w: the front has gone", route.ErrUnavailable)

func (c *cluster) newCrowd(name string, rate float64) *crowd {
	r := &crowd{host: host{cluster: c}, name: name, rate: rate, pick: func() query { return query(c.w.Rand.Uint32()) }}
	c.crowds = append(c.crowds, r)
	return r
}

func (r *crowd) keepAsking(send func(query, func(error))) {
	if r.rate == 0 {
		return
	}
	r.w.After(time.Duration(r.w.Rand.ExpFloat64()/r.rate*float64(second)), func() {
		q, due := r.pick(), r.w.Now()
		if r.w.Chance(r.hotShare) {
			q = hotKey
		}
		r.begun++
		r.run(r.life, func() {
			send(q, func(err error) {
				if err == errCutOff { //nolint:errorlint // never wrapped
					r.begun--
				} else {
					r.ended = append(r.ended, outcome{due, r.w.Now() - due, err != nil})
				}
			})
		})
		r.keepAsking(send)
	})
}

// gateways ask the nodes, and were each given the URLs of one group.
func (c *cluster) gateways(name string, n int, rate float64) *crowd {
	return c.routers(name, n, rate, func(a *asker) *route.Table[ask] {
		table := a.tableOfNodes()
		table.Forwarders = table.Groups[c.w.Rand.IntN(len(table.Groups))]
		return table
	})
}

func (c *cluster) gatewaysAtFronts(n int, rate float64) *crowd {
	return c.routers("gateways", n, rate, func(a *asker) *route.Table[ask] {
		fronts := a.targets(c.fronts)
		return &route.Table[ask]{Shards: []lookup.Shard{{Last: index.Slots - 1}}, Groups: [][]*target{fronts}, Forwarders: fronts}
	})
}

func (c *cluster) routers(name string, n int, rate float64, table func(*asker) *route.Table[ask]) *crowd {
	r, askers := c.newCrowd(name, rate), make([]*asker, n)
	for i := range askers {
		askers[i] = r.newAsker(3200*time.Millisecond, nil)
		askers[i].router.SetTable(table(askers[i]))
	}
	r.keepAsking(func(q query, done func(error)) {
		a := askers[c.w.Rand.IntN(n)]
		a.start(ask{query: q}, c.Now().Add(readerTimeout), done)
		a.router.Flush()
	})
	return r
}

// An app keeps a connection to a front, from an address of its own, and has one lookup in a request.
type app struct {
	connection
	front *server
	out   wire
	open  []*func(error)
}

func (c *cluster) apps(n int, rate float64) *crowd {
	r, apps := c.newCrowd("apps", rate), make([]*app, n)
	if r.asks = c.fronts; len(c.fronts) == 0 {
		r.asks = c.nodes
	}
	r.keepAsking(func(q query, done func(error)) {
		i := c.w.Rand.IntN(n)
		if apps[i] == nil || apps[i].front == nil {
			apps[i] = r.connect()
		}
		a, front := apps[i], apps[i].front
		a.open = append(a.open, &done)
		a.out.send(func(arrived time.Time) {
			front.receive(&a.connection, &done, []ask{{query: q}}, arrived, answerTimeout)
		})
	})
	return r
}

// connect goes to a server that is ready, as a balancer would.
func (r *crowd) connect() *app {
	ready := slices.DeleteFunc(slices.Clone(r.asks), func(s *server) bool { return s.down || s.catchingUp })
	a := &app{front: ready[r.w.Rand.IntN(len(ready))]}
	a.app, a.out = true, newWire(&r.host, &a.front.host)
	a.receive = func(replies []reply, _ route.Word) {
		for _, reply := range replies {
			if reply.status == lookup.Later {
				continue
			}
			done := reply.request.(*func(error))
			a.open = slices.DeleteFunc(a.open, func(other *func(error)) bool { return other == done })
			if reply.status == lookup.OK {
				(*done)(nil)
			} else {
				(*done)(route.ErrRefused)
			}
		}
	}
	a.reset = func() {
		for _, done := range a.open {
			(*done)(errCutOff)
		}
		a.front, a.open = nil, nil
	}
	a.front.accept(&a.connection, &r.host, admission.NewNetwork(1))
	return a
}

// A tally describes the lookups that were due in some stretch of time. p99 counts a failure as too slow.
type tally struct {
	lookups, failed      int
	median, p99, slowest time.Duration
	// timelyRate is in answers a second, and promptShare is the share of all others that ended within 100 ms.
	timelyRate, promptShare float64
}

const never = time.Duration(math.MaxInt64)

func (r *crowd) tally(from, to time.Duration) (t tally) {
	var times []time.Duration
	var inTime, prompt float64
	for _, o := range r.ended {
		if o.due < from || o.due >= to {
			continue
		}
		if !o.failed && o.took < timely {
			inTime++
		} else if o.took < 100*time.Millisecond {
			prompt++
		}
		if times = append(times, o.took); o.failed {
			t.failed, times[len(times)-1] = t.failed+1, never
		}
	}
	if t.lookups = len(times); t.lookups == 0 {
		r.t.Fatalf("%s asked nothing from %v to %v", r.name, from, to)
	}
	slices.Sort(times)
	t.median, t.p99, t.slowest = times[len(times)/2], times[len(times)*99/100], times[len(times)-1]
	t.timelyRate, t.promptShare = inTime/(to-from).Seconds(), prompt/(float64(t.lookups)-inTime)
	return t
}

// wantHeld fails unless no lookup failed, and the p99 of every second is timely.
func (r *crowd) wantHeld(from, to time.Duration) {
	r.t.Helper()
	r.wantNoFailure(from, to)
	var worst, worstAt time.Duration
	for at := from; at < to; at += second {
		if p99 := r.tally(at, min(at+second, to)).p99; p99 > worst {
			worst, worstAt = p99, at
		}
	}
	if worst >= timely {
		r.t.Errorf("TOO SLOW: %s had a p99 of %v in the second from %v", r.name, worst, worstAt)
	} else {
		r.t.Logf("%s: the worst second from %v to %v had a p99 of %v", r.name, from, to, worst.Round(100*time.Microsecond))
	}
}

func (r *crowd) wantNoFailure(from, to time.Duration) {
	r.t.Helper()
	if t := r.tally(from, to); t.failed > 0 {
		r.t.Errorf("FAILED LOOKUPS: %d of %d of %s, from %v to %v", t.failed, t.lookups, r.name, from, to)
	}
}

// wantGoodput fails unless timely answers reach a share of some rate, and 99% of the rest end within 100 ms.
func (r *crowd) wantGoodput(from, to time.Duration, share, of float64) {
	r.t.Helper()
	t := r.tally(from, to)
	report := fmt.Sprintf("%s had %.2f of %.0f timely answers a second, and %.1f%% of the rest ended within 100 ms", r.name, t.timelyRate/of, of, 100*t.promptShare)
	if t.timelyRate >= share*of && t.promptShare >= 0.99 {
		r.t.Log(report)
	} else {
		r.t.Error("TOO SLOW:", report)
	}
}
