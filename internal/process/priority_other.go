//go:build !linux

package process

import "syscall"

// LowerPriority adds by to the nice value of the whole process.
func LowerPriority(by int) error {
	nice, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice+by)
}
