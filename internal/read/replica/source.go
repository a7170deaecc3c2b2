package replica

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/loop"
	"github.com/hushdex/hushdex/internal/protocol"
	"github.com/hushdex/hushdex/internal/read/store"
)

const (
	sourceQueue loop.Queue = "pages for other nodes"
	// maxServing bounds the pages being read at once. Further requests are declined.
	maxServing = 8
	// A page ends once it has pageSize bytes. It is read in pieces of pageStep keys or records.
	pageSize = 1 << 20
	pageStep = 1024
)

// servePage sends the page that read returns, or a Decline if that is nil.
func (r *Replica) servePage(to loop.Addr, req protocol.Request, read func(store.View, *note) (protocol.Message, error)) {
	d := r.disk
	if req.Cluster != r.cluster || d.serving >= maxServing {
		r.send(to, loop.Bulk, protocol.Decline{ID: req.ID})
		return
	}
	d.serving++
	r.job(sourceQueue, func(view store.View) error {
		var page protocol.Message
		at, err := decodeNote(view.State())
		if err == nil && at.exact() && at.Mark.Position >= req.AtLeast {
			page, err = read(view, &at)
		}
		if page == nil {
			page = protocol.Decline{ID: req.ID}
		}
		r.send(to, loop.Bulk, page)
		return err
	}, func(error) { d.serving-- })
}

func (r *Replica) serveRecords(to loop.Addr, req protocol.RecordsRequest) {
	r.servePage(to, req.Request, func(view store.View, at *note) (protocol.Message, error) {
		records := index.Change{Position: at.Mark.Position, Map: at.Map}
		size := 0
		for _, p := range view.Providers() {
			if p.Number > req.AfterProvider && size < pageSize {
				records.Providers, size = append(records.Providers, p), size+len(p.Sealed)+1
			}
		}
		for after := req.AfterGeneration; size < pageSize; {
			contexts, err := view.Contexts(after, pageStep)
			if err != nil {
				return nil, err
			}
			for _, c := range contexts {
				if size < pageSize {
					records.Contexts, size, after = append(records.Contexts, c), size+len(c.Sealed)+1, c.Generation
				}
			}
			if len(contexts) < pageStep {
				break
			}
		}
		return protocol.RecordsPage{ID: req.ID, Records: records, Newest: at.Newest}, nil
	})
}

func (r *Replica) serveEntries(to loop.Addr, req protocol.EntriesRequest) {
	r.servePage(to, req.Request, func(view store.View, at *note) (protocol.Message, error) {
		first := req.From.Key.Slot()
		held := at.Held.Within(index.Spans{{First: first, Last: req.Last}})
		if len(held) == 0 || held[0].First != first {
			return nil, nil
		}
		page := protocol.EntriesPage{ID: req.ID, Entries: index.Change{Position: at.Mark.Position}, Next: req.From}
		last := held[0].Range().Last
		ended, err := fillPage(view, &page, last)
		if err != nil {
			return nil, err
		}
		if page.Done = ended && held[0].Last == req.Last; ended && !page.Done {
			next, _ := last.Next()
			page.Next = protocol.Cursor{Key: next}
		}
		return page, nil
	})
}

// fillPage adds the entries from page.Next on, moving that cursor, and reports whether it got past the key last.
func fillPage(view store.View, page *protocol.EntriesPage, last index.Key) (ended bool, err error) {
	runOf := map[index.Generation]int{}
	var buf store.Buffer
	for size := 0; ; {
		from := page.Next
		more, err := view.Scan(index.Range{First: from.Key, Last: last}, pageStep, &buf)
		if err != nil {
			return false, err
		}
		for _, m := range buf.Matches {
			if m.Key == from.Key && m.Generation <= from.Generation {
				continue
			}
			if size >= pageSize {
				return false, nil
			}
			i, known := runOf[m.Generation]
			if !known {
				i, runOf[m.Generation] = len(page.Entries.Runs), len(page.Entries.Runs)
				page.Entries.Runs = append(page.Entries.Runs, index.Run{Generation: m.Generation, ValueSize: uint8(len(m.Value))})
			}
			run := &page.Entries.Runs[i]
			run.Data = append(append(slices.Grow(run.Data, run.Stride()), m.Key[:]...), m.Value...)
			size += run.Stride()
			page.Next = protocol.Cursor{Key: m.Key, Generation: m.Generation}
		}
		if !more {
			return true, nil
		}
	}
}
