package wire

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

type queryKind uint8

// The kinds of queries. The methods of Client describe them.
const (
	PublisherQuery queryKind = 1 + iota
	PublishersQuery
	NoticesQuery
	VerdictsQuery
	AdQuery
	ProviderQuery
	ProvidersQuery
	PoliciesQuery
	WaypointsQuery
	ShownQuery
	ContextsQuery
	_ // rules 6 had a query here
	SilentQuery
	DenialsQuery
	DenialCountQuery
	PastCommandsQuery
	RefusedQuery
	DebtsQuery
	ProviderShortfallsQuery
	ChainShortfallsQuery
	UnheardQuery
	ListedQuery
	RebuildQuery
	RebuildsQuery
	SmallQuery
	AnnouncesQuery
	GapsQuery
	LeftOutQuery
	NeverDeniedQuery
)

// QueryEncoding is the last that changed a query's fields. Queries are sent in it, so members of that release answer them too.
const QueryEncoding = coding.Sixth

// A Query holds the arguments of every kind of query.
type Query struct {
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
	// visible is that of the last answer. It is not sent.
	visible index.Position
	// onePage ends the query after its first page. It is not sent.
	onePage bool
}

func (q *Query) Code(c *coding.Coder) {
	coding.Number(c, &q.Kind)
	coding.Text(c, &q.Peer)
	c.Flag(&q.Open)
	q.Ads.Code(c)
	coding.Text(c, &q.After)
	coding.Number(c, &q.Sequence)
	q.Scope.Code(c)
	coding.List(c, &q.Content, coding.Record)
}

// A Page is the reply to every query.
type Page struct {
	// Items are each encoded by themselves.
	Items [][]byte
	// Next is where the scan stopped, and More is whether it stopped early.
	Next string
	More bool
}

func (p *Page) Code(c *coding.Coder) {
	coding.List(c, &p.Items, (*coding.Coder).Bytes)
	coding.Text(c, &p.Next)
	c.Flag(&p.More)
}

// Add appends an item.
func (p *Page) Add(item coding.Coded) { p.Items = append(p.Items, coding.Encode(item)) }

// A Named is an item that is a peer ID.
type Named struct{ ID peer.ID }

func (n *Named) Code(c *coding.Coder) { coding.Text(c, &n.ID) }

// A Waypoint is an item that is an advertisement's CID.
type Waypoint struct{ Ad cid.Cid }

func (w *Waypoint) Code(c *coding.Coder) { c.CID(&w.Ad) }

// A Shown is the position through which lookups show the whole effect of every step.
type Shown struct {
	Through    index.Position
	Refreshing bool
}

func (s *Shown) Code(c *coding.Coder) {
	coding.Number(c, &s.Through)
	c.Flag(&s.Refreshing)
}

// A Count is an item that is a number.
type Count struct{ N uint64 }

func (n *Count) Code(c *coding.Coder) { coding.Number(c, &n.N) }

// A YesOrNo is an item that is a flag.
type YesOrNo bool

func (b *YesOrNo) Code(c *coding.Coder) { c.Flag((*bool)(b)) }
