package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// takeOverFor is how long a restore races an old catalog that is still writing.
	takeOverFor = 30 * time.Second
	// exactWait is for an old catalog to notice the takeover, which takes a second or two, and for its last leases
	// to run out. The restored catalog knows every panel, and waits for those itself.
	exactWait = 10 * time.Second
)

// An ArchiveRestore makes a member's folder from an archive.
type ArchiveRestore struct {
	Archive archive.Archive
	// Credentials are tried in turn to unlock it, since no leader may have run with the newest yet.
	Credentials []*archive.Key
	// Trusted are those of Credentials whose holders the restored cluster would talk to.
	Trusted []*archive.Key
	Mode
	// Keep goes with Reindex. That or AcceptRollback is needed for an archive that lacks changes.
	Keep           *Orders
	AcceptRollback bool
	// OrdersFile is this machine's admin/orders. If it exists, it may show that the cluster has left the archive, or that this lacks a command.
	OrdersFile string
	// NodesStopped is the operator's word that no node is running. Without it, the restore waits once the old catalog is fenced.
	NodesStopped bool
	// Out hears of all that is unusual.
	Out io.Writer
}

// Run returns the last segment of the log that the folder has. It writes to the archive only once nothing else can fail but the disk.
func (r ArchiveRestore) Run(ctx context.Context, fs vfs.FS, dir string) (archive.Segment, error) {
	tail, err := r.unlockForRestore(ctx)
	if err != nil {
		return tail, err
	}
	end, err := r.earlierEnd(ctx, tail)
	if err != nil {
		return tail, err
	} else if end.Number != 0 {
		tail = end
	}
	var damage error
	for from, err := range r.Archive.Copies(ctx, archive.TableCopy, tail.Attachment) {
		attempt := restoreAttempt{ArchiveRestore: r, ctx: ctx, end: end}
		if err == nil {
			err = attempt.run(fs, dir, from)
		}
		if r.Archive.Expired(ctx, from, err) {
			return attempt.tail, errors.New("the old catalog is still replacing the archive's copies: stop its members, and restore again")
		}
		if !archive.IsDamage(err) || attempt.tableRead { // An older table needs the same log, and more.
			return attempt.tail, err
		}
		fmt.Fprintf(r.Out, "Looking for an older copy of the table, since %v.\n", err)
		damage = cmp.Or(damage, err)
	}
	_, err = r.Archive.NewestCopy(ctx, archive.TableCopy, tail.Attachment)
	return tail, cmp.Or(damage, err, archive.ErrNoCopy)
}

// earlierEnd is for a reindex from an archive that was attached anew, and has no copy of the table since.
// It returns the end of the last attachment that has one, or else zero.
func (r ArchiveRestore) earlierEnd(ctx context.Context, tail archive.Segment) (end archive.Segment, _ error) {
	for r.Reindex {
		if _, err := r.Archive.NewestCopy(ctx, archive.TableCopy, tail.Attachment); !errors.Is(err, archive.ErrNoCopy) { // Run meets any other error again.
			return end, nil
		}
		earlier, err := r.Archive.EarlierTail(ctx, tail)
		if errors.Is(err, archive.ErrEmpty) {
			break
		} else if err != nil {
			return end, err
		}
		tail, end = earlier, earlier
	}
	return archive.Segment{}, nil
}

// unlock returns the archive's newest segment.
func (r *ArchiveRestore) unlock(ctx context.Context) (_ archive.Segment, err error) {
	for _, credential := range r.Credentials {
		unlocked, failure := r.Archive.Unlock(ctx, credential)
		if failure == nil {
			r.Archive = unlocked
			return r.Archive.Tail(ctx)
		} else if err == nil {
			err = failure
		}
	}
	return archive.Segment{}, err
}

// unlockForRestore is unlock, but refuses credentials that have been retired since.
func (r *ArchiveRestore) unlockForRestore(ctx context.Context) (archive.Segment, error) {
	tail, err := r.unlock(ctx)
	if err != nil || r.AcceptRollback {
		return tail, err
	}
	note, err := r.Archive.FindRetired(ctx, r.Trusted)
	if err == nil && note != "" {
		err = fmt.Errorf("a restore with this copy would bring back retired credentials, as the archive's %s shows, and may change every pin. "+
			"Use the present ones. If they are lost, restore with --accept-rollback, and replace the credentials at once", note)
	}
	return tail, err
}

