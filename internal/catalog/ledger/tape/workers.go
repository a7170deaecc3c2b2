package tape

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (g *generator) announce() {
	publisher := g.peer()
	a := &wire.Announce{Publisher: publisher, Ad: pick(g, g.heads[publisher], g.someAd()), Addrs: g.addrs(), Open: !g.rarely()}
	if a.Followed = g.backup != nil && g.coin(); a.Followed && g.rarely() {
		a.Forked = g.now()
	}
	g.worker().Send(g.now(), a)
	if g.rarely() {
		all := make(wire.Announces, 1+g.IntN(6))
		for i := range all {
			id := g.peer()
			all[i] = wire.Announce{Publisher: id, Ad: pick(g, g.heads[id], g.someAd()), Addrs: g.addrs(), Open: true}
		}
		g.worker().Send(g.now(), &all)
	}
	if g.rarely() {
		g.worker().Send(g.now(), &wire.Sampled{Publisher: publisher, Heads: []cid.Cid{g.heads[publisher]}})
	}
}

// work sends a step for a publisher's live chain, and most likely for each of its lists and rebuilds.
func (g *generator) work() {
	publisher := g.peer()
	live := g.advance(publisher, wire.Scope{})
	if live.Contact.Position == 0 {
		g.worker().Send(g.now(), &wire.Announce{Publisher: publisher, Ad: g.heads[publisher], Addrs: g.addrs(), Open: true})
	}
	for _, l := range live.Lists {
		if g.IntN(3) > 0 {
			g.advance(publisher, wire.Scope{List: l.Provider})
		}
	}
	for _, r := range live.Rebuilds {
		if g.IntN(3) > 0 {
			g.advance(publisher, wire.Scope{Rebuild: r.ID})
		}
	}
}

// A plan is a step in the making.
type plan struct {
	wire.Advance
	client wire.Client
	state  wire.Publisher
	runs   []index.Run
}

// advance sends one step of a reading, and returns the state that it was planned on.
func (g *generator) advance(publisher peer.ID, scope wire.Scope) wire.Publisher {
	p := &plan{client: g.worker()}
	p.client.Scope = scope
	p.state, _ = p.client.Publisher(context.Background(), publisher, true)
	p.Advance = wire.Advance{
		Publisher: publisher, From: p.state.Token, To: wire.Token{Session: 1, Step: uint64(g.at)}, Open: !g.rarely(),
		Sealing: wire.Fingerprint(g.sealer()), Visible: g.published, Acknowledged: g.published,
		Progress: wire.Progress{Addrs: g.addrs(), Head: g.heads[publisher], Forked: p.state.Forked, Served: p.state.Contact.Position, Presence: wire.Present},
	}
	p.Progress.Provisional = p.state.Provisional && g.IntN(4) > 0
	if len(p.state.Debtors) > 0 && g.coin() {
		g.payDebt(p, pick(g, p.state.Debtors...).Provider, "")
	} else if len(p.state.Postponers) > 0 && g.coin() {
		g.payDebt(p, pick(g, p.state.Postponers...).Provider, wire.PostponedSince(time.Time{}))
	} else {
		g.addOps(p, g.backlog(p))
	}
	if g.IntN(g.rarity) < 2 {
		g.reportTrouble(p)
	}
	p.client.Send(g.now(), &p.Advance, p.runs...)
	if ad := cmp.Or(p.Progress.Blocked, p.Progress.Unconfirmed); ad.Defined() && g.coin() {
		g.free(publisher, scope, ad)
	}
	return p.state
}

// backlog returns what a reading has yet to go past, oldest first.
func (g *generator) backlog(p *plan) (ads []cid.Cid) {
	ctx, head := context.Background(), g.heads[p.Publisher]
	if p.client.Scope.List != "" {
		page, _ := p.client.Listed(ctx, p.Publisher, true, 0)
		p.Through = page.Through
		return page.Ads
	}
	if goal := p.state.Goal; p.client.Scope.Rebuild != 0 {
		if !goal.Chosen {
			goal.Chosen, goal.Replaces, goal.InUse = true, !g.leadsThrough(head, goal.Cursor), head
			if goal.Replaces {
				goal.Head = head
			}
			p.Goal = goal
		}
		head, p.HeadsChecked = goal.Head, p.state.ChecksHeads
	}
	for ad := head; ad.Defined(); ad = g.ads[ad].Previous {
		if verdicts, _ := p.client.Verdicts(ctx, p.Publisher, true, wire.Ads{g.ads[ad]}); len(verdicts) == 0 || verdicts[0].Done {
			break
		}
		ads = append(ads, ad)
	}
	if len(ads) > 0 && !g.leadsThrough(head, p.state.Cursor) {
		p.Progress.Forked = g.now()
	}
	p.Queued, p.Waypoint = slices.Clone(ads[:g.IntN(len(ads)+1)]), g.rarely()
	slices.Reverse(ads)
	return ads
}

