package route

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var errReset = errors.New("connection reset")

func TestALoneLookupGoesAtOnceToItsPreferredReplica(t *testing.T) {
	r := newRig(t, 2)
	for slot := 0; slot < index.Slots; slot += 61 {
		want := r.peers[slot/(index.Slots/2)*3+lookup.Preferred(index.Slot(slot), 3, 1)]
		if l := r.find(slot); l.by != want || l.took != ms {
			t.Fatalf("slot %d: %v after %v, not from peer %s", slot, l.outcome, l.took, want.Addr)
		}
	}
	if r.wait(time.Second); len(r.timers) > 0 || r.hedges > 0 {
		t.Errorf("%d hedges, and an idle router has %d timers", r.hedges, len(r.timers))
	}
}

func TestLookupsGatherWhileThereIsNoRoom(t *testing.T) {
	for _, test := range []struct {
		granted, own int
		delay        time.Duration
		want         int
	}{{2, 4, ms, 2}, {4, 4, ms, 4}, {4, 1, ms, 1}, {2, 4, 20 * ms, 10}} {
		r := newRig(t, 1)
		r.config.Room = func() int { return test.own }
		for _, p := range r.peers {
			p.word.Room, p.delay = test.granted, test.delay
		}
		r.find(0)
		var all []*asked
		for i := range 50 {
			all = append(all, r.ask(i<<16))
		}
		p := r.peers[0]
		atOnce := len(p.got) - 1
		r.wait(2 * test.delay)
		if atOnce != test.want || len(p.got) != 1+test.want+1 || slices.ContainsFunc(all, func(l *asked) bool { return l.by != p }) {
			t.Errorf("%+v: %d requests at once, and %d in all", test, atOnce, len(p.got)-1)
		}
	}
}

func TestABurstIsSpreadInFullRequestsAndBounded(t *testing.T) {
	r := newRig(t, 1)
	var all []*asked
	for i := range 4 * MaxOpen {
		all = append(all, r.ask(i))
	}
	for _, p := range r.peers {
		if p.queries < MaxOpen || p.queries >= MaxOpen+MaxBatch || len(p.got) > firstRoom+MaxOpen/MaxBatch {
			t.Errorf("peer %s got %d queries in %d requests", p.Addr, p.queries, len(p.got))
		}
	}
	r.wait(5 * ms)
	if slices.ContainsFunc(all, func(l *asked) bool { return l.by == nil }) {
		t.Error("not all were answered")
	}
}

func TestLookupsShareAQueryOnlyBeforeItIsSent(t *testing.T) {
	r := newRig(t, 1)
	var all []*asked
	for _, query := range []int{1, 2, 1, 1, 2, 1 << 16} {
		all = append(all, r.start(query, timeout))
	}
	r.Flush()
	all = append(all, r.ask(1)) // an answer that is under way may be older than this lookup
	r.wait(ms)
	got := r.peers[0].got
	if len(got) != 2 || !slices.Equal(got[0].Queries, []int{1, 2, 1 << 16}) || !slices.Equal(got[1].Queries, []int{1}) {
		t.Errorf("%d requests, the first with %v", len(got), got[0].Queries)
	}
	if slices.ContainsFunc(all, func(l *asked) bool { return l.by == nil }) {
		t.Error("not all were answered")
	}
}

func TestASlowReplicaIsLeftByDegreesAndGetsItsSlotsBack(t *testing.T) {
	r := newRig(t, 1)
	for _, step := range []struct {
		delay     time.Duration
		low, high float64
	}{{ms, 1, 1}, {2 * ms, 1, 1}, {4 * ms, 0.6, 0.9}, {6 * ms, 0.1, 0.6}, {45 * ms, 0, 0.01}, {ms, 1, 1}} {
		r.peers[0].delay = step.delay
		r.steady(time.Second)
		before, hedges := r.queries(), r.hedges
		share := r.steady(time.Second)
		after := r.queries()
		if uneven := after[1] - before[1] - (after[2] - before[2]); share < step.low || share > step.high || max(uneven, -uneven) > 50 || r.hedges > hedges+50 {
			t.Errorf("at %v it has a share of %.2f, with %d hedges. Queries went from %v to %v.", step.delay, share, r.hedges-hedges, before, after)
		}
	}
}

