package host

import (
	"os"
	"slices"
	"strconv"
)

// Traffic is the bytes above TCP that each of this process's connections has sent and received, by the kernel's name for it.
type Traffic map[uint64]int64

// TrafficTo returns that of the open connections to some ports.
func TrafficTo(ports []int) (Traffic, error) {
	files, err := os.ReadDir("/proc/self/fd")
	traffic := Traffic{}
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		if id, port, bytes, ok := connection(fd); ok && slices.Contains(ports, port) {
			traffic[id] = bytes
		}
	}
	return traffic, err
}

// Since returns the bytes after an earlier reading, but for those of connections that have closed meanwhile.
func (t Traffic) Since(earlier Traffic) (bytes int64) {
	for id, n := range t {
		bytes += n - earlier[id]
	}
	return bytes
}
