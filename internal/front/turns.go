package front

import (
	"slices"
	"sync"
	"time"
)

const (
	// These bound the large lookups under way, each of which may take 30 MiB: those that
	// asked for much, and default ones that met a key with thousands of entries.
	greedyAtOnce = 2
	largeAtOnce  = 64
	// maxTurnWait is how long a large lookup waits for its turn before it is refused.
	maxTurnWait = time.Second
)

// turns lets a few at a time go on. Of those that wait, the least busy reader's goes first.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter
}

type waiter struct {
	// limit is the reader's limit from admission.Shares, which is longer for a less busy reader.
	limit time.Duration
	then  func(granted bool)
	timer *time.Timer
}

// take calls then once, on any goroutine. If it was granted a turn, release must follow.
func (t *turns) take(limit time.Duration, then func(granted bool)) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		then(true)
		return
	}
	defer t.mu.Unlock()
	w := &waiter{limit: limit, then: then}
	w.timer = time.AfterFunc(maxTurnWait, func() {
		t.mu.Lock()
		at := slices.Index(t.waiting, w)
		if at >= 0 {
			t.waiting = slices.Delete(t.waiting, at, at+1)
		}
		t.mu.Unlock()
		if at >= 0 {
			then(false)
		}
	})
	at, _ := slices.BinarySearchFunc(t.waiting, limit, func(other *waiter, limit time.Duration) int {
		if other.limit >= limit {
			return -1
		}
		return 1
	})
	t.waiting = slices.Insert(t.waiting, at, w)
}

func (t *turns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.free++
		return
	}
	w := t.waiting[0]
	t.waiting = slices.Delete(t.waiting, 0, 1)
	w.timer.Stop()
	go w.then(true)
}
