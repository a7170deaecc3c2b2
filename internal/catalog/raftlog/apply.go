package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	applyQueue  loop.Queue = "consensus-apply"
	replayQueue loop.Queue = "consensus-replay"
	flushQueue  loop.Queue = "consensus-flush"
	// applyBytes bounds one write to the table, and one read of the log for it.
	applyBytes = 8 << 20
	// The table is flushed every flushSeconds while that frees half a segment of the log, and otherwise every slowFlushSeconds.
	// That bounds what a restart applies again. Keys are random, so even a small flush makes Pebble rewrite a whole level.
	flushSeconds     = 5
	slowFlushSeconds = 60
	// LongestUnflushed is how long after an entry is applied the next flush begins, at most.
	LongestUnflushed = slowFlushSeconds * time.Second
	// busyFor is how long after the last such flush compactions go at full speed.
	busyFor = 3 * flushSeconds * time.Second
)

// An applier hands committed entries to the machine. The table may be ahead of
// the log, after a copy or a repair: those entries are then not handed over again.
type applier struct {
	delivered uint64        // Commit has seen the entries up to here
	applied   entryID       // View shows those up to here
	flushed   uint64        // and a crash keeps those up to here
	leadTerm  uint64        // the term of the last Lead(true), or 0 after Lead(false)
	ledSince  time.Duration // when that was
	// termStarts has the first entry of each term, up to delivered. deliveredTerm is the term of that one.
	termStarts    []entryID
	deliveredTerm uint64

	waiting []logEntry // for Apply
	backlog int64      // their bytes, with those of the batch being applied
	loads   int        // counts calls of Load, which make all earlier work void

	replaying, applying, flushing bool
	busyUntil                     time.Duration
	since                         time.Duration // when the batch being applied began
	busy                          time.Duration // how long all batches have taken
}

// load starts the machine afresh from the table.
func (m *Member) load() {
	a := &m.applier
	*a = applier{loads: a.loads + 1, leadTerm: a.leadTerm, ledSince: a.ledSince, busy: a.busy}
	err := m.tables.view(func(r *reader) {
		if a.applied = r.applied(); a.applied.index > 0 {
			m.identity = m.identity.or(identity{r.lineage(), m.machine.Founding(r)})
		}
		if members := r.members(); members.index > m.members.index {
			m.adopt(members)
		}
		a.termStarts = readTermStarts(r)
		m.machine.Load(r, a.applied.index)
	})
	if err != nil {
		a.applied, a.termStarts = entryID{}, nil
		m.machine.Load(emptyTable{}, 0)
	}
	a.delivered, a.deliveredTerm, a.flushed = a.applied.index, a.applied.term, a.applied.index
}

// needsTable reports whether only a copy of another member's table can move this one on.
func (m *Member) needsTable() bool {
	return m.tables.damage() != nil || m.applier.delivered < m.log.base.index
}

func (m *Member) deliver() {
	a := &m.applier
	if a.leadTerm != 0 && !m.leading() {
		a.leadTerm = 0
		m.machine.Lead(false)
	}
	// A leader stops proposing at maxBacklog, so its Commit never waits for Apply.
	for a.delivered < m.log.commit && a.backlog < 2*maxBacklog && !a.replaying && !m.needsTable() && !m.installing() {
		if next := *m.log.get(a.delivered + 1); next.loaded() {
			m.commit(next)
		} else if m.log.damage() == nil {
			m.replay()
		} else {
			break
		}
	}
	m.apply()
}

func (m *Member) commit(s logEntry) {
	a := &m.applier
	a.delivered, a.waiting, a.backlog = s.index, append(a.waiting, s), a.backlog+s.cost()
	if s.term != a.deliveredTerm {
		a.termStarts, a.deliveredTerm = append(a.termStarts, s.entryID), s.term
	}
	m.identifyBy(s.entry())
	m.machine.Commit(s.entry())
	if m.role == raft.StateLeader && s.term == m.term && a.leadTerm == 0 {
		a.leadTerm, a.ledSince = m.term, m.env.Now()
		m.machine.Lead(true)
	}
}

// replay commits entries that memory no longer holds.
func (m *Member) replay() {
	a := &m.applier
	entries, loads := m.log.span(a.delivered+1, m.log.commit, applyBytes), a.loads
	var err error
	a.replaying = true
	m.env.Work(replayQueue, func() { err = m.log.fill(entries) }, func() {
		if loads != a.loads {
			return
		}
		a.replaying = false
		if err == nil && !m.installing() && (a.leadTerm == 0 || m.leading()) {
			for _, s := range entries {
				m.commit(s)
			}
		}
		m.finishEvent()
	})
}

func (m *Member) apply() {
	a := &m.applier
	if a.applying || len(a.waiting) == 0 || m.installing() || m.tables.damage() != nil {
		return
	}
	n, bytes, ahead := 0, int64(0), m.readsAhead()
	for ; n < len(a.waiting) && bytes < applyBytes && (!ahead || n < aheadEntries); n++ {
		bytes += a.waiting[n].cost()
	}
	entries, term := a.waiting[:n:n], a.applied.term
	var dones []func()
	var err error
	a.waiting, a.applying, a.since = a.waiting[n:], true, m.env.Now()
	m.env.Work(applyQueue, func() {
		err = m.tables.update(func(w *tableWriter) {
			if ahead {
				defer m.readAhead(m.tables.current.Load(), entries)()
			}
			for _, s := range entries {
				if s.term != term {
					writeTermStart(w, s.entryID)
					term = s.term
				}
				if s.members {
					w.Set(membersKey, s.membership().append(nil))
				}
				if done := m.machine.Apply(s.entry(), w); done != nil {
					dones = append(dones, done)
				}
			}
			w.Set(appliedKey, entries[n-1].append([]byte{tableVersion}))
		})
	}, func() {
		a.applying, a.backlog, a.busy = false, a.backlog-bytes, a.busy+m.env.Now()-a.since
		if err == nil {
			a.applied = entries[n-1].entryID
			for _, done := range dones {
				done()
			}
		}
		clear(entries)
		m.finishEvent()
	})
}

// flushTable makes the table durable now and then, so that the log can be trimmed.
func (m *Member) flushTable() {
	a := &m.applier
	period := slowFlushSeconds
	// A log that is behind the table, after a repair, can start again only from what is flushed.
	if m.log.bytesSince(a.flushed) >= m.cfg.SegmentSize/2 || a.applied.index > m.log.commit {
		period, a.busyUntil = flushSeconds, m.env.Now()+busyFor
	}
	m.tables.pace.hurried.Store(m.env.Now() < a.busyUntil || m.copying != nil)
	if a.flushing || a.flushed == a.applied.index || m.ticks%(period*secondTicks) != 0 {
		return
	}
	index, loads := a.applied.index, a.loads
	var durable bool
	a.flushing = true
	m.env.Work(flushQueue, func() { durable = m.tables.flush() }, func() {
		if loads != a.loads {
			return
		}
		a.flushing = false
		if durable {
			a.flushed = index
		}
	})
}
