package tape

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
)

func (g *generator) order(o wire.OperatorCommand) { g.client(auth.Admin).Send(g.now(), &o) }

// operate gives a command of any kind, also of one that does not exist.
func (g *generator) operate() {
	o := wire.OperatorCommand{
		Verb: wire.Verb(1 + g.IntN(20)), Peer: g.peer(), Publisher: g.peer(), Standing: wire.Standing(g.IntN(3)),
		OnMissing: wire.OnMissing(g.IntN(3)), Addrs: g.addrs(), Accept: g.coin(), Succession: []peer.ID{g.peer(), g.peer()},
		SmallLimit: wire.SmallLimit{Fixed: g.coin(), Entries: g.Uint64N(8)},
		Quota:      pick(g, wire.Quota{}, wire.Quota{Hashes: 12}, wire.Quota{Contexts: 2}, wire.Quota{Ads: 20}),
	}
	if g.IntN(5) == 0 {
		o.Peer = ""
	} else if g.coin() {
		o.Ad = g.someAd()
	}
	g.order(o)
}

// free skips or accepts what a reading waits at.
func (g *generator) free(publisher peer.ID, scope wire.Scope, ad cid.Cid) {
	c := g.client(auth.Admin)
	c.Scope = scope
	c.Send(g.now(), &wire.OperatorCommand{Verb: pick(g, wire.Skip, wire.Accept), Peer: publisher, Ad: ad, Accept: g.coin()})
}

func (g *generator) changeRights() {
	g.order(wire.OperatorCommand{Verb: pick(g, wire.AllowPublisher, wire.AllowPublisher, wire.RevokePublisher), Peer: g.provider(), Publisher: g.peer()})
}

func (g *generator) rebuild() {
	if g.IntN(4) == 0 {
		g.order(wire.OperatorCommand{Verb: wire.Reset, Peer: g.provider(), Forget: !g.rarely(), Accept: g.coin(), Others: pick(g, nil, g.peers[1:])})
	}
}

func (g *generator) takeDown() {
	content := name("content", g.IntN(16))
	denied := wire.Content{Key: seal.ContentHash(content.Hash()).Second().Key(), Name: content.String()}
	g.client(auth.Admin).Send(g.now(), &wire.Takedown{Deny: g.coin(), Content: []wire.Content{denied}})
}

// restore makes one move of a restore: a backup, a reindex from it, or an opening.
func (g *generator) restore() {
	switch n := g.IntN(6); {
	case g.backup == nil || n == 0:
		g.backup = RowsOf(g.player.table)
	case n == 1:
		newer := RowsOf(g.player.table)
		_, _ = g.do(Event{Kind: Load, Rows: g.backup})
		_, _ = g.do(Event{Kind: Reindex})
		if publisher := g.peer(); g.coin() {
			_, _ = g.do(Event{Kind: KeepPolicy, Rows: newer})
		} else if g.coin() {
			_, _ = g.do(Event{Kind: LeaveOut, LeftOut: &wire.LeftOut{Publisher: publisher, Addrs: g.addrs(), Head: g.heads[publisher]}})
		}
	case n == 2:
		g.order(wire.OperatorCommand{Verb: pick(g, wire.Open, wire.Skip, wire.Skip)})
	case n == 3:
		g.order(wire.OperatorCommand{Verb: pick(g, wire.AcceptRollback, wire.Await), Peer: g.provider()})
	}
}
