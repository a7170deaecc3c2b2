package sim

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// tasks runs blocking code on a loop, as coroutines. It is a round.Runtime.
type tasks struct {
	env     loop.Env
	running *task
	live    map[*task]bool
}

type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

var errStopped = errors.New("the process has stopped")

func (s *tasks) Now() time.Time { return time.Unix(1e9, 0).Add(s.env.Now()) }

func (s *tasks) Start(run func()) (wait func()) {
	t := &task{}
	ended := &signal{tasks: s}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if failure := recover(); failure != nil && failure != any(errStopped) {
				panic(failure)
			}
		}()
		t.yield = yield
		run()
		delete(s.live, t)
		ended.fire()
	})
	s.live[t] = true
	s.resume(t)
	return ended.wait
}

func (s *tasks) resume(t *task) {
	s.env.Post(func() {
		s.running = t
		t.next()
	})
}

func (s *tasks) sleep(d time.Duration) {
	elapsed := &signal{tasks: s}
	s.env.After(d, elapsed.fire)
	elapsed.wait()
}

func (s *tasks) close() {
	for t := range s.live {
		s.running = t
		t.stop()
	}
}

// A signal is something that happens once, and that tasks can wait for.
type signal struct {
	*tasks
	fired   bool
	waiting []*task
}

func (s *signal) fire() {
	s.fired = true
	for _, t := range s.waiting {
		s.resume(t)
	}
}

func (s *signal) wait() {
	if s.fired {
		return
	}
	s.waiting = append(s.waiting, s.running)
	if !s.running.yield(struct{}{}) {
		panic(errStopped)
	}
}

// promise makes a call that reports to a callback, and returns a function that waits for the report.
func promise[T any](s *tasks, call func(done func(T, error))) func(context.Context) (T, error) {
	var result T
	var failure error
	reported := &signal{tasks: s}
	call(func(v T, err error) {
		result, failure = v, err
		reported.fire()
	})
	return func(context.Context) (T, error) {
		reported.wait()
		return result, failure
	}
}
