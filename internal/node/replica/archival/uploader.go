package archival

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/pace"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	uploadQueue loop.Queue = "pages for the archive"
	// A task ends once the leader has not repeated it for taskTimeout.
	taskTimeout = 10 * time.Second
	// It also ends once the store has declined a page maxDeclines times, declinePause apart.
	maxDeclines  = 30
	declinePause = 100 * time.Millisecond
)

var errCannotRead = errors.New("its store is behind, damaged, or lacks the slots")

// A Store is a repair.Server. It calls reply once, perhaps off the loop, with a message that lasts only for the call.
type Store interface {
	ReadRecords(m replication.RecordsRequest, reply func(replication.Message))
	ReadEntries(m replication.EntriesRequest, reply func(replication.Message))
}

// An Uploader writes pieces of one store to the archive, as the leader asks. Its methods run on the loop.
type Uploader struct {
	Env      loop.Env
	Location Location
	Store    Store
	Pacer    *pace.Pacer

	current *upload
	// checked is the last folder whose log was found in the node's archive.
	checked archive.Folder
}

type upload struct {
	*Uploader
	task    *archivepb.Task
	request replication.Request
	leader  loop.Addr
	heardAt time.Duration

	records  replication.RecordsRequest
	entries  replication.EntriesRequest
	declines int
	// pages, of so many bytes, are those of the next part.
	pages []*archive.Page
	size  int

	done    bool
	failure error
}

// OnTask starts a task in place of any other, unless it has begun, and tells the leader how far it is.
func (u *Uploader) OnTask(leader loop.Addr, task *archivepb.Task) {
	if task.Piece == nil {
		return
	}
	if u.current == nil || u.current.task.Piece.Attempt != task.Piece.Attempt {
		slots := archive.SlotsOf(task.Piece)
		u.current = &upload{
			Uploader: u, task: task, request: replication.Request{Cluster: replication.ClusterID(task.Access.GetCluster()), AtLeast: index.Position(task.AtLeast)},
			entries: replication.EntriesRequest{From: index.Cursor{Key: slots.Range().First}, Last: slots.Last},
		}
		u.Env.Post(u.current.readPage)
	}
	u.current.leader, u.current.heardAt = leader, u.Env.Now()
	u.current.report()
}

// Stop ends any task, since the store is being closed.
func (u *Uploader) Stop() { u.current = nil }

func (u *upload) report() {
	m := &archivepb.TaskReport{Attempt: u.task.Piece.Attempt, Parts: u.task.Piece.Parts}
	if u.failure != nil {
		m.Failure = strings.ToValidUTF8(u.failure.Error(), "?")
	} else if u.done {
		m.Piece = u.task.Piece
	}
	replication.Send(u.Env, u.leader, loop.Control, archive.Wrap(u.request.Cluster, &archivepb.Message{Body: &archivepb.Message_TaskReport{TaskReport: m}}))
}

func (u *upload) fail(err error) {
	u.failure, u.pages = err, nil
	u.report()
}

func (u *upload) readPage() {
	if u.current != u {
		return
	}
	if u.Env.Now()-u.heardAt >= taskTimeout {
		u.current = nil
		return
	}
	reply := func(m replication.Message) {
		encoded := replication.Encode(m)
		u.Env.Post(func() { u.onReply(encoded) })
	}
	if u.records.Request, u.entries.Request = u.request, u.request; u.task.Piece.Kind == archivepb.Piece_KIND_RECORDS {
		u.Store.ReadRecords(u.records, reply)
	} else {
		u.Store.ReadEntries(u.entries, reply)
	}
}

func (u *upload) onReply(encoded []byte) {
	decoded, _ := replication.Decode(encoded) // What cannot be read again must not be archived, and counts as declined.
	switch m := decoded.(type) {
	case replication.RecordsPage:
		asked := u.records
		u.records = asked.After(m)
		u.add(&archive.Page{Request: recordsKey(asked), Reply: encoded}, m.ReadAt(), u.records == asked)
	case replication.EntriesPage:
		key := entriesKey(u.entries)
		if u.entries.From = m.Page.Next; m.Last != u.entries.Last {
			u.fail(errCannotRead)
			return
		}
		u.add(&archive.Page{Request: key, Reply: encoded}, m.ReadAt, m.Page.Done)
	default:
		if u.declines++; u.declines >= maxDeclines {
			u.fail(errCannotRead)
			return
		}
		u.Env.After(declinePause, u.readPage)
	}
}

func (u *upload) add(page *archive.Page, readAt replication.Mark, last bool) {
	piece := u.task.Piece
	piece.FirstRead, piece.NeedsThrough, piece.LastEpoch = cmp.Or(piece.FirstRead, uint64(readAt.Position)), uint64(readAt.Position), uint64(readAt.Epoch)
	u.pages, u.size, u.declines = append(u.pages, page), u.size+len(page.Reply), 0
	next := func() { u.Env.After(u.Pacer.ArchiveWait(u.Env.Now()), u.readPage) }
	switch {
	case last:
		u.writePart(func() {
			u.done = true
			u.report()
		})
	case u.size >= archive.PartSize:
		u.writePart(next)
	default:
		next()
	}
}

func (u *upload) writePart(then func()) {
	folder, piece, part, pages := archive.Folder(u.task.Folder), u.task.Piece, u.task.Piece.Parts, u.pages
	checked := u.checked == folder
	u.Location.work(u.Env, uploadQueue, u.task.Access, func(ctx context.Context, a archive.Archive) error {
		if !checked {
			if err := a.CheckLog(ctx, folder); err != nil {
				return err
			}
		}
		return a.WritePages(ctx, folder, piece, part, pages)
	}, func(err error) {
		if err != nil {
			u.fail(err)
			return
		}
		piece.Parts, piece.Size = part+1, piece.Size+uint64(u.size)
		u.checked, u.pages, u.size = folder, nil, 0
		then()
	})
}
