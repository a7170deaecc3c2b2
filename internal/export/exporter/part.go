package exporter

import (
	"cmp"
	"context"
	"math"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Nodes keep what is taken down, so that an allow can bring it back. An export is public, so its pages leave that out,
// and say so. A copy then fetches those slots again if the takedown is undone. See journal/local-copy.md.

// fewSlots of a provider are named singly however narrow a part is, since that many can meet in one by chance.
const fewSlots = 4

// readPages returns a file's worth of entries as the nodes have them.
func (s *series) readPages(ctx context.Context, request replication.EntriesRequest) (part export.Part, pages [][]byte, _ error) {
	last := request.Last
	part.Oldest = math.MaxUint64
	for size := 0; size < fileSize && !part.Done; {
		m, err := s.exporter.link.entries(ctx, request)
		if err != nil {
			return part, nil, err
		}
		pages, size = append(pages, m.Page.Data), size+len(m.Page.Data)
		part.Oldest, part.ReadAt, request.From = min(part.Oldest, m.ReadAt.Position), part.ReadAt.With(m.ReadAt), m.Page.Next
		if part.Done = m.Page.Done && m.Last >= last; m.Page.Done && !part.Done { // The rest is another group's.
			request.From = index.Cursor{Key: index.Span{First: m.Last + 1, Last: last}.Range().First}
		}
	}
	part.Next = request.From

	return part, pages, nil
}

// readPart reads a file's worth of entries from the nodes, without those that are taken down. All pages leave the cluster through it.
// It calls beforeWaiting once it has the pages, since it may then wait for the next sync.
func (s *series) readPart(
	ctx context.Context, from index.Cursor, last index.Slot, atLeast index.Position, beforeWaiting func(pages [][]byte),
) (part export.Part, pages [][]byte, _ error) {
	request, t := s.request(atLeast), takedowns{keys: map[index.Key]index.Generation{}}
	for t.deniedProviders == nil || !t.cover(part) {
		before, err := s.withhold.current(ctx, s)
		if err != nil {
			return part, nil, err
		}
		request.AtLeast = max(atLeast, before.readAt)
		if part, pages, err = s.readPages(ctx, replication.EntriesRequest{Request: request, From: from, Last: last}); err != nil {
			return part, nil, err
		}
		beforeWaiting(pages)
		if t.deniedProviders, err = s.withhold.after(ctx, s, part.ReadAt.Newest()); err != nil {
			return part, nil, err
		}
	}
	for _, page := range pages {
		if err := t.noteDenials(page); err != nil {
			return part, nil, err
		}
	}
	// The denial of a key that the part begins or ends in may be in another part.
	for i, cut := range []index.Cursor{from, part.Next} {
		if cut.Generation != 0 && (i == 0 || !part.Done) {
			if err := s.findDenial(ctx, request, cut.Key, &t, &part.ReadAt); err != nil {
				return part, nil, err
			}
		}
	}
	var err error
	if part.Withheld, err = t.apply(pages, index.Span{First: from.Key.Slot(), Last: last}); len(part.Withholds()) > 0 {
		part.ReadAt = part.ReadAt.With(t.through.Mark) // A copy that had yet to hide the providers would think that they were allowed again.
	}
	return part, pages, err
}

// findDenial reads all the entries of a key, and adds to readAt. A copy that used the part before it had the denial would say that the key is absent.
func (s *series) findDenial(ctx context.Context, request replication.Request, key index.Key, t *takedowns, readAt *export.Marks) error {
	for from := (index.Cursor{Key: key}); from.Key == key && t.keys[key] == 0; {
		m, err := s.exporter.link.entries(ctx, replication.EntriesRequest{Request: request, From: from, Last: key.Slot()})
		if err == nil {
			*readAt, err = readAt.With(m.ReadAt), t.noteDenials(m.Page.Data)
		}
		if err != nil || m.Page.Done {
			return err
		}
		from = m.Page.Next
	}
	return nil
}

// takedowns are those that concern one part.
type takedowns struct {
	*deniedProviders
	// keys has the generation of each denied key's denial.
	keys   map[index.Key]index.Generation
	filter filestore.PageFilter
}

func (t *takedowns) noteDenials(page []byte) error {
	_, err := t.filter.Filter(page, func(e filestore.PageEntry) bool {
		if e.Denial {
			t.keys[e.Key] = e.Generation
		}
		return true
	})
	return err
}

// apply takes what is taken down out of the pages of some slots. The denials themselves stay.
func (t *takedowns) apply(pages [][]byte, span index.Span) (list []export.Withheld, err error) {
	if len(t.keys)+len(t.hidden) == 0 {
		return nil, nil
	}
	slots := map[export.Cause][]index.Span{}
	note := func(cause export.Cause, slot index.Slot) { // Entries come in the order of their keys.
		if have := slots[cause]; len(have) == 0 || have[len(have)-1].Last != slot {
			slots[cause] = append(have, index.Span{First: slot, Last: slot})
		}
	}
	for i := range pages {
		pages[i], err = t.filter.Filter(pages[i], func(e filestore.PageEntry) bool {
			if provider := cmp.Or(e.Provider, t.owners[e.Generation]); t.hidden[provider] {
				note(export.Cause{Provider: provider}, e.Key.Slot())
				return false
			}
			if denial := t.keys[e.Key]; denial != 0 && !e.Denial {
				note(export.Cause{Denial: denial}, e.Key.Slot())
				return false
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for cause, spans := range slots {
		// Copies keep these lists. They take such a provider from a base, so they need not know its slots.
		if cause.Provider != 0 && len(spans) > max(fewSlots, span.Len()/export.RepairShare) {
			spans = []index.Span{span}
		}
		list = append(list, export.Withheld{Cause: cause, Slots: index.Spans(nil).With(spans...)})
	}
	return list, nil
}
