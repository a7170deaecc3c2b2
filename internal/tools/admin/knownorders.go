package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/hushdex/hushdex/internal/archive"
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

// readKnownOrders reads admin/orders, and the file that a cluster's orders go to while that one is kept. Neither need exist.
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

// showLeft reports whether the cluster has gone on without the archive that ends at tail, and holds restored.
func (k knownOrders) showLeft(tail archive.Segment, restored lineage.Lineage) (bool, error) {
	for _, o := range k {
		var saved archiving.Attachment
		if err := saved.Load(o.rows); err != nil {
			return false, err
		}
		refounded := o.lineage.Origin == restored.Origin && o.lineage.Refoundings > restored.Refoundings
		// A takeover that nothing follows is of a catalog that never ran, so the one before may have gone on.
		ofLastWriter := saved.Writer == tail.Writer || tail.TakesOver() && o.lineage.Cluster == restored.Cluster
		detached := saved.ID == tail.Attachment && saved.Detached
		attachedElsewhere := saved.ID != tail.Attachment && saved.After >= index.Position(tail.Through())
		if refounded || ofLastWriter && (detached || attachedElsewhere) {
			return true, nil
		}
	}
	return false, nil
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

// checkNothingLost returns an error if the archive that ends at tail is known to have gone further.
func (k knownOrders) checkNothingLost(tail archive.Segment) error {
	for _, o := range k {
		var saved archiving.Attachment
		var visible uint64
		if err := cmp.Or(saved.Load(o.rows), logstate.LoadRow(o.rows, visibleKey, &visible, codec.Uint[uint64])); err != nil {
			return err
		}
		if saved.ID == tail.Attachment && saved.Writer == tail.Writer && visible > tail.Through() {
			return fmt.Errorf("%w: the archive ends at position %d, and %s shows that position %d was visible. So it has lost its newest objects, "+
				"and a restore would undo their changes. Put them back, or add --accept-rollback", tail.NextIsMissing(), tail.Through(), o.Path, visible)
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
