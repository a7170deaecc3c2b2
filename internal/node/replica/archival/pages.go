package archival

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Each of up to maxStreams pieces has partsAhead parts in memory or on their way. readQueues of all those are read at once.
	maxStreams = 6
	partsAhead = 3
	readQueues = 8
)

// A stream reads the pages of one piece in order.
type stream struct {
	piece *archive.Piece
	// ahead has the parts before next that still have pages of use.
	ahead []*part
	next  uint64
	// first is the key of the page that it began with, and passed is set once that has been dropped.
	first  []byte
	passed bool

	// key, unless it is nil, is that of the page that request awaits.
	key     []byte
	request replication.Request
}

type part struct {
	pages []*archive.Page
	read  bool
}

// AskRecords implements repair.Source. The pages must be asked for in order.
func (r *Reader) AskRecords(m replication.RecordsRequest) {
	if r.offersEmpty(m.Request) {
		r.reply(replication.RecordsPage{ID: m.ID, Records: index.Change{Map: r.offer.Map}})
		return
	}
	r.ask(m.Request, recordsKey(m), func(c archive.Copy) *archive.Piece { return c.Pieces[0] })
}

// AskEntries implements repair.Source, for the slots of one whole piece.
func (r *Reader) AskEntries(m replication.EntriesRequest) {
	if r.offersEmpty(m.Request) {
		r.reply(replication.EntriesPage{ID: m.ID, Last: m.Last, Page: index.Page{Done: true}})
		return
	}
	r.ask(m.Request, entriesKey(m), func(c archive.Copy) *archive.Piece { return c.PieceWith(m.Last) })
}

// offersEmpty reports whether a request is for the index as it was before its first change.
func (r *Reader) offersEmpty(request replication.Request) bool {
	return r.contents != nil && r.offer.Copy.Empty() && request.AtLeast == 0
}

func (r *Reader) ask(request replication.Request, key []byte, pieceOf func(archive.Copy) *archive.Piece) {
	if r.contents == nil || r.offer.Copy.Empty() || pieceOf(r.offer.Copy).FirstRead < uint64(request.AtLeast) {
		r.reply(replication.Decline{ID: request.ID})
		return
	}
	piece := pieceOf(r.offer.Copy)
	s := &stream{piece: piece, first: key}
	if i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.piece == piece }); i >= 0 {
		if old := r.streams[i]; !old.passed || !bytes.Equal(key, old.first) {
			s = old
		}
		r.streams = slices.Delete(r.streams, i, i+1)
	}
	r.streams = append(slices.Delete(r.streams, 0, max(len(r.streams)+1-maxStreams, 0)), s)
	s.key, s.request = key, request
	r.serve(s)
}

func (r *Reader) reply(m replication.Message) { r.Env.Post(func() { r.deliver(m) }) }

// serve replies once the awaited page has been read. That page stays, since it is asked for again if the reply is late.
func (r *Reader) serve(s *stream) {
	for r.readAhead(s); s.key != nil; r.readAhead(s) {
		switch {
		case len(s.ahead) == 0: // The copy has been replaced by one with other pages.
			r.close(s)
		case !s.ahead[0].read:
			return
		case len(s.ahead[0].pages) == 0:
			s.ahead = slices.Delete(s.ahead, 0, 1)
		case !bytes.Equal(s.ahead[0].pages[0].Request, s.key):
			s.ahead[0].pages, s.passed = s.ahead[0].pages[1:], true
		default:
			r.send(s, s.ahead[0].pages[0])
		}
	}
}

func (r *Reader) send(s *stream, page *archive.Page) {
	decoded, _ := replication.Decode(page.Reply)
	switch m := decoded.(type) {
	case replication.RecordsPage:
		m.ID, s.key = s.request.ID, nil
		r.reply(m)
	case replication.EntriesPage:
		m.ID, s.key = s.request.ID, nil
		if r.reply(m); m.Page.Done {
			r.close(s)
		}
	default:
		r.note(fmt.Errorf("%s has a page that this program cannot read", r.offer.Copy.Folder))
		r.close(s)
	}
}

// close drops a stream, and declines any request that waits for it.
func (r *Reader) close(s *stream) {
	r.streams = slices.DeleteFunc(r.streams, func(other *stream) bool { return other == s })
	if s.key != nil {
		r.reply(replication.Decline{ID: s.request.ID})
	}
	s.key, s.ahead, s.next = nil, nil, s.piece.Parts
}

func (r *Reader) readAhead(s *stream) {
	for ; len(s.ahead) < partsAhead && s.next < s.piece.Parts; s.next++ {
		var pages []*archive.Page
		p, number, folder := new(part), s.next, r.offer.Copy.Folder
		s.ahead, r.reads = append(s.ahead, p), r.reads+1
		queue := loop.Queue(fmt.Sprint("pages from the archive ", r.reads%readQueues))
		r.Location.work(r.Env, queue, r.contents.Access, func(ctx context.Context, a archive.Archive) (err error) {
			pages, err = a.ReadPages(ctx, folder, s.piece, number)
			return err
		}, func(err error) {
			if p.pages, p.read = pages, true; !slices.Contains(r.streams, s) {
				return
			}
			if r.note(err) {
				r.serve(s)
			} else {
				r.close(s)
			}
		})
	}
}
