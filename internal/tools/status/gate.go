package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/upgrade"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Stop is the processes that an operator wants to stop at once.
type Stop struct {
	// Names may give a member by its --name or by its address.
	Names []string
	Zones []string
}

// A Verdict says whether lookups and ingestion would go on without the processes of a Stop.
type Verdict struct {
	Safe bool `json:"safe"`
	// Processes are those that it was taken to mean.
	Processes []string `json:"processes"`
	// Obstacles is empty only if it is safe.
	Obstacles []string `json:"obstacles"`
}

var errNoLeader = fmt.Errorf("%w: it has no leader", control.ErrUnavailable)

// Unknown is the verdict when the cluster's state cannot be had.
func Unknown(why error) Verdict {
	return Verdict{Processes: []string{}, Obstacles: []string{"the cluster's state is unknown: " + why.Error()}}
}

// A candidate is one process, as far as stopping it goes.
type candidate struct {
	role, name, zone string
	// alias is a member's --name.
	alias string
	// unfit says why it cannot be relied on, or is empty.
	unfit string
}

// A team is the processes that stand in for each other.
type team struct {
	name      string
	processes []candidate
	// needed is how many must go on working, and loss what happens otherwise.
	needed int
	loss   string
}

// Judge decides by a roll call. Each team that the stop touches must keep enough processes that work.
// It does not matter whether those to be stopped work now: one that seems down may only have yet to find a new leader.
func (stop Stop) Judge(s control.Status) Verdict {
	if s.Leader == "" {
		return Unknown(errNoLeader)
	}
	v, teams := Verdict{Processes: []string{}}, teamsOf(s)
	for _, t := range teams {
		for _, p := range t.processes {
			if name := p.role + " " + p.name; stop.includes(p) && !slices.Contains(v.Processes, name) {
				v.Processes = append(v.Processes, name)
			}
		}
	}
	obstacles := stop.unmatched(teams)
	teams = append(teams, archiveTeam(s), followingTeam(s, v.Processes))
	if len(s.Clashes) > 0 {
		obstacles.add("a name may mean two processes: %s", s.Clashes[0])
	}
	if stop.restartsFirstCopy(s) {
		obstacles.add("the catalog's leader is giving the archive its first copy of the table, which an election would start again")
	}
	var short problemList
	for _, t := range teams {
		touched, left, reasons := false, 0, []string{}
		for _, p := range t.processes {
			switch {
			case stop.includes(p):
				touched = true
				if !stop.names(p) && placement.ZoneName(p.zone) == "" && p.unfit == "" {
					reasons = append(reasons, p.name+" has no --zone, so it may be among them")
				}
			case p.unfit != "":
				reasons = append(reasons, p.name+": "+p.unfit)
			default:
				left++
			}
		}
		if touched && left < t.needed {
			short.add("%s would have %d working and needs %d, or %s", t.name, left, t.needed, strings.Join(append([]string{t.loss}, reasons...), "; "))
		}
	}
	obstacles.addAlike(short, "would have too few")
	v.Safe, v.Obstacles = len(obstacles) == 0, obstacles
	return v
}

func (stop Stop) names(p candidate) bool {
	return slices.Contains(stop.Names, p.name) || p.alias != "" && slices.Contains(stop.Names, p.alias)
}

// includes takes a process without a zone to be in every zone, since it may be in any.
func (stop Stop) includes(p candidate) bool {
	own := placement.ZoneName(p.zone)
	return stop.names(p) || slices.ContainsFunc(stop.Zones, func(zone string) bool { return own == "" || own == placement.ZoneName(zone) })
}

// unmatched refuses the names and zones that no process has. A mistyped one must not be called safe.
func (stop Stop) unmatched(teams []team) problemList {
	found, names, zones := problemList{}, map[string]bool{}, map[string]bool{}
	for _, t := range teams {
		for _, p := range t.processes {
			names[p.name], names[p.alias], zones[placement.ZoneName(p.zone)] = true, true, true
		}
	}
	for _, name := range stop.Names {
		if name == "" || !names[name] {
			found.add("no process is known by the name %q; a member that is down, or runs an earlier release, is known only by its address", name)
		}
	}
	for _, zone := range stop.Zones {
		if name := placement.ZoneName(zone); name == "" || !zones[name] {
			found.add("no process is known to be in zone %q", zone)
		}
	}
	return found
}

func teamsOf(s control.Status) []team {
	return append([]team{memberTeam(s), workerTeam(s), frontTeam(s), exporterTeam(s)}, nodeTeams(s)...)
}

const isDown = "it is down"

func unless(sound bool, reason string) string {
	if sound {
		return ""
	}
	return reason
}

func memberTeam(s control.Status) team {
	t := team{name: "the catalog", needed: majorityOf(len(s.Members)), loss: "nothing is acknowledged"}
	for _, m := range s.Members {
		t.processes = append(t.processes, memberCandidate(m))
	}
	return t
}

func memberCandidate(m control.MemberStatus) candidate {
	unfit := cmp.Or(unless(m.Up, isDown), m.Trouble, unless(!m.Slow, "it is far behind"))
	return candidate{role: "catalog", name: string(m.Addr), alias: m.Name, zone: m.Zone, unfit: unfit}
}

// archiveTeam leaves out the members that cannot write to the archive, so that those may be restarted to mend that.
func archiveTeam(s control.Status) team {
	t := team{name: "the set of members that can write to the archive", needed: 1, loss: "nothing is acknowledged"}
	for _, m := range s.Members {
		if m.Access.Failure != "" {
			t.loss += fmt.Sprintf("; %s: %s", m.Addr, m.Access.Failure)
		} else if s.Archive.State == control.ArchiveAttached && m.Up {
			p := memberCandidate(m)
			p.unfit = cmp.Or(p.unfit, archiveTrouble(m))
			t.processes = append(t.processes, p)
		}
	}
	return t
}

