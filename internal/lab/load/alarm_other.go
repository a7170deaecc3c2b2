//go:build !linux

package load

import "time"

func exactSleeper() (sleep func(time.Duration), release func()) { return time.Sleep, func() {} }
