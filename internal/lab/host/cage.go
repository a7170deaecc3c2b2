package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// A Cage caps the page cache of some processes and counts their disk reads. It is a
// pair of version 1 control groups, made inside those of this process, so every
// limit that already applies still does.
type Cage struct {
	memory, blkio string // the groups' folders
	pids          []int
}

// NewCage makes a cage and moves processes into it. Memory that they hold already
// stays outside, so evict their files afterwards.
func NewCage(pids []int) (*Cage, error) {
	c := &Cage{pids: pids}
	var err error
	if c.memory, err = makeGroup("memory"); err == nil {
		c.blkio, err = makeGroup("blkio")
	}
	for _, pid := range pids {
		if err == nil {
			err = errors.Join(join(c.memory, pid), join(c.blkio, pid))
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cap the page cache (it takes root and cgroup v1): %w", err), c.Close())
	}
	return c, nil
}

func makeGroup(controller string) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	for _, g := range groups {
		if slices.Contains(g.Controllers, controller) {
			return os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller, g.Path), "hushdex-lab-")
		}
	}
	return "", fmt.Errorf("this machine has no %s controller", controller)
}

func join(group string, pid int) error { return set(group, "cgroup.procs", int64(pid)) }

func set(group, file string, value int64) error {
	return os.WriteFile(filepath.Join(group, file), strconv.AppendInt(nil, value, 10), 0)
}

// sum adds up the numbers that follow a word in one of a group's files.
func sum(group, file, word string) (int64, error) {
	text, err := os.ReadFile(filepath.Join(group, file))
	fields := strings.Fields(string(text))
	var total int64
	for i := 1; i < len(fields) && err == nil; i++ {
		if fields[i-1] == word {
			var n int64
			n, err = strconv.ParseInt(fields[i], 10, 64)
			total += n
		}
	}
	return total, err
}

// CapCache leaves the processes that many bytes of page cache on top of the memory
// that they hold now. The kernel limits only the two together, so call it often.
func (c *Cage) CapCache(bytes int64) error {
	held, err := sum(c.memory, "memory.stat", "rss")
	if err != nil {
		return err
	}
	return set(c.memory, "memory.limit_in_bytes", held+bytes)
}

// Reads returns how many read requests the processes have sent to disks.
func (c *Cage) Reads() (int64, error) { return sum(c.blkio, "blkio.throttle.io_serviced", "Read") }

// Close lets the processes out and removes the cage.
func (c *Cage) Close() error {
	var errs []error
	for _, group := range []string{c.memory, c.blkio} {
		if group == "" {
			continue
		}
		for _, pid := range c.pids {
			_ = join(filepath.Dir(group), pid) // it may have ended; if it is stuck, Remove fails
		}
		errs = append(errs, os.Remove(group))
	}
	return errors.Join(errs...)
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
