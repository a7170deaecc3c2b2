package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// knownOrders are the files that this machine's commands have saved. They may know more of a cluster than its archive does.
type knownOrders []*Orders

// readKnownOrders reads admin/orders, and the file that a cluster's commands go to while that one is kept. Neither need exist.
// It must come before the look at the archive's end, or a command to a running cluster would seem to be lost.
func readKnownOrders(path string, cluster replication.ClusterID) (known knownOrders, _ error) {
	for _, path := range []string{path, besideOrders(path, cluster)} {
		switch o, err := ReadOrders(path); {
		case err == nil:
			known = append(known, o)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("that file may say that the archive was detached; move it away if it cannot be repaired: %w", err)
		}
	}
	return known, nil
}

// describeLeft says how it is known that the cluster has gone on without the archive that ends at tail and holds restored, or returns "".
func (k knownOrders) describeLeft(tail archive.Segment, restored lineage.Lineage) string {
	left := fmt.Sprintf("after position %d the cluster has gone on without this archive", tail.Through())
	if tail.Detached() {
		return left + ", by a detach"
	}
	for _, o := range k {
		switch {
		case o.lineage.MayReplace(restored):
			return fmt.Sprintf("%s, by a reindex, as %s shows (if that file is from a drill, move it away)", left, o.Path)
		case o.lineage.Cluster == restored.Cluster && o.showsDetach(tail, restored):
			return fmt.Sprintf("%s, by a detach, as %s shows", left, o.Path)
		}
	}
	return ""
}

func (o *Orders) showsDetach(tail archive.Segment, restored lineage.Lineage) bool {
	saved := o.attachment
	switch relation := saved.RelationTo(tail.WrittenBy()); {
	case relation == archive.Descendant:
		return saved.Detached || saved.ID != tail.Attachment
	// A takeover that nothing follows is of a catalog that never ran, so the one before may have gone on.
	case relation != archive.Same && (!tail.TakesOver() || restored.Succeeds(o.lineage) == nil):
		return false
	case saved.ID == tail.Attachment:
		return saved.Detached
	default:
		return saved.After >= index.Position(tail.Through())
	}
}

// visibleKey names a row that only these files have: the position that was visible when one was saved.
var visibleKey = append(slices.Clone(archiving.Key), 'v')

// noteVisible adds that row, if an archive is attached, and so has the log up to there.
func noteVisible(rows table.Rows) error {
	var attachment archiving.Attachment
	state, err := logstate.Read(rows)
	if err = cmp.Or(err, attachment.Load(rows)); err == nil && attachment.Attached() {
		rows[string(visibleKey)] = codec.AppendUint(nil, state.Published)
	}
	return err
}

// A lastRestore is what a table says of the last restore that kept its cluster's ID.
type lastRestore struct {
	// head is where it went on, or 0 if there was none.
	head index.Position
	// accepted is the operator's word that it may lack changes of the catalogs before it.
	accepted bool
}

func readLastRestore(t table.Reader) (lastRestore, error) {
	head, err := catalog.ResumedHead(t)
	return lastRestore{head, lineage.LossAccepted(t)}, err
}

// takenOverWhole reports whether the file's catalog came before a restore which had all that the file shows as confirmed.
func (o *Orders) takenOverWhole(tail archive.Segment, last lastRestore) bool {
	_, restored := logstate.ReadResumption(o.rows)
	switch relation := o.attachment.RelationTo(tail.WrittenBy()); {
	case !o.attachment.Attached():
		return false
	case relation == archive.Unknown && !restored: // Releases up to 949f21bb recorded no ancestors, but the first catalog is one of every other.
		return last.head != 0 && o.visible <= uint64(last.head)
	default:
		return relation == archive.Ancestor && o.visible <= tail.ThroughOf(o.attachment.Writer)
	}
}

// checkNothingLost returns an error if a file shows confirmed changes that are not in the archive, which ends at tail and holds restored.
func (k knownOrders) checkNothingLost(tail archive.Segment, restored lineage.Lineage, last lastRestore) error {
	for _, o := range k {
		switch relation := o.attachment.RelationTo(tail.WrittenBy()); {
		case o.lineage.Cluster != restored.Cluster:
		case relation == archive.Descendant, relation == archive.Same && o.visible > tail.Through():
			return fmt.Errorf("%w: the archive ends at position %d, and %s shows that its log went further. So it has lost its newest objects",
				tail.NextIsMissing(), tail.Through(), o.Path)
		case relation == archive.Same, last.accepted, restored.Succeeds(o.lineage) == nil:
		case !o.takenOverWhole(tail, last):
			return fmt.Errorf("%s has commands that the archive lacks, from a catalog that ran before or after a restore", o.Path)
		}
	}
	return nil
}

// laterThan returns a file of the same cluster that has changes which restored lacks, or nil.
func (k knownOrders) laterThan(restored lineage.Lineage) *Orders {
	for _, o := range k {
		if o.lineage.Cluster == restored.Cluster && o.lineage.Head > restored.Head {
			return o
		}
	}
	return nil
}

func describeLater(later *Orders, restored lineage.Lineage) string {
	return fmt.Sprintf("%s was saved at position %d, and the archive ends at %d", later.Path, later.lineage.Head, restored.Head)
}
