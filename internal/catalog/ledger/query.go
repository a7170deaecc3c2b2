package ledger

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

type queryKind uint8

const (
	publisherQuery queryKind = 1 + iota
	publishersQuery
	noticesQuery
	verdictsQuery
	adQuery
	providerQuery
	providersQuery
	policiesQuery
	waypointsQuery
	shownQuery
	contextsQuery
	_ // rules 6 had a query here
	silentQuery
	denialsQuery
	denialCountQuery
	pastOrdersQuery
	refusedQuery
	debtsQuery
	providerShortfallsQuery
	chainShortfallsQuery
	unheardQuery
	listedQuery
	rebuildQuery
	rebuildsQuery
	smallQuery
	announcesQuery
	gapsQuery
	leftOutQuery
	neverDeniedQuery
)

// queryEncoding is the last that changed a query's fields. Queries are sent in it, so members of that release answer them too.
const queryEncoding = sixthEncoding

// A query holds the arguments of every kind of query.
type query struct {
	Kind queryKind
	Peer peer.ID
	Open bool
	Ads  Ads
	// After is the Next of the previous page.
	After string
	// Sequence is where a list goes on.
	Sequence uint64
	Scope    Scope
	Content  []Content
	// published is that of the last answer. It is not sent.
	published index.Position
	// onePage ends the query after its first page. It is not sent.
	onePage bool
}

func (q *query) code(c *coder) {
	number(c, &q.Kind)
	text(c, &q.Peer)
	c.flag(&q.Open)
	q.Ads.code(c)
	text(c, &q.After)
	number(c, &q.Sequence)
	q.Scope.code(c)
	list(c, &q.Content, record)
}

// pageBytes is the size at which a page ends. One provider adds at most RuleSet.ExtendedBytes and a little more.
const pageBytes = 1 << 20

// pageRead also ends a page, once that much has been read for it.
const pageRead = 32 << 20

// A page is the reply to every query.
type page struct {
	// Items are each encoded by themselves.
	Items [][]byte
	// Next is where the scan stopped, and More is whether it stopped early.
	Next string
	More bool
}

func (p *page) code(c *coder) {
	list(c, &p.Items, (*coder).bytes)
	text(c, &p.Next)
	c.flag(&p.More)
}

func (p *page) add(item coded) { p.Items = append(p.Items, encode(item)) }

// fill calls add for the keys with a prefix, from after on, until the page is full.
func (p *page) fill(s *state, prefix []byte, after string, add func(rest string)) {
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
	var q query
	if err := decodeAtLeast(queryEncoding, data, &q); err != nil {
		return nil, fmt.Errorf("the query: %w", err)
	}
	s := live.in(q.Scope)
	var p page
	switch over := s == nil || s.rebuild != nil && s.rebuild.part(q.Peer) == nil; {
	case over && q.Kind == publisherQuery:
		return encode(&p), nil
	case over:
		return nil, errors.New("the rebuild has ended or started again")
	}
	addProvider := func(id string) {
		if s.provider(peer.ID(id)).Number != 0 {
			p.add(s.providerStatus(peer.ID(id), published, acknowledged))
		}
	}
	switch q.Kind {
	case publisherQuery:
		p.add(s.publisher(q.Peer, q.Open, acknowledged))
	case publishersQuery:
		p.fill(s, key(contactSpace), q.After, func(id string) { p.add(s.publisher(peer.ID(id), true, acknowledged)) })
	case noticesQuery:
		p.fill(s, key(noticeSpace), q.After, func(rest string) { p.add(&named{peer.ID(rest[orderedSize:])}) })
	case verdictsQuery:
		p.listVerdicts(s, &q)
	case adQuery:
		for _, ad := range q.Ads {
			p.add(s.adStatus(ad.CID, published, acknowledged))
		}
	case providerQuery:
		addProvider(string(q.Peer))
	case providersQuery:
		p.fill(s, key(providerSpace), q.After, addProvider)
	case policiesQuery:
		p.fill(s, key(policySpace), q.After, func(id string) { p.add(&Rule{peer.ID(id), *s.policy(peer.ID(id))}) })
	case contextsQuery:
		p.listContexts(s, q.Peer, q.After)
	case gapsQuery:
		p.add(new(yesOrNo(s.gapsAreOver(q.Peer))))
	case leftOutQuery:
		p.listLeftOut(s, q.After)
	case silentQuery:
		p.fill(s, key(providerSpace), q.After, func(id string) {
			if s.silent(peer.ID(id)) {
				p.add(&named{peer.ID(id)})
			}
		})
	case denialsQuery:
		p.listDenials(s, q.After)
	case neverDeniedQuery:
		p.listNeverDenied(s, q.Content)
	case denialCountQuery:
		p.add(&count{s.globals().Denials.Count})
	case pastOrdersQuery:
		p.fill(s, key(orderSpace), q.After, func(number string) {
			row, _ := t.Get(key(orderSpace, number))
			p.Items = append(p.Items, row)
		})
	case refusedQuery:
		p.listRefused(s, q.After)
	case debtsQuery:
		p.listDebts(s, q.Peer, q.After)
	case providerShortfallsQuery:
		p.fill(s, key(providerSpace), q.After, func(id string) { p.add(s.providerShortfall(peer.ID(id))) })
	case chainShortfallsQuery:
		p.fill(s, key(contactSpace), q.After, func(id string) { p.add(s.chainShortfall(peer.ID(id))) })
	case unheardQuery:
		p.fill(s, key(policySpace), q.After, func(id string) { p.listUnheard(s, peer.ID(id)) })
	case listedQuery:
		p.add(s.listPage(q.Peer, q.Sequence, q.Open))
	case rebuildQuery:
		p.add(s.rebuildStatus(q.Peer, published))
	case rebuildsQuery:
		p.fill(s, key(providerSpace), q.After, func(id string) {
			if status := s.rebuildStatus(peer.ID(id), published); status.State != "" {
				status.Differences = nil
				p.add(status)
			}
		})
	case smallQuery:
		p.add(s.smallStatus())
	case announcesQuery:
		p.listAnnounces(s, q.Peer, q.After)
	case shownQuery:
		p.add(s.shown(published))
	case waypointsQuery:
		p.fill(s, key(waypointSpace, string(q.Peer)), q.After, func(rest string) {
			ad, _ := cid.Cast([]byte(rest[orderedSize:]))
			p.add(&waypoint{ad})
		})
	default:
		return nil, fmt.Errorf("the ledger knows no query of kind %d", q.Kind)
	}
	return encode(&p), nil
}

type named struct{ ID peer.ID }

func (n *named) code(c *coder) { text(c, &n.ID) }

type waypoint struct{ Ad cid.Cid }

func (w *waypoint) code(c *coder) { c.cid(&w.Ad) }

// A Rule is a peer's Policy.
type Rule struct {
	Peer peer.ID
	Policy
}

func (r *Rule) code(c *coder) {
	text(c, &r.Peer)
	r.Policy.code(c)
}

// A shown is the position through which lookups show the whole effect of every step.
type shown struct {
	Through    index.Position
	Refreshing bool
}

func (s *shown) code(c *coder) {
	number(c, &s.Through)
	c.flag(&s.Refreshing)
}

func (s *state) shown(published index.Position) *shown {
	if r := s.globals().Refresh; r.Pending || r.ChangedAt > published {
		return &shown{min(published, r.Since-1), true}
	}
	return &shown{Through: published}
}
