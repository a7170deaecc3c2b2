package process

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	priorityPeriod = 250 * time.Millisecond
	// highestPriority is a nice value. It leaves an ordinary thread a hundredth of a core that both want.
	highestPriority = -20
	// Once the cores have been full for burstLasts, it is middlePriority, which leaves that thread a sixth. From raisedLasts on it is 0.
	burstLasts, raisedLasts = time.Second, 3 * time.Second
	middlePriority          = -7
	// Cores that were idle for less than leastIdle of a period in all count as full. Linux counts in steps of 10 ms.
	leastIdle = 5 * time.Millisecond
)

// RaisePriority lets this process run before others on its cores until ctx ends, while busy returns true and the cores were lately idle.
// Everything else then still gets all the CPU that it wants, only later. Once the cores are full, the priority is normal
// again within 3 s, so nothing starves. A process that was started with another priority, or may not raise its own, is left alone.
func RaisePriority(ctx context.Context, busy func() bool, log *slog.Logger) {
	if inverted, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || inverted != 20 { // which is nice 0
		return
	}
	p := priority{idleTime: idleTime, setNice: setNice}
	for {
		select {
		case <-ctx.Done():
			_ = p.adjust(false) // the process is ending anyway
			return
		case <-time.After(untilNextPeriod(time.Now())):
		}
		if err := p.adjust(busy()); err != nil {
			log.Info("lookups have no priority over other processes; if they share cores, allow it with LimitNICE=-20 or ulimit -e 40", "error", err)
			return
		}
	}
}

// untilNextPeriod goes by the wall clock, so that all processes of a machine see the same idle time, and change their
// priority together. One that was a step below another on its core would get a twentieth of that core meanwhile.
func untilNextPeriod(now time.Time) time.Duration {
	// A period that began late, or met a change of the clock, is not followed by one too short to see idle time in.
	return now.Add(priorityPeriod * 3 / 2).Truncate(priorityPeriod).Sub(now.Round(0))
}

// A priority follows the idle time of a process's cores.
type priority struct {
	idleTime func() (time.Duration, error)
	setNice  func(int) error

	nice int
	// idle is the last result of idleTime, or 0 if the process was not busy then.
	idle time.Duration
	// full is how long the process has been busy since the cores were last seen idle. It starts at 0, since lookups that
	// begin with a rush fill the cores at once. A lull keeps it, or lookups that come and go would keep the priority for ever.
	full time.Duration
}

// adjust is for the end of each period.
func (p *priority) adjust(busy bool) (err error) {
	nice, before := 0, p.idle
	if p.idle = 0; busy {
		p.idle, err = p.idleTime()
	}
	switch {
	case p.idle == 0:
	case before != 0 && p.idle-before >= leastIdle:
		p.full = 0
	default:
		p.full = min(p.full+priorityPeriod, raisedLasts)
	}
	switch {
	case p.idle == 0:
	case p.full < burstLasts: // a burst of ingestion fills the cores, and is just what the priority is for
		nice = highestPriority
	case p.full < raisedLasts:
		nice = middlePriority
	}
	if nice != p.nice {
		p.nice, err = nice, errors.Join(err, p.setNice(nice))
	}
	return err
}

// idleTime returns how long the cores that the process may use have been idle, since the machine started.
func idleTime() (idle time.Duration, _ error) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err = errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
		}
	}
	return idle, err
}

// setNice sets the priority of every thread. New threads inherit it.
func setNice(nice int) error {
	for done := 0; ; {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil || len(threads) <= done { // or one has started meanwhile, perhaps with the old priority
			return err
		}
		for _, thread := range threads {
			if err := unix.Setpriority(unix.PRIO_PROCESS, thread.PID, nice); err != nil && !errors.Is(err, unix.ESRCH) {
				return os.NewSyscallError("setpriority", err)
			}
		}
		done = len(threads)
	}
}
