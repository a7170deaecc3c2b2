package process

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestPriorityLastsOnlyWhileTheCoresHaveIdleTime(t *testing.T) {
	nice, idle := 0, time.Hour
	p := priority{idleTime: func() (time.Duration, error) { return idle, nil }, setNice: func(n int) error { nice = n; return nil }}
	for _, phase := range []struct {
		name         string
		length, idle time.Duration
		busy         bool
		want         int
	}{
		{"without lookups", time.Minute, priorityPeriod, false, 0},
		{"on full cores", time.Minute, 0, true, 0},
		{"with idle time", 2 * time.Second, 10 * time.Millisecond, true, highestPriority},
		{"a second after the cores filled", time.Second, 0, true, -7},
		{"after three", 2 * time.Second, 0, true, 0},
		{"with idle time again", time.Minute, 10 * time.Millisecond, true, highestPriority},
		{"after the last lookup", priorityPeriod, priorityPeriod, false, 0},
	} {
		for range phase.length / priorityPeriod {
			idle += phase.idle
			if err := p.adjust(phase.busy); err != nil {
				t.Fatal(err)
			}
		}
		if nice != phase.want {
			t.Errorf("%s, nice is %d, want %d", phase.name, nice, phase.want)
		}
	}
}

func TestEveryThreadGetsThePriority(t *testing.T) {
	if idle, err := idleTime(); err != nil || idle <= 0 {
		t.Errorf("the cores have been idle for %v: %v", idle, err)
	}
	for _, nice := range []int{-1, 0} {
		if err := setNice(nice); errors.Is(err, os.ErrPermission) {
			t.Skip("this user may not raise a priority")
		} else if err != nil {
			t.Fatal(err)
		}
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.Nice != nice {
				t.Errorf("thread %d has nice %d, want %d", thread.PID, stat.Nice, nice)
			}
		}
	}
}

func TestPriorityOutlastsBurstsThatFillTheCores(t *testing.T) {
	nice, idle := 0, time.Hour
	p := priority{idleTime: func() (time.Duration, error) { return idle, nil }, setNice: func(n int) error { nice = n; return nil }}
	for period := range 40 {
		if period%4 == 1 {
			idle += 10 * time.Millisecond
		}
		if err := p.adjust(true); err != nil || period > 0 && nice != highestPriority {
			t.Fatalf("in period %d, nice is %d: %v", period, nice, err)
		}
	}
}

// Lookups that begin with a rush fill the cores at once, so they would never see the idle time from before it.
func TestPriorityComesWithTheFirstLookupsAndEndsOnFullCores(t *testing.T) {
	nice := 0
	p := priority{idleTime: func() (time.Duration, error) { return time.Hour, nil }, setNice: func(n int) error { nice = n; return nil }}
	if err := errors.Join(p.adjust(false), p.adjust(true)); err != nil || nice != highestPriority {
		t.Errorf("after the first lookups, nice is %d: %v", nice, err)
	}
	for range 3 * time.Second / priorityPeriod {
		if err := p.adjust(true); err != nil {
			t.Fatal(err)
		}
	}
	if nice != 0 {
		t.Errorf("after 3 s on full cores, nice is %d", nice)
	}
}

func TestLookupsThatComeAndGoKeepNoPriorityOnFullCores(t *testing.T) {
	nice := 0
	p := priority{idleTime: func() (time.Duration, error) { return time.Hour, nil }, setNice: func(n int) error { nice = n; return nil }}
	for period := range 200 {
		if err := p.adjust(period%4 != 3); err != nil || period > 20 && nice != 0 {
			t.Fatalf("in period %d, nice is %d: %v", period, nice, err)
		}
	}
}

func TestProcessesEndTheirPeriodsTogether(t *testing.T) {
	for started := time.Duration(0); started < time.Second; started += 37 * time.Millisecond {
		now := time.Unix(1_800_000_000, 0).Add(started)
		wait := untilNextPeriod(now)
		if (started+wait)%priorityPeriod != 0 || wait < priorityPeriod/2 || wait > priorityPeriod*3/2 {
			t.Errorf("a process that is %v into a second waits %v", started, wait)
		}
	}
}
