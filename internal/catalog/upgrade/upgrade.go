// Package upgrade raises the cluster version, which is the version of the rules in the log, once every process runs the leader's program.
//
// Nothing can be logged about an upgrade before the rise, since an earlier program must still read the log.
// So each leader finds out anew, from reports, and from the lists of expected processes that the log has anyway.
package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

const (
	// restartTime is how long a silent process is awaited although the log does not list it, as after a stop in good
	// order under a leader of release ab2859b0. Its new program may fail to start, and it must then be able to go back.
	restartTime = time.Minute
	// maxNamed bounds the processes that one message names.
	maxNamed = 4
)

// Config is what a Tracker needs of its member.
type Config struct {
	// Self is the leader's address.
	Self string
	// Rules are the newest that its program can follow.
	Rules control.Rules
	// Expected returns the spares, fronts, exporters and workers that the log lists.
	Expected func() []control.Process
	// Listed is what the member remembers of those lists from before it led.
	Listed Listed
}

// Listed has when the log last listed each process. A leader of release ab2859b0 drops a front or spare that stops in good
// order, so every member keeps this until the rise, in case that it is elected during such a restart.
type Listed map[control.Process]time.Duration

// Note takes the processes that the log lists now.
func (l Listed) Note(expected []control.Process, now time.Duration) {
	maps.DeleteFunc(l, func(_ control.Process, at time.Duration) bool { return now-at >= restartTime })
	for _, p := range expected {
		l[p] = now
	}
}

// A Tracker is what one leader knows of the processes' programs.
type Tracker struct {
	log   *logstate.Leader
	cfg   Config
	heard map[control.Process]report
	// proposedAt is the position of the last rules proposed.
	proposedAt index.Position
}

type report struct {
	// version is 0 for a process that is only known to have been listed.
	version uint64
	at      time.Duration
}

// NewTracker returns one that has heard from nobody.
func NewTracker(log *logstate.Leader, cfg Config) *Tracker {
	t := &Tracker{log: log, cfg: cfg, heard: map[control.Process]report{}}
	for p, at := range cfg.Listed {
		t.heard[p] = report{at: at}
	}
	return t
}

// Outdated reports whether a node, front or worker that reports a program is too old for a cluster version.
// It may not understand what it would be sent, so the catalog treats it as cut off.
func Outdated(program, cluster uint64) bool {
	return cmp.Or(program, version.Sixth) < min(cluster, version.Program)
}

// DescribeOutdated tells the operator what to do about such a process.
func DescribeOutdated(p control.Process, cluster uint64) string {
	return fmt.Sprintf("%s %q runs a release from before the cluster's version %d, so the catalog turns it away: start it with the release that the members run",
		p.Role, p.Name, cluster)
}

// Note takes the version that a process reports.
func (t *Tracker) Note(p control.Process, program uint64) {
	t.heard[p] = report{cmp.Or(program, version.Sixth), t.log.Now()}
}

// Tick forgets the processes that have long been silent, and calls Rise.
func (t *Tracker) Tick() {
	maps.DeleteFunc(t.heard, func(_ control.Process, r report) bool { return t.log.Now()-r.at >= restartTime })
	t.Rise()
}

// Rise proposes the next version if nothing is awaited.
func (t *Tracker) Rise() {
	if t.log.Cluster != 0 && t.proposedAt <= t.log.Committed && t.pending() && (!t.rolling() || t.HeardAll()) && len(t.Awaited()) == 0 {
		_ = t.propose() // The next tick tries again.
	}
}

func (t *Tracker) pending() bool { return t.log.Rules < t.cfg.Rules.Version }

// rolling reports whether an earlier program may be serving. If not, the cluster is new, or has been stopped for the upgrade.
func (t *Tracker) rolling() bool { return t.log.Rules >= version.Sixth }

// HeardAll reports whether every process that runs has had time to report to this leader.
func (t *Tracker) HeardAll() bool { return t.log.Age() >= session.SilentAfter }

// HeardSince reports whether every process has either reported since a time or counts as silent.
func (t *Tracker) HeardSince(since time.Duration) bool {
	for _, r := range t.heard {
		if r.version != 0 && r.at < since && t.log.Now()-r.at < session.SilentAfter {
			return false
		}
	}
	return true
}

// Holds reports whether the rise is pending, and a process was not last heard with the new program. Only the operator may then give up on it.
func (t *Tracker) Holds(p control.Process) bool {
	return t.pending() && t.heard[p].version < t.needed(p)
}

func (t *Tracker) propose() error {
	at, ok := t.log.Propose(logstate.EncodeRules(t.cfg.Rules))
	if !ok {
		return logstate.ErrNotProposed
	}
	t.proposedAt = at
	t.log.Log.Info("raising the cluster version", "version", t.cfg.Rules.Version)
	return nil
}

// ChangedAt returns the position of the last rise proposed.
func (t *Tracker) ChangedAt() index.Position { return t.proposedAt }

