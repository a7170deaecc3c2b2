package catalog

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/upgrade"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// This file connects package upgrade to reports and commands.

// outdatedMemory is far longer than the gap between a running node's reports.
const outdatedMemory = time.Minute

// admitProgram notes the version that a node, front or worker reports. It returns an error if that is too old for the cluster.
func (c *Catalog) admitProgram(p control.Process, program uint64) error {
	if c.lead != nil {
		c.lead.upgrade.Note(p, program)
	}
	if upgrade.Outdated(program, c.state.Rules) {
		return errors.New(upgrade.DescribeOutdated(p, c.state.Rules))
	}
	return nil
}

// turnsAway drops a report of an outdated node or front. Without a reply, that one is as if cut off: it gets no lease, and counts for nothing.
func (c *Catalog) turnsAway(m loop.Message, decoded replication.Message) bool {
	var err error
	switch report := decoded.(type) {
	case replication.Report:
		err = c.admitProgram(control.Process{Role: control.NodeRole, Name: report.Node.Name}, report.Program)
	case replication.FrontReport:
		role := control.FrontRole
		if report.State == replication.FrontExporting {
			role = control.ExporterRole
		}
		err = c.admitProgram(control.Process{Role: role, Name: report.Node.Name}, report.Program)
	}
	if err != nil {
		c.drop(m, err)
	}
	return err != nil
}

// shutsOut is turnsAway for a node's own connection, whose other messages it then drops too. The reply to one could lead it to fetch the log.
func (c *Catalog) shutsOut(m loop.Message, decoded replication.Message) bool {
	if c.turnsAway(m, decoded) {
		c.outdatedAt[m.From] = c.env.Now()
	}
	_, outdated := c.outdatedAt[m.From]
	return outdated
}

// tickVersions keeps what a member knows of other programs up to date.
func (c *Catalog) tickVersions() {
	now := c.env.Now()
	maps.DeleteFunc(c.outdatedAt, func(_ loop.Addr, at time.Duration) bool { return now-at >= outdatedMemory })
	if c.state.Rules < c.rules.Version {
		c.listed.Note(c.expectedProcesses(), now)
	}
}

// expectedProcesses implements upgrade.Config.Expected.
func (c *Catalog) expectedProcesses() (expected []control.Process) {
	for role, names := range map[control.Role][]string{
		control.NodeRole: c.spareState.Names(), control.FrontRole: c.frontState.Names(), control.WorkerRole: c.workerState.Names(),
		control.ExporterRole: c.frontState.ExporterNames(),
	} {
		for _, name := range names {
			expected = append(expected, control.Process{Role: role, Name: name})
		}
	}
	return expected
}

// onRaiseVersion takes the operator's word that the processes which are down will not come back with an earlier program.
func (l *leader) onRaiseVersion(from caller) {
	l.once(from, func() bool { return l.upgrade.HeardAll() && l.upgrade.ChangedAt() <= l.state.Committed }, func() {
		defer l.stamps.actFor(from)()
		effect := fmt.Sprint("the cluster version is ", l.rules.Version)
		switch err := l.upgrade.GiveUp(); {
		case errors.Is(err, logstate.ErrNotProposed):
			l.reply(from, control.Unavailable, nil)
		case err != nil:
			l.refuse(from, err.Error())
		case l.upgrade.ChangedAt() > l.state.Committed:
			l.replyWhenApplied(from, l.upgrade.ChangedAt(), effect)
		default:
			l.confirm(func() { l.replyJSON(from, effect) })
		}
	})
}
