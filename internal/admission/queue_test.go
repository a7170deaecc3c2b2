package admission

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

const ms = time.Millisecond

// A desk is a queue with a clock, and one slot that serves it.
type desk struct {
	Queue
	now time.Time
	// served is each reader's time in the slot. refused has the time of each refusal.
	served  map[*Reader]time.Duration
	refused map[*Reader][]time.Duration
}

var opening = time.Unix(1<<30, 0)

func newDesk() *desk {
	return &desk{now: opening, served: map[*Reader]time.Duration{}, refused: map[*Reader][]time.Duration{}}
}

func (d *desk) add(r *Reader, cost time.Duration) *Job {
	j := &Job{Ticket: Ticket{Reader: r, Arrived: d.now, Deadline: d.now.Add(time.Hour)}, Cost: cost}
	d.Add(CPU, j)
	return j
}

// serve runs the next job that is not refused, and returns it or nil.
func (d *desk) serve() *Job {
	for {
		j, verdict := d.Next(CPU, d.now)
		if j == nil {
			return nil
		}
		if verdict == Start {
			d.served[j.Reader] += j.Cost
			d.now = d.now.Add(j.Cost)
			return j
		}
		d.refused[j.Reader] = append(d.refused[j.Reader], d.now.Sub(opening))
	}
}

// run serves for some time, while arrive adds jobs for each millisecond.
func (d *desk) run(period time.Duration, arrive func(tick int)) {
	for tick, start := 0, d.now; d.now.Sub(start) < period; {
		present := d.now
		for ; !start.Add(time.Duration(tick) * ms).After(present); tick++ {
			d.now = start.Add(time.Duration(tick) * ms)
			arrive(tick)
		}
		if d.now = present; d.serve() == nil {
			d.now = start.Add(time.Duration(tick) * ms)
		}
	}
}

func (d *desk) wantShare(t rapid.TB, of []*Reader, want float64) {
	t.Helper()
	var own, all time.Duration
	for r, served := range d.served {
		if all += served; slices.Contains(of, r) {
			own += served
		}
	}
	if got := float64(own) / float64(all); own == 0 || math.Abs(got-want) > 0.02 {
		t.Errorf("a share of %.3f, want %.3f", got, want)
	}
}

func connections(n *Network, count int) (readers []*Reader) {
	for range count {
		readers = append(readers, &Reader{Parent: &n.Reader})
	}
	return readers
}

func TestNetworksShareByWeightWhateverTheirCostsAndConnections(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d, total := newDesk(), 0
		networks := make([][]*Reader, rapid.IntRange(2, 5).Draw(t, "networks"))
		for i := range networks {
			n := NewNetwork(rapid.IntRange(1, 8).Draw(t, "weight"))
			networks[i], total = connections(n, rapid.IntRange(1, 6).Draw(t, "connections")), total+n.Weight
			for _, r := range networks[i] {
				cost := time.Duration(rapid.IntRange(20, 500).Draw(t, "cost")) * time.Microsecond
				d.add(r, cost)
				d.add(r, cost)
			}
		}
		for d.now.Sub(opening) < 300*ms {
			j := d.serve()
			d.add(j.Reader, j.Cost)
		}
		for _, readers := range networks {
			share := float64(readers[0].Parent.Weight) / float64(total)
			d.wantShare(t, readers, share)
			d.wantShare(t, readers[:1], share/float64(len(readers)))
		}
	})
}

func TestARelayGetsTheShareThatItIsGiven(t *testing.T) {
	d, relay, other := newDesk(), &NewNetwork(4).Others, &NewNetwork(1).Others
	d.run(5*time.Second, func(int) {
		d.add(relay, ms)
		d.add(other, ms)
	})
	d.wantShare(t, []*Reader{relay}, 0.8)
}

func TestAReaderGainsNothingByReconnecting(t *testing.T) {
	d, network, steady := newDesk(), NewNetwork(1), &NewNetwork(1).Others
	d.run(3*time.Second, func(int) {
		d.add(steady, ms)
		for _, fresh := range connections(network, 3) {
			d.add(fresh, ms)
		}
	})
	d.wantShare(t, []*Reader{steady}, 0.5)
}

