// Package world runs many state machines on one goroutine, over a simulated
// clock, network and disks. Every choice comes from one seed, so a run replays exactly.
package world

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A World holds the processes and all that is due to happen to them.
type World struct {
	// Rand is for the test's own choices too.
	Rand *rand.Rand
	// Weather may be changed at any time.
	Weather Weather
	// Drift is the most by which a process's clock runs fast or slow, as a fraction.
	Drift float64
	// Log, if not nil, receives what the processes log.
	Log io.Writer

	seed      uint64
	now       time.Duration
	events    events
	count     uint64
	processes map[loop.Addr]*Process
	cut       map[link]int
	narrow    map[link]bool
	delays    map[link]time.Duration
	arrivals  map[route]time.Duration
	rated     map[link]*Link
	flows     map[route]*flow
	trace     hash.Hash64 // of every message so far, with its time and route
}

// Weather is how the network treats every message.
type Weather struct {
	// Delay is the most that an ordinary message takes.
	Delay time.Duration
	// Loss is the chance that a message is lost.
	Loss float64
	// Straggle is the chance that a message takes up to StraggleDelay more, and is overtaken.
	Straggle      float64
	StraggleDelay time.Duration
}

// Calm is a healthy network.
var Calm = Weather{Delay: 2 * time.Millisecond}

type link struct{ from, to loop.Addr }

type route struct {
	link
	lane loop.Lane
}

// New returns an empty world with calm weather.
func New(seed uint64) *World {
	return &World{
		seed: seed, Rand: rand.New(rand.NewPCG(seed, 0)), Weather: Calm, trace: fnv.New64a(),
		processes: map[loop.Addr]*Process{}, cut: map[link]int{}, narrow: map[link]bool{},
		delays: map[link]time.Duration{}, arrivals: map[route]time.Duration{}, rated: map[link]*Link{}, flows: map[route]*flow{},
	}
}

// Now returns the true time, which no process knows.
func (w *World) Now() time.Duration { return w.now }

// After runs f once d has passed.
func (w *World) After(d time.Duration, f func()) {
	w.count++
	heap.Push(&w.events, event{w.now + d, w.count, f})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done holds, and reports whether it did within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	return true
}

// Chance returns true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Upto returns a random time from 0 to d.
func (w *World) Upto(d time.Duration) time.Duration {
	return time.Duration(w.Rand.Int64N(int64(d) + 1))
}

// Pick returns one of items.
func Pick[T any](w *World, items []T) T { return items[w.Rand.IntN(len(items))] }

// Millis returns one of the given numbers of milliseconds.
func (w *World) Millis(choices ...int) time.Duration {
	return time.Duration(Pick(w, choices)) * time.Millisecond
}

// Cut loses all that the processes in from send to those in to, until mend is called.
func (w *World) Cut(from, to []*Process) (mend func()) {
	add := func(n int) {
		for _, a := range from {
			for _, b := range to {
				if a != b {
					w.cut[link{a.Addr, b.Addr}] += n
				}
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// Split is Cut in both directions.
func (w *World) Split(a, b []*Process) (mend func()) {
	there, back := w.Cut(a, b), w.Cut(b, a)
	return func() { there(); back() }
}

// LoseBulk loses what the processes in from send to those in to on the bulk lane, as a link does that drops large packets.
func (w *World) LoseBulk(from, to []*Process) {
	for _, a := range from {
		for _, b := range to {
			w.narrow[link{a.Addr, b.Addr}] = true
		}
	}
}

// MendBulk ends every such loss.
func (w *World) MendBulk() { clear(w.narrow) }

// Delay adds d to all that the processes in from send to those in to.
func (w *World) Delay(from, to []*Process, d time.Duration) {
	for _, a := range from {
		for _, b := range to {
			w.delays[link{a.Addr, b.Addr}] = d
		}
	}
}

// Close stops every process.
func (w *World) Close() {
	for _, p := range w.processes {
		p.end()
	}
}

func (w *World) send(from *Process, to loop.Addr, lane loop.Lane, payload []byte) {
	w.trace.Write(append(binary.AppendUvarint([]byte(from.Addr+to), uint64(w.now)), byte(lane)))
	if lane == loop.Bulk && bytes.Contains(payload, []byte("MANIFEST-")) { // A copy of Pebble's manifest has times from the real clock.
		w.trace.Write(binary.AppendUvarint(nil, uint64(len(payload))))
	} else {
		w.trace.Write(payload)
	}
	r, target := route{link{from.Addr, to}, lane}, w.processes[to]
	if target == nil || w.cut[r.link] > 0 || lane == loop.Bulk && w.narrow[r.link] || len(payload) > loop.MaxMessageSize || w.Chance(w.Weather.Loss) {
		return
	}
	message := loop.Message{From: from.Addr, Role: from.Role, Payload: slices.Clone(payload)}
	w.cross(from, r, len(payload), func() { w.deliver(r, target, message) })
}

func (w *World) deliver(r route, target *Process, message loop.Message) {
	at := max(w.arrivals[r], w.now+w.delays[r.link]+w.Upto(w.Weather.Delay))
	if w.Chance(w.Weather.Straggle) {
		at += w.Upto(w.Weather.StraggleDelay)
	} else {
		w.arrivals[r] = at
	}
	w.After(at-w.now, func() {
		if l := target.incarnation; l != nil {
			l.run(func() { l.program.Receive(message) })
		}
	})
}

type event struct {
	at    time.Duration
	count uint64
	run   func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].count < e[j].count
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = slices.Delete(*e, len(*e)-1, len(*e))
	return last
}
