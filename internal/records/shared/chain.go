package shared

import (
	"errors"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// linkOverhead is about the memory that a link takes besides its step.
const linkOverhead = 256

// A chain is signed updates that lead from nothing to the newest records: first the pages, and then the changes.
type chain struct {
	// links has each step under what a copy holds before it.
	links  map[lookup.Held]link
	head   lookup.Held
	signer string
	// complete is set while head is all the records.
	complete bool
	// size is no less than the chain takes, or a copy that has followed it. base is what that was when it was first complete, or 0.
	size, base int
	// refusals counts the failures in a row that another start might cure.
	refusals int
}

type link struct {
	signed []byte
	to     lookup.Held
}

func newChain() *chain { return &chain{links: map[lookup.Held]link{}} }

var errStray = errors.New("a signed update of the records does not continue the relay's copy")

// add takes only what every follower will take. A step that some could not get past would keep newcomers apart from those who already had.
func (c *chain) add(signed []byte, s *records.Step) error {
	_, loops := c.links[s.To]
	if s.From != c.head || loops || len(c.links) > 0 && s.Signer != c.signer || s.To == s.From && s.Complete != c.complete {
		return errStray
	}
	if s.To != s.From {
		c.links[s.From] = link{signed, s.To}
		c.head, c.signer, c.complete, c.size = s.To, s.Signer, s.Complete, c.size+s.Size+linkOverhead
	}
	if c.refusals = 0; c.complete && c.base == 0 {
		c.base = c.size
	}
	return nil
}

// knows reports whether a copy lies on the chain. c may be nil.
func (c *chain) knows(held lookup.Held) bool {
	if c == nil {
		return false
	}
	_, found := c.links[held]
	return found || held == c.head
}

// after returns a batch of the steps that follow a copy, and whether the chain has more.
func (c *chain) after(held lookup.Held) (steps [][]byte, more bool) {
	for size := 0; size < batchSize && held != c.head; {
		l := c.links[held]
		steps, size, held = append(steps, l.signed), size+len(l.signed), l.to
	}
	return steps, held != c.head
}
