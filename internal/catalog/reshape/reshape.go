// Package reshape decides when the shard map changes: by itself, as nodes come, go and finish
// copying, and on an operator's command. Package placement computes the maps.
package reshape

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

const reshapePeriod = 300 * time.Millisecond

// Config is what a Planner needs besides the log and the nodes' reports.
type Config struct {
	// Nodes is how many must have shown up before the first groups form.
	Nodes int
	// ReplaceAfter is how long a node may be silent, or unable to write, before a spare takes its place.
	ReplaceAfter func() time.Duration
	// Leased reports whether a node has a lease.
	Leased func(*session.Session) bool
	// Disputed reports whether nodes contradict the log. None is replaced then, since it may hold the only copy of what the log has lost.
	Disputed func() bool
	// FirstGroupsWait, if set, says why the first groups may not form yet, or returns "".
	FirstGroupsWait func() string
	// Credentials is the set that new Oblivious HTTP keys are derived from.
	Credentials auth.SetID
}

// A Planner proposes shard maps for one leader, one at a time.
type Planner struct {
	log   *logstate.Leader
	nodes *session.Table
	cfg   Config

	changedAt index.Position
	// takenBackAt is the position of the last map from TakeBack. Until that is published, the nodes that failed may still have leases, and seem ready.
	takenBackAt index.Position
	// nextCheck is when to look next for changes that the map needs.
	nextCheck time.Duration
	// outageAt is when each group was last seen with no sound copy.
	outageAt map[index.GroupID]time.Duration
	// viableAt is when the unpublished maps last had nothing to take back.
	viableAt time.Duration
}

// New returns the Planner of a new leader.
func New(log *logstate.Leader, nodes *session.Table, cfg Config) *Planner {
	return &Planner{log: log, nodes: nodes, cfg: cfg, outageAt: map[index.GroupID]time.Duration{}, viableAt: log.Now()}
}

// ChangedAt returns the position of the last map proposed. No other may be planned until it is committed.
func (p *Planner) ChangedAt() index.Position { return p.changedAt }

// Propose appends a map to the log, and reports whether it could.
func (p *Planner) Propose(next *index.Map, why string) bool {
	at, ok := p.log.Propose(logstate.Remap{Epoch: p.log.Epoch, Map: next}.Encode())
	if ok {
		p.changedAt = at
		p.log.Log.Info("changing the shard map", "version", next.Version, "why", why)
	}
	return ok
}

// Tick proposes the change that the shard map needs without being told, if any.
func (p *Planner) Tick() {
	if p.log.Cluster == 0 || p.changedAt > p.log.Committed || p.log.Now() < p.nextCheck {
		return
	}
	p.nextCheck = p.log.Now() + reshapePeriod
	p.noteOutages()
	if p.log.Shards == nil {
		if capacity := placement.Capacity(p.nodes.Spares()); capacity >= p.cfg.Nodes/placement.GroupSize {
			if first, err := p.planFirst(capacity, placement.ZonesApart); err == nil {
				p.Propose(first, "formed the first groups")
			}
		}
	} else if moved := p.movedNodes(); len(moved) > 0 {
		p.Propose(placement.Replace(p.log.Shards, moved), "nodes have new addresses")
	} else if next := p.released(); next != nil {
		p.Propose(next, "former owners may delete the shards that have passed")
	} else if next := placement.Relieve(p.log.Shards, p.relieved); next != nil && p.log.MapAt <= p.log.Published {
		p.Propose(next, "replaced nodes may delete their shards")
	} else if next := placement.HandOver(p.log.Shards, p.readyToOwn); next != nil && p.takenBackAt <= p.log.Published {
		p.Propose(next, "shards passed to their move targets")
	} else if p.log.Shards.OHTTP.Staged && p.log.MapAt <= p.log.Published {
		p.Propose(placement.WithKeys(p.log.Shards, p.log.Shards.OHTTP.Offer()), "the nodes have the new Oblivious HTTP key")
	} else {
		p.replaceSilent()
	}
}

// planFirst returns the first map, once as many nodes are up as the cluster waits for.
func (p *Planner) planFirst(count int, zoning placement.Zoning) (*index.Map, error) {
	spares := p.nodes.Spares()
	if len(spares) < p.cfg.Nodes || p.firstGroupsWait() != "" {
		return nil, errors.New(p.AwaitedNodes())
	}
	first, err := placement.First(p.log.Sealing.Format, spares, count, zoning, p.capacities())
	if err != nil {
		return nil, err
	}
	first.Name, first.Readers = p.log.RestoredName, p.log.RestoredReaders
	if first.OHTTP = p.log.RestoredKeys; len(first.OHTTP.Keys) == 0 {
		first.OHTTP.Keys = []index.OHTTPKey{{ID: 1, Set: string(p.cfg.Credentials)}}
		p.log.FillRandom(first.OHTTP.Keys[0].Salt[:])
	}
	return first, nil
}

func (p *Planner) firstGroupsWait() string {
	if p.cfg.FirstGroupsWait == nil {
		return ""
	}
	return p.cfg.FirstGroupsWait()
}

