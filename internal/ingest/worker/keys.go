package worker

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
)

const (
	// The disk's free room is checked every roomCheckPeriod, and the files' ages every ageCheckPeriod.
	roomCheckPeriod = 5 * time.Second
	ageCheckPeriod  = 24 * time.Hour
	// extraRoom is freed beyond what the disk lacks, since finding the oldest files means looking at all.
	extraRoom = 1 << 30
)

func (w *Worker) newKeyFiles() *repeats.KeyFiles {
	complaints := rate.Sometimes{Interval: time.Minute}
	return &repeats.KeyFiles{FS: w.FS, Dir: w.KeysDir, Filtered: func(dropped int, err error) {
		w.metrics.repeats.Add(float64(dropped))
		if err != nil {
			complaints.Do(func() { w.Log.Warn("repeats go to the nodes unfiltered", "error", err) })
		}
	}}
}

// trimKeys keeps the keys from filling the disk, until ctx ends.
func (w *Worker) trimKeys(ctx context.Context) {
	var trimmed time.Time
	for {
		wasFull := w.keys.Full()
		room, err := w.keys.Shortfall()
		if room > 0 && !wasFull {
			w.Log.Warn("the disk is too full for more keys, so more repeats go to the nodes", "dir", w.KeysDir, "bytes_short", room)
		}
		if room > 0 {
			room += extraRoom
		}
		if err == nil && (room > 0 || time.Since(trimmed) >= ageCheckPeriod) {
			trimmed = time.Now()
			err = w.keys.Trim(trimmed, room)
		}
		w.keys.Filtered(0, err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(roomCheckPeriod):
		}
	}
}