// restartsFirstCopy reports whether the stop takes a leader that is attaching an archive, and can write to it.
func (stop Stop) restartsFirstCopy(s control.Status) bool {
	return s.Archive.TableCopied.IsZero() &&
		slices.ContainsFunc(archiveTeam(s).processes, func(p candidate) bool { return p.name == string(s.Leader) && stop.includes(p) })
}

// followingTeam has the workers of the earlier release, since the others follow no chain until an upgrade ends.
// It is empty if the upgrade waits for no process besides the stopped ones, whose restart then ends it.
func followingTeam(s control.Status, stopped []string) team {
	if s.Upgrade == nil {
		return team{}
	}
	awaited := slices.DeleteFunc(slices.Clone(s.Upgrade.Awaited), func(p control.ProcessVersion) bool {
		return slices.Contains(stopped, string(p.Role)+" "+p.Name)
	})
	if len(awaited) == 0 {
		return team{}
	}
	t := workerTeam(s)
	t.name, t.loss = "the set of workers on the earlier release", "nothing is ingested until "+upgrade.DescribeWait(s.Upgrade.Target, awaited)
	t.processes = slices.DeleteFunc(t.processes, func(p candidate) bool {
		return !slices.ContainsFunc(s.Upgrade.Awaited, func(old control.ProcessVersion) bool {
			return old.Role == control.WorkerRole && old.Name == p.name && old.Version != 0
		})
	})
	return t
}

func workerTeam(s control.Status) team {
	t := team{name: "the set of workers", needed: 1, loss: "nothing is ingested"}
	troubled := slices.Concat(s.WorkersStuck, s.WorkersHung, s.WorkersUnwritable, s.WorkerURLsHung)
	for _, w := range s.Workers {
		sound := !slices.Contains(troubled, w.Name) && s.Unfetched[w.Name] == 0
		unfit := cmp.Or(unless(!slices.Contains(s.WorkersStopping, w.Name), "it is stopping"), unless(sound, "it has a problem, which `hushdex status` names"))
		t.processes = append(t.processes, candidate{role: "ingest", name: w.Name, zone: w.Zone, unfit: unfit})
	}
	for _, name := range s.WorkersDown {
		t.processes = append(t.processes, candidate{role: "ingest", name: name, unfit: isDown})
	}
	return t
}

func frontTeam(s control.Status) team {
	t := team{name: "the set of fronts", needed: 1, loss: "their readers get no answer"}
	for _, f := range s.Fronts {
		unfit := cmp.Or(f.Trouble, unless(serving(f), "it is "+f.State), unless(!f.Vitals.Warming, "it "+warming))
		t.processes = append(t.processes, candidate{role: "front", name: f.Name, zone: f.Zone, unfit: unfit})
	}
	for _, f := range s.FrontsDown {
		t.processes = append(t.processes, candidate{role: "front", name: f.Name, zone: f.Zone, unfit: isDown})
	}
	return t
}

func exporterTeam(s control.Status) team {
	t := team{name: "the set of exporters", needed: 1, loss: "local copies refuse lookups within 60 s"}
	for _, e := range s.Exporters {
		if e.Up {
			unfit := cmp.Or(e.Trouble, unless(e.BaseBytes > 0 && e.LagSeconds < lateExport, "it is behind"))
			t.processes = append(t.processes, candidate{role: "export", name: e.Name, zone: e.Zone, unfit: unfit})
		}
	}
	for _, e := range s.ExportersDown {
		t.processes = append(t.processes, candidate{role: "export", name: e.Name, zone: e.Zone, unfit: isDown})
	}
	return t
}

// nodeTeams returns one for each group, and one of the spares, which needs nobody.
func nodeTeams(s control.Status) (teams []team) {
	processes := map[index.GroupID][]candidate{}
	for _, n := range s.Nodes {
		group := cmp.Or(n.Group, n.Leaving)
		processes[group] = append(processes[group], candidate{role: "node", name: n.Name, zone: n.Zone, unfit: unfitNode(s, n)})
		for _, other := range n.Backs {
			if other != group {
				processes[other] = append(processes[other], candidate{role: "node", name: n.Name, zone: n.Zone, unfit: "it has some of the group's data, but no place in it"})
			}
		}
	}
	for _, name := range s.SparesDown {
		processes[0] = append(processes[0], candidate{role: "node", name: name, unfit: isDown})
	}
	if s.Map != nil {
		for _, g := range s.Map.Groups {
			teams = append(teams, team{name: fmt.Sprint("group ", g.ID), processes: processes[g.ID], needed: g.Majority(), loss: "its data may have only one copy"})
		}
	}
	return append(teams, team{processes: processes[0]})
}

func unfitNode(s control.Status, n control.NodeStatus) string {
	answers := s.Map != nil && s.Map.Owns(n.Group) && !s.Closed && len(s.Importing) == 0
	switch {
	case !n.Up:
		return isDown
	case n.Leaving != 0:
		return "it has been replaced"
	case n.Trouble != "":
		return n.Trouble
	case n.CannotWrite:
		return "it cannot write to its disk"
	case !n.Complete, answers && (!n.Leased || n.Refusing):
		return "it is catching up"
	}
	return unless(!n.Vitals.Warming, "it "+warming)
}
