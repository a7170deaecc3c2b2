package loop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime goes on while the machine is suspended, unlike Go's monotonic clock, so no lease outlives a suspension.
func uptime() time.Duration {
	var now unix.Timespec
	// The call cannot block. Telling the scheduler of it, as unix.ClockGettime does, would wake a thread in an idle process.
	if _, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0); err != 0 {
		panic(err) // every kernel that runs Go has this clock
	}
	return time.Duration(now.Nano())
}
