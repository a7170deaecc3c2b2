package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// maxAlike is how many problems of one kind are spelt out. A zone that is down has hundreds.
const maxAlike = 3

const warming = "has just started, and is filling its cache for up to 30 s"

// A problemList holds problems, each of which says what ends it.
type problemList []string

func (l *problemList) add(format string, args ...any) { *l = append(*l, fmt.Sprintf(format, args...)) }

// addAlike adds the first few of some problems, and a count of the others, which rest describes.
func (l *problemList) addAlike(alike problemList, rest string) {
	if len(alike) > maxAlike+1 {
		alike = append(alike[:maxAlike], fmt.Sprintf("%d more %s", len(alike)-maxAlike, rest))
	}
	*l = append(*l, alike...)
}

// problems lists what needs the operator, worst first. While it is empty, any one process can be restarted.
func problems(s control.Status) []string {
	found := problemList{}
	if s.Leader == "" {
		found.add("the catalog has no leader, so nothing is acknowledged and the state of the nodes is unknown")
		found.addMembers(s)
		return found
	}
	found.addGroups(s)
	if len(s.Fronts)+len(s.FrontsDown) > 0 && !slices.ContainsFunc(s.Fronts, serving) {
		found.add("no front is serving, so readers that use the fronts get no answer")
	}
	if s.Closed {
		found.add("lookups are refused while the index is rebuilt after a restore; `hushdex catalog open` ends that once every chain is back")
	}
	if len(s.Importing) > 0 {
		found.add("lookups are refused until `hushdex provider import` from %q finds the index ready for readers; to give that up, run `hushdex catalog open`", s.Importing)
	}
	if s.Undone != "" {
		found.add("%s", s.Undone)
	}
	for _, problem := range s.Archive.Problems {
		if !strings.Contains(s.Stalled, problem) {
			found.add("%s", problem)
		}
	}
	if s.Panel.Wait > 0 && s.Stalled == "" {
		found.add("changes would wait about %v, since most nodes of an earlier panel are not responding: if those processes have surely ended, run `hushdex catalog ended --all`",
			s.Panel.Wait.Round(time.Second))
	}
	if s.Stalled != "" {
		found.add("nothing is being acknowledged: %s", s.Stalled)
	}
	found.addAlike(MoveObstacles(s), "moves wait for their groups")
	found.addAlike(turnedAway(s), "processes run an earlier release")
	found.addAlike(s.Clashes, "names are in use twice")
	if len(s.Workers) == 0 {
		found.add("no worker is running, or none reaches the catalog, so nothing is ingested: start one")
	}
	var down problemList
	for _, name := range s.WorkersDown {
		down.add("worker %s is down, so announces to its URL fail: start it or another, or do without it with `hushdex ingest forget %[1]s`", name)
	}
	found.addAlike(down, "workers are down")
	for _, name := range s.WorkerURLsHung {
		found.add("the URL of worker %s hangs, so IPNI's own reader is refused: start that worker or mend its network, or take its URL from readers and run `hushdex ingest forget %[1]s`", name)
	}
	for _, name := range s.WorkersStuck {
		found.add("large messages of worker %s reach no catalog member, so it leaves its chains to others: check its network for a loss of large packets", name)
	}
	for _, name := range s.WorkersUnwritable {
		found.add("worker %s cannot store its notes, so it applies no removal and takes no new publisher: free space on its disk, or repair it", name)
	}
	for _, name := range s.WorkersHung {
		found.add("worker %s has a disk that hangs, so it drops no repeats and leaves long chains to others: repair the disk, or start it with another folder", name)
	}
	for _, w := range s.Workers {
		if n := s.Unfetched[w.Name]; n > 0 && !ledByEarlierRelease(s) {
			found.add("worker %s cannot fetch from %d publishers that answer other workers, which have taken their chains: check its network and its flags", w.Name, n)
		}
	}
	found.addMembers(s)
	if n := len(s.Members); n == 1 || n == 2 {
		found.add("the catalog has fewer than three members, so stopping one stops all acknowledgements: run `hushdex catalog add NEW`")
	}
	if zone := membersZone(s.Members); zone != "" {
		found.add("zone %s has so many of the catalog's members that its loss would stop all acknowledgements: "+
			"move one with `hushdex catalog replace OLD NEW`", zone)
	}
	found.addNodes(s)
	found.addFullNodes(s)
	found.addSharedZones(s)
	found.addFronts(s)
	found.addExporters(s)
	return found
}

// membersZone returns a zone without which three or more members would have no majority, or "".
func membersZone(members []control.MemberStatus) string {
	counts := map[string]int{}
	for _, m := range members {
		zone := placement.ZoneName(m.Zone)
		if counts[zone]++; zone != "" && len(members) >= 3 && len(members)-counts[zone] < majorityOf(len(members)) {
			return zone
		}
	}
	return ""
}

func majorityOf(count int) int { return count/2 + 1 }

func serving(f control.FrontStatus) bool { return f.State == string(replication.FrontServing) }

