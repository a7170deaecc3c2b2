package rollback

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/session"
)

// A node of the map that has followed this cluster's log elsewhere than the members have disputes the log: the
// catalog may have lost what it had published. The nodes that agree may have lost the same, so none answers.

// noteDispute takes a report. A disputer that falls silent is not forgotten, even by a later leader, unless another process has its name.
func (d *Detector) noteDispute(s *session.Session) {
	d.excuseReplaced()
	switch known := d.disputers[s.Node.Name]; {
	case s.Contradicted && s.Cluster.Admits(d.log.Cluster) && !d.nodes.Diverged(s) && d.log.InMap(s.Node.Name):
		d.disputers[s.Node.Name] = s
	case known == s, known != nil && d.log.Now()-known.HeardAt >= session.SilentAfter:
		delete(d.disputers, s.Node.Name)
	}
}

// excuseReplaced ends the disputes of the nodes that the operator has taken out of the map.
func (d *Detector) excuseReplaced() {
	for name := range d.disputers {
		if !d.log.InMap(name) {
			delete(d.disputers, name)
			d.replaced[name] = true
		}
	}
}

// Disputed reports whether some node of the newest map, or an outsider, disputes the log.
func (d *Detector) Disputed() bool {
	d.excuseReplaced()
	return len(d.disputers)+len(d.outsiders) > 0
}

// Disputers returns their names in order.
func (d *Detector) Disputers() []string { return slices.Sorted(maps.Keys(d.disputers)) }

const recoveryAdvice = "either stop all members, empty their folders and put back a member's newer disk, or run `hushdex catalog restore --reindex`"

// DescribeDispute tells operators what to do. The log must be disputed.
func (d *Detector) DescribeDispute() string {
	if len(d.disputers) == 0 {
		return d.describeOutsider()
	}
	return fmt.Sprintf("%d of the nodes, such as %q, hold changes that the catalog lacks, so no node answers. If members were rolled back or restored, "+
		"acknowledged changes are lost: keep those nodes' folders, and "+recoveryAdvice+". "+
		"Only if it is a node's folder that is wrong, start that node with an empty one or run `hushdex group replace NODE`",
		len(d.disputers), d.Disputers()[0])
}
