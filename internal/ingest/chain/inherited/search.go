package inherited

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// searchStretchAds is how many advertisements a search fetches before it asks the ledger.
const searchStretchAds = 16

// A Search finds the start of a list that an earlier release began, which left only a mark on each rejected advertisement.
// It follows the chain back from the live cursor, to the provider's last applied advertisement or to one that was skipped unread.
type Search struct{ over bool }

// Run goes on with the search, if the round's list needs one. In the end the walker's backlog has what it has found.
// It takes and returns the Sequence up to which the ledger need name no listed advertisement.
func (s *Search) Run(r *round.Round, walks *walk.Walker, through uint64) (uint64, error) {
	if !r.Chain.Lists[0].Search || s.over {
		return through, nil
	}
	w := walks.Current()
	if w == nil {
		w, through = walks.Begin(r.Chain.Goal.Cursor), r.Chain.Sequence
	}
	for w.Findings().Next.Defined() {
		if err := searchStretch(r, w); err != nil {
			return through, err
		} else if r.TimeIsUp() {
			return through, round.ErrPaused
		}
	}
	walks.ReplaceBacklog()
	s.over = true
	return through, nil
}

func searchStretch(r *round.Round, w *walk.Walk) error {
	var ads wire.Ads
	var stuck error
	next := w.Findings().Next
	for next.Defined() && len(ads) < searchStretchAds && stuck == nil {
		var ad wire.Ad
		if ad, stuck = r.Fetch(next); stuck == nil {
			ads, next = append(ads, ad), ad.Previous
		} else if next == r.Chain.Cursor || next == r.Chain.Missed {
			next, stuck = cid.Undef, nil
		}
	}
	ads = slices.DeleteFunc(ads, func(ad wire.Ad) bool { return ad.Provider != r.Ledger.Scope.List })
	verdicts, err := r.Verdicts(ads)
	if err != nil {
		return err
	}
	var listed wire.Ads
	var removals []backlog.ContextKey
	for i, v := range verdicts {
		if v.By != "" {
			next, stuck = cid.Undef, nil
			break
		}
		if !v.Done && v.Action != wire.Reject {
			if listed = append(listed, ads[i]); ads[i].Remove {
				removals = append(removals, backlog.KeyOf(&ads[i]))
			}
		}
	}
	if err := w.Add(listed, removals, next); err != nil {
		return round.Blockedf(cid.Undef, "%w", err)
	}
	if stuck != nil {
		return round.Blockedf(next, "fetching advertisement %s, in search of those that were rejected before: %w; `hushdex provider skip %s` ends the search there", next, stuck, r.Publisher)
	}
	return nil
}
