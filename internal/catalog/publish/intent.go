package publish

import (
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Lookups are in doubt while the nodes prepare, and then while the publication commits. If a commit has to reach another region,
// the two overlap: the leader logs its intent as it asks the nodes, and publishes as soon as they have prepared.
// The price is that a new leader cannot end the doubt by its log, and must finish that round. See journal/regions.md.

// proposeIntent leaves out a round with a new shard map, which a later leader could cancel.
func (r *Rounds) proposeIntent() {
	if r.intended < r.target && r.targetMap == r.publishedMap && r.cfg.MajorityIsFar() && r.cfg.Answering() {
		if _, ok := r.log.Propose(logstate.Intent(r.target).Encode()); ok {
			r.intended = r.target
		}
	}
}

// Visible returns the published position and its digest. The log may not have it yet.
func (r *Rounds) Visible() (index.Position, replication.Digest) {
	if r.proposed > r.log.Published && r.proposed <= r.log.MayBePublished() {
		return r.proposed, r.log.Checkpoints.DigestAt(r.proposed)
	}
	return r.log.Published, r.log.Digest
}

// Announce tells every node and front the published position, if that has moved.
func (r *Rounds) Announce() {
	if published, _ := r.Visible(); published > r.announced {
		r.announced, r.restUntil = published, r.log.Now()+min(r.log.Now()-r.doubtedAt, minRoundGap)
		r.Broadcast()
	}
}
