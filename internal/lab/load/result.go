package load

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Limit is the latency that 99% of lookups must stay under.
	Limit = 40 * time.Millisecond
	// Never is the latency of a lookup that got no answer.
	Never = time.Duration(math.MaxInt64)

	// lagLimit is how late a send must be to show in a p99 of 20 ms.
	lagLimit = 10 * time.Millisecond
	// promptLimit is how soon a refusal should come.
	promptLimit = 100 * time.Millisecond

	windowSeconds   = 10
	maxUnanswered   = 0.001
	minAcknowledged = 0.95
)

// A Window counts the lookups that were scheduled in some stretch of a run.
type Window struct {
	Offered int64
	Timely  int64 // correct within Limit
	Slow    int64 // correct, but later
	Refused int64 // explicitly
	Prompt  int64 // of those, within promptLimit
	Failed  int64 // without an answer or an explicit refusal
	Wrong   int64
	Unsent  int64 // never sent: too many were in flight, or the generator was a second behind
	Late    int64 // sent, but only once Limit had passed
	Lagging int64 // reached by the generator only once lagLimit had passed, whether then sent or not
	Excused int64 // not among the offered

	latencies [buckets]int64
}

func (w *Window) add(t *tally) {
	for o, count := range [excused]*int64{
		timely: &w.Timely, slow: &w.Slow, refused: &w.Refused, failed: &w.Failed, wrong: &w.Wrong, unsent: &w.Unsent,
	} {
		n := int64(t.outcomes[o].Load())
		*count += n
		w.Offered += n
	}
	w.Lagging += int64(t.lagging.Load())
	w.Prompt += int64(t.prompt.Load())
	w.Late += int64(t.late.Load())
	w.Excused += int64(t.outcomes[excused].Load())
	for b := range t.latencies {
		w.latencies[b] += int64(t.latencies[b].Load())
	}
}

func (w *Window) merge(v *Window) {
	w.Offered += v.Offered
	w.Timely += v.Timely
	w.Slow += v.Slow
	w.Refused += v.Refused
	w.Prompt += v.Prompt
	w.Failed += v.Failed
	w.Wrong += v.Wrong
	w.Unsent += v.Unsent
	w.Late += v.Late
	w.Lagging += v.Lagging
	w.Excused += v.Excused
	for b, n := range v.latencies {
		w.latencies[b] += n
	}
}

// Together returns one window for all of those.
func Together(windows []Window) *Window {
	all := new(Window)
	for i := range windows {
		all.merge(&windows[i])
	}
	return all
}

// Unanswered returns how many lookups were refused, failed or were never sent.
func (w *Window) Unanswered() int64 { return w.Refused + w.Failed + w.Unsent }

// Percentile returns the latency that p percent of the offered lookups stayed
// under. An unanswered lookup counts as Never.
func (w *Window) Percentile(p float64) time.Duration {
	if w.Offered == 0 {
		return 0
	}
	left := int64(math.Ceil(float64(w.Offered) * p / 100))
	for b, n := range w.latencies {
		left -= n
		if left <= 0 {
			return bucketEnd(b)
		}
	}
	return Never
}

// Milliseconds returns a latency for a report. Never is the longest that a histogram holds.
func Milliseconds(d time.Duration) float64 {
	return float64(min(d, bucketEnd(buckets-1)).Microseconds()) / 1000
}

// A Result is what happened in one run.
type Result struct {
	Rate    float64
	Start   time.Time
	Elapsed time.Duration // over which lookups were offered
	Total   Window
	gaveUp  bool
	// Seconds has a window for each second, and Windows one for each ten.
	// The last of those reaches back into the one before, rather than be short.
	Seconds, Windows []Window
	// The first error of each kind that some lane saw, or nil.
	FirstWrong, FirstRefusal, FirstFailure error
}

func collect(plan Plan, start time.Time, lanes []*pacer) *Result {
	r := &Result{Rate: plan.Rate, Start: start}
	for _, l := range lanes {
		r.Elapsed = max(r.Elapsed, l.offered)
	}
	seconds := int((r.Elapsed + time.Second - 1) / time.Second)
	r.Seconds = make([]Window, seconds)
	for _, l := range lanes {
		for s := range seconds {
			r.Seconds[s].add(&l.seconds[s])
		}
		r.FirstWrong = cmp.Or(r.FirstWrong, l.notes[wrong].first)
		r.FirstRefusal = cmp.Or(r.FirstRefusal, l.notes[refused].first)
		r.FirstFailure = cmp.Or(r.FirstFailure, l.notes[failed].first)
	}
	r.addUp()
	return r
}

// addUp makes Total and Windows from Seconds.
func (r *Result) addUp() {
	r.Windows = make([]Window, (len(r.Seconds)+windowSeconds-1)/windowSeconds)
	r.Total = *Together(r.Seconds)
	for w := range r.Windows {
		end := min((w+1)*windowSeconds, len(r.Seconds))
		r.Windows[w] = *Together(r.Seconds[max(end-windowSeconds, 0):end])
	}
}

