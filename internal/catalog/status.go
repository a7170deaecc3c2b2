package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Published returns the newest position that this member knows to be published.
func (c *Catalog) Published() index.Position {
	published := c.state.Published
	if c.lead != nil {
		published, _ = c.lead.rounds.Visible()
	}
	return max(published, c.publishedAsLeader)
}

// State returns what this member's log says. The caller must not change it.
func (c *Catalog) State() *logstate.View { return &c.state }

// localStatus returns what any member knows from its log.
func (c *Catalog) localStatus() control.Status {
	s := &c.state
	status := control.Status{
		Name: lookup.FormatName(uint64(nameOf(s.Cluster, s.Shards))), Format: s.Sealing.Format, Committed: s.Head, Published: s.Published, Closed: s.Closed, Importing: s.Imports.Sources(), Rules: s.Rules,
		Map: s.Shards, Moving: s.Shards != nil && (placement.Moving(s.Shards) || s.MapAt > s.Published), Archive: c.archiveState.LocalStatus(),
		Panel: control.PanelStatus{Outlast: c.panelState.Outlast()}, Acknowledged: s.Acknowledged(), Degraded: c.degradedStatus(),
	}
	status.Settings = c.settings
	if c.cfg.Holders != nil {
		status.Credentials = c.cfg.Holders()
	}
	consensus := c.member.Status()
	for _, member := range consensus.Members {
		status.Members = append(status.Members, control.MemberStatus{Addr: member, Up: !slices.Contains(consensus.Silent, member), Slow: slices.Contains(consensus.Slow, member)})
	}
	return status
}

func (c *Catalog) probe() control.Probe {
	trouble := c.unready(c.member.Status())
	if c.stopping {
		trouble = "it is stopping"
	}
	return control.Probe{Status: c.localStatus(), Leads: c.leading(), Followed: c.followedSettings(), URL: c.cfg.URL, Member: c.cfg.Name, Zone: c.cfg.Zone, Trouble: trouble}
}

// rollCall sends the status once every process has either reported since the
// request or counts as down, so that one that had died before is never shown as up.
func (l *leader) rollCall(from caller, asked time.Duration) {
	switch {
	case !l.current():
		l.reply(from, control.NotLeader, []byte(l.member.Leader()))
	case slices.ContainsFunc(l.followers(), func(s *session.Session) bool { return l.nodes.Up(s) && s.HeardAt < asked }), !l.workers.HeardSince(asked),
		!l.upgrade.HeardSince(asked),
		l.log.Age() < session.SilentAfter && len(l.spares.Silent())+len(l.fronts.ExpectedExporters.Down()) > 0:
		l.env.After(tickPeriod/2, func() { l.rollCall(from, asked) })
	default:
		l.fronts.Refresh()
		l.spares.Tick()
		status := l.status()
		status.SparesSilent, status.SparesStopped = l.spares.Silent(), l.spares.Stopped()
		l.replyJSON(from, status)
	}
}

func (l *leader) status() control.Status {
	status := l.localStatus()
	status.Leader, status.LeaderURL, status.Stalled = l.cfg.Self, l.cfg.URL, l.stalled()
	status.Nodes, status.TakingOver, status.Undone = l.nodes.Statuses(l.leases.Leased), l.planner.TakingOver(), l.commands.DescribeLost()
	status.Fronts, status.FrontsDown, status.Exporters = l.fronts.Statuses(), l.fronts.ExpectedFronts.Down(), l.fronts.Exporters()
	status.ExportersDown, status.SparesDown = l.fronts.ExpectedExporters.Down(), l.spares.Down()
	status.Archive, status.Panel, status.Conversion = l.archive.Status(), l.panels.Status(), l.upkeep.Conversion()
	clash := func(name, first, second string) {
		status.Clashes = append(status.Clashes, fmt.Sprintf("%q is running at both %q and %q: give each its own --name", name, first, second))
	}
	firstAt := map[string]string{}
	for _, s := range l.followers() {
		if at, known := firstAt[s.Node.Name]; !known && l.nodes.Up(s) {
			firstAt[s.Node.Name] = s.Node.Mesh
		} else if l.nodes.Up(s) && at != s.Node.Mesh {
			clash(s.Node.Name, at, s.Node.Mesh)
		}
	}
	l.workers.FillStatus(&status, clash)
	status.Upgrade, status.Readers = l.upgrade.Status(), l.readersStatus()
	maps.DeleteFunc(status.Unfetched, func(worker string, _ int) bool { return l.upgrade.Waits(worker) })
	return status
}

// stalled tells operators why nothing is being acknowledged, if so.
func (l *leader) stalled() string {
	if l.rollback.Disputed() {
		return l.rollback.DescribeDispute()
	}
	if reason := cmp.Or(l.describeOtherIndex(), l.mismatch(), l.upgrade.DescribeStall(), l.agreement.DescribeStall(publish.StallAfter)); reason != "" {
		return reason
	}
	if l.state.Shards == nil {
		return l.planner.AwaitedNodes()
	}
	if trouble := l.member.Status().Trouble; trouble != "" {
		return "the catalog's leader cannot write, so free space on the members' disks, or repair them: " + trouble
	}
	if l.env.Now()-l.committingAt >= publish.StallAfter {
		if l.member.Replicating() {
			return "the log is still on its way to the catalog's other members, so check the leader's links to them"
		}
		return "a majority of the catalog's members is not writing the log, so free space on the members' disks, or repair them"
	}
	var reasons []string
	if !l.rollback.Verified() && l.log.Age() >= publish.StallAfter {
		reasons = append(reasons, l.rollback.DescribeWait())
	}
	if l.lostSteps.Load() && l.log.Age() >= publish.StallAfter {
		reasons = append(reasons, "workers wait until the log says that the restore may have lost changes, which takes every process on this release")
	}
	for _, reason := range []string{l.archive.DescribeStall(), l.rounds.DescribeStall(), l.describeUnserved(), l.describeSpentBudget(), l.steps.DescribeShortage()} {
		if reason != "" {
			reasons = append(reasons, reason)
		}
	}
	if full := l.steps.FullGroup(); full != 0 && len(reasons) == 0 {
		return fmt.Sprintf("the disks of group %d are full: free space on them, add a group, or replace its nodes", full)
	}
	return strings.Join(reasons, "; also ")
}