func TestAReplicaThatFailsOrIsBehindIsLeftForASecond(t *testing.T) {
	for name, harm := range map[string]func(*peer){"fails": func(p *peer) { p.failure = errReset }, "is behind": func(p *peer) { p.word.Behind = true }} {
		r := newRig(t, 1)
		p := r.peers[0]
		harm(p)
		r.steady(2500 * ms)
		if p.queries < 3 || p.queries > 6 {
			t.Errorf("one that %s got %d queries", name, p.queries)
		}
		p.failure, p.word.Behind = nil, false
		if r.wait(shunFor); r.steady(100*ms) != 1 {
			t.Errorf("one that %s no more is still left", name)
		}
	}
}

func TestNoLookupWaitsToLearnThatAReplicaIsStillDown(t *testing.T) {
	r := newRig(t, 1)
	p := r.peers[0]
	p.delay, p.failure = 3*time.Second, errReset
	for range 3 {
		r.find(0)
		r.wait(p.delay + shunFor)
		before := p.queries
		if l := r.find(0); l.outcome != nil || l.took > ms || p.queries != before+1 {
			t.Errorf("a lookup took %v with %v, and the replica got %d", l.took, l.outcome, p.queries-before)
		}
	}
	r.wait(p.delay + shunFor)
	p.delay, p.failure = ms, nil
	r.find(0)
	others := r.peers[1].queries + r.peers[2].queries
	if l := r.find(0); l.by != p || r.peers[1].queries+r.peers[2].queries != others {
		t.Error("once it has answered, it is not asked alone")
	}
}

func TestWhatIsHedged(t *testing.T) {
	for name, test := range map[string]struct {
		harm   func(*rig)
		hedges int
		took   time.Duration
	}{
		"a silent replica":          {func(r *rig) { r.peers[0].delay = silent }, 1, 13 * ms},
		"a usual pause":             {func(r *rig) { r.peers[0].delay = usualPause }, 0, usualPause},
		"an answer that is put off": {func(r *rig) { r.peers[0].delay, r.peers[0].postpones = time.Second, true }, 0, time.Second},
		"the asker is slow":         {func(r *rig) { r.peers[0].delay, r.lag = 200*ms, usualPause }, 0, 200 * ms},
		"no other would do better": {func(r *rig) {
			r.peers[1].word.Behind, r.peers[2].word.Behind = true, true
			r.hear(r.peers[1])
			r.hear(r.peers[2])
			r.peers[0].delay = 200 * ms
		}, 0, 200 * ms},
	} {
		r := newRig(t, 1)
		r.steady(100 * ms)
		test.harm(r)
		if l := r.find(0); l.by == nil || r.hedges != test.hedges || l.took != test.took {
			t.Errorf("%s: %v after %v, with %d hedges", name, l.outcome, l.took, r.hedges)
		}
	}
}

func TestHedgesKeepToTheirBudgetUntilATargetIsLost(t *testing.T) {
	r := newRig(t, 100)
	r.steady(100 * ms)
	const lookups = 3000
	var all []*asked
	for i := 0; len(all) < lookups; i += 7 {
		if l := r.start(i, timeout); lookup.Preferred(l.Slot, 3, 1) == 0 {
			all = append(all, l)
		}
	}
	for i := 0; i < len(r.peers); i += 3 {
		r.peers[i].delay = silent
	}
	r.Flush()
	if r.wait(lostAfter - ms); r.hedges != hedgeBurst+2*len(r.peers) {
		t.Errorf("%d hedges at first", r.hedges)
	}
	if r.wait(lostAfter / 2); slices.ContainsFunc(all, func(l *asked) bool { return l.by == nil }) {
		t.Errorf("some lookups still wait for a lost target, after %d hedges", r.hedges)
	}
}

func TestALookupThatWasPutOffLeavesATargetThatIsLost(t *testing.T) {
	r := newRig(t, 1)
	r.peers[0].delay, r.peers[0].postpones = silent, true
	l := r.ask(0)
	r.wait(ms)
	r.peers[0].postpones = false
	r.ask(1)
	if r.wait(2 * lostAfter); l.by == nil {
		t.Error("it still waits")
	}
}

