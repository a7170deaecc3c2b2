// Package archiver writes a catalog's log and table to an archive, for as long as one member leads.
package archiver

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Position is how far a catalog has come.
type Position struct {
	// Applied is the newest entry that may be archived. Head is the newest that something waits for, such as its publication.
	Applied, Head, Published uint64
	// Replicated is how much of what is published has reached a majority of every group.
	Replicated uint64
	// Base is the position before the log's first entry. Only after a restore is it past Replicated, and the table then has the entries between.
	Base uint64
	// Joined is the first position that the member knew to be committed under a running leader, or 0 if there is none yet.
	Joined uint64
	// Unconfirmed is set while the log may be in a bare mount point, which the real archive can cover at any moment.
	Unconfirmed bool
}

// neededAfter returns the position after which a new attachment's log begins. A restore takes the entries of later steps from there, since no node is sure to have them.
func (p Position) neededAfter() uint64 { return max(p.Replicated, p.Base) }

// ranWhileMade reports whether the member was running when the catalog committed the position at which a log ends.
func (p Position) ranWhileMade(tail archive.Segment) bool {
	return p.Joined != 0 && p.Joined <= tail.Through()
}

// A Source is a catalog member. Its methods are called off the loop, and may block.
type Source interface {
	// Read returns entries from first up to last: at least one, and no more once they pass maxBytes.
	Read(first, last uint64, maxBytes int) ([]*archive.Entry, error)
	// TermAt returns the term of an applied entry, or 0 if that is not known.
	TermAt(position uint64) (uint64, error)
	// CopyTable writes one state of the table to what begin returns for it. The state has the entries up to applied.
	// It lacks the runs of unpublished steps, which all come after needsAfter. That position never falls.
	CopyTable(begin func(needsAfter, applied uint64) (io.Writer, error)) error
}

// Config describes an Archiver.
type Config struct {
	Env     loop.Env
	Archive archive.Archive
	// Credential is the key by which a restore is to unlock the archive.
	Credential *archive.Key
	// Retired are the keys of the credentials that the member no longer trusts.
	Retired    []*archive.Key
	Attachment archive.Attachment
	// AttachedAfter is the newest position that could be published without the archive.
	AttachedAfter uint64
	// Written means that the attachment's log may have been started, as does a publication past AttachedAfter. It is never started again.
	Written bool
	// Detached makes the archiver only mark the archive as such, and Overruled even if that is ahead of the catalog.
	Detached, Overruled bool
	Source              Source
	// Changed is called after the Progress has changed.
	Changed func()
	Log     *slog.Logger
	// AppendTime observes the seconds that each segment took.
	AppendTime prometheus.Observer
	// CopyAfter is the least weight of log for which the table is copied again, or 0 for the default.
	CopyAfter uint64
	// History is how far back in time a restore must be able to go.
	History func() time.Duration
}

// Progress is what an Archiver has achieved.
type Progress struct {
	// Tail is the last segment that it has written, or zero before the first.
	Tail archive.Segment
	// Compared is set once it has read the end of the archive's log, and found no change that the catalog lacks.
	Compared bool
	// LogTrouble is why it last failed to write or check the log, unless it has succeeded since.
	LogTrouble error
	// Table is the newest whole copy of the table, or zero if none is known.
	Table archive.Copy
	// TableTrouble is why it last failed to copy the table, and ExpiryTrouble to audit or delete old copies, unless it has succeeded since.
	TableTrouble, ExpiryTrouble error
	// Findings are those of the last audit.
	archive.Findings
	// Losses counts the times that the store was found to have lost the end of the log. Any object as new may be gone too.
	Losses int
}

// An Archiver is a state machine on a loop.Env, and tries for ever. Its methods run on the loop.
type Archiver struct {
	cfg      Config
	ctx      context.Context
	position Position
	progress Progress
	log      logState
	table    tableState
	expiry   expiryState
}

// Start runs an archiver until ctx ends.
func Start(ctx context.Context, cfg Config, at Position) *Archiver {
	a := &Archiver{cfg: cfg, ctx: ctx, position: at}
	a.log.pace, a.log.retry, a.table.retry = rate.NewLimiter(segmentsPerSecond, segmentBurst), firstRetry, firstCopyRetry
	a.expiry.retry = firstCopyRetry
	if cfg.Detached {
		a.markDetached()
	}
	a.drive()
	return a
}

// Advance tells the archiver how far the catalog has come.
func (a *Archiver) Advance(to Position) {
	a.position = to
	a.drive()
}

// Progress returns the present one.
func (a *Archiver) Progress() Progress { return a.progress }

// drive starts whatever has become due.
func (a *Archiver) drive() {
	if a.ctx.Err() == nil && !a.cfg.Detached {
		a.keepTable()
		a.keepExpiring()
		a.keepLog()
	}
}

// Work runs a job that uses the store off the loop, and then done, unless the archiver has been stopped.
func (a *Archiver) Work(q loop.Queue, job func(context.Context, archive.Archive) error, done func(error)) {
	var err error
	a.cfg.Env.Work(q, func() {
		if err = a.ctx.Err(); err == nil {
			err = job(a.ctx, a.cfg.Archive)
		}
	}, func() {
		if a.ctx.Err() == nil {
			done(err)
			a.drive()
			a.cfg.Changed()
		}
	})
}

// rest keeps busy set for a while.
func (a *Archiver) rest(busy *bool, d time.Duration) {
	*busy = true
	a.cfg.Env.After(d, func() {
		*busy = false
		a.drive()
	})
}