// GiveUp proposes the rise without the awaited processes, unless one of them runs. ChangedAt must be committed, and HeardAll true.
func (t *Tracker) GiveUp() error {
	if !t.pending() {
		return nil
	}
	running := slices.DeleteFunc(t.Awaited(), func(p control.ProcessVersion) bool { return p.Version == 0 })
	if len(running) > 0 {
		return fmt.Errorf("the rise would turn away %s: start each with the new release, or stop it first", Name(running))
	}
	return t.propose()
}

// versions describes the processes that are expected or have reported lately, by role and name.
func (t *Tracker) versions() []control.ProcessVersion {
	known := map[control.Process]uint64{}
	for _, p := range t.cfg.Expected() {
		known[p] = 0
	}
	for _, g := range t.log.Groups() {
		for _, node := range g.Nodes {
			known[control.Process{Role: control.NodeRole, Name: node.Name}] = 0
		}
	}
	for _, addr := range t.log.Members() {
		known[control.Process{Role: control.MemberRole, Name: string(addr)}] = 0
	}
	for p, r := range t.heard {
		switch _, expected := known[p]; {
		case p.Role == control.MemberRole && !expected:
		case t.log.Now()-r.at < session.SilentAfter:
			known[p] = r.version
		case t.pending() && r.version < t.needed(p):
			known[p] = 0
		}
	}
	known[control.Process{Role: control.MemberRole, Name: t.cfg.Self}] = t.cfg.Rules.Version
	versions := make([]control.ProcessVersion, 0, len(known))
	for p, v := range known {
		versions = append(versions, control.ProcessVersion{Process: p, Version: v})
	}
	slices.SortFunc(versions, func(a, b control.ProcessVersion) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return versions
}

// needed returns the version that a process must report before the rise.
func (t *Tracker) needed(p control.Process) uint64 {
	switch {
	case p.Role == control.MemberRole:
		return t.cfg.Rules.Version
	case t.rolling():
		return min(t.cfg.Rules.Version, version.Program)
	}
	return 0
}

// Awaited returns the processes for which the rise waits. A silent one may be on its way back to the earlier program, whatever it last said.
func (t *Tracker) Awaited() []control.ProcessVersion {
	if !t.pending() {
		return nil
	}
	return slices.DeleteFunc(t.versions(), func(p control.ProcessVersion) bool { return p.Version >= t.needed(p.Process) })
}

// Status describes every process.
func (t *Tracker) Status() *control.UpgradeStatus {
	status := &control.UpgradeStatus{Target: t.cfg.Rules.Version, Processes: t.versions(), Awaited: t.Awaited()}
	for _, p := range status.Processes {
		if p.Version != 0 && Outdated(p.Version, t.log.Rules) {
			status.TurnedAway = append(status.TurnedAway, p)
		}
	}
	return status
}

// Waits reports whether a worker runs a program that follows no chain before the rise.
func (t *Tracker) Waits(worker string) bool {
	return t.log.Rules < version.Seventh && t.heard[control.Process{Role: control.WorkerRole, Name: worker}].version > t.log.Rules
}

// DescribeStall tells operators why ingestion waits for the rise, or returns "".
func (t *Tracker) DescribeStall() string {
	awaited := t.Awaited()
	if len(awaited) == 0 || !t.HeardAll() {
		return ""
	}
	if !t.rolling() {
		return fmt.Sprintf("version %d of the rules starts once catalog member %s can follow it: "+
			"start it with this release, or run `hushdex catalog remove %[2]s`", t.cfg.Rules.Version, awaited[0].Name)
	}
	workers := slices.DeleteFunc(t.versions(), func(p control.ProcessVersion) bool { return p.Role != control.WorkerRole || p.Version == 0 })
	if len(workers) == 0 || slices.ContainsFunc(workers, func(p control.ProcessVersion) bool { return !t.Waits(p.Name) }) {
		return ""
	}
	return "every worker runs the new release, and follows no chain until " + DescribeWait(t.cfg.Rules.Version, awaited)
}

// DescribeWait says what the rise waits for, and what ends that.
func DescribeWait(target uint64, awaited []control.ProcessVersion) string {
	text := fmt.Sprintf("the cluster version rises to %d, which waits for %s: start each with the new release", target, Name(awaited))
	if slices.ContainsFunc(awaited, func(p control.ProcessVersion) bool { return p.Version == 0 }) {
		text += ", or do without those that are down with `hushdex catalog raise-version`"
	}
	return text
}

// Name lists the first few of some processes.
func Name(processes []control.ProcessVersion) string {
	var names []string
	for _, p := range processes[:min(len(processes), maxNamed)] {
		state := "down"
		if p.Version != 0 {
			state = fmt.Sprint("version ", p.Version)
		}
		names = append(names, fmt.Sprintf("%s %q (%s)", p.Role, p.Name, state))
	}
	if more := len(processes) - len(names); more > 0 {
		names = append(names, fmt.Sprint(more, " more"))
	}
	return strings.Join(names, ", ")
}