func TestRetries(t *testing.T) {
	overloaded, refuses, dead, well := peer{refusal: ErrOverloaded}, peer{refusal: ErrRefused}, peer{failure: errReset}, peer{}
	for name, test := range map[string]struct {
		peers [3]peer
		want  error
		tries []int
	}{
		"the last one answers":  {[3]peer{overloaded, dead, well}, nil, []int{1, 1, 1}},
		"all refuse":            {[3]peer{refuses, refuses, refuses}, ErrUnavailable, []int{1, 1, 1}},
		"overload is the cause": {[3]peer{overloaded, dead, refuses}, ErrOverloaded, []int{1, 1, 1}},
		"none can be reached":   {[3]peer{dead, dead, dead}, errReset, []int{2, 1, 1}},
	} {
		r := newRig(t, 1)
		for i, p := range r.peers {
			p.refusal, p.failure = test.peers[i].refusal, test.peers[i].failure
		}
		if l := r.find(0); !errors.Is(l.outcome, test.want) || !slices.Equal(r.queries(), test.tries) {
			t.Errorf("%s: %v after tries %v", name, l.outcome, r.queries())
		}
	}
}

func TestRetriesAddNothingToAnOverload(t *testing.T) {
	r := newRig(t, 1)
	for _, p := range r.peers {
		p.refusal = ErrOverloaded
	}
	const lookups = 1000
	for i := range lookups {
		if l := r.find(i * 61); !errors.Is(l.outcome, ErrOverloaded) {
			t.Fatal(l.outcome)
		}
	}
	counts := r.queries()
	if sent := counts[0] + counts[1] + counts[2]; sent <= lookups || sent > lookups*101/100 {
		t.Errorf("%d lookups took %v queries", lookups, counts)
	}
}

func TestALookupThatWasMovedUnsentMayReturn(t *testing.T) {
	r := newRig(t, 1)
	r.peers[1].word.Room = 1
	r.find(64)
	r.peers[0].failure, r.peers[1].delay, r.peers[2].failure = errReset, 100*ms, errReset
	r.ask(64)
	if l := r.find(1<<16 | 64); l.by != r.peers[1] {
		t.Errorf("with one replica alive: %v", l.outcome)
	}
}

func TestOnlyAGroupThatIsOutOfReachIsAskedThroughAnother(t *testing.T) {
	for name, test := range map[string]struct {
		harm      func(*peer)
		forwarded bool
	}{
		"dead":       {func(p *peer) { p.failure = errReset }, true},
		"silent":     {func(p *peer) { p.delay = silent }, true},
		"overloaded": {func(p *peer) { p.refusal = ErrOverloaded }, false},
		"slow":       {func(p *peer) { p.delay = 200 * ms }, false},
	} {
		r := newRig(t, 3)
		r.table.Forwarders = r.table.Groups[2]
		for _, p := range r.peers[:3] {
			test.harm(p)
		}
		for i := range 30 {
			if l := r.find(i); test.forwarded != slices.Contains(r.peers[3:6], l.by) {
				t.Errorf("%s: lookup %d gave %v after %v, and queries were %v", name, i, l.outcome, l.took, r.queries())
				break
			}
		}
	}
}

func TestALookupEndsAtItsDeadlineHoweverSlowAnswersUsuallyAre(t *testing.T) {
	for _, usual := range []time.Duration{ms, 200 * ms, 2 * time.Second} {
		r := newRig(t, 1)
		for _, p := range r.peers {
			p.delay = usual
		}
		for i := range 50 {
			r.find(i)
		}
		for _, p := range r.peers {
			p.delay = silent
		}
		for _, timeLeft := range []time.Duration{timeout, 100 * ms} {
			l := r.start(0, timeLeft)
			r.Flush()
			if r.wait(timeLeft + 2*usualPause); !errors.Is(l.outcome, ErrUnavailable) || l.took < timeLeft {
				t.Errorf("answers took %v, and a lookup with %v left has ended: %v", usual, timeLeft, l.ended)
			}
		}
	}
}

