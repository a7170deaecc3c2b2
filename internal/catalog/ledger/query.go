package ledger

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// pageBytes is the size at which a page ends. One provider adds at most RuleSet.ExtendedBytes and a little more.
const pageBytes = 1 << 20

// pageRead also ends a page, once that much has been read for it.
const pageRead = 32 << 20

// fillPage calls add for the keys with a prefix, from after on, until the page is full.
func fillPage(s *state, p *wire.Page, prefix []byte, after string, add func(rest string)) {
	var size int
	p.Next = after
	s.scan(prefix, after, func(rest string, _ []byte) bool {
		n := len(p.Items)
		add(rest)
		for _, item := range p.Items[n:] {
			size += len(item)
		}
		p.Next, p.More = rest, size >= pageBytes || s.bytesRead() >= pageRead
		return !p.More
	})
}

// Query implements control.Ledger.
func (Ledger) Query(t table.Reader, published, acknowledged index.Position, data []byte) ([]byte, error) {
	live := open(t)
	if live.frozen() {
		return rules6.Ledger{}.Query(t, published, acknowledged, data)
	}
	return live.view_Answer(published, acknowledged, data)
}

// view_Answer returns the reply to an encoded query, given the positions that are visible and acknowledged.
func (live *state) view_Answer(published, acknowledged index.Position, data []byte) ([]byte, error) {
	var q wire.Query
	if err := coding.DecodeAtLeast(wire.QueryEncoding, data, &q); err != nil {
		return nil, fmt.Errorf("the query: %w", err)
	}
	s := live.in(q.Scope)
	var p wire.Page
	switch over := s == nil || s.rebuild != nil && s.rebuild.part(q.Peer) == nil; {
	case over && q.Kind == wire.PublisherQuery:
		return coding.Encode(&p), nil
	case over:
		return nil, errors.New("the rebuild has ended or started again")
	}
	addProvider := func(id string) {
		if s.provider(peer.ID(id)).Number != 0 {
			p.Add(s.providerStatus(peer.ID(id), published, acknowledged))
		}
	}
	switch q.Kind {
	case wire.PublisherQuery:
		p.Add(reading_Describe(reading_Of(s, q.Scope, q.Peer), q.Open, acknowledged))
	case wire.PublishersQuery:
		fillPage(s, &p, key(contactSpace), q.After, func(id string) {
			p.Add(reading_Describe(reading_Of(s, q.Scope, peer.ID(id)), true, acknowledged))
		})
	case wire.NoticesQuery:
		fillPage(s, &p, key(noticeSpace), q.After, func(rest string) { p.Add(&wire.Named{ID: peer.ID(rest[orderedSize:])}) })
	case wire.VerdictsQuery:
		reading_ListVerdicts(reading_Of(s, q.Scope, q.Peer), &p, q.Ads, q.Open)
	case wire.AdQuery:
		for _, ad := range q.Ads {
			p.Add(s.adStatus(ad.CID, published, acknowledged))
		}
	case wire.ProviderQuery:
		addProvider(string(q.Peer))
	case wire.ProvidersQuery:
		fillPage(s, &p, key(providerSpace), q.After, addProvider)
	case wire.PoliciesQuery:
		fillPage(s, &p, key(policySpace), q.After, func(id string) { p.Add(&wire.Rule{Peer: peer.ID(id), Policy: *s.policy(peer.ID(id))}) })
	case wire.ContextsQuery:
		listContexts(s, &p, q.Peer, q.After)
	case wire.GapsQuery:
		p.Add(new(wire.YesOrNo(s.gapsAreOver(q.Peer))))
	case wire.LeftOutQuery:
		listLeftOut(s, &p, q.After)
	case wire.SilentQuery:
		fillPage(s, &p, key(providerSpace), q.After, func(id string) {
			if s.silent(peer.ID(id)) {
				p.Add(&wire.Named{ID: peer.ID(id)})
			}
		})
	case wire.DenialsQuery:
		listDenials(s, &p, q.After)
	case wire.NeverDeniedQuery:
		listNeverDenied(s, &p, q.Content)
	case wire.DenialCountQuery:
		p.Add(&wire.Count{N: s.globals().Denials.Count})
	case wire.PastCommandsQuery:
		fillPage(s, &p, key(orderSpace), q.After, func(number string) {
			row, _ := s.t.Get(key(orderSpace, number))
			p.Items = append(p.Items, row)
		})
	case wire.RefusedQuery:
		listRefused(s, &p, q.After)
	case wire.DebtsQuery:
		listDebts(s, &p, q.Peer, q.After)
	case wire.ProviderShortfallsQuery:
		fillPage(s, &p, key(providerSpace), q.After, func(id string) { p.Add(s.providerShortfall(peer.ID(id))) })
	case wire.ChainShortfallsQuery:
		fillPage(s, &p, key(contactSpace), q.After, func(id string) { p.Add(s.chainShortfall(peer.ID(id))) })
	case wire.UnheardQuery:
		fillPage(s, &p, key(policySpace), q.After, func(id string) { listUnheard(s, &p, peer.ID(id)) })
	case wire.ListedQuery:
		p.Add(s.listPage(q.Peer, q.Scope.List, q.Sequence, q.Open))
	case wire.RebuildQuery:
		p.Add(s.rebuildStatus(q.Peer, published))
	case wire.RebuildsQuery:
		fillPage(s, &p, key(providerSpace), q.After, func(id string) {
			if status := s.rebuildStatus(peer.ID(id), published); status.State != "" {
				status.Differences = nil
				p.Add(status)
			}
		})
	case wire.SmallQuery:
		p.Add(s.smallStatus())
	case wire.AnnouncesQuery:
		listAnnounces(s, &p, q.Peer, q.After)
	case wire.ShownQuery:
		p.Add(s.shown(published))
	case wire.WaypointsQuery:
		fillPage(s, &p, key(waypointSpace, string(q.Peer)), q.After, func(rest string) {
			ad, _ := cid.Cast([]byte(rest[orderedSize:]))
			p.Add(&wire.Waypoint{Ad: ad})
		})
	default:
		return nil, fmt.Errorf("the ledger knows no query of kind %d", q.Kind)
	}
	return coding.Encode(&p), nil
}

func (s *state) shown(published index.Position) *wire.Shown {
	if r := s.globals().Refresh; r.Pending || r.ChangedAt > published {
		return &wire.Shown{Through: min(published, r.Since-1), Refreshing: true}
	}
	return &wire.Shown{Through: published}
}
