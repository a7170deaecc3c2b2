package host

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
)

// Cores is a set of CPUs, by number.
type Cores []int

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
