package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/proto/batch"
)

// A Client fetches from one publisher. It asks one address, and the others only when that fails. It is safe for concurrent use.
type Client struct {
	network     *Network
	id          peer.ID
	made        time.Time
	detached    detachedRequests
	interrupted interrupted
	meter       *delay.Meter
	// newConns is set by UseNewConnections.
	newConns bool
	// These three are for CAR mirrors.
	adContest, entriesContest contest
	search                    adSearch
	// stored is as given to RecallHead.
	stored   atomic.Pointer[cid.Cid]
	lastHead atomic.Pointer[verifiedHead]

	mu sync.Mutex
	// candidates holds every address, oldest first. It and inUse, which Addrs returns, are replaced and never changed.
	candidates, inUse        []*candidate
	copies                   []*candidate
	recalled, recalledCopies []multiaddr.Multiaddr
	// listing is that of the last head whose advertisement was fetched.
	listing listing
	// walked and followed are the heads last given to Walk and Follow, and pursued is the later of the two.
	walked, followed, pursued cid.Cid
	// lead is asked first for blocks, and headFrom gave Head its last answer. Either may be nil.
	lead, headFrom *candidate
	// emptyAt is set instead of headFrom if that answer was that the chain is empty.
	emptyAt *candidate
	// manyAddrs is whether more than one address has ever served a head.
	manyAddrs bool
}

// Client returns a client for the publisher id.
func (n *Network) Client(id peer.ID, addrs ...multiaddr.Multiaddr) *Client {
	c := &Client{network: n, id: id, made: time.Now(), search: adSearch{turn: make(chan struct{}, 1)}}
	if len(addrs) > 0 {
		c.Offer(addrs[0]) // alone, so that it stays in front whatever its kind
		c.Offer(addrs[1:]...)
	}
	return c
}

// UseNewConnections gives each request a connection of its own. Call it before the first.
func (c *Client) UseNewConnections() { c.newConns = true }

// Offer adds announced addresses behind those already known.
func (c *Client) Offer(addrs ...multiaddr.Multiaddr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range Shortlist(addrs) {
		c.add(addr)
	}
}

// add needs c.mu. To make room it forgets the oldest address that never worked or, failing that, the oldest that is not stored.
func (c *Client) add(addr multiaddr.Multiaddr) *candidate {
	if i := slices.IndexFunc(c.candidates, func(a *candidate) bool { return a.addr.Equal(addr) }); i >= 0 {
		return c.candidates[i]
	}
	list := slices.Clone(c.candidates)
	if len(list) == maxCandidates {
		spare := func(a *candidate) bool {
			return a != c.primary() && !slices.Contains(c.inUse, a) && !slices.Contains(c.copies, a)
		}
		drop := slices.IndexFunc(list, func(a *candidate) bool { return spare(a) && !a.proven() })
		if drop < 0 {
			drop = slices.IndexFunc(list, spare)
		}
		list = slices.Delete(list, drop, drop+1)
	}
	a := c.newCandidate(addr)
	for !isHTTP(addr) && slices.ContainsFunc(list, func(b *candidate) bool { return !isHTTP(b.addr) && b.lane == a.lane }) {
		a.lane++
	}
	c.candidates = append(list, a)
	return a
}

// others returns the addresses apart from a.
func (c *Client) others(a *candidate) []*candidate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.candidates), func(b *candidate) bool { return a == b })
}

var errNoAddr = fmt.Errorf("%w: no address is known", ErrUnreachable)

// fetch runs f at the first address and, if that fails, at all the others. If all fail, the kind of error is that of the first,
// unless the worker itself has failed at another.
func fetch[T any](ctx context.Context, c *Client, first *candidate, search bool, f fetcher[T]) (value T, from *candidate, err error) {
	if first == nil {
		return value, nil, errNoAddr
	}
	value, err = fetchFrom(ctx, c, first, search, f)
	if err == nil {
		return value, first, nil
	}
	value, from, newest, own := race(ctx, c, c.others(first), search, f)
	if from != nil {
		return value, from, nil
	} else if own != nil && !errors.Is(err, ErrLocal) {
		err = own
	} else if newest != nil {
		// Whoever has just announced an address wants to know what is wrong with that one.
		err = fmt.Errorf("%w; at the last address, %s", err, newest.Error())
	}
	return value, nil, err
}

// race runs f at several addresses at once, so that any number of dead ones cost one time-out.
// It returns the first value and where it came from, or else the last address's error, and any ErrLocal. For a block, that is only one which no address could have caused.
func race[T any](ctx context.Context, c *Client, among []*candidate, search bool, f fetcher[T]) (value T, from *candidate, last, own error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var won, failedHere sync.Once
	var wg sync.WaitGroup
	for i, a := range among {
		wg.Go(func() {
			if got, err := fallBack(ctx, c, a, search, f); err == nil {
				won.Do(func() { value, from = got, a; cancel() })
			} else if errors.Is(err, ErrLocal) && (search || isSurelyLocal(err)) {
				failedHere.Do(func() { own = err })
			} else if i == len(among)-1 {
				last = err
			}
		})
	}
	wg.Wait()
	return value, from, last, own
}

