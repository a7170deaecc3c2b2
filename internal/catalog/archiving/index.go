package archiving

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archiver"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	indexQueue loop.Queue = "archive the index"
	// The index is copied every indexPeriod, and sooner once the log since weighs minIndexLog
	// and as much as the copy. Every node that is refilled has to read all of that log.
	indexPeriod = 7 * 24 * time.Hour
	minIndexLog = 1 << 30
	// reviewPeriod is how often the newest manifest is read again, and retryPeriod how soon after a failure.
	reviewPeriod = time.Minute
	retryPeriod  = time.Second
)

// An indexCopier keeps a recent copy of the nodes' records and entries in the archive. How far
// a copy has come is in the archive too, so that the next leader goes on with it.
type indexCopier struct {
	log        *logstate.Leader
	nodes      *session.Table
	network    loop.Network
	archiver   *archiver.Archiver
	archive    archive.Archive
	attachment archive.Attachment

	busy bool
	// The archive is reviewed at reviewAt, and once it has another table than reviewedTable, which may have been copied because of a loss.
	reviewAt      time.Duration
	reviewedTable archive.Folder
	// tail is the end of the log at the last review, and zero before the first. A leader that cannot write knows no other.
	tail archive.Segment
	// newest is the newest whole copy, or zero.
	newest archive.Copy
	// older are those that a refill can fall back on, newest first. A zero one stands for the log since the founding.
	older []archive.Copy
	// reported are the objects that nodes have found damaged.
	reported map[string]bool
	// foreign, unless it is empty, is a copy from nodes that had followed another log. It is deleted once there is a new one.
	foreign archive.Folder
	// losses is how many of the archiver's Losses have been heeded.
	losses int
	// wantedFrom asks for a copy that needs no segment before this one.
	wantedFrom uint64
	// draft is the copy that is being made, or nil.
	draft *draft
	// trouble is the last failure of the leader's own work, and damage is why newest is to be replaced.
	trouble, damage error
}

func (c *indexCopier) tick() {
	progress := c.archiver.Progress()
	if c.draft != nil {
		c.draft.tick()
	}
	switch {
	case c.busy:
	case c.losses != progress.Losses:
		c.losses, c.reviewAt = progress.Losses, 0
		c.giveUpDraft(errors.New("the store has lost its newest objects"))
	case c.damage == nil && progress.Damaged[c.newest.Folder] != nil:
		c.replace(progress.Damaged[c.newest.Folder])
	case c.log.Now() >= c.reviewAt || progress.Table.Folder != c.reviewedTable:
		if c.tail.Number == 0 && c.reviewedTable == "" { // Any trouble so far may be from before the log was started.
			c.trouble = nil
		}
		c.reviewedTable = progress.Table.Folder
		c.review()
	case c.trouble != nil || progress.Table.Manifest == nil || progress.LogTrouble != nil || c.log.PublishedMap() == nil:
	case c.draft == nil && (c.newest.Folder.FirstSegment() < c.wantedFrom || c.archiver.Outdated(c.newest, indexPeriod, max(minIndexLog, c.newest.Size()))):
		c.busy = true
		c.archiver.Flush(0, func(tail archive.Segment) {
			c.busy, c.draft = false, newDraft(c, c.archive.NewFolder(archive.IndexCopy, tail.Number), tail.Through())
		})
	case c.draft != nil && c.draft.complete():
		c.busy = true
		// A restored catalog must know that what the nodes had stored was published, or none could take these pages.
		c.archiver.Flush(uint64(c.log.Committed), c.finish)
	case c.draft != nil && c.draft.untouched() && c.draft.folder.FirstSegment() < progress.Table.Folder.FirstSegment():
		c.draft = nil // An empty folder does not keep its log from expiring.
	}
}

// work runs a job, and then succeeded. A failure leads to a review.
func (c *indexCopier) work(job func(context.Context, archive.Archive) error, succeeded func()) {
	c.busy = true
	c.archiver.Work(indexQueue, job, func(err error) {
		if c.busy, c.trouble = false, err; err != nil {
			c.reviewAt = c.log.Now() + retryPeriod
			return
		}
		succeeded()
		c.tick()
	})
}

// A survey is what an archive has of the index.
type survey struct {
	tail   archive.Segment
	newest archive.Copy
	older  []archive.Copy
	// damaged is the newest copy that was passed over, or is empty.
	damaged archive.Folder
	// unfinished is the newest folder, if that has no manifest. accepted are its pieces.
	unfinished archive.Folder
	accepted   []*archive.Piece
}