func (l *problemList) addFronts(s control.Status) {
	var troubled, down problemList
	for _, f := range s.Fronts {
		if f.Trouble != "" {
			troubled.add("front %s: %s", f.Name, f.Trouble)
		} else if f.State == string(replication.FrontCatchingUp) {
			troubled.add("front %s is catching up; if that lasts, its /ready says why", f.Name)
		} else if f.State == string(replication.FrontStopping) {
			troubled.add("front %s is stopping", f.Name)
		} else if f.Vitals.Warming {
			troubled.add("front %s "+warming, f.Name)
		}
	}
	for _, f := range s.FrontsDown {
		down.add("front %s is down: start it or another, or do without it with `hushdex front forget %[1]s`", f.Name)
	}
	l.addAlike(troubled, "fronts are catching up or in trouble")
	l.addAlike(down, "fronts are down")
}

// lateExport is the lag, in seconds, that is worth an operator's notice.
const lateExport = 10

func (l *problemList) addExporters(s control.Status) {
	anyUp := slices.ContainsFunc(s.Exporters, func(e control.ExporterStatus) bool { return e.Up })
	for _, e := range s.ExportersDown {
		harm := ""
		if !anyUp {
			harm = ", so local copies refuse lookups"
		}
		l.add("exporter %s is down%s: start it or another with the same --to, or do without it with `hushdex export forget %[1]s`", e.Name, harm)
	}
	for _, e := range s.Exporters {
		switch {
		case !e.Up:
		case e.Trouble != "":
			l.add("exporter %s: %s", e.Name, e.Trouble)
		case e.LagSeconds >= lateExport:
			l.add("exporter %s is %.0f s behind, and local copies refuse lookups within 60", e.Name, e.LagSeconds)
		}
	}
}

func (l *problemList) addMembers(s control.Status) {
	for _, m := range s.Members {
		if !m.Up {
			l.add("catalog member %s is down: start it, with an empty folder if its disk is lost, or run `hushdex catalog replace %[1]s NEW`", m.Addr)
		} else if m.Trouble != "" {
			l.add("catalog member %s: %s", m.Addr, m.Trouble)
		} else if m.Slow {
			l.add("catalog member %s is far behind, so ingestion goes at its pace: repair its link or disk, or replace it", m.Addr)
		} else if why := archiveTrouble(m); why != "" && len(s.Archive.Problems) == 0 { // Those may have the same cause.
			l.add("catalog member %s cannot write to the archive, so nothing is acknowledged while it leads: %s", m.Addr, why)
		}
	}
}

// groupCounts counts the nodes of one group.
type groupCounts struct{ up, complete, serving int }

func countGroups(s control.Status) map[index.GroupID]groupCounts {
	groups := map[index.GroupID]groupCounts{}
	for _, n := range s.Nodes {
		if !n.Up {
			continue
		}
		g := groups[n.Group]
		g.up++
		if n.Complete {
			g.complete++
		}
		if n.Leased {
			g.serving++
		}
		groups[n.Group] = g
	}
	return groups
}

func (l *problemList) addGroups(s control.Status) {
	if s.Map == nil {
		return
	}
	var lost, refusing, short problemList
	counts := countGroups(s)
	for _, g := range s.Map.Groups {
		switch count := counts[g.ID]; {
		case !s.Map.Owns(g.ID), slices.Contains(s.TakingOver, g.ID): // its lookups go to the old owners
		case count.complete == 0 && slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Leaving == g.ID && n.Complete }):
			lost.add("only a replaced node has all the shards of group %d: keep it running, and start the group's nodes, which copy from it", g.ID)
		case count.complete == 0 && s.Moving:
			lost.add("no node of group %d is serving with all its shards: start one with the folder that it had, or give replaced nodes their places "+
				"back with `hushdex group cancel`. If all are lost, %s", g.ID, restoreGroup(s))
		case count.complete == 0:
			lost.add("no node of group %d is serving with all its shards, so its lookups are refused: start one with the folder that it had. "+
				"If all three are lost, %s", g.ID, restoreGroup(s))
		case count.serving == 0 && !s.Closed && len(s.Importing) == 0:
			refusing.add("no node of group %d is serving, so its lookups may be refused until one has caught up", g.ID)
		case count.up < g.Majority():
			short.add("group %d has one node up, which may have the only copy of its older entries: start another, or run `hushdex group replace NODE`", g.ID)
		}
	}
	l.addAlike(lost, "groups have no complete node")
	l.addAlike(refusing, "groups have no node that is serving")
	l.addAlike(short, "groups have one node up")
	var degraded problemList
	for _, id := range s.Degraded.Groups {
		degraded.add("group %d is degraded, so the log is kept until two of its nodes are complete and have caught up: there is room for %d MiB more before additions wait, and %d MiB before removals do",
			id, s.Degraded.AdditionRoom>>20, s.Degraded.RemovalRoom>>20)
	}
	l.addAlike(degraded, "groups are degraded")
}

