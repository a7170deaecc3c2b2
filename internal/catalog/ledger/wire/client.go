package wire

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// ask returns the items of every page of a query, and leaves q.After past the last.
func ask[T any, P coding.Pointer[T]](ctx context.Context, c Client, q *Query) ([]T, error) {
	var items []T
	q.Scope = c.Scope
	for p := (Page{More: true}); p.More; q.After = p.Next {
		answer, err := c.Catalog.Query(ctx, coding.EncodeAs(QueryEncoding, q))
		if err != nil {
			return nil, err
		}
		q.visible = answer.Published
		if err := coding.Decode(answer.Reply, &p); err != nil {
			return nil, fmt.Errorf("the ledger's reply: %w", err)
		}
		p.More = p.More && !q.onePage
		for _, data := range p.Items {
			var item T
			if err := coding.Decode(data, P(&item)); err != nil {
				return nil, fmt.Errorf("the ledger's reply: %w", err)
			}
			items = append(items, item)
		}
	}
	return items, nil
}

// askOne returns the item of a query that has one, or else the zero value.
func askOne[T any, P coding.Pointer[T]](ctx context.Context, c Client, q *Query) (item T, err error) {
	items, err := ask[T, P](ctx, c, q)
	if len(items) > 0 {
		item = items[0]
	}
	return item, err
}

func askPeers(ctx context.Context, c Client, q *Query) (ids []peer.ID, err error) {
	items, err := ask[Named](ctx, c, q)
	for _, item := range items {
		ids = append(ids, item.ID)
	}
	return ids, err
}

// A Client sends commands and queries to the ledger.
type Client struct {
	Catalog Catalog
	// Reason is kept with each of the operator's commands.
	Reason string
	// Scope is that of its steps, its commands to skip, and its queries about a publisher's chain.
	Scope Scope
}

// Send commits a command, sent at wall time now, with the runs that it names.
// Wait returns the step's position, or an error that may be a *Refusal.
func (c Client) Send(now time.Time, command Command, runs ...index.Run) (wait func(context.Context) (index.Position, error)) {
	step := control.Step{Source: "operator", Command: EncodeLogged(Logged{now, command, c.Reason, c.Scope}), Runs: runs}
	switch command := command.(type) {
	case *Announce, *Announces, *Sampled:
		step.Source = control.AnnounceSource
	case *Advance:
		step.Source = command.Publisher.String()
	}
	committed := c.Catalog.Commit(step)
	return func(ctx context.Context) (index.Position, error) {
		receipt, err := committed(ctx)
		if err != nil || len(receipt.Reply) == 0 {
			return receipt.Position, err
		}
		if step.Command[0] > coding.Sixth && receipt.Reply[0] <= coding.Sixth { // The leader's release could not read it.
			return 0, Refuse(Outdated, AwaitsUpgrade)
		}
		var refusal Refusal
		if err := coding.Decode(receipt.Reply, &refusal); err != nil {
			return 0, fmt.Errorf("the ledger's reply: %w", err)
		}
		if o, ok := command.(*operator.Command); ok && o.Automatic && refusal == *Unreadable(codec.ErrMalformed) {
			return 0, Refuse(Outdated, AwaitsUpgrade)
		}
		return 0, &refusal
	}
}

// Publisher returns the state of one publisher, as a worker that is open or not sees it.
func (c Client) Publisher(ctx context.Context, id peer.ID, open bool) (Publisher, error) {
	return askOne[Publisher](ctx, c, &Query{Kind: PublisherQuery, Peer: id, Open: open})
}

// Publishers returns every publisher that has been announced and is not forgotten.
func (c Client) Publishers(ctx context.Context) ([]Publisher, error) {
	return ask[Publisher](ctx, c, &Query{Kind: PublishersQuery})
}

// Notices returns the publishers that were announced, or were the subject of an
// operator command, since the call that returned bookmark. The empty bookmark gives all.
func (c Client) Notices(ctx context.Context, bookmark string) (publishers []peer.ID, next string, err error) {
	q := Query{Kind: NoticesQuery, After: bookmark}
	publishers, err = askPeers(ctx, c, &q)
	if err != nil {
		return nil, bookmark, err
	}
	return publishers, q.After, nil
}

// Silent returns, in order, the providers that are stored and not denied, and for which no publisher serves a head any more.
func (c Client) Silent(ctx context.Context) ([]peer.ID, error) {
	return askPeers(ctx, c, &Query{Kind: SilentQuery})
}

