package tape

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// A generator plays the providers, workers and operator of a tiny index whose limits are tiny too. They mostly do what
// the ledger asks of them, and sometimes anything else. So it reaches states that honest workers seldom do.
type generator struct {
	*rand.Rand
	player  *Player
	events  []Event
	sealing control.Sealing
	// at is the position of the last step, and published trails it.
	at, published index.Position

	// peers are each a provider and a publisher.
	peers []peer.ID
	heads map[peer.ID]cid.Cid
	ads   map[cid.Cid]wire.Ad
	made  []cid.Cid
	// backup is an earlier table.
	backup table.Rows
	// rarity is about how many choices go as expected for each that does not.
	rarity int
}

// Generate returns a tape that follows from a seed and from this build's replies. It goes on from a part of start, if that is given.
func Generate(seed uint64, start []Event) []Event {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), player: NewPlayer(), heads: map[peer.ID]cid.Cid{}, ads: map[cid.Cid]wire.Ad{}}
	g.sealing, g.rarity = control.Sealing{Format: pick(g, index.Compact, index.IPNI), Secret: [32]byte{1}}, pick(g, 10, 30, 100)
	g.follow(start[:g.IntN(len(start)+1)])
	for n := 2 + g.IntN(3); len(g.peers) < n; {
		g.peers = append(g.peers, peer.ID(name("peer", len(g.peers)).Hash()))
	}
	_, _ = g.do(Event{Kind: Adopt, Rules: g.rules().Encode()})
	for range g.IntN(5) {
		g.order(operator.Command{Verb: operator.AllowPublisher, Peer: g.provider(), Publisher: g.peer()})
	}
	// Each tape leaves some kinds of move out, so that the others go deeper.
	moves := slices.Repeat([]func(){g.advertise, g.work, g.work, g.keepUp}, 3)
	for _, move := range []func(){g.announce, g.operate, g.operate, g.changeRights, g.rebuild, g.rebuild, g.restore, g.takeDown, g.moveHead, g.moveHead} {
		if g.IntN(3) > 0 {
			moves = append(moves, move)
		}
	}
	for range 200 {
		pick(g, moves...)()
		if g.IntN(3) > 0 {
			g.published = g.at
		}
		g.inspect()
	}
	return g.events
}

// follow plays recorded events, and takes over their publishers and chains.
func (g *generator) follow(events []Event) {
	for _, e := range events {
		if _, _ = g.do(e); e.Kind != Step {
			continue
		}
		g.sealing, g.at = *e.Sealing, e.At
		logged, _ := wire.ReadLogged(e.Step.Command)
		if advance, ok := logged.Command.(*wire.Advance); ok {
			for _, op := range advance.Ops {
				if _, known := g.ads[op.Ad.CID]; !known && op.Ad.CID.Defined() && !g.leadsThrough(op.Ad.Previous, op.Ad.CID) {
					g.ads[op.Ad.CID], g.made = op.Ad, append(g.made, op.Ad.CID)
				}
			}
		}
	}
	_, _ = g.do(Event{Kind: Adopt, Rules: ledger.New().Rules()})
	publishers, _ := g.worker().Publishers(context.Background())
	for _, p := range publishers[:min(len(publishers), 4)] {
		g.peers, g.heads[p.ID] = append(g.peers, p.ID), p.Head
	}
}

func pick[T any](g *generator, options ...T) T { return options[g.IntN(len(options))] }

func name(parts ...any) cid.Cid {
	hash, _ := multihash.Sum(fmt.Appendln(nil, parts...), multihash.SHA2_256, -1)
	return cid.NewCidV1(cid.DagJSON, hash)
}

func (g *generator) rarely() bool  { return g.IntN(g.rarity) == 0 }
func (g *generator) coin() bool    { return g.IntN(2) == 0 }
func (g *generator) peer() peer.ID { return pick(g, g.peers...) }

// provider favours the first peer, so that publishers meet on it.
func (g *generator) provider() peer.ID { return pick(g, g.peers[0], g.peer()) }

func (g *generator) someAd() cid.Cid {
	return pick(g, append([]cid.Cid{g.heads[g.peer()], cid.Undef}, g.made...)...)
}

func (g *generator) now() time.Time      { return time.Unix(1.8e9+int64(g.at), 0) }
func (g *generator) sealer() seal.Sealer { return seal.New(g.sealing.Format, g.sealing.Secret) }
func (g *generator) addrs() []string {
	return []string{fmt.Sprintf("/dns4/h%d.example/tcp/1", g.IntN(2))}
}
func (g *generator) worker() wire.Client { return g.client(auth.Ingest) }

func (g *generator) rules() wire.RuleSet {
	r := wire.NewestRules()
	for _, limit := range []*uint64{&r.RecentAds, &r.RecentAds, &r.SweepRows, &r.RefreshRows, &r.Announced, &r.Candidates, &r.QueuedMarks, &r.SmallTiers[0].Entries} {
		if g.coin() {
			*limit = 1 + g.Uint64N(4)
		}
	}
	for _, limit := range []*uint64{&r.Classes, &r.History, &r.Publishers, &r.SampleBits, &r.CopySampleBits, &r.DenseKeys} {
		if g.IntN(6) == 0 {
			*limit = 2 + g.Uint64N(3)
		}
	}
	return r
}

func (g *generator) do(e Event) (control.Outcome, error) {
	g.events = append(g.events, e)
	return g.player.call(e)
}

// A connection is the generator's ledger.Catalog, with one role's credential.
type connection struct {
	*generator
	role auth.Role
}

func (g *generator) client(role auth.Role) wire.Client {
	return wire.Client{Catalog: connection{g, role}}
}

func (c connection) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	c.at++
	outcome, err := c.do(Event{Kind: Step, Sealing: &c.sealing, At: c.at, Role: c.role, Step: step})
	return func(context.Context) (control.Receipt, error) {
		return control.Receipt{Position: c.at, Reply: outcome.Reply}, err
	}
}

func (c connection) Query(_ context.Context, query []byte) (control.Answer, error) {
	outcome, err := c.do(Event{Kind: Query, At: c.published, Acknowledged: c.published, Query: query})
	return control.Answer{Published: c.published, Reply: outcome.Reply}, err
}

// keepUp sends some of the steps that a leader would.
func (g *generator) keepUp() {
	if g.rarely() {
		connection{g, auth.Catalog}.Commit(control.Step{Command: ledger.New().Tombstones(g.player.table).Switch})
	}
	for range pick(g, 1, 20) {
		if command, _ := ledger.New().Upkeep(g.player.table, g.published, !g.rarely()); command != nil {
			connection{g, auth.Catalog}.Commit(control.Step{Command: command})
		}
	}
}

// inspect asks for some statuses.
func (g *generator) inspect() {
	ctx, c := context.Background(), g.worker()
	if g.IntN(4) == 0 {
		askListings(c)
		_, _ = c.Contexts(ctx, g.provider(), nil)
		_, _ = c.Waypoints(ctx, g.peer())
		_, _, _ = c.Announces(ctx, g.peer(), "")
		_, _ = c.GapsAreOver(ctx, g.peer())
	}
	ad := cmp.Or(g.someAd(), name())
	_, _ = c.Ad(ctx, ad)
	_, _ = c.Verdicts(ctx, g.peer(), true, wire.Ads{{CID: ad}, g.ads[ad]})
}
