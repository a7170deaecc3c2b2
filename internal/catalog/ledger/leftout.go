package ledger

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

func leftOutKey(publisher peer.ID) []byte { return key(leftOutSpace, string(publisher)) }

// LeaveOut tells a restored table of a chain that it does not follow where its original later did.
func LeaveOut(t table.Writer, l wire.LeftOut) {
	x := restoring(t)
	x.recovery_LeaveOut(l)
	commit(x)
}

// recovery_LeaveOut notes a chain that the index does not follow, and adds the providers that the table knows its publisher by.
func (x *tx) recovery_LeaveOut(l wire.LeftOut) {
	if l.Forked.Equal(x.chain(l.Publisher).Forked) {
		l.Forked = time.Time{}
	}
	for _, id := range x.spokenFor(l.Publisher) {
		if x.provider(id).Number != 0 && !slices.Contains(l.Providers, id) {
			l.Providers = append(slices.Clip(l.Providers), id)
		}
	}
	x.set(leftOutKey(l.Publisher), &l)
}

// reviewLeftOut is for a publisher that has announced, or whose chain may have moved.
func (x *tx) reviewLeftOut(publisher peer.ID, announced bool) {
	var l wire.LeftOut
	if !x.load(leftOutKey(publisher), &l) {
		return
	}
	if l.Announced = l.Announced || announced; x.passed(l.Head, publisher) {
		l.Head = cid.Undef // since its row may be dropped
	}
	if l.Announced && !l.Head.Defined() && l.Forked.IsZero() {
		x.delete(leftOutKey(publisher))
	} else {
		x.set(leftOutKey(publisher), &l)
	}
}

// acceptLeftOut takes a provider off every one, and reports whether it was on any.
func (x *tx) acceptLeftOut(id peer.ID) (found bool) {
	x.scan(key(leftOutSpace), "", func(_ string, row []byte) bool {
		var l wire.LeftOut
		mustDecode(row, &l)
		if i := slices.Index(l.Providers, id); i >= 0 {
			found, l.Providers = true, slices.Delete(l.Providers, i, i+1)
			x.set(leftOutKey(l.Publisher), &l)
		}
		return true
	})
	return found
}

// listLeftOut passes over what the policy would reject anyway.
func listLeftOut(s *state, p *wire.Page, after string) {
	fillPage(s, p, key(leftOutSpace), after, func(publisher string) {
		var l wire.LeftOut
		s.load(leftOutKey(peer.ID(publisher)), &l)
		l.Providers = slices.DeleteFunc(l.Providers, func(id peer.ID) bool {
			return s.standing(id) == wire.Denied || slices.Contains(s.policy(id).Revoked, l.Publisher)
		})
		if len(l.Providers) > 0 && s.standing(l.Publisher) != wire.Denied {
			p.Add(&l)
		}
	})
}

// recovery_Announced is for a publisher that has announced, which a chain that was left out must do.
func (x *tx) recovery_Announced(publisher peer.ID) { x.reviewLeftOut(publisher, true) }

// recovery_ChainMoved is for a live chain that has taken a step.
func (x *tx) recovery_ChainMoved(publisher peer.ID) { x.reviewLeftOut(publisher, false) }