// Verdicts returns one Verdict for each of ads.
func (c Client) Verdicts(ctx context.Context, publisher peer.ID, open bool, ads Ads) ([]Verdict, error) {
	return ask[Verdict](ctx, c, &Query{Kind: VerdictsQuery, Peer: publisher, Open: open, Ads: ads})
}

// Waypoints returns advertisements that unfinished walks of a chain have passed, in the order of passing.
func (c Client) Waypoints(ctx context.Context, publisher peer.ID) (ads []cid.Cid, err error) {
	points, err := ask[Waypoint](ctx, c, &Query{Kind: WaypointsQuery, Peer: publisher})
	for _, point := range points {
		ads = append(ads, point.Ad)
	}
	return ads, err
}

// Ad returns the status of an advertisement.
func (c Client) Ad(ctx context.Context, ad cid.Cid) (AdStatus, error) {
	return askOne[AdStatus](ctx, c, &Query{Kind: AdQuery, Ads: Ads{{CID: ad}}})
}

// AdStatuses returns the status of each of ads, of which it reads only the CID.
func (c Client) AdStatuses(ctx context.Context, ads Ads) ([]AdStatus, error) {
	statuses, _, err := c.AdStatusesAt(ctx, ads)
	return statuses, err
}

// AdStatusesAt is AdStatuses, and also returns the position that was visible.
func (c Client) AdStatusesAt(ctx context.Context, ads Ads) ([]AdStatus, index.Position, error) {
	q := &Query{Kind: AdQuery, Ads: ads}
	statuses, err := ask[AdStatus](ctx, c, q)
	return statuses, q.visible, err
}

// Provider returns the status of a provider. Its ID is empty if the provider is unknown.
func (c Client) Provider(ctx context.Context, id peer.ID) (ProviderStatus, error) {
	return askOne[ProviderStatus](ctx, c, &Query{Kind: ProviderQuery, Peer: id})
}

// Providers returns the status of every provider.
func (c Client) Providers(ctx context.Context) ([]ProviderStatus, error) {
	return ask[ProviderStatus](ctx, c, &Query{Kind: ProvidersQuery})
}

// FirstProviders returns as many of those as fit in one reply.
func (c Client) FirstProviders(ctx context.Context) ([]ProviderStatus, error) {
	return ask[ProviderStatus](ctx, c, &Query{Kind: ProvidersQuery, onePage: true})
}

// Shown returns the position through which lookups show the whole effect of every step.
func (c Client) Shown(ctx context.Context) (index.Position, error) {
	s, err := askOne[Shown](ctx, c, &Query{Kind: ShownQuery})
	return s.Through, err
}

// Visible returns that position.
func (c Client) Visible(ctx context.Context) (index.Position, error) {
	_, published, err := c.AdStatusesAt(ctx, nil)
	return published, err
}

// Rules returns every policy that the operator has set.
func (c Client) Rules(ctx context.Context) ([]Rule, error) {
	return ask[Rule](ctx, c, &Query{Kind: PoliciesQuery})
}

// Refreshing reports whether some command changes records in a way that lookups do not show yet.
func (c Client) Refreshing(ctx context.Context) (bool, error) {
	s, err := askOne[Shown](ctx, c, &Query{Kind: ShownQuery})
	return s.Refreshing, err
}

// Contexts returns up to ContextsPerPage of a provider's contexts in order of ID, from the first that is not before from.
func (c Client) Contexts(ctx context.Context, provider peer.ID, from []byte) ([]ContextStatus, error) {
	return ask[ContextStatus](ctx, c, &Query{Kind: ContextsQuery, Peer: provider, After: string(from)})
}

// GapsAreOver reports whether every gap has ended that a publisher's chain could be in, or could tell another chain of.
func (c Client) GapsAreOver(ctx context.Context, publisher peer.ID) (bool, error) {
	over, err := askOne[YesOrNo](ctx, c, &Query{Kind: GapsQuery, Peer: publisher})
	return bool(over), err
}

// LeftOut lists the chains whose later changes are missing.
func (c Client) LeftOut(ctx context.Context) ([]LeftOut, error) {
	return ask[LeftOut](ctx, c, &Query{Kind: LeftOutQuery})
}

