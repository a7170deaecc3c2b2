// Package raftlog is one member of a replicated log, with the table that the
// log's entries build. etcd's Raft library orders the entries. This package
// adds what Raft takes for granted: it does not trust a disk to remember
// (survey.go) or to return what was written (repair.go), and it never waits for
// one on the loop.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/wal"
)

const (
	// MaxEntrySize bounds an entry's data, so that any entry fits in a message.
	MaxEntrySize = loop.MaxMessageSize / 2
	// maxBacklog bounds the bytes that wait for the disk or for Apply. It is more than the catalog admits.
	maxBacklog         = 256 << 20
	defaultSegmentSize = 16 << 20

	tickPeriod = 50 * time.Millisecond
	// heartbeatTicks is also how often a member repeats a request.
	heartbeatTicks = 2
	// electionTicks is the least silence after which a follower campaigns.
	electionTicks = 10
	secondTicks   = int(time.Second / tickPeriod)
	// keepAliveTicks keeps the connections between followers open, so that an election does not start with handshakes.
	keepAliveTicks = 10 * secondTicks
)

// ErrTrimmed reports an entry that this member no longer holds.
var ErrTrimmed = wal.ErrTrimmed

// An Entry is a record of the log. Data is empty for the log's own entries, and must not be changed.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// A Machine is what the log drives. It may call the Member from Commit and Lead.
type Machine interface {
	// Load runs on the loop: in Open, and after a copy has replaced the table.
	// Commit goes on from applied+1.
	Load(t table.Reader, applied uint64)
	// Founding returns the random number that tells a table's log from all others, or 0 if it has none yet.
	// Founds returns the one that an entry gives such a log, or 0.
	Founding(t table.Reader) uint64
	Founds(e Entry) uint64
	// Commit runs on the loop, in order, for every index, as soon as it is committed.
	Commit(e Entry)
	// Apply runs off the loop, in order, after Commit. Its writes are atomic with the
	// applied index. done, if not nil, runs on the loop, in order, once View sees them.
	Apply(e Entry, t table.Writer) (done func())
	// Lead runs on the loop. A member leads only after Commit of the first entry of its own term.
	Lead(leading bool)
}

// Config describes a member.
type Config struct {
	Self loop.Addr
	// Peers lists all members, Self too. Once the log has recorded a change of members, the log decides.
	Peers []loop.Addr
	// Gone lists members that the operator says are lost for good, so that a start need not wait for
	// them. It is the operator's word that this member's disk was not rolled back.
	Gone []loop.Addr
	FS   vfs.FS
	Dir  string
	Log  *slog.Logger
	// SegmentSize is the size of the log's files, or 0 for the default. Caches and pages are sized from it.
	SegmentSize int64
	// Slack is how large the log may grow for the sake of a member that is down or cannot write, or 0 for the default.
	Slack int64
	// CacheSize is the memory for blocks of the table and the filter of its keys. Blocks also get what its memtables leave free.
	CacheSize int64
	// MayCopyFiles reports whether every member can take a copy of the table as files. It runs on the loop. If it is nil, none can.
	MayCopyFiles func() bool
	// Reads lists keys that the machine's Apply will probably get for an entry. It runs beside Apply, on an earlier state of the table. It may be nil.
	Reads func(t table.Reader, e Entry) [][]byte
}

// A Member is one replica of the log and the table. Its methods are for use on
// the loop, unless they say otherwise.
type Member struct {
	env     loop.Env
	cfg     Config
	machine Machine
	lock    io.Closer
	id      uint64

	log    *entryLog
	tables *tables

	// node is nil until the survey has shown which terms are safe to take part in.
	node       *raft.RawNode
	term, vote uint64
	role       raft.StateType
	leader     uint64
	members    membership
	identity   identity
	seating    seating
	peers      map[uint64]*peer
	ticks      int
	// Until shunnedUntil it leads only as a last resort.
	shunnedUntil time.Duration
	// Until lenientUntil it takes no leader for crawling.
	lenientUntil time.Duration
	// pastCommits has the commit index at the start of each of the last seconds, oldest first.
	pastCommits [3]uint64

	incarnation      incarnation
	election         election
	writer           writer
	applier          applier
	confirms         confirms
	repair           repair
	scrub            scrub
	slowReads        slowReads
	change           *change
	learner          learner
	copying          *tableCopy
	snapshotSessions map[loop.Addr]*snapshotSession
	// Until pagesUntil, it serves new copies by pages.
	pagesUntil time.Duration
}

