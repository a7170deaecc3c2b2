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

// Expire deletes the copies that newer sound ones of an attachment have replaced, and then the log that no other copy needs.
// It keeps what it takes to restore the index as it was at any time within history.
// If it is cut short, all that is left is still of use, and the next call goes on.
func (a Archive) Expire(ctx context.Context, attachment uint64, history time.Duration) error {
	tables, indexes, err := a.shelves(ctx, attachment)
	if err != nil {
		return err
	} else if len(tables.whole)+len(tables.damaged) == 0 {
		return a.explainNoCopy(ctx, TableCopy)
	}
	_, err = a.emptyIndex(ctx, attachment)
	if err != nil && !errors.Is(err, ErrNoCopy) && !IsDamage(err) {
		return err
	}
	logIsACopy := err == nil
	old := func(c Copy) bool { return history == 0 || a.Now().Sub(c.Made()) >= history }
	var ofIndex, ofTable expiry
	// The first plan lists the parts of the copies that stay. If those are to replace anything, a second reads them whole.
	for _, second := range []bool{false, true} {
		readIndex, readTable := second && logIsACopy || len(ofIndex.dropped) > 0, len(ofTable.dropped) > 0
		if second && !readIndex && !readTable {
			break
		}
		ofIndex, err = a.planExpiry(ctx, indexes, 1, readIndex, old, func(sound []Copy) []Copy {
			// The newest that is older than history, and the one that will take its place.
			young := len(slices.DeleteFunc(slices.Clone(sound), old))
			return sound[max(young-1, 0):min(young+1, len(sound))]
		})
		if err != nil {
			return err
		}
		ofTable, err = a.planExpiry(ctx, tables, keptTables, readTable, old, func(sound []Copy) []Copy {
			if history == 0 {
				return nil
			}
			return tablesFor(ofIndex.left, sound)
		})
		if err != nil || ofIndex.inDoubt(old) || ofTable.inDoubt(old) {
			return err
		}
	}
	slices.Concat(ofIndex.read, ofTable.read).remove(ctx)
	if err := a.carryOut(ctx, IndexCopy, attachment, ofIndex, old); err != nil {
		return err
	}
	if err := a.carryOut(ctx, TableCopy, attachment, ofTable, old); err != nil {
		return err
	}
	if len(ofTable.proven) == 0 || len(ofIndex.proven) == 0 && logIsACopy {
		return nil
	}
	needed := uint64(math.MaxUint64)
	for _, folder := range slices.Concat(ofIndex.left, ofTable.left) {
		needed = min(needed, folder.FirstSegment())
	}
	return a.deleteBefore(ctx, logFolder, segmentName(needed-1)) // Resume looks for the segment before the tail.
}

// tablesFor picks, for each copy of the index, the newest table that was finished before it began, or else the oldest.
// A branch's first table comes after its first copy of the index.
func tablesFor(indexes []Folder, tables []Copy) (picked []Copy) {
	for _, folder := range indexes {
		i := slices.IndexFunc(tables, func(c Copy) bool { return c.LastSegment <= folder.FirstSegment() })
		if i < 0 {
			i = len(tables) - 1
		}
		picked = append(picked, tables[i])
	}
	return picked
}

// An expiry is a plan for the copies of one kind.
type expiry struct {
	// proven are the copies that stay, and have just been found sound.
	proven        []Copy
	left, dropped []Folder
	// read has the bookmarks of the proven copies, if those were read whole.
	read bookmarks
	shelf
}

// carryOut moves the base to the newest proven copy that is older than the history, and deletes the dropped folders.
func (a Archive) carryOut(ctx context.Context, kind CopyKind, attachment uint64, e expiry, old func(Copy) bool) error {
	base := e.base
	if i := slices.IndexFunc(e.proven, old); i >= 0 {
		base = e.proven[i].Folder
	} else if base == "" {
		for _, c := range e.whole {
			if slices.Contains(e.left, c.Folder) {
				base = c.Folder
			}
		}
	}
	if base > e.base {
		if err := a.moveBase(ctx, kind, attachment, base); err != nil {
			return err
		}
	}
	for _, folder := range e.dropped {
		if err := a.Abandon(ctx, folder); err != nil {
			return err
		}
	}
	return nil
}

