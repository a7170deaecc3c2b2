package fault

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	// longestTrial ends a scenario whose steps have no bound, or only just keep to it.
	longestTrial = 6 * Bound
	// pastLease is how long a fault lasts if it is to outlive a lease and an election.
	pastLease = replication.Lease + 2*time.Second
	// probeSize is how many lookups in a row must be answered to count as service.
	probeSize = 100
	// olderAudited is how many earlier advertisements an audit adds to those of its own trial.
	olderAudited = 300
)

// An Outcome is what one scenario cost.
type Outcome struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Wrong counts the answers of all readers. The rest are of the reader that knows every node.
	Wrong   uint64 `json:"wrong"`
	Lookups int64  `json:"lookups"`
	Refused int64  `json:"refused"`
	// WorstP99 is of one second. It is left out if in some second over 1% got no answer.
	WorstP99 float64 `json:"worst_p99_ms,omitempty"`
	// WorstWindowP99 is the same for ten seconds.
	WorstWindowP99 float64 `json:"worst_window_p99_ms,omitempty"`
	// LongestAck is the longest that an advertisement waited to be acknowledged.
	LongestAck float64 `json:"longest_acknowledge_s"`
	// Recovery runs from the end of the fault until every process is ready, every
	// node answers and ingestion has caught up.
	Recovery float64 `json:"recovery_s"`
	// Starved is the time that did not count toward limits, since other programs had the cores. All other times are real.
	Starved float64 `json:"starved_s,omitempty"`
	Error   string  `json:"error,omitempty"`
}

// A trial is one run of a scenario. Its first failure ends ctx, after which every
// step returns at once, so that scenarios need not pass errors.
type trial struct {
	*rig
	ctx   context.Context
	fail  context.CancelCauseFunc
	rng   *rand.Rand
	began time.Time
	// down holds the processes that the trial has ended. Any other that ends has crashed.
	down map[*local.Process]bool
	// afterwards runs backwards, once the cluster has recovered and the load has stopped.
	afterwards []func()
	wrong      atomic.Uint64
}

func (r *rig) newTrial(ctx context.Context, rng *rand.Rand) *trial {
	t := &trial{rig: r, rng: rng, began: time.Now(), down: map[*local.Process]bool{}}
	t.ctx, t.fail = context.WithCancelCause(ctx)
	return t
}

func (r *rig) try(ctx context.Context, s Scenario, rng *rand.Rand) (Outcome, error) {
	ctx, cancel := r.clock.withTimeout(ctx, longestTrial, fmt.Errorf("not over after %v", longestTrial))
	defer cancel()
	t, lostBefore := r.newTrial(ctx, rng), r.clock.lost.Load()
	t.note("scenario %s", s.Name)
	before, earlier := r.publishers.Stats(), len(r.publishers.Released(r.world.Stream))

	reading, stop := context.WithCancel(t.ctx)
	var readers sync.WaitGroup
	var lookups *load.Result
	readers.Go(func() { lookups = t.offer(reading, r.LookupRate, r.anyNode) })
	readers.Go(func() { t.offer(reading, r.LookupRate/2, t.throughSomeNode) })
	readers.Go(func() { t.offerOthers(reading) })
	t.hold(time.Second)
	s.run(t)
	recovery := t.recover()
	stop()
	readers.Wait()
	t.audit(earlier)
	for _, f := range slices.Backward(t.afterwards) {
		f()
	}

	o := Outcome{
		Name: s.Name, Seconds: seconds(time.Since(t.began)), Wrong: t.wrong.Load(),
		Lookups: lookups.Total.Offered, Refused: lookups.Total.Refused,
		Recovery: seconds(recovery), Starved: seconds(time.Duration(r.clock.lost.Load() - lostBefore)),
		LongestAck: seconds(r.publishers.Stats().Since(before).Delay(1)),
	}
	if worst := load.WorstP99(lookups.Seconds); worst != load.Never {
		o.WorstP99 = load.Milliseconds(worst)
	}
	if worst := load.WorstP99(lookups.Windows); worst != load.Never {
		o.WorstWindowP99 = load.Milliseconds(worst)
	}
	if lookups.FirstFailure != nil {
		t.fail(fmt.Errorf("a lookup was neither answered nor refused: %w", lookups.FirstFailure))
	}
	if s.Seamless && o.Refused > 0 {
		t.fail(fmt.Errorf("%d lookups were refused, and none may be: %w", o.Refused, lookups.FirstRefusal))
	}
	err := context.Cause(t.ctx)
	if err != nil {
		o.Error = err.Error()
	}
	r.Log.Info("scenario ended", "outcome", fmt.Sprintf("%+v", o))
	return o, err
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()/10) / 100 }

var errSkipped = errors.New("not sent, since the clock runs slow or the reader is full")

// offer looks up the mix until ctx ends.
func (t *trial) offer(ctx context.Context, rate float64, find load.Find) *load.Result {
	find = t.strict(find)
	plan := load.Plan{Rate: rate, Duration: maxStretch * longestTrial, Excuse: func(err error) bool { return errors.Is(err, errSkipped) }}
	return load.Run(ctx, plan, func(*load.Lane) load.Lookup {
		mix := synth.NewMix(t.publishers.Progress(), rand.Uint64(), synth.MixOptions{Recent: recentShare})
		return func(due time.Time, done func(error)) {
			if t.clock.skips() {
				done(errSkipped)
				return
			}
			find(mix.Next(due.Sub(t.began)), done)
		}
	})
}

