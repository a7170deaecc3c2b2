// Package host measures and confines processes from outside, so that Hushdex and
// any other index are treated alike. It needs Linux.
package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

const tick = 10 * time.Millisecond // Linux's USER_HZ

// Usage is what processes have used since they started.
type Usage struct {
	CPU           time.Duration // user and system
	Kernel        time.Duration // the system's part of that
	Read, Written int64         // bytes from and to storage
	// Transferred counts the bytes of all reads and writes, those of sockets too, but not those of send and recv.
	Transferred int64
}

// Add returns the sum of two usages.
func (u Usage) Add(v Usage) Usage {
	return Usage{u.CPU + v.CPU, u.Kernel + v.Kernel, u.Read + v.Read, u.Written + v.Written, u.Transferred + v.Transferred}
}

// Since returns what was used after an earlier reading.
func (u Usage) Since(v Usage) Usage {
	return Usage{u.CPU - v.CPU, u.Kernel - v.Kernel, u.Read - v.Read, u.Written - v.Written, u.Transferred - v.Transferred}
}

// Used returns the usage of a process.
func Used(pid int) (Usage, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("find process %d: %w", pid, err)
	}
	stat, statErr := p.Stat()
	io, ioErr := p.IO()
	if err := errors.Join(statErr, ioErr); err != nil {
		return Usage{}, fmt.Errorf("read the usage of process %d: %w", pid, err)
	}
	cpu, kernel := tick*time.Duration(stat.UTime+stat.STime), tick*time.Duration(stat.STime)
	return Usage{cpu, kernel, int64(io.ReadBytes), int64(io.WriteBytes), int64(io.RChar + io.WChar)}, nil
}

// Memory returns the bytes that a process holds, without the page cache.
func Memory(pid int) (int64, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, fmt.Errorf("find process %d: %w", pid, err)
	}
	status, err := p.NewStatus()
	return int64(status.RssAnon), err
}

// Threads returns how many a process has.
func Threads(pid int) (int64, error) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return int64(len(threads)), err
}

// Children returns the processes that one has started.
func Children(pid int) (children []int, err error) {
	all, err := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == pid {
			children = append(children, p.PID)
		}
	}
	return children, err
}

// DiskSpace returns the bytes of disk that the files under dirs take.
func DiskSpace(dirs ...string) (total int64, err error) {
	err = eachFile(dirs, func(path string) error {
		n, err := allocated(path)
		total += n
		return err
	})
	return total, err
}

// eachFile visits the regular files under dirs, but for those that their owner deletes meanwhile.
func eachFile(dirs []string, visit func(path string) error) error {
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				err = visit(path)
			}
			if errors.Is(err, fs.ErrNotExist) && path != dir {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
