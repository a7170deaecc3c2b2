package exporter

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
)

const (
	expirePeriod = 5 * time.Second
	// baseGrace is how long a base outlasts its replacement, for copies that are in the middle of its records. Others change over.
	baseGrace = 10 * time.Minute
)

// keepExpiring returns errReplaced once the series is not the store's newest.
func (s *series) keepExpiring(ctx context.Context) error {
	for ; ctx.Err() == nil; pause(ctx, expirePeriod) {
		err := s.expireOthers(ctx)
		if errors.Is(err, errReplaced) {
			return err
		} else if err == nil {
			err = s.expireOwn(ctx)
		}
		s.exporter.troubles.Note(ctx, expiring, err)
	}
	return nil
}

// expireOthers deletes earlier series, which no copy can follow any more.
func (s *series) expireOthers(ctx context.Context) error {
	folders, err := s.store.List(ctx, export.Root) // This comes first, since a series is named before it has a folder.
	if err != nil {
		return err
	}
	numbers, err := numbered(ctx, s.store, export.SeriesFolder)
	if err != nil {
		return err
	}
	if slices.Max(append(numbers, 0)) != s.number {
		return errReplaced
	}
	var stored export.Series
	if _, _, err := s.read(ctx, export.SeriesName(s.number), &stored); errors.Is(err, export.ErrDamaged) || err == nil && stored != s.Series {
		return errReplaced // The store was emptied, and has begun again.
	} else if err != nil {
		return err
	}
	for _, folder := range folders {
		if strings.HasSuffix(folder, "/") && folder != export.SeriesFolder && folder != s.Folder() {
			err = errors.Join(err, deleteFolder(ctx, s.store, folder))
		}
	}
	return err
}

// expireOwn deletes the bases and changes that the newest base has replaced, once copies have had their time.
func (s *series) expireOwn(ctx context.Context) error {
	first, err := outermost(ctx, s.store, s.ChangesFolder(), false)
	if err != nil {
		return err
	}
	s.dropBefore(first)
	base, keep := s.offered(), s.exporter.cfg.KeepChanges
	if base == nil {
		return nil
	}
	err = s.expireBases(ctx, base, min(baseGrace, keep))
	// The file at which the base begins stays, so that there is always a newest one.
	for number := max(first, 1); err == nil && number < base.From.Number; number++ {
		var header export.Changes
		if _, _, err := s.read(ctx, s.ChangesName(number), &header); err == nil && time.Since(header.Time) < keep {
			break
		} else if err != nil && !errors.Is(err, objects.ErrNotFound) && !errors.Is(err, export.ErrDamaged) {
			return err
		}
		s.dropBefore(number + 1)
		err = s.store.Delete(ctx, s.ChangesName(number))
	}
	return err
}

// expireBases deletes each base that a later one, up to the offered one, replaced at least some time ago.
func (s *series) expireBases(ctx context.Context, offered *export.Base, grace time.Duration) error {
	numbers, err := numbered(ctx, s.store, s.BasesFolder())
	if err != nil {
		return err
	}
	expired := time.Since(offered.Finished) >= grace
	for _, number := range slices.Backward(numbers) {
		var base export.Base
		if number >= offered.Number {
			continue
		} else if expired {
			err = deleteFolder(ctx, s.store, string(s.BaseFolder(number)))
		} else if _, _, err = s.read(ctx, s.BaseFolder(number).Manifest(), &base); err == nil {
			expired = time.Since(base.Finished) >= grace
		}
		if err != nil && !errors.Is(err, objects.ErrNotFound) && !errors.Is(err, export.ErrDamaged) {
			return err
		}
	}
	return nil
}
