package check

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/synth"
)

// A Lagging judges the answers of a local copy. That may lack what the index has acknowledged within some time,
// but nothing from before the copy started, and it may never go back.
type Lagging struct {
	*Checker
	index *synth.Progress
	lag   time.Duration

	mu sync.Mutex
	// noted has the index's moments that do not bind the copy yet, oldest first.
	noted []notedMoment
}

type notedMoment struct {
	at     time.Time
	moment synth.Moment
}

// NewLagging must be called before the copy starts.
func NewLagging(index *synth.Progress, lag time.Duration) *Lagging {
	l := &Lagging{index: index, lag: lag}
	l.Checker = New(synth.NewProgress(index.World()), Options{Refresh: func() error { l.raiseCeilings(); return nil }})
	l.bind(index.Now())
	return l
}

// Follow takes in the index's progress. The more often it is called, the more exactly the copy is held to its lag.
func (l *Lagging) Follow(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.raiseCeilings()
	for l.noted = append(l.noted, notedMoment{now, l.index.Now()}); len(l.noted) > 0 && now.Sub(l.noted[0].at) >= l.lag; l.noted = l.noted[1:] {
		l.bind(l.noted[0].moment)
	}
}

func (l *Lagging) raiseCeilings() {
	for _, p := range l.index.World().Providers {
		l.progress.RaiseCeiling(p, l.index.Ceiling(p))
	}
}

// bind makes all that the index had reached at a moment the least that the copy must show.
func (l *Lagging) bind(moment synth.Moment) {
	l.raiseCeilings()
	for _, p := range l.index.World().Providers {
		l.progress.RaiseFloor(p, l.index.Floor(p, moment))
	}
}
