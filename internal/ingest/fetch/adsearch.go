package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/ingest/carmirror"
)

const (
	// maxAdsOfEntries bounds what a worker remembers of its searches, to about 70 MB.
	maxAdsOfEntries = 1 << 18
	// searchSlice is how long a search runs before its caller may do something else.
	searchSlice = 5 * time.Second
	// searchPause is the least time from the end of a search to the next from the same head, which finds again what was forgotten.
	searchPause = time.Hour
	// missingPause is the least time between requests for a missing advertisement, and how long one must be missing to end a search.
	missingPause = 2 * time.Second
)

var errSearching = errors.New("the chain is still being searched for their advertisement, which names their file in the CAR mirror")

// entriesOf names a publisher's entries. Another's chain may link to the same ones from an advertisement that no mirror has.
type entriesOf struct {
	publisher peer.ID
	root      cid.Cid
}

// An adSearch goes back through a chain, and notes which advertisement has which entries.
type adSearch struct {
	// turn holds a token while a caller searches, and covers the rest.
	turn chan struct{}
	// The search began at head, goes on at next, and ends before until. next is undefined once it has ended.
	head, next, until cid.Cid
	// wholeAt is when a search last came as far back as it could.
	wholeAt time.Time
	// missing is the advertisement at which it has ended short of the chain's start, if any. The publisher has said
	// that it lacks that one from missingSince until askedAt, which may be no more than a fault of its proxy.
	missing               cid.Cid
	missingSince, askedAt time.Time
}

// searchMirrors reads a block of some entries from the file of any advertisement that has them. r.ad, if set, has been tried.
func (c *Client) searchMirrors(ctx context.Context, r request, root cid.Cid) (block body, err error) {
	for deadline := time.Now().Add(searchSlice); ; {
		if r.ad, err = c.searchForAd(ctx, root, r.ad, deadline); err != nil {
			return body{}, err
		}
		if block, err = c.fromMirror(ctx, r); !errors.Is(err, carmirror.ErrAbsent) {
			return block, err
		}
	}
}

// searchForAd returns an advertisement, other than tried, that has some entries, or carmirror.ErrAbsent.
func (c *Client) searchForAd(ctx context.Context, root, tried cid.Cid, deadline time.Time) (cid.Cid, error) {
	s := &c.search
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return cid.Undef, ctx.Err()
	}
	for {
		if ad, found := c.network.adsOfEntries.Get(entriesOf{c.id, root}); found && ad != tried {
			return ad, nil
		} else if !s.next.Defined() && !s.restart(c.newestHead(), !found) && !s.resume() {
			return cid.Undef, s.outcome()
		} else if time.Now().After(deadline) {
			return cid.Undef, errSearching
		}
		ad, err := c.advertisement(ctx, s.next)
		if err == nil {
			err = c.noteEntries(ctx, ad)
		}
		switch {
		case err == nil && s.next == s.missing:
			s.next, s.missing = ad.Previous, cid.Undef
		case err == nil:
			s.next = ad.Previous
		case errors.Is(err, ErrMissing):
			s.endAtMissing()
		case errors.Is(err, ErrMalformed), errors.Is(err, ErrLimit):
			s.next, s.missing = cid.Undef, cid.Undef
		default:
			return cid.Undef, fmt.Errorf("%w: %s", errSearching, err.Error())
		}
		if !s.next.Defined() {
			s.wholeAt = time.Now()
		} else if s.next == s.until {
			s.next = cid.Undef
		}
	}
}

// noteEntries remembers which entries an advertisement has. Of several with the same, one that a mirror has is kept.
func (c *Client) noteEntries(ctx context.Context, ad *Advertisement) error {
	known, key := c.network.adsOfEntries, entriesOf{c.id, ad.Entries}
	if !ad.Entries.Defined() {
		return nil
	} else if other, found, _ := known.PeekOrAdd(key, ad.CID); !found || other == ad.CID {
		return nil
	}
	block, err := c.fromMirror(ctx, request{link: ad.Entries, ad: ad.CID, limit: MaxChunkSize})
	if block.release(); err == nil {
		known.Add(key, ad.CID)
	} else if errors.Is(err, carmirror.ErrAbsent) {
		return nil
	}
	return err
}

// restart begins another search, if that could find anything. It goes over old ground only for entries that may have been forgotten.
func (s *adSearch) restart(head cid.Cid, forgotten bool) bool {
	if s.until = s.head; forgotten && time.Since(s.wholeAt) >= searchPause {
		s.until = cid.Undef
	}
	if !head.Defined() || head == s.until {
		return false
	}
	s.head, s.next = head, head
	return true
}

func (s *adSearch) endAtMissing() {
	if s.askedAt = time.Now(); s.missing != s.next {
		s.missing, s.missingSince = s.next, s.askedAt
	}
	s.next = cid.Undef
}

// resume goes on at the missing advertisement, if it is time to ask for that again.
func (s *adSearch) resume() bool {
	if !s.missing.Defined() || time.Since(s.askedAt) < missingPause {
		return false
	}
	s.next, s.until = s.missing, cid.Undef
	return true
}

// outcome returns why a search that has ended has not found some entries.
func (s *adSearch) outcome() error {
	if s.missing.Defined() && s.askedAt.Sub(s.missingSince) < missingPause {
		return errSearching
	}
	return carmirror.ErrAbsent
}

// newestHead returns the last that the chain has followed, or cid.Undef.
func (c *Client) newestHead() cid.Cid {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.followed, *cmp.Or(c.stored.Load(), &cid.Undef))
}
