package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// testSegmentSize makes a few seconds of entries pass the cache, the slack and many pages.
const testSegmentSize = 512

// A cluster is members under a steady load, with a checker of all that they do.
type cluster struct {
	*testing.T
	w         *world.World
	processes []*world.Process
	// truth holds each entry as some member first committed it, and sums a checksum of each prefix.
	truth   []Entry
	sums    []uint64
	leaders map[uint64]loop.Addr
	// retained is how many entries the machines ask the log to keep.
	retained uint64
	idle     bool
	gone     []loop.Addr
	// Members that start while crowded is set have a crowdedFS, which full fills.
	crowded bool
	full    map[loop.Addr]bool
	// byFiles is as if the cluster version had risen. Members that start get a filter if cacheSize is set.
	byFiles   bool
	cacheSize int64

	confirmed, copies int
}

func newCluster(t *testing.T, w *world.World, size int) *cluster {
	c := &cluster{T: t, w: w, truth: []Entry{{}}, sums: []uint64{0}, leaders: map[uint64]loop.Addr{}, retained: 20}
	w.Drift = 0.05
	var addrs []loop.Addr
	for i := range size {
		addrs = append(addrs, loop.Addr(rune('a'+i)))
	}
	for _, addr := range addrs {
		c.add(addr, addrs)
	}
	return c
}

// runningCluster returns a calm cluster that has committed something.
func runningCluster(t *testing.T, size int) *cluster {
	w := world.New(1)
	t.Cleanup(w.Close)
	c := newCluster(t, w, size)
	c.awaitProgress(c.processes...)
	return c
}

func (c *cluster) add(addr loop.Addr, peers []loop.Addr) *world.Process {
	p := c.w.Add(addr, auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
		m := &machine{c: c}
		if c.crowded {
			fs = crowdedFS{fs, func() bool { return c.full[addr] }}
		}
		var err error
		m.Member, err = Open(env, Config{
			Self: addr, Peers: peers, Gone: c.gone, FS: fs, Dir: "catalog", Log: log, SegmentSize: testSegmentSize,
			CacheSize: c.cacheSize, MayCopyFiles: func() bool { return c.byFiles },
		}, m)
		loop.Every(env, 30*time.Millisecond, m.work)
		return m, err
	})
	c.processes = append(c.processes, p)
	p.Start()
	return p
}

func machineOf(p *world.Process) *machine {
	m, _ := p.Program().(*machine)
	return m
}

func (c *cluster) last() uint64 { return uint64(len(c.truth) - 1) }

// roles returns the leader of the latest term, if any, and the others.
func (c *cluster) roles() (leader *world.Process, followers []*world.Process) {
	for _, p := range c.processes {
		if m := machineOf(p); m != nil && m.leads && (leader == nil || m.term > machineOf(leader).term) {
			leader = p
		}
	}
	for _, p := range c.processes {
		if p != leader {
			followers = append(followers, p)
		}
	}
	return leader, followers
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	if c.w.RunUntil(time.Minute, done) {
		return
	}
	for _, p := range c.processes {
		if m := machineOf(p); m != nil {
			c.Logf("%+v", m.Status())
		} else {
			c.Logf("%s is down: %v", p.Addr, p.Err)
		}
	}
	c.Fatalf("at %v: waited a minute for %s", c.w.Now(), what)
}

// awaitProgress waits until the given members are sound and have applied new entries, and a Confirm has passed.
func (c *cluster) awaitProgress(members ...*world.Process) {
	c.Helper()
	target, confirmed := c.last()+10, c.confirmed
	c.await("progress", func() bool {
		for _, p := range members {
			if !sound(p) || machineOf(p).applier.applied.index < target {
				return false
			}
		}
		return c.confirmed > confirmed
	})
}

func sound(p *world.Process) bool {
	m := machineOf(p)
	return m != nil && !m.incarnation.abstaining && m.damage() == nil && m.applier.applied.index > 0
}

// A machine keeps, under a few keys, checksums of the log.
type machine struct {
	*Member
	c                *cluster
	loaded, leads    bool
	committed, shown uint64
}

const machineKeys = 32

func machineKey(index uint64) []byte { return []byte{table.CatalogSpace, byte(index % machineKeys)} }

var crcTable = crc64.MakeTable(crc64.ISO)

func extend(sum uint64, e Entry) uint64 { return crc64.Update(sum+e.Term, crcTable, e.Data) }

