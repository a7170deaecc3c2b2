package recovery

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

func leftOutKey(publisher peer.ID) []byte { return rows.Key(rows.LeftOutSpace, string(publisher)) }

// LeaveOut notes a chain that the index does not follow, and adds the providers that the table knows its publisher by.
func LeaveOut(x *rows.Tx, l wire.LeftOut) {
	if l.Forked.Equal(x.Chain(l.Publisher).Forked) {
		l.Forked = time.Time{}
	}
	for _, id := range policy.SpokenFor(x.State, l.Publisher) {
		if x.Provider(id).Number != 0 && !slices.Contains(l.Providers, id) {
			l.Providers = append(slices.Clip(l.Providers), id)
		}
	}
	x.Set(leftOutKey(l.Publisher), &l)
}

// reviewLeftOut is for a publisher that has announced, or whose chain may have moved.
func reviewLeftOut(x *rows.Tx, publisher peer.ID, announced bool) {
	var l wire.LeftOut
	if !x.Load(leftOutKey(publisher), &l) {
		return
	}
	l.Announced = l.Announced || announced
	if history.Passed(x.State, l.Head, publisher) {
		l.Head = cid.Undef // since its row may be dropped
	}
	if l.Announced && !l.Head.Defined() && l.Forked.IsZero() {
		x.Delete(leftOutKey(publisher))
	} else {
		x.Set(leftOutKey(publisher), &l)
	}
}

// AcceptLeftOut takes a provider off every one, and reports whether it was on any.
func AcceptLeftOut(x *rows.Tx, id peer.ID) (found bool) {
	x.Scan(rows.Key(rows.LeftOutSpace), "", func(_ string, row []byte) bool {
		var l wire.LeftOut
		rows.MustDecode(row, &l)
		if i := slices.Index(l.Providers, id); i >= 0 {
			found, l.Providers = true, slices.Delete(l.Providers, i, i+1)
			x.Set(leftOutKey(l.Publisher), &l)
		}
		return true
	})
	return found
}

// ListLeftOut passes over what the policy would reject anyway.
func ListLeftOut(s *rows.State, p *wire.Page, after string) {
	rows.FillPage(s, p, rows.Key(rows.LeftOutSpace), after, func(publisher string) {
		var l wire.LeftOut
		s.Load(leftOutKey(peer.ID(publisher)), &l)
		l.Providers = slices.DeleteFunc(l.Providers, func(id peer.ID) bool {
			return policy.Standing(s, id) == operator.Denied || slices.Contains(s.Policy(id).Revoked, l.Publisher)
		})
		if len(l.Providers) > 0 && policy.Standing(s, l.Publisher) != operator.Denied {
			p.Add(&l)
		}
	})
}

// Announced notes that a publisher has announced, which one that was left out must do.
func Announced(x *rows.Tx, publisher peer.ID) { reviewLeftOut(x, publisher, true) }

// ChainMoved checks whether a chain that was left out has now caught up.
func ChainMoved(x *rows.Tx, publisher peer.ID) { reviewLeftOut(x, publisher, false) }
