package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/raftlog/filespb"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// This file is the source's side of a copy by files. filecopy.go has the other.

const (
	// checkpointPrefix starts the names of checkpoints' folders, which are in the table's.
	checkpointPrefix = "checkpoint-"
	// copyThreads is how many chunks are read at once, and how many files are checked at once.
	copyThreads = 4
	// pagesFor is how long a member serves pages after it could not make a checkpoint.
	pagesFor = time.Minute
	// checkpointRoom is the free space that a checkpoint needs. It has a copy of the manifest, which Pebble lets grow to half of that.
	checkpointRoom = 256 << 20
)

// A checkpoint is one state of the table, as a folder of links to its files. Only reads and measuring change once it is made.
type checkpoint struct {
	id    uint64
	table *tableDB
	dir   string
	files []checkpointFile
	// chunks and size are those of all files.
	chunks          uint64
	size, chunkSize int64
	// reads counts the chunks that are being read, and measuring is set while replacedBytes runs. Only the loop uses them.
	reads     int
	measuring bool
}

type checkpointFile struct {
	name       string
	size       int64
	firstChunk uint64
}

func (f checkpointFile) isData() bool { return strings.HasSuffix(f.name, dataSuffix) }

// servesFiles decides how a new copy goes.
func (m *Member) servesFiles() bool {
	return m.cfg.MayCopyFiles != nil && m.cfg.MayCopyFiles() && m.env.Now() >= m.pagesUntil
}

// serveFirstChunk answers a request for the first page.
func (m *Member) serveFirstChunk(p *peer, copyID uint64) {
	switch l := m.snapshotSessions[p.addr]; {
	case l == nil || l.copyID != copyID && !l.reading:
		m.beginCheckpoint(p, copyID)
	case l.copyID != copyID:
	case !l.reading:
		m.serveChunks(p, &filespb.Request{Checkpoint: l.checkpoint.id, Chunks: []uint64{0}})
	case m.env.Now()-l.began < maxCopyTimeout: // A large table's links can take longer than the other member waits at first.
		m.env.Send(p.addr, loop.Control, appendProto(m.head(p, chunkKind), &filespb.Chunk{CopyId: copyID}))
	}
}

func (m *Member) beginCheckpoint(p *peer, copyID uint64) {
	m.endSession(p.addr)
	c := &checkpoint{id: m.env.Rand().Uint64() | 1, chunkSize: min(m.cfg.SegmentSize, maxChunkSize)}
	l := &snapshotSession{copyID: copyID, index: m.applier.applied.index, began: m.env.Now(), reading: true, checkpoint: c}
	m.snapshotSessions[p.addr] = l
	var err error
	m.env.Work(snapshotQueue, func() { err = m.tables.makeCheckpoint(c) }, func() {
		if l.reading, l.used = false, m.env.Now(); err == nil {
			m.serveFirstChunk(p, copyID)
			return
		}
		m.cfg.Log.Warn("cannot make a checkpoint of the table, so another member copies it row by row, which is slower", "error", err)
		m.pagesUntil = m.env.Now() + pagesFor
		m.endSession(p.addr)
	})
}

func (t *tables) makeCheckpoint(c *checkpoint) (err error) {
	// On a full disk Pebble would wait for space, and delete no file meanwhile.
	if usage, err := t.cfg.FS.GetDiskUsage(t.cfg.Dir); err == nil && usage.AvailBytes < checkpointRoom {
		return fmt.Errorf("the disk has only %d MiB free", usage.AvailBytes>>20)
	}
	damage := t.use(func(g *tableDB) error {
		c.table, c.dir = g, t.cfg.FS.PathJoin(t.path(g.number), fmt.Sprintf("%s%x", checkpointPrefix, c.id))
		// Where links fail, Pebble would copy the whole table.
		if err = t.cfg.FS.Link(t.cfg.FS.PathJoin(t.path(g.number), completeFile), c.dir); err == nil {
			err = t.cfg.FS.Remove(c.dir)
		}
		if err != nil {
			return nil //nolint:nilerr // It is no damage.
		}
		durable, damage := t.flushDB(g) // A checkpoint has nothing of the memtables.
		if err = errors.New("the disk takes no writes"); durable {
			err = g.db.Checkpoint(c.dir)
		}
		return damage
	})
	if damage != nil || err != nil {
		return errors.Join(damage, err)
	}
	names, err := t.cfg.FS.List(c.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }) // Pebble makes empty ones even with its log off.
	slices.Sort(names)
	for _, name := range names {
		info, err := t.cfg.FS.Stat(t.cfg.FS.PathJoin(c.dir, name))
		if err != nil {
			return err
		}
		c.files = append(c.files, checkpointFile{name, info.Size(), c.chunks})
		c.chunks, c.size = c.chunks+uint64(max((info.Size()+c.chunkSize-1)/c.chunkSize, 1)), c.size+info.Size()
	}
	return err
}

