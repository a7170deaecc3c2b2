package catalog

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/admission"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file tells operators of the degraded groups.

func (c *Catalog) degradedStatus() (status control.DegradedStatus) {
	for _, g := range c.state.Degraded {
		if status.Groups = append(status.Groups, g.ID); g.Unserved {
			status.Unserved = append(status.Unserved, g.ID)
		}
	}
	status.AdditionRoom, status.RemovalRoom = admission.LogRoom(&c.state, c.bytesSince, c.logBudget())
	return status
}

// describeUnserved says which group keeps what is published from being acknowledged, or returns "".
func (l *leader) describeUnserved() string {
	for _, g := range l.state.Degraded {
		if g.Unserved && g.Acknowledged < l.state.Published {
			return fmt.Sprintf("waiting for a node of group %d to serve, while changes show in the other groups%s", g.ID, l.nodes.DescribeTroubles(l.state.Shards.Group(g.ID)))
		}
	}
	return ""
}

// describeSpentBudget says what waits for room in the log, or returns "".
func (l *leader) describeSpentBudget() string {
	status, what := l.degradedStatus(), "additions"
	if status.AdditionRoom > 0 {
		return ""
	} else if status.RemovalRoom == 0 {
		what = "additions and removals"
	}
	return fmt.Sprintf("%s wait, since the log that is kept for the degraded groups %v has used its budget: "+
		"start or replace their nodes, or raise --log-budget with `hushdex settings set log-budget MIB`", what, status.Groups)
}
