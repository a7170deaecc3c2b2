package repair

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/archival"
	"github.com/hushdex/hushdex/internal/node/replica/manifest"
)

// A group that has no whole node is refilled from the archive, in the same three stages as from another node: the records,
// the log since they were read, and the entries. But archived pages may be a week old, and a page is of use only to a store
// that has followed its slots since. So a refill starts with an empty store, which takes the present shard map at once.

// starvedAfter is how long a node that has some of its slots waits for a page from its group, before it gives them up for a refill.
const starvedAfter = 10 * time.Second

var errGroupLost = errors.New("no node of the group is complete, so it is restored from the archive")

// lackedSlots returns the missing ones that the node's group owns, or will once all that the node has logged is published.
func (r *Repairer) lackedSlots() index.Spans {
	stored := r.cfg.Stored
	return stored.Owned.With(r.cfg.Log.Ahead().Owned.Within(stored.Wanted)...).Without(stored.Held)
}

// refilling reports whether the store was begun from the archive, and is not whole yet.
func (r *Repairer) refilling() bool {
	return r.records != nil && r.records.archived != nil || len(r.cfg.Stored.Followed) > 0
}

// OnOffer takes the leader's word on the archive.
func (r *Repairer) OnOffer(m *archivepb.RefillOffer) { r.cfg.Archive.OnOffer(m, r.refilling()) }

// planRefill returns nil unless only the archive can fill the node, and cannot fill the store that it has.
func (r *Repairer) planRefill() *Restart {
	archive, stored := r.cfg.Archive, r.cfg.Stored
	r.replaysArchive = r.replaysArchive && archive.Reaches(r.cfg.Log.Durable().Position)
	if r.records == nil && !r.cfg.Log.Trimmed() && !r.replaysArchive && len(stored.Missing()) == 0 {
		archive.Release()
		return nil
	}
	archive.Ask()
	offer, readable := archive.Offer()
	held := r.wholeSlots()
	starved := offer.Need == archivepb.RefillOffer_NEED_CERTAIN && r.cfg.Env.Now()-r.pager.receivedAt >= starvedAfter
	switch {
	case !readable || !archive.Needed() || r.cfg.Catalog.Contradicted() || r.cfg.Damage.Any() || r.fills(offer), len(held) > 0 && !starved:
		archive.ForgetProof()
		return nil
	case len(held) > 0 && !archive.Proves(held):
		return nil
	}
	return r.restart(errGroupLost, &Start{Archived: &offer}, held)
}

// fills reports whether an offer has all that the present store lacks.
func (r *Repairer) fills(offer archival.Offer) bool {
	if r.records != nil {
		return r.records.archived != nil && r.records.archived.Copy.Folder == offer.Copy.Folder
	}
	hasLog := !r.cfg.Log.Trimmed() || r.cfg.Log.Durable().Position >= offer.Copy.ReadFrom()
	return hasLog && archivedSlots(r.cfg.Stored, offer).Includes(r.lackedSlots())
}

// archivedSlots returns those that an offer's pages would make whole.
func archivedSlots(stored *manifest.Manifest, offer archival.Offer) index.Spans {
	if offer.Copy.ReadFrom() < stored.FollowedFrom {
		return nil
	}
	return stored.Followed
}

// beginRefill turns the manifest for the first archived page of records into one that has the offer's
// shard map. The store is not exact, and so gives no page to others, until it has reached that map's position.
func beginRefill(next *manifest.Manifest, offer *archival.Offer) {
	next.Assignment = next.Under(offer.Map, next.Name)
	next.Followed, next.FollowedFrom, next.ExactFrom = next.Wanted, next.Position(), max(next.ExactFrom, offer.Published)
}

// FetchFromArchive reports whether the archive stands in for the members' log now. If so, it asks for the next feed.
func (r *Repairer) FetchFromArchive() bool {
	archive, after := r.cfg.Archive, r.cfg.Log.Durable().Position
	r.replaysArchive = (r.replaysArchive || r.cfg.Log.Trimmed() && (r.refilling() || archive.Needed())) && archive.Reaches(after)
	if r.replaysArchive {
		archive.Fetch(after, r.cfg.Log.Slots())
	}
	return r.replaysArchive
}

// awaitsArchivedLog reports whether a refill should go on, though the members cannot feed it.
func (r *Repairer) awaitsArchivedLog() bool {
	archive := r.cfg.Archive
	mayYetReach := r.proof == nil && r.cfg.Env.Now()-r.pager.receivedAt < starvedAfter // The pages of a proof are no progress.
	return r.refilling() && (archive.Needed() || archive.Reaches(r.cfg.Log.Durable().Position) || mayYetReach)
}

// describeRefill returns "" unless the node depends on the archive.
func (r *Repairer) describeRefill() string {
	switch archive, stored := r.cfg.Archive, r.cfg.Stored; {
	case archive.Trouble() != nil && (archive.Needed() || r.refilling()):
		return fmt.Sprintf("it cannot be restored from the archive: %v", archive.Trouble())
	case r.replaysArchive || r.refilling() && !stored.Exact():
		return fmt.Sprintf("copying the records and the log from the archive, now at position %d", stored.Position())
	case r.refilling():
		return fmt.Sprintf("copying %d of %d slots from the archive", stored.Missing().Len(), stored.Wanted.Len())
	}
	return ""
}
