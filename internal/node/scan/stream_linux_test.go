package scan_test

import (
	"fmt"
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
)

func used() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // cannot fail with these arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

// BenchmarkStreamAfterLoad shows what a node's upkeep costs in the two minutes after a bulk load. Advertisements
// have 1,000 to 1,000,000 hashes and come at 80,000 hashes a second. Nine in ten are repeats, sent here as empty rounds.
func BenchmarkStreamAfterLoad(b *testing.B) {
	const perRound, window = 37_000, 10 * time.Second
	r := newRig(b, *keyCount, *contextCount, vfs.Default, b.TempDir())
	began := time.Now()
	firstCPU, firstWritten := used()
	cpu, due, report := firstCPU, began, began.Add(window)
	for ad := 0; time.Since(began) < 12*window; ad++ {
		size := int(1000 * math.Pow(1000, r.random.Float64()))
		for left := size; left > 0; left -= perRound {
			var c index.Change
			if ad%10 == 0 {
				r.add(&c, min(left, perRound), 1<<40)
			}
			r.catalog.Publish(c)
		}
		for due = due.Add(time.Duration(size) * time.Second / 80_000); time.Now().Before(due); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(report) {
				now, _ := used()
				fmt.Printf("%.2f ", (now-cpu).Seconds()/window.Seconds())
				cpu, report = now, report.Add(window)
			}
		}
	}
	cpu, written := used()
	fmt.Println("cores, in each 10 s")
	b.ReportMetric((cpu-firstCPU).Seconds()/time.Since(began).Seconds(), "cores")
	b.ReportMetric(float64(written-firstWritten)/1e6, "MB-written")
}
