package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/dagsync/ipnisync/head"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/outside"
)

// A Client fetches from one publisher. It asks its first address, and the
// others only when that fails. It is safe for concurrent use.
type Client struct {
	network *Network
	id      peer.ID

	mu sync.Mutex
	// candidates is replaced, never changed. An address gets to its front only
	// by delivering what the one in front did not.
	candidates []*candidate
}

// Client returns a client for the publisher id. addrs may come from Client.Addrs.
func (n *Network) Client(id peer.ID, addrs ...multiaddr.Multiaddr) *Client {
	c := &Client{network: n, id: id}
	if len(addrs) > 0 {
		c.Offer(addrs[0]) // alone, so that it stays in front whatever its kind
		c.Offer(addrs[1:]...)
	}
	return c
}

// Offer adds announced addresses behind those already known. To make room it
// forgets the oldest that never worked or, failing that, the last.
func (c *Client) Offer(addrs ...multiaddr.Multiaddr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	list := slices.Clone(c.candidates)
	for _, addr := range Shortlist(addrs) {
		if slices.ContainsFunc(list, func(a *candidate) bool { return a.addr.Equal(addr) }) {
			continue
		}
		if len(list) == maxCandidates {
			drop := 1
			for drop < len(list)-1 && list[drop].proven() {
				drop++
			}
			list = slices.Delete(list, drop, drop+1)
		}
		list = append(list, c.network.newCandidate(addr))
	}
	c.candidates = list
}

// Addrs returns the publisher's addresses, the one in use first.
func (c *Client) Addrs() []multiaddr.Multiaddr {
	var addrs []multiaddr.Multiaddr
	for _, a := range c.snapshot() {
		addrs = append(addrs, a.addr)
	}
	return addrs
}

func (c *Client) snapshot() []*candidate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.candidates
}

func (c *Client) promote(a *candidate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.candidates, a); i > 0 {
		c.candidates = slices.Concat([]*candidate{a}, c.candidates[:i], c.candidates[i+1:])
	}
}

