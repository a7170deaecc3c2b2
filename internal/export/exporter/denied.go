package exporter

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
)

// deniedProviders tells their entries from others', in pages from some stretch of the log. It is never changed once it is shared.
type deniedProviders struct {
	// listed is the catalog's list, and hidden has those of it that nodes hide.
	listed []index.ProviderNumber
	hidden map[index.ProviderNumber]bool
	// owners has all their contexts that have been large. An entry of a small one names its provider itself.
	owners map[index.Generation]index.ProviderNumber
	// All records had been read by the position readAt, and the changes have been since before that and through a place.
	readAt  index.Position
	through export.Place
}

// cover reports whether a part's pages are from that stretch.
func (d *deniedProviders) cover(part export.Part) bool {
	return len(d.listed) == 0 || d.readAt <= part.Oldest && part.ReadAt.Newest() <= d.through.Mark.Position
}

func (d *deniedProviders) lists(n index.ProviderNumber) bool {
	_, found := slices.BinarySearch(d.listed, n)
	return found
}

// concernedBy reports whether some records have any of a listed provider.
func (d *deniedProviders) concernedBy(c index.Change) bool {
	return slices.ContainsFunc(c.Providers, func(p index.Provider) bool { return d.lists(p.Number) }) ||
		slices.ContainsFunc(c.Contexts, func(c index.Context) bool { return d.lists(c.Provider) })
}

func (d *deniedProviders) note(records index.Change) {
	for _, p := range records.Providers {
		if d.lists(p.Number) {
			d.hidden[p.Number] = p.Hidden
		}
	}
	for _, c := range records.Contexts {
		if d.lists(c.Provider) {
			d.owners[c.Generation] = c.Provider
		}
	}
}

// A withholder keeps deniedProviders up to date.
type withholder struct {
	// turn is held while they are read, and covers known.
	turn  chan struct{}
	known *deniedProviders
}

// after returns those that are denied now, for pages that were just read up to some position.
func (w *withholder) after(ctx context.Context, s *series, newest index.Position) (*deniedProviders, error) {
	if err := s.exporter.reporter.reportSince(ctx, time.Now()); err != nil {
		return nil, err
	}
	if len(s.exporter.reporter.denied()) > 0 {
		if err := s.awaitPosition(ctx, newest); err != nil {
			return nil, err
		}
	}
	return w.current(ctx, s)
}

// current reads all the records if the catalog's list has changed, and then the changes that have been exported since.
func (w *withholder) current(ctx context.Context, s *series) (_ *deniedProviders, err error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if listed := s.exporter.reporter.denied(); w.known == nil || !slices.Equal(w.known.listed, listed) {
		if w.known, err = s.readDenied(ctx, listed); err != nil {
			return nil, err
		}
	}
	for last := s.lastPlace(); len(w.known.listed) > 0 && w.known.through.Number < last.Number; {
		next, err := s.followDenied(ctx, *w.known)
		if errors.Is(err, objects.ErrNotFound) || errors.Is(err, export.ErrDamaged) {
			w.known = nil // The next call reads the records again.
		}
		if err != nil {
			return nil, err
		}
		w.known = next
	}
	return w.known, nil
}

func (s *series) readDenied(ctx context.Context, listed []index.ProviderNumber) (*deniedProviders, error) {
	d := &deniedProviders{listed: listed, hidden: map[index.ProviderNumber]bool{}, owners: map[index.Generation]index.ProviderNumber{}, through: s.lastPlace()}
	for at := (export.Records{Done: len(listed) == 0}); !at.Done; d.readAt = at.ReadAt.Newest() {
		records, err := s.nextRecords(ctx, &at, d.through.Mark.Position)
		if err != nil {
			return nil, err
		}
		d.note(records)
	}
	return d, nil
}

// followDenied goes on by one file of changes.
func (s *series) followDenied(ctx context.Context, d deniedProviders) (*deniedProviders, error) {
	var header export.Changes
	items, _, err := s.read(ctx, s.ChangesName(d.through.Number+1), &header)
	if err != nil {
		return nil, err
	}
	changes, err := export.ReadChanges(items)
	if d.through = header.Through; slices.ContainsFunc(changes, d.concernedBy) {
		d.hidden, d.owners = maps.Clone(d.hidden), maps.Clone(d.owners)
		for _, c := range changes {
			d.note(c)
		}
	}
	return &d, err
}
