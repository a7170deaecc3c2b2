package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

// A rebuild reads each chain whole. If publishers took turns, an old removal by one may then defeat a later addition by another.
// That can only affect contexts which the rebuild has touched. So each step compares those that it changes with the live ones.

// A difference is the row of a context that differs.
type difference struct {
	// OtherEntries means that the draft's context has an entries link which the live one lacked.
	OtherEntries bool
}

func (d *difference) code(c *coder) { c.flag(&d.OtherEntries) }

func differenceKey(provider peer.ID, contextID []byte) []byte {
	return key(differenceSpace, string(provider), string(contextID))
}

func (s *state) liveContext(provider peer.ID, id []byte) *contextRecord {
	return s.live.context(s.live.provider(provider).Number, id)
}

// compares reports whether the step is that of a rebuild with more than one publisher.
func (x *tx) compares() bool { return x.rebuild != nil && len(x.rebuild.Parts) > 1 }

// compareLink is for entries that a draft's context gets, or for an undefined link if it is removed.
func (x *tx) compareLink(provider peer.ID, id []byte, link cid.Cid) {
	if !x.compares() {
		return
	}
	number, live := x.live.provider(provider).Number, x.liveContext(provider, id)
	if k := string(differenceKey(provider, id)); !link.Defined() {
		x.otherEntries[k] = false
	} else if !x.hasLink(number, live, link) && !x.owes(number, live, link) {
		x.otherEntries[k] = true
	}
}

// compareContext notes whether a context that the step has changed now differs.
func (x *tx) compareContext(provider peer.ID, id []byte, c *contextRecord) {
	if !x.compares() {
		return
	}
	var d difference
	k := differenceKey(provider, id)
	differed := x.load(k, &d)
	if other, changed := x.otherEntries[string(k)]; changed {
		d.OtherEntries = other
	}
	if d.describe(x.liveContext(provider, id), c) != "" {
		x.set(k, &d)
	} else if differed {
		x.delete(k)
	}
}

// describe says what the swap would do to a context, or returns "".
func (d *difference) describe(live, next *contextRecord) string {
	fewer := uint64(len(next.Links)) < uint64(len(live.Links))+live.Owed || len(next.Links) == inlineLinks && next.Hashes < live.Hashes
	switch {
	case live.life() != 0 && next.life() == 0:
		return "would be removed"
	case live.life() == 0 && next.life() != 0:
		return "would be added"
	case d.OtherEntries || fewer:
		return "would have other entries"
	case !bytes.Equal(live.Metadata, next.Metadata):
		return "would have other metadata"
	case !bytes.Equal(encode(&live.Extension), encode(&next.Extension)):
		return "would have other extended providers"
	}
	return ""
}

// differences describes up to limit of the ways in which the swap would change what the rebuild has touched, of the providers whose publishers took turns.
func (d draft) differences(limit int) (found []string) {
	if d.rebuild.OrderInDoubt != "" {
		found = append(found, fmt.Sprintf("%s may differ in any context: lookups show too little to compare with", d.rebuild.OrderInDoubt))
	}
	for _, id := range d.rebuild.TookTurns {
		live, next := d.live.provider(id), d.provider(id)
		if len(next.Addrs) > 0 && !slices.Equal(live.Addrs, next.Addrs) {
			found = append(found, fmt.Sprintf("%s would have the addresses %q", id, next.Addrs))
		}
		if next.ExtendedBy.Defined() && !bytes.Equal(encode(&Extension{Providers: live.Extended}), encode(&Extension{Providers: next.Extended})) {
			found = append(found, fmt.Sprintf("%s would have other extended providers", id))
		}
		d.scan(differenceKey(id, nil), "", func(contextID string, value []byte) bool {
			var row difference
			mustDecode(value, &row)
			liveContext := d.liveContext(id, []byte(contextID))
			if d.rebuild.Converted && liveContext.life() == 0 {
				return true // which is what it is there for
			}
			what := row.describe(liveContext, d.context(next.Number, []byte(contextID)))
			found = append(found, fmt.Sprintf("%s context %q: %s", id, contextID, cmp.Or(what, "has changed since it was compared")))
			return len(found) < limit
		})
	}
	return found[:min(len(found), limit)]
}