// fallBack is fetchFrom for one of many addresses that are asked at once.
func fallBack[T any](ctx context.Context, c *Client, a *candidate, search bool, f fetcher[T]) (value T, err error) {
	release, err := c.network.budget.fallbacks.take(ctx, c)
	if err != nil {
		return value, err
	}
	defer release()
	return fetchFrom(ctx, c, a, search, f)
}

// Head returns the newest advertisement, as signed by the publisher's own key, or
// cid.Undef if the chain is empty. Any answer but the expected head, which may be undefined, is asked for again past caches.
func (c *Client) Head(ctx context.Context, expected cid.Cid) (cid.Cid, error) {
	id, from, err := c.firstHead(ctx, expected)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.headFrom, c.emptyAt = from, nil; errors.Is(err, errEmptyChain) {
		c.headFrom, c.emptyAt = nil, from
		return cid.Undef, nil
	}
	return id, err
}

// firstHead asks the addresses in use by seniority. While one stands in, those that failed before it get little time.
// If that runs out, they get the usual time with nobody waiting, so that one which is only slow is heard again.
func (c *Client) firstHead(ctx context.Context, expected cid.Cid) (cid.Cid, *candidate, error) {
	c.mu.Lock()
	first, failed := c.primary(), []*candidate(nil)
	if i := slices.IndexFunc(c.inUse, (*candidate).answers); i > 0 {
		first, failed = c.inUse[i], c.inUse[:i]
	}
	c.mu.Unlock()
	brief, cancel := context.WithTimeout(ctx, c.network.timeout/10)
	defer cancel()
	if id, from, _, _ := race(brief, c, failed, true, c.headFetcher(expected, Once)); from != nil {
		return id, from, nil
	} else if brief.Err() != nil && ctx.Err() == nil {
		for _, a := range failed {
			c.awaitHead(a)
		}
	}
	id, from, err := fetch(ctx, c, first, true, c.headFetcher(expected, Retry))
	if errors.Is(err, errEmptyChain) {
		from = first
	}
	return id, from, err
}

func (c *Client) awaitHead(a *candidate) {
	if a.awaited.CompareAndSwap(false, true) {
		c.network.detached.Go(func() {
			defer a.awaited.Store(false)
			head, _ := c.otherHead(c.network.open, a, cid.Undef, Retry) // which notes the outcome
			a.lateHead.Store(&head)
		})
	}
}

// OtherHeads returns the signed heads at the addresses that Head passed over.
// It is for when Head has nothing new: the publisher may have moved, and left
// a stale copy behind. It returns at once if there is only one address, and
// within a fifth of the time-out otherwise. An address that needs longer is asked with nobody waiting, for the next call.
func (c *Client) OtherHeads(ctx context.Context, expected cid.Cid) []cid.Cid {
	ctx, cancel := context.WithTimeout(ctx, c.network.timeout/5)
	defer cancel()
	c.mu.Lock()
	asked := c.headFrom
	c.mu.Unlock()
	others := c.others(asked)
	heads := make([]cid.Cid, len(others))
	var wg sync.WaitGroup
	for i, a := range others {
		wg.Go(func() {
			var err error
			heads[i], err = c.otherHead(ctx, a, expected, Once)
			if late := a.lateHead.Load(); hurried(ctx, Once, err) {
				if late != nil {
					heads[i] = *late
				}
				c.awaitHead(a)
			}
		})
	}
	wg.Wait()
	var distinct []cid.Cid
	for _, id := range heads {
		if id.Defined() && !slices.Contains(distinct, id) {
			distinct = append(distinct, id)
		}
	}
	return distinct
}

func (c *Client) otherHead(ctx context.Context, a *candidate, expected cid.Cid, effort Effort) (cid.Cid, error) {
	head, err := fallBack(ctx, c, a, true, c.headFetcher(expected, effort))
	if err == nil && !isHTTP(a.addr) && !c.uses(a) {
		c.network.hangUp(c.id, a.lane) // most are the same host, which takes few connections from one address
	}
	return head, err
}

// hurried reports whether a request may have failed only because it was given too little time.
func hurried(ctx context.Context, effort Effort, err error) bool {
	return err != nil && (effort == Once && errors.Is(err, errNoAnswer) || ctx.Err() != nil)
}

// errEmptyChain is an error within the package because nobody signs it: it
// must neither prove an address nor stop the search for a head.
var errEmptyChain = errors.New("the chain is empty")

