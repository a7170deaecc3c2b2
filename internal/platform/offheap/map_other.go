//go:build !linux

package offheap

import "unsafe"

const canMap = false

func mapMemory(int) unsafe.Pointer         { return nil }
func unmapMemory(unsafe.Pointer, int, int) {}
