//go:build amd64 || arm64

package cpucache

// lines prefetches every 64th byte from one address up to another, which is greater.
func lines(from, to uintptr)
