package raftlog

import (
	"bytes"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// maxPageSize and pagePause keep a copy under 100 MB/s.
	maxPageSize = 1_000_000
	pagePause   = 10 * time.Millisecond
	fetchRetry  = time.Second
	// copyTimeout is how long either end of a copy waits for the other at first, and maxCopyTimeout at most.
	copyTimeout, maxCopyTimeout = 8 * time.Second, 10 * time.Minute
)

// copyExpired reports whether a copy that last advanced at some time should be given up. It waits a tenth
// of what starting again would cost, so that a short stall does not lose the hours that a large table takes.
func copyExpired(began, moved, now time.Duration) bool {
	return now-moved > min(max((moved-began)/10, copyTimeout), maxCopyTimeout)
}

// A fetch asks for the page of a copy that starts at the key first.
type fetch struct {
	copyID  uint64
	atLeast uint64 // the table must have applied this index
	first   []byte
}

func (f fetch) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(dst, f.copyID), f.atLeast), f.first)
}

func readFetch(r *codec.Reader) fetch { return fetch{r.Uint64(), r.Uint64(), r.Bytes()} }

// A page answers a fetch, whose atLeast it raises to the state that is being copied. next is nil in the last one.
type page struct {
	fetch
	next, pairs []byte
}

func (p page) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(p.fetch.append(dst), p.next), p.pairs)
}

func readPage(r *codec.Reader) page { return page{readFetch(r), r.Bytes(), r.Bytes()} }

// A tableCopy is this member's fetching of another's table, by pages or by files, as the source decides.
type tableCopy struct {
	source *peer
	want   fetch
	index  uint64 // that the copy has applied, once a page has told
	// asked is when the source was last sent anything, and moved when the copy last advanced.
	began, asked, moved time.Duration
	// wait began with the last request for data, which was a repeat so many times in a row, since firstAsked.
	firstAsked time.Duration
	wait       loop.Wait
	repeats    int
	writing    bool
	installing bool
	outdated   bool
	// files is nil unless the source has sent a chunk.
	files *fileCopy
	// failure is why it cannot be stored, and is about to be given up.
	failure error
}

func (m *Member) installing() bool { return m.copying != nil && m.copying.installing }

// admitSnapshot lets the leader restart this member's log only once the table
// has durably passed that point. Until then the old log and table stay whole.
func (m *Member) admitSnapshot(p *peer, msg *pb.Message) bool {
	metadata := msg.GetSnapshot().GetMetadata()
	if metadata == nil || msg.GetTerm() < m.term {
		return false
	}
	metadata.ConfState = m.members.confState()
	if m.learning() {
		metadata.ConfState.Learners = []uint64{m.id}
	}
	start := entryID{metadata.GetTerm(), metadata.GetIndex()}
	if term, _ := m.log.term(start.index); term == start.term || start.index <= max(m.log.commit, m.applier.flushed) {
		return true
	}
	if c := m.copying; c != nil && c.index != 0 && c.index < start.index {
		c.outdated = true // Only its source holds the log for it, and another member now leads.
	}
	if start.index > m.applier.delivered {
		m.startCopy(p, start.index)
	}
	return false
}

func (m *Member) startCopy(source *peer, atLeast uint64) {
	if m.copying != nil {
		return
	}
	m.cfg.Log.Info("copying the table", "from", source.addr)
	want := fetch{copyID: m.env.Rand().Uint64(), atLeast: max(atLeast, m.applier.delivered, m.log.base.index)}
	m.copying = &tableCopy{source: source, want: want, began: m.env.Now(), moved: m.env.Now()}
	m.sendFetch(m.copying)
}

func (m *Member) sendFetch(c *tableCopy) {
	c.asked = m.env.Now()
	c.beginWait(c.asked)
	m.env.Send(c.source.addr, loop.Control, c.want.append(m.head(c.source, fetchKind)))
}

func (c *tableCopy) beginWait(now time.Duration) {
	if c.wait.Began = now; c.repeats == 0 {
		c.firstAsked = now
	}
}

// awaits reports whether what a copy has asked for may be on its way. Bytes that arrive ahead of it count as progress.
func (m *Member) awaits(c *tableCopy) bool {
	lane := c.source.bulk
	// Whatever the source sends on that lane, such as a probe, is behind its replies to all that it had heard.
	answered := m.incarnation.born + lane.echo
	if m.env.Progress(lane.from, loop.Bulk).Moving && answered-c.firstAsked < copyTimeout {
		c.moved = m.env.Now()
	}
	c.wait.With, c.wait.Lane = lane.from, loop.Bulk
	return c.wait.Silence(m.env, answered) <= fetchRetry<<min(c.repeats, 1)
}

func (m *Member) tickCopy() {
	c := m.copying
	if c == nil {
		return
	}
	switch awaited, now := m.awaits(c), m.env.Now(); {
	case !c.writing && !c.files.busy() && (copyExpired(c.began, c.moved, now) || m.leader == m.id):
		m.abandonCopy()
	case now-c.asked <= fetchRetry:
	case now-c.moved > maxCopyTimeout: // This disk hangs or is full. While it asks, the source keeps its checkpoint and all later log.
	case c.files != nil:
		m.repeatRequest(c, awaited)
	case !c.writing && !awaited:
		c.repeats++
		m.sendFetch(c)
	}
}

// abandonCopy gives up. Whatever called for the copy will start another.
func (m *Member) abandonCopy() {
	m.copying = nil
	m.env.Work(applyQueue, func() {
		if err := m.tables.abandon(); err != nil {
			m.cfg.Log.Warn("cannot remove an unfinished copy of the table", "error", err)
		}
	}, nil)
}

func (m *Member) copyIsUseless() bool {
	caughtUp := !m.needsTable() && m.applier.delivered > m.copying.want.atLeast
	return caughtUp || m.copying.outdated
}

func (m *Member) receivePage(p page) {
	c := m.copying
	if c == nil || c.writing || c.files != nil || p.copyID != c.want.copyID || !bytes.Equal(p.first, c.want.first) {
		return
	}
	if m.copyIsUseless() || p.first != nil && p.atLeast != c.index { // The source may have fixed another state since the first page.
		m.abandonCopy()
		return
	}
	var err error
	c.writing, c.installing, c.index, c.repeats = true, p.next == nil, p.atLeast, 0
	m.env.Work(applyQueue, func() { err = m.tables.takePage(p) }, func() {
		if err != nil || c.installing {
			m.endCopy(c, err)
			return
		}
		m.env.After(pagePause, func() {
			c.writing, c.moved, c.want.first = false, m.env.Now(), p.next
			m.sendFetch(c)
		})
	})
}

// endCopy follows the installing of a copy, or a failure to store it.
func (m *Member) endCopy(c *tableCopy, err error) {
	if c.failure = err; err != nil {
		m.cfg.Log.Error("cannot store a copy of the table", "error", err)
		pause := fetchRetry
		if c.files != nil { // Each attempt costs the source a checkpoint.
			pause = copyTimeout
		}
		m.env.After(pause, m.abandonCopy)
		return
	}
	m.copying = nil
	m.load()
	m.cfg.Log.Info("copied the table", "index", m.applier.applied.index, "took", (m.env.Now() - c.began).Round(time.Millisecond))
	m.finishEvent()
}

func (t *tables) takePage(p page) error {
	if p.first == nil {
		if err := t.begin(); err != nil {
			return err
		}
	}
	if err := t.incoming.update(func(w *tableWriter) { w.setPage(p.pairs) }); err != nil || p.next != nil {
		return err
	}
	return t.install()
}