// Open opens or creates the member in cfg.Dir and calls the machine's Load.
func Open(env loop.Env, cfg Config, machine Machine) (*Member, error) {
	cfg.SegmentSize = cmp.Or(cfg.SegmentSize, defaultSegmentSize)
	cfg.Slack = cmp.Or(cfg.Slack, slackSegments*cfg.SegmentSize)
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if !slices.Contains(cfg.Peers, cfg.Self) {
		return nil, fmt.Errorf("this member's address %s is not among the members %v", cfg.Self, cfg.Peers)
	}
	m := &Member{env: env, cfg: cfg, machine: machine, id: idOf(cfg.Self), peers: map[uint64]*peer{}, snapshotSessions: map[loop.Addr]*snapshotSession{}}
	if err := m.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the catalog in %s: %w", cfg.Dir, err), m.Close())
	}
	m.beginIncarnation()
	env.Post(m.tick)
	loop.Every(env, tickPeriod, m.tick)
	if cfg.filterSize() > 0 {
		env.Post(m.tendFilter)
	}
	return m, nil
}

func (m *Member) open() (err error) {
	m.lock, err = lockDir(m.cfg.FS, m.cfg.Dir)
	if err != nil {
		return err
	}
	m.tables = newTables(m.cfg)
	if _, halfRestored, err := folderUse(m.tables); err != nil || halfRestored {
		return cmp.Or(err, errors.New("a restore into this folder was cut short: run `hushdex catalog restore` again"))
	}
	var saved hardState
	m.log, saved, err = openLog(m.cfg)
	if err != nil {
		return err
	}
	m.term, m.vote, m.writer.saved = saved.term, saved.vote, saved
	if err := m.tables.load(logExtent{m.log.base.index, m.log.last().index}, m.log.file.ReleaseReserve); err != nil {
		return err
	}
	m.seating = seating{listed: slices.Compact(slices.Sorted(slices.Values(m.cfg.Peers))), size: saved.size, seat: saved.seat}
	m.adopt(membership{addrs: m.seating.listed})
	m.load()
	m.adoptCommitted(m.log.base.index)
	if err := m.sizeDoubt(); err != nil && len(m.members.addrs) == 1 { // It has nobody to ask.
		return err
	}
	return m.identify(saved.identity)
}

func lockDir(fs vfs.FS, dir string) (io.Closer, error) {
	if err := wal.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "consensus.lock"))
	if err != nil {
		return nil, fmt.Errorf("is another process using %s? %w", dir, err)
	}
	return lock, nil
}

// Close releases the member's files, after the loop has stopped.
func (m *Member) Close() (err error) {
	if m.tables != nil {
		err = m.tables.close()
	}
	if m.log != nil {
		err = errors.Join(err, m.log.file.Close())
	}
	if m.lock != nil {
		err = errors.Join(err, m.lock.Close())
	}
	return err
}

func (m *Member) tick() {
	m.ticks++
	if m.ticks%heartbeatTicks == 1 && (m.incarnation.abstaining || m.leader == raft.None || len(m.confirms.waiting) > 0) || m.ticks%keepAliveTicks == 0 {
		m.askAll()
		m.askListed()
	}
	m.conclude()
	m.tickBulk()
	m.tickElection()
	m.tickPaces()
	m.tickRepair()
	m.tickCopy()
	if m.ticks%secondTicks == 0 {
		m.pastCommits = [3]uint64{m.pastCommits[1], m.pastCommits[2], m.log.commit}
		if m.probeAll(); m.role == raft.StateLeader {
			m.askAll()
		}
		m.yieldIfSlow()
		m.logMove()
		m.flushTable()
		m.trim()
		m.scrubSome()
		m.keepSessions()
		m.expireSnapshots()
	}
	m.finishEvent()
}

// finishEvent ends every event. It alone calls the machine's Commit and Lead, so
// that neither runs inside a call that the machine made.
func (m *Member) finishEvent() {
	m.pump()
	m.endLearning()
	m.noteJoined()
	m.deliver()
	m.advanceChange()
	m.advanceConfirms()
}

// Propose adds an entry if this member leads, and returns the index that it will
// have if that lasts. It also refuses while leadership is being handed over, and
// while 128 MiB wait for the disk or for Apply; the caller may try again.
func (m *Member) Propose(data []byte) (index uint64, ok bool) {
	backlog := m.log.bytesSince(min(m.log.durable, m.applier.applied.index))
	if !m.leading() || len(data) > MaxEntrySize || backlog > maxBacklog || m.node.Propose(data) != nil {
		return 0, false
	}
	m.pump()
	return m.log.last().index, true
}

