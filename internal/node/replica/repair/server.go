package repair

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/health"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// maxServing bounds the pages being read at once. Further requests are declined.
	maxServing = 8
	// A page ends once it has pageSize bytes, which take a small machine's network 3 ms. Records are read pageStep at a time.
	pageSize = 512 << 10
	pageStep = 1024
	// pageRanges bounds its ranges of small generations, which take about two bytes each.
	pageRanges = 1 << 16
)

// A Server makes a store a source for other nodes. Its methods run on the loop.
type Server struct {
	Env     loop.Env
	Catalog *contact.Catalog
	// Wait paces the pages.
	Wait   func(now time.Duration) time.Duration
	Damage *health.Damage
	// Job runs work off the loop, with the store's present view, and then done on the loop.
	Job func(work func(store.View) error, done func(error))
	// Flushed returns the held slots that a power cut would leave whole.
	Flushed func() index.Spans

	serving int
}

// ReadRecords calls reply with a page, or a Decline. It may do so off the loop, and the page lasts only for the call.
func (s *Server) ReadRecords(m replication.RecordsRequest, reply func(replication.Message)) {
	s.serve(reply, m.Request, func(view store.View, at *manifest.Manifest) (replication.Message, error) {
		return readRecords(view, at, m)
	})
}

// ReadEntries does the same for entries.
func (s *Server) ReadEntries(m replication.EntriesRequest, reply func(replication.Message)) {
	flushed := s.Flushed()
	s.serve(reply, m.Request, func(view store.View, at *manifest.Manifest) (replication.Message, error) {
		if m.Proof { // Kept slots prove nothing, since this node may be about to drop them.
			at.Held, at.Kept = at.Held.Within(flushed), nil
		}
		return readEntries(view, at, m)
	})
}

// ListHolding calls reply with the slots that the node would prove, or a Decline.
func (s *Server) ListHolding(m replication.HoldingRequest, reply func(replication.Message)) {
	flushed := s.Flushed()
	s.serve(reply, m.Request, func(_ store.View, at *manifest.Manifest) (replication.Message, error) {
		return replication.Holding{ID: m.ID, Slots: at.Held.Within(flushed), Node: at.Name}, nil
	})
}

// serve replies with the page that read returns, or a Decline if that is nil.
func (s *Server) serve(reply func(replication.Message), req replication.Request, read func(store.View, *manifest.Manifest) (replication.Message, error)) {
	if req.Cluster != s.Catalog.Cluster() || s.Catalog.Contradicted() || s.Damage.Unfit() || s.serving >= maxServing {
		reply(replication.Decline{ID: req.ID})
		return
	}
	s.serving++
	damaged := s.Damage.Slots()
	work := func(view store.View) error {
		var page replication.Message
		at, err := manifest.Decode(view.State())
		at.Held, at.Kept = at.Held.Without(damaged), at.Kept.Without(damaged)
		if err == nil && at.Exact() && at.Position() >= req.AtLeast {
			page, err = read(view, &at)
		}
		if page == nil {
			page = replication.Decline{ID: req.ID}
		}
		reply(page)
		return err
	}
	s.Env.After(s.Wait(s.Env.Now()), func() { s.Job(work, func(error) { s.serving-- }) })
}

func readRecords(view store.View, at *manifest.Manifest, req replication.RecordsRequest) (replication.Message, error) {
	records := index.Change{Position: at.Position(), Map: at.Map}
	size := 0
	for _, p := range view.Providers() {
		if p.Number > req.AfterProvider && size < pageSize {
			records.Providers, size = append(records.Providers, p), size+len(p.Sealed)+1
		}
	}
	if size < pageSize {
		if err := addContexts(&records, view, req.AfterGeneration, pageSize-size); err != nil {
			return nil, err
		}
	}
	return replication.RecordsPage{ID: req.ID, Records: records, Newest: at.Newest, Epoch: at.Mark.Epoch}, nil
}

// addContexts adds every live generation that follows one, large or small, until either kind has filled the page.
func addContexts(records *index.Change, view store.View, after index.Generation, room int) error {
	last := index.MaxGeneration
	if records.Small = view.Small(after, pageRanges); len(records.Small) == pageRanges {
		last = records.Small.Last()
	}
	for {
		contexts, err := view.Contexts(after, pageStep)
		for _, c := range contexts {
			if c.Generation > last || room <= 0 {
				records.Small = records.Small.Through(c.Generation)
				return err
			}
			records.Contexts, room, after = append(records.Contexts, c), room-len(c.Sealed)-1, c.Generation
		}
		if err != nil || len(contexts) < pageStep {
			return err
		}
	}
}

// readEntries returns nil if the store lacks the first slot.
func readEntries(view store.View, at *manifest.Manifest, req replication.EntriesRequest) (replication.Message, error) {
	first := req.From.Key.Slot()
	held := at.Whole().Within(index.Spans{{First: first, Last: req.Last}})
	if len(held) == 0 || held[0].First != first {
		return nil, nil
	}
	page, err := view.Export(req.From, held[0].Last, pageSize)
	if err != nil {
		return nil, err
	}
	if req.Proof {
		page.Data = nil
	}
	return replication.EntriesPage{ID: req.ID, ReadAt: at.Mark, Last: held[0].Last, Page: page}, nil
}