func TestEveryLookupEndsOnceWhateverItsTargetsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, 2)
		if rapid.Bool().Draw(t, "forwarders") {
			r.table.Forwarders = r.table.Groups[0]
		}
		for _, p := range r.peers {
			p.delay = silent
		}
		var all []*asked
		ended := map[*Request[int]]bool{}
		open := func() (requests []*Request[int]) {
			for _, p := range r.peers {
				requests = append(requests, p.got...)
			}
			return slices.DeleteFunc(requests, func(request *Request[int]) bool { return ended[request] })
		}
		anyRequest := func(t *rapid.T) *Request[int] {
			requests := open()
			if len(requests) == 0 {
				t.Skip()
			}
			return requests[rapid.IntRange(0, len(requests)-1).Draw(t, "request")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"ask": func(t *rapid.T) {
				for _, query := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 64, 128, 1 << 15, 1 << 16}), 1, 6).Draw(t, "queries") {
					all = append(all, r.start(query, timeout))
				}
			},
			"reply": func(t *rapid.T) {
				request := anyRequest(t)
				id := rapid.IntRange(0, len(request.Queries)-1).Draw(t, "id")
				r.hear(request.To.Link.(*peer))
				if request.Awaits(id) && rapid.Bool().Draw(t, "later") {
					request.Postponed(id)
				} else {
					r.settle(request, id, rapid.SampledFrom([]error{nil, ErrOverloaded, ErrRefused}).Draw(t, "refusal"))
				}
			},
			"end": func(t *rapid.T) {
				request := anyRequest(t)
				request.End(errReset)
				ended[request] = true
			},
			"wait": func(t *rapid.T) {
				r.wait(rapid.SampledFrom([]time.Duration{ms, 15 * ms, 300 * ms, timeout}).Draw(t, "time"))
			},
			"": func(t *rapid.T) {
				r.Flush()
				for _, l := range all {
					if !l.ended && r.now > l.began+timeout+2*usualPause {
						t.Fatal("a lookup is past its deadline")
					}
				}
			},
		})
		r.wait(timeout + time.Second)
		for _, request := range open() {
			request.End(errReset)
		}
		r.Flush()
		r.wait(time.Second)
		sent := 0
		for _, p := range r.peers {
			if sent += p.queries; p.open != 0 || p.awaitedSince != 0 || len(p.waiting)+len(p.underWay) > 0 {
				t.Fatalf("an idle target is left as %+v", p.Target)
			}
		}
		if slices.ContainsFunc(all, func(l *asked) bool { return !l.ended }) || sent > maxTries*len(all) || len(r.timers) > 0 {
			t.Fatalf("%d lookups took %d queries, and left %d timers", len(all), sent, len(r.timers))
		}
	})
}

func TestLookupsThatMayGatherShareARequestEveryFewMilliseconds(t *testing.T) {
	r := newRig(t, 1)
	p := r.peers[0]
	ask := func(i int, gathers bool) *asked {
		defer r.Flush()
		l := &asked{rig: r, began: r.now}
		l.Query, l.Deadline, l.Caller, l.Gathers = i<<16, r.Now().Add(timeout), l, gathers
		r.Start(&l.Call, r.Now())
		return l
	}
	var all []*asked
	for i := range 400 {
		all = append(all, ask(i, true))
		r.wait(gatherFor / 10)
	}
	r.wait(2 * gatherFor)
	if len(p.got) != 41 || all[0].took != p.delay {
		t.Errorf("400 lookups made %d requests, and the first took %v", len(p.got), all[0].took)
	}
	if i := slices.IndexFunc(all, func(l *asked) bool { return l.by != p || l.took > gatherFor+p.delay }); i >= 0 {
		t.Errorf("lookup %d took %v, or left its replica", i, all[i].took)
	}

	ask(0, true)
	held, hurried := ask(1, true), ask(2, false)
	if r.wait(p.delay); !held.ended || !hurried.ended {
		t.Error("a lookup that may not gather waited, or left the others behind")
	}
	r.wait(gatherFor)
	for _, other := range r.peers[1:] {
		other.launchedAt = r.Router.now() + p.delay
	}
	p.refusal = ErrRefused
	refused := ask(3, true)
	if r.wait(2 * ms); refused.by == nil {
		t.Error("a second try waited for others")
	}
}

func TestRequestsAreSpacedOnlyForAHotKeyAtABusyTarget(t *testing.T) {
	for name, test := range map[string]struct {
		room, keys int
		queueing   time.Duration
		spaced     bool
	}{
		"short of CPU":       {1, 1, 0, true},
		"a queue on the way": {4, 1, 3 * ms / 2, true},
		"idle":               {2, 1, 0, false},
		"many keys":          {1, 400, 0, false},
	} {
		r := newRig(t, 1)
		p := r.peers[0]
		p.word.Room = test.room
		for range 50 {
			if l := r.find(0); l.took != p.delay {
				t.Fatalf("%s: a caller that awaits each answer waited for %v", name, l.took)
			}
		}
		p.delay += test.queueing
		for i := range 600 {
			if i == 200 {
				p.got = nil
			}
			r.ask(i % test.keys << 16)
			r.wait(hotGap / 20)
		}
		if requests := len(p.got); requests < 20 || requests <= 21 != test.spaced {
			t.Errorf("%s: 400 lookups made %d requests", name, requests)
		}
		if l := r.find(1 << 30); l.took > 2*p.delay {
			t.Errorf("%s: another key waited for %v", name, l.took)
		}
	}
}

