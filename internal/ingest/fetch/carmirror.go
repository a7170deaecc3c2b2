package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/carmirror"
)

// shortestLead keeps two sources that are both quick from being asked for every block.
const shortestLead = 10 * time.Millisecond

// A contest decides whether a client asks its publisher or the CAR mirrors first for one kind of block.
type contest struct {
	mirrorLeads atomic.Bool
	// publisherTook and mirrorTook are the times in which each last gave a block.
	publisherTook, mirrorTook atomic.Int64
}

// An outcome is a checked block, or why it has none.
type outcome struct {
	fromMirror bool
	block      body
	err        error
}

// orMirror returns a block from the publisher or from a CAR mirror, whichever is sooner. It starts with the last winner, and
// asks the other once that has failed, or has taken twice as long as the other last did. r.ad names the mirror's file.
func (c *Client) orMirror(ctx context.Context, r request, fromPublisher func(context.Context) (body, error)) (body, error) {
	if c.network.mirrors == nil || !r.ad.Defined() {
		return fromPublisher(ctx)
	}
	race := &c.entriesContest
	if r.ad == r.link {
		race = &c.adContest
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	enter := func(mirror bool) {
		c.network.detached.Go(func() {
			o, began := outcome{fromMirror: mirror}, time.Now()
			if mirror {
				o.block, o.err = c.fromMirror(ctx, r)
			} else {
				o.block, o.err = fromPublisher(ctx)
			}
			// The loser would have needed at least as long as it was given.
			if took := int64(time.Since(began)); o.err == nil || ctx.Err() != nil && took > race.took(mirror).Load() {
				race.took(mirror).Store(took)
			}
			select {
			case outcomes <- o:
			case <-ctx.Done():
				o.block.release()
			}
		})
	}
	leader := race.mirrorLeads.Load()
	enter(leader)
	lead := time.NewTimer(max(2*time.Duration(race.took(!leader).Load()), shortestLead))
	defer lead.Stop()
	for failures := map[bool]error{}; ; {
		select {
		case <-ctx.Done():
			return body{}, failure(ErrUnreachable, ctx.Err())
		case <-lead.C:
			enter(!leader)
		case o := <-outcomes:
			if o.err == nil {
				race.mirrorLeads.Store(o.fromMirror)
				return o.block, nil
			}
			if failures[o.fromMirror] = o.err; len(failures) == 2 {
				return body{}, bothFailed(failures[false], failures[true])
			} else if lead.Stop() {
				enter(!leader)
			}
		}
	}
}

func (r *contest) took(mirror bool) *atomic.Int64 {
	if mirror {
		return &r.mirrorTook
	}
	return &r.publisherTook
}

// bothFailed returns the publisher's error, unless that would let the chain give up a block which a mirror may have.
func bothFailed(publisher, mirror error) error {
	if errors.Is(publisher, ErrRefused) && !errors.Is(mirror, carmirror.ErrAbsent) {
		return fmt.Errorf("%w: %s, and %s", ErrUnreachable, publisher.Error(), mirror.Error())
	}
	return publisher
}

// fromMirror reads a block within the same budget as a publisher's answer, and checks it in the same way.
func (c *Client) fromMirror(ctx context.Context, r request) (block body, err error) {
	r.by = c
	err = c.network.mirrors.Read(ctx, r.ad, r.link, func(data io.Reader, size int64) error {
		if size > int64(r.limit) {
			return errOversize(r)
		}
		answer := &http.Response{Body: io.NopCloser(data), ContentLength: size, Request: &http.Request{URL: &url.URL{Path: r.link.String()}}}
		block, err = readBody(ctx, answer, r, func(wait func() error) error { return wait() })
		return err
	})
	return block, err
}

type adKey struct{}

// UnderAd returns a context in which an EntryReader knows whose entries it reads. That saves it a search for their file in a CAR mirror.
func UnderAd(ctx context.Context, ad cid.Cid) context.Context {
	return context.WithValue(ctx, adKey{}, ad)
}

// chunk returns a block of the reader's entries.
func (r *EntryReader) chunk(ctx context.Context, link cid.Cid) (body, error) {
	c, asked := r.client, request{link: link, schema: "EntryChunk", limit: MaxChunkSize, effort: r.effort}
	if c.network.mirrors == nil {
		return c.block(ctx, asked)
	}
	// Entries that are fetched again go by their own link, since the catalog keeps no other.
	asked.ad, _ = ctx.Value(adKey{}).(cid.Cid)
	again := asked.ad == r.root || !asked.ad.Defined()
	if again {
		asked.ad, _ = c.network.adsOfEntries.Get(entriesOf{c.id, r.root})
	}
	block, err := c.block(ctx, asked)
	if !again || !Unfetched(err) {
		return block, err
	}
	block, failed := c.searchMirrors(ctx, asked, r.root)
	if failed != nil {
		return body{}, bothFailed(err, failed)
	}
	return block, nil
}
