package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
)

// A stray is a temporary context that a lost branch has left at the index. It may be all that holds some of its target's content.
// So it goes only after a removal or replacement of the target that is newer than that branch: one that this Publisher has made,
// or one that the index has applied since it left that branch.

var errStrayStays = errors.New("the index still lists content of the context under a temporary one, from a replacement that the folder lacks " +
	"and that may be newer than this change: remove or replace the context again")

// withdrawals are the removals and replacements whose strays a sweep has yet to look for, by familyOf.
type withdrawals struct {
	mu sync.Mutex
	// owed is true for a removal, and false for a replacement, which counts once it has ended.
	owed map[string]bool
	// cleared has the last advertisement that removed a stray.
	cleared map[string]cid.Cid
	// kept has those whose strays stay. It is nil until a sweep has looked.
	kept map[string]bool
}

func newWithdrawals() *withdrawals {
	return &withdrawals{owed: map[string]bool{}, cleared: map[string]cid.Cid{}}
}

// note takes changes that are saved.
func (w *withdrawals) note(changes []Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, change := range changes {
		if change.Remove || change.Replace {
			family := tag(change.ContextID)
			w.owed[family] = w.owed[family] || change.Remove
		}
	}
}

func (w *withdrawals) pending() map[string]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.owed)
}

func (w *withdrawals) finish(done map[string]bool, cleared map[string]cid.Cid, kept []Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.kept = map[string]bool{}
	for _, stray := range kept {
		w.kept[familyOf(stray.ContextID)] = true
	}
	for family := range done {
		delete(w.owed, family)
	}
	maps.Copy(w.cleared, cleared)
}

// await returns the advertisement that removes a withdrawn context's strays, or cid.Undef once it is known to have none.
// It returns errStrayStays if it has some, and no withdrawal is owed.
func (w *withdrawals) await(ctx context.Context, target []byte) (cid.Cid, error) {
	for family := tag(target); ; {
		w.mu.Lock()
		_, owed := w.owed[family]
		ad, looked, stays := w.cleared[family], w.kept != nil, w.kept[family]
		w.mu.Unlock()
		if !owed && stays {
			return cid.Undef, errStrayStays
		} else if !owed && looked {
			return ad, nil
		}
		select {
		case <-ctx.Done():
			return cid.Undef, fmt.Errorf("%w: the index may still list the content under a temporary context", context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
}

// followsLostBranches reports whether the index has applied ad since it last left another branch, and is still on this one.
func (p *Publisher) followsLostBranches(ctx context.Context, ad cid.Cid) (bool, error) {
	applied, err := p.index.application(ctx, ad)
	if err != nil {
		return false, err
	}
	seen, err := p.index.reading(ctx, p.ID())
	return applied.Indexed && !seen.Forked.IsZero() && !applied.Since.Before(seen.Forked) && seen.Head.Defined() && p.Has(seen.Head), err
}

// removeStrays returns the removals of a target's strays, which are among some temporary contexts.
func (u *underWay) removeStrays(target []byte, temporaries []Context) (ads []draft) {
	for _, held := range temporaries {
		isHeld := func(r replacement) bool { return bytes.Equal(r.Temporary, held.ContextID) }
		if familyOf(held.ContextID) == tag(target) && !bytes.Equal(held.ContextID, target) && !slices.ContainsFunc(u.replacements, isHeld) {
			ads = append(ads, removal(held.ContextID))
		}
	}
	return ads
}
