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
	// busyShare is the use of its cores from which a process is short of them, whatever else holds it up.
	busyShare = 0.75
)

// A period is what a process has seen in about a second.
type period struct {
	// A tick is late if a request would have been, had it arrived then.
	ticks, cpu, diskQueue, diskReads admission.Tally
	// lateTargets counts, for each node, the ticks at which it was late.
	lateTargets map[string]int
	// threads is read at the end, and only while the process is slow.
	threads threadTimes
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

// vitals finds out whether the process is slow, and why. Readers' routers leave a slow node
// without a word to anyone, and may be the only askers, so each process must judge itself. Only upkeep uses it.
type vitals struct {
	server *Server
	report func(replication.Vitals)
	// periods has the oldest first. The last is under way, and ends at due.
	periods []period
	due     time.Time
	counted admission.Lateness

	slow, lateTargets *prometheus.GaugeVec
	outgrown          prometheus.Gauge
	// named are the nodes that lateTargets has.
	named []string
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
	if late := now.Sub(due) - admission.Timely; late > 0 {
		missed := 1 + int(late/upkeepEvery)
		p.ticks = p.ticks.Plus(admission.Tally{All: missed, Late: missed})
	} else if p.ticks.All++; v.server.replica.IsFront() { // an asker that is late itself finds every target late
		p.lateTargets = v.server.forwarder.countLate(p.lateTargets)
	}
	if now.Before(v.due) {
		return
	}
	counted := v.server.queue.Lateness()
	p.cpu, p.diskQueue, p.diskReads = counted.CPU.Minus(v.counted.CPU), counted.DiskQueue.Minus(v.counted.DiskQueue), counted.DiskReads.Minus(v.counted.DiskReads)
	cause, share := diagnose(v.periods, runtime.GOMAXPROCS(0), func() threadTimes { return readThreadTimes(now) })
	found := replication.Vitals{Slowness: cause, SlowPercent: uint8(100 * share), Outgrown: v.server.prefixes.outgrown(v.server.keys(), now)}
	targets := slowestTargets(v.periods)
	for _, t := range targets {
		found.SlowNodes = append(found.SlowNodes, t.name)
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
	for _, name := range v.named {
		if !slices.Contains(found.SlowNodes, name) {
			v.lateTargets.DeleteLabelValues(name)
		}
	}
	for _, t := range targets {
		v.lateTargets.WithLabelValues(t.name).Set(t.share)
	}
	var nearest uint8
	for _, o := range found.Outgrown {
		nearest = max(nearest, o.Percent)
	}
	v.named = found.SlowNodes
	v.outgrown.Set(float64(nearest) / 100)
}

// lateShare returns 0 for too little to go by.
func lateShare(t admission.Tally) float64 {
	if share := float64(t.Late) / float64(t.All); t.Late >= fewestLate && share >= slowShare {
		return share
	}
	return 0
}

// diagnose says why a process is slow, if it is. It may fill in the threads of the last period.
func diagnose(periods []period, cores int, read func() threadTimes) (_ replication.Slowness, share float64) {
	var sum period
	for _, p := range periods {
		sum.ticks, sum.cpu, sum.diskQueue, sum.diskReads = sum.ticks.Plus(p.ticks), sum.cpu.Plus(p.cpu), sum.diskQueue.Plus(p.diskQueue), sum.diskReads.Plus(p.diskReads)
		if sum.threads.at.IsZero() {
			sum.threads = p.threads
		}
	}
	stood := lateShare(sum.ticks)
	share = max(stood, lateShare(sum.cpu))
	// What holds up the whole process holds up as many of its reads.
	if disk := max(lateShare(sum.diskQueue), lateShare(sum.diskReads)); disk > 2*share {
		return replication.SlowDisk, disk
	}
	if share == 0 {
		return "", 0
	}
	then, now := sum.threads, read()
	periods[len(periods)-1].threads = now
	if then.at.IsZero() { // the cause takes two readings
		return "", 0
	}
	elapsed := now.at.Sub(then.at).Seconds()
	busy := (now.ran - then.ran).Seconds() >= busyShare*float64(cores)*elapsed
	starved := (now.waited - then.waited).Seconds() >= busyShare*share*elapsed
	if busy || starved || sum.ticks.Late == 0 {
		return replication.SlowCPU, share
	}
	return replication.SlowPauses, share
}
