// Package scripted is a loop.Env for tests of one state machine. The test moves the clock, and reads what was sent.
package scripted

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Log discards what it is given.
var Log = slog.New(slog.DiscardHandler)

// An Env runs everything on the goroutine that calls Run.
type Env struct {
	loop.InstantLinks
	t      testing.TB
	now    time.Duration
	random *rand.Rand
	// timers are in the order in which they run.
	timers []timer
	sent   []Sent[replication.Message]
}

type timer struct {
	at  time.Duration
	run func()
}

// A Sent is a message and where it went.
type Sent[M replication.Message] struct {
	To      loop.Addr
	Message M
}

// New returns an Env whose clock shows an hour.
func New(t testing.TB) *Env { return &Env{t: t, now: time.Hour, random: rand.New(rand.NewPCG(1, 2))} }

// Run lets d pass.
func (e *Env) Run(d time.Duration) {
	end := e.now + d
	for len(e.timers) > 0 && e.timers[0].at <= end {
		next := e.timers[0]
		e.now, e.timers = next.at, e.timers[1:]
		next.run()
	}
	e.now = end
}

// Take returns the messages of a kind that were sent since it was last called for that kind.
func Take[M replication.Message](e *Env) (taken []Sent[M]) {
	e.sent = slices.DeleteFunc(e.sent, func(s Sent[replication.Message]) bool {
		m, ok := s.Message.(M)
		if ok {
			taken = append(taken, Sent[M]{s.To, m})
		}
		return ok
	})
	return taken
}

// Send implements loop.Env, as do the methods after it.
func (e *Env) Send(to loop.Addr, _ loop.Lane, payload []byte) {
	m, err := replication.Decode(payload)
	if err != nil {
		e.t.Fatal(err)
	}
	e.sent = append(e.sent, Sent[replication.Message]{to, m})
}

func (e *Env) Now() time.Duration { return e.now }
func (e *Env) Rand() *rand.Rand   { return e.random }
func (e *Env) Halt(err error)     { e.t.Fatal(err) }
func (e *Env) Post(f func())      { e.After(0, f) }

func (e *Env) After(d time.Duration, f func()) {
	i := len(e.timers)
	for i > 0 && e.timers[i-1].at > e.now+d {
		i--
	}
	e.timers = slices.Insert(e.timers, i, timer{e.now + d, f})
}

func (e *Env) Work(_ loop.Queue, work, done func()) {
	e.Post(func() {
		if work(); done != nil {
			done()
		}
	})
}
