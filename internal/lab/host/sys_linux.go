package host

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	errThreadEnded = unix.ESRCH
	direct         = unix.O_DIRECT
)

// AllowedCores returns the cores that this process may run on.
func AllowedCores() (Cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cores Cores
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, i)
		}
	}
	return cores, nil
}

func (c Cores) pinThread(id int) error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	return unix.SchedSetaffinity(id, &set)
}

func allocated(path string) (int64, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return stat.Blocks * 512, err
}

// wholeDisk returns the major and minor number of the disk that holds path, even if that is on a partition.
func wholeDisk(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if parent, err := os.ReadFile("/sys/dev/block/" + device + "/../dev"); err == nil {
		return strings.TrimSpace(string(parent)), nil
	}
	return device, err
}

// evict drops a file from the page cache, but for pages that a process has mapped.
func evict(f *os.File) error {
	if err := f.Sync(); err != nil {
		return err
	}
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// cached returns how many bytes of a file are in the page cache.
func cached(f *os.File) (int64, error) {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0)
	return int64(stat.Cache) * int64(os.Getpagesize()), err
}