func (g *generator) leadsThrough(head, ad cid.Cid) bool {
	for head != ad && head.Defined() {
		head = g.ads[head].Previous
	}
	return head == ad
}

// addOps takes the first few of a backlog, or waits at the next.
func (g *generator) addOps(p *plan, backlog []cid.Cid) {
	for most := pick(g, 1, 1, 3, 10); len(backlog) > 0 && len(p.Ops) < most && len(p.runs) == 0; backlog = backlog[1:] {
		op := wire.Op{Ad: g.ads[backlog[0]]}
		verdicts, _ := p.client.Verdicts(context.Background(), p.Publisher, true, wire.Ads{op.Ad})
		if len(verdicts) == 0 || g.rarely() {
			p.Progress.Waiting, p.Progress.WaitingSince, p.Progress.Blocked = "the publisher does not answer", g.now(), op.Ad.CID
			p.Progress.Walking, p.Progress.Doubt, p.Progress.Jump = g.coin(), wire.Doubt(g.IntN(3)), wire.Link{Ad: op.Ad.CID, Previous: op.Ad.Previous}
			break
		}
		if op.Action = verdicts[0].Action; g.rarely() {
			op.Action = pick(g, wire.Supersede, wire.SkipMissing, wire.Postpone, wire.Action(g.IntN(11)))
			op.Noticed = op.Action == wire.Postpone && g.coin()
		}
		if op.Action == wire.Supersede || op.Action == wire.SkipMissing || op.Action == wire.Postpone {
			op.Reason, p.Progress.Gap.End = "a later one removes it", g.Uint64N(2)
		}
		if op.Ad.Entries.Defined() && (op.Action == wire.Apply || g.rarely()) {
			op.Continues = p.state.Partial.Ad == op.Ad.CID
			g.addEntries(p, &op)
			p.Filters = []wire.Filter{{Run: op.Run, Relies: pick(g, wire.Token{}, verdicts[0].Stamp), Stamps: g.coin()}}
		}
		p.Ops = append(p.Ops, op)
		if op.Resume != nil {
			break
		}
	}
	p.Progress.Lag, p.AtHead = uint64(len(backlog)), len(backlog) == 0
}

// addEntries gives an op its run, which may not be the last.
func (g *generator) addEntries(p *plan, op *wire.Op) {
	sealer, _ := g.sealer().Entries(op.Ad.Provider, op.Ad.ContextID)
	var entries []string
	for _, hash := range hashes(op.Ad.Entries) {
		entries = append(entries, string(sealer.Append(nil, hash)))
	}
	slices.Sort(entries)
	p.runs = append(p.runs, index.Run{ValueSize: sealer.ValueSize(), Data: []byte(strings.Join(entries, ""))})
	if op.Run, op.Hashes = uint32(len(p.runs)), uint64(len(entries)); g.IntN(6) == 0 {
		op.Resume = []byte("next")
	}
}

func (g *generator) payDebt(p *plan, provider peer.ID, bookmark string) {
	debts, _ := p.client.Debts(context.Background(), provider, bookmark)
	if g.rarely() {
		p.Lacks, p.Progress.RefetchWaiting = provider, "the publisher does not have them"
		return
	}
	for _, d := range debts[:min(len(debts), pick(g, 1, 10))] {
		if !slices.ContainsFunc(p.Ops, func(op wire.Op) bool { return slices.Equal(op.Ad.ContextID, d.ContextID) }) {
			op := wire.Op{Action: wire.Refetch, Ad: wire.Ad{Provider: provider, ContextID: d.ContextID, Entries: d.Entries}, From: d.From}
			if wire.IsPostponed(d.Bookmark) {
				op.Debt = d.Bookmark
			}
			g.addEntries(p, &op)
			p.Ops = append(p.Ops, op)
		}
	}
}

// reportTrouble adds to a step what workers report of a publisher that misbehaves.
func (g *generator) reportTrouble(p *plan) {
	switch g.IntN(9) {
	case 0, 1, 2:
		p.Ops, p.runs, p.AtHead = nil, nil, false
		p.Progress.Presence, p.Progress.Silence = wire.Presence(g.IntN(4)), time.Minute
		p.Forget = p.Progress.Presence == wire.Gone
	case 3:
		p.Progress.Unfollowed, p.Progress.Unconfirmed = "its head has gone back", g.someAd()
	case 4:
		p.Restart = g.someAd()
	case 5:
		p.Misled = wire.RebuildID(g.IntN(3))
	case 6:
		p.Progress.Repeat = wire.Repeat{Head: g.someAd(), Undone: g.coin(), FromStart: g.coin()}
	case 7:
		p.Progress.Gap, p.Progress.FallsBehind = wire.Gap{End: 1, EndUnseen: g.coin()}, g.coin()
	case 8: // Only the workers of earlier releases did this, but their chains may still be on such a branch.
		p.Progress.Provisional = true
	}
}