// WorstP99 returns the highest 99th percentile among windows.
func WorstP99(windows []Window) time.Duration {
	var worst time.Duration
	for i := range windows {
		worst = max(worst, windows[i].Percentile(99))
	}
	return worst
}

// LaggingShare returns the largest share of a window's lookups that the generator reached 10 ms late. It is a share of those
// that were planned, so that it is no higher for a run that gave up. Lookups that a silent server left no room for do not count.
func (r *Result) LaggingShare(plan Plan) (share float64) {
	for i := range r.Windows {
		share = max(share, float64(r.Windows[i].Lagging)/plan.window())
	}
	return share
}

// KeptUp returns nil if the generator sent every lookup, and in each window 99% of them within Limit.
func (r *Result) KeptUp() error {
	if r.Total.Unsent > 0 || slices.ContainsFunc(r.Windows, func(w Window) bool { return w.Late*100 > w.Offered }) {
		return fmt.Errorf("the generator sent %d lookups over %v late, and %d not at all", r.Total.Late, Limit, r.Total.Unsent)
	}
	return nil
}

// Held returns nil if the rate was held, and otherwise the first reason why not.
// acknowledged is the share of the hashes offered for ingestion during the run
// that the index acknowledged, or 1 if none were offered.
//
// A rate is held when no answer is wrong, the generator kept up, p99 is under Limit
// in every 10-second window with unanswered lookups counted as too slow, at most
// 0.1% are unanswered, and at least 95% of the hashes were acknowledged.
func (r *Result) Held(acknowledged float64) error {
	if r.Total.Wrong > 0 {
		return fmt.Errorf("%d answers were wrong, such as: %w", r.Total.Wrong, r.FirstWrong)
	}
	if r.Total.Offered == 0 {
		return fmt.Errorf("no lookup was offered in %v", r.Elapsed)
	}
	if err := r.KeptUp(); err != nil {
		return err
	}
	for i := range r.Windows {
		if w := &r.Windows[i]; w.Timely*100 < w.Offered*99 {
			return fmt.Errorf("only %.2f%% were answered within %v from second %d on",
				100*float64(w.Timely)/float64(w.Offered), Limit, i*windowSeconds)
		}
	}
	if r.gaveUp {
		return fmt.Errorf("over 1%% of a window were not answered within %v", Limit)
	}
	if n := r.Total.Unanswered(); float64(n) > maxUnanswered*float64(r.Total.Offered) {
		return fmt.Errorf("%d of %d lookups got no answer, such as: %w", n, r.Total.Offered, cmp.Or(r.FirstRefusal, r.FirstFailure))
	}
	if acknowledged < minAcknowledged {
		return fmt.Errorf("only %.1f%% of the offered hashes were acknowledged", 100*acknowledged)
	}
	return nil
}

// Report judges a run of lookups, during which that share of the stream was acknowledged.
func (r *Result) Report(name string, acknowledged float64) map[string]any {
	why := r.Held(acknowledged)
	report := map[string]any{
		"name": name, "value": Milliseconds(WorstP99(r.Windows)), "unit": "worst 10-second p99 in ms",
		"worst_second_p99_ms": Milliseconds(WorstP99(r.Seconds)),
		"wrong":               r.Total.Wrong, "held": why == nil, "start": r.Start.Unix(), "lookups": r,
	}
	if why != nil {
		report["not_held"] = why.Error()
	}
	if first := cmp.Or(r.FirstFailure, r.FirstRefusal); first != nil {
		report["first_unanswered"] = first.Error()
	}
	return report
}

// MarshalJSON gives the counts and the percentiles of a run.
func (r *Result) MarshalJSON() ([]byte, error) {
	bySecond, slow, unanswered := make([]float64, len(r.Seconds)), map[int]int64{}, map[int]int64{}
	for s := range r.Seconds {
		bySecond[s] = Milliseconds(r.Seconds[s].Percentile(99))
		if n := r.Seconds[s].Slow; n > 0 {
			slow[s] = n
		}
		if n := r.Seconds[s].Unanswered(); n > 0 {
			unanswered[s] = n
		}
	}
	byWindow := make([]float64, len(r.Windows))
	for w := range r.Windows {
		byWindow[w] = Milliseconds(r.Windows[w].Percentile(99))
	}
	t := &r.Total
	return json.Marshal(map[string]any{
		"rate": math.Round(r.Rate), "seconds": r.Elapsed.Seconds(),
		"offered": t.Offered, "timely": t.Timely, "slow": t.Slow, "refused": t.Refused,
		"failed": t.Failed, "wrong": t.Wrong, "unsent": t.Unsent, "late": t.Late, "lagging": t.Lagging,
		"p50_ms": Milliseconds(t.Percentile(50)), "p99_ms": Milliseconds(t.Percentile(99)),
		"worst_window_p99_ms": Milliseconds(WorstP99(r.Windows)), "p99_ms_by_window": byWindow, "p99_ms_by_second": bySecond,
		"slow_by_second": slow, "unanswered_by_second": unanswered,
	})
}