func (l *problemList) addSharedZones(s control.Status) {
	if s.Map == nil {
		return
	}
	var shared, hosted problemList
	spares := s.Successors()
	for _, g := range s.Map.Groups {
		if zone := placement.SharedZone(g); zone != "" {
			shared.add("group %d has a majority of its nodes in zone %s, whose loss would leave it one copy at most: run `hushdex group mend`", g.ID, zone)
		} else if host := placement.SharedHost(s.Map, g, spares); host != "" {
			hosted.add("group %d has a majority of its nodes on host %s, whose loss would leave it one copy at most: run `hushdex group mend`", g.ID, host)
		}
	}
	l.addAlike(hosted, "groups have a majority on one host")
	l.addAlike(shared, "groups have a majority in one zone")
}

func (l *problemList) addNodes(s control.Status) {
	var troubled, down, behind problemList
	downIn := map[string]bool{}
	for _, n := range s.Nodes {
		switch {
		case (n.Up || n.Foreign) && n.Trouble != "":
			troubled.add("node %s: %s", n.Name, n.Trouble)
		case n.Group == 0:
		case !n.Up && slices.Contains(s.TakingOver, n.Group):
			down.add("node %s is down: start it", n.Name)
		case !n.Up:
			downIn[n.Zone] = true
			down.add("node %s is down: start it, or give its place to a spare with `hushdex group replace %[1]s`", n.Name)
		case (!n.Leased || !n.Complete) && !s.Closed && len(s.Importing) == 0 && s.Map.Owns(n.Group):
			behind.add("node %s is catching up; if that lasts, its /ready says why", n.Name)
		case n.Vitals.Warming:
			behind.add("node %s "+warming, n.Name)
		}
	}
	l.addAlike(troubled, "nodes are copying or in trouble")
	where := ""
	for zone := range downIn {
		if len(downIn) == 1 && zone != "" {
			where = ", all in zone " + zone
		}
	}
	l.addAlike(down, "nodes are down"+where)
	l.addAlike(behind, "nodes are catching up")
	*l = append(*l, missingSpares(s, true)...)
}

// missingSpares names those that were stopped and have not come back, or else those that have died.
// Only the former are a problem: nothing depends on a spare, but a restart that has failed must not pass for done.
func missingSpares(s control.Status, stopped bool) (few problemList) {
	var found problemList
	for _, name := range s.SparesDown {
		if slices.Contains(s.SparesStopped, name) == stopped {
			found.add("spare %s is down: start it, or do without it with `hushdex node forget %[1]s`", name)
		}
	}
	few.addAlike(found, "spares are down")
	return few
}

// crowding names the providers that some node has found crowding a bucket.
func crowding(s control.Status, providers []admin.Summary) (found problemList) {
	reported := map[index.ProviderNumber]bool{}
	for _, n := range s.Nodes {
		for _, number := range n.Crowding {
			reported[number] = reported[number] || n.Up
		}
	}
	for _, p := range providers {
		if reported[p.Number] && p.State != "hidden" {
			found.add("provider %s crowds a bucket, which slows its readers: `hushdex provider deny %[1]s` ends that", p.ID)
		}
	}
	return found
}

// silence names the silent providers. They are not the cluster's problem: every one-shot publisher is one.
func silence(providers []admin.Summary) (found problemList) {
	for _, p := range providers {
		if p.Silent && p.State == "hidden" {
			found.add("provider %s is silent, and hidden by the workers' --hide-after until its publisher answers", p.ID)
		} else if p.Silent {
			found.add("provider %s is silent, and its content stays in answers: `hushdex provider deny %[1]s` hides it", p.ID)
		}
	}
	var few problemList
	few.addAlike(found, "providers are silent: `hushdex provider list` names all")
	return few
}

// MoveObstacles says what keeps a move from ending, and what the operator can do about it.
func MoveObstacles(s control.Status) (obstacles []string) {
	if s.Map == nil {
		return nil
	}
	targets := map[index.GroupID]bool{}
	for _, shard := range s.Map.Shards {
		targets[shard.MoveTarget] = true
	}
	counts := countGroups(s)
	for _, g := range s.Map.Groups {
		switch {
		case counts[g.ID].up >= g.Majority():
		case slices.Contains(s.TakingOver, g.ID):
			obstacles = append(obstacles, fmt.Sprintf("group %d is taking its shards over, which waits for a majority of its nodes: "+
				"start them, or give up with `hushdex group cancel`", g.ID))
		case targets[g.ID]:
			obstacles = append(obstacles, fmt.Sprintf("the move to group %d waits for a majority of its nodes: start them, "+
				"give their places to spares with `hushdex group replace NODE`, or give up with `hushdex group cancel`", g.ID))
		}
	}
	return obstacles
}

// restoreGroup says what brings back a group that has lost every disk.
func restoreGroup(s control.Status) string {
	if s.Archive.State == control.ArchiveAttached {
		return "start them with their names and empty folders, and they restore from the archive"
	}
	return "take a backup and run `hushdex catalog restore --reindex`"
}