// AwaitedNodes says why there are no groups yet.
func (p *Planner) AwaitedNodes() string {
	spares, wanted := p.nodes.Spares(), p.cfg.Nodes/placement.GroupSize
	if reason := p.firstGroupsWait(); reason != "" && len(spares) >= p.cfg.Nodes {
		return reason
	}
	if capacity := placement.Capacity(spares); len(spares) >= p.cfg.Nodes && capacity < wanted {
		return fmt.Sprintf("a group needs three zones, so the nodes (%s) make %d of the first %d groups: start nodes in other zones, "+
			"or form the groups with `hushdex group add --count N`, which may take --share-zones", placement.DescribeZones(spares), capacity, wanted)
	}
	if len(spares) >= p.cfg.Nodes {
		return "enough nodes are up, and the first groups are being formed"
	}
	return fmt.Sprintf("waiting for the first %d nodes; %d have shown up: start the rest, or restart the members with a lower --nodes", p.cfg.Nodes, len(spares))
}

// movedNodes returns the nodes whose addresses or zone differ from the map's.
// Two processes that claim one name move nothing, for as long as the known one reports.
func (p *Planner) movedNodes() map[string]index.Node {
	reporting := map[index.Node]bool{}
	for _, s := range p.nodes.All() {
		reporting[s.Node] = reporting[s.Node] || p.nodes.Up(s)
	}
	moved := map[string]index.Node{}
	for _, g := range p.log.Groups() {
		for _, node := range g.Nodes {
			if s := p.nodes.Latest(node.Name); p.nodes.Up(s) && !reporting[node] {
				moved[node.Name] = s.Node
			}
		}
	}
	return moved
}

// readyToOwn reports whether every working node of g, and a majority, has copied and serves all that is moving to g.
func (p *Planner) readyToOwn(g index.Group) bool {
	_, wanted := p.log.Shards.Duties(g.ID)
	ready := 0
	for _, node := range g.Nodes {
		s := p.nodes.Latest(node.Name)
		if !p.nodes.Working(s) {
			continue
		}
		if !p.nodes.Holds(s, p.log.Shards, wanted) || !p.cfg.Leased(s) {
			return false
		}
		ready++
	}
	return ready >= g.Majority()
}

// TakingOver returns the groups whose first shards have passed to them in a map that is not published.
func (p *Planner) TakingOver() (groups []index.GroupID) {
	if published := p.log.PublishedMap(); published != nil && published != p.log.Shards {
		for _, g := range p.log.Shards.Groups {
			if p.log.Shards.Owns(g.ID) && !published.Owns(g.ID) {
				groups = append(groups, g.ID)
			}
		}
	}
	return groups
}

// released returns the map that ends the hand-overs, once they are published.
func (p *Planner) released() *index.Map {
	if p.log.MapAt > p.log.Published {
		return nil
	}
	return placement.Release(p.log.Shards)
}

// noteOutages finds the groups that have no sound copy. As such an outage ends, sound nodes are only a moment behind the first.
func (p *Planner) noteOutages() {
	for _, g := range p.log.Groups() {
		if slots := p.log.SlotsOf(g.ID); len(slots) > 0 && len(p.nodes.Copies(g, slots)) == 0 {
			p.outageAt[g.ID] = p.log.Now()
		}
	}
}

// replaceSilent counts a node's silence, or its failure to write, only since its group's last outage. Degraded groups may
// be down to one copy, so they go first, and the spares that they will need are kept for them.
func (p *Planner) replaceSilent() {
	if p.cfg.Disputed() {
		return
	}
	spares := p.successors()
	for _, urgent := range []bool{true, false} {
		for _, g := range p.log.Groups() {
			if _, degraded := p.log.Degraded.Group(g.ID); degraded != urgent {
				continue
			}
			for _, node := range g.Nodes {
				silence := p.nodes.Outage(node.Name)
				due := min(silence, p.log.Now()-p.outageAt[g.ID]) >= p.cfg.ReplaceAfter()
				if !due && (!urgent || silence < session.SilentAfter) {
					continue
				}
				switch next, why, err := p.planReplacement(g, node.Name, spares, placement.ZonesApart); {
				case err != nil:
				case due:
					p.Propose(next, why)
					return
				default:
					spares = slices.DeleteFunc(spares, func(spare index.Node) bool { return next.GroupOf(spare.Name) != 0 })
				}
			}
		}
	}
}

// successors returns the spares that may be given a place: those that can write, and are not stopping.
func (p *Planner) successors() []index.Node {
	return slices.DeleteFunc(p.nodes.Spares(), func(n index.Node) bool {
		s := p.nodes.Latest(n.Name)
		return s.WritesFail || s.NoRoom || s.Stopping
	})
}

// lastingCopies returns the sound copies of g's slots that are not about to stop.
func (p *Planner) lastingCopies(g index.Group) []string {
	return slices.DeleteFunc(p.nodes.Copies(g, p.log.SlotsOf(g.ID)), func(name string) bool { return p.nodes.Latest(name).Stopping })
}

// relieved reports whether a node that is leaving g may delete its shards.
func (p *Planner) relieved(g index.Group, leaver index.Leaver) bool {
	return slices.Contains(p.nodes.Copies(g, p.log.SlotsOf(g.ID)), g.Nodes[leaver.Place].Name)
}
