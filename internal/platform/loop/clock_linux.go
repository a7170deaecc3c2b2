package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime goes on while the machine is suspended, unlike Go's monotonic clock, so no lease outlives a suspension.
func uptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // every kernel that runs Go has this clock
	}
	return time.Duration(now.Nano())
}
