package catalog

import (
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/rollback/rollbackpb"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// One group of two can publish alone, so the other's disks cannot show that the log has lost nothing. This file has what else can.

// A trust says whether a member has been running since a leader trusted the log. It is kept only in memory, which no rollback survives.
type trust struct {
	// process is random, so that a notice to an earlier one counts for nothing.
	process uint64
	given   bool
	// membersAt is where the log had last changed the members. Majorities of two lists need not meet.
	membersAt uint64
}

func (t trust) append(dst []byte) []byte {
	return codec.AppendProto(dst, &rollbackpb.Trust{Process: t.process, Given: t.given, MembersAt: t.membersAt})
}

func readTrust(r *codec.Reader) trust {
	m := codec.Proto(r, new(rollbackpb.Trust))
	return trust{m.Process, m.Given, m.MembersAt}
}

// trusted reports whether the log is known to have every publication, and every panel that the leader has heard of.
func (l *leader) trusted() bool {
	return l.rollback.Trusted() && !l.panels.Incomplete() && !l.outOfDate()
}

// outOfDate reports whether a node, a worker's note or the archive shows that the log lacks changes. Any of them stops all lookups.
func (l *leader) outOfDate() bool {
	return l.rollback.Disputed() || l.commands.OpenedWithoutOne() || l.archive.Superseded() || l.otherIndex != ""
}

func (l *leader) renewed(t trust) trust { return trust{t.process, true, l.member.MembersChangedAt()} }

// shareTrust tells the running members that the log is trusted, for later leaders.
func (l *leader) shareTrust() {
	if !l.trusted() {
		return
	}
	l.trust = l.renewed(l.trust)
	for _, addr := range l.members() {
		if t, heard := l.trusting[addr]; heard && t != l.renewed(t) {
			delete(l.trusting, addr)
			l.env.Send(addr, loop.Control, l.renewed(t).append([]byte{loop.CatalogProtocol, trustNotice}))
		}
	}
}

// logIsIntact reports whether the operator, the seats of a panel, or a majority of the members say that the log has lost nothing.
func (l *leader) logIsIntact() bool {
	members, trusting := l.members(), 0
	l.trusting[l.cfg.Self] = l.trust
	for _, addr := range members {
		if t := l.trusting[addr]; t == l.renewed(t) {
			trusting++
		}
	}
	return l.operatorTrusts || l.panels.Seated() || 2*trusting > len(members)
}

// onTrust takes the operator's word, and replies once the nodes have had the time to report.
func (l *leader) onTrust(from caller) {
	l.logAhead(from)
	l.operatorTrusts = true
	deadline := l.env.Now() + 2*rollback.ReportWait
	decided := func() bool {
		l.rollback.Overrule()
		return l.rollback.Verified() && l.rollback.Logged() || l.env.Now() >= deadline
	}
	l.once(from, decided, func() {
		if l.rollback.Verified() && !l.rollback.Disputed() {
			l.replyJSON(from, "the catalog's log is trusted")
		} else {
			l.operatorTrusts = false
			l.refuse(from, l.stalled())
		}
	})
}
