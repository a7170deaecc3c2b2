// Package view answers queries, and works out the status of advertisements and providers. It writes nothing.
package view

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/reading"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/takedown"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Answer returns the reply to an encoded query, given the positions that are visible and acknowledged.
func Answer(live *rows.State, visible, acknowledged index.Position, data []byte) ([]byte, error) {
	var q wire.Query
	if err := coding.DecodeAtLeast(wire.QueryEncoding, data, &q); err != nil {
		return nil, fmt.Errorf("the query: %w", err)
	}
	s := rebuild.StateIn(live, q.Scope)
	var p wire.Page
	switch over := s == nil || s.Rebuild != nil && s.Rebuild.Part(q.Peer) == nil; {
	case over && q.Kind == wire.PublisherQuery:
		return coding.Encode(&p), nil
	case over:
		return nil, errors.New("the rebuild has ended or started again")
	}
	addProvider := func(id peer.ID) {
		if s.Provider(id).Number != 0 {
			p.Add(providerStatus(s, id, visible, acknowledged))
		}
	}
	switch q.Kind {
	case wire.PublisherQuery:
		p.Add(reading.Describe(reading.Of(s, q.Scope, q.Peer), q.Open || policy.IsOpen(s, false), acknowledged))
	case wire.PublishersQuery:
		rows.FillPage(s, &p, rows.Key(rows.ContactSpace), q.After, func(id string) {
			p.Add(reading.Describe(reading.Of(s, q.Scope, peer.ID(id)), true, acknowledged))
		})
	case wire.NoticesQuery:
		rows.FillPage(s, &p, rows.Key(rows.NoticeSpace), q.After, func(rest string) { p.Add(&wire.Named{ID: peer.ID(rest[rows.OrderedSize:])}) })
	case wire.VerdictsQuery:
		reading.ListVerdicts(reading.Of(s, q.Scope, q.Peer), &p, q.Ads, q.Open)
	case wire.AdQuery:
		for _, ad := range q.Ads {
			p.Add(adStatus(s, ad.CID, visible, acknowledged))
		}
	case wire.ProviderQuery:
		addProvider(q.Peer)
	case wire.ProvidersQuery:
		rows.FillWithProviders(s, &p, q.After, addProvider)
	case wire.PoliciesQuery:
		rows.FillPage(s, &p, rows.Key(rows.PolicySpace), q.After, func(id string) { p.Add(&wire.Rule{Peer: peer.ID(id), Policy: *s.Policy(peer.ID(id))}) })
	case wire.ContextsQuery:
		listContexts(s, &p, q.Peer, q.After)
	case wire.GapsQuery:
		p.Add(new(wire.YesOrNo(history.GapsAreOver(s, q.Peer))))
	case wire.LeftOutQuery:
		recovery.ListLeftOut(s, &p, q.After)
	case wire.SilentQuery:
		rows.FillWithProviders(s, &p, q.After, func(id peer.ID) {
			if presence.Silent(s, id) {
				p.Add(&wire.Named{ID: id})
			}
		})
	case wire.DenialsQuery:
		takedown.List(s, &p, q.After)
	case wire.NeverDeniedQuery:
		takedown.ListNeverDenied(s, &p, q.Content)
	case wire.DenialCountQuery:
		p.Add(&wire.Count{N: s.Globals().Denials.Count})
	case wire.PastCommandsQuery:
		rows.FillPage(s, &p, rows.Key(rows.PastCommandSpace), q.After, func(number string) {
			row, _ := s.Table.Get(rows.Key(rows.PastCommandSpace, number))
			p.Items = append(p.Items, row)
		})
	case wire.RefusedQuery:
		lists.ListRefused(s, &p, q.After)
	case wire.DebtsQuery:
		refetch.ListDebts(s, &p, q.Peer, q.After)
	case wire.ProviderShortfallsQuery:
		rows.FillWithProviders(s, &p, q.After, func(id peer.ID) { p.Add(providerShortfall(s, id)) })
	case wire.ChainShortfallsQuery:
		rows.FillPage(s, &p, rows.Key(rows.ContactSpace), q.After, func(id string) { p.Add(chainShortfall(s, peer.ID(id))) })
	case wire.UnheardQuery:
		rows.FillPage(s, &p, rows.Key(rows.PolicySpace), q.After, func(id string) { listUnheard(s, &p, peer.ID(id)) })
	case wire.ListedQuery:
		p.Add(lists.Page(s, q.Peer, q.Scope.List, q.Sequence, q.Open))
	case wire.RebuildQuery:
		p.Add(rebuild.Status(s, q.Peer, visible))
	case wire.RebuildsQuery:
		rows.FillWithProviders(s, &p, q.After, func(id peer.ID) {
			if status := rebuild.Status(s, id, visible); status.State != "" {
				status.Differences = nil
				p.Add(status)
			}
		})
	case wire.SmallQuery:
		p.Add(content.SmallStatus(s))
	case wire.AnnouncesQuery:
		contacts.ListAnnounces(s, &p, q.Peer, q.After)
	case wire.ShownQuery:
		p.Add(shown(s, visible))
	case wire.WaypointsQuery:
		rows.FillPage(s, &p, rows.Key(rows.WaypointSpace, string(q.Peer)), q.After, func(rest string) {
			ad, _ := cid.Cast([]byte(rest[rows.OrderedSize:]))
			p.Add(&wire.Waypoint{Ad: ad})
		})
	default:
		return nil, fmt.Errorf("the ledger knows no query of kind %d", q.Kind)
	}
	return coding.Encode(&p), nil
}

func shown(s *rows.State, visible index.Position) *wire.Shown {
	if r := s.Globals().Refresh; r.Pending || r.ChangedAt > visible {
		return &wire.Shown{Through: min(visible, r.Since-1), Refreshing: true}
	}
	return &wire.Shown{Through: visible}
}

// listContexts adds a provider's contexts in order of ID, from the first that is not before from.
func listContexts(s *rows.State, p *wire.Page, provider peer.ID, from string) {
	owner := s.Provider(provider).Number
	s.ScanFrom(rows.Key(rows.ContextSpace, rows.Ordered(owner)), from, func(id string, _ []byte) bool {
		if c := s.Context(owner, []byte(id)); c.Life() != 0 {
			p.Add(&wire.ContextStatus{ID: []byte(id), Metadata: c.Metadata, Hashes: c.Hashes, Recounting: c.Resends > 0})
		}
		return len(p.Items) < wire.ContextsPerPage
	})
}
