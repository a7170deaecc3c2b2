//go:build !linux

package process

// UseHugePages does nothing on this system.
func UseHugePages() {}
