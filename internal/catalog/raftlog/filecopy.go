package raftlog

import (
	"fmt"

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
	// early has those that came before their turn.
	early map[uint64]chunk
	// checking counts the files that are written, and not yet known to be sound and durable, and checks all that were written.
	checking, checks int
	folder           *incomingFolder
}

// busy reports whether the copy waits for this member's own disk.
func (f *fileCopy) busy() bool { return f != nil && (f.written < f.queued || f.checking > 0) }

func (m *Member) receiveChunk(k chunk) {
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
	if k.GetCheckpoint() != f.checkpoint || k.GetNumber() < f.queued || k.GetNumber() >= min(f.written+copyWindow, f.chunks) {
		return
	}
	f.early[k.GetNumber()], c.asked = k, m.env.Now()
	for ; f.early[f.queued].Chunk != nil; f.queued++ {
		m.writeChunk(c, f.early[f.queued])
		delete(f.early, f.queued)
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
		r := &filespb.Request{}
		for f.asked = max(f.asked, f.queued); f.asked < min(f.written+copyWindow, f.chunks) && f.checking < 2*copyThreads; f.asked++ {
			if f.early[f.asked].Chunk == nil {
				r.Chunks = append(r.Chunks, f.asked)
			}
		}
		if len(r.Chunks) > 0 {
			m.sendRequest(c, r)
		}
	}
}

// repeatRequest runs when nothing has come for a while. It asks for only one chunk, since the others may
// still be on a slow link. While this member is busy it asks for none, and only keeps the source's session.
func (m *Member) repeatRequest(c *tableCopy) {
	r := &filespb.Request{}
	if f := c.files; !c.writing && !f.busy() && f.queued < f.chunks {
		r.Chunks, f.asked = []uint64{f.queued}, f.queued+1
	}
	m.sendRequest(c, r)
}

func (m *Member) sendRequest(c *tableCopy, r *filespb.Request) {
	r.Checkpoint, c.asked = c.files.checkpoint, m.env.Now()
	m.env.Send(c.source.addr, loop.Control, appendProto(m.head(c.source, requestKind), r))
}