func TestIdlenessEarnsNoCreditAndExtraWorkIsOwed(t *testing.T) {
	d, busy, idle := newDesk(), new(Reader), new(Reader)
	d.run(time.Second, func(int) { d.add(busy, ms) })
	clear(d.served)
	both := func(int) { d.add(busy, ms); d.add(idle, ms) }
	d.run(200*ms, both)
	d.wantShare(t, []*Reader{idle}, 0.5)

	clear(d.served)
	d.Charge(CPU, busy, 100*ms)
	d.run(200*ms, both)
	d.wantShare(t, []*Reader{idle}, 0.75)
}

func TestABacklogIsServedNewestFirstAndNeverRefused(t *testing.T) {
	d, r := newDesk(), new(Reader)
	first, second := d.add(r, ms), d.add(r, ms)
	if d.serve() != first || d.serve() != second {
		t.Fatal("timely jobs were not served in order")
	}
	for range 500 { // a second's worth at half of the capacity
		d.add(r, ms)
	}
	d.now = d.now.Add(2 * Timely)
	for fresh := 0; d.Len(CPU) > 0; fresh++ {
		if j := d.add(r, ms); d.serve() != j {
			t.Fatalf("new job %d waited behind the backlog", fresh)
		}
		d.serve()
	}
	if len(d.refused) > 0 || d.served[r] != 1002*ms {
		t.Errorf("served %v, and refused %d", d.served[r], len(d.refused[r]))
	}
}

func TestAStandingQueueIsRefusedUntilItIsCalm(t *testing.T) {
	d, flood, modest := newDesk(), new(Reader), new(Reader)
	d.run(3*time.Second, func(tick int) {
		d.add(flood, ms)
		d.add(flood, ms)
		if tick%3 == 0 {
			d.add(modest, ms)
		}
	})
	refused := d.refused[flood]
	if len(refused) < 3900 || refused[0] < Patience || refused[0] > Patience+4*Timely || d.Len(CPU) > 50 {
		t.Fatalf("%d were refused, from %v on, and %d wait", len(refused), refused[:min(len(refused), 1)], d.Len(CPU))
	}
	if len(d.refused[modest]) > 0 || d.served[modest] < 998*ms {
		t.Errorf("a reader under its share had %v, and %d refusals", d.served[modest], len(d.refused[modest]))
	}
	d.run(2*Timely, func(int) {})
	d.add(flood, ms)
	if newest := d.add(flood, ms); d.serve() != newest {
		t.Error("while jobs are refused, the newest did not go first")
	}
	d.run(2*calm, func(int) {})
	clear(d.refused)
	for range 1000 {
		d.add(flood, ms)
	}
	if d.run(2*time.Second, func(int) {}); len(d.refused) > 0 {
		t.Errorf("%d of a later backlog were refused", len(d.refused[flood]))
	}
}

func TestManyReadersWithoutABacklogAreRefusedTogether(t *testing.T) {
	d := newDesk()
	d.run(3*time.Second, func(int) {
		d.add(&NewNetwork(1).Others, ms)
		d.add(&NewNetwork(1).Others, ms)
	})
	if len(d.refused) < 2900 || d.Len(CPU) > 50 || len(d.served) < 2990 {
		t.Errorf("%d were served, %d refused, and %d wait", len(d.served), len(d.refused), d.Len(CPU))
	}
}

func TestACrowdsBacklogIsRefusedToTheLastOfEachPart(t *testing.T) {
	d, apps := newDesk(), connections(NewNetwork(1), 100)
	part := func() {
		for _, r := range apps {
			d.add(r, 15*time.Microsecond).Arrived = d.now.Add(-3 * Timely)
		}
		d.run(2*ms, func(int) {})
	}
	for d.now.Sub(opening) < Patience+calm {
		part()
	}
	clear(d.served)
	if part(); len(d.served) > 0 {
		t.Errorf("%d late lookups were served in an overload", len(d.served))
	}
	d.now = d.now.Add(2 * calm)
	clear(d.refused)
	if part(); len(d.refused) > 0 {
		t.Errorf("%d of a later burst were refused", len(d.refused))
	}
}

