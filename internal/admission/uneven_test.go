package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A testDisk returns how long a read takes that begins at some time.
type testDisk func(r *rand.Rand, at time.Duration) time.Duration

// offer has lookups of one reader arrive at a rate for a minute, and wait for the disk in a real queue.
// It returns the shares of those after the first 5 s that were refused, and whose reads took over a second.
func offer(disk testDisk, rate int) (refused, slow float64) {
	type read struct{ began, done time.Time }
	s, r, reader := State{Cores: 1}, rand.New(rand.NewPCG(1, 0)), new(Reader)
	var underWay []read
	counted, each := opening.Add(5*time.Second), 1/float64(55*rate)
	refuse := func(j *Job, _ Verdict) {
		if j.Arrived.After(counted) {
			refused += each
		}
	}
	for at, next := time.Duration(0), time.Duration(0); at < time.Minute; at += ms {
		now := opening.Add(at)
		underWay = slices.DeleteFunc(underWay, func(rd read) bool {
			if rd.done.After(now) {
				return false
			}
			if s.Fetched(rd.began, now); now.Sub(rd.began) > time.Second && rd.began.After(counted) {
				slow += each
			}
			return true
		})
		for ; next <= at; next += time.Second / time.Duration(rate) {
			s.Add(Disk, &Job{Ticket: Ticket{Reader: reader, Arrived: now, Deadline: now.Add(3 * time.Second)}})
		}
		for j, verdict, _ := s.Take(Disk, now); j != nil; j, verdict, _ = s.Take(Disk, now) {
			if verdict == Start {
				underWay = append(underWay, read{now, now.Add(disk(r, at))})
			} else {
				refuse(j, verdict)
			}
		}
		if at%SweepEvery == 0 {
			s.Sweep(Disk, now, refuse)
		}
	}
	return refused, slow
}

func exponential(mean time.Duration) testDisk {
	return func(r *rand.Rand, _ time.Duration) time.Duration {
		return time.Duration(r.ExpFloat64() * float64(mean))
	}
}

func sometimes(share float64, slow time.Duration) testDisk {
	return func(r *rand.Rand, _ time.Duration) time.Duration {
		if r.Float64() < share {
			return slow
		}
		return ms
	}
}

// jumping is quick for one second in four.
func jumping(slow time.Duration) testDisk {
	return func(_ *rand.Rand, at time.Duration) time.Duration {
		if at%(4*time.Second) < time.Second {
			return ms
		}
		return slow
	}
}

func TestADiskWithoutAQueueIsUsedHoweverUnevenItsReads(t *testing.T) {
	for name, disk := range map[string]testDisk{
		"exponential":         exponential(40 * ms),
		"slow exponential":    exponential(200 * ms),
		"a tenth is slow":     sometimes(0.1, 400*ms),
		"a few are very slow": sometimes(0.02, time.Second),
		"most are slow":       sometimes(0.6, 100*ms),
		"it jumps":            jumping(80 * ms),
		"it jumps further":    jumping(200 * ms),
		"it jumps after a long stall": func(r *rand.Rand, at time.Duration) time.Duration {
			return jumping(80*ms)(r, at) + max(700*ms-at, 0)
		},
		"log-normal": func(r *rand.Rand, _ time.Duration) time.Duration {
			return time.Duration(math.Exp(1.5*r.NormFloat64()) * float64(15*ms))
		},
		"it stands still twice a second": func(_ *rand.Rand, at time.Duration) time.Duration { return 2*ms + max(400*ms-at%(500*ms), 0) },
	} {
		if refused, _ := offer(disk, 600); refused > 0.05 {
			t.Errorf("%s: %.0f%% of the lookups were refused", name, 100*refused)
		}
	}
}

// The disk can do a quarter of what is asked.
func TestAnUnevenDiskThatIsOverloadedStaysBusyAndItsReadsQuick(t *testing.T) {
	var free time.Duration
	refused, slow := offer(func(r *rand.Rand, at time.Duration) time.Duration {
		free = max(free, at) + exponential(20*ms)(r, at)
		return free - at
	}, 200)
	if refused > 0.8 || slow > 0.01 {
		t.Errorf("%.0f%% of the lookups were refused, and %.0f%% read for over a second", 100*refused, 100*slow)
	}
}
