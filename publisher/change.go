package publisher

import (
	"errors"
	"fmt"
	"iter"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"
)

// A Change adds content to a context, gives it new metadata, replaces its content, or removes it.
// One without a ContextID only gives the provider new addresses.
type Change struct {
	// ContextID names content that is withdrawn together, in up to 64 bytes.
	ContextID []byte
	// Addrs, unless empty, replace the multiaddrs at which readers get all of the provider's content.
	Addrs []string
	// Metadata says how readers get all of the context's content, as go-libipni's package metadata encodes it. Only a removal needs none.
	Metadata []byte
	// Hashes are added to the context. They are read once, and need not fit in memory. With nil, only the metadata changes.
	Hashes iter.Seq2[multihash.Multihash, error]
	// Remove withdraws the whole context.
	Remove bool
	// Replace drops whatever else the context holds, and keeps what stays listed throughout. Publish only starts that, and Run or Settle does the rest.
	Replace bool
	// Prepare, if set, may amend the metadata or stop the change. It is called when the hashes have been read, and may take long.
	// It is called again if, meanwhile, the context was removed or was given other metadata than Prepare chose.
	Prepare func(*Change) error
	// Decide, if set, may do the same. It is called once, last, while nobody else can add to the chain, so it must not wait for anything.
	Decide func(*Change) error
}

// Hashes returns some hashes in the form that a Change takes.
func Hashes(hashes ...multihash.Multihash) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, hash := range hashes {
			if !yield(hash, nil) {
				return
			}
		}
	}
}

func (c *Change) check() error {
	switch {
	case len(c.ContextID) > schema.MaxContextIDLen:
		return fmt.Errorf("a context ID may have %d bytes, and this one has %d", schema.MaxContextIDLen, len(c.ContextID))
	case len(c.ContextID) == 0 && (c.Hashes != nil || c.Remove || len(c.Metadata) > 0 || len(c.Addrs) == 0):
		return errors.New("a change needs a context ID, unless it only gives addresses")
	case c.Remove && c.Hashes != nil:
		return errors.New("a removal takes no hashes: it withdraws the whole context")
	case c.Replace && c.Hashes == nil:
		return errors.New("a replacement needs hashes")
	}
	return nil
}

// readsChain reports whether the change depends on the advertisements before it, which must then be on disk.
func (c *Change) readsChain() bool { return c.Replace || c.Prepare != nil || c.Decide != nil }

// A Receipt is for a change that is on disk.
type Receipt struct {
	// Ads are the change's advertisements, oldest first. There is one, unless a replacement of the context is under way.
	Ads []cid.Cid
	// Hashes counts those that were added, and Chunks are the blocks that hold them.
	Hashes int
	Chunks []cid.Cid
	// notices counts those at the end of Ads. They carry nothing, so an index applies them whatever it does with the content.
	notices int
}

// Ad returns the advertisement to wait for. That is the change's last or, for a replacement, the one with its content.
func (r Receipt) Ad() cid.Cid { return r.Ads[len(r.Ads)-1-r.notices] }
