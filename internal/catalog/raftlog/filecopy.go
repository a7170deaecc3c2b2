package raftlog

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/raftlog/filespb"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	maxChunkSize = 1 << 20
	// copyWindow bounds the chunks that were asked for and are not yet written. It allows 300 MB/s over a round trip of 100 ms.
	copyWindow = 32
)

// A chunk is a part of a file.
type chunk struct {
	*filespb.Chunk
	data []byte
}

// A fileCopy is the part of a tableCopy that fetches a checkpoint's files.
type fileCopy struct {
	checkpoint, chunks uint64
	// The chunks before these numbers have been written, have been queued for that, and have been asked for.
	written, queued, asked uint64
	// The chunks before doubted were awaited at the first silence, when this member's age was doubtedAt. It is 0 without one.
	doubted   uint64
	doubtedAt time.Duration
	// early has those that came before their turn.
	early map[uint64]chunk
	// checking counts the files that are written, and not yet known to be sound and durable, and checks all that were written.
	checking, checks int
	folder           *incomingFolder
}

// busy reports whether the copy waits for this member's own disk.
func (f *fileCopy) busy() bool { return f != nil && (f.written < f.queued || f.checking > 0) }

// receiveChunk takes a chunk that the source sent once it had read all that this member had sent until the age echo.
func (m *Member) receiveChunk(k chunk, echo time.Duration) {
	c := m.copying
	if c == nil || c.writing || k.GetCopyId() != c.want.copyID || c.files == nil && c.want.first != nil {
		return
	}
	if m.copyIsUseless() {
		m.abandonCopy()
		return
	}
	if c.files == nil && k.GetCheckpoint() == 0 {
		c.moved = m.env.Now()
		return
	}
	if c.files == nil {
		c.index = k.GetIndex()
		c.files = &fileCopy{checkpoint: k.GetCheckpoint(), chunks: k.GetChunks(), asked: 1, early: map[uint64]chunk{}, folder: &incomingFolder{size: k.GetSize()}}
	}
	f := c.files
	if k.GetCheckpoint() != f.checkpoint {
		return
	}
	if k.GetNumber() >= f.queued && k.GetNumber() < min(f.written+copyWindow, f.chunks) {
		f.early[k.GetNumber()], c.repeats = k, 0
	}
	for ; f.early[f.queued].Chunk != nil; f.queued++ {
		m.writeChunk(c, f.early[f.queued])
		delete(f.early, f.queued)
	}
	if f.doubted != 0 && echo >= f.doubtedAt { // It was sent after all the doubted ones, so those that have not come are lost.
		m.askFor(c, f.queued, f.doubted)
		f.doubted = 0
	}
}

// askFor asks for the chunks from first to before end that have not come.
func (m *Member) askFor(c *tableCopy, first, end uint64) {
	r := &filespb.Request{}
	for number := first; number < end; number++ {
		if c.files.early[number].Chunk == nil {
			r.Chunks = append(r.Chunks, number)
		}
	}
	if len(r.Chunks) > 0 {
		c.beginWait(m.env.Now())
		m.sendRequest(c, r)
	}
}

func (m *Member) writeChunk(c *tableCopy, k chunk) {
	f := c.files
	var check func() error
	var err error
	m.env.Work(applyQueue, func() { check, err = m.tables.takeChunk(f.folder, k) }, func() {
		if f.written++; check == nil {
			m.advanceFiles(c, err)
			return
		}
		f.checking++
		m.advanceFiles(c, nil)
		m.env.Work(loop.Queue(fmt.Sprint("consensus-check-", f.checks%copyThreads)), func() { err = check() }, func() {
			if f.checking--; showsDamage(err) && m.copying == c {
				m.sendRequest(c, &filespb.Request{Damaged: k.GetFile()})
			}
			m.advanceFiles(c, err)
		})
		f.checks++
	})
}

// advanceFiles follows each piece of work on the disk.
func (m *Member) advanceFiles(c *tableCopy, err error) {
	f := c.files
	switch {
	case m.copying != c || c.writing:
	case err != nil:
		c.writing = true
		m.endCopy(c, err)
	case m.copyIsUseless(): // The log may have overtaken it while its last files were checked.
		m.abandonCopy()
	case f.written == f.chunks && f.checking == 0:
		c.writing, c.installing = true, true
		m.env.Work(applyQueue, func() { err = m.tables.installFolder(f.folder, c.index) }, func() { m.endCopy(c, err) })
	default:
		c.moved = m.env.Now()
		if first := max(f.asked, f.queued); f.checking < 2*copyThreads {
			f.asked = max(first, min(f.written+copyWindow, f.chunks))
			m.askFor(c, first, f.asked)
		}
	}
}

// repeatRequest runs when the source has been sent nothing for a while. After a silence it asks for only one chunk, since the
// others may have merely stalled. While chunks are awaited, or this member is busy, it only keeps the source's session.
func (m *Member) repeatRequest(c *tableCopy, awaited bool) {
	f := c.files
	if awaited || c.writing || f.busy() || f.queued == f.chunks {
		m.sendRequest(c, &filespb.Request{})
		return
	}
	c.repeats++
	if m.askFor(c, f.queued, f.queued+1); f.doubted == 0 {
		f.doubted, f.doubtedAt = f.asked, m.incarnation.stamp
	}
}

func (m *Member) sendRequest(c *tableCopy, r *filespb.Request) {
	r.Checkpoint, c.asked = c.files.checkpoint, m.env.Now()
	m.env.Send(c.source.addr, loop.Control, appendProto(m.head(c.source, requestKind), r))
}
