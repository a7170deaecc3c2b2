package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// A Cage caps the page cache of some processes. It is a version 1 memory control group,
// made inside that of this process, so every limit that already applies still does.
type Cage struct {
	group string // its folder
	pids  []int
}

// NewCage makes an empty cage.
func NewCage() (*Cage, error) {
	group, err := makeGroup()
	if err != nil {
		return nil, fmt.Errorf("cap the page cache, which takes root and cgroup v1: %w", err)
	}
	c := &Cage{group: group}
	// A process that outgrows the limit then waits for the next CapCache, and is not killed.
	if err := set(group, "memory.oom_control", 1); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Add moves processes into the cage. What they hold or have read already stays outside.
func (c *Cage) Add(pids ...int) error {
	for _, pid := range pids {
		if err := join(c.group, pid); err != nil {
			return err
		}
		c.pids = append(c.pids, pid)
	}
	return nil
}

func makeGroup() (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	for _, g := range groups {
		if slices.Contains(g.Controllers, "memory") {
			return os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", g.Path), "hushdex-lab-")
		}
	}
	return "", errors.New("this machine has no such memory controller")
}

func join(group string, pid int) error { return set(group, "cgroup.procs", int64(pid)) }

func set(group, file string, value int64) error {
	return os.WriteFile(filepath.Join(group, file), strconv.AppendInt(nil, value, 10), 0)
}

// CapCache leaves the processes that many bytes of page cache on top of the memory
// that they hold now. The kernel limits only the two together, so call it often.
func (c *Cage) CapCache(bytes int64) error {
	stat, err := os.ReadFile(filepath.Join(c.group, "memory.stat"))
	if err != nil {
		return err
	}
	_, rest, _ := strings.Cut(string(stat), "\nrss ")
	var held int64
	if _, err := fmt.Sscan(rest, &held); err != nil {
		return fmt.Errorf("read the cage's memory: %w", err)
	}
	// The kernel's own memory for them, such as page tables, counts against the limit too.
	kernel, err := os.ReadFile(filepath.Join(c.group, "memory.kmem.usage_in_bytes"))
	if err != nil {
		return err
	}
	overhead, err := strconv.ParseInt(strings.TrimSpace(string(kernel)), 10, 64)
	if err != nil {
		return fmt.Errorf("read the cage's kernel memory: %w", err)
	}
	err = set(c.group, "memory.limit_in_bytes", held+overhead+bytes)
	if errors.Is(err, syscall.EBUSY) {
		return nil // they have grown meanwhile, which the next call allows for
	}
	return err
}

// Close lets the processes out and removes the cage.
func (c *Cage) Close() error {
	_ = set(c.group, "memory.limit_in_bytes", -1) // wakes any that waits; if that fails, so does Remove
	for _, pid := range c.pids {
		_ = join(filepath.Dir(c.group), pid) // it may have ended; if it is stuck, Remove fails
	}
	return os.Remove(c.group)
}

// DiskReads returns how many read requests the disk that holds dir has had, from all processes.
func DiskReads(dir string) (n int64, err error) {
	disk, err := device(dir)
	if err != nil {
		return 0, err
	}
	stat, err := os.ReadFile(filepath.Join("/sys/dev/block", disk, "stat"))
	if err != nil {
		return 0, fmt.Errorf("%s is not on a disk: %w", dir, err)
	}
	_, err = fmt.Sscan(string(stat), &n)
	return n, err
}

// Evict drops the files under dirs from the page cache.
func Evict(dirs ...string) error { return eachOpenFile(dirs, evict) }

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
