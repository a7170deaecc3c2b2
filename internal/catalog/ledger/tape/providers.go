package tape

import (
	"fmt"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/seal"
)

// advertise adds a few advertisements to one of the generator's chains.
func (g *generator) advertise() {
	publisher := g.peer()
	for range 1 + g.IntN(3) {
		provider := pick(g, publisher, g.provider())
		ad := wire.Ad{
			CID: name("ad", len(g.made), len(g.events)), Previous: g.heads[publisher], Provider: provider, Signer: provider,
			Addrs: g.addrs(), ContextID: fmt.Append(nil, g.IntN(3)),
		}
		switch g.IntN(8) {
		case 0, 1:
			ad.Remove = true
		case 2:
			ad.Extends, ad.ContextID, ad.Extension.Override = true, pick(g, nil, ad.ContextID), g.rarely()
			if other := g.peer(); !g.rarely() {
				ad.Extension.Providers = []seal.Extended{{ID: other, Addrs: g.addrs()}}
				ad.ExtendedSigners = append(ad.ExtendedSigners, pick(g, other, provider))
			}
		case 3:
			ad.Metadata = g.metadata()
		default:
			ad.Metadata, ad.Entries = g.metadata(), name("entries", g.IntN(8))
		}
		if g.rarely() {
			ad.Signer = publisher
		}
		if g.rarely() {
			ad.Invalid = "its signature is wrong"
		}
		g.ads[ad.CID], g.heads[publisher], g.made = ad, ad.CID, append(g.made, ad.CID)
	}
}

// metadata is Bitswap's, HTTP's, or of no known protocol.
func (g *generator) metadata() []byte {
	return pick(g, []byte{0x80, 0x12}, []byte{0xa0, 0x12, 0}, fmt.Append(nil, "noise", g.IntN(9)))
}

// moveHead makes a publisher mirror another or, less often, fork or go back.
func (g *generator) moveHead() {
	mirrored := g.heads[g.peer()]
	g.heads[g.peer()] = pick(g, mirrored, mirrored, g.ads[mirrored].Previous, g.someAd())
}

// hashes returns those behind an entries link. Links share some.
func hashes(link cid.Cid) (all [][]byte) {
	random := name(link).Hash()[2:]
	for i := range 1 + random[0]%8 {
		all = append(all, name("content", (random[1]+i)%16).Hash())
	}
	return all
}
