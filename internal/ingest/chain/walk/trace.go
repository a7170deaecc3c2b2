package walk

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// A Trace follows a head back, and only reads. It ends at the chain's start, at Cursor, or at what it seeks.
type Trace struct {
	Head, Cursor cid.Cid
	Seeks        Sought
}

// Sought is the kind of advertisement at which a Trace ends.
type Sought uint8

const (
	// PassedByChain is an advertisement that the live chain has gone past.
	PassedByChain Sought = iota
	// AppliedByAny is also one that another chain has applied.
	AppliedByAny
	// LeftOutOrKept is one that a rebuild has left out, or before which none can have been.
	LeftOutOrKept
)

func (s Sought) is(v wire.Verdict) bool {
	if s == LeftOutOrKept {
		return v.LeftOut || v.By != "" && !v.MayFollowLeftOut
	}
	return v.Own || s == AppliedByAny && v.By != ""
}

// A Tracer remembers how far each trace has come, so that it can go on in a later round.
type Tracer struct{ reached map[Trace]cid.Cid }

// Forget makes all traces start again.
func (t *Tracer) Forget() { t.reached = nil }

// LeadsThrough reports whether a head leads through cursor. The rounds are as for Follow.
func (t *Tracer) LeadsThrough(r, live *round.Round, head, cursor cid.Cid) (bool, error) {
	end, err := t.Follow(r, live, Trace{head, cursor, PassedByChain})
	return err == nil && end.Defined() && end == cursor, err
}

// Follow returns where a trace ends. It fetches in round r, and asks the ledger as the live chain's round does.
func (t *Tracer) Follow(r, live *round.Round, trace Trace) (next cid.Cid, _ error) {
	if t.reached == nil || len(t.reached) > round.MostRemembered {
		t.reached = map[Trace]cid.Cid{}
	}
	defer func() { t.reached[trace] = next }()
	if trace.Seeks != LeftOutOrKept { // which starts in the middle of a walk
		r.Source.Walk(trace.Head)
	}
	next = t.furthestFrom(trace.Head, trace)
	for size := 1; next.Defined() && next != trace.Cursor; size = min(4*size, backlog.SegmentAds) {
		ads, stuck := t.linksFrom(r, next, trace, size)
		verdicts, err := live.Verdicts(ads)
		if err != nil {
			return next, err
		}
		if i := slices.IndexFunc(verdicts, trace.Seeks.is); i >= 0 {
			return ads[i].CID, nil
		}
		if next = ads[len(ads)-1].CID; stuck != nil {
			return next, round.Blockedf(cid.Undef, "fetching advertisement %s, to see where head %s leads: %w", next, trace.Head, stuck)
		} else if size > 1 && r.TimeIsUp() {
			return next, round.ErrPaused
		}
	}
	return next, nil
}

// furthestFrom returns how far a trace like this one has come from id, or else id.
func (t *Tracer) furthestFrom(id cid.Cid, trace Trace) cid.Cid {
	trace.Head = id
	if next, begun := t.reached[trace]; begun {
		return next
	}
	return id
}

// linksFrom returns the CIDs of up to n advertisements of a trace. It has fetched all but the last, which may be undefined.
func (t *Tracer) linksFrom(r *round.Round, id cid.Cid, trace Trace, n int) (wire.Ads, error) {
	ads := wire.Ads{{CID: id}}
	for len(ads) < n && id.Defined() && id != trace.Cursor && (len(ads) == 1 || !r.TimeIsUp()) {
		link, err := r.Link(r.Ctx, id, ahead.Room{Ads: n - len(ads), Bytes: limits.LightAds})
		if err != nil {
			return ads, err
		}
		id = t.furthestFrom(link.Previous, trace)
		ads = append(ads, wire.Ad{CID: id})
	}
	return ads, nil
}
