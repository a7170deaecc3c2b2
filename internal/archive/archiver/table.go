package archiver

import (
	"cmp"
	"context"
	"errors"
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
	// expired is set once old objects have been deleted, until there is a new copy.
	expired bool
}

// Expire has old objects deleted soon. It is for when the index has been copied.
func (a *Archiver) Expire() {
	a.table.expired = false
	a.drive()
}

// keepTable takes the next step in keeping a fresh copy of the table, and no old ones, if one is due.
func (a *Archiver) keepTable() {
	switch t := &a.table; {
	case t.busy || a.progress.Tail.Number == 0 || a.progress.LogTrouble != nil:
	case a.cfg.Env.Now() >= t.reviewAt:
		a.reviewTable()
	case a.copyDue():
		t.busy, t.wanted = true, true
		a.Flush(0, a.copyTable) // so that a quiet catalog's copy needs no older segment, which may be the reason for making it
	case !t.expired:
		t.expired = true
		a.workOnTable(func(ctx context.Context, store archive.Archive) error {
			return store.Expire(ctx, a.cfg.Attachment.ID, a.cfg.History)
		}, func() { a.progress.TableTrouble, t.retry = nil, firstCopyRetry })
	}
}

// workOnTable runs a job, and then succeeded. After an error, all begins again with a review.
func (a *Archiver) workOnTable(job func(context.Context, archive.Archive) error, succeeded func()) {
	t := &a.table
	t.busy = true
	a.Work(tableQueue, job, func(err error) {
		if t.busy = false; err == nil {
			succeeded()
			return
		}
		a.cfg.Log.Warn("cannot copy the table to the archive, or delete old objects there", "error", err)
		a.rest(&t.busy, t.retry)
		a.progress.TableTrouble, t.reviewAt, t.expired, t.retry = err, 0, false, min(2*t.retry, maxCopyRetry)
	})
}

// reviewTable finds the newest copy that is of use, and sees to it that a restore can unlock the archive.
func (a *Archiver) reviewTable() {
	var table archive.Copy
	tail := a.progress.Tail
	a.workOnTable(func(ctx context.Context, store archive.Archive) (err error) {
		if table, err = store.NewestCopy(ctx, archive.TableCopy, a.cfg.Attachment.ID); err == nil {
			err = store.CheckFit(ctx, table, tail)
		}
		if archive.IsDamage(err) || errors.Is(err, archive.ErrNoCopy) {
			table, err = archive.Copy{}, nil
		}
		return cmp.Or(err, store.StoreKey(ctx, a.cfg.Credential))
	}, func() { a.progress.Table, a.table.reviewAt = table, a.cfg.Env.Now()+reviewPeriod })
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
	earlier []archive.Folder
	folder  archive.Folder
	piece   *archive.Piece
	whole   archive.Copy
}

func (a *Archiver) copyTable(tail archive.Segment) {
	var d tableDraft
	finish := func(tail archive.Segment) {
		a.workOnTable(func(ctx context.Context, store archive.Archive) error { return d.finish(ctx, store, tail) }, func() {
			a.cfg.Log.Info("copied the table to the archive", "folder", d.folder, "bytes", d.whole.Size())
			a.progress.Table, a.table.wanted, a.table.expired = d.whole, false, false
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
	if d.earlier, err = store.Folders(ctx, archive.TableCopy); err != nil {
		return err
	}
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
		_ = store.Abandon(ctx, d.folder) // or else it expires
		return err
	}
	for _, old := range d.earlier {
		if old > d.folder { // It is named after a segment that the store has lost, and would count as the newest.
			err = cmp.Or(err, store.Abandon(ctx, old))
		}
	}
	return err
}