func sumAt(t table.Reader, index uint64) uint64 {
	value, _ := t.Get(machineKey(index))
	sum, _ := binary.Uvarint(value)
	return sum
}

func (m *machine) Load(_ table.Reader, applied uint64) {
	if m.loaded {
		m.c.copies++
	}
	m.loaded, m.committed, m.shown = true, applied, applied
}

var foundingKey = []byte{table.LedgerSpace}

func (m *machine) Founding(t table.Reader) uint64 {
	value, _ := t.Get(foundingKey)
	founding, _ := binary.Uvarint(value)
	return founding
}

// Founds takes a log's first proposal for its founding. Each says who made it, and when.
func (m *machine) Founds(e Entry) uint64 { return crc64.Checksum(e.Data, crcTable) }

func (m *machine) Commit(e Entry) {
	m.committed++
	if e.Index != m.committed || e.Index > m.c.last()+1 {
		m.c.Fatalf("%s committed %d in place of %d", m.cfg.Self, e.Index, m.committed)
	}
	if e.Index > m.c.last() {
		m.c.truth, m.c.sums = append(m.c.truth, e), append(m.c.sums, extend(m.c.sums[e.Index-1], e))
	}
	m.checkEntry(e)
	m.Retain(e.Index - min(e.Index, m.c.retained))
}

func (m *machine) checkEntry(e Entry) {
	if want := m.c.truth[e.Index]; e.Term != want.Term || !bytes.Equal(e.Data, want.Data) {
		m.c.Fatalf("at %v: %s has entry %d of term %d, unlike the one committed in term %d", m.c.w.Now(), m.cfg.Self, e.Index, e.Term, want.Term)
	}
}

func (m *machine) Apply(e Entry, t table.Writer) func() {
	if m.Founding(t) == 0 {
		t.Set(foundingKey, binary.AppendUvarint(nil, m.Founds(e)))
	}
	// The padding makes a copy of the table take many pages.
	t.Set(machineKey(e.Index), append(binary.AppendUvarint(nil, extend(sumAt(t, e.Index-1), e)), make([]byte, testSegmentSize/4)...))
	return func() {
		m.shown++
		if e.Index != m.shown || e.Index > m.committed {
			m.c.Fatalf("%s applied %d in place of %d", m.cfg.Self, e.Index, m.shown)
		}
	}
}

func (m *machine) Lead(leading bool) {
	if leading == m.leads {
		m.c.Fatalf("%s was told Lead(%v) twice", m.cfg.Self, leading)
	}
	m.leads = leading
	if leading {
		if other, taken := m.c.leaders[m.term]; taken {
			m.c.Fatalf("%s and %s both led term %d", other, m.cfg.Self, m.term)
		}
		m.c.leaders[m.term] = m.cfg.Self
	}
}

func (m *machine) work() {
	c := m.c
	if m.leads && !c.idle {
		m.Propose(fmt.Appendf(make([]byte, c.w.Rand.IntN(200)), "%s %v", m.cfg.Self, c.w.Now()))
	}
	before := c.last()
	confirm := m.Confirm
	if before%3 != 0 {
		confirm = m.ConfirmCheaply
	}
	confirm(func(ok bool) {
		if ok && (m.committed < before || c.truth[before].Term > m.term) {
			c.Fatalf("at %v: %s was confirmed at %d after %d was committed", c.w.Now(), m.cfg.Self, m.committed, before)
		}
		if ok {
			c.confirmed++
		}
	})
	if c.w.Chance(0.1) {
		m.checkLog()
		m.checkTable()
	}
}

func (m *machine) checkLog() {
	from := m.committed - min(m.committed, m.c.w.Rand.Uint64N(m.c.retained+1))
	entries, err := m.Read(max(from, 1), m.committed, 1000)
	if m.leads && errors.Is(err, ErrTrimmed) && len(m.members.addrs) > 1 {
		m.c.Fatalf("the leader %s at %d has lost the retained entry %d", m.cfg.Self, m.committed, from)
	}
	for _, e := range entries {
		m.checkEntry(e)
	}
}

func (m *machine) checkTable() {
	var wrong uint64
	err := m.View(func(t table.Reader, applied uint64) {
		for index := applied; index > 0 && index+machineKeys > applied; index-- {
			if sumAt(t, index) != m.c.sums[index] || applied < m.shown {
				wrong = index
			}
		}
	})
	if err == nil && wrong != 0 {
		m.c.Fatalf("%s has a wrong table at %d", m.cfg.Self, wrong)
	}
}
