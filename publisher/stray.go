package publisher

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
)

// A stray is a temporary context that a lost branch has left at the index. It may be all that holds some of its target's content.
// So it goes only once this Publisher has removed or replaced the target. No other removal counts, since it may be older than that branch.

// withdrawals are the removals and replacements whose strays a sweep has yet to look for, by familyOf.
type withdrawals struct {
	mu sync.Mutex
	// owed is true for a removal, and false for a replacement, which counts once it has ended.
	owed map[string]bool
	// cleared has the last advertisement that removed a stray.
	cleared map[string]cid.Cid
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

func (w *withdrawals) finish(done map[string]bool, cleared map[string]cid.Cid) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for family := range done {
		delete(w.owed, family)
	}
	maps.Copy(w.cleared, cleared)
}

// await returns the advertisement that removes a withdrawn context's strays, or cid.Undef once it is known to have none.
func (w *withdrawals) await(ctx context.Context, target []byte) (cid.Cid, error) {
	for family := tag(target); ; {
		w.mu.Lock()
		_, owed := w.owed[family]
		ad := w.cleared[family]
		w.mu.Unlock()
		if !owed {
			return ad, nil
		}
		select {
		case <-ctx.Done():
			return cid.Undef, fmt.Errorf("%w: the index may still list the content under a temporary context", context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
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