var errRehearsed = errors.New("the restore would work")

// Rehearse reads the archive, and replays its log in a temporary folder. It writes nothing to the archive.
func (r ArchiveRestore) Rehearse(ctx context.Context) (catalog, entries archive.Verified, _ error) {
	tail, err := r.unlockForRestore(ctx)
	if err == nil {
		catalog, err = r.Archive.Verify(ctx, archive.TableCopy, tail)
	}
	if err != nil {
		return catalog, entries, err
	}
	dir, err := os.MkdirTemp("", "hushdex-verify")
	if err != nil {
		return catalog, entries, err
	}
	attempt := restoreAttempt{ArchiveRestore: r, ctx: ctx, rehearsal: true}
	if err = attempt.run(vfs.Default, dir, catalog.Copy); errors.Is(err, errRehearsed) {
		err = nil
	}
	if err = errors.Join(err, os.RemoveAll(dir)); r.Archive.Expired(ctx, catalog.Copy, err) {
		return r.Rehearse(ctx)
	} else if err == nil {
		entries, err = r.Archive.Verify(ctx, archive.IndexCopy, attempt.tail)
	}
	if err == nil {
		entries.Findings, err = r.Archive.VerifyPast(ctx, catalog, entries)
	}
	return catalog, entries, err
}

// A restoreAttempt starts from one copy of the table.
type restoreAttempt struct {
	ArchiveRestore
	ctx       context.Context
	rehearsal bool
	// end, unless it is zero, is the last segment of an earlier attachment, at which the restore stops.
	end archive.Segment

	known     knownOrders
	tableRead bool
	replay    catalog.Replay
	// tail is the last segment replayed, and writer the restored catalog's.
	tail   archive.Segment
	writer uint64
	// wait is for how long old nodes may answer without the restored catalog knowing.
	wait time.Duration
}

func (r *restoreAttempt) run(fs vfs.FS, dir string, from archive.Copy) error {
	r.replay, r.writer = catalog.Replay{Ledger: ledger.New()}, r.Archive.Random()|1
	backup := r.Archive.ReadPiece(r.ctx, from.Folder, from.Pieces[0])
	defer backup.Close()
	return raftlog.RestoreAndReplay(fs, dir, backup, func(draft raftlog.Draft) error {
		r.tableRead = true
		if err := r.catchUp(draft, from); err != nil {
			return err
		}
		if err := draft.Rehearse(r.edit); err != nil {
			return err
		}
		if err := draft.Rehearse(r.warnOfLostCommands); err != nil {
			return err
		}
		if r.rehearsal {
			return errRehearsed
		}
		return r.takeOver(draft)
	}, func(t table.Writer) error {
		err := r.edit(t)
		if err == nil && !r.NodesStopped {
			err = outlastFor(r.ctx, r.Out, r.wait)(t)
		}
		if err != nil || r.detached() {
			return err
		}
		_, err = r.tailBy(r.writer)
		return err
	})
}

var errRival = errors.New("another restore has taken the archive over meanwhile: restore on one member only, and start the others with empty folders")

// tailBy returns the archive's newest segment, unless another restore has taken it over from a writer.
func (r *restoreAttempt) tailBy(writer uint64) (archive.Segment, error) {
	tail, err := r.Archive.Tail(r.ctx)
	if err == nil && tail.Writer != writer {
		err = errRival
	}
	return tail, err
}

func (r *restoreAttempt) catchUp(draft raftlog.Draft, from archive.Copy) (err error) {
	if r.known, err = readKnownOrders(r.OrdersFile, replication.ClusterID(r.Archive.Cluster())); err != nil {
		return err
	}
	tail, err := r.Archive.TailFor(r.ctx, from)
	if err = cmp.Or(err, draft.Rehearse(r.replay.Check)); err != nil {
		return err
	}
	if r.end.Number != 0 {
		tail = r.end
	}
	return r.take(draft, r.Archive.LogOf(r.ctx, from, tail))
}

