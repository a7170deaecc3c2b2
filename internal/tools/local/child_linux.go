package local

import "syscall"

// A child has its own process group, so that Ctrl-C reaches only the parent,
// which stops the roles in order. It dies if the parent is killed.
var childAttributes = syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

// niceness leaves a thread a tenth of a core that a node wants too. See journal/cold-at-full-size.md.
const niceness = 10

// lowerPriority applies to the calling thread and to the children that it starts.
func lowerPriority() {
	if inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil { // the kernel gives 20 less the value
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, 20-inverted+niceness) // the cluster works without
	}
}
