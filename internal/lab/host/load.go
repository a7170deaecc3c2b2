package host

import (
	"time"

	"github.com/prometheus/procfs"
)

// A Load is how some cores have spent their time, all processes and the kernel together.
type Load struct {
	Busy time.Duration
	// Stolen is how long they had work while the machine's host ran something else.
	Stolen time.Duration
	// OnDisk is how long they were idle while a thread was blocked on a disk. An asynchronous read blocks none.
	OnDisk time.Duration
}

// Since returns what was spent after an earlier reading.
func (l Load) Since(earlier Load) Load {
	return Load{l.Busy - earlier.Busy, l.Stolen - earlier.Stolen, l.OnDisk - earlier.OnDisk}
}

// Shares returns how much of some cores' time during a span was busy or stolen, and how much was stolen.
func (l Load) Shares(c Cores, span time.Duration) (used, stolen float64) {
	all := float64(span) * float64(len(c))
	return float64(l.Busy+l.Stolen) / all, float64(l.Stolen) / all
}

// Load returns how the cores have spent their time since the machine started.
func (c Cores) Load() (load Load, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return load, err
	}
	stat, err := fs.Stat()
	for _, core := range c {
		t := stat.CPU[int64(core)]
		load.Busy += time.Duration((t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ) * float64(time.Second))
		load.Stolen += time.Duration(t.Steal * float64(time.Second))
		load.OnDisk += time.Duration(t.Iowait * float64(time.Second))
	}
	return load, err
}

// Used returns the time that the cores have been busy or stolen: in all, and less that of the
// given processes and their ended children. Only their growth means anything.
func (c Cores) Used(pids []int) (all, others time.Duration, err error) {
	load, err := c.Load()
	all = load.Busy + load.Stolen
	others = all
	for _, pid := range pids {
		// One that has just ended is counted with its parent.
		if p, err := procfs.NewProc(pid); err == nil {
			if s, err := p.Stat(); err == nil {
				others -= tick * (time.Duration(s.UTime+s.STime) + time.Duration(s.CUTime+s.CSTime))
			}
		}
	}
	return all, others, err
}
