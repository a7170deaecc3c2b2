package bench

import (
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
)

// A cause is why a second was slow.
type cause string

const (
	byGenerator cause = "generator"
	byRefusals  cause = "refusals"
	byDisk      cause = "disk"
	byCollector cause = "collector"
	byRunQueue  cause = "run queue"
	unexplained cause = "unknown"
)

const (
	// telling is how long a hold-up must be to get the blame.
	telling = load.Limit / 2
	// fullyBusy is the share of the servers' cores from which work must queue for them.
	fullyBusy = 0.95
)

// A slowSecond is one whose p99 was over the limit, with the worst of the samples taken meanwhile.
type slowSecond struct {
	Second int     `json:"second"`
	P99    float64 `json:"p99_ms"`
	Cause  cause   `json:"cause"`
	// Late is the share of its lookups that the generator sent past the limit, or not at all.
	Late      float64 `json:"late_share"`
	Generator float64 `json:"generator_wait_ms"`
	Disk      float64 `json:"disk_read_ms"`
	Collector float64 `json:"collection_ms"`
	RunQueue  float64 `json:"run_queue_wait_ms"`
	Busy      float64 `json:"cores_busy_share"`
}

// explain names the cause of each slow second. Each cause in the order below also brings about the signs of those
// after it: a stalled disk ends in a burst that fills the cores, and so does a collection. So the first that shows is named.
func explain(result *load.Result, samples []sample) (slow []slowSecond) {
	for s := range result.Seconds {
		second := &result.Seconds[s]
		if second.Timely*100 >= second.Offered*99 {
			continue
		}
		// A hold-up shows in the sample in which it ends, which may be after the lookups' own second.
		began := result.Start.Add(time.Duration(s) * time.Second)
		worst, queued := worstOf(samples, began, began.Add(time.Second+2*samplePeriod))
		late, why := float64(second.Late+second.Unsent)/float64(second.Offered), unexplained
		switch {
		case late > 0.01 || worst.generator >= load.Limit:
			why = byGenerator
		case second.Slow*100 <= second.Offered && worst.busy < fullyBusy:
			why = byRefusals
		case worst.disk >= telling:
			why = byDisk
		case worst.collection >= load.Limit:
			why = byCollector
		case worst.runQueue >= telling && queued >= min(second.Percentile(99), time.Second)/2 || worst.busy >= fullyBusy:
			why = byRunQueue
		}
		slow = append(slow, slowSecond{
			s, load.Milliseconds(second.Percentile(99)), why, round(late), load.Milliseconds(worst.generator),
			load.Milliseconds(worst.disk), load.Milliseconds(worst.collection), load.Milliseconds(worst.runQueue), round(min(worst.busy, 1)),
		})
	}
	return slow
}

// worstOf returns the highest of each figure among the samples that were taken between two times, and their waits for a core together.
// On shared cores some thread waits 20 ms in most seconds, which explains no delay that is far longer.
func worstOf(samples []sample, from, to time.Time) (worst sample, queued time.Duration) {
	for _, s := range samples {
		if s.at.After(from) && !s.at.After(to) {
			worst.generator, worst.disk = max(worst.generator, s.generator), max(worst.disk, s.disk)
			worst.collection, worst.runQueue = max(worst.collection, s.collection), max(worst.runQueue, s.runQueue)
			worst.busy, queued = max(worst.busy, s.busy), queued+s.runQueue
		}
	}
	return worst, queued
}

func countCauses(slow []slowSecond) map[cause]int {
	counts := map[cause]int{}
	for _, s := range slow {
		counts[s.Cause]++
	}
	return counts
}