// Their requests wait in the sockets, where each refusal makes room for its own repetition.
func TestACrowdThatAsksAgainAtOnceGetsAnswersInTheEnd(t *testing.T) {
	d, apps := newDesk(), connections(NewNetwork(1), 100)
	servedOfLast := func(period time.Duration) int {
		for end := d.now.Add(period); d.now.Before(end); d.run(2*ms, func(int) {}) {
			clear(d.served)
			for _, r := range apps {
				j := d.add(r, 15*time.Microsecond)
				j.Arrived, j.Lone = d.now.Add(-3*Timely), true
			}
			d.Sweep(CPU, d.now, func(*Job, Verdict) {})
		}
		return len(d.served)
	}
	if served := servedOfLast(16 * Patience); served == 0 || served > 2 {
		t.Errorf("%d of %d were served, of what may be a backlog", served, len(apps))
	}
	if served := servedOfLast(12 * Patience); served != len(apps)/2 {
		t.Errorf("%d of %d were served", served, len(apps))
	}
	d.now = d.now.Add(2 * calm)
	if served := servedOfLast(Patience + calm); served > 0 {
		t.Errorf("%d late lookups were served at the start of the next overload", served)
	}
}

func TestRefusalsAreFutileIfTheyAreRepeatedAtOnceAlthoughSomeJobsAreTimely(t *testing.T) {
	for pause, want := range map[time.Duration]int{ms: 7, 100 * ms: 0} {
		var f futility
		for now := opening; now.Sub(opening) < 8*Patience; now = now.Add(ms) {
			f.timely++
			f.spares(pause, now)
		}
		if f.periods != want {
			t.Errorf("with pauses of %v, %d periods were futile", pause, f.periods)
		}
	}
}

func TestAFewReadersThatAreLateForAnotherReasonAreServed(t *testing.T) {
	d := newDesk()
	d.run(4*time.Second, func(int) {
		d.Add(CPU, &Job{Ticket: Ticket{Reader: &NewNetwork(1).Others, Arrived: d.now.Add(-3 * Timely), Deadline: d.now.Add(time.Hour)}, Cost: 15 * time.Microsecond})
	})
	if len(d.refused) > 0 || len(d.served) < 3990 {
		t.Errorf("%d were served, and %d refused", len(d.served), len(d.refused))
	}
}

func TestABurstThatIsOverIsForgotten(t *testing.T) {
	d, readers := newDesk(), connections(NewNetwork(1), 200)
	for _, each := range []int{1, 2, 1} {
		for _, r := range slices.Repeat(readers, each) {
			d.add(r, ms)
		}
		d.run(2*Patience, func(int) {})
	}
	if len(d.refused) > 0 {
		t.Errorf("%d readers were refused", len(d.refused))
	}
}

func TestAPatientJobIsServedAndShieldsNoOthers(t *testing.T) {
	d, r := newDesk(), new(Reader)
	flood := func(int) { d.add(r, ms); d.add(r, ms) }
	d.run(2*time.Second, flood)
	patient := d.add(r, 7*ms)
	patient.Patient = true
	d.add(r, ms)
	d.now = d.now.Add(2 * Timely)
	d.Sweep(CPU, d.now, func(j *Job, verdict Verdict) {
		if j == patient || verdict != Shed {
			t.Errorf("swept %+v as %v", j.Ticket, verdict)
		}
	})
	if d.Len(CPU) != 1 {
		t.Fatalf("%d jobs wait after a sweep", d.Len(CPU))
	}
	if flood(0); d.serve() != patient {
		t.Error("it was passed over")
	}
}

