package worker

import (
	"context"
	"errors"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// A noteKeeper stores the notes that a restore needs beside the heartbeat, since a sync may take longer than the roster waits.
type noteKeeper struct {
	w *Worker
	// memo is the one on the disk. taken is the last roster that the notes have been brought up to.
	memo       control.Memo
	taken      control.Roster
	unwritable bool
	// pending gives the outcome of the work under way, and is nil without any.
	pending chan keptNotes
}

type keptNotes struct {
	roster control.Roster
	memo   control.Memo
	err    error
}

// keep takes a roster, which is zero if the heartbeat failed. It leaves a slow disk to go on alone, unless the
// roster is of another index or has opened or closed: the next heartbeat must then show what the notes say.
func (k *noteKeeper) keep(ctx context.Context, r control.Roster) {
	if r.Origin == 0 || r.Origin == k.taken.Origin && r.Closed == k.taken.Closed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, heartbeat)
		defer cancel()
	}
	if !k.await(ctx) {
		return
	}
	k.start(r)
	k.await(ctx)
}

func (k *noteKeeper) start(r control.Roster) {
	pending, memo := make(chan keptNotes, 1), k.memo
	k.pending = pending
	go func() {
		memo, err := k.w.keepMemo(memo, r.Memo)
		pending <- keptNotes{r, memo, errors.Join(err, k.w.keepIngested(r))}
	}()
}

// await reports whether no work is left under way.
func (k *noteKeeper) await(ctx context.Context) bool {
	if k.pending == nil {
		return true
	}
	select {
	case <-ctx.Done():
		return false
	case kept := <-k.pending:
		if kept.err != nil && !k.unwritable {
			k.w.Log.Warn("cannot store the notes that a restore needs", "error", kept.err)
		}
		if k.memo, k.unwritable, k.pending = kept.memo, kept.err != nil, nil; kept.roster.Origin != 0 {
			k.taken = kept.roster
		}
		return true
	}
}

// close saves what is left, unless the disk takes too long.
func (k *noteKeeper) close() {
	ctx, cancel := context.WithTimeout(context.Background(), diskDeadline)
	defer cancel()
	if k.await(ctx) {
		k.start(control.Roster{})
		k.await(ctx)
	}
}
