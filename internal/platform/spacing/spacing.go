// Package spacing keeps a sender's messages some time apart, so that under load they are fewer and larger.
package spacing

import (
	"sync"
	"time"
)

// A Spacer calls Send for its Flushes, at most once in a Gap. It is safe for concurrent use.
type Spacer struct {
	Gap  time.Duration
	Send func()

	mu     sync.Mutex
	nextAt time.Time
	// due is set while the timer runs.
	due   bool
	timer *time.Timer
}

// Flush calls Send at once if the gap has passed, and otherwise sees that it is called then.
func (s *Spacer) Flush() {
	s.mu.Lock()
	if s.due {
		s.mu.Unlock()
		return
	}
	wait := time.Until(s.nextAt)
	if s.due = true; wait > 0 && s.timer == nil {
		s.timer = time.AfterFunc(wait, s.send)
	} else if wait > 0 {
		s.timer.Reset(wait)
	}
	s.mu.Unlock()
	if wait <= 0 {
		s.send()
	}
}

func (s *Spacer) send() {
	s.mu.Lock()
	s.due, s.nextAt = false, time.Now().Add(s.Gap)
	s.mu.Unlock()
	s.Send()
}
