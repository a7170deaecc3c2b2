package archiver

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	tableQueue loop.Queue = "archive the table"
	// The table is copied again once the log since weighs defaultCopyAfter and twice as much as the table, which bounds
	// a restore's work and the archive's size. A segment adds segmentWeight, for the round trip that reading it takes.
	defaultCopyAfter = 256 << 20
	segmentWeight    = 32 << 10
	// It is also copied every maxCopyAge, so that all that a restore needs has been read back within that time.
	maxCopyAge = 24 * time.Hour
	// reviewPeriod is how often the newest manifest is read again.
	reviewPeriod = time.Minute
	// A failed copy is tried again after firstCopyRetry, and then after twice as long each time.
	firstCopyRetry = 250 * time.Millisecond
	maxCopyRetry   = 5 * time.Minute
)

type tableState struct {
	busy bool
	// wanted asks for a copy although none is due.
	wanted   bool
	reviewAt time.Duration
	retry    time.Duration
}

// keepTable takes the next step in keeping a fresh copy of the table, if one is due.
func (a *Archiver) keepTable() {
	switch t := &a.table; {
	case t.busy || a.progress.Tail.Number == 0 || a.progress.LogTrouble != nil:
	case a.cfg.Env.Now() >= t.reviewAt:
		a.reviewTable()
	case a.copyDue():
		t.busy, t.wanted = true, true
		a.Flush(0, a.copyTable) // so that a quiet catalog's copy needs no older segment, which may be the reason for making it
	}
}

// workOnTable runs a job, and then succeeded. After an error, all begins again with a review.
func (a *Archiver) workOnTable(job func(context.Context, archive.Archive) error, succeeded func()) {
	t, at := &a.table, a.position
	t.busy = true
	a.Work(tableQueue, func(ctx context.Context, store archive.Archive) error {
		err := job(ctx, store)
		a.cfg.mendLog(ctx, at, err) // While a group is degraded, even a new copy needs old segments.
		return err
	}, func(err error) {
		if t.busy = false; err == nil {
			succeeded()
			return
		}
		a.cfg.Log.Warn("cannot copy the table to the archive", "error", err)
		a.rest(&t.busy, t.retry)
		a.progress.TableTrouble, t.reviewAt, t.retry = err, 0, min(2*t.retry, maxCopyRetry)
	})
}

// reviewTable finds the newest copy that is of use, and sees to it that a restore can unlock the archive.
func (a *Archiver) reviewTable() {
	var table archive.Copy
	var passedOver bool
	known := a.progress
	a.workOnTable(func(ctx context.Context, store archive.Archive) error {
		for c, err := range store.Copies(ctx, archive.TableCopy, a.cfg.Attachment.ID) {
			if err == nil {
				err = store.LookAt(ctx, c)
			}
			if err == nil {
				table = c
				break
			} else if passedOver = true; !archive.IsDamage(err) {
				return err
			}
		}
		return store.StoreKey(ctx, a.cfg.Credential)
	}, func() {
		if a.table.wanted = a.table.wanted || passedOver; a.progress.Losses == known.Losses {
			a.table.reviewAt = a.cfg.Env.Now() + reviewPeriod
			a.setTable(table)
		}
	})
}

func (a *Archiver) setTable(table archive.Copy) {
	if a.progress.Table = table; !a.copyDue() {
		a.progress.TableTrouble, a.table.retry = nil, firstCopyRetry
	}
}

func (a *Archiver) copyDue() bool {
	table := a.progress.Table
	return a.table.wanted || a.Outdated(table, maxCopyAge, max(cmp.Or(a.cfg.CopyAfter, defaultCopyAfter), 2*table.Size()))
}

// Outdated reports whether a copy, which may be zero, has reached an age, or the log since has reached a weight.
func (a *Archiver) Outdated(c archive.Copy, age time.Duration, logWeight uint64) bool {
	weight := func(bytes, segments uint64) uint64 { return bytes + segments*segmentWeight }
	tail := a.progress.Tail
	return c.Manifest == nil || a.cfg.Archive.Now().Sub(c.Made()) >= age || weight(tail.GetLogBytes(), tail.Number) >= weight(c.LogBytes, c.LastSegment)+logWeight
}

// A tableDraft is a copy of the table on its way. Its methods run off the loop.
type tableDraft struct {
	folder archive.Folder
	piece  *archive.Piece
	whole  archive.Copy
}

func (a *Archiver) copyTable(tail archive.Segment) {
	var d tableDraft
	losses := a.progress.Losses
	finish := func(tail archive.Segment) {
		a.workOnTable(func(ctx context.Context, store archive.Archive) error { return d.finish(ctx, store, tail) }, func() {
			a.cfg.Log.Info("copied the table to the archive", "folder", d.folder, "bytes", d.whole.Size())
			if a.progress.Losses == losses {
				a.table.wanted, a.expiry.done = false, false
				a.setTable(d.whole)
			}
		})
	}
	base := a.position.Base
	a.workOnTable(func(ctx context.Context, store archive.Archive) error {
		return d.write(ctx, store, a.cfg.Source, tail, base)
	}, func() {
		if a.progress.Tail.Through() >= d.piece.NeedsThrough {
			finish(a.progress.Tail)
		} else {
			a.table.busy = true
			a.Flush(d.piece.NeedsThrough, finish)
		}
	})
}

func (d *tableDraft) write(ctx context.Context, store archive.Archive, from Source, tail archive.Segment, base uint64) (err error) {
	var w *archive.PieceWriter
	var needsAfter, needsThrough uint64
	err = from.CopyTable(func(after, applied uint64) (io.Writer, error) {
		needsAfter, needsThrough = max(after, base), applied
		begun, err := store.BeginCopy(ctx, archive.TableCopy, tail, needsAfter)
		if err != nil {
			return nil, err
		}
		d.folder, w = begun, store.WriteTable(ctx, begun)
		return w, nil
	})
	if err == nil {
		d.piece, err = w.Finish(needsAfter, needsThrough)
	}
	if err != nil && d.folder != "" {
		_ = store.Abandon(ctx, d.folder) // or else it expires
	}
	return err
}

func (d *tableDraft) finish(ctx context.Context, store archive.Archive, tail archive.Segment) (err error) {
	if d.whole, err = store.FinishTable(ctx, d.folder, d.piece, tail); err != nil {
		_ = store.AbandonDraft(ctx, d.folder) // or else it expires
		return err
	}
	return store.DropDamagedAfter(ctx, archive.TableCopy, d.whole)
}

// replaceTable has the table copied again because of damage.
func (a *Archiver) replaceTable(damage error) {
	a.progress.TableTrouble, a.table.wanted, a.table.reviewAt = damage, true, 0
}
