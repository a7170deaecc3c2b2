package bench

import (
	"bufio"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
)

func TestEachSlowSecondGetsItsOwnCause(t *testing.T) {
	const long = 90 * time.Millisecond
	slow := load.Window{Offered: 100, Timely: 90, Slow: 10}
	late := slow
	late.Late = 10
	result := &load.Result{Start: time.Now(), Seconds: []load.Window{{Offered: 100, Timely: 99, Slow: 1}, late, {Offered: 100, Timely: 90, Refused: 10}, slow, slow, slow, slow, slow, slow}}
	samples := []sample{
		{disk: long},
		{disk: long},
		{disk: long},
		{disk: long, collection: long, runQueue: long, busy: 1},
		{collection: long, runQueue: long, busy: 1},
		{runQueue: 6 * long},
		{runQueue: long}, // beside a p99 of over a second
		{busy: 1},
		{disk: time.Millisecond, collection: 8 * time.Millisecond, runQueue: time.Millisecond, busy: 0.5},
	}
	for i := range samples {
		samples[i].at = result.Start.Add(time.Duration(i)*time.Second + time.Second/2)
	}
	var got []cause
	for _, s := range explain(result, samples) {
		got = append(got, s.Cause)
	}
	if want := []cause{byGenerator, byRefusals, byDisk, byCollector, byRunQueue, unexplained, byRunQueue, unexplained}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestCollectionsAreReadFromALog(t *testing.T) {
	log := bufio.NewReader(strings.NewReader(`time=2027-01-08T12:00:00Z level=INFO msg="serving, as ever"
gc 7 @3.1s 1%: 0.05+160+0.01 ms clock, 1+60/38/200+1 ms cpu, 300->310->150 MB, 320 MB goal, 80 MB stacks, 0 MB globals, 2 P
gc 8 @4.1s 1%: 0.05+9+0.01 ms clock, 0.1+2/4/0+0.1 ms cpu, 300->310->150 MB, 320 MB goal, 80 MB stacks, 0 MB globals, 2 P (forced)
`))
	if first, second := longestCollection(log), longestCollection(log); first != 50*time.Millisecond || second != 0 {
		t.Errorf("got %v and then %v, want 50ms and then nothing", first, second)
	}
}
