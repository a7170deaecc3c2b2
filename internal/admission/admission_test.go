package admission

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

func TestGateShedsOnlyAStandingQueue(t *testing.T) {
	var g Gate
	now := time.Now()
	// offer sends a request of 16 lookups each millisecond, and returns how many were refused.
	offer := func(n int, waited func(i int) time.Duration) (refused int) {
		for i := range n {
			now = now.Add(time.Millisecond)
			if !g.Admit(16, waited(i), ShedAfter, now) {
				refused++
			}
		}
		return refused
	}
	drains := func(i int) time.Duration { return time.Duration(100-i) * time.Millisecond }
	for range 10 {
		now = now.Add(time.Second)
		if n := offer(80, drains); n > 0 {
			t.Fatalf("%d refusals after a pause", n)
		}
	}
	now = now.Add(time.Second)
	if n := offer(1000, func(int) time.Duration { return 30 * time.Millisecond }); n != 800 {
		t.Errorf("%d refused when every request is late, want the 800 that follow the first 200 ms", n)
	}
	now = now.Add(time.Second)
	if n := offer(1000, func(int) time.Duration { return 30 * time.Millisecond }); n != 950 {
		t.Errorf("%d refused when the overload came back, want the 950 that follow the first 50 ms", n)
	}
	now = now.Add(calm + wary)
	if n := offer(1000, func(i int) time.Duration { return time.Duration(i%4) * 30 * time.Millisecond }); n != 600 {
		t.Errorf("%d refused under a standing queue, want the 600 late ones that follow the first 200 ms", n)
	}
	if n := offer(1000, func(i int) time.Duration { return time.Duration(i%2) * 30 * time.Millisecond }); n != 500 {
		t.Errorf("%d refused while shedding, want the 500 late ones", n)
	}
	offer(300, func(int) time.Duration { return 0 })
	if n := offer(10, drains); n > 0 {
		t.Errorf("%d refusals in a short burst just after the overload", n)
	}
	offer(int(wary/time.Millisecond), func(int) time.Duration { return 0 })
	if n := offer(100, drains); n > 0 {
		t.Errorf("%d refusals after the overload ended", n)
	}
}

func TestGateServesAFewLateLookups(t *testing.T) {
	var g Gate
	now := time.Now()
	// On a machine that others keep busy, 500 lookups a second each wait 200 ms.
	for range 5000 {
		now = now.Add(2 * time.Millisecond)
		if !g.Admit(1, 200*time.Millisecond, ShedAfter, now) {
			t.Fatal("a lookup was refused although the queue is short and does not grow")
		}
	}
	// A disk that serves half of them makes a queue that grows, and shedding starts within two seconds.
	for waited := time.Duration(0); g.Admit(1, waited, ShedAfter, now); waited += time.Millisecond {
		now = now.Add(2 * time.Millisecond)
		if waited > time.Second {
			t.Fatal("nothing was refused in overload at a low rate")
		}
	}
}

// A crowd is alike readers, who together offer a share of one core's work in requests of one cost.
type crowd struct {
	readers []Reader
	cost    Cost
	offered float64

	asked, served int
	longestWait   time.Duration
}

func newCrowd(n int, address func(i int) string, cost Cost, offered float64) *crowd {
	c := &crowd{cost: cost, offered: offered}
	for i := range n {
		c.readers = append(c.readers, Reader{Address: netip.MustParseAddr(address(i)), Connection: new(Account)})
	}
	return c
}

// compete serves crowds on one core, first come first served, for 10 s. It counts the last 7.
func compete(crowds ...*crowd) {
	var gate Gate
	shares, random, start := NewShares(), rand.New(rand.NewPCG(1, 2)), time.Now()
	const step = 5 * time.Microsecond
	free := start
	for at := start; at.Sub(start) < 10*time.Second; at = at.Add(step) {
		for _, c := range crowds {
			if random.Float64() >= c.offered*float64(step.Microseconds())/float64(c.cost) {
				continue
			}
			if free.Before(at) {
				free = at
			}
			r, waited, served := c.readers[random.IntN(len(c.readers))], free.Sub(at), 0
			if gate.Admit(1, waited, shares.Charge(r, 1, free).Limit, free) {
				shares.Charge(r, c.cost, free)
				free, served = free.Add(time.Duration(c.cost)*time.Microsecond), 1
			}
			if at.Sub(start) > 3*time.Second {
				c.asked, c.served, c.longestWait = c.asked+1, c.served+served, max(c.longestWait, waited)
			}
		}
	}
}

