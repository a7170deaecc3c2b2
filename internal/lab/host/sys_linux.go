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
	return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// cached returns how many bytes of a file are in the page cache.
func cached(f *os.File) (int64, error) {
	var stat unix.Cachestat_t
	err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0)
	return int64(stat.Cache) * int64(os.Getpagesize()), err
}

// connection describes a file, if it is a TCP connection: its cookie, its peer's port and its bytes both ways.
func connection(fd int) (id uint64, port int, bytes int64, ok bool) {
	peer, _ := unix.Getpeername(fd) // nil for any other file
	switch peer := peer.(type) {
	case *unix.SockaddrInet4:
		port = peer.Port
	case *unix.SockaddrInet6:
		port = peer.Port
	}
	id, idErr := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
	info, infoErr := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if idErr != nil || infoErr != nil {
		return 0, 0, 0, false
	}
	return id, port, int64(info.Bytes_acked + info.Bytes_received), true
}