func (c *Client) headFetcher(expected cid.Cid, effort Effort) fetcher[cid.Cid] {
	return func(ctx context.Context, from *candidate, client *http.Client, base string) (id cid.Cid, err error) {
		defer func() {
			switch {
			case hurried(ctx, effort, err):
			case errors.Is(err, ErrLocal):
				c.noteUnasked(from)
			default:
				c.noteHead(from, id)
			}
		}()
		r := request{client: client, url: base + "/head", limit: maxHeadSize, effort: effort}
		id, err = c.getHead(ctx, from, r)
		switch {
		case errors.Is(err, ErrUnreachable):
			return id, err
		case id.Defined() && id == expected:
			c.noteCache(from, errNotAskedAgain)
			return id, err
		}
		needed := !expected.Defined() && (err == nil || errors.Is(err, errEmptyChain))
		return c.headPastCaches(ctx, from, base, r, needed, id, err)
	}
}

func (c *Client) getHead(ctx context.Context, from *candidate, r request) (cid.Cid, error) {
	body, err := from.get(ctx, r)
	if status, ok := errors.AsType[*statusError](err); ok && status.code == http.StatusNoContent {
		return cid.Undef, errEmptyChain
	} else if err != nil {
		return cid.Undef, err
	}
	from.adBatches.note(body.header.Get(batch.Header) == batch.Version)
	from.entryBatches.note(body.header.Get(batch.Header) == batch.Version)
	if r.pastCaches {
		c.noteCache(from, checkAge(body.header))
	}
	id, key, err := c.verifyHead(body.data)
	if err == nil {
		c.noteAge(from, body.header)
	}
	if err == nil && isHTTP(from.addr) && c.network.vouches(body.header, key, id, from.addr) {
		c.mu.Lock()
		defer c.mu.Unlock()
		from.named = true
	}
	return id, err
}

// Advertisement fetches and decodes an advertisement. It does not Verify it.
func (c *Client) Advertisement(ctx context.Context, id cid.Cid) (*Advertisement, error) {
	ad, err := c.advertisement(ctx, id)
	if err == nil {
		c.noteListing(ad)
	}
	return ad, err
}

func (c *Client) advertisement(ctx context.Context, id cid.Cid) (*Advertisement, error) {
	block, err := c.block(ctx, request{link: id, ad: id, schema: "Advertisement", limit: MaxNodeSize})
	if err != nil {
		return nil, err
	}
	return block.advertisement(ctx, id)
}

// advertisement decodes and releases b.
func (b *body) advertisement(ctx context.Context, id cid.Cid) (*Advertisement, error) {
	defer b.release()
	if err := b.forTree(ctx); err != nil {
		return nil, err
	}
	return DecodeAdvertisement(id, bytes.Clone(b.data)) // which keeps it, without the buffer's slack
}

// block returns what r.link names, to be released once it is decoded.
func (c *Client) block(ctx context.Context, r request) (body, error) {
	link := r.link
	if err := checkLink(link); err != nil {
		return body{}, err
	}
	if isInline(link) {
		return body{data: link.Bytes()[link.ByteLen()-link.Prefix().MhLength:]}, nil
	}
	return c.orMirror(ctx, r, func(ctx context.Context) (body, error) { return c.publishersBlock(ctx, r) })
}

func (c *Client) publishersBlock(ctx context.Context, r request) (body, error) {
	link, first := r.link, c.first()
	var taken atomic.Bool
	block, from, err := fetch(ctx, c, first, false, func(ctx context.Context, from *candidate, client *http.Client, base string) (body, error) {
		r := r
		r.client, r.url, r.mayDetach, r.toStranger = client, base+"/"+link.String(), from == first || c.hasPursued(from), c.isStranger(from)
		block, err := getBlock(ctx, from, r)
		if err == nil && taken.Swap(true) {
			block.release()
			return body{}, errOutrun
		}
		return block, err
	})
	switch {
	case from != first && from != nil:
		c.mu.Lock()
		c.lead = from
		c.mu.Unlock()
	case errors.Is(err, ErrMissing) && !c.speaks(first):
		err = fmt.Errorf("%w: an untrusted address lacks the block (%s); if that address is the publisher's own, it can list it in its advertisements, "+
			"or the operator can run `hushdex provider skip %s`", ErrRefused, err.Error(), c.id)
	}
	return block, err
}

var errOutrun = fmt.Errorf("%w: another address was quicker", ErrUnreachable)

// getBlock looks past a cache if need be.
func getBlock(ctx context.Context, from *candidate, r request) (body, error) {
	block, err := from.get(ctx, r)
	if r.effort == Once || !from.proven() || !mayBeCached(err) {
		return block, err
	}
	if block, failed := from.get(ctx, r.uncached()); !mayBeCached(failed) {
		return block, failed
	}
	return body{}, err
}

// mayBeCached reports whether err could be a cache's memory of a block that was not yet, or not all, in place.
func mayBeCached(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return errors.Is(err, ErrCorrupt) || ok && status.code < http.StatusInternalServerError && errors.Is(err, ErrRefused)
}
