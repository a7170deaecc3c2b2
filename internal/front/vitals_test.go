package front

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestTheCauseOfSlowness(t *testing.T) {
	late := func(n int) admission.Tally { return admission.Tally{All: 100, Late: n} }
	for name, c := range map[string]struct {
		period
		want replication.Slowness
	}{
		"idle":                   {},
		"a hiccup":               {period{ticks: late(2), cpu: late(3), diskReads: admission.Tally{All: 4, Late: 4}}, ""},
		"slow reads":             {period{ticks: late(0), diskReads: late(30)}, replication.SlowDisk},
		"too many reads":         {period{diskQueue: late(30)}, replication.SlowDisk},
		"suspended":              {period{ticks: late(30), starved: 3, cpu: late(40), diskReads: late(35)}, replication.SlowPauses},
		"suspended, and idle":    {period{ticks: late(30)}, replication.SlowPauses},
		"kept from a core":       {period{ticks: late(30), starved: 29}, replication.SlowCPU},
		"a queue, and one pause": {period{ticks: late(1), cpu: late(30)}, replication.SlowCPU},
	} {
		if got, _ := diagnose([]period{c.period, {}}); got != c.want {
			t.Errorf("%s: the cause is %q, want %q", name, got, c.want)
		}
	}
}

func TestADelayIsPutDownToTheCPUOnlyIfThatExplainsIt(t *testing.T) {
	const ms = time.Millisecond
	then := threadTimes{time.Unix(1, 0), time.Hour, time.Hour}
	for times, want := range map[[2]time.Duration]bool{{100 * ms, 10 * ms}: false, {10 * ms, 45 * ms}: true, {290 * ms, 0}: true} {
		now := threadTimes{then.at.Add(150 * ms), then.ran + times[0], then.waited + times[1]}
		if now.starvedSince(then, 50*ms, 2) != want || now.starvedSince(threadTimes{}, 50*ms, 2) {
			t.Errorf("having run for %v and waited for %v, want %v", times[0], times[1], want)
		}
	}
}

func TestOnlyTheSlowestTargetsAreNamed(t *testing.T) {
	p := period{ticks: admission.Tally{All: 1000}, lateTargets: map[string]int{}}
	for i := range 1000 {
		p.lateTargets[fmt.Sprint(i)] = i
	}
	want := []lateTarget{{"999", 0.999, 2}, {"998", 0.998, 2}, {"997", 0.997, 2}, {"996", 0.996, 2}, {"995", 0.995, 2}}
	if got := slowestTargets([]period{p, p}); !slices.Equal(got, want) {
		t.Errorf("the slowest are %v", got)
	}
}

func TestAPrefixIsOutgrownWhileItIsInUse(t *testing.T) {
	var p prefixes
	now := time.Unix(1e9, 0)
	p.note(2, true, 64, now)
	p.note(3, false, 128, now) // a reader that follows the index
	p.note(1, false, 8192, now)
	for _, c := range []struct {
		keys  uint64
		after time.Duration
		want  []replication.Outgrown
	}{
		{256, 0, nil},
		{1000, 0, []replication.Outgrown{{Bits: 2, Percent: 25}}},
		{16384, inUseFor, []replication.Outgrown{{Bits: 1, Percent: 50}, {Bits: 2, Percent: 100}}},
		{1 << 30, inUseFor + time.Minute, nil},
	} {
		if got := p.outgrown(c.keys, now.Add(c.after)); !slices.Equal(got, c.want) {
			t.Errorf("with %d keys after %v: %v", c.keys, c.after, got)
		}
	}
}
