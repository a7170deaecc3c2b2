package fetch

import (
	"container/list"
	"context"
	"errors"
	"sync"
)

var errDisplaced = errors.New("a newer request has taken its place")

// secondTries are the requests that are sent again, after a first try that got little time. The publisher may hang or only be late,
// so none waits for a place: the newest ends the oldest, which has had the most time to answer.
type secondTries struct {
	mu     sync.Mutex
	places int
	// cancels has a context.CancelCauseFunc for each, oldest first.
	cancels list.List
}

// begin returns a try's context, which errDisplaced may end.
func (s *secondTries) begin(ctx context.Context) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	mine := s.cancels.PushBack(cancel)
	if s.cancels.Len() > s.places {
		s.cancels.Remove(s.cancels.Front()).(context.CancelCauseFunc)(errDisplaced)
	}
	return ctx, func() {
		cancel(nil)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.cancels.Remove(mine)
	}
}
