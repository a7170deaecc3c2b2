package chain

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A probe follows a head back, and only reads. It ends at the chain's start, at the live cursor, or at what it seeks.
type probe struct {
	head, cursor cid.Cid
	seeks        sought
}

type sought uint8

const (
	// passedByChain is an advertisement that the live chain has gone past.
	passedByChain sought = iota
	// appliedByAny is also one that another chain has applied.
	appliedByAny
	// leftOutOrKept is one that a rebuild has left out, or before which none can have been.
	leftOutOrKept
)

func (s sought) is(v wire.Verdict) bool {
	if s == leftOutOrKept {
		return v.LeftOut || v.By != "" && !v.MayFollowLeftOut
	}
	return v.Own || s == appliedByAny && v.By != ""
}

// leadsThrough reports whether a head leads through the live cursor.
func (r *round) leadsThrough(live *round, head, cursor cid.Cid) (bool, error) {
	end, err := r.followBack(live, probe{head, cursor, passedByChain})
	return err == nil && end.Defined() && end == cursor, err
}

// followBack returns where a probe ends. It goes on where an earlier call has stopped.
func (r *round) followBack(live *round, p probe) (next cid.Cid, _ error) {
	if r.probes == nil || len(r.probes) > maxDeclined {
		r.probes = map[probe]cid.Cid{}
	}
	defer func() { r.probes[p] = next }()
	if p.seeks != leftOutOrKept { // which starts in the middle of a walk
		r.Source.Walk(p.head)
	}
	next = r.furthestFrom(p.head, p)
	for size := 1; next.Defined() && next != p.cursor; size = min(4*size, segmentAds) {
		ads, stuck := r.linksFrom(next, p, size)
		verdicts, err := live.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ads)
		if err != nil {
			return next, err
		}
		if i := slices.IndexFunc(verdicts, p.seeks.is); i >= 0 {
			return ads[i].CID, nil
		}
		if next = ads[len(ads)-1].CID; stuck != nil {
			return next, blockedAt(cid.Undef, "fetching advertisement %s, to see where head %s leads: %w", next, p.head, stuck)
		} else if size > 1 && r.timeIsUp() {
			return next, errPaused
		}
	}
	return next, nil
}

// furthestFrom returns how far a probe like p has come from id, or else id.
func (r *round) furthestFrom(id cid.Cid, p probe) cid.Cid {
	p.head = id
	if next, begun := r.probes[p]; begun {
		return next
	}
	return id
}

// linksFrom returns the CIDs of up to n advertisements of a probe. It has fetched all but the last, which may be undefined.
func (r *round) linksFrom(id cid.Cid, p probe, n int) (wire.Ads, error) {
	ads := wire.Ads{{CID: id}}
	for len(ads) < n && id.Defined() && id != p.cursor && (len(ads) == 1 || !r.timeIsUp()) {
		link, err := r.link(r.ctx, id)
		if err != nil {
			return ads, err
		}
		id = r.furthestFrom(link.Previous, p)
		ads = append(ads, wire.Ad{CID: id})
	}
	return ads, nil
}
