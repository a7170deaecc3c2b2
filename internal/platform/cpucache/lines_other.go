//go:build !amd64 && !arm64

package cpucache

func lines(_, _ uintptr) {}
