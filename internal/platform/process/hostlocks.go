package process

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"os"
	"syscall"
)

// HostLocks names two things that no other process can hold while this one runs: the lock on its folder, and
// its mesh port. Each name includes the kernel's boot, so that a copy of the machine or its disk has other names.
func (p *Process) HostLocks() ([2]uint64, error) {
	folder, err := p.lock.Stat()
	if err != nil {
		return [2]uint64{}, err
	}
	host, err := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has these two
	network, _ := os.Readlink("/proc/self/ns/net")
	name := func(parts ...any) uint64 {
		h := fnv.New64a()
		fmt.Fprintln(h, cmp.Or(string(boot), host), parts)
		return h.Sum64()
	}
	inode := folder.Sys().(*syscall.Stat_t)
	return [2]uint64{name(inode.Dev, inode.Ino), name(network, p.peers.Addr())}, err
}