// fetch runs f at the first address and, if that fails, at all the others at
// once, so that any number of dead ones cost one time-out. If all fail, the
// kind of error is that of the first address, which no announce can choose.
func fetch[T any](ctx context.Context, c *Client, search bool, f fetcher[T]) (value T, err error) {
	candidates := c.snapshot()
	if len(candidates) == 0 {
		return value, fmt.Errorf("%w: no address is known", ErrUnreachable)
	}
	value, err = fetchFrom(ctx, c, candidates[0], search, f)
	if err == nil {
		return value, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var won sync.Once
	var wg sync.WaitGroup
	var newest error
	for i, a := range candidates[1:] {
		wg.Go(func() {
			if got, failed := fetchFrom(ctx, c, a, search, f); failed == nil {
				won.Do(func() { value, err = got, nil; c.promote(a); cancel() })
			} else if i == len(candidates)-2 {
				newest = failed
			}
		})
	}
	wg.Wait()
	if err != nil && newest != nil {
		// Whoever has just announced an address wants to know what is wrong with that one.
		err = fmt.Errorf("%w; at the last address, %s", err, newest.Error())
	}
	return value, err
}

// Head returns the newest advertisement, as signed by the publisher's own key, or
// cid.Undef if the chain is empty. announced is the head last announced, if any was.
// It is only a reason to look past a cache that serves another.
func (c *Client) Head(ctx context.Context, announced cid.Cid) (cid.Cid, error) {
	id, err := fetch(ctx, c, true, c.headFetcher(announced, Retry))
	if errors.Is(err, errEmptyChain) {
		return cid.Undef, nil
	}
	return id, err
}

// OtherHeads returns the signed heads at the addresses that Head passes over.
// It is for when Head has nothing new: the publisher may have moved, and left
// a stale copy behind. It returns at once if there is only one address, and
// within a fifth of the time-out otherwise.
func (c *Client) OtherHeads(ctx context.Context, announced cid.Cid) []cid.Cid {
	ctx, cancel := context.WithTimeout(ctx, c.network.timeout/5)
	defer cancel()
	candidates := c.snapshot()
	heads := make([]cid.Cid, len(candidates))
	var wg sync.WaitGroup
	for i := 1; i < len(candidates); i++ {
		wg.Go(func() { heads[i], _ = fetchFrom(ctx, c, candidates[i], true, c.headFetcher(announced, Once)) })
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

// errEmptyChain is an error within the package because nobody signs it: it
// must neither prove an address nor stop the search for a head.
var errEmptyChain = errors.New("the chain is empty")

func (c *Client) headFetcher(announced cid.Cid, effort Effort) fetcher[cid.Cid] {
	return func(ctx context.Context, from *candidate, client *http.Client, base string) (cid.Cid, error) {
		r := request{client: client, url: base + "/head", limit: maxHeadSize, effort: effort}
		id, err := c.getHead(ctx, from, r)
		if !announced.Defined() || id == announced || errors.Is(err, ErrUnreachable) {
			return id, err
		}
		r.effort = Once
		if fresh, failed := c.getHead(ctx, from, r.uncached()); failed == nil { // some servers take no query
			return fresh, nil
		}
		return id, err
	}
}

func (c *Client) getHead(ctx context.Context, from *candidate, r request) (cid.Cid, error) {
	body, err := from.get(ctx, r)
	if status, ok := errors.AsType[*statusError](err); ok && status.code == http.StatusNoContent {
		return cid.Undef, errEmptyChain
	} else if err != nil {
		return cid.Undef, err
	}
	return verifyHead(body, c.id)
}

func verifyHead(body []byte, publisher peer.ID) (cid.Cid, error) {
	signed, err := outside.JSON(body, func(body []byte) (*head.SignedHead, error) { return head.Decode(bytes.NewReader(body)) })
	if err != nil {
		return cid.Undef, failure(ErrCorrupt, fmt.Errorf("head: %w", err))
	}
	signer, err := signed.Validate()
	if err != nil {
		return cid.Undef, failure(ErrCorrupt, fmt.Errorf("head: %w", err))
	}
	if signer != publisher {
		return cid.Undef, fmt.Errorf("%w: the head is signed by %s", ErrCorrupt, signer)
	}
	return cidOf(signed.Head), nil
}

// Advertisement fetches and decodes an advertisement. It does not Verify it.
func (c *Client) Advertisement(ctx context.Context, id cid.Cid) (*Advertisement, error) {
	block, err := c.block(ctx, id, request{schema: "Advertisement", limit: MaxNodeSize})
	if err != nil {
		return nil, err
	}
	return DecodeAdvertisement(id, block)
}

// block returns the bytes that link names.
func (c *Client) block(ctx context.Context, link cid.Cid, r request) ([]byte, error) {
	if err := checkLink(link); err != nil {
		return nil, err
	}
	if p := link.Prefix(); p.MhType == multihash.IDENTITY {
		return link.Bytes()[link.ByteLen()-p.MhLength:], nil
	}
	return fetch(ctx, c, false, func(ctx context.Context, from *candidate, client *http.Client, base string) ([]byte, error) {
		r := r
		r.client, r.url, r.block = client, base+"/"+link.String(), true
		block, err := getBlock(ctx, from, link, r)
		if r.effort == Once || !from.proven() || !mayBeCached(err) {
			return block, err
		}
		if block, failed := getBlock(ctx, from, link, r.uncached()); !mayBeCached(failed) {
			return block, failed
		}
		return nil, err
	})
}

func getBlock(ctx context.Context, from *candidate, link cid.Cid, r request) ([]byte, error) {
	block, err := from.get(ctx, r)
	if err != nil {
		return nil, err
	}
	return block, checkBlock(link, block)
}

// mayBeCached reports whether err could be a cache's memory of a block that was not yet, or not all, in place.
func mayBeCached(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return errors.Is(err, ErrCorrupt) || ok && status.code < http.StatusInternalServerError && errors.Is(err, ErrRefused)
}
