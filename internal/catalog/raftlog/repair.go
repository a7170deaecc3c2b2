package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	scrubQueue loop.Queue = "consensus-scrub"
	// scrubBytes of the log and as much of the table are read each second: 21 GiB a day.
	scrubBytes = 256 << 10
	// scrubRest separates passes, so that a small catalog is mostly left alone.
	scrubRest = 20 * time.Second
	// unreadLimit is how long a member that could not read its log waits for the others. Its next start tries the files again.
	unreadLimit = 20 * time.Second
)

var errNoTable = errors.New("the table is older than the log's start")

// damage returns what must be mended from the other members, or nil.
func (m *Member) damage() error {
	switch {
	case m.log.corrupt.Load():
		return cmp.Or(m.log.unread, wal.ErrCorrupt)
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
}

// tickRepair mends a damaged log or table. Nothing is thrown away until another
// member leads, which shows that the catalog can do without this copy.
func (m *Member) tickRepair() {
	err := m.damage()
	m.repair.erasing = m.repair.erasing && m.log.corrupt.Load()
	if err != nil && !m.repair.reported {
		m.cfg.Log.Error("the catalog's files are damaged", "error", err)
	}
	m.repair.reported = err != nil
	switch {
	case err == nil || m.repair.erasing:
	case len(m.members.addrs) == 1:
		m.env.Halt(fmt.Errorf("the catalog is damaged and has no other member to rebuild from; restore a backup: %w", err))
	case m.role == raft.StateLeader:
		m.HandOver()
	case m.log.unread != nil && (m.leader == raft.None || !m.couldSurvey()) && time.Duration(m.ticks)*tickPeriod >= unreadLimit:
		m.env.Halt(fmt.Errorf("the other members cannot replace this one's log, so it is kept; start the member again once the disk gives it: %w", err))
	case m.leader == raft.None:
	case m.log.corrupt.Load() && !m.couldSurvey():
		// Until it could rejoin, its votes and acknowledgements may be what keeps the catalog going.
		if m.ticks%heartbeatTicks == 0 {
			m.askAll()
		}
	case m.log.corrupt.Load():
		// A new incarnation, as after a restart with no log. The table stays.
		m.writer.next, m.repair.erasing, m.log.unread = batch{erase: true}, true, nil
		m.resetLog(entryID{})
		m.beginIncarnation()
	default:
		m.startCopy(m.peers[m.leader], 0)
	}
}

// A scrub reads the log and the table slowly, to find damage while the other members can still mend it.
type scrub struct {
	busy      bool
	restUntil time.Duration
	index     uint64 // the log has been read up to here
	key       []byte // and the table up to here
	tableDone bool
}

func (m *Member) scrubSome() {
	s := &m.scrub
	if s.busy || m.env.Now() < s.restUntil {
		return
	}
	entries := m.log.span(max(s.index, m.log.base.index)+1, m.log.durable, scrubBytes)
	key, tableDone := s.key, s.tableDone
	s.busy = true
	// A read that fails marks the log or the table as damaged.
	m.env.Work(scrubQueue, func() {
		for _, entry := range entries {
			_, _ = m.log.read(entry.at)
		}
		if !tableDone {
			_ = m.tables.view(func(r *reader) { _, key, _ = r.page(key, scrubBytes, nil) })
		}
	}, func() {
		s.busy, s.key, s.tableDone = false, key, key == nil
		if len(entries) > 0 {
			s.index = entries[len(entries)-1].index
		}
		if s.tableDone && m.log.bytesSince(s.index) < scrubBytes {
			*s = scrub{restUntil: m.env.Now() + scrubRest}
		}
	})
}
