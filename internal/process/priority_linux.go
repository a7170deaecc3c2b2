package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// LowerPriority adds by to the nice value of the whole process.
func LowerPriority(by int) error {
	// Linux keeps the value for each thread, and its system call returns 20 less that.
	inverse, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return fmt.Errorf("read the priority: %w", err)
	}
	// A thread born during a pass may have inherited the old value, so pass until none is new.
	lowered := map[int]bool{}
	for before := -1; before != len(lowered); {
		before = len(lowered)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return fmt.Errorf("list the threads: %w", err)
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				lowered[id], err = true, syscall.Setpriority(syscall.PRIO_PROCESS, id, 20-inverse+by)
			}
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("set the priority: %w", err)
			}
		}
	}
	return nil
}
