package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const stepSize = 2 << 20

var entries = []index.Run{{Data: make([]byte, stepSize)}}

// A leader commits so many bytes a second, and turns steps away as the real one does. With no pace it takes nothing.
type leader struct {
	wire.Callbacks
	pace int

	mu                    sync.Mutex
	received              []string
	held                  int
	freeAt                time.Time
	committed, turnedAway atomic.Int64
}

func (l *leader) Commit(step control.Step, done func(control.Receipt, error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.received = append(l.received, step.Source+string(step.Command))
	size, wait := step.Size(), control.MaxHold
	if l.pace > 0 {
		wait = min(max(time.Until(l.freeAt), 0)+time.Duration(size)*time.Second/time.Duration(l.pace), control.MaxHold)
	}
	if l.held+size > control.MaxHeld {
		l.turnedAway.Add(1)
		time.AfterFunc(10*time.Millisecond, func() { done(control.Receipt{}, control.ErrBusy) })
		return
	}
	if l.held += size; wait < control.MaxHold {
		l.freeAt = time.Now().Add(wait)
	}
	time.AfterFunc(wait, func() {
		l.mu.Lock()
		l.held -= size
		l.mu.Unlock()
		if wait == control.MaxHold {
			l.turnedAway.Add(1)
			done(control.Receipt{}, control.ErrBusy)
		} else {
			l.committed.Add(int64(size))
			done(control.Receipt{}, nil)
		}
	})
}

func TestWorkersKeepTheLeaderBusyAndNoStepIsTurnedAway(t *testing.T) {
	const seconds, stepsOfEach = 30, 32
	for _, workers := range []int{1, 2, 8} {
		for _, pace := range []int{10 << 20, 100 << 20, 500 << 20} {
			synctest.Test(t, func(t *testing.T) {
				l, end := &leader{pace: pace}, time.Now().Add(seconds*time.Second)
				var chains sync.WaitGroup
				for range workers {
					catalog := wire.Blocking(New(l, func() int { return workers }))
					for chain := range stepsOfEach {
						chains.Go(func() {
							for time.Now().Before(end) {
								_, _ = catalog.Commit(control.Step{Source: fmt.Sprint(chain), Runs: entries})(context.Background()) // the leader counts failures
							}
						})
					}
				}
				time.Sleep(time.Until(end))
				committed := l.committed.Load()
				if chains.Wait(); l.turnedAway.Load() > 0 || committed < int64(pace)*seconds*95/100 {
					t.Errorf("%d workers at %d MiB/s: %d MiB were committed, and %d steps turned away", workers, pace>>20, committed>>20, l.turnedAway.Load())
				}
			})
		}
	}
}

func TestALightStepWaitsOnlyForItsOwnChainAndChainsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &leader{pace: stepSize}
		o := New(l, func() int { return 1 })
		for _, name := range []string{"a1", "a2", "a3", "a4", "b1", "a5 light", "c1 light", "b2 light"} {
			step := control.Step{Source: name[:1], Command: []byte(name[1:2])}
			if len(name) == 2 {
				step.Runs = entries
			}
			o.Commit(step, func(control.Receipt, error) {})
		}
		time.Sleep(time.Minute)
		l.mu.Lock()
		defer l.mu.Unlock()
		if want := []string{"a1", "c1", "a2", "b1", "b2", "a3", "a4", "a5"}; !slices.Equal(l.received, want) {
			t.Errorf("the leader got %v, want %v", l.received, want)
		}
	})
}

func TestEveryChainSoonLearnsThatTheCatalogTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, began := wire.Blocking(New(&leader{}, func() int { return 1 })), time.Now()
		var waits []func(context.Context) (control.Receipt, error)
		for i := range 64 {
			waits = append(waits, catalog.Commit(control.Step{Source: fmt.Sprint(i % 16), Runs: entries}))
		}
		for _, wait := range waits {
			if _, err := wait(t.Context()); !errors.Is(err, control.ErrBusy) || time.Since(began) > control.MaxHold {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestAnAdvertisementOfSomeThousandHashesDoesNotWaitForAStepOfEveryBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := wire.Blocking(New(&leader{pace: 2 * stepSize}, func() int { return 1 }))
		var waits []func(context.Context) (control.Receipt, error)
		for i := range 48 {
			waits = append(waits, catalog.Commit(control.Step{Source: fmt.Sprint(i % 12), Runs: entries}))
		}
		time.Sleep(6 * time.Second)
		began := time.Now()
		_, err := catalog.Commit(control.Step{Source: "quiet", Runs: []index.Run{{Data: make([]byte, 4*lightStep)}}})(t.Context())
		if err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it got %v after %v", err, time.Since(began))
		}
		for _, wait := range waits {
			if _, err := wait(t.Context()); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestSmallStepsCannotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog, small := wire.Blocking(New(&leader{pace: 2 * stepSize}, func() int { return 1 })), []index.Run{{Data: make([]byte, 16*lightStep)}}
		var chains sync.WaitGroup
		end := time.Now().Add(time.Minute)
		for chain := range 20 {
			chains.Go(func() {
				for time.Now().Before(end) {
					_, _ = catalog.Commit(control.Step{Source: fmt.Sprint(chain), Runs: small})(t.Context()) // Only the large step's fate counts.
				}
			})
		}
		time.Sleep(5 * time.Second)
		if _, err := catalog.Commit(control.Step{Source: "large", Runs: entries})(t.Context()); err != nil || time.Until(end) < 40*time.Second {
			t.Errorf("it got %v, with %v of the others' minute left", err, time.Until(end))
		}
		chains.Wait()
	})
}
