package host

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A Throttle counts the requests with which some processes read one disk, and can limit them.
// The kernel grants the reads of a tenth of a second at once, and holds back the rest until the next.
type Throttle struct {
	group
	disk string
}

// Unlimited is more reads a second than any disk makes. Without some limit the kernel would not count them.
const Unlimited = 1 << 30

// NewThrottle makes an empty throttle for the disk that holds dir.
func NewThrottle(dir string) (*Throttle, error) {
	disk, err := wholeDisk(dir)
	if err != nil {
		return nil, err
	}
	g, err := newGroup("blkio")
	if err != nil {
		return nil, fmt.Errorf("count the reads of a disk, which takes root and cgroup v1: %w", err)
	}
	t := &Throttle{g, disk}
	if err := t.Limit(Unlimited); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is not on a disk: %w", dir, err), g.remove())
	}
	return t, nil
}

// Limit allows so many reads a second, and at least one.
func (t *Throttle) Limit(reads float64) error {
	return t.set("blkio.throttle.read_iops_device", fmt.Sprintf("%s %.0f", t.disk, max(reads, 1)))
}

// Reads returns how many the processes have asked for.
func (t *Throttle) Reads() (int64, error) {
	return t.number("blkio.throttle.io_serviced", t.disk+" Read ")
}

// Close lets the processes out and removes the throttle.
func (t *Throttle) Close() error { return errors.Join(t.Limit(Unlimited), t.remove()) }

// DiskLimit returns how many random pages of the largest file under dirs are read in a second, past the page cache.
func DiskLimit(dirs ...string) (float64, error) {
	const readers, length = 64, time.Second
	var largest *os.File
	var size int64
	defer func() { largest.Close() }()
	if err := eachFile(dirs, func(path string) error {
		info, err := os.Stat(path)
		if err != nil || info.Size() <= size {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDONLY|direct, 0)
		if err == nil {
			largest.Close()
			largest, size = f, info.Size()
		}
		return err
	}); err != nil {
		return 0, err
	}
	var reads atomic.Int64
	var group errgroup.Group
	page, began := int64(os.Getpagesize()), time.Now()
	buffers, err := syscall.Mmap(-1, 0, readers*int(page), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE) // for their alignment
	if err != nil {
		return 0, err
	}
	for buffer := range slices.Chunk(buffers, int(page)) {
		group.Go(func() (err error) {
			for ; err == nil && time.Since(began) < length; reads.Add(1) {
				_, err = largest.ReadAt(buffer, page*rand.Int64N(max(size/page, 1)))
			}
			return err
		})
	}
	err = errors.Join(group.Wait(), syscall.Munmap(buffers))
	return float64(reads.Load()) / time.Since(began).Seconds(), err
}
