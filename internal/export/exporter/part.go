package exporter

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Nodes keep what is taken down, so that an allow can bring it back. An export is public, so its pages leave that out,
// and say so. A copy then fetches those slots again if the takedown is undone. See journal/local-copy.md.

// readPart reads a file's worth of entries from the nodes, without those that are taken down.
func (s *series) readPart(ctx context.Context, from index.Cursor, last index.Slot, atLeast index.Position) (part export.Part, pages [][]byte, _ error) {
	request := replication.EntriesRequest{Request: replication.Request{Cluster: s.Cluster, AtLeast: atLeast}, From: from, Last: last}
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

	t := takedowns{keys: map[index.Key]index.Generation{}}
	var err error
	if t.deniedProviders, err = s.withhold.current(ctx, s); err != nil {
		return part, nil, err
	}
	for _, page := range pages {
		if err := t.noteDenials(page); err != nil {
			return part, nil, err
		}
	}
	// The denial of a key that the part begins or ends in may be in another part.
	for i, cut := range []index.Cursor{from, part.Next} {
		if cut.Generation != 0 && (i == 0 || !part.Done) {
			if err := s.findDenial(ctx, request.Request, cut.Key, &t, &part.ReadAt); err != nil {
				return part, nil, err
			}
		}
	}
	part.Withheld, err = t.apply(pages, index.Span{First: from.Key.Slot(), Last: last})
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
	if len(t.keys)+len(t.numbers) == 0 {
		return nil, nil
	}
	slots := map[export.Cause]index.Span{}
	for i := range pages {
		pages[i], err = t.filter.Filter(pages[i], func(e filestore.PageEntry) bool {
			if provider := cmp.Or(e.Provider, t.owners[e.Generation]); slices.Contains(t.numbers, provider) {
				slots[export.Cause{Provider: provider}] = span
				return false
			}
			if denial := t.keys[e.Key]; denial != 0 && !e.Denial {
				slots[export.Cause{Denial: denial}] = index.Span{First: e.Key.Slot(), Last: e.Key.Slot()}
				return false
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for cause, span := range slots {
		list = append(list, export.Withheld{Cause: cause, Slots: index.Spans{span}})
	}
	return list, nil
}

// deniedProviders is never changed once it is shared.
type deniedProviders struct {
	// listed is the catalog's list, and numbers those of it that nodes hide.
	listed, numbers []index.ProviderNumber
	// owners has their large contexts. An entry of a small one names its provider itself.
	owners map[index.Generation]index.ProviderNumber
}

// A withholder keeps deniedProviders up to date.
type withholder struct {
	// turn is held while they are read.
	turn  chan struct{}
	known atomic.Pointer[deniedProviders]
}

// forget has them read again, since a denied provider may have gained contexts.
func (w *withholder) forget() { w.known.Store(nil) }

// current reads all the records if the catalog's list has changed.
func (w *withholder) current(ctx context.Context, s *series) (*deniedProviders, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	d := &deniedProviders{listed: s.exporter.reporter.denied(), owners: map[index.Generation]index.ProviderNumber{}}
	if known := w.known.Load(); known != nil && slices.Equal(known.listed, d.listed) {
		return known, nil
	}
	settled := true
	for at := (export.Records{Done: len(d.listed) == 0}); !at.Done; {
		records, err := s.nextRecords(ctx, &at, s.lastPlace().Mark.Position)
		if err != nil {
			return nil, err
		}
		for _, p := range records.Providers {
			if slices.Contains(d.listed, p.Number) && p.Hidden {
				d.numbers = append(d.numbers, p.Number)
			} else if slices.Contains(d.listed, p.Number) { // Its denial is not visible yet.
				settled = false
			}
		}
		for _, c := range records.Contexts {
			if slices.Contains(d.numbers, c.Provider) {
				d.owners[c.Generation] = c.Provider
			}
		}
	}
	if settled {
		w.known.Store(d)
	}
	return d, nil
}
