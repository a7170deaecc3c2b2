package publisher

import (
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
)

// A Disclosure is the error of a run that would give an index advertisements that were not meant for it.
type Disclosure struct {
	// Others are the URLs of the indexes that the chain is known to have been meant for.
	Others []string
	// Contexts and Addrs are what those advertisements name, newest first.
	Contexts []DisclosedContext
	Addrs    []string
	// Unasked is why the index could not say what it has already, if it could not.
	Unasked error
	// Doubtful is set if the index is of the audience, and only a 404, as from a proxy, suggests that another has its URL.
	Doubtful bool
}

// A DisclosedContext is a context that would go along. A withdrawn one is not listed there, but its hashes can be fetched.
type DisclosedContext struct {
	ID        []byte
	Withdrawn bool
}

func (d *Disclosure) Error() string {
	if d.Doubtful {
		return "the ingest URL answers 404, so it may lead to another index than the one that the chain was meant for"
	}
	return "the chain holds advertisements that were not meant for this index"
}

// disclose fills in what the advertisements after seen name.
func (c *chain) disclose(d *Disclosure, seen cid.Cid) error {
	named := map[string]bool{}
	for ad, err := range c.advertisements() {
		if err != nil || ad.CID == seen {
			return err
		}
		if target := targetOf(ad); target != nil && !named[string(ad.ContextID)] {
			ad.ContextID = target
		}
		if id := string(ad.ContextID); id != "" && !named[id] && (!ad.Remove || !strings.HasPrefix(id, temporaryPrefix)) {
			d.Contexts = append(d.Contexts, DisclosedContext{ad.ContextID, ad.Remove})
		}
		named[string(ad.ContextID)] = true
		for _, addr := range ad.Addrs {
			if !slices.Contains(d.Addrs, addr.String()) {
				d.Addrs = append(d.Addrs, addr.String())
			}
		}
	}
	return nil
}
