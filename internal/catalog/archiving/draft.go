package archiving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// pieceSize is what a piece of several slots is meant to have. A refill reads four pieces at once, and holds each in memory.
	pieceSize = 16 << 20
	// A task is sent again every repeatPeriod, and goes to another node after taskTimeout without a reply.
	repeatPeriod = time.Second
	taskTimeout  = 5 * time.Second
	// A task that has stored no part for stallAfter is given to another node as well. The first piece to be written counts.
	stallAfter = 15 * time.Second
	// restPeriod is how long a node whose task has failed gets no other.
	restPeriod = 2 * time.Second
	// acceptQueues is how many pieces the leader accepts at once.
	acceptQueues = 8
)

// A draft hands out the pieces of one copy of the index: the records, and then the entries. Each node writes one at a time.
type draft struct {
	*indexCopier
	folder archive.Folder
	// needsAfter is the position after which the copy's log begins. Pages must be read at atLeast, or later.
	needsAfter uint64
	atLeast    index.Position

	// pieces are those that count. The archive may list others too, whose notes seemed to fail.
	pieces     []*archive.Piece
	hasRecords bool
	slots      index.Spans
	tasks      []*task
	restUntil  map[string]time.Duration
	// failure is a node's last, unless the copy has grown since. progressAt is when it last did.
	failure    error
	progressAt time.Duration
}

type task struct {
	piece *archive.Piece
	node  *session.Session
	// parts is how many the node has stored.
	parts uint64
	// written is set once the node is done, and the leader is accepting the piece.
	written bool
	// stalled is set once other nodes may write the same. Its node gets no other task meanwhile.
	stalled                     bool
	sentAt, heardAt, progressAt time.Duration
}

// stall returns an error if the task is getting nowhere.
func (t *task) stall(now time.Duration) error {
	if t.written || now-t.progressAt < stallAfter {
		return nil
	}
	return fmt.Errorf("node %q has stored nothing for %v, so its --archive may hang", t.node.Node.Name, (now - t.progressAt).Round(time.Second))
}

// overlap reports whether a copy can have only one of two pieces.
func overlap(a, b *archive.Piece) bool {
	return a.Kind == b.Kind && a.FirstSlot <= b.LastSlot && b.FirstSlot <= a.LastSlot
}

func newDraft(c *indexCopier, folder archive.Folder, needsAfter uint64) *draft {
	return &draft{indexCopier: c, folder: folder, needsAfter: needsAfter, atLeast: c.log.Head, restUntil: map[string]time.Duration{}, progressAt: c.log.Now()}
}

func (d *draft) complete() bool  { return d.slots.Covers(index.Everything) }
func (d *draft) untouched() bool { return !d.hasRecords && len(d.tasks) == 0 }

// add takes an accepted piece.
func (d *draft) add(piece *archive.Piece) {
	d.pieces, d.failure, d.progressAt = append(d.pieces, piece), nil, d.log.Now()
	if piece.Kind == archivepb.Piece_KIND_RECORDS {
		d.hasRecords, d.atLeast = true, index.Position(piece.NeedsThrough)
	} else {
		d.slots = d.slots.With(archive.SlotsOf(piece))
	}
}

func (d *draft) tick() {
	for _, t := range slices.Clone(d.tasks) {
		switch now := d.log.Now(); {
		case t.written:
		case now-t.heardAt >= taskTimeout || !d.nodes.Up(t.node):
			d.end(t, errors.New("it does not answer"))
		case !t.stalled && t.stall(now) != nil:
			t.stalled = true
			d.log.Log.Warn("giving a piece of the index's copy to another node", "error", t.stall(now))
		case now-t.sentAt >= repeatPeriod:
			d.send(t)
		}
	}
	d.assign()
}

