package fetch

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

// Anyone can announce an address, and relay or replay there all that the publisher has ever served. So any
// address may deliver a block, or a head that extends the chain, and doing so earns it no trust.
// Only two kinds speak for the publisher, and may say that a block is missing:
//
//   - the primary address, which is the first address that served a head, and
//   - an authenticated one, which the publisher's key confirms: by libp2p's handshake, by naming it in the head's advertisement, or with VouchHeader.
//
// The primary may be a stranger's relay, so it may replace the chain on its own only while no other address has ever served a head.
// Its place passes at once to an authenticated address that has the chain's head when the primary has not, or is not named as that is. It passes to any other slowly.
const (
	// timeoutsToFork is how long its rivals must have served no head before an address on the publisher's machine may replace the chain: 30 s.
	timeoutsToFork = 3
	// timeoutsToSettle is how long an address must have stood in for the primary before a new head from it makes it primary: an hour.
	// Whoever relays a publisher gets no new head while that is down.
	timeoutsToSettle = 360
	maxInUse         = 12
)

// A standing is what an address has shown. Client.mu covers it.
type standing struct {
	// heads are the last that it served, and those that it served of Client.walked and Client.followed.
	heads []cid.Cid
	// silentSince is when it began to fail to serve one. It is zero if it did not fail last time.
	silentSince time.Time
	// cached is why its last head may have come from a cache, or nil.
	cached error
	// cachedEarlier is whether that head was as for ErrCachedEarlier.
	cachedEarlier bool
	// named is whether the publisher has signed for the address, and hostNamed whether for any on the same machine.
	named, hostNamed bool
	// echoes is whether it stands in with nothing but a head that the chain already had, as any stale copy could.
	// It is then asked for heads, but is stored only as a copy, and keeps no other address from forking.
	echoes bool
	// It has stood in for the primary since standsInSince, starting with standsInFrom.
	standsInSince time.Time
	standsInFrom  cid.Cid
}

func (a *candidate) answers() bool            { return a.silentSince.IsZero() }
func (a *candidate) unasked() bool            { return a.answers() && len(a.heads) == 0 }
func (a *candidate) authenticated() bool      { return a.named || !isHTTP(a.addr) }
func (a *candidate) served(head cid.Cid) bool { return slices.Contains(a.heads, head) }
func (a *candidate) serves(head cid.Cid) bool { return a.served(head) && a.answers() }

// Addrs returns the addresses in use, to be stored for Recall: the primary, and then those that have brought a new head in its place.
func (c *Client) Addrs() []multiaddr.Multiaddr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return addrsOf(withoutEchoes(c.inUse))
}

// withoutEchoes needs Client.mu.
func withoutEchoes(list []*candidate) []*candidate {
	return slices.DeleteFunc(slices.Clone(list), func(a *candidate) bool { return a.echoes })
}

// established needs c.mu. It reports whether a has shown more than any stranger can show while the publisher is up.
func (c *Client) established(a *candidate) bool {
	return a == c.primary() || a.authenticated() || !a.echoes && slices.Contains(c.inUse, a)
}

func (c *Client) isStranger(a *candidate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.established(a)
}

func (c *Client) uses(a *candidate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.inUse, a)
}

// Recall takes the stored Addrs, which may be another worker's. The same ones again change nothing.
func (c *Client) Recall(addrs ...multiaddr.Multiaddr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(addrs) == 0 || slices.EqualFunc(addrs, c.recalled, multiaddr.Multiaddr.Equal) {
		return
	}
	before := c.inUse
	c.recalled, c.inUse = addrs, nil
	for _, addr := range addrs[:min(len(addrs), maxInUse)] {
		a := c.add(addr)
		if !slices.Contains(before, a) {
			a.standsInSince = time.Time{}
		}
		a.echoes, c.inUse = false, append(c.inUse, a)
	}
	c.manyAddrs = c.manyAddrs || len(addrs) > 1 || len(before) > 0 && before[0] != c.primary()
}

// ManyAddrs reports whether more than one address has ever served a head. That is to be stored for RecallManyAddrs.
func (c *Client) ManyAddrs() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.manyAddrs
}

// RecallManyAddrs takes the stored ManyAddrs.
func (c *Client) RecallManyAddrs(many bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.manyAddrs = c.manyAddrs || many
}

