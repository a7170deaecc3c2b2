package archiver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	expiryQueue loop.Queue = "expire the archive"
	// While some copy is damaged, the audit is repeated after checkPeriod, and then after twice as long each time, up to
	// maxAuditWait. The object may be put back, or the history may pass it.
	maxAuditWait = time.Hour
)

type expiryState struct {
	busy bool
	// done is set once old objects have been deleted, until there is a new copy or a new finding.
	done bool
	// againAt is for a repeated audit, and wait is the time before it.
	againAt, wait time.Duration
	retry         time.Duration
}

// Expire has old objects deleted soon, and the remaining copies audited.
func (a *Archiver) Expire() {
	a.expiry.done = false
	a.drive()
}

// keepExpiring does that if it is due, which it also is for a new leader.
func (a *Archiver) keepExpiring() {
	e, p := &a.expiry, &a.progress
	if e.busy || p.Table.Manifest == nil || p.LogTrouble != nil || e.done && (len(p.Damaged) == 0 || a.cfg.Env.Now() < e.againAt) {
		return
	}
	var found archive.Findings
	if e.wait = min(2*e.wait, maxAuditWait); !e.done {
		e.wait = checkPeriod
	}
	e.busy, e.done = true, true
	at, history := a.position, a.cfg.History()
	a.Work(expiryQueue, func(ctx context.Context, store archive.Archive) (err error) {
		expiryErr := store.Expire(ctx, a.cfg.Attachment.ID, history)
		found, err = a.cfg.audit(ctx, at)
		return cmp.Or(expiryErr, err)
	}, func(err error) {
		if e.againAt = a.cfg.Env.Now() + e.wait; found.Damaged != nil {
			p.Findings = found
		}
		if damage := found.Damaged[p.Table.Folder]; damage != nil {
			a.replaceTable(damage)
		}
		if e.busy = false; err == nil {
			e.retry, p.ExpiryTrouble = firstCopyRetry, nil
			return
		}
		if e.retry > firstCopyRetry { // If the store is away, the log's trouble says so, and there is no second attempt.
			p.ExpiryTrouble = err
		}
		a.cfg.Log.Warn("cannot check the archive's copies, or delete old objects there", "error", err)
		a.rest(&e.busy, e.retry)
		e.done, e.retry = false, min(2*e.retry, maxCopyRetry)
	})
}

// audit returns what is still wrong once the log has been mended.
func (c Config) audit(ctx context.Context, at Position) (archive.Findings, error) {
	found, err := c.Archive.Audit(ctx, c.Attachment.ID)
	for _, folder := range slices.Sorted(maps.Keys(found.Damaged)) {
		if c.mendLog(ctx, at, found.Damaged[folder]) {
			return c.Archive.Audit(ctx, c.Attachment.ID)
		}
	}
	return found, err
}
