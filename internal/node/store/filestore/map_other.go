//go:build !linux

package filestore

// Only Linux has files mapped; elsewhere every read is a system call.

func mapFile(uintptr, int) ([]byte, error) { return nil, nil }
func unmap([]byte) error                   { return nil }
func resident([]byte, uint32) bool         { return false }

func useHugePages([]byte) {}
