//go:build !linux

package process

// UseHugePages does nothing on this system.
func UseHugePages() {}

// UseHugePagesFor does nothing on this system.
func UseHugePagesFor(uint64) {}