// leading reports whether the leadership that the machine was told of still lasts.
func (m *Member) leading() bool {
	return m.role == raft.StateLeader && m.applier.leadTerm == m.term && m.tables.damage() == nil
}

// Leader returns the member believed to lead, or "".
func (m *Member) Leader() loop.Addr {
	if m.leader == m.id {
		return m.cfg.Self
	}
	if p := m.peers[m.leader]; p != nil {
		return p.addr
	}
	return ""
}

// Led reports whether a leader is known to have committed an entry of its own. Until then it serves nobody.
func (m *Member) Led() bool { return m.leader != raft.None && m.applier.deliveredTerm == m.term }

// First returns the oldest index that Read serves.
func (m *Member) First() uint64 { return m.log.base.index + 1 }

// Retain lets the log drop the entries before from. It never moves back.
func (m *Member) Retain(from uint64) { m.writer.retain = max(m.writer.retain, from) }

// BytesSince returns about how many bytes the log holds after index.
func (m *Member) BytesSince(index uint64) int64 { return m.log.bytesSince(index) }

// Read returns committed entries from from up to and including to: at least one,
// and no more once they pass maxBytes. Any goroutine may call it, and it may block.
func (m *Member) Read(from, to uint64, maxBytes int) ([]Entry, error) {
	held, err := m.log.committed(from, to, maxBytes)
	if err == nil {
		err = m.log.fill(held)
	}
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(held))
	for i, e := range held {
		entries[i] = e.entry()
	}
	return entries, nil
}

// View calls read with one consistent state of the table. After an error, what
// was read must be discarded. Any goroutine may call it, and it may block.
func (m *Member) View(read func(t table.Reader, applied uint64)) error {
	return m.tables.view(func(r *reader) { read(r, r.applied().index) })
}

// Filtered reports whether the table has its filter. Without it, each new row costs reads of the disk.
func (m *Member) Filtered() bool { return m.tables.current.Load().filters.inUse.Load() != nil }

// ApplyTime returns how long this process has spent applying entries.
func (m *Member) ApplyTime() time.Duration { return m.applier.busy }

// Status is a member's view of itself and of the others.
type Status struct {
	Self    loop.Addr   `json:"self"`
	Leader  loop.Addr   `json:"leader"`
	Members []loop.Addr `json:"members"`
	// Silent lists the members not heard from lately. A follower hears only from its leader, and lists none.
	Silent []loop.Addr `json:"silent,omitempty"`
	// Slow lists those that a leader has lately held back bulk data for.
	Slow []loop.Addr `json:"slow,omitempty"`
	// Abstaining is true from a start until the member knows that it has lost nothing.
	Abstaining bool   `json:"abstaining"`
	Term       uint64 `json:"term"`
	First      uint64 `json:"first"`
	Commit     uint64 `json:"commit"`
	Applied    uint64 `json:"applied"`
	LogBytes   int64  `json:"logBytes"`
	// Awaited lists the members whose silence keeps this one from ending its survey.
	// MayGoOnWithout is set if naming them in Config.Gone would end it, and the member has a log.
	Awaited        []loop.Addr `json:"awaited,omitempty"`
	MayGoOnWithout bool        `json:"mayGoOnWithout,omitempty"`
	// Trouble says what keeps the member from doing its part, or is empty.
	Trouble string `json:"trouble,omitempty"`
}

// Status describes the member.
func (m *Member) Status() Status {
	s := Status{
		Self: m.cfg.Self, Leader: m.Leader(), Members: slices.Clone(m.members.addrs),
		Abstaining: m.incarnation.abstaining, Term: m.term, First: m.First(), Commit: m.log.commit,
		Applied: m.applier.applied.index, LogBytes: m.log.file.Size(), Trouble: m.trouble(),
	}
	s.Awaited = m.awaited()
	s.MayGoOnWithout = len(s.Awaited) > 0 && !m.incarnation.blank && len(s.Members)-len(s.Awaited) >= m.members.quorum()
	if m.leader == raft.None || m.leader == m.id {
		for p := range m.others() {
			if !m.alive(p) {
				s.Silent = append(s.Silent, p.addr)
			} else if m.slows(p) {
				s.Slow = append(s.Slow, p.addr)
			}
		}
	}
	return s
}
