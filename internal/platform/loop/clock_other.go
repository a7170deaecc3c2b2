//go:build !linux

package loop

import "time"

var started = time.Now()

func uptime() time.Duration { return time.Since(started) }
