package host

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Cores is a set of CPUs, by number.
type Cores []int

// String lists the cores as taskset reads them.
func (c Cores) String() string {
	names := make([]string, len(c))
	for i, core := range c {
		names[i] = strconv.Itoa(core)
	}
	return strings.Join(names, ",")
}

// Type names the form of a flag's value.
func (Cores) Type() string { return "list" }

// Set parses a flag's value, such as 0-5,8.
func (c *Cores) Set(text string) error {
	const maxCores = 1024 // in the kernel's default set
	*c = nil
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || last < first || last >= maxCores {
			return errors.New("want numbers and ranges of cores, such as 0-5,8")
		}
		for core := first; core <= last; core++ {
			*c = append(*c, core)
		}
	}
	slices.Sort(*c)
	*c = slices.Compact(*c)
	return nil
}

// Without returns the cores that are not among others, or all if that leaves none.
func (c Cores) Without(others Cores) Cores {
	rest := slices.DeleteFunc(slices.Clone(c), func(core int) bool { return slices.Contains(others, core) })
	if len(rest) == 0 {
		return c
	}
	return rest
}

// Split gives the first n cores to the servers and the rest to the generator. On a
// small machine the servers get half, and on one core the two share it.
func (c Cores) Split(n int) (servers, generator Cores) {
	if len(c) == 1 {
		return c, c
	}
	n = min(n, len(c)/2)
	return c[:n], c[n:]
}

// Pin confines every thread of a process to the cores. The threads and processes that
// it starts later inherit them, and a Go program adjusts GOMAXPROCS within a second.
func (c Cores) Pin(pid int) error {
	// A thread born during a pass may have inherited the old set, so pass until none is new.
	var pinned []int
	for before := -1; before != len(pinned); {
		before = len(pinned)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return fmt.Errorf("pin process %d: %w", pid, err)
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil && !slices.Contains(pinned, id) {
				pinned = append(pinned, id)
				err = c.pinThread(id)
			}
			if err != nil && !errors.Is(err, errThreadEnded) {
				return fmt.Errorf("pin process %d: %w", pid, err)
			}
		}
	}
	return nil
}
