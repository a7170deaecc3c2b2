package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// An awaitedRead is an Awaited that is over at some time.
type awaitedRead struct {
	until time.Time
	over  bool
	ended *atomic.Int64
}

func (a *awaitedRead) Pending() bool { return !a.over }

func (a *awaitedRead) Resume(p *Pass) {
	if a.over = !p.Now.Before(a.until); a.over {
		a.ended.Add(1)
	}
}

func TestAWorkerComesBackForWhatItsRoundsHaveLeftEvenAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewScheduler(nil), time.Now()
		var left, ended atomic.Int64
		var task counter
		task.work = func(p *Pass) time.Duration {
			if p.Rounds != nil && !p.Rounds.Due() {
				left.Add(1)
				p.Rounds.Awaited = &awaitedRead{until: began.Add(5 * Round), ended: &ended}
			}
			return 0
		}
		s.mu.Lock()
		for range 2 * fewJobs {
			s.queue.Add(CPU, job(new(Reader), &task, time.Second))
		}
		s.wakeWorker()
		s.mu.Unlock()
		synctest.Wait()
		if s.Close(); left.Load() == 0 || ended.Load() != left.Load() || time.Since(began) > 6*Round {
			t.Errorf("of %d reads, %d had ended after %v", left.Load(), ended.Load(), time.Since(began))
		}
	})
}
