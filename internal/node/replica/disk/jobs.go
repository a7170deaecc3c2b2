package disk

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// The queues of a disk's jobs. Operators see their names.
const (
	logQueue      loop.Queue = "write-ahead log"
	storeQueue    loop.Queue = "store"
	importQueue   loop.Queue = "copied entries"
	maintainQueue loop.Queue = "merge"
	cacheQueue    loop.Queue = "cache"
	scrubQueue    loop.Queue = "scrub"
	sourceQueue   loop.Queue = "pages for other nodes"
	exportQueue   loop.Queue = "pages for exporters"
	recheckQueue  loop.Queue = "recheck"
	reserveQueue  loop.Queue = "reserve"
	scratchQueue  loop.Queue = "scratch files"
)

// hungWrite is longer than any round waits for a node.
const hungWrite = 15 * time.Second

// jobs runs the work that uses a disk's files, and keeps track of what fails.
type jobs struct {
	cfg    Config
	store  store.Store
	damage *health.Damage

	running int
	// retired is set once the node has given up the disk. No job starts or reports back after that.
	retired bool
	// failed is the last failure of each queue's work, until that work succeeds.
	failed map[loop.Queue]error
	// awaited has, for each queue with work, how many jobs it has and since when none of them has ended.
	awaited map[loop.Queue]backlog
	// alarmed is set while another goroutine's report of damage is on its way to the loop.
	alarmed atomic.Bool
}

type backlog struct {
	jobs  int
	since time.Duration
}

// run runs work off the loop, on the present view, and then done. Damage that the work finds is suspected.
func (j *jobs) run(q loop.Queue, work func(store.View) error, done func(error)) {
	if j.retired {
		return
	}
	j.running++
	j.count(q, 1)
	var err error
	// The view is taken when the work starts, so that work dropped by a stopping loop holds none.
	j.cfg.Env.Work(q, func() {
		view := j.store.View()
		defer view.Release()
		err = work(view)
	}, func() {
		j.count(q, -1)
		if j.running--; j.retired {
			return
		}
		if err != nil && j.failed[q] == nil {
			j.cfg.Logger.Error("disk work failed", "work", q, "error", err)
		}
		j.failed[q] = err
		done(err)
		j.suspect(err)
	})
}

// count notes that a job has been added to a queue, or has ended.
func (j *jobs) count(q loop.Queue, change int) {
	b := j.awaited[q]
	if b.jobs == 0 || change < 0 {
		b.since = j.cfg.Env.Now()
	}
	b.jobs += change
	j.awaited[q] = b
}

// writeHangs reports whether a write to the log or the store has been under way for hungWrite.
func (j *jobs) writeHangs() bool {
	return slices.ContainsFunc([]loop.Queue{logQueue, storeQueue}, func(q loop.Queue) bool {
		return j.awaited[q].jobs > 0 && j.cfg.Env.Now()-j.awaited[q].since >= hungWrite
	})
}

// on returns run for one queue.
func (j *jobs) on(q loop.Queue) func(func(store.View) error, func(error)) {
	return func(work func(store.View) error, done func(error)) { j.run(q, work, done) }
}

// alarm has the node suspect whatever damage err reports. Any goroutine may call it.
func (j *jobs) alarm(err error) {
	if j.alarmed.CompareAndSwap(false, true) { // one alarm at a time, however many lookups meet the damage
		j.cfg.Env.Post(func() {
			j.alarmed.Store(false)
			j.suspect(err)
		})
	}
}

// suspect takes the outcome of some work, which may be nil, and lets the node go on.
func (j *jobs) suspect(err error) {
	if !j.retired && j.damage.Note(err, j.cfg.Env.Now()) {
		j.cfg.Node.Show()
	}
	j.cfg.Node.Advance()
}

// describe tells an operator of work that fails for another reason than damage, or returns "".
func (j *jobs) describe() string {
	for _, q := range [...]loop.Queue{logQueue, storeQueue, importQueue, maintainQueue, cacheQueue, scrubQueue} {
		if err := j.failed[q]; err != nil && !errors.As(err, new(*store.CorruptError)) {
			return fmt.Sprintf("%s: %v; free space on its disk, or replace the node", q, err)
		}
	}
	return ""
}

// withoutRepeats drops the entries that the store already has, so that a repeat costs no write. It is for use in a job.
// Twins do no harm, so a file that cannot be read does not keep the node from following the log.
func (j *jobs) withoutRepeats(view store.View, changes []index.Change) []index.Change {
	changes = slices.Clone(changes)
	for i := range changes {
		runs := slices.Clone(changes[i].Runs)
		for k, run := range runs {
			fresh, err := view.Dedup(run)
			if err != nil {
				j.alarm(err)
				continue
			}
			j.cfg.Metrics.repeats.Add(float64(run.Len() - fresh.Len()))
			runs[k] = fresh
		}
		changes[i].Runs = slices.DeleteFunc(runs, func(run index.Run) bool { return run.Len() == 0 })
		if len(changes[i].Inline) > 0 { // which leaves out the records of the runs that are gone
			changes[i] = changes[i].Within(index.Spans{index.Everything})
		}
	}
	return slices.DeleteFunc(changes, func(c index.Change) bool { return c.Empty() })
}