// primary needs c.mu. Until any address has served a head, it is the first one known, or nil.
func (c *Client) primary() *candidate {
	if all := c.bySeniority(); len(all) > 0 {
		return all[0]
	}
	return nil
}

// bySeniority needs c.mu. It lists those in use twice.
func (c *Client) bySeniority() []*candidate { return slices.Concat(c.inUse, c.candidates) }

// noteHead records how an address has answered a request for the head.
func (c *Client) noteHead(a *candidate, head cid.Cid) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.lateHead.Store(nil); !head.Defined() {
		if a.silentSince.IsZero() {
			a.silentSince = time.Now()
		}
		return
	}
	kept := slices.DeleteFunc(a.heads, func(h cid.Cid) bool { return h == head || h != c.walked && h != c.followed })
	a.heads, a.silentSince = append(kept, head), time.Time{}
	c.listing.apply(a)
	if len(c.inUse) == 0 {
		c.inUse = []*candidate{a}
	}
	c.manyAddrs = c.manyAddrs || a != c.primary()
}

// noteUnasked records that the worker has failed to ask an address for the head. Its silence, if any, starts again.
func (c *Client) noteUnasked(a *candidate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.lateHead.Store(nil)
	a.silentSince = time.Now()
}

// source needs c.mu. It returns the address with the best claim among those that serve head, or nil.
func (c *Client) source(head cid.Cid) (best *candidate) {
	for i, a := range c.bySeniority() {
		switch {
		case !a.serves(head):
		case i == 0 || a.authenticated():
			return a
		case best == nil:
			best = a
		}
	}
	return best
}

// Walk says that the blocks asked for next are under head. They are asked for first where that came from,
// unless that is a stranger and an address in use answers: a stranger may be slow on purpose.
func (c *Client) Walk(head cid.Cid) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.walked, c.pursued, c.lead = head, head, c.source(head)
	if i := slices.IndexFunc(c.inUse, (*candidate).answers); i >= 0 && c.lead != nil && !c.established(c.lead) {
		c.lead = c.inUse[i]
	}
}

// Follow is Walk for the head that the chain has accepted, just now if isNew. It alone changes the addresses in use.
func (c *Client) Follow(head cid.Cid, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.askNewAddrs()
	defer c.keepCopies(head)
	a := c.source(head)
	if i := slices.IndexFunc(c.candidates, func(b *candidate) bool { return b.named && b.serves(head) }); i >= 0 && !a.authenticated() {
		a = c.candidates[i] // the first address to serve a head may have been a stranger's relay
	}
	c.followed, c.pursued, c.lead = head, head, a
	if a == nil {
		return
	}
	place := slices.Index(c.inUse, a)
	if place < 0 || a.standsInSince.IsZero() {
		a.standsInSince, a.standsInFrom = time.Now(), head
	}
	a.echoes = !isNew && (place < 0 || a.echoes)
	switch {
	case a.authenticated(), c.settles(a, head):
		a.echoes, c.inUse = false, []*candidate{a}
	case place >= 0:
		c.inUse = c.inUse[:place+1]
	default:
		kept := withoutEchoes(c.inUse)
		c.inUse = append(kept[:min(len(kept), maxInUse-1)], a)
	}
}

// settles needs c.mu. It reports whether head would make a stand-in primary.
func (c *Client) settles(a *candidate, head cid.Cid) bool {
	return !a.standsInSince.IsZero() && head != a.standsInFrom && time.Since(a.standsInSince) >= timeoutsToSettle*c.network.timeout
}

// hasPursued reports whether a has served the head that the blocks being asked for are under.
func (c *Client) hasPursued(a *candidate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return a.served(c.pursued)
}

// FromStranger reports whether head is served by no address that has shown more than a stranger can.
func (c *Client) FromStranger(head cid.Cid) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.candidates, func(a *candidate) bool { return a.serves(head) && c.established(a) })
}

// speaks reports whether a's word counts for the blocks being asked for. A copy that was left behind lacks those under a newer head.
func (c *Client) speaks(a *candidate) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return (a.authenticated() || a == c.primary()) && (!c.pursued.Defined() || a.served(c.pursued))
}

// hasServed needs c.mu. It reports whether a has served a head, to this worker or another.
func (c *Client) hasServed(a *candidate) bool {
	return len(a.heads) > 0 || slices.Contains(c.copies, a) || slices.Contains(c.inUse, a)
}
