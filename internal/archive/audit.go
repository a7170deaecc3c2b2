package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// This file finds out which copies are damaged, and whether the others still cover the history.

// damageNote starts the name of an object in a copy's folder that names another, which was once found damaged.
const damageNote = "damaged-"

// A shelf is what the archive has of one kind of copy.
type shelf struct {
	// folders are all, oldest first.
	folders []Folder
	// whole are the attachment's copies whose manifests are sound, newest first.
	whole []Copy
	// damaged says what is wrong with each other manifest.
	damaged map[Folder]error
	// base is empty if none is recorded.
	base Folder
}

func (s shelf) unreadable() []Folder { return slices.Sorted(maps.Keys(s.damaged)) }

func (a Archive) shelf(ctx context.Context, kind CopyKind, attachment uint64) (s shelf, _ error) {
	folders, err := a.Folders(ctx, kind)
	s.damaged = map[Folder]error{}
	for _, folder := range folders {
		switch c, err := a.readManifest(ctx, folder); {
		case isMissing(err):
			if used, err := a.holdsObjects(ctx, string(folder)); err != nil {
				return s, err
			} else if !used {
				continue
			}
		case IsDamage(err):
			s.damaged[folder] = err
		case err != nil:
			return s, err
		case c.Attachment == attachment:
			s.whole = slices.Insert(s.whole, 0, c)
		}
		s.folders = append(s.folders, folder)
	}
	if err == nil {
		s.base, err = a.base(ctx, kind, attachment)
	}
	if err == nil && s.base != "" && !slices.ContainsFunc(s.whole, func(c Copy) bool { return c.Folder == s.base }) {
		if _, err = a.readManifest(ctx, s.base); IsDamage(err) {
			s.damaged[s.base], err = err, nil
		}
	}
	return s, err
}

// holdsObjects is false for a folder that the store still lists, although all in it has been deleted.
func (a Archive) holdsObjects(ctx context.Context, folder string) (holds bool, _ error) {
	names, err := a.list(ctx, folder)
	for i := 0; i < len(names) && !holds && err == nil; i++ {
		if holds = !strings.HasSuffix(names[i], "/"); !holds {
			holds, err = a.holdsObjects(ctx, names[i])
		}
	}
	return holds, err
}

func (a Archive) shelves(ctx context.Context, attachment uint64) (tables, indexes shelf, err error) {
	if tables, err = a.shelf(ctx, TableCopy, attachment); err == nil {
		indexes, err = a.shelf(ctx, IndexCopy, attachment)
	}
	return tables, indexes, err
}

// Findings are what is wrong with an attachment's copies.
type Findings struct {
	// Damaged says why the newest state cannot be restored from a copy.
	Damaged map[Folder]error
	// Past is the damage, if any, for which a restore cannot go back to the start of the history.
	Past error
}

// Audit looks for every part of every copy, and reads those that were once found damaged. It is much quicker than to verify them.
func (a Archive) Audit(ctx context.Context, attachment uint64) (Findings, error) {
	return a.inspect(ctx, attachment, func(c Copy) error { return a.LookAt(ctx, c) })
}

// inspect checks the copies of each kind, newest first.
func (a Archive) inspect(ctx context.Context, attachment uint64, check func(Copy) error) (Findings, error) {
	tables, indexes, err := a.shelves(ctx, attachment)
	if err != nil {
		return Findings{}, err
	}
	found := Findings{Damaged: map[Folder]error{}}
	// A restore could go back to the segment promised if nothing were damaged, and can go back to reached.
	var promised, reached uint64
	for _, s := range []shelf{tables, indexes} {
		start, oldestSound := uint64(math.MaxUint64), uint64(math.MaxUint64)
		var startDamage error
		consider := func(folder Folder, finishedAt uint64) {
			if folder >= s.base && finishedAt <= start {
				start, startDamage = finishedAt, s.damaged[folder]
			}
		}
		for _, folder := range s.unreadable() {
			consider(folder, folder.FirstSegment())
		}
		for _, c := range s.whole {
			switch err := check(c); {
			case err == nil:
				oldestSound = min(oldestSound, c.LastSegment)
			case !IsDamage(err):
				return Findings{}, err
			case a.Expired(ctx, c, err):
				continue
			default:
				s.damaged[c.Folder] = err
			}
			consider(c.Folder, c.LastSegment)
		}
		maps.Copy(found.Damaged, s.damaged)
		if promised = max(promised, start); oldestSound > max(start, reached) {
			reached, found.Past = oldestSound, startDamage
		}
	}
	if reached <= promised {
		found.Past = nil
	}
	return found, nil
}

// LookAt returns Damage if a copy lacks a part, does not fit the log, or needs an object that is noted as damaged, and still is.
func (a Archive) LookAt(ctx context.Context, c Copy) error {
	if err := a.recheckNoted(ctx, c.Folder); err != nil {
		return err
	}
	if err := a.listParts(ctx, c); err != nil {
		return err
	}
	tail, err := a.Tail(ctx) // only now, since the copy may be a newer leader's
	if err != nil {
		return err
	}
	return a.CheckFit(ctx, c, tail)
}

func (a Archive) listParts(ctx context.Context, c Copy) error {
	lacks := make([]error, len(c.Pieces))
	listing, ctx := errgroup.WithContext(ctx)
	listing.SetLimit(readAhead)
	for i, piece := range c.Pieces {
		listing.Go(func() error {
			names, err := a.list(ctx, string(c.Folder)+pieceName(piece)+"/")
			for part := uint64(0); part < piece.Parts && lacks[i] == nil; part++ {
				if _, found := slices.BinarySearch(names, partName(c.Folder, piece, part)); !found {
					lacks[i] = damage(partName(c.Folder, piece, part), missing)
				}
			}
			return err
		})
	}
	if err := listing.Wait(); err != nil {
		return err
	}
	return cmp.Or(lacks...)
}

// NoteDamage has every later Audit, also another leader's, read the object that err names, if it is Damage.
// The note is only a hint, so it does no harm if it is wrong or cannot be written.
func (a Archive) NoteDamage(ctx context.Context, folder Folder, err error) {
	if d, is := errors.AsType[*Damage](err); is && folder != emptyFolder && folder != "" {
		sum := sha256.Sum256([]byte(d.Object))
		_ = a.putInCopy(ctx, fmt.Sprintf("%s%s%x", folder, damageNote, sum[:8]), []byte(d.Object))
	}
}

func (a Archive) recheckNoted(ctx context.Context, folder Folder) error {
	names, err := a.list(ctx, string(folder))
	for _, name := range names {
		if err != nil || !strings.HasPrefix(name, string(folder)+damageNote) {
			continue
		}
		var note object
		note, err = a.get(ctx, name)
		noted := string(note.inCopy())
		switch number := segmentNumber(noted); {
		case IsDamage(err):
			err = nil
		case number >= folder.FirstSegment():
			err = a.verifySegments(ctx, max(number-1, folder.FirstSegment()), number)
		case strings.HasPrefix(noted, string(folder)):
			_, err = a.get(ctx, noted)
		}
	}
	return err
}
