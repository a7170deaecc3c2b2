package local

import "syscall"

// A child has its own process group, so that Ctrl-C reaches only the parent,
// which stops the roles in order. It dies if the parent is killed.
var childAttributes = syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
