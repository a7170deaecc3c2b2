package front

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsent is how much of an answer the kernel takes beyond what the reader has room for.
// Without a limit, it would hold megabytes for each reader that does not read.
const maxUnsent = 64 << 10

func limitUnsent(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
}

// kernelWait returns how long ago the kernel got the request that was just read, to
// within a clock tick. A busy process queues requests before Go can see them: in
// socket buffers, in epoll and in run queues. Only the kernel knows that wait.
func kernelWait(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// descriptorLimit returns how many files and sockets the process may have open.
func descriptorLimit() uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	return limit.Cur
}
