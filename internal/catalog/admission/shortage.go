package admission

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Shortage says how little room a member's disk has left. Providers decide how the table grows, so their
// steps stop before the disks are full, and the operator can still give commands.
type Shortage uint8

const (
	noShortage Shortage = iota
	// noAdditions starts under 1/keptShare of the disk, or mostKept if that is less. onlyCommands starts at half of that.
	noAdditions
	onlyCommands

	keptShare, mostKept = 16, 1 << 30

	diskQueue  loop.Queue = "free space"
	diskPeriod            = time.Second
)

func shortageOf(usage vfs.DiskUsage) Shortage {
	switch kept := min(usage.TotalBytes/keptShare, mostKept); {
	case usage.AvailBytes < kept/2:
		return onlyCommands
	case usage.AvailBytes < kept:
		return noAdditions
	}
	return noShortage
}

// WatchDisk keeps the shortage of a folder's disk up to date, on the loop.
func WatchDisk(env loop.Env, files vfs.FS, dir string, shortage *Shortage) {
	usage, err := files.GetDiskUsage(dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		return
	}
	var note func()
	note = func() {
		if err == nil { // A failing disk shows when the log is written.
			*shortage = shortageOf(usage)
		}
		env.After(diskPeriod, func() { env.Work(diskQueue, func() { usage, err = files.GetDiskUsage(dir) }, note) })
	}
	note()
}

// NoteMember takes the shortage of a member, which may be the leader. What counts is the one that a majority has.
func (q *Queue) NoteMember(member loop.Addr, shortage Shortage) {
	if shortage == noShortage && len(q.shortages) == 0 {
		return
	}
	q.shortages[member] = shortage
	var all []Shortage
	for _, addr := range q.log.Members() {
		all = append(all, q.shortages[addr])
	}
	if slices.Sort(all); q.shortage == noShortage {
		q.shortSince = q.log.Now()
	}
	q.shortage = all[len(all)/2]
}

// ShortFor returns how long additions have been waiting for room on the members' disks.
func (q *Queue) ShortFor() time.Duration {
	if q.shortage == noShortage {
		return 0
	}
	return q.log.Now() - q.shortSince
}

// DescribeShortage tells operators what waits for room on the members' disks, or returns "".
func (q *Queue) DescribeShortage() string {
	const cure = " wait, since most members' disks are nearly full: free space on them, and deny any provider that has filled them"
	return [...]string{noAdditions: "additions" + cure, onlyCommands: "additions and removals" + cure}[min(q.shortage, onlyCommands)]
}
