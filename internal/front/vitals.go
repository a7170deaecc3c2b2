package front

import (
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// A process is judged by its last vitalsPeriods, which are about a second each.
	vitalsPeriods, vitalsPeriod = 10, time.Second
	// slowShare is how much of a process's time or work must be late for it to be slow, and fewestLate how many ticks or jobs.
	slowShare, fewestLate = 0.05, 5
	// busyShare is how much of a delay must be spent waiting for a core, or using all of them, to be put down to the CPU.
	busyShare = 0.75
)

// A period is what a process has seen in about a second.
type period struct {
	// A tick is late if a request would have been, had it arrived then.
	ticks, cpu, diskQueue, diskReads admission.Tally
	// starved counts the late ticks that were so for want of a core.
	starved int
	// lateTargets counts, for each node, the ticks at which it was late.
	lateTargets map[string]int
}

// threadTimes is how long the process's threads have run, and have waited for a core, until some time.
type threadTimes struct {
	at          time.Time
	ran, waited time.Duration
}

// readThreadTimes returns no times where the kernel keeps none.
func readThreadTimes(now time.Time) threadTimes {
	t := threadTimes{at: now}
	self, _ := procfs.Self()
	threads, _ := procfs.AllThreads(self.PID)
	for _, thread := range threads {
		s, _ := thread.Schedstat()
		t.ran, t.waited = t.ran+time.Duration(s.RunningNanoseconds), t.waited+time.Duration(s.WaitingNanoseconds)
	}
	return t
}

// starvedSince reports whether the want of a core explains that the process has just been so late.
func (t threadTimes) starvedSince(then threadTimes, late time.Duration, cores int) bool {
	busy := float64(t.ran-then.ran) >= busyShare*float64(cores)*float64(t.at.Sub(then.at))
	return !then.at.IsZero() && (busy || float64(t.waited-then.waited) >= busyShare*float64(late))
}

// vitals finds out whether the process is slow, and why. Readers' routers leave a slow node
// without a word to anyone, and may be the only askers, so each process must judge itself. Only upkeep uses it.
type vitals struct {
	server *Server
	report func(replication.Vitals)
	// periods has the oldest first. The last is under way, and ends at due.
	periods []period
	due     time.Time
	counted admission.Lateness
	// threads is as of the last tick. It is read only while some period has a late one.
	threads threadTimes

	slow, lateTargets *prometheus.GaugeVec
	outgrown          prometheus.Gauge
	// named are the nodes that lateTargets has.
	named []lateTarget
}

func newVitals(s *Server, registry prometheus.Registerer, report func(replication.Vitals)) *vitals {
	factory := promauto.With(registry)
	v := &vitals{
		server: s, report: report, periods: make([]period, 1),
		slow: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "hushdex_slow_ratio", Help: "The share of the last 10 s, or of its work, in which this process was late, under the cause. 0 unless it is slow.",
		}, []string{"cause"}),
		lateTargets: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "hushdex_target_late_ratio", Help: "The share of the last 10 s in which a node was 20 ms slower than the quickest, or failing. Only a front's 5 worst.",
		}, []string{"node"}),
		outgrown: factory.NewGauge(prometheus.GaugeOpts{
			Name: "hushdex_outgrown_pin_ratio", Help: "How near to failing the shortest prefix is that readers have used in the last hour. 0 under an eighth, and 1 if it fails.",
		}),
	}
	v.export(replication.Vitals{}, nil)
	return v
}

// tick takes a tick of upkeep that was due at some time. The ticker has dropped those that were due since.
func (v *vitals) tick(due, now time.Time) {
	p := &v.periods[len(v.periods)-1]
	late, before := now.Sub(due), v.threads
	v.threads = threadTimes{}
	if late > admission.Timely || slices.ContainsFunc(v.periods, func(p period) bool { return p.ticks.Late > 0 }) {
		v.threads = readThreadTimes(now)
	}
	if late > admission.Timely {
		missed := 1 + int((late-admission.Timely)/upkeepEvery)
		p.ticks = p.ticks.Plus(admission.Tally{All: missed, Late: missed})
		if v.threads.starvedSince(before, late, runtime.GOMAXPROCS(0)) {
			p.starved += missed
		}
	} else if p.ticks.All++; v.server.replica.IsFront() { // an asker that is late itself finds every target late
		p.lateTargets = v.server.forwarder.countLate(p.lateTargets)
	}
	if now.Before(v.due) {
		return
	}
	counted := v.server.queue.Lateness()
	p.cpu, p.diskQueue, p.diskReads = counted.CPU.Minus(v.counted.CPU), counted.DiskQueue.Minus(v.counted.DiskQueue), counted.DiskReads.Minus(v.counted.DiskReads)
	cause, share := diagnose(v.periods)
	found := replication.Vitals{Slowness: cause, SlowPercent: uint8(100 * share), Outgrown: v.server.prefixes.outgrown(v.server.keys(), now)}
	targets := slowestTargets(v.periods)
	for _, t := range targets {
		if t.periods > vitalsPeriods*3/4 { // by then a node that can find its own cause has
			found.SlowNodes = append(found.SlowNodes, t.name)
		}
	}
	v.export(found, targets)
	if v.report != nil {
		v.report(found)
	}
	v.periods, v.due, v.counted = append(v.periods[max(len(v.periods)+1-vitalsPeriods, 0):], period{}), now.Add(vitalsPeriod-upkeepEvery/2), counted
}

func (v *vitals) export(found replication.Vitals, targets []lateTarget) {
	for _, cause := range []replication.Slowness{replication.SlowCPU, replication.SlowDisk, replication.SlowPauses} {
		var share float64
		if cause == found.Slowness {
			share = float64(found.SlowPercent) / 100
		}
		v.slow.WithLabelValues(string(cause)).Set(share)
	}
	for _, old := range v.named {
		if !slices.ContainsFunc(targets, func(t lateTarget) bool { return t.name == old.name }) {
			v.lateTargets.DeleteLabelValues(old.name)
		}
	}
	for _, t := range targets {
		v.lateTargets.WithLabelValues(t.name).Set(t.share)
	}
	var nearest uint8
	for _, o := range found.Outgrown {
		nearest = max(nearest, o.Percent)
	}
	v.named = targets
	v.outgrown.Set(float64(nearest) / 100)
}

// lateShare returns 0 for too little to go by.
func lateShare(t admission.Tally) float64 {
	if share := float64(t.Late) / float64(t.All); t.Late >= fewestLate && share >= slowShare {
		return share
	}
	return 0
}

// diagnose says why a process is slow, if it is.
func diagnose(periods []period) (_ replication.Slowness, share float64) {
	var sum period
	for _, p := range periods {
		sum.ticks, sum.cpu, sum.diskQueue, sum.diskReads = sum.ticks.Plus(p.ticks), sum.cpu.Plus(p.cpu), sum.diskQueue.Plus(p.diskQueue), sum.diskReads.Plus(p.diskReads)
		sum.starved += p.starved
	}
	share = max(lateShare(sum.ticks), lateShare(sum.cpu))
	paused := sum.ticks.Late - sum.starved
	switch disk := max(lateShare(sum.diskQueue), lateShare(sum.diskReads)); {
	case disk > 2*share: // what holds up the whole process holds up as many of its reads
		return replication.SlowDisk, disk
	case share == 0:
		return "", 0
	case paused > sum.starved && float64(paused) > share/4*float64(sum.ticks.All): // or a stray pause would explain a standing queue
		return replication.SlowPauses, share
	}
	return replication.SlowCPU, share
}
