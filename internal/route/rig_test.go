package route

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	ms      = time.Millisecond
	timeout = 5 * time.Second
	// silent is the delay of a peer that never replies.
	silent = time.Duration(-1)
)

// A rig is a router on a clock of its own, with peers that reply as they are told.
type rig struct {
	rapid.TB
	*Router[int]
	peers []*peer
	// lag makes the router's timers late.
	lag    time.Duration
	hedges int

	now    time.Duration
	timers []timer
}

type timer struct {
	at time.Duration
	f  func()
}

type peer struct {
	*Target[int]
	delay time.Duration
	// refusal is said of each query, and failure ends each request.
	refusal, failure error
	postpones        bool
	word             Word
	// got has all its requests, and queries counts theirs.
	got     []*Request[int]
	queries int
}

// newRig returns groups of three peers that answer in a millisecond.
func newRig(t rapid.TB, groups int) *rig {
	r := &rig{TB: t}
	r.Router = New(Config[int]{Send: r.send, Clock: r, Hedged: func() { r.hedges++ }})
	table := &Table[int]{Groups: make([][]*Target[int], groups)}
	for i := range 3 * groups {
		p := &peer{Target: r.NewTarget(fmt.Sprint(i)), delay: ms, word: Word{Room: 4}}
		p.Link, r.peers, table.Groups[i/3] = p, append(r.peers, p), append(table.Groups[i/3], p.Target)
	}
	for g := range groups {
		table.Shards = append(table.Shards, lookup.Shard{Last: index.Slot((g+1)*index.Slots/groups - 1), Group: g})
	}
	r.SetTable(table)
	return r
}

func (r *rig) Now() time.Time { return time.Unix(1<<30, 0).Add(r.now) }

func (r *rig) After(d time.Duration, f func()) { r.at(r.now+d+r.lag, f) }

func (r *rig) at(at time.Duration, f func()) {
	i, _ := slices.BinarySearchFunc(r.timers, at+1, func(t timer, at time.Duration) int { return cmp.Compare(t.at, at) })
	r.timers = slices.Insert(r.timers, i, timer{at, f})
}

func (r *rig) wait(d time.Duration) {
	end := r.now + d
	for len(r.timers) > 0 && r.timers[0].at <= end {
		t := r.timers[0]
		r.timers, r.now = r.timers[1:], t.at
		t.f()
	}
	r.now = end
}

func (r *rig) send(request *Request[int]) {
	p := request.To.Link.(*peer)
	p.got, p.queries = append(p.got, request), p.queries+len(request.Queries)
	if p.postpones {
		r.at(r.now+ms, func() {
			r.hear(p)
			for id := range request.Queries {
				request.Postponed(id)
			}
			r.Flush()
		})
	}
	if p.delay != silent {
		r.at(r.now+max(p.delay, ms), func() { r.reply(request) })
	}
}

func (r *rig) hear(p *peer) {
	p.word.Arrived = r.Now()
	p.Hear(p.word)
}

// reply settles what is left of a request, and ends it.
func (r *rig) reply(request *Request[int]) {
	defer r.Flush()
	p := request.To.Link.(*peer)
	if p.failure == nil {
		r.hear(p)
		for id := range request.Queries {
			r.settle(request, id, p.refusal)
		}
	}
	request.End(p.failure)
}

func (r *rig) settle(request *Request[int], id int, refusal error) {
	if !request.Awaits(id) {
		return
	}
	if refusal != nil {
		request.Refused(id, refusal)
		return
	}
	for caller := range request.Answered(id) {
		l := caller.(*asked)
		if l.Fail(nil); l.Query != request.Queries[id] {
			r.Fatalf("query %d got the answer to %d", l.Query, request.Queries[id])
		}
		l.by = request.To.Link.(*peer)
	}
}

// asked is a lookup, with what has become of it.
type asked struct {
	Call[int]
	rig         *rig
	began, took time.Duration
	ended       bool
	outcome     error
	by          *peer
}

func (l *asked) Fail(err error) {
	if l.ended {
		l.rig.Fatal("a lookup ended twice")
	}
	l.ended, l.outcome, l.took = true, err, l.rig.now-l.began
}

// start begins a lookup, whose slot is the low bits of its query.
func (r *rig) start(query int, timeLeft time.Duration) *asked {
	l := &asked{rig: r, began: r.now}
	l.Query, l.Slot, l.Deadline, l.Caller = query, index.Slot(query), r.Now().Add(timeLeft), l
	r.Start(&l.Call, r.Now())
	return l
}

func (r *rig) ask(query int) *asked {
	defer r.Flush()
	return r.start(query, timeout)
}

// find returns once a lookup has ended.
func (r *rig) find(query int) *asked {
	l := r.ask(query)
	for !l.ended {
		if r.wait(ms); r.now > l.began+2*timeout {
			r.Fatal("a lookup never ended")
		}
	}
	return l
}

// steady asks a lookup for each of three peers every millisecond, and returns the share of the first one's that it answered.
func (r *rig) steady(period time.Duration) (share float64) {
	var all []*asked
	for i := range int(period / ms) {
		all = append(all, r.ask(i<<16|i%64))
		r.ask(64)
		r.ask(128)
		r.wait(ms)
	}
	r.wait(50 * ms)
	for _, l := range all {
		if l.by == nil {
			r.Fatalf("a lookup has no answer, but %v", l.outcome)
		}
		if l.by == r.peers[0] {
			share++
		}
	}
	return share / float64(len(all))
}

func (r *rig) queries() (counts []int) {
	for _, p := range r.peers {
		counts = append(counts, p.queries)
	}
	return counts
}
