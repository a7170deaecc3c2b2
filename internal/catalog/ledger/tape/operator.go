package tape

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
)

func (g *generator) order(o operator.Command) { g.client(auth.Admin).Send(g.now(), &o) }

// operate gives a command of any kind, also of one that does not exist.
func (g *generator) operate() {
	o := operator.Command{
		Verb: operator.Verb(1 + g.IntN(20)), Peer: g.peer(), Publisher: g.peer(), Standing: operator.Standing(g.IntN(3)),
		OnMissing: operator.OnMissing(g.IntN(3)), Addrs: g.addrs(), Accept: g.coin(), Succession: []peer.ID{g.peer(), g.peer()},
		SmallLimit: operator.SmallLimit{Fixed: g.coin(), Entries: g.Uint64N(8)},
		Quota:      pick(g, operator.Quota{}, operator.Quota{Hashes: 12}, operator.Quota{Contexts: 2}, operator.Quota{Ads: 20}),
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
	c.Send(g.now(), &operator.Command{Verb: pick(g, operator.Skip, operator.Accept), Peer: publisher, Ad: ad, Accept: g.coin()})
}

func (g *generator) changeRights() {
	g.order(operator.Command{Verb: pick(g, operator.AllowPublisher, operator.AllowPublisher, operator.RevokePublisher), Peer: g.provider(), Publisher: g.peer()})
}

func (g *generator) rebuild() {
	if g.IntN(4) == 0 {
		g.order(operator.Command{Verb: operator.Reset, Peer: g.provider(), Forget: !g.rarely(), Accept: g.coin(), Others: pick(g, nil, g.peers[1:])})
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
		g.order(operator.Command{Verb: pick(g, operator.Open, operator.Skip, operator.Skip)})
	case n == 3:
		g.order(operator.Command{Verb: pick(g, operator.AcceptRollback, operator.Await), Peer: g.provider()})
	}
}