// inDoubt reports whether a copy with an unreadable manifest may be one that the history needs.
func (e expiry) inDoubt(old func(Copy) bool) bool {
	return slices.ContainsFunc(e.unreadable(), func(f Folder) bool { return e.mayNeed(f, old) })
}

// mayNeed is false if a later copy is proven, and covers all of the history.
func (e expiry) mayNeed(f Folder, old func(Copy) bool) bool {
	return !slices.ContainsFunc(e.proven, func(c Copy) bool { return c.Folder > f && old(c) })
}

// planExpiry keeps the newest few sound copies, all later folders, the base, and what alsoKeep picks from the sound copies, which it is
// given newest first. If read is set, those copies are read whole. Otherwise their parts are listed.
// One that proves damaged stays, since its objects may be put back, and another is picked as well.
func (a Archive) planExpiry(ctx context.Context, s shelf, newest int, read bool, old func(Copy) bool, alsoKeep func([]Copy) []Copy) (expiry, error) {
	var spared []Folder
	for sound := s.whole; ; {
		e := expiry{proven: sound, left: s.folders, shelf: s}
		if len(sound) >= newest {
			also := alsoKeep(sound)
			e.proven, e.left = nil, nil
			for i, c := range sound {
				if i < newest || slices.Contains(also, c) {
					e.proven, spared = append(e.proven, c), append(spared, c.Folder)
				}
			}
			for _, folder := range s.folders {
				if folder >= sound[newest-1].Folder || slices.Contains(spared, folder) || folder == s.base && e.mayNeed(folder, old) {
					e.left = append(e.left, folder)
				} else {
					e.dropped = append(e.dropped, folder)
				}
			}
		}
		failed, err := a.firstDamaged(ctx, e.proven, read, &e.read)
		if !IsDamage(err) {
			return e, err
		}
		a.NoteDamage(ctx, failed.Folder, err)
		sound = slices.DeleteFunc(slices.Clone(sound), func(c Copy) bool { return c == failed })
	}
}

func (a Archive) firstDamaged(ctx context.Context, copies []Copy, read bool, done *bookmarks) (Copy, error) {
	for _, c := range copies {
		if err := a.LookAt(ctx, c); err != nil {
			return c, err
		} else if !read {
			continue
		}
		b, err := a.readBack(ctx, c)
		if err != nil {
			return c, err
		}
		*done = append(*done, b)
	}
	return Copy{}, nil
}

// DropDamagedAfter deletes the damaged copies that sort after one which has just been finished, and so would count as newer.
// They are named after segments that the store has lost.
func (a Archive) DropDamagedAfter(ctx context.Context, kind CopyKind, finished Copy) error {
	for c, err := range a.Copies(ctx, kind, finished.Attachment) {
		if c.Folder != "" && c.Folder <= finished.Folder {
			break
		}
		if err == nil {
			var read bookmarks
			_, err = a.firstDamaged(ctx, []Copy{c}, true, &read)
			read.remove(ctx)
		}
		if IsDamage(err) {
			err = a.Abandon(ctx, c.Folder)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AbandonDraft deletes a copy that its maker has given up, unless it has a manifest after all. Another leader may count on it then.
func (a Archive) AbandonDraft(ctx context.Context, folder Folder) error {
	if finished, err := a.listed(ctx, folder.manifestName()); finished || err != nil {
		return err
	}
	return a.Abandon(ctx, folder)
}

// Abandon deletes a copy, in the order of its names. So the notes of accepted pieces and the manifest go before any part,
// and what is left never looks whole, or like a copy to go on with.
func (a Archive) Abandon(ctx context.Context, folder Folder) error {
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
