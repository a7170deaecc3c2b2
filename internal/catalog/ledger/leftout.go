package ledger

import (
	"context"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// A LeftOut is a chain that an index has gone back in time from, and does not follow where its original later did.
// It is kept until the publisher has announced and its chain has caught up, or the operator accepts each provider as it is.
// Earlier rules have no such rows.
type LeftOut struct {
	Publisher peer.ID
	// Addrs are where the original read it. They are text from outside.
	Addrs []string
	// Providers are those that may lack changes.
	Providers []peer.ID
	// Head is the last that the original followed, until this index has passed it.
	Head cid.Cid
	// Forked is the original's Progress.Forked, if that is later. No head leads to what it applied on the abandoned branch.
	Forked    time.Time
	Announced bool
}

func (l *LeftOut) code(c *coder) {
	text(c, &l.Publisher)
	list(c, &l.Addrs, text)
	list(c, &l.Providers, text)
	c.cid(&l.Head)
	c.time(&l.Forked)
	c.flag(&l.Announced)
}

func leftOutKey(publisher peer.ID) []byte { return key(leftOutSpace, string(publisher)) }

// LeaveOut notes one in a restored table. It adds the providers that the table knows the publisher by.
func LeaveOut(t table.Writer, l LeftOut) {
	x := restoring(t)
	if l.Forked.Equal(x.chain(l.Publisher).Forked) {
		l.Forked = time.Time{}
	}
	for _, id := range x.spokenFor(l.Publisher) {
		if x.provider(id).Number != 0 && !slices.Contains(l.Providers, id) {
			l.Providers = append(slices.Clip(l.Providers), id)
		}
	}
	x.set(leftOutKey(l.Publisher), &l)
	x.commit()
}

// reviewLeftOut is for a publisher that has announced, or whose chain may have moved.
func (x *tx) reviewLeftOut(publisher peer.ID, announced bool) {
	var l LeftOut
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
		var l LeftOut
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
func (p *page) listLeftOut(s *state, after string) {
	p.fill(s, key(leftOutSpace), after, func(publisher string) {
		var l LeftOut
		s.load(leftOutKey(peer.ID(publisher)), &l)
		l.Providers = slices.DeleteFunc(l.Providers, func(id peer.ID) bool {
			return s.standing(id) == Denied || slices.Contains(s.policy(id).Revoked, l.Publisher)
		})
		if len(l.Providers) > 0 && s.standing(l.Publisher) != Denied {
			p.add(&l)
		}
	})
}

// LeftOut lists the chains whose later changes are missing.
func (c Client) LeftOut(ctx context.Context) ([]LeftOut, error) {
	return ask[LeftOut](ctx, c, &query{Kind: leftOutQuery})
}
