package export

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// A Task is one of the things that an exporter or a copy keeps doing. It completes the words "cannot".
type Task string

// Troubles has the last failure of each task, until it succeeds. It logs when one begins and ends, and is safe for concurrent use.
type Troubles struct {
	Log *slog.Logger

	mu   sync.Mutex
	last map[Task]error
}

// Note takes the outcome of a task. A failure does not count once ctx has ended.
func (t *Troubles) Note(ctx context.Context, of Task, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, failing := t.last[of]
	switch stopped := ctx.Err() != nil; {
	case err == nil || stopped:
		if delete(t.last, of); failing && !stopped {
			t.Log.Info("able to " + string(of) + " again")
		}
		return
	case !failing:
		t.Log.Warn("cannot "+string(of), "error", err)
	}
	if t.last == nil {
		t.last = map[Task]error{}
	}
	t.last[of] = err
}

// Describe tells of one failure, or returns "".
func (t *Troubles) Describe() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.last) == 0 {
		return ""
	}
	first := slices.Min(slices.Collect(maps.Keys(t.last)))
	return fmt.Sprintf("it cannot %s: %v", first, t.last[first])
}