func TestTheBusiestReadersAreRefusedFirst(t *testing.T) {
	apart := func(i int) string { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}).String() }
	nat := func(int) string { return "192.0.2.1" }
	for name, c := range map[string]struct{ modest, greedy *crowd }{
		"one greedy connection":          {newCrowd(1000, apart, 30, .5), newCrowd(1, nat, 500, 3)},
		"many connections of an address": {newCrowd(100, apart, 30, .5), newCrowd(5000, nat, 30, 3)},
		"all behind one address":         {newCrowd(1000, nat, 30, .5), newCrowd(128, nat, 500, 3)},
		"many addresses of a network": {newCrowd(100, apart, 30, .5), newCrowd(5000, func(i int) string {
			return netip.AddrFrom16([16]byte{0x20, 1, 0x0d, 0xb8, 14: byte(i >> 8), 15: byte(i)}).String()
		}, 30, 3)},
	} {
		compete(c.modest, c.greedy)
		if m := c.modest; m.served != m.asked || m.longestWait > 25*time.Millisecond {
			t.Errorf("%s: modest readers got %d of %d, and waited up to %v", name, m.served, m.asked, m.longestWait)
		}
		if got := c.greedy.offered * float64(c.greedy.served) / float64(c.greedy.asked); got < .45 {
			t.Errorf("%s: the others got %.2f of the core, and half of it was free", name, got)
		}
	}
}

func TestAReaderGainsNothingByReconnecting(t *testing.T) {
	nat := func(int) string { return "192.0.2.1" }
	gateway, reconnecting := newCrowd(4, nat, 500, .5), newCrowd(100_000, nat, 1000, 2)
	for i := range reconnecting.readers {
		reconnecting.readers[i].New = true
	}
	compete(gateway, reconnecting)
	if gateway.served != gateway.asked || gateway.longestWait > 25*time.Millisecond {
		t.Errorf("the gateway got %d of %d, and waited up to %v", gateway.served, gateway.asked, gateway.longestWait)
	}
}

func TestARelayGetsTheShareThatItIsGiven(t *testing.T) {
	for _, weight := range []int{1, 10, 30} {
		others := newCrowd(10, func(i int) string { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}).String() }, 60, 2)
		// Refusals are charged too, so all ask for the same multiple of their share.
		relay := &crowd{readers: []Reader{{Address: netip.MustParseAddr("192.0.2.1"), Weight: weight}}, cost: 60, offered: 0.2 * float64(weight)}
		compete(others, relay)
		got, want := float64(relay.served)/float64(relay.served+others.served), float64(weight)/float64(weight+10)
		if got < 0.8*want || got > 1.2*want {
			t.Errorf("with the share of %d beside 10 readers, it got %.2f of the core, want %.2f", weight, got, want)
		}
	}
}

func TestEqualReadersShareAnOverloadedCore(t *testing.T) {
	c := newCrowd(2000, func(int) string { return "192.0.2.1" }, 30, 2)
	compete(c)
	if share := float64(c.served) / float64(c.asked); share < .48 || c.longestWait > 25*time.Millisecond {
		t.Errorf("%.2f were served at twice the capacity, and waited up to %v", share, c.longestWait)
	}
}

func TestManySmallReadersAreRefusedRatherThanLateBesideABusyOne(t *testing.T) {
	apart := func(i int) string { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}).String() }
	apps, gateway := newCrowd(10_000, apart, 30, 2), newCrowd(1, func(int) string { return "192.0.2.1" }, 30, 1)
	compete(apps, gateway)
	if share := float64(apps.served) / float64(apps.asked); share < .45 || apps.longestWait > 25*time.Millisecond {
		t.Errorf("%.2f of the apps were served at twice the capacity, and waited up to %v", share, apps.longestWait)
	}
}
