package publish

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// blockInterval is how often a replacement that waits asks what the index is stuck at.
const blockInterval = time.Second

// contentQuota matches the reasons for a wait that a removal can end. A publisher's quota of advertisements is none.
var contentQuota = regexp.MustCompile(`the provider .* quota of`)

// entriesLink matches the CID of a chunk that putEntries wrote.
var entriesLink = regexp.MustCompile(`bafyrei[a-z2-7]{52}`)

var errUnblocked = errors.New("the chain has a new head")

// unblock handles an index that is stuck for good at content that a replacement withdraws: it is past the quota, or the folder
// has lost it. The first stage waits behind that, and the index goes on only if it sees a removal. So the removals of the second
// stage are appended at once, and errUnblocked is returned. The temporary context is not removed, so the index cannot
// supersede it, and reaches those removals only after it.
func (s *settling) unblock(ctx context.Context) error {
	chain, _ := s.index.reading(ctx, s.ID) // it is asked again
	if chain == nil {
		return nil
	}
	links := entriesLink.FindAllString(chain.Reason, -1)
	lost := func(link string) bool {
		block, err := cid.Decode(link)
		return err == nil && !s.Has(block)
	}
	if !contentQuota.MatchString(chain.Reason) && !slices.ContainsFunc(links, lost) {
		return nil
	}
	lock, err := s.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	t, err := s.tailAfter(cid.Undef)
	if err != nil {
		return err
	}
	for _, live := range t.live {
		for _, ad := range live {
			// An index that fetches entries again is blocked at no advertisement, and names only their link.
			if ad.Entries.Defined() && (ad.CID == chain.Blocked || !chain.Blocked.Defined() && slices.Contains(links, ad.Entries.String())) {
				if err := s.withdraw(ctx, t, ad); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// withdraw appends the removals of a replacement that is in its first stage and is to withdraw stuck, if there is one. The caller holds the lock.
func (s *settling) withdraw(ctx context.Context, t *tail, stuck *fetch.Advertisement) error {
	target := targetOf(stuck)
	if target == nil {
		target = stuck.ContextID
	}
	all := t.replacing(target)
	if len(all) == 0 {
		return nil
	}
	r := all[len(all)-1]
	if r.emptied || bytes.Equal(r.temporary, stuck.ContextID) {
		return nil
	}
	// A first stage that cannot be read, or is known to be passed over, holds nothing.
	for _, ad := range t.live[string(r.temporary)] {
		if status, err := s.index.status(ctx, ad.CID); err != nil || status.passedOver() || !s.Has(ad.Entries) {
			return nil
		}
	}
	if _, err := s.commit(t.emptying(r), nil); err != nil {
		return err
	}
	return errUnblocked
}
