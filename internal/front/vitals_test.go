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
		ran, waited time.Duration // in a second
		want        replication.Slowness
	}{
		"idle":              {},
		"a hiccup":          {period: period{ticks: late(2), cpu: late(3), diskReads: admission.Tally{All: 4, Late: 4}}},
		"slow reads":        {period: period{ticks: late(0), diskReads: late(30)}, want: replication.SlowDisk},
		"too many reads":    {period: period{diskQueue: late(30)}, want: replication.SlowDisk},
		"suspended":         {period{ticks: late(30), cpu: late(40), diskReads: late(35)}, time.Second / 2, 10 * time.Millisecond, replication.SlowPauses},
		"suspended, idle":   {period: period{ticks: late(30)}, want: replication.SlowPauses},
		"kept from a core":  {period{ticks: late(30)}, time.Second / 10, time.Second / 2, replication.SlowCPU},
		"using both cores":  {period{ticks: late(30)}, 2 * time.Second, 0, replication.SlowCPU},
		"a queue for cores": {period: period{ticks: late(0), cpu: late(30)}, want: replication.SlowCPU},
	} {
		periods, start := []period{c.period}, time.Unix(1, 0)
		diagnose(periods, 2, func() threadTimes { return threadTimes{at: start} })
		got, _ := diagnose(append(periods, period{}), 2, func() threadTimes { return threadTimes{start.Add(time.Second), c.ran, c.waited} })
		if got != c.want {
			t.Errorf("%s: the cause is %q, want %q", name, got, c.want)
		}
	}
}

func TestOnlyTheSlowestTargetsAreNamed(t *testing.T) {
	p := period{ticks: admission.Tally{All: 1000}, lateTargets: map[string]int{}}
	for i := range 1000 {
		p.lateTargets[fmt.Sprint(i)] = i
	}
	want := []lateTarget{{"999", 0.999}, {"998", 0.998}, {"997", 0.997}, {"996", 0.996}, {"995", 0.995}}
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
