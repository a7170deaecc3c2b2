// Package agreement checks that the members get the same outcomes from the same steps.
//
// Raft makes the members agree on the steps, but each works out their outcomes by itself, and feeds nodes from that.
// So followers tell the leader the digest of their outcomes. A round's target is a position on which a majority
// agrees, and its digest goes with every fetch, report and publication.
package agreement

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// memberTimeout is how long after its last report a member's mismatch stops counting.
const memberTimeout = 2 * time.Second

const cure = "stop it, empty its folder, and start it with the same program as the others"

// A Tracker is what one leader knows of the other members' outcomes.
type Tracker struct {
	log  *logstate.Leader
	self loop.Addr

	peers  map[loop.Addr]*peer
	agreed index.Position
	// agreedAt is when agreed last moved, or last was the head of the log.
	agreedAt time.Duration
}

type peer struct {
	newest  logstate.Checkpoint
	heardAt time.Duration
	// unchecked is the oldest checkpoint that the leader has yet to apply. Keeping
	// it lets a leader that is always behind its followers still compare some.
	unchecked logstate.Checkpoint
	// matched is the newest position at which the digests were equal. mismatched is the first at which they differ, or 0.
	matched, mismatched index.Position
}

// NewTracker starts from the published position.
func NewTracker(log *logstate.Leader, self loop.Addr) *Tracker {
	return &Tracker{log: log, self: self, peers: map[loop.Addr]*peer{}, agreed: log.Published, agreedAt: log.Since}
}

// NoteReport takes a follower's newest checkpoint, and reports whether that is a new one for Compare.
func (t *Tracker) NoteReport(from loop.Addr, newest logstate.Checkpoint) (moved bool) {
	p := t.peers[from]
	if p == nil {
		p = &peer{}
		t.peers[from] = p
	}
	moved = newest != p.newest
	if newest.At < p.mismatched {
		p.mismatched = 0 // it has started again, and is judged afresh
	}
	p.newest, p.heardAt = newest, t.log.Now()
	if p.unchecked.At == 0 {
		p.unchecked = newest
	}
	return moved
}

// compare checks what a member has reported against the leader's own outcomes.
func (p *peer) compare(own logstate.Checkpoints) {
	for _, theirs := range [...]logstate.Checkpoint{p.unchecked, p.newest} {
		if own.Contradict(theirs) && p.mismatched == 0 {
			p.mismatched = theirs.At
		} else if theirs.At <= own.Newest().At && own.DigestAt(theirs.At) == theirs.Digest {
			p.matched = max(p.matched, theirs.At)
		}
	}
	if p.matched >= p.mismatched { // it has since copied another's table
		p.mismatched = 0
	}
	if p.unchecked.At <= own.Newest().At {
		p.unchecked = logstate.Checkpoint{}
	}
}

// Compare returns the newest position on which a majority of the members has had the same outcomes.
func (t *Tracker) Compare(members []loop.Addr) (agreed index.Position) {
	matched := make([]index.Position, len(members))
	for i, addr := range members {
		if addr == t.self {
			matched[i] = t.log.Checkpoints.Newest().At
		} else if p := t.peers[addr]; p != nil {
			p.compare(t.log.Checkpoints)
			matched[i] = p.matched
		}
	}
	slices.Sort(matched)
	if majority := matched[(len(matched)-1)/2]; majority > t.agreed || t.agreed >= t.log.Head {
		t.agreed, t.agreedAt = max(t.agreed, majority), t.log.Now()
	}
	return t.agreed
}

// Waited returns how long committed steps have waited for the members to agree on any more.
func (t *Tracker) Waited() time.Duration {
	if t.agreed >= t.log.Head {
		return 0
	}
	return t.log.Now() - t.agreedAt
}

// OwnMismatch says so if a member's outcomes differ from the published ones, or returns "". Any member can check that.
func OwnMismatch(v *logstate.View, self loop.Addr) string {
	if !v.Checkpoints.Contradict(logstate.Checkpoint{At: v.Published, Digest: v.Digest}) {
		return ""
	}
	return fmt.Sprintf("the outcomes of catalog member %s differ from those published at position %d: %s", self, v.Published, cure)
}

// Mismatch names a member that is known to have had other outcomes than the rest, or returns "".
func (t *Tracker) Mismatch() string {
	if own := OwnMismatch(t.log.View, t.self); own != "" {
		return own
	}
	members := t.log.Members()
	var differing []loop.Addr
	for _, addr := range members {
		if p := t.peers[addr]; p != nil && p.mismatched != 0 && t.log.Now()-p.heardAt < memberTimeout {
			differing = append(differing, addr)
		}
	}
	if len(differing) == 0 {
		return ""
	}
	odd, others := differing[0], "the leader's"
	if len(differing) > len(members)/2 {
		odd, others = t.self, "most members'"
	}
	return fmt.Sprintf("the outcomes of catalog member %s differ from %s by position %d: %s", odd, others, t.peers[differing[0]].mismatched, cure)
}

// DescribeStall tells operators why the members have kept steps from being published for so long, or returns "".
func (t *Tracker) DescribeStall(after time.Duration) string {
	if t.Waited() >= after {
		return fmt.Sprintf("waiting for the leader and a majority of the catalog's members to apply the steps past position %d", t.agreed)
	}
	return ""
}