func (s *survey) read(ctx context.Context, a archive.Archive, of archive.Attachment, withUnfinished bool) error {
	folders, err := a.Folders(ctx, archive.IndexCopy)
	if err != nil {
		return err
	}
	var whole []archive.Copy
	for c, err := range a.Copies(ctx, archive.IndexCopy, of.ID) {
		if err == nil {
			whole = append(whole, c)
		} else if s.damaged = max(s.damaged, c.Folder); !archive.IsDamage(err) {
			return err
		}
	}
	w, err := a.Resume(ctx, of)
	if err != nil {
		return err
	}
	for s.tail = w.Tail(); len(whole) > 0 && s.newest.Manifest == nil; whole = whole[1:] {
		if err := a.CheckFit(ctx, whole[0], s.tail); err == nil {
			s.newest = whole[0]
		} else if s.damaged = max(s.damaged, whole[0].Folder); !archive.IsDamage(err) {
			return err
		}
	}
	s.older = whole
	if _, err := a.OpenCopy(ctx, a.Describe("", s.tail, 0)); err == nil {
		s.older = append(s.older, archive.Copy{})
	}
	if n := len(folders); withUnfinished && n > 0 && folders[n-1] > max(s.newest.Folder, s.damaged) {
		if s.accepted, err = a.Accepted(ctx, folders[n-1]); err == nil && len(s.accepted) > 0 {
			err = a.CheckFit(ctx, archive.Draft(folders[n-1], of.ID, s.accepted), s.tail)
		}
		if err == nil && len(s.accepted) > 0 {
			s.unfinished = folders[n-1]
		}
	}
	if archive.IsDamage(err) {
		return nil
	}
	return err
}

func (c *indexCopier) review() {
	var s survey
	first := c.tail.Number == 0
	c.work(func(ctx context.Context, a archive.Archive) error { return s.read(ctx, a, c.attachment, first) }, func() {
		if slices.ContainsFunc(s.newest.GetPieces(), c.contradicts) {
			s.newest, c.foreign = archive.Copy{}, s.newest.Folder
		}
		if c.tail, c.newest, c.reviewAt = s.tail, s.newest, c.log.Now()+reviewPeriod; s.damaged > s.newest.Folder {
			c.wantedFrom = max(c.wantedFrom, s.newest.Folder.FirstSegment()+1)
		}
		c.older = slices.DeleteFunc(s.older, func(old archive.Copy) bool { return slices.ContainsFunc(old.GetPieces(), c.contradicts) })
		c.wantedFrom = min(c.wantedFrom, c.newestTail().Number+1) // The store may have lost segments.
		if s.unfinished != "" && !slices.ContainsFunc(s.accepted, c.contradicts) {
			c.draft = newDraft(c, s.unfinished, s.accepted[0].NeedsAfter)
			for _, piece := range s.accepted {
				c.draft.add(piece)
			}
		}
	})
}

// contradicts reports whether a piece was read from a node that had followed another log than the catalog's.
func (c *indexCopier) contradicts(piece *archive.Piece) bool {
	return c.log.Contradicts(c.log.Cluster, replication.Mark{Position: index.Position(piece.NeedsThrough), Epoch: replication.Epoch(piece.LastEpoch)})
}

func (c *indexCopier) finish(tail archive.Segment) {
	var whole archive.Copy
	var damage error
	folder, pieces, foreign := c.draft.folder, c.draft.pieces, c.foreign
	c.work(func(ctx context.Context, a archive.Archive) (err error) {
		if whole, err = a.FinishIndex(ctx, folder, pieces, tail); archive.IsDamage(err) {
			damage = err
			return nil
		}
		if err == nil && foreign != "" && foreign != folder {
			err = a.Abandon(ctx, foreign)
		}
		if err != nil {
			return err
		}
		return a.DropDamagedAfter(ctx, archive.IndexCopy, whole)
	}, func() {
		if damage != nil {
			c.giveUpDraft(damage)
			c.replace(damage)
			return
		}
		c.log.Log.Info("copied the index to the archive", "folder", folder, "bytes", whole.Size())
		if c.newest, c.draft, c.foreign = whole, nil, ""; folder.FirstSegment() >= c.wantedFrom {
			c.damage = nil
		}
		c.archiver.Expire()
	})
}

// giveUpDraft ends the copy that is being made, if any. It is never taken up again, even if it cannot be deleted.
func (c *indexCopier) giveUpDraft(why error) {
	if c.draft == nil {
		return
	}
	c.log.Log.Warn("gave up a copy of the index, and will make another", "error", why)
	folder := c.draft.folder
	c.draft = nil
	c.want(0)
	c.work(func(ctx context.Context, a archive.Archive) error { return a.AbandonDraft(ctx, folder) }, func() {})
}

// newestTail returns the end of the log as this leader knows it, or zero.
func (c *indexCopier) newestTail() archive.Segment {
	if written := c.archiver.Progress().Tail; written.Number != 0 {
		return written
	}
	return c.tail
}

// want asks for a copy that begins at a segment or later, or after this moment if that is 0. It returns the segment.
func (c *indexCopier) want(from uint64) uint64 {
	next := c.newestTail().Number + 1
	from = min(cmp.Or(from, next), next)
	c.wantedFrom = max(c.wantedFrom, from)
	return from
}

// replace asks for a copy that needs none of the objects so far.
func (c *indexCopier) replace(damage error) {
	c.damage = damage
	c.want(0)
}
