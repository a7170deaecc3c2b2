package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A Catalog is the ledger's host, as code that may block sees it.
type Catalog interface {
	// Commit returns at once. Steps are sent in the order of the calls. Wait is called at most once.
	Commit(step control.Step) (wait func(context.Context) (control.Receipt, error))
	Query(ctx context.Context, query []byte) (control.Answer, error)
}

// Callbacks is the part of control.Client that Blocking adapts.
type Callbacks interface {
	Commit(step control.Step, done func(control.Receipt, error))
	Query(query []byte, done func(control.Answer, error))
}

// Blocking returns a Catalog for use off the loop.
func Blocking(client Callbacks) Catalog { return blocking{client} }

type blocking struct{ client Callbacks }

func (b blocking) Commit(step control.Step) func(context.Context) (control.Receipt, error) {
	return Promise(func(done func(control.Receipt, error)) { b.client.Commit(step, done) })
}

func (b blocking) Query(ctx context.Context, query []byte) (control.Answer, error) {
	return Promise(func(done func(control.Answer, error)) { b.client.Query(query, done) })(ctx)
}

// Promise makes a call that reports to a callback, and returns a function that waits for the report.
func Promise[T any](call func(done func(T, error))) (wait func(context.Context) (T, error)) {
	var result T
	var failure error
	reported := make(chan struct{})
	call(func(v T, err error) {
		result, failure = v, err
		close(reported)
	})
	return func(ctx context.Context) (none T, _ error) {
		select {
		case <-reported:
			return result, failure
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

// A Client sends commands and queries to the ledger.
type Client struct {
	Catalog Catalog
	// Reason is kept with each of the operator's orders.
	Reason string
	// Scope is that of its steps, its orders to skip, and its queries about a publisher's chain.
	Scope Scope
}

// Send commits a command, sent at wall time now, with the runs that it names.
// Wait returns the step's position, or an error that may be a *Refusal.
func (c Client) Send(now time.Time, command Command, runs ...index.Run) (wait func(context.Context) (index.Position, error)) {
	step := control.Step{Source: "operator", Command: EncodeLogged(Logged{now, command, c.Reason, c.Scope}), Runs: runs}
	switch command := command.(type) {
	case *Announce, *Sampled:
		step.Source = "announces"
	case *Advance:
		step.Source = command.Publisher.String()
	}
	committed := c.Catalog.Commit(step)
	return func(ctx context.Context) (index.Position, error) {
		receipt, err := committed(ctx)
		if err != nil || len(receipt.Reply) == 0 {
			return receipt.Position, err
		}
		if step.Command[0] > sixthEncoding && receipt.Reply[0] <= sixthEncoding { // The leader's release could not read it.
			return 0, refuse(Outdated, awaitsUpgrade)
		}
		var refusal Refusal
		if err := decode(receipt.Reply, &refusal); err != nil {
			return 0, fmt.Errorf("the ledger's reply: %w", err)
		}
		return 0, &refusal
	}
}

// ask returns the items of every page of a query, and leaves q.After past the last.
func ask[T any, P pointerTo[T]](ctx context.Context, c Client, q *query) ([]T, error) {
	var items []T
	q.Scope = c.Scope
	for p := (page{More: true}); p.More; q.After = p.Next {
		answer, err := c.Catalog.Query(ctx, encodeAs(queryEncoding, q))
		if err != nil {
			return nil, err
		}
		q.published = answer.Published
		if err := decode(answer.Reply, &p); err != nil {
			return nil, fmt.Errorf("the ledger's reply: %w", err)
		}
		p.More = p.More && !q.onePage
		for _, data := range p.Items {
			var item T
			if err := decode(data, P(&item)); err != nil {
				return nil, fmt.Errorf("the ledger's reply: %w", err)
			}
			items = append(items, item)
		}
	}
	return items, nil
}

// askOne returns the item of a query that has one, or else the zero value.
func askOne[T any, P pointerTo[T]](ctx context.Context, c Client, q *query) (item T, err error) {
	items, err := ask[T, P](ctx, c, q)
	if len(items) > 0 {
		item = items[0]
	}
	return item, err
}

// Publisher returns the state of one publisher, as a worker that is open or not sees it.
func (c Client) Publisher(ctx context.Context, id peer.ID, open bool) (Publisher, error) {
	return askOne[Publisher](ctx, c, &query{Kind: publisherQuery, Peer: id, Open: open})
}

// Publishers returns every publisher that has been announced and is not forgotten.
func (c Client) Publishers(ctx context.Context) ([]Publisher, error) {
	return ask[Publisher](ctx, c, &query{Kind: publishersQuery})
}

// Notices returns the publishers that were announced, or were the subject of an
// order, since the call that returned bookmark. The empty bookmark gives all.
func (c Client) Notices(ctx context.Context, bookmark string) (publishers []peer.ID, next string, err error) {
	q := query{Kind: noticesQuery, After: bookmark}
	publishers, err = askPeers(ctx, c, &q)
	if err != nil {
		return nil, bookmark, err
	}
	return publishers, q.After, nil
}

// Silent returns, in order, the providers that are stored and not denied, and for which no publisher serves a head any more.
func (c Client) Silent(ctx context.Context) ([]peer.ID, error) {
	return askPeers(ctx, c, &query{Kind: silentQuery})
}

func askPeers(ctx context.Context, c Client, q *query) (ids []peer.ID, err error) {
	items, err := ask[named](ctx, c, q)
	for _, item := range items {
		ids = append(ids, item.ID)
	}
	return ids, err
}

// Verdicts returns one Verdict for each of ads.
func (c Client) Verdicts(ctx context.Context, publisher peer.ID, open bool, ads Ads) ([]Verdict, error) {
	return ask[Verdict](ctx, c, &query{Kind: verdictsQuery, Peer: publisher, Open: open, Ads: ads})
}

// Waypoints returns advertisements that unfinished walks of a chain have passed, in the order of passing.
func (c Client) Waypoints(ctx context.Context, publisher peer.ID) (ads []cid.Cid, err error) {
	points, err := ask[waypoint](ctx, c, &query{Kind: waypointsQuery, Peer: publisher})
	for _, point := range points {
		ads = append(ads, point.Ad)
	}
	return ads, err
}

// Ad returns the status of an advertisement.
func (c Client) Ad(ctx context.Context, ad cid.Cid) (AdStatus, error) {
	return askOne[AdStatus](ctx, c, &query{Kind: adQuery, Ads: Ads{{CID: ad}}})
}

// AdStatuses returns the status of each of ads, of which it reads only the CID.
func (c Client) AdStatuses(ctx context.Context, ads Ads) ([]AdStatus, error) {
	statuses, _, err := c.AdStatusesAt(ctx, ads)
	return statuses, err
}

// AdStatusesAt is AdStatuses, and also returns the position that was published.
func (c Client) AdStatusesAt(ctx context.Context, ads Ads) ([]AdStatus, index.Position, error) {
	q := &query{Kind: adQuery, Ads: ads}
	statuses, err := ask[AdStatus](ctx, c, q)
	return statuses, q.published, err
}

// Provider returns the status of a provider. Its ID is empty if the provider is unknown.
func (c Client) Provider(ctx context.Context, id peer.ID) (ProviderStatus, error) {
	return askOne[ProviderStatus](ctx, c, &query{Kind: providerQuery, Peer: id})
}

// Providers returns the status of every provider.
func (c Client) Providers(ctx context.Context) ([]ProviderStatus, error) {
	return ask[ProviderStatus](ctx, c, &query{Kind: providersQuery})
}

// FirstProviders returns as many of those as fit in one reply.
func (c Client) FirstProviders(ctx context.Context) ([]ProviderStatus, error) {
	return ask[ProviderStatus](ctx, c, &query{Kind: providersQuery, onePage: true})
}

// Shown returns the position through which lookups show the whole effect of every step.
func (c Client) Shown(ctx context.Context) (index.Position, error) {
	s, err := askOne[shown](ctx, c, &query{Kind: shownQuery})
	return s.Through, err
}

// Published returns that position.
func (c Client) Published(ctx context.Context) (index.Position, error) {
	_, published, err := c.AdStatusesAt(ctx, nil)
	return published, err
}

// Rules returns every policy that the operator has set.
func (c Client) Rules(ctx context.Context) ([]Rule, error) {
	return ask[Rule](ctx, c, &query{Kind: policiesQuery})
}

// Refreshing reports whether some order changes records in a way that lookups do not show yet.
func (c Client) Refreshing(ctx context.Context) (bool, error) {
	s, err := askOne[shown](ctx, c, &query{Kind: shownQuery})
	return s.Refreshing, err
}
