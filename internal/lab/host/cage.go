package host

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// A Cage caps the page cache of some processes.
type Cage struct{ group }

// NewCage makes an empty cage.
func NewCage() (*Cage, error) {
	g, err := newGroup("memory")
	if err != nil {
		return nil, fmt.Errorf("cap the page cache, which takes root and cgroup v1: %w", err)
	}
	// A process that outgrows the limit then waits for the next CapCache, and is not killed.
	if err := g.set("memory.oom_control", 1); err != nil {
		return nil, errors.Join(err, g.remove())
	}
	return &Cage{g}, nil
}

// CapCache leaves the processes that many bytes of page cache on top of the memory
// that they hold now. The kernel limits only the two together, so call it often.
func (c *Cage) CapCache(bytes int64) error {
	held, heldErr := c.number("memory.stat", "rss ")
	// The kernel's own memory for them, such as page tables, counts against the limit too.
	overhead, overheadErr := c.number("memory.kmem.usage_in_bytes", "")
	if err := errors.Join(heldErr, overheadErr); err != nil {
		return fmt.Errorf("read the cage's memory: %w", err)
	}
	err := c.set("memory.limit_in_bytes", held+overhead+bytes)
	if errors.Is(err, syscall.EBUSY) {
		return nil // they have grown meanwhile, which the next call allows for
	}
	return err
}

// Close lets the processes out and removes the cage.
func (c *Cage) Close() error {
	_ = c.set("memory.limit_in_bytes", -1) // wakes any that waits; if that fails, so does remove
	return c.remove()
}

// Evict drops the files under dirs from the page cache.
func Evict(dirs ...string) error {
	return errors.Join(eachOpenFile(dirs, (*os.File).Sync), EvictClean(dirs...))
}

// EvictClean is Evict for the pages that have been written back.
func EvictClean(dirs ...string) error { return eachOpenFile(dirs, evict) }

// Cached returns how many bytes of the files under dirs are in the page cache.
func Cached(dirs ...string) (total int64, err error) {
	err = eachOpenFile(dirs, func(f *os.File) error {
		n, err := cached(f)
		total += n
		return err
	})
	return total, err
}

func eachOpenFile(dirs []string, visit func(*os.File) error) error {
	return eachFile(dirs, func(path string) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(visit(f), f.Close())
	})
}
