package replica

import (
	"errors"
	"time"
)

// longestWarming keeps a slow disk, or a cache that never stops changing, from holding a process back for good.
const longestWarming = 30 * time.Second

// Warm returns an error until the cache has first been filled. A process answers before that, but with a fraction
// of its capacity, so a balancer should wait, and so should a rolling restart. Any goroutine may call it.
func (r *Replica) Warm() error {
	if r.env.Now() < time.Duration(r.warmAt.Load()) {
		return errors.New("this process has just started, and is still reading its files into memory")
	}
	return nil
}