// spareFullDisk ends a copy whose checkpoint takes space that this member needs. The copy starts again by pages, which keep only replaced rows.
func (m *Member) spareFullDisk(client loop.Addr, l *snapshotSession) {
	c := l.checkpoint
	if c == nil || c.measuring || m.writer.err == nil && !m.tables.disk.full() {
		return
	}
	var kept int64
	c.measuring = true
	m.env.Work(snapshotQueue, func() { kept = m.tables.replacedBytes(c) }, func() {
		if c.measuring = false; kept >= m.cfg.SegmentSize && m.snapshotSessions[client] == l {
			m.cfg.Log.Warn("the disk takes no writes, so a checkpoint of the table is removed, and the other member copies it row by row", "member", client, "freed_mib", kept>>20)
			m.pagesUntil = m.env.Now() + maxCopyTimeout + pagesFor // The other member may wait that long before it starts again.
			m.endSession(client)
		}
	})
}

// replacedBytes returns the size of the data files that a checkpoint has, and its table no longer.
func (t *tables) replacedBytes(c *checkpoint) (size int64) {
	live := map[string]bool{}
	for _, path := range t.dataFiles(c.table) {
		live[t.cfg.FS.PathBase(path)] = true
	}
	for _, file := range c.files {
		if file.isData() && !live[file.name] {
			size += file.size
		}
	}
	return size
}

func (t *tables) removeCheckpoint(c *checkpoint) {
	if c.dir == "" {
		return
	}
	if err := t.cfg.FS.RemoveAll(c.dir); err != nil {
		t.cfg.Log.Warn("cannot remove a checkpoint of the table, which takes space until the next start", "error", err)
	}
}

// removeCheckpoints removes those that an earlier process has left.
func (t *tables) removeCheckpoints(number uint64) {
	names, _ := t.cfg.FS.List(t.path(number)) // Opening the table reports that.
	for _, name := range names {
		if strings.HasPrefix(name, checkpointPrefix) {
			t.removeCheckpoint(&checkpoint{dir: t.cfg.FS.PathJoin(t.path(number), name)})
		}
	}
}

func (m *Member) serveChunks(p *peer, r *filespb.Request) {
	l := m.snapshotSessions[p.addr]
	if l == nil || l.reading || l.checkpoint == nil || l.checkpoint.id != r.GetCheckpoint() || m.tables.damage() != nil {
		return
	}
	c := l.checkpoint
	if slices.ContainsFunc(c.files, func(f checkpointFile) bool { return f.isData() && f.name == r.GetDamaged() }) {
		m.env.Work(snapshotQueue, func() {
			_, err := m.tables.verifyData(c.table, m.cfg.FS.PathJoin(c.dir, r.GetDamaged()))
			c.blame(err)
		}, nil)
	}
	l.used = m.env.Now()
	for _, number := range r.GetChunks() {
		if number >= c.chunks || c.reads >= copyWindow {
			continue
		}
		l.pastFirstPage = l.pastFirstPage || number > 0
		if number == c.chunks-1 {
			l.began = l.used
		}
		file := c.files[sort.Search(len(c.files), func(i int) bool { return c.files[i].firstChunk > number })-1]
		offset := int64(number-file.firstChunk) * c.chunkSize
		size := min(c.chunkSize, file.size-offset)
		head := appendProto(m.head(p, chunkKind), &filespb.Chunk{
			CopyId: l.copyID, Checkpoint: c.id, Index: l.index, Chunks: c.chunks, Size: c.size, Number: number, File: file.name, EndsFile: offset+size == file.size,
		})
		c.reads++
		m.env.Work(loop.Queue(fmt.Sprint("consensus-chunks-", number%copyThreads)), func() {
			message := append(head, make([]byte, size)...)
			if err := readPart(m.cfg, m.cfg.FS.PathJoin(c.dir, file.name), message[len(head):], offset); err != nil {
				c.blame(err)
				return
			}
			m.env.Send(p.addr, loop.Bulk, message)
		}, func() { c.reads-- })
	}
}

// readPart reads past the page cache, which a copy would otherwise empty of all that the leader needs.
func readPart(cfg Config, path string, part []byte, offset int64) error {
	if len(part) == 0 {
		return nil
	}
	file, err := diskio.Open(cfg.FS, path)
	if err != nil {
		return err
	}
	return errors.Join(file.ReadFull(part, offset), file.Close())
}

// blame marks the table as damaged if the error of a read shows that. A file is missing once the checkpoint has been removed.
func (c *checkpoint) blame(err error) {
	if blamesFiles(err) && !errors.Is(err, fs.ErrNotExist) {
		_ = c.table.check(err)
	}
}