// assign gives a task to each idle node that has something which the copy lacks.
func (d *draft) assign() {
	published := d.log.PublishedMap()
	if published == nil || d.log.Published < d.atLeast {
		return
	}
	busy := map[*session.Session]bool{}
	var begun []index.Span
	for _, t := range d.tasks {
		if busy[t.node] = busy[t.node] || !t.written; t.written || !t.stalled {
			begun = append(begun, archive.SlotsOf(t.piece))
		}
	}
	claimed := d.slots.With(begun...)
	for _, shard := range published.Shards {
		free := index.Spans{shard.Span}.Without(claimed)
		for _, node := range published.Group(shard.Owner).Nodes {
			s := d.nodes.Latest(node.Name)
			switch {
			case !d.hasRecords && len(begun) > 0:
				return
			case len(free) == 0 || busy[s] || !d.nodes.Up(s) || d.log.Now() < d.restUntil[node.Name]:
			case !d.nodes.Complete(s, published) || s.Durable.Position < d.atLeast:
			case !d.hasRecords:
				d.start(s, &archive.Piece{Kind: archivepb.Piece_KIND_RECORDS})
			default:
				owned, _ := published.Duties(shard.Owner)
				span := free[0]
				span.Last = span.First + index.Slot(min(max(pieceSize*uint64(owned.Len())/(s.DiskBytes+1), 1), uint64(span.Len()))-1)
				d.start(s, &archive.Piece{Kind: archivepb.Piece_KIND_ENTRIES, FirstSlot: uint32(span.First), LastSlot: uint32(span.Last)})
				free, busy[s] = free.Without(index.Spans{span}), true
			}
		}
	}
}

func (d *draft) start(node *session.Session, piece *archive.Piece) {
	piece.Attempt = d.log.Random()
	t := &task{piece: piece, node: node, heardAt: d.log.Now(), progressAt: d.log.Now()}
	d.tasks = append(d.tasks, t)
	d.send(t)
}

func (d *draft) send(t *task) {
	t.sentAt = d.log.Now()
	m := &archivepb.Task{Access: d.archive.NodeAccess(), Folder: string(d.folder), Piece: t.piece, AtLeast: uint64(d.atLeast)}
	replication.Send(d.network, t.node.From, loop.Control, archive.Wrap(d.log.Cluster, &archivepb.Message{Body: &archivepb.Message_Task{Task: m}}))
}

func (d *draft) onReport(m *archivepb.TaskReport) {
	i := slices.IndexFunc(d.tasks, func(t *task) bool { return t.piece.Attempt == m.Attempt && !t.written })
	if i < 0 {
		return
	}
	t := d.tasks[i]
	switch t.heardAt = d.log.Now(); {
	case m.Failure != "":
		d.end(t, errors.New(m.Failure))
	case m.Piece == nil:
		if m.Parts > t.parts { // A large piece may take minutes.
			d.failure, d.progressAt, t.progressAt = nil, t.heardAt, t.heardAt
		}
		t.parts = m.Parts
	case slices.ContainsFunc(d.pieces, func(p *archive.Piece) bool { return overlap(p, t.piece) }),
		slices.ContainsFunc(d.tasks, func(other *task) bool { return other.written && overlap(other.piece, t.piece) }):
		d.end(t, nil)
	case d.contradicts(m.Piece) || m.Piece.FirstRead < uint64(d.atLeast):
		d.end(t, errors.New("its data is not of the catalog's log"))
	default:
		piece := m.Piece
		piece.Kind, piece.FirstSlot, piece.LastSlot, piece.Attempt, piece.NeedsAfter = t.piece.Kind, t.piece.FirstSlot, t.piece.LastSlot, t.piece.Attempt, d.needsAfter
		t.written = true
		queue := loop.Queue(fmt.Sprint(indexQueue, piece.Attempt%acceptQueues))
		d.archiver.Work(queue, func(ctx context.Context, a archive.Archive) error { return a.Accept(ctx, d.folder, piece) }, func(err error) {
			if d.end(t, err); err == nil {
				d.add(piece)
			}
		})
	}
}

// end drops a task, so that whatever it has not achieved is handed out again.
func (d *draft) end(t *task, failure error) {
	d.tasks = slices.DeleteFunc(d.tasks, func(other *task) bool { return other == t })
	if failure != nil {
		d.failure, d.restUntil[t.node.Node.Name] = fmt.Errorf("node %q: %w", t.node.Node.Name, failure), d.log.Now()+restPeriod
	}
}