// The model is a set of jobs. The queue may choose any, but only within the rules.
func TestEveryJobLeavesOnceAndWithAVerdictThatFits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q Queue
		now, waiting := opening, map[*Job]Resource{}
		readers := slices.Concat(connections(NewNetwork(1), 3), connections(NewNetwork(5), 2), []*Reader{{}})
		anyResource := func() Resource { return Resource(rapid.IntRange(0, int(Resources)-1).Draw(t, "resource")) }
		millis := func(choices ...time.Duration) time.Duration { return rapid.SampledFrom(choices).Draw(t, "ms") * ms } //nolint:durationcheck // they are counts
		leave := func(r Resource, j *Job, verdict Verdict) {
			if at, ok := waiting[j]; !ok || at != r {
				t.Fatal("a job left that was not waiting")
			}
			delete(waiting, j)
			if verdict == Expired && !now.After(j.Deadline) || verdict == Shed && (j.Patient || now.Sub(j.Arrived) <= r.timely()) {
				t.Fatalf("%v at %v for %+v", verdict, now, j.Ticket)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				r := anyResource()
				for range rapid.IntRange(1, 8).Draw(t, "jobs") {
					ticket := Ticket{rapid.SampledFrom(readers).Draw(t, "reader"), now.Add(-millis(0, 5, 30)), now.Add(millis(1, 3000, 9000)), rapid.Bool().Draw(t, "patient"), false}
					j := &Job{Ticket: ticket, Cost: millis(0, 1)}
					waiting[j] = r
					q.Add(r, j)
				}
			},
			"next": func(t *rapid.T) {
				r := anyResource()
				before := q.Len(r)
				if j, verdict := q.Next(r, now); j != nil {
					leave(r, j, verdict)
				} else if before > 0 {
					t.Fatal("jobs wait, and none is next")
				}
			},
			"sweep": func(*rapid.T) {
				for r := range Resources {
					q.Sweep(r, now, func(j *Job, verdict Verdict) { leave(r, j, verdict) })
				}
			},
			"charge": func(t *rapid.T) { q.Charge(anyResource(), rapid.SampledFrom(readers).Draw(t, "reader"), millis(1, 50)) },
			"wait":   func(*rapid.T) { now = now.Add(millis(1, 25, 1600)) },
			"": func(t *rapid.T) {
				if n := q.Len(CPU) + q.Len(Disk) + q.Len(Large) + q.Len(Bulk) + q.Len(PeerLarge) + q.Len(PeerBulk) + q.Len(Spare); n != len(waiting) {
					t.Fatalf("it has %d jobs of %d", n, len(waiting))
				}
			},
		})
		now = now.Add(10 * time.Second)
		for r := range Resources {
			q.Sweep(r, now, func(j *Job, verdict Verdict) { leave(r, j, verdict) })
		}
		if len(waiting) > 0 {
			t.Fatalf("%d jobs outlived their deadlines", len(waiting))
		}
	})
}

func TestWhoSharesANetwork(t *testing.T) {
	networks := NewNetworks()
	of := func(address string) *Network { return networks.Of(netip.MustParseAddr(address)) }
	if of("2001:db8::1") != of("2001:db8::ffff:2") || of("192.0.2.1") != of("::ffff:192.0.2.1") {
		t.Error("one machine has two networks")
	}
	distinct := map[*Network]bool{}
	for i := range byte(100) {
		distinct[networks.Of(netip.AddrFrom4([4]byte{192, 0, 2, i}))] = true
		distinct[networks.Of(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 7: i}))] = true
	}
	if len(distinct) < 190 { // a few collide
		t.Errorf("200 addresses have %d networks", len(distinct))
	}
}

func TestAFloodGetsNobodyRefusedWhoIsLateForAnotherReason(t *testing.T) {
	for _, timely := range []int{0, 9} {
		const count = 2000
		d, other := newDesk(), &NewNetwork(1).Others
		flood := connections(NewNetwork(1), count)
		d.run(3*time.Second, func(tick int) {
			d.add(flood[2*tick%count], ms)
			if d.add(flood[(2*tick+1)%count], ms); tick%10 == 0 {
				d.add(other, ms).Arrived = d.now.Add(-3 * Timely)
				for range timely {
					d.add(&NewNetwork(1).Others, ms/100)
				}
			}
		})
		if len(d.refused) == 0 || len(d.refused[other]) > 0 {
			t.Errorf("beside %d timely readers, %d were refused, and the late one %d times", timely, len(d.refused), len(d.refused[other]))
		}
	}
}

// In order of arrival, each would be served just before it is late, which leaves no time for the disk or the way back.
func TestThoseOfACrowdThatAreServedInAnOverloadHaveHardlyWaited(t *testing.T) {
	d := newDesk()
	arrive := func(int) {
		d.add(&NewNetwork(1).Others, ms)
		d.add(&NewNetwork(1).Others, ms)
	}
	d.run(2*time.Second, arrive)
	for range 100 {
		arrive(0)
		if j := d.serve(); d.now.Sub(j.Arrived) > 2*ms || d.Len(CPU) > 50 {
			t.Fatalf("one is served after %v, and %d wait", d.now.Sub(j.Arrived), d.Len(CPU))
		}
	}
}
