package loop

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"time"
)

// A Loop is the Env of a real process.
type Loop struct {
	// Network must be set before Run.
	Network
	// Links must be set with it, unless it delivers at once.
	Links

	start  time.Duration
	random *rand.Rand
	events *fifo
	queues map[Queue]*fifo // used only on the loop
	jobs   sync.WaitGroup
	// guests is held by a goroutine that runs events in the loop's place.
	guests sync.Mutex

	ctx context.Context
	end context.CancelCauseFunc
}

// New returns a loop that is not yet running. Until Run, its creator may use it as if on the loop.
func New() *Loop {
	var seed [32]byte
	cryptorand.Read(seed[:])
	l := &Loop{
		Links:  InstantLinks{},
		start:  uptime(),
		random: rand.New(rand.NewChaCha8(seed)),
		events: newFifo(),
		queues: map[Queue]*fifo{},
	}
	l.ctx, l.end = context.WithCancelCause(context.Background())
	return l
}

// Run runs the loop until ctx ends, when it returns nil, or until Halt, when it
// returns that error. It waits for the jobs that have begun and drops the rest.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { l.end(nil) })()
	l.events.serve(l.ctx)
	l.guests.Lock()   // none comes after this one, since ctx has ended
	l.guests.Unlock() //nolint:staticcheck,gocritic // it only waits
	l.jobs.Wait()
	if err := context.Cause(l.ctx); err != context.Canceled { //nolint:errorlint // a Halt may wrap a cancellation
		return err
	}
	return nil
}

// Done is closed once nothing more will run on the loop.
func (l *Loop) Done() <-chan struct{} { return l.ctx.Done() }

// Context ends when Done is closed. A job that may block for long must heed it, since Run waits for jobs.
func (l *Loop) Context() context.Context { return l.ctx }

// Deliver runs f on the loop and waits for it to start. A connection that
// delivers its messages this way cannot fill the loop's memory. The caller must hold no lock.
func (l *Loop) Deliver(f func()) {
	if l.runHere(f) {
		return
	}
	started := make(chan struct{})
	l.Post(func() {
		close(started)
		f()
	})
	select {
	case <-started:
	case <-l.ctx.Done():
	}
}

// runHere runs f on the calling goroutine if the loop is idle, and reports whether it was.
// In a process that mostly sleeps, waking a second thread costs more than most events do.
func (l *Loop) runHere(f func()) bool {
	if !l.events.claim() {
		return false
	}
	l.guests.Lock()
	defer l.guests.Unlock()
	if l.ctx.Err() == nil {
		f()
	}
	l.events.runBatch(l.ctx) // what f has posted
	l.events.release()
	return true
}

func (l *Loop) runHereOrPost(f func()) {
	if !l.runHere(f) {
		l.Post(f)
	}
}

// Now implements Env.
func (l *Loop) Now() time.Duration { return uptime() - l.start }

// Post implements Env.
func (l *Loop) Post(f func()) { l.events.push(f) }

// After implements Env.
func (l *Loop) After(d time.Duration, f func()) { time.AfterFunc(d, func() { l.runHereOrPost(f) }) }

// Rand implements Env.
func (l *Loop) Rand() *rand.Rand { return l.random }

// Halt implements Env.
func (l *Loop) Halt(err error) { l.end(err) }

// Work implements Env.
func (l *Loop) Work(q Queue, work, done func()) {
	jobs := l.queues[q]
	if jobs == nil {
		jobs = newFifo()
		l.queues[q] = jobs
		l.jobs.Go(func() { jobs.serve(l.ctx) })
	}
	jobs.push(func() {
		work()
		if done != nil && jobs.lastJob() {
			l.runHereOrPost(done)
		} else if done != nil {
			l.Post(done)
		}
	})
}
