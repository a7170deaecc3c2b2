package fetch

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

// A copy is an address that has served a head, and is not among Addrs. It may be a stranger's, or
// the one that the publisher has moved to. So it earns no trust, but is stored, and no announce displaces it.
const maxCopies = 8

// Copies returns the copies, to be stored for RecallCopies.
func (c *Client) Copies() []multiaddr.Multiaddr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return addrsOf(c.copies)
}

func addrsOf(list []*candidate) (addrs []multiaddr.Multiaddr) {
	for _, a := range list {
		addrs = append(addrs, a.addr)
	}
	return addrs
}

// RecallCopies takes the stored Copies, which may be another worker's. The same ones again change nothing.
func (c *Client) RecallCopies(addrs ...multiaddr.Multiaddr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.EqualFunc(addrs, c.recalledCopies, multiaddr.Multiaddr.Equal) {
		return
	}
	c.recalledCopies, c.copies, c.manyAddrs = addrs, nil, c.manyAddrs || len(addrs) > 0
	for _, addr := range addrs[:min(len(addrs), maxCopies)] {
		c.copies = append(c.copies, c.add(addr))
	}
}

// keepCopies needs c.mu. With no room left, a new copy takes the place of the newest that no longer serves head.
// The one that stands in for the primary address has a place in any case.
func (c *Client) keepCopies(head cid.Cid) {
	stored := withoutEchoes(c.inUse)
	c.copies = slices.DeleteFunc(c.copies, func(a *candidate) bool { return slices.Contains(stored, a) })
	for _, a := range c.bySeniority() {
		worthKeeping := a.serves(head) || len(a.heads) > 0 && a.answers() && len(c.copies) < maxCopies
		if !worthKeeping || slices.Contains(stored, a) || slices.Contains(c.copies, a) {
			continue
		}
		if len(c.copies) == maxCopies {
			drop := -1
			if slices.Contains(c.inUse, a) {
				drop = maxCopies - 1
			}
			for i, b := range c.copies {
				if !b.serves(head) {
					drop = i
				}
			}
			if drop < 0 {
				return
			}
			c.copies = slices.Delete(c.copies, drop, drop+1)
		}
		c.copies = append(c.copies, a)
	}
}
