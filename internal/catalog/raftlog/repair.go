package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/platform/diskio"
)

// unreadLimit is how long a member that could not read its files waits for the others. Its next start tries the files again.
const unreadLimit = 20 * time.Second

var errNoTable = errors.New("the table is older than the log's start")

// damage returns what must be mended from the other members, or nil.
func (m *Member) damage() error {
	switch {
	case m.log.damage() != nil:
		return m.log.damage()
	case m.needsTable():
		return cmp.Or(m.tables.damage(), errNoTable)
	}
	return nil
}

func (m *Member) trouble() string {
	switch err := m.damage(); {
	case m.writer.err != nil:
		return "cannot write the log: " + m.writer.err.Error()
	case m.tables.disk.full():
		return "cannot write the table: " + (*m.tables.disk.refusal.Load()).Error()
	case m.copying != nil && m.copying.failure != nil:
		return "cannot store a copy of the table: " + m.copying.failure.Error()
	case err != nil:
		return "rebuilding from the other members: " + err.Error()
	case m.copying != nil:
		return fmt.Sprintf("too far behind the log, and copying the table from %s", m.copying.source.addr)
	case m.stalled():
		return fmt.Sprintf("the disk is slow: a write has taken %v", (m.env.Now() - m.writer.since).Round(time.Second))
	case m.tableHung():
		return fmt.Sprintf("the disk hangs: a read or write of the table has taken over %v", hungAfter)
	case m.env.Now() < m.shunnedUntil:
		return "large messages did not pass between this member and the others: check its network for a loss of large packets"
	}
	const checkFolders = "hold different catalogs, or do not come from the same restore: check each one's --dir, and empty only a folder that is not needed"
	for _, addr := range slices.Concat(m.members.addrs, m.seating.listed) {
		switch p := m.peer(addr); {
		case !m.incarnation.abstaining || !p.foreign:
		case !p.identity.conflicts(m.identity):
			return fmt.Sprintf("the logs of this member and %s have diverged, as after a rollback of some members' disks, so they ignore each other. "+
				"Keep the folder that has the changes which the nodes hold: stop all members, move the folders of the other log away, and start them", addr)
		default:
			return fmt.Sprintf("this member and %s %s", addr, checkFolders)
		}
	}
	switch {
	case m.node != nil:
	case m.answersConflict():
		return "the other members " + checkFolders
	case m.sizeDoubt() != nil:
		return fmt.Sprintf("%v, and none of them tells of a change: check --catalog", m.sizeDoubt())
	}
	return ""
}

type repair struct {
	reported bool
	// erasing is true from the discarding of a corrupt log until its files are gone.
	erasing bool
	// unled counts the ticks for which the member has been damaged, with no leader to mend it from.
	unled int
}

// tickRepair mends a damaged log or table. Nothing is thrown away until another
// member leads, which shows that the catalog can do without this copy.
func (m *Member) tickRepair() {
	err := m.damage()
	m.repair.erasing = m.repair.erasing && m.log.damage() != nil
	if err != nil && !m.repair.reported {
		m.cfg.Log.Error("the catalog's files are damaged", "error", err)
	}
	m.repair.reported = err != nil
	if m.repair.unled++; err == nil || m.leading() || m.leader != raft.None && m.leader != m.id {
		m.repair.unled = 0
	}
	alone := len(m.members.addrs) == 1
	switch {
	case err == nil || m.repair.erasing:
	case diskio.Classify(err) == diskio.Own:
		m.env.Halt(fmt.Errorf("the catalog's files are kept, since the fault is this process's; check its limits and permissions, and start the member again: %w", err))
	case !showsDamage(err) && (alone || time.Duration(m.repair.unled)*tickPeriod >= unreadLimit):
		m.env.Halt(fmt.Errorf("a read of the catalog's files failed, and no other member can replace them, so they are kept; start the member again once the disk gives them: %w", err))
	case alone:
		m.env.Halt(fmt.Errorf("the catalog is damaged and has no other member to rebuild from; restore a backup: %w", err))
	case m.role == raft.StateLeader:
		m.HandOver()
	case m.log.unread != nil && !m.couldSurvey() && time.Duration(m.ticks)*tickPeriod >= unreadLimit:
		m.env.Halt(fmt.Errorf("the other members cannot replace this one's log, so it is kept; start the member again once the disk gives it: %w", err))
	case m.leader == raft.None:
	case m.log.damage() != nil && !m.couldSurvey():
		// Until it could rejoin, its votes and acknowledgements may be what keeps the catalog going.
		if m.ticks%heartbeatTicks == 0 {
			m.askAll()
		}
	case m.log.damage() != nil:
		// A new incarnation, as after a restart with no log. The table stays.
		m.writer.next, m.repair.erasing, m.log.unread = batch{erase: true}, true, nil
		m.resetLog(entryID{})
		m.beginIncarnation()
	default:
		m.startCopy(m.peers[m.leader], 0)
	}
}
