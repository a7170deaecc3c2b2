package archiving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archiver"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// keptVerifications is how many results wait for operators' commands, which ask several times a second.
const keptVerifications = 16

// verifications are those that operators have asked for, oldest first. Only the last can be running.
type verifications []*verification

type verification struct {
	id     uint64
	result control.Verification
}

// checkAttached returns an error unless this leader can use the archive for an operator's command.
func (g *Gate) checkAttached() error {
	switch g.drive(); {
	case g.member.Detached:
		return errors.New("the archive is detached: `hushdex archive attach` starts it again")
	case !g.member.Attached():
		return errors.New("this cluster has no archive: start every member and node with --archive")
	case g.run == nil:
		return errors.New(g.obstacle())
	}
	return nil
}

// Verify starts to read the archive for a new id, once no other reading is running, and says how that has ended.
func (g *Gate) Verify(id uint64) (control.Verification, error) {
	if err := g.checkAttached(); err != nil {
		return control.Verification{}, err
	}
	if g.hung() || g.describeUnfound() != "" {
		return control.Verification{}, errors.New(g.obstacle())
	}
	r, all := g.run, g.run.verifications
	if i := slices.IndexFunc(all, func(v *verification) bool { return v.id == id }); i >= 0 {
		return all[i].result, nil
	}
	progress := r.Progress()
	firstCopies := g.founding() || progress.Table.Manifest == nil || r.index.newest.Manifest == nil && g.log.Published > 0 && r.index.obstacle() == nil
	if firstCopies && progress.TableTrouble == nil && !g.failing() {
		return control.Verification{}, nil // They are being made, or looked for.
	}
	if len(all) == 0 || all[len(all)-1].result.Done {
		v := &verification{id: id}
		r.verifications = append(all[max(len(all)-keptVerifications, 0):], v)
		r.verify(func(result control.Verification) { v.result = result })
	}
	return control.Verification{}, nil
}

// verify reads the copies of the table and of the index, even if the first is damaged, so that each is replaced if it has to be.
func (r *run) verify(done func(control.Verification)) {
	r.Verify(func(table archive.Verified, tableErr error) {
		var entries archive.Verified
		tail := r.index.newestTail()
		if tail.Number == 0 {
			done(Describe(table, entries, cmp.Or(tableErr, r.index.trouble, archive.ErrNoCopy)))
			return
		}
		r.Work(archiver.VerifyQueue, func(ctx context.Context, a archive.Archive) (err error) {
			if entries, err = a.Verify(ctx, archive.IndexCopy, tail); err == nil && tableErr == nil {
				entries.Findings, err = a.VerifyPast(ctx, table, entries)
			}
			a.NoteDamage(ctx, entries.Copy.Folder, err)
			for _, folder := range slices.Sorted(maps.Keys(entries.Damaged)) {
				a.NoteDamage(ctx, folder, entries.Damaged[folder])
			}
			return err
		}, func(err error) {
			if archive.IsDamage(err) {
				r.index.replace(err)
			}
			r.index.reviewAt = 0 // in case the manifest has gone
			r.Expire()
			done(Describe(table, entries, cmp.Or(tableErr, err)))
		})
	})
}

// Describe puts the result of reading an archive into the form that operators get.
func Describe(table, entries archive.Verified, err error) control.Verification {
	if err != nil {
		return control.Verification{Done: true, Problem: err.Error(), Unanswered: archive.IsUnanswered(err)}
	}
	v := control.Verification{Done: true, Through: index.Position(table.Tail.Through()), TableCopied: table.Copy.Made()}
	if v.Objects = table.Parts + entries.Parts + max(table.Segments, entries.Segments); !entries.Copy.Empty() {
		v.IndexCopied = entries.Copy.Made()
	}
	if entries.Past != nil {
		v.PastProblem = entries.Past.Error()
	} else if len(entries.Damaged) > 0 {
		v.SpareProblem = entries.Damaged[slices.Min(slices.Collect(maps.Keys(entries.Damaged)))].Error()
	}
	return v
}

// Snapshot asks for a copy of the index that begins at a segment or later, or now if that is 0, and says how far it is.
func (g *Gate) Snapshot(from uint64) (control.Snapshot, error) {
	if err := g.checkAttached(); err != nil {
		return control.Snapshot{}, err
	}
	c := g.run.index
	s := control.Snapshot{From: from, Percent: c.percent(), Obstacle: g.obstacle()}
	if err := c.obstacle(); err != nil && s.Obstacle == "" {
		s.Obstacle = err.Error()
	}
	if p := g.progress(); p.Table.Manifest == nil && p.TableTrouble != nil && s.Obstacle == "" {
		s.Obstacle = fmt.Sprint("it waits for a copy of the catalog's table: ", p.TableTrouble)
	}
	if c.tail.Number != 0 {
		s.From = c.want(from)
		s.Done, s.Bytes = c.newest.Folder.FirstSegment() >= s.From, c.newest.Size()
	}
	return s, nil
}
