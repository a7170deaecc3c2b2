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
func fillPage(p *wire.Page, s *state, prefix []byte, after string, add func(rest string)) {
	var size int
	p.Next = after
	s.scan(prefix, after, func(rest string, _ []byte) bool {
		n := len(p.Items)
		add(rest)
		for _, item := range p.Items[n:] {
			size += len(item)
		}
		p.Next, p.More = rest, size >= pageBytes || s.read >= pageRead
		return !p.More
	})
}

// Query implements control.Ledger.
func (Ledger) Query(t table.Reader, published, acknowledged index.Position, data []byte) ([]byte, error) {
	live := newState(t)
	if live.frozen() {
		return rules6.Ledger{}.Query(t, published, acknowledged, data)
	}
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
		p.Add(s.publisher(q.Peer, q.Open, acknowledged))
	case wire.PublishersQuery:
		fillPage(&p, s, key(contactSpace), q.After, func(id string) { p.Add(s.publisher(peer.ID(id), true, acknowledged)) })
	case wire.NoticesQuery:
		fillPage(&p, s, key(noticeSpace), q.After, func(rest string) { p.Add(&wire.Named{ID: peer.ID(rest[orderedSize:])}) })
	case wire.VerdictsQuery:
		listVerdicts(&p, s, &q)
	case wire.AdQuery:
		for _, ad := range q.Ads {
			p.Add(s.adStatus(ad.CID, published, acknowledged))
		}
	case wire.ProviderQuery:
		addProvider(string(q.Peer))
	case wire.ProvidersQuery:
		fillPage(&p, s, key(providerSpace), q.After, addProvider)
	case wire.PoliciesQuery:
		fillPage(&p, s, key(policySpace), q.After, func(id string) { p.Add(&wire.Rule{Peer: peer.ID(id), Policy: *s.policy(peer.ID(id))}) })
	case wire.ContextsQuery:
		listContexts(&p, s, q.Peer, q.After)
	case wire.GapsQuery:
		p.Add(new(wire.YesOrNo(s.gapsAreOver(q.Peer))))
	case wire.LeftOutQuery:
		listLeftOut(&p, s, q.After)
	case wire.SilentQuery:
		fillPage(&p, s, key(providerSpace), q.After, func(id string) {
			if s.silent(peer.ID(id)) {
				p.Add(&wire.Named{ID: peer.ID(id)})
			}
		})
	case wire.DenialsQuery:
		listDenials(&p, s, q.After)
	case wire.NeverDeniedQuery:
		listNeverDenied(&p, s, q.Content)
	case wire.DenialCountQuery:
		p.Add(&wire.Count{N: s.globals().Denials.Count})
	case wire.PastCommandsQuery:
		fillPage(&p, s, key(orderSpace), q.After, func(number string) {
			row, _ := t.Get(key(orderSpace, number))
			p.Items = append(p.Items, row)
		})
	case wire.RefusedQuery:
		listRefused(&p, s, q.After)
	case wire.DebtsQuery:
		listDebts(&p, s, q.Peer, q.After)
	case wire.ProviderShortfallsQuery:
		fillPage(&p, s, key(providerSpace), q.After, func(id string) { p.Add(s.providerShortfall(peer.ID(id))) })
	case wire.ChainShortfallsQuery:
		fillPage(&p, s, key(contactSpace), q.After, func(id string) { p.Add(s.chainShortfall(peer.ID(id))) })
	case wire.UnheardQuery:
		fillPage(&p, s, key(policySpace), q.After, func(id string) { listUnheard(&p, s, peer.ID(id)) })
	case wire.ListedQuery:
		p.Add(s.listPage(q.Peer, q.Sequence, q.Open))
	case wire.RebuildQuery:
		p.Add(s.rebuildStatus(q.Peer, published))
	case wire.RebuildsQuery:
		fillPage(&p, s, key(providerSpace), q.After, func(id string) {
			if status := s.rebuildStatus(peer.ID(id), published); status.State != "" {
				status.Differences = nil
				p.Add(status)
			}
		})
	case wire.SmallQuery:
		p.Add(s.smallStatus())
	case wire.AnnouncesQuery:
		listAnnounces(&p, s, q.Peer, q.After)
	case wire.ShownQuery:
		p.Add(s.shown(published))
	case wire.WaypointsQuery:
		fillPage(&p, s, key(waypointSpace, string(q.Peer)), q.After, func(rest string) {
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
