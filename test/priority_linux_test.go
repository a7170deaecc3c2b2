package test

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/local"
	"github.com/hushdex/hushdex/internal/local/localtest"
	"github.com/hushdex/hushdex/internal/loop"
)

func TestOnlyWorkersLowerTheirPriority(t *testing.T) {
	t.Parallel()
	// Linux counts priority from 1 to 40, the highest.
	usual := must(syscall.Getpriority(syscall.PRIO_PROCESS, 0))
	for _, p := range localtest.Start(t, local.Options{Nodes: 3}).Processes {
		want := usual
		if p.Role == loop.Ingest {
			want = max(usual-10, 1)
		}
		for _, thread := range must(os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID()))) {
			if got := must(syscall.Getpriority(syscall.PRIO_PROCESS, must(strconv.Atoi(thread.Name())))); got != want {
				t.Errorf("a thread of %s has priority %d, want %d", p.Name, got, want)
			}
		}
	}
}
