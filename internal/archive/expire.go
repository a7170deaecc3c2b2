package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// keptTables is how many of the newest copies of the table stay. It is small, and a restore can fall back on the older one.
const keptTables = 2

// Expire deletes the copies that newer whole ones of an attachment have replaced, and then the log that no other copy needs.
// It keeps what it takes to restore the index as it was at any time within history.
// If it is cut short, all that is left is still of use, and the next call goes on.
func (a Archive) Expire(ctx context.Context, attachment uint64, history time.Duration) error {
	if _, err := a.NewestCopy(ctx, TableCopy, attachment); err != nil {
		return err
	}
	indexes, err := a.expireCopies(ctx, IndexCopy, attachment, 1, func(whole []Copy) []Copy {
		if history == 0 {
			return nil
		}
		// The newest that is older than history, and the one that will take its place.
		young := len(slices.DeleteFunc(slices.Clone(whole), func(c Copy) bool { return a.Now().Sub(c.Made()) >= history }))
		return whole[max(young-1, 0):min(young+1, len(whole))]
	})
	if err != nil {
		return err
	}
	tables, err := a.expireCopies(ctx, TableCopy, attachment, keptTables, func(whole []Copy) (kept []Copy) {
		for _, folder := range indexes {
			if i := slices.IndexFunc(whole, func(c Copy) bool { return c.LastSegment <= folder.FirstSegment() }); i >= 0 && history > 0 {
				kept = append(kept, whole[i])
			}
		}
		return kept
	})
	if err != nil || len(tables) == 0 {
		return err
	}
	if _, err := a.NewestCopy(ctx, IndexCopy, attachment); err != nil {
		if _, err := a.emptyIndex(ctx, attachment); err == nil || !errors.Is(err, ErrNoCopy) && !IsDamage(err) {
			return err // The log is the only copy of the entries so far.
		}
	}
	needed := uint64(math.MaxUint64)
	for _, folder := range slices.Concat(indexes, tables) {
		needed = min(needed, folder.FirstSegment())
	}
	return a.deleteBefore(ctx, logFolder, segmentName(needed-1)) // Resume looks for the segment before the tail.
}

// expireCopies deletes the folders before the newest few whole copies, and returns the rest.
// It spares the copies that alsoKeep picks from all whole ones, which it is given newest first.
func (a Archive) expireCopies(ctx context.Context, kind CopyKind, attachment uint64, newest int, alsoKeep func([]Copy) []Copy) (left []Folder, _ error) {
	folders, err := a.Folders(ctx, kind)
	if err != nil {
		return nil, err
	}
	whole, err := a.wholeCopies(ctx, kind, attachment)
	if err != nil {
		return nil, err
	}
	whole = slices.DeleteFunc(whole, func(c Copy) bool { return !slices.Contains(folders, c.Folder) }) // made since
	if len(whole) < newest {
		return folders, nil
	}
	spared := alsoKeep(whole)
	for _, folder := range folders {
		if folder >= whole[newest-1].Folder || slices.ContainsFunc(spared, func(c Copy) bool { return c.Folder == folder }) {
			left = append(left, folder)
		} else if err := a.Abandon(ctx, folder); err != nil {
			return nil, err
		}
	}
	return left, nil
}

// Abandon deletes a copy. The manifest goes first, so that the copy never looks whole while it is not.
func (a Archive) Abandon(ctx context.Context, folder Folder) error {
	if err := a.delete(ctx, folder.manifestName()); err != nil {
		return err
	}
	return a.deleteBefore(ctx, string(folder), string(folder)+"\xff")
}

// deleteBefore deletes, in order, the objects under a folder whose names are less than end.
func (a Archive) deleteBefore(ctx context.Context, folder, end string) error {
	names, err := a.list(ctx, folder)
	for _, name := range names {
		switch {
		case err != nil || name >= end:
			return err
		case strings.HasSuffix(name, "/"):
			err = a.deleteBefore(ctx, name, end)
		default:
			err = a.delete(ctx, name)
		}
	}
	return err
}

func (a Archive) delete(ctx context.Context, name string) error {
	if err := a.store.Delete(ctx, name); err != nil {
		return fmt.Errorf("delete archive object %s: %w", name, err)
	}
	return nil
}
