package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	logQueue loop.Queue = "archive the log"
	// segmentSize ends a segment. One is written at a time, so a store that takes 100 ms for it takes 80 MB/s.
	segmentSize = 8 << 20
	// Stores charge by the request. There are no more rounds than this either, and the burst keeps a lone change from waiting.
	segmentsPerSecond, segmentBurst = 10, 4
	// checkPeriod is how long entries that need no publishing may wait, and how often an idle archiver looks for a takeover.
	checkPeriod = time.Second
	// A failure is tried again after firstRetry, and then after twice as long each time, up to checkPeriod.
	firstRetry = 20 * time.Millisecond
	// claimWait is how long a catalog that has just started gives a running one to answer its claim. That one looks every checkPeriod.
	claimWait = 3 * checkPeriod
	// markRetry is longer than that, since nothing waits for the mark, and the store may be gone for good.
	markRetry = 5 * time.Second
)

// ErrStillRunning reports that another catalog has answered a claim.
var ErrStillRunning = errors.New("another catalog with the same log is writing there: if these members run on copies of its folders, stop them")

var errClaiming = errors.New("another catalog with the same log may be writing there: if these members run on copies of its folders, stop them")

type logState struct {
	// writer is nil until the log has been opened, and after any error. While busy is set, a job may be using it.
	writer *archive.Writer
	busy   bool
	// workingSince is nil unless a job is running.
	workingSince *time.Duration
	// unproven is set until the writer has added a segment of its own. What it has found in the archive
	// counts only then, since an earlier leader may have died before its last write was durable.
	unproven bool
	// claimed is set once the writer has made a claim. It adds nothing more before appendAt.
	claimed  bool
	appendAt time.Duration
	pace     *rate.Limiter
	checkAt  time.Duration
	retry    time.Duration
	flushes  []flush
	// lastClaim is for checkAbandoned. Only jobs use it.
	lastClaim uint64
	// lost is set by a job that has filled a gap, until the log is open.
	lost bool
}

type flush struct {
	through uint64
	then    func(tail archive.Segment)
}

// Flush calls then once a new segment ends the log, at a position or past it.
func (a *Archiver) Flush(through uint64, then func(tail archive.Segment)) {
	a.log.flushes = append(a.log.flushes, flush{through, then})
	a.keepLog()
}

// keepLog takes the next step in writing the log, if one is due. None is once a restored catalog has taken over.
func (a *Archiver) keepLog() {
	l, at, through := &a.log, a.position, a.progress.Tail.Through()
	switch checkDue := a.cfg.Env.Now() >= l.checkAt; {
	case l.busy || errors.Is(a.progress.LogTrouble, archive.ErrFenced):
	case at.Applied < a.cfg.AttachedAfter: // A new cluster's first segment must have its founding.
	case l.writer == nil:
		a.openLog()
	case a.mustClaim():
		a.claim()
	case a.cfg.Env.Now() < l.appendAt:
	case l.unproven || len(l.flushes) > 0 || min(at.Head, at.Applied) > through || checkDue && at.Applied > through:
		a.appendSegment()
	case checkDue:
		a.workOnLog(l.writer.Check, func() {})
	}
}

// Waited returns how long the present write or check of the log has taken, or 0.
func (a *Archiver) Waited() time.Duration {
	if a.log.workingSince == nil {
		return 0
	}
	return a.cfg.Env.Now() - *a.log.workingSince
}

// workOnLog runs a job, and then succeeded. After an error, the log is opened anew.
func (a *Archiver) workOnLog(job func(context.Context) error, succeeded func()) {
	l := &a.log
	l.busy, l.workingSince = true, new(a.cfg.Env.Now())
	a.Work(logQueue, func(ctx context.Context, _ archive.Archive) error { return job(ctx) }, func(err error) {
		l.workingSince = nil
		if errors.Is(err, archive.ErrOvertaken) && l.claimed && l.unproven {
			err = ErrStillRunning
		}
		a.progress.Compared = a.progress.Compared || errors.Is(err, errParted)
		if errors.Is(err, errClaiming) {
			l.retry = claimWait
		}
		if err != nil {
			a.rest(&l.busy, l.retry)
			a.progress.LogTrouble, l.writer, l.retry = err, nil, min(2*l.retry, checkPeriod)
			return
		}
		succeeded()
		l.busy, l.checkAt = false, a.cfg.Env.Now()+checkPeriod
		a.cfg.Env.After(checkPeriod, a.drive)
	})
}

func (a *Archiver) openLog() {
	var w *archive.Writer
	var lost bool
	l, at, written := &a.log, a.position, a.progress.Tail.Number
	a.workOnLog(func(ctx context.Context) (err error) {
		w, err = a.cfg.resumeOrStart(ctx, at, written == 0, &l.lastClaim)
		if archive.IsDamage(err) {
			if _, err = a.cfg.fillGap(ctx, at, err); err == nil {
				l.lost = true
				w, err = a.cfg.resumeOrStart(ctx, at, false, &l.lastClaim)
			}
		}
		if err != nil {
			return err
		}
		lost = l.lost || w.Tail().Number < written
		if err := a.cfg.Archive.StoreKey(ctx, a.cfg.Credential); err != nil {
			return err
		}
		return a.cfg.Archive.NoteRetired(ctx, a.cfg.Retired)
	}, func() {
		a.progress.Compared = true
		l.writer, l.unproven, l.claimed, l.lost = w, true, false, false
		if lost { // The newest copies may be gone too, or may not fit the log that is written again.
			a.progress.Losses++
			a.progress.Table, a.table.wanted, a.table.reviewAt = archive.Copy{}, true, 0
		}
	})
}

