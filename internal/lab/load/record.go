package load

import (
	"errors"
	"fmt"
	"time"
)

// A Record is a run in a form that can be stored, and added to those of other machines.
type Record struct {
	// Start is in Unix time. The machines' clocks need only agree to within a fraction of a second.
	Start   int64    `json:"start"`
	Rate    float64  `json:"rate"`
	Seconds []second `json:"seconds"`
	// These are the first error of each kind.
	Wrong   string `json:"first_wrong,omitempty"`
	Refusal string `json:"first_refusal,omitempty"`
	Failure string `json:"first_failure,omitempty"`
}

type second struct {
	Window
	// Histogram has the buckets that are not empty.
	Histogram map[int]int64
}

// Record returns the run's record.
func (r *Result) Record() Record {
	text := func(err error) string {
		if err == nil {
			return ""
		}
		return err.Error()
	}
	record := Record{r.Start.Round(time.Second).Unix(), r.Rate, nil, text(r.FirstWrong), text(r.FirstRefusal), text(r.FirstFailure)}
	for _, w := range r.Seconds {
		s := second{w, map[int]int64{}}
		for b, n := range w.latencies {
			if n > 0 {
				s.Histogram[b] = n
			}
		}
		record.Seconds = append(record.Seconds, s)
	}
	return record
}

// Sum adds up runs second by second, as if one generator had made them all.
func Sum(records []Record) (*Result, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no run to add up")
	}
	r := &Result{Start: time.Unix(records[0].Start, 0), Seconds: make([]Window, len(records[0].Seconds))}
	keep := func(first *error, text string) {
		if *first == nil && text != "" {
			*first = errors.New(text)
		}
	}
	for i, record := range records {
		if record.Start != records[0].Start || len(record.Seconds) != len(r.Seconds) {
			return nil, fmt.Errorf("run %d has %d seconds from %d, and the first has %d from %d: give all the same start and duration",
				i+1, len(record.Seconds), record.Start, len(r.Seconds), records[0].Start)
		}
		r.Rate += record.Rate
		for at, s := range record.Seconds {
			for b, n := range s.Histogram {
				if b < 0 || b >= buckets {
					return nil, fmt.Errorf("run %d has a latency that is out of range", i+1)
				}
				s.latencies[b] = n
			}
			r.Seconds[at].merge(&s.Window)
		}
		keep(&r.FirstWrong, record.Wrong)
		keep(&r.FirstRefusal, record.Refusal)
		keep(&r.FirstFailure, record.Failure)
	}
	r.Elapsed = time.Duration(len(r.Seconds)) * time.Second
	r.addUp()
	return r, nil
}