func (r *restoreAttempt) take(draft raftlog.Draft, segments iter.Seq2[archive.Segment, error]) error {
	for s, err := range segments {
		if err != nil {
			return err
		}
		if s.Number <= r.tail.Number {
			continue
		}
		entries := make([]raftlog.Entry, len(s.Entries))
		for i, e := range s.Entries {
			entries[i] = raftlog.Entry{Index: s.After + 1 + uint64(i), Term: e.Term, Data: e.Data}
		}
		if err := r.replay.Take(draft, entries); err != nil {
			return fmt.Errorf("replay %s: %w", s.Name(), err)
		}
		s.Inherit(r.tail)
		r.tail = s
	}
	return nil
}

func (r *restoreAttempt) detached() bool { return r.tail.Detached() || r.end.Number != 0 }

// takeOver fences the old catalog, and replays all that it wrote before.
func (r *restoreAttempt) takeOver(draft raftlog.Draft) error {
	for deadline := time.Now().Add(takeOverFor); time.Now().Before(deadline); {
		if r.detached() { // Its catalog has left the archive by itself.
			return nil
		}
		err := r.Archive.TakeOver(r.ctx, r.tail, r.writer)
		if !errors.Is(err, archive.ErrOvertaken) {
			return err
		}
		tail, err := r.tailBy(r.tail.Writer)
		if err != nil {
			return err
		}
		if err := r.take(draft, r.Archive.Segments(r.ctx, r.tail.Number, tail.Number)); err != nil {
			return err
		}
	}
	return errors.New("the old catalog is still writing to the archive: stop its members, and restore again")
}

func (r *restoreAttempt) edit(t table.Writer) error {
	restored, err := lineage.Read(t)
	if err != nil {
		return err
	}
	left := r.known.describeLeft(r.tail, restored)
	if r.detached() {
		left = cmp.Or(left, "the archive was attached anew, and has no copy of the table since")
	}
	// After a reindex no old node reports, so none could tell of a panel that the archive has lost.
	nodes := panel.Restore{Exact: left == "" && !r.Reindex, NewCluster: r.Reindex, NodesStopped: r.NodesStopped}
	if r.wait = panel.RestoreWait; nodes.Exact && r.known.laterThan(restored) == nil {
		r.wait = exactWait
	}
	return keepingPanels(t, nodes, r.Keep, func() error { return r.resumeOrRefound(t, restored, left) })
}

// resumeOrRefound is told how the cluster has left the archive, if it has.
func (r *restoreAttempt) resumeOrRefound(t table.Writer, restored lineage.Lineage, left string) error {
	last, err := readLastRestore(t)
	if err != nil {
		return err
	}
	lost := r.known.checkNothingLost(r.tail, restored, last)
	switch later := r.known.laterThan(restored); {
	case r.Reindex && (r.Keep != nil || r.AcceptRollback):
		return editRestored(t, r.Mode, r.Keep)
	case left != "":
		return fmt.Errorf("%s. So it is only an old backup, and restoring it takes --reindex, with --keep or --accept-rollback", left)
	case r.Reindex && later != nil: // Without the nodes, nothing shows whether those commands had been published.
		return fmt.Errorf("%s. Keep its keys and policy with --keep, or add --accept-rollback", describeLater(later, restored))
	case r.Reindex && lost != nil:
		return fmt.Errorf("%w. Keep that file's keys and policy with --keep, or add --accept-rollback", lost)
	case r.Reindex:
		return r.refound(t, t)
	case lost != nil && !r.AcceptRollback: // If the nodes are lost too, none is left to refuse the restored catalog.
		return fmt.Errorf("%w. A restore would undo those changes: use the archive that has them, put the lost objects back, or add --accept-rollback", lost)
	}
	if lineage.Resume(t, r.AcceptRollback); r.AcceptRollback {
		ledger.NoteLostSteps(t)
	}
	attached := archiving.Attachment{Attachment: r.tail.Successor(r.writer)}
	return cmp.Or(r.replay.KeepUnpublished(t), catalog.Resume(t), attached.Apply(t))
}

// warnOfLostCommands tells of commands that the archive lacks. If one had reached a lookup, the nodes refuse the restored catalog.
func (r *restoreAttempt) warnOfLostCommands(t table.Writer) error {
	restored, err := lineage.Read(t)
	if later := r.known.laterThan(restored); later != nil && r.Keep == nil {
		fmt.Fprintf(r.Out, "%s. Repeat the last commands that `hushdex catalog history` does not show.\n", describeLater(later, restored))
	}
	return err
}
