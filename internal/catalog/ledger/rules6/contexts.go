package rules6

import (
	"github.com/libp2p/go-libp2p/core/peer"
)

// ContextsPerPage is the most contexts that one query lists.
const ContextsPerPage = 1000

// A ContextStatus describes a context that has entries, as of the last committed step.
type ContextStatus struct {
	ID       []byte
	Metadata []byte
	// Hashes counts those that were sent for it, repeats included.
	Hashes uint64
	// Recounting means that Hashes lacks some that a reset has yet to send again.
	Recounting bool
}

func (s *ContextStatus) code(c *coder) {
	c.bytes(&s.ID)
	c.bytes(&s.Metadata)
	number(c, &s.Hashes)
	c.flag(&s.Recounting)
}

// listContexts adds a provider's contexts in order of ID, from the first that is not before from.
func (p *page) listContexts(s *state, provider peer.ID, from string) {
	owner := s.provider(provider).Number
	s.scanFrom(key(contextSpace, ordered(owner)), from, func(id string, _ []byte) bool {
		if c := s.context(owner, []byte(id)); c.life() != 0 {
			p.add(&ContextStatus{[]byte(id), c.Metadata, c.Hashes, c.Resends > 0})
		}
		return len(p.Items) < ContextsPerPage
	})
}
