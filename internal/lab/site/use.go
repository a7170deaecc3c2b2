package site

import (
	"context"
	"os"
	"time"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
)

// use is what one host spent in a step. It is in cores, but for MemoryMiB and Phases. Its maps are by role, or kind of reader.
type use struct {
	Cores, Busy, Stolen, OnDisk float64
	Used, Kernel, MemoryMiB     map[string]float64
	Phases                      phases `json:",omitempty"`
}

// shares splits the machine's time. Its busy time is that of the lab's processes, in user space and in the kernel, and of others.
func (u use) shares() map[string]float64 {
	var own, kernel float64
	for name := range u.Used {
		own, kernel = own+u.Used[name], kernel+u.Kernel[name]
	}
	shares := map[string]float64{
		"busy": u.Busy, "user": own - kernel, "kernel": kernel, "others": u.Busy - own,
		"disk": u.OnDisk, "stolen": u.Stolen, "idle": u.Cores - u.Busy - u.OnDisk - u.Stolen,
	}
	for what, cores := range shares {
		shares[what] = short(max(cores, 0) / u.Cores) // the kernel samples a machine's time, but counts a process's
	}
	return shares
}

// watch fills in each step's use. This process counts as its first kind of reader. One that is restarted in a step is left out of it.
func (s *Site) watch(ctx context.Context, schedule load.Schedule, kinds []string, steps []step) error {
	cores, err := host.AllowedCores()
	if err != nil {
		return err
	}
	var loadBefore host.Load
	var usedBefore map[int]host.Usage
	var timedBefore map[int]phases
	for i := range len(steps) + 1 {
		if err := sleepUntil(ctx, schedule.At(i)); err != nil {
			return err
		}
		names := s.processes()
		if len(kinds) > 0 {
			names[os.Getpid()] = kinds[0]
		}
		loadNow, err := cores.Load()
		if err != nil {
			return err
		}
		inCores := func(d time.Duration) float64 { return d.Seconds() / schedule.Duration.Seconds() }
		spent, usedNow, timedNow := loadNow.Since(loadBefore), map[int]host.Usage{}, map[int]phases{}
		u := use{
			Cores: float64(len(cores)), Busy: inCores(spent.Busy), Stolen: inCores(spent.Stolen), OnDisk: inCores(spent.OnDisk),
			Used: map[string]float64{}, Kernel: map[string]float64{}, MemoryMiB: map[string]float64{}, Phases: phases{},
		}
		for pid, name := range names {
			used, usedErr := host.Used(pid)
			memory, memoryErr := host.Memory(pid)
			if usedErr != nil || memoryErr != nil {
				continue // it has just ended
			}
			usedNow[pid] = used
			if before, known := usedBefore[pid]; known {
				since := used.Since(before)
				u.Used[name], u.Kernel[name], u.MemoryMiB[name] = inCores(since.CPU), inCores(since.Kernel), float64(memory>>20)
			}
		}
		for pid, name := range names {
			if timedNow[pid] = s.phasesOf(ctx, role(name)); timedNow[pid] != nil && timedBefore[pid] != nil {
				u.Phases.add(timedNow[pid], 1)
				u.Phases.add(timedBefore[pid], -1)
			}
		}
		if loadBefore, usedBefore, timedBefore = loadNow, usedNow, timedNow; i > 0 {
			steps[i-1].Use = u
		}
	}
	return nil
}

// processes returns the role of each of this host's, by its ID. A caged node stands in for its keeper.
func (s *Site) processes() map[int]string {
	names := map[int]string{}
	for _, r := range roles {
		if d := s.running(r); d != nil {
			if children, _ := host.Children(d.PID); len(children) > 0 { // without any, it is itself the one
				d.PID = children[0]
			}
			names[d.PID] = string(r)
		}
	}
	return names
}
