package lookup

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// AlternationLasts is how long a URL that has left a cluster is suspect if it returns to it, and how long it then stays so.
const AlternationLasts = 30 * time.Second

// An Alternation finds a URL that has two indexes behind it, as a balancer may. One that
// has only moved to another does not go back. The zero value is ready, for any goroutine.
type Alternation struct {
	mu   sync.Mutex
	urls map[string]*course
	last atomic.Pointer[relapse]
}

// A course is the cluster that a URL leads to, and when it was seen to have left others.
type course struct {
	mark string
	left map[string]time.Time
}

type relapse struct {
	url string
	at  time.Time
}

// maxLeft bounds what a server that makes up marks can have remembered.
const maxLeft = 16

// Note takes the ClusterHeader of a response, and when its request began. It reports whether the URL has changed clusters.
func (a *Alternation) Note(url, mark string, asked time.Time) (changed bool) {
	if mark == "" {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	c := a.urls[url]
	if c == nil {
		if c = (&course{mark, map[string]time.Time{}}); a.urls == nil {
			a.urls = map[string]*course{}
		}
		a.urls[url] = c
	}
	if c.mark == mark {
		return false
	}
	now := time.Now()
	maps.DeleteFunc(c.left, func(_ string, at time.Time) bool { return now.Sub(at) >= AlternationLasts })
	left, returns := c.left[mark]
	if returns && asked.Before(left) { // a late response from before the move
		return true
	}
	if returns || len(c.left) >= maxLeft {
		a.last.Store(&relapse{url, now})
		clear(c.left)
	}
	c.left[c.mark], c.mark = now, mark
	return true
}

// Err returns ErrMixedIndexes if a URL has lately gone back to a cluster that it had just left.
func (a *Alternation) Err() error {
	if r := a.last.Load(); r != nil && time.Since(r.at) < AlternationLasts {
		return fmt.Errorf("%w: %s answers for several in turn", ErrMixedIndexes, r.url)
	}
	return nil
}
