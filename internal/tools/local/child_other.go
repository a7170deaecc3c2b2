//go:build !linux

package local

import "syscall"

// Only Linux can end a child with its parent. Elsewhere it stays in the parent's process group.
var childAttributes syscall.SysProcAttr
