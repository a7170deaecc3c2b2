package replica

import (
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

// hungAfter is how long lookups may wait for a disk that finishes no read at all.
const hungAfter = 3 * time.Second

var errHung = errors.New("its disk is slow: it has finished no read for seconds")

// readWatch notices a disk that has stopped answering. Lookups that wait for it would take all the node's room.
type readWatch struct {
	finished int64
	lookedAt time.Duration
	// stuckFor is how long reads have been waiting with none finished, less any pause of the process.
	stuckFor time.Duration
}

func (w *readWatch) hung() bool { return w.stuckFor >= hungAfter }

// watchReads leaves lookups to other nodes while the disk hangs.
func (r *Replica) watchReads() {
	w, now, activity := &r.disk.readWatch, r.env.Now(), r.disk.store.Activity()
	was, finished := w.hung(), activity.Lookups.Reads+activity.Background.Reads
	if activity.Waiting > 0 && finished == w.finished {
		w.stuckFor += min(now-w.lookedAt, replication.RenewPeriod)
	} else {
		w.stuckFor = 0
	}
	w.finished, w.lookedAt = finished, now
	if w.hung() != was {
		r.cfg.Log.Warn("the disk has stopped or resumed answering reads", "hung", w.hung())
		r.show()
	}
}
