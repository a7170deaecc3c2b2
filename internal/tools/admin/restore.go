package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A Mode says what kind of cluster a restore makes.
type Mode struct {
	// Reindex founds a new cluster for empty nodes. With SameIndex, that or a branch keeps the index's name, so that readers accept it.
	Reindex, SameIndex bool
	// Expect, unless it is empty, is the name that SameIndex is to keep.
	Expect string
	// AcceptMixed is the operator's word that a backup is wanted although its parts are of different times.
	AcceptMixed bool
}

// Restore makes a member's folder from a backup. Unless the mode is Reindex, the
// catalog is exactly as it was, and suits only nodes that have not moved on. If keep is nil, keys and policy are the backup's.
// ready is called once nothing speaks against the restore, which is not whole until it has returned nil.
// A nil ready is the operator's word that no node is running.
func Restore(fs vfs.FS, dir string, backup io.Reader, mode Mode, keep *Orders, ready func(restored table.Reader) error) error {
	return raftlog.Restore(fs, dir, backup, func(t table.Writer) error {
		if err := mode.checkBackup(t); err != nil {
			return err
		}
		nodes := panel.Restore{NewCluster: mode.Reindex, NodesStopped: ready == nil}
		if err := keepingPanels(t, nodes, keep, func() error { return editRestored(t, mode, keep) }); err != nil || ready == nil {
			return err
		}
		return ready(t)
	})
}

// checkBackup refuses one that cannot be read, or is seen to mix several states.
func (m Mode) checkBackup(t table.Reader) error {
	if err := ledger.New().Check(t); err != nil || m.AcceptMixed {
		return err
	}
	if err := ledger.CheckOneState(t); err != nil {
		return fmt.Errorf("the backup was not restored, since %w. Releases up to 7273c2bc could save such a one over a slow link. Restore from the archive, or another backup. "+
			"If there is none, add --reindex and --accept-mixed, and before `hushdex catalog open` run `hushdex provider reset --forget` for every provider, "+
			"and give the latest operator commands again", err)
	}
	return nil
}

// keepingPanels edits a restored table, and has it wait for the panels under which the old nodes may be answering. keep may be nil.
func keepingPanels(t table.Writer, nodes panel.Restore, keep *Orders, edit func() error) error {
	var newest table.Reader
	if keep != nil {
		newest = keep.rows
	}
	row, err := nodes.Row(t, newest)
	if err := cmp.Or(edit(), err); err != nil {
		return err
	}
	t.Set(panel.Key, row)
	return nil
}

func editRestored(t table.Writer, mode Mode, keep *Orders) error {
	if v, err := lineage.Read(t); err != nil || v.Origin == 0 {
		return cmp.Or(err, errors.New("the backup is of an empty catalog: use an earlier one"))
	}
	var newest table.Reader
	if keep != nil {
		if err := keep.checkAgainst(t, mode.Reindex); err != nil {
			return err
		}
		newest = keep.rows
	}
	if !mode.Reindex {
		lineage.Resume(t, keep == nil)
		return cmp.Or(catalog.Resume(t), keep.noteUnsaved(t))
	}
	if err := mode.refound(t, newest); err != nil {
		return err
	}
	if keep != nil {
		ledger.KeepPolicy(t, newest)
	}
	return keep.noteUnsaved(t)
}

// refound is catalog.Refound with a ledger that starts over.
func (m Mode) refound(t table.Writer, newest table.Reader) error {
	inherited, err := m.inheritance(t, newest)
	return cmp.Or(err, catalog.Refound(t, newest), inherited.Apply(t), ledger.ForgetIngested(t))
}

// noteUnsaved tells a restored table of any command that was cut short. The nodes may be unable to show that it is lost. o may be nil.
func (o *Orders) noteUnsaved(t table.Writer) error {
	if o == nil || o.unsaved == "" {
		return nil
	}
	return o.lineage.NoteLost(t, o.unsaved+", unless that interrupted command had no effect, or another machine saved it")
}

// OutlastOldNodes returns a ready for Restore that waits until the nodes of a catalog which has ended by now have stopped
// answering. No backup knows the nodes that joined after it, and they may be running where nothing reaches them.
func OutlastOldNodes(ctx context.Context, out io.Writer) (ready func(restored table.Reader) error) {
	return outlastFor(ctx, out, panel.RestoreWait)
}

func outlastFor(ctx context.Context, out io.Writer, wait time.Duration) (ready func(restored table.Reader) error) {
	until := time.Now().Add(wait)
	return func(restored table.Reader) error {
		term, err := panel.UnknownOutlast(restored)
		if err != nil {
			return err
		}
		if left := time.Until(until); left > 0 {
			fmt.Fprintf(out, "Waiting %v, since a node that was left running may answer for that long without its catalog.\n", left.Round(time.Second))
		}
		if term > panel.RestoreWait {
			fmt.Fprintf(out, "Since --outlast is %v, the restored catalog then makes no change visible for up to %v. "+
				"If you are sure that no old node is running, end that wait with `hushdex catalog ended --all`.\n", term, term+term/10)
		}
		select {
		case <-time.After(time.Until(until)):
			return nil
		case <-ctx.Done():
			return fmt.Errorf("the restore was cut short, so run it again: %w", ctx.Err())
		}
	}
}