// mustClaim reports whether another catalog with the same log may be running. This one knows better once it
// has written, or if the log ends where it begins, in a restore, or with an entry that was made while this member ran.
func (a *Archiver) mustClaim() bool {
	tail := a.log.writer.Tail()
	return !a.log.claimed && a.progress.Tail.Number == 0 && !tail.Starts() && !tail.TakesOver() && !a.position.ranWhileMade(tail)
}

// claim keeps members that were started on copies of a running catalog's folders from forking its archive. It writes an empty
// segment, and waits. A running catalog answers with the next one, so the copy finds that name taken, and can only claim again.
func (a *Archiver) claim() {
	l, w := &a.log, a.log.writer
	a.workOnLog(func(ctx context.Context) error { return w.Append(ctx, nil) }, func() {
		l.claimed, l.appendAt = true, a.cfg.Env.Now()+claimWait
		a.cfg.Env.After(claimWait, a.drive)
	})
}

// resumeOrStart runs off the loop, as all methods of Config do.
func (c Config) resumeOrStart(ctx context.Context, at Position, mayStart bool, lastClaim *uint64) (*archive.Writer, error) {
	w, err := c.Archive.Resume(ctx, c.Attachment)
	if errors.Is(err, archive.ErrNotStarted) && mayStart && !c.Written && at.Published <= c.AttachedAfter {
		if err := c.checkAbandoned(ctx, at, lastClaim); err != nil {
			return nil, err
		}
		entries, err := c.read(at.neededAfter(), at.Applied)
		if err != nil {
			return nil, err
		}
		return c.Archive.Start(ctx, c.Attachment, at.neededAfter(), entries)
	}
	return w, c.checkResumed(ctx, w, err, at)
}

// checkAbandoned comes before a log is ended, by a mark or by a new attachment. Unless the log is known to be this catalog's, it
// makes a claim, and returns errClaiming. Called again after claimWait, it returns nil if no running catalog has answered that.
func (c Config) checkAbandoned(ctx context.Context, at Position, lastClaim *uint64) error {
	tail, err := c.Archive.Tail(ctx)
	switch {
	case errors.Is(err, archive.ErrEmpty):
		return nil
	case err != nil:
		return err
	case tail.Detached(), tail.Number == *lastClaim, at.ranWhileMade(tail) && c.checkHistory(tail, at) == nil:
		return nil
	}
	w, err := c.Archive.Resume(ctx, archive.Attachment{ID: tail.Attachment, Writer: c.Attachment.Writer, Ancestors: c.Attachment.Ancestors})
	if archive.IsDamage(err) { // Nobody can go on with that log.
		return nil
	} else if err == nil {
		err = w.Append(ctx, nil)
	}
	if err == nil {
		*lastClaim = w.Tail().Number
	} else if !errors.Is(err, archive.ErrOvertaken) {
		return err
	}
	return errClaiming
}

func (c Config) read(after, through uint64) ([]*archive.Entry, error) {
	if after >= through {
		return nil, nil
	}
	entries, err := c.Source.Read(after+1, through, segmentSize)
	if err != nil {
		return nil, fmt.Errorf("the archive ends at position %d, and the catalog cannot read its log from there: %w", after, err)
	}
	return entries, nil
}

func (a *Archiver) appendSegment() {
	l, began := &a.log, a.cfg.Env.Now()
	if now := time.Unix(0, int64(began)); !l.pace.AllowN(now, 1) {
		a.rest(&l.busy, time.Duration((1-l.pace.TokensAt(now))*float64(time.Second)/segmentsPerSecond)+time.Microsecond)
		return
	}
	w, at := l.writer, a.position
	a.workOnLog(func(ctx context.Context) error {
		entries, err := a.cfg.read(w.Tail().Through(), at.Applied)
		if err == nil && at.Unconfirmed {
			_, err = a.cfg.Archive.Resume(ctx, a.cfg.Attachment)
		}
		if err != nil {
			return err
		}
		return w.Append(ctx, entries)
	}, func() {
		a.cfg.AppendTime.Observe((a.cfg.Env.Now() - began).Seconds())
		tail, flushes := w.Tail(), l.flushes
		a.progress.Tail, a.progress.LogTrouble, l.unproven, l.retry, l.flushes = tail, nil, false, firstRetry, nil
		for _, f := range flushes {
			if tail.Through() >= f.through {
				f.then(tail)
			} else {
				l.flushes = append(l.flushes, f)
			}
		}
	})
}

func (a *Archiver) markDetached() {
	var w *archive.Writer
	at := a.position
	a.Work(logQueue, func(ctx context.Context, store archive.Archive) (err error) {
		if w, err = store.Resume(ctx, a.cfg.Attachment); !a.cfg.Overruled {
			if ahead := a.cfg.checkResumed(ctx, w, err, at); !errors.Is(ahead, errParted) {
				err = ahead
			}
		}
		if err != nil {
			return err
		}
		if err := a.cfg.checkAbandoned(ctx, at, &a.log.lastClaim); err != nil {
			return err
		}
		return w.MarkDetached(ctx)
	}, func(err error) {
		if a.progress.LogTrouble = err; err == nil {
			a.progress.Tail, a.progress.Compared = w.Tail(), true
		} else if !errors.Is(err, archive.ErrFenced) {
			a.cfg.Env.After(markRetry, a.markDetached)
		}
	})
}
