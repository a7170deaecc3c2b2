package publisher

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A replacement that another has overridden may be all that lists some content. So its temporary context is removed only on
// the index's final word: that it has acknowledged a later first stage, or has for good passed over all that this context was given.

// maxUnfinished bounds the replacements of one context that gather while the index is away.
const maxUnfinished = 1000

// ErrTooManyReplacements refuses a replacement until the index has caught up with those before it, or the context is removed.
var ErrTooManyReplacements = fmt.Errorf("%d replacements of this context are waiting for the index: let them finish, or remove the context", maxUnfinished)

// dropOverridden removes what came before some replacements whose first stages are acknowledged. No later change makes that wrong.
func (c *chain) dropOverridden(ctx context.Context, inForce []replacement) error {
	return c.submit(ctx, &write{sign: func(e *extension) error {
		var ads []draft
		for _, r := range inForce {
			ads = append(ads, removeTemporaries(e.overriddenBy(r))...)
		}
		_, err := c.extend(e, ads, nil)
		return err
	}})
}

// makeRoom returns what helps a first stage that may be waiting for the room which overridden ones take up. An index
// reads in order, so it must be let past that stage to see their removal, and the stage is then sent again.
func (s *settling) makeRoom(ctx context.Context, t *tail, r replacement) []draft {
	sent := t.live[string(r.Temporary)]
	freed := slices.ContainsFunc(t.ads[slices.Index(t.ads, sent[0]):], func(ad *fetch.Advertisement) bool {
		return ad.Remove && temporaryID.Match(ad.ContextID) && familyOf(ad.ContextID) == familyOf(r.Temporary)
	})
	waits := func(status Status) bool { return status.State == "waiting" && !status.heldBack() }
	if !freed && len(t.overriddenBy(r)) == 0 || !s.allAre(ctx, sent[len(sent)-1:], waits) {
		return nil
	}
	ads := s.removeSpent(ctx, t, r)
	if len(ads) == 0 && !freed {
		return nil
	}
	ads = append(ads, notice(r.Target), notice(r.Temporary))
	for _, ad := range sent {
		ads = append(ads, addition(r.Temporary, ad.Entries, ad.Metadata, r.Target))
	}
	return ads
}

// removeSpent returns the removals of what the replacements before r have left, and no reader can be relying on.
func (s *settling) removeSpent(ctx context.Context, t *tail, r replacement) (ads []draft) {
	var passed []draft
	earlier := t.overriddenBy(r)
	for _, old := range slices.Backward(earlier) {
		// An earlier sending counts too, since its entries may have come late.
		given := slices.DeleteFunc(slices.Clone(t.ads), func(ad *fetch.Advertisement) bool { return !bytes.Equal(ad.ContextID, old.Temporary) })
		if s.allAre(ctx, given, Status.spent) {
			passed = append(passed, removal(old.Temporary))
		} else if s.allAre(ctx, t.live[string(old.Temporary)], Status.listed) {
			ads = removeTemporaries(t.overriddenBy(old))
			break
		}
	}
	// A second stage may have been passed over too, with a part of it in the target.
	if refilled := t.live[string(r.Target)]; len(refilled) > 1 && refilled[0].Remove && s.allAre(ctx, refilled[1:], Status.passedOver) {
		passed = append(passed, removal(r.Target))
	}
	// A lost branch may have sent the same again, and with success.
	if seen, err := s.index.reading(ctx, s.ID); err != nil || !s.isOnlyBranch(seen) {
		return ads
	}
	return append(ads, passed...)
}

// allAre reports whether the index gives each of some advertisements such a status.
func (s *settling) allAre(ctx context.Context, ads []*fetch.Advertisement, such func(Status) bool) bool {
	return !slices.ContainsFunc(ads, func(ad *fetch.Advertisement) bool {
		status, err := s.index.status(ctx, ad.CID)
		return err != nil || !such(status)
	})
}