// Listed returns the next stretch, after a Sequence, of the list that the client's Scope names.
func (c Client) Listed(ctx context.Context, publisher peer.ID, open bool, after uint64) (ListPage, error) {
	return askOne[ListPage](ctx, c, &Query{Kind: ListedQuery, Peer: publisher, Open: open, Sequence: after})
}

// Announces returns, oldest first, announced advertisements that a chain has yet to come to: the newest few,
// and all others since the call that returned bookmark. The empty bookmark gives all that are kept.
func (c Client) Announces(ctx context.Context, publisher peer.ID, bookmark string) (ads []cid.Cid, next string, err error) {
	q := Query{Kind: AnnouncesQuery, Peer: publisher, After: bookmark}
	points, err := ask[Waypoint](ctx, c, &q)
	for _, point := range points {
		ads = append(ads, point.Ad)
	}
	return ads, q.After, err
}

// PastCommands returns them all, oldest first.
func (c Client) PastCommands(ctx context.Context) ([]PastCommand, error) {
	return ask[PastCommand](ctx, c, &Query{Kind: PastCommandsQuery})
}

// Given returns the commands in the history, oldest first, as far as operator.FromLine knows them.
func (c Client) Given(ctx context.Context) (given []operator.Command, err error) {
	past, err := c.PastCommands(ctx)
	for _, p := range past {
		given = append(given, operator.FromLine(p.Text))
	}
	return given, err
}

// Rebuild returns the status of a provider's rebuild.
func (c Client) Rebuild(ctx context.Context, provider peer.ID) (RebuildStatus, error) {
	return askOne[RebuildStatus](ctx, c, &Query{Kind: RebuildQuery, Peer: provider})
}

// Rebuilds returns the status of each provider that is being rebuilt.
func (c Client) Rebuilds(ctx context.Context) ([]RebuildStatus, error) {
	return ask[RebuildStatus](ctx, c, &Query{Kind: RebuildsQuery})
}

// Debts returns some of a provider's debts, from after a bookmark on, or none at the end. The empty bookmark is the start.
// Postponed entries come only after a bookmark from PostponedSince.
func (c Client) Debts(ctx context.Context, provider peer.ID, bookmark string) ([]Debt, error) {
	return ask[Debt](ctx, c, &Query{Kind: DebtsQuery, Peer: provider, After: bookmark})
}

// Refused returns what all chains have refused. Some may repeat. It reads every mark, so it is not for polling.
func (c Client) Refused(ctx context.Context) ([]Refused, error) {
	return ask[Refused](ctx, c, &Query{Kind: RefusedQuery})
}

// Shortfalls returns all that is known or feared to be missing since ForgetIngested, and a position by which the rest is back.
func (c Client) Shortfalls(ctx context.Context) (missing []Shortfall, through index.Position, err error) {
	// Chains come first: one that catches up meanwhile may cancel debts, but adds none.
	for _, kind := range []queryKind{UnheardQuery, ChainShortfallsQuery, ProviderShortfallsQuery} {
		found, err := ask[Shortfall](ctx, c, &Query{Kind: kind})
		if err != nil {
			return nil, 0, err
		}
		for _, f := range found {
			through = max(through, f.At)
			if f.Reason != "" {
				missing = append(missing, f)
			}
		}
	}
	return missing, through, nil
}

// SmallStatus returns the ledger's.
func (c Client) SmallStatus(ctx context.Context) (SmallStatus, error) {
	return askOne[SmallStatus](ctx, c, &Query{Kind: SmallQuery})
}

// Denials returns all content that is denied, in order of keys.
func (c Client) Denials(ctx context.Context) ([]Denial, error) {
	return ask[Denial](ctx, c, &Query{Kind: DenialsQuery})
}

// CountDenials returns how many hashes are denied.
func (c Client) CountDenials(ctx context.Context) (uint64, error) {
	n, err := askOne[Count](ctx, c, &Query{Kind: DenialCountQuery})
	return n.N, err
}

// NeverDenied returns the content that is not denied, and is not known to have been. The fifth rules kept no record of that.
func (c Client) NeverDenied(ctx context.Context, content []Content) (never []Content, _ error) {
	for part := range slices.Chunk(content, MaxTakedown) {
		found, err := ask[Content](ctx, c, &Query{Kind: NeverDeniedQuery, Content: part})
		if err != nil {
			return nil, err
		}
		never = append(never, found...)
	}
	return never, nil
}
