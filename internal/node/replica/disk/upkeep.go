package disk

import (
	"time"

	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/node/store"
)

const (
	// idleAfter outlasts the gap that follows an advertisement of a million hashes, at 80,000 a second.
	idleAfter = 15 * time.Second

	// maintainPoll is the wait when no merge is due.
	maintainPoll = time.Second
	// pacedFor spans the gap between merges. A node whose merges fail or hang for longer is merely slow.
	pacedFor = 3 * time.Second

	// scrubRate, in bytes a second, covers a 5 GB node in 80 minutes. The first quickScrubSize of a pass go faster.
	scrubRate                      = 1 << 20
	quickScrubRate, quickScrubSize = 4 << 20, 64 << 20
	// minScrubPause follows a small file, and scrubRest a whole pass, lest a small store be read over and over.
	minScrubPause = 100 * time.Millisecond
	scrubRest     = 5 * time.Second
)

// upkeep merges, caches and scrubs a store, for as long as its disk is in use.
type upkeep struct {
	cfg    Config
	jobs   *jobs
	store  store.Store
	writer *writer

	// loadingAt is when the store was last seen under a bulk load.
	loadingAt time.Duration
	// pacedUntil is pacedFor past the last merge that fetching had to wait for.
	pacedUntil time.Duration
	// reclaimedAt is when a node with a spent reserve last found no merge that would free room.
	reclaimedAt time.Duration
	// scrubbed is the bytes that the scrub's present pass has verified.
	scrubbed int64
}

// maintain merges. Merges that fetching waits for get no rest, nor do those of a node with nothing else to do.
// Those of a bulk load or of an idle store get half of the time unless lookups suffer, and others a ninth.
func (u *upkeep) maintain() {
	if u.jobs.retired {
		return
	}
	env, w := u.cfg.Env, u.writer
	start, more, pressure := env.Now(), false, u.store.Pressure()
	if pressure.Merge {
		u.loadingAt = start
	}
	// An idle store is merged four times as often. So a stream's gaps do not count, and the end of a load does only without lookups.
	noLookups := u.cfg.Pacer.Idle(start)
	idle := w.quiet(start) && (start-w.grewAt >= idleAfter || noLookups && u.loadingAt > w.grewAt)
	spent := w.reserve.Spent // its room is for following the log
	u.jobs.run(maintainQueue, func(store.View) (err error) {
		if spent {
			more, err = u.store.Reclaim()
		} else {
			more, err = u.store.Maintain(idle)
		}
		return err
	}, func(err error) {
		if !w.busy { // the old view pins the files that a merge replaced
			w.takeView(func() {})
		}
		if spent && !more && err == nil {
			u.reclaimedAt = start
		}
		rest, took := maintainPoll, env.Now()-start
		switch {
		case err != nil:
		case pressure.Wait:
			rest, u.pacedUntil = 0, env.Now()+pacedFor
		case !more:
		case idle && noLookups:
			rest = 0
		case idle || pressure.Merge:
			rest = max(u.cfg.Pacer.MergeRest(took), took)
		default:
			rest = pace.MaxRestFactor * took
		}
		env.After(rest, u.maintain)
	})
}

// cache keeps in memory what lookups need most. Filling it gets half of the time, or all while the process warms up without lookups.
func (u *upkeep) cache() {
	start, more := u.cfg.Env.Now(), false
	u.jobs.run(cacheQueue, func(store.View) (err error) {
		more, err = u.store.Cache()
		return err
	}, func(error) {
		rest := maintainPoll
		switch now := u.cfg.Env.Now(); {
		case !more:
			u.cfg.Warmup.end()
		case u.cfg.Warmup.Lasts(now) && u.cfg.Pacer.Idle(now):
			rest = 0
		default:
			rest = now - start
		}
		u.cfg.Env.After(rest, u.cache)
	})
}

// scrub verifies the store, to find damage that no lookup meets.
func (u *upkeep) scrub() {
	var size int64
	u.jobs.run(scrubQueue, func(store.View) (err error) {
		size, err = u.store.Scrub()
		return err
	}, func(err error) {
		u.cfg.Metrics.scrubbed.Add(float64(size))
		u.scrubbed += size
		rest := max(timeToMove(size, quickScrubRate), minScrubPause)
		if size == 0 && err == nil {
			rest, u.scrubbed = scrubRest, 0
		} else if u.scrubbed > quickScrubSize {
			rest = timeToMove(size, scrubRate)
		}
		u.cfg.Env.After(rest, u.scrub)
	})
}

func timeToMove(bytes, perSecond int64) time.Duration {
	return time.Duration(float64(bytes) / float64(perSecond) * float64(time.Second))
}
