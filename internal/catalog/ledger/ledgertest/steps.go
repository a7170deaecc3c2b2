package ledgertest

import (
	"context"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// Name returns a CID that stands for any value.
func Name(v any) cid.Cid {
	h, _ := multihash.Sum(fmt.Append(nil, v), multihash.SHA2_256, -1)
	return cid.NewCidV1(cid.Raw, h)
}

// Provider publishes its own advertisements.
var Provider = peer.ID(Name("provider").Hash())

// Stranger is another peer.
var Stranger = peer.ID(Name("stranger").Hash())

// Add returns an op that gives a context entries, as advertisement n.
func Add(n int, context string) wire.Op {
	return wire.Op{Ad: wire.Ad{
		CID: Name(n), Provider: Provider, Signer: Provider, ContextID: []byte(context), Metadata: []byte("m"), Entries: Name("entries"),
	}}
}

// With returns a changed copy of an op.
func With(op wire.Op, change func(*wire.Op)) wire.Op {
	change(&op)
	return op
}

// Remove returns an op that removes a context, as advertisement n.
func Remove(n int, context string) wire.Op {
	return With(Add(n, context), func(op *wire.Op) { op.Ad.Remove, op.Ad.Entries = true, cid.Undef })
}

// Advance returns the step of Provider's chain that follows so many.
func Advance(from uint64, ops ...wire.Op) *wire.Advance {
	return &wire.Advance{Publisher: Provider, From: wire.Token{Step: from}, To: wire.Token{Step: from + 1}, Open: true, Ops: ops}
}

// Send commits a command in a role, with one entry.
func Send(c *Catalog, role auth.Role, command wire.Command) error {
	if a, ok := command.(*wire.Advance); ok && a.Sealing == 0 {
		a.Sealing = wire.Fingerprint(c.Sealer())
	}
	_, err := c.Client(role).Send(time.Unix(1e9, 0), command, index.Run{Data: make([]byte, index.KeySize)})(context.Background())
	return err
}

// Give commits an operator's command, at a time.
func Give(c wire.Client, at time.Time, command wire.Command) error {
	_, err := c.Send(at, command)(context.Background())
	return err
}

// Metadata of two transports.
const (
	Bitswap = "\x80\x12"
	Gateway = "\xa0\x12\x00"
)

// Graphsync returns metadata of that transport, which has a DAG-CBOR text after its code.
func Graphsync(deal string) string { return "\x90\x12" + string(rune(0x60+len(deal))) + deal }
