package ledgertest

import (
	"bytes"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// ByAlias returns the sealed record that a node gives for a context's alias, or nil.
func (c *Catalog) ByAlias(provider peer.ID, contextID []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	alias := c.Sealer().Alias(provider, contextID)
	var shown, retired index.Context
	for _, context := range c.contexts {
		switch p := c.providers[context.Provider]; {
		case !bytes.Equal(context.Alias, alias):
		case !p.Hidden:
			ensure(shown.Generation == 0, "one context that is shown has an alias")
			shown = context
		case p.Retired() && p.Number > retired.Provider:
			retired = context
		}
	}
	if shown.Generation != 0 {
		return shown.Sealed
	}
	return retired.Sealed
}
