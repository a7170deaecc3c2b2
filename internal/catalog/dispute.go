package catalog

import (
	"fmt"
	"maps"
	"slices"
)

// A node of the map that has followed this cluster's log elsewhere than the members have shows that the
// catalog may have lost what it had published. The nodes that agree may have lost the same, so none answers.

// witnessWait is how long a leader that no lease vouches for gives every node to contradict it.
const witnessWait = leaseWait

// witnesses holds the session that last contradicted the log under each name.
type witnesses map[string]*session

// noteWitness takes a report. A witness that falls silent is not forgotten, even by a later leader, unless another process has its name.
func (l *leader) noteWitness(s *session) {
	switch known := l.witnesses[s.Node.Name]; {
	case s.contradicted && s.Cluster.Admits(l.state.Cluster) && !l.diverged(s) && l.seated(s.Node.Name):
		l.witnesses[s.Node.Name] = s
	case known == s, known != nil && l.env.Now()-known.heardAt >= silentAfter:
		delete(l.witnesses, s.Node.Name)
	}
}

func (l *leader) seated(name string) bool { return l.shards != nil && l.shards.GroupOf(name) != 0 }

// disputed reports whether some node of the newest map is a witness.
func (l *leader) disputed() bool {
	maps.DeleteFunc(l.witnesses, func(name string, _ *session) bool { return !l.seated(name) })
	return len(l.witnesses) > 0
}

// witnessesHeard reports whether every node has had its chance to contradict the log.
func (l *leader) witnessesHeard() bool {
	if l.env.Now()-l.since >= witnessWait {
		return true
	}
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			if l.latest[node.Name] == nil {
				return false
			}
		}
	}
	return true
}

func (l *leader) describeDispute() string {
	return fmt.Sprintf("%d of the nodes, such as %q, hold changes that the catalog lacks, so no node answers. If members were rolled back or restored, "+
		"acknowledged changes are lost: keep those nodes' folders, and either stop all members, empty their folders and put back a member's newer disk, "+
		"or run `hushdex catalog restore --reindex`. "+
		"Only if it is a node's folder that is wrong, start that node with an empty one or run `hushdex group replace NODE`",
		len(l.witnesses), slices.Min(slices.Collect(maps.Keys(l.witnesses))))
}
