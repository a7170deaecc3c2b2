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

// A group is a version 1 control group, by its folder. It is made inside that of
// this process, so every limit that already applies still does.
type group string

func newGroup(controller string) (group, error) {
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
			dir, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup", controller, g.Path), "hushdex-lab-")
			return group(dir), err
		}
	}
	return "", fmt.Errorf("this machine has no version 1 controller of %s", controller)
}

// Add moves processes in, but for those that have ended. What they hold or have read already stays outside.
func (g group) Add(pids ...int) error {
	for _, pid := range pids {
		if err := g.set("cgroup.procs", pid); err != nil && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}

func (g group) set(file string, value any) error {
	return os.WriteFile(filepath.Join(string(g), file), fmt.Append(nil, value), 0)
}

// number returns the rest of the first line of a file that has the prefix, or 0 if none has.
func (g group) number(file, prefix string) (int64, error) {
	text, err := os.ReadFile(filepath.Join(string(g), file))
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			return strconv.ParseInt(strings.TrimSpace(rest), 10, 64)
		}
	}
	return 0, err
}

// remove lets the processes out first.
func (g group) remove() error {
	pids, err := os.ReadFile(filepath.Join(string(g), "cgroup.procs"))
	for pid := range strings.FieldsSeq(string(pids)) {
		_ = group(filepath.Dir(string(g))).set("cgroup.procs", pid) // it may have ended; if it is stuck, Remove fails
	}
	return errors.Join(err, os.Remove(string(g)))
}
