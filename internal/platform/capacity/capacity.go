// Package capacity tells how much memory and how many files the process can really have.
package capacity

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// Memory returns the least of the cgroup's limits and the machine's memory, as they were when first asked for.
// A cgroup may be allowed more than the machine has, and a container may see its limit only in /proc/meminfo.
var Memory = sync.OnceValues(func() (uint64, error) {
	return least(memlimit.FromCgroup, memlimit.FromSystem, fromMemoryHigh, fromMeminfo)
})

// Files returns the limit on open files.
func Files() uint64 {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only for a bad argument
	return files.Cur
}

// least fails only if all sources do.
func least(sources ...func() (uint64, error)) (uint64, error) {
	var limits []uint64
	var failures error
	for _, source := range sources {
		if limit, err := source(); err != nil {
			failures = errors.Join(failures, err)
		} else {
			limits = append(limits, limit)
		}
	}
	if len(limits) == 0 {
		return 0, failures
	}
	return slices.Min(limits), nil
}

func fromMeminfo() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := proc.Meminfo()
	if err != nil {
		return 0, err
	} else if info.MemTotalBytes == nil {
		return 0, memlimit.ErrNoLimit
	}
	return *info.MemTotalBytes, nil
}

// fromMemoryHigh returns the limit past which cgroup v2 throttles the process, which is systemd's MemoryHigh.
func fromMemoryHigh() (uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	groups, groupsErr := self.Cgroups()
	mounts, mountsErr := self.MountInfo()
	if err := errors.Join(groupsErr, mountsErr); err != nil {
		return 0, err
	}
	return memoryHigh(groups, mounts)
}

// memoryHigh returns the least memory.high of the process's cgroup and those above it.
func memoryHigh(groups []procfs.Cgroup, mounts []*procfs.MountInfo) (uint64, error) {
	own := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	high := uint64(math.MaxUint64)
	for _, mount := range mounts {
		if own < 0 || mount.FSType != "cgroup2" {
			continue
		}
		group, err := filepath.Rel(mount.Root, groups[own].Path)
		for above := err == nil && filepath.IsLocal(group); above; above, group = group != ".", filepath.Dir(group) {
			text, _ := os.ReadFile(filepath.Join(mount.MountPoint, group, "memory.high")) // The root has none, and others may say "max".
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				high = min(high, limit)
			}
		}
	}
	if high == math.MaxUint64 {
		return 0, memlimit.ErrNoLimit
	}
	return high, nil
}