func TestALookupWhoseRequestIsReleasedAllocatesNothing(t *testing.T) {
	if race.Enabled {
		t.Skip("pools drop some of what they are given")
	}
	r := newRig(t, 1)
	var sent *Request[int]
	r.config.Send = func(request *Request[int]) { sent = request }
	var c Call[int]
	allocations := testing.AllocsPerRun(100, func() {
		c = Call[int]{Deadline: r.Now().Add(timeout)}
		r.Start(&c, r.Now())
		r.Flush()
		for range sent.Answered(0) {
			if !c.Reusable() {
				t.Fatal("a call that was tried once is not reusable")
			}
		}
		sent.Release()
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestALookupWaitsForRoomNoLongerAtASlowTarget(t *testing.T) {
	r := newRig(t, 1)
	sent, last := r.queries(), r.now
	for i := range 300 {
		for _, p := range r.peers { // they slow down by degrees, since one that falls silent gets ever fewer requests
			p.word.Room, p.delay = 1, ms+time.Duration(i)*ms/10
		}
		r.ask(i << 16)
		r.wait(ms)
		if now := r.queries(); !slices.Equal(now, sent) {
			sent, last = now, r.now
		} else if r.now-last > 9*ms {
			t.Fatalf("after %d ms, lookups have waited %v to be sent", i, r.now-last)
		}
	}
	if requests := len(r.peers[0].got); requests > 300/4 {
		t.Errorf("300 lookups took %d requests", requests)
	}
}

func TestAnAskerKeepsAHotKeyAtOneReplicaOfItsOwn(t *testing.T) {
	chosen := map[int]int{}
	for asker := range 30 {
		r := newRig(t, 1)
		r.wait(time.Duration(asker) * 37 * time.Microsecond)
		// The replicas take turns at being the slowest, as they do when all askers move together.
		run := func(period time.Duration) {
			for end := r.now + period; r.now < end; r.wait(hotGap / 20) {
				for i, p := range r.peers {
					p.word.Room, p.delay = 1, 2*ms+time.Duration((int(r.now/(40*ms))+i)%3)*6*ms
				}
				r.ask(0)
			}
		}
		run(time.Second)
		for _, p := range r.peers {
			p.got = nil
		}
		run(100 * hotGap)
		requests := []int{len(r.peers[0].got), len(r.peers[1].got), len(r.peers[2].got)}
		if all := requests[0] + requests[1] + requests[2]; all > 105 {
			t.Fatalf("in 100 gaps the replicas got %v requests", requests)
		}
		favourite := slices.Index(requests, slices.Max(requests))
		chosen[favourite]++

		r.peers[favourite].delay = silent
		for range 200 {
			r.ask(0)
			r.wait(ms)
		}
		if l := r.find(0); l.by == nil || l.took > 40*ms {
			t.Fatalf("once its replica was silent, the key took %v: %v", l.took, l.outcome)
		}
	}
	if min(chosen[0], chosen[1], chosen[2]) < 5 {
		t.Errorf("30 askers chose these replicas: %v", chosen)
	}
}

// An overloaded server is silent until it refuses a request, and can answer in time only those that came later.
func TestLookupsKeepLeavingWhileARequestWaitsInAQueue(t *testing.T) {
	r := newRig(t, 1)
	for _, p := range r.peers {
		p.word.Room = 1
	}
	r.Table().Groups[0] = r.Table().Groups[0][:1]
	p := r.peers[0]
	r.find(0)
	p.failure = ErrOverloaded
	r.find(0)
	p.failure, p.delay = nil, time.Second
	sent, last := len(p.got), r.now
	for i := range 500 {
		r.ask(i << 16)
		r.wait(ms)
		if len(p.got) > sent {
			sent, last = len(p.got), r.now
		} else if i < 40 && r.now-last > 9*ms {
			t.Fatalf("after %d ms of silence, lookups have waited %v to be sent", i, r.now-last)
		}
	}
	if sent > 15 {
		t.Errorf("a target got %d requests in half a second of silence", sent)
	}
}
