package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
)

// MayFork reports whether head, or an empty chain if that is undefined, may replace the chain. It must come from an authenticated address,
// or from the only one that has ever served a head, or from an authenticated machine that has no rival. Unless that is the primary address,
// the head must also have been announced, since a process that the publisher has left behind still holds its key.
func (c *Client) MayFork(ctx context.Context, head cid.Cid, announced bool) bool {
	rivals, may := c.mustBeSilent(head, announced)
	if !may {
		return false
	}
	// They may only have been slow, or never have been asked.
	_, from, _, own := race(ctx, c, rivals, true, c.headFetcher(head, Retry))
	return from == nil && own == nil && ctx.Err() == nil
}

// mustBeSilent returns the addresses whose answer would keep head from replacing the chain, and whether nothing else does.
func (c *Client) mustBeSilent(head cid.Cid, announced bool) (rivals []*candidate, may bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.origin(head)
	switch {
	case a == nil || a != c.primary() && !announced:
		return nil, false
	case a.authenticated():
		return nil, true
	case a == c.primary() && !c.manyAddrs:
		return slices.DeleteFunc(slices.Clone(c.candidates), func(b *candidate) bool { return b == a }), true
	case a.hostNamed:
		rivals = slices.DeleteFunc(slices.Clone(c.candidates), func(b *candidate) bool { return b == a || b.serves(head) || !c.rivals(b, a) })
		return rivals, !slices.ContainsFunc(rivals, c.heardLately)
	}
	return nil, false
}

// rivals needs c.mu. It reports whether b has as good a claim as a, whose machine is authenticated: it is in use, or has served a head on that machine.
func (c *Client) rivals(b, a *candidate) bool {
	return !b.echoes && slices.Contains(c.inUse, b) || c.hasServed(b) && sameHost(b.addr, a.addr)
}

// heardLately needs c.mu.
func (c *Client) heardLately(a *candidate) bool {
	return a.answers() || time.Since(a.silentSince) < timeoutsToFork*c.network.timeout
}

// origin needs c.mu. It is source, or for an undefined head the address that has just said that the chain is empty.
func (c *Client) origin(head cid.Cid) *candidate {
	if !head.Defined() {
		return c.emptyAt
	}
	return c.source(head)
}

// askNewAddrs needs c.mu. It asks each address for its head once, with nobody waiting, while the primary may be a relay of one of them.
// A busy chain has no other reason to ask them.
func (c *Client) askNewAddrs() {
	primary := c.primary()
	for _, a := range c.candidates {
		if !primary.authenticated() && a != primary && a.unasked() {
			c.awaitHead(a)
		}
	}
}

// AllHeard reports whether each address that has served the chain answered when last asked for its head, or has been silent for as long as MayFork waits.
func (c *Client) AllHeard() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(slices.Concat(c.inUse, c.copies), func(a *candidate) bool {
		return (!a.answers() || a.awaited.Load() && a.lateHead.Load() == nil) && c.heardLately(a)
	})
}
