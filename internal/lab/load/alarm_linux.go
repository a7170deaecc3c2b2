package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// exactSleeper returns a sleep that ends within microseconds of its time. An idle Go program's own timers are up to 1 ms late.
func exactSleeper() (sleep func(time.Duration), release func()) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return time.Sleep, func() {}
	}
	timer := os.NewFile(uintptr(fd), "timer")
	return func(d time.Duration) {
		var expirations [8]byte
		if unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(d, 1).Nanoseconds())}, nil) == nil {
			_, _ = timer.Read(expirations[:]) // The caller looks at the clock.
		}
	}, func() { timer.Close() }
}