// strict makes a wrong answer from find fail the trial.
func (t *trial) strict(find load.Find) load.Find {
	return func(h synth.Hash, done func(error)) {
		find(h, func(err error) {
			if errors.Is(err, load.ErrWrong) {
				t.wrong.Add(1)
				t.fail(err)
			}
			done(err)
		})
	}
}

func (t *trial) throughSomeNode(h synth.Hash, done func(error)) {
	t.mu.Lock()
	readers := slices.Collect(maps.Values(t.through))
	t.mu.Unlock()
	readers[rand.IntN(len(readers))](h, done)
}

func (t *trial) note(format string, args ...any) {
	if t.ctx.Err() == nil {
		text := fmt.Sprintf(format, args...)
		t.history.Note(text)
		t.Log.Info(text)
	}
}

func (t *trial) must(err error) {
	if err != nil {
		t.fail(err)
	}
}

// hold lets a fault last.
func (t *trial) hold(d time.Duration) {
	select {
	case <-time.After(d):
	case <-t.ctx.Done():
	}
}

// await is like within, and notes and returns how long it took.
func (t *trial) await(what string, conditions ...func(context.Context) error) time.Duration {
	began := time.Now()
	t.within(what, conditions...)
	t.note("after %.2f s: %s", seconds(time.Since(began)), what)
	return time.Since(began)
}

// within tries each condition in turn until it is met, all within Bound.
func (t *trial) within(what string, conditions ...func(context.Context) error) {
	deadline := t.clock.now() + Bound
	// The last try has a moment longer, so that its error gives the reason and not the time-out.
	ctx, cancel := t.clock.withTimeout(t.ctx, Bound+time.Second, context.DeadlineExceeded)
	defer cancel()
	for _, met := range conditions {
		for err := met(ctx); err != nil && t.ctx.Err() == nil; err = met(ctx) {
			t.expectNoCrash()
			t.hold(20 * time.Millisecond)
			if t.clock.now() > deadline {
				t.fail(fmt.Errorf("waited %v until %s: %w", Bound, what, err))
			}
		}
	}
}

func (t *trial) expectNoCrash() {
	for _, p := range t.cluster.Processes {
		if p.PID() == 0 && !t.down[p] {
			t.fail(fmt.Errorf("%s ended by itself:\n%s", p.Name, p.LogTail()))
		}
	}
}

// answering is met when find answers a row of lookups.
func (t *trial) answering(find load.Find) func(context.Context) error {
	return func(ctx context.Context) error {
		mix := synth.NewMix(t.publishers.Progress(), rand.Uint64(), synth.MixOptions{Recent: recentShare})
		hashes := make([]synth.Hash, probeSize)
		for i := range hashes {
			hashes[i] = mix.Next(0)
		}
		_, err := load.Audit(ctx, hashes, t.strict(find))
		return err
	}
}

// ingesting is met when the stream is acknowledged up to an advertisement released after the call.
func (t *trial) ingesting(ctx context.Context) error {
	next := len(t.publishers.Released(t.world.Stream))
	if next == len(t.world.Stream) {
		return errors.New("the stream has run out")
	}
	return t.publishers.Wait(ctx, t.world.Stream[:next+1])
}

// expectService requires lookups and ingestion to work while a fault lasts.
func (t *trial) expectService() {
	t.await("the cluster serves in spite of it", t.ingesting, t.answering(t.anyNode))
}

// recover ends every fault, and returns how long the cluster takes to be whole again.
func (t *trial) recover() time.Duration {
	t.expectNoCrash()
	t.note("end every fault")
	t.network.cut(nil)
	var conditions []func(context.Context) error
	for _, p := range t.cluster.Processes {
		p.Thaw()
		t.restart(p)
		conditions = append(conditions, p.WaitReady)
	}
	for _, find := range t.through {
		conditions = append(conditions, t.answering(find))
	}
	for _, find := range t.others {
		conditions = append(conditions, t.answering(find))
	}
	return t.await("the cluster has recovered", append(conditions, t.ingesting, t.settled)...)
}

// audit looks, through each node, for every advertisement of the stream from first on, and for some older ones.
func (t *trial) audit(first int) {
	released := t.publishers.Released(t.world.Stream)
	script, older := released[first:], slices.Concat(t.world.Base, released[:first])
	for range olderAudited {
		script = append(script, pick(t, older))
	}
	for p := range t.through {
		t.sweep(p, script.Sample(t.rng))
	}
}

// sweep requires p to answer for each of hashes. It may refuse at first.
func (t *trial) sweep(p *local.Process, hashes []synth.Hash) {
	var pieces []func(context.Context) error
	for piece := range slices.Chunk(hashes, 1000) {
		pieces = append(pieces, func(ctx context.Context) error {
			_, err := load.Audit(ctx, piece, t.strict(t.through[p]))
			return err
		})
	}
	t.within(p.Name+" has answered an audit", pieces...)
}

func pick[T any](t *trial, from []T) T { return from[t.rng.IntN(len(from))] }
