//go:build !linux

package front

import "time"

func limitUnsent(int) {}

func kernelWait(int) time.Duration { return 0 }

// descriptorLimit is what macOS allows a process by default.
func descriptorLimit() uint64 { return 10240 }
