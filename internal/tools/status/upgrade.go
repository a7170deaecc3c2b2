package status

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/upgrade"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// ledByEarlierRelease reports whether the leader is too old to know the processes' versions.
func ledByEarlierRelease(s control.Status) bool {
	return s.Leader != "" && s.Upgrade == nil && s.Rules == version.Sixth
}

// upgradeNotices tells of one that is under way. The cluster works meanwhile, so it is no problem.
func upgradeNotices(s control.Status) (found problemList) {
	switch {
	case ledByEarlierRelease(s):
		found.add("the catalog's leader runs an earlier release than this command, and cannot tell the other processes' versions")
		for _, w := range s.Workers {
			if n := s.Unfetched[w.Name]; n > 0 {
				found.add("worker %s leaves %d chains to others: either it runs the new release, or it cannot fetch from their publishers", w.Name, n)
			}
		}
	case s.Upgrade != nil && len(s.Upgrade.Awaited) > 0:
		found.add("any process can go back to the earlier release until %s", upgrade.DescribeWait(s.Upgrade.Target, s.Upgrade.Awaited))
	}
	return found
}

func turnedAway(s control.Status) (found problemList) {
	if s.Upgrade != nil {
		for _, p := range s.Upgrade.TurnedAway {
			found.add("%s", upgrade.DescribeOutdated(p.Process, s.Rules))
		}
	}
	return found
}

func (r Report) describeVersion() string {
	if r.Rules == 0 {
		return ""
	}
	return fmt.Sprintf(" Cluster version %d.", r.Rules)
}

// versionOf returns a process's version for a table, or "" if that is not known.
func (r Report) versionOf(role control.Role, name string) string {
	if r.Upgrade == nil {
		return ""
	}
	wanted := control.Process{Role: role, Name: name}
	i := slices.IndexFunc(r.Upgrade.Processes, func(p control.ProcessVersion) bool { return p.Process == wanted })
	if i < 0 || r.Upgrade.Processes[i].Version == 0 {
		return ""
	}
	return fmt.Sprint(r.Upgrade.Processes[i].Version)
}
