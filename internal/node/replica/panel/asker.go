package panel

import (
	"cmp"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// A grant is renewed renewMargin before half its time is over.
	renewMargin = 250 * time.Millisecond
	// A node that cannot answer asks some other which panel it uses. Each query may cost
	// a handshake, so the gap between them grows by queryGapStep, up to maxQueryGap.
	queryGapStep = 100 * time.Millisecond
	maxQueryGap  = 3 * time.Second
	// maxPanels bounds those that a node asks. There is usually one, and two during a change.
	maxPanels = 4
)

// A Log is what an Asker needs to know of the node's data.
type Log interface {
	// Stored returns the store's position.
	Stored() index.Position
	// Includes reports whether the log on disk passes through a bound that is not before Stored.
	Includes(replication.Bound) bool
	// Remaps reports whether a shard map between the store and a position changes the node's group or its slots.
	Remaps(through index.Position) bool
	// ServingMap returns a shard map in which the node's group owns shards, or nil if it has none.
	ServingMap() *index.Map
}

// An Asker collects the seats' grants while the catalog is away. That costs the same however many lookups there are.
// Its methods run on the loop.
type Asker struct {
	env     loop.Env
	catalog *contact.Catalog
	// seat is that of this process, which is asked without a message.
	seat *Seat
	// log is nil while the node has no data.
	log    Log
	panels []*askedPanel
	// queryAt is when the next query is due, which is queryGap after the last.
	queryAt, queryGap time.Duration
}

type askedPanel struct {
	replication.Panel
	// seats has an item for each of Seats.
	seats []askedSeat
}

// An askedSeat has a seat's newest grant, which lasts until until, and when to ask for the next.
type askedSeat struct {
	bound        replication.Bound
	until, askAt time.Duration
}

// A Cover says that nothing past Bound is published until Until. The zero Cover says nothing.
type Cover struct {
	Bound index.Position
	Until time.Duration
}

// NewAsker returns one that knows no panel.
func NewAsker(env loop.Env, catalog *contact.Catalog, seat *Seat) *Asker {
	return &Asker{env: env, catalog: catalog, seat: seat}
}

// Attach gives the asker the node's data, or nil when the node gives that up.
func (a *Asker) Attach(log Log) { a.log = log }

// Replace takes the leader's list of panels.
func (a *Asker) Replace(listed []replication.Panel) {
	a.panels = slices.DeleteFunc(a.panels, func(p *askedPanel) bool {
		return !slices.ContainsFunc(listed, func(l replication.Panel) bool { return l.ID == p.ID })
	})
	a.add(listed)
}

func (a *Asker) add(panels []replication.Panel) {
	for _, p := range panels {
		if a.find(p.ID) == nil && p.Quorum > 0 {
			a.panels = append(a.panels, &askedPanel{Panel: p, seats: make([]askedSeat, len(p.Seats))})
		}
	}
	a.panels = a.panels[max(len(a.panels)-maxPanels, 0):]
}

func (a *Asker) find(id replication.PanelID) *askedPanel {
	if i := slices.IndexFunc(a.panels, func(p *askedPanel) bool { return p.ID == id }); i >= 0 {
		return a.panels[i]
	}
	return nil
}

// Seats returns the addresses of the other processes that the node would ask.
func (a *Asker) Seats() (addrs []loop.Addr) {
	if !a.wanted() {
		return nil
	}
	for _, p := range a.panels {
		for _, seat := range p.Seats {
			if seat.Process != a.seat.id {
				addrs = append(addrs, loop.Addr(seat.Mesh))
			}
		}
	}
	return addrs
}

// wanted reports whether the node has shards, and may answer for them.
func (a *Asker) wanted() bool {
	return a.log != nil && a.log.ServingMap() != nil && !forbidden(a.catalog) && !a.seat.stopping
}

// Tick asks for the grants that are due, and returns how many requests it has sent.
func (a *Asker) Tick() (requests int) {
	if !a.catalog.Away() || !a.wanted() {
		return 0
	}
	now := a.env.Now()
	a.query()
	for _, p := range a.panels {
		request := replication.GrantRequest{Cluster: a.catalog.Cluster(), Panel: p.ID, Asker: a.seat.id, Sent: now}
		for i, seat := range p.Seats {
			if now < p.seats[i].askAt {
				continue
			}
			p.seats[i].askAt = now + p.renewAfter()/3
			if seat.Process != a.seat.id {
				requests++
				replication.Send(a.env, loop.Addr(seat.Mesh), loop.Control, request)
			} else if own, given := a.seat.Grant(request); given {
				a.OnGrant(own)
			}
		}
	}
	return requests
}

// query asks a random node for its panels, if the known ones have had their time and do not cover this one.
func (a *Asker) query() {
	if a.Cover().Until > 0 || len(a.panels) > 0 && !a.catalog.AwayIn(contact.Silence-replication.Lease) {
		a.queryGap = 0
	} else if now := a.env.Now(); now >= a.queryAt {
		a.queryGap = min(a.queryGap+queryGapStep, maxQueryGap)
		a.queryAt = now + a.queryGap
		groups := a.log.ServingMap().Groups
		nodes := groups[a.env.Rand().IntN(len(groups))].Nodes
		replication.Send(a.env, loop.Addr(nodes[a.env.Rand().IntN(len(nodes))].Mesh), loop.Control, replication.PanelQuery{Cluster: a.catalog.Cluster()})
	}
}

func (p *askedPanel) renewAfter() time.Duration { return p.Grant/2 - renewMargin }

// OnGrant keeps a grant, unless its seat has given a newer one.
func (a *Asker) OnGrant(m replication.Grant) {
	p := a.find(m.Request.Panel)
	if p == nil || m.Request.Asker != a.seat.id || m.Request.Cluster != a.catalog.Cluster() || !a.wanted() {
		return
	}
	i := slices.IndexFunc(p.Seats, func(seat replication.Seat) bool { return seat.Process == m.Seat })
	until := m.Request.Sent + m.Lasts
	if i < 0 || until <= p.seats[i].until {
		return
	}
	p.seats[i] = askedSeat{m.Bound, until, m.Request.Sent + p.renewAfter()}
	// A member that has no majority can still feed a node that is behind. But if no leader has
	// looked at this node's log, that may be another one, of which the seat's positions say nothing.
	if a.catalog.HeardUntil() > 0 || m.Bound.Position >= a.log.Stored() && a.log.Includes(m.Bound) {
		a.catalog.Learn(m.Published, m.Bound.Position, m.Bound.Digest)
	}
}

// Cover returns the longest that the grants of any one panel give.
func (a *Asker) Cover() (best Cover) {
	if !a.wanted() {
		return Cover{}
	}
	for _, p := range a.panels {
		if c := p.cover(a.log, a.env.Now()); c.Until > best.Until {
			best = c
		}
	}
	return best
}

// cover takes the quorum of grants that lasts longest, and of those the one that puts least in doubt.
// A grant counts only if the node has the log through its bound, since it must know which answers to refuse.
func (p *askedPanel) cover(log Log, now time.Duration) (c Cover) {
	var usable []askedSeat
	for _, s := range p.seats {
		if now < s.until && (s.bound.Position < log.Stored() || log.Includes(s.bound)) {
			usable = append(usable, s)
		}
	}
	if len(usable) < p.Quorum {
		return Cover{}
	}
	slices.SortFunc(usable, func(a, b askedSeat) int {
		return cmp.Or(cmp.Compare(b.until, a.until), cmp.Compare(a.bound.Position, b.bound.Position))
	})
	for _, s := range usable[:p.Quorum] {
		c = Cover{max(c.Bound, s.bound.Position), s.until}
	}
	if c.Bound < log.Stored() || log.Remaps(c.Bound) { // A store that is past the bound has followed another log.
		return Cover{}
	}
	return c
}

// OnQuery tells another node which panels cover this one.
func (a *Asker) OnQuery(from loop.Addr, m replication.PanelQuery) {
	if m.Cluster != a.catalog.Cluster() || !a.wanted() {
		return
	}
	list := replication.PanelList{Cluster: m.Cluster}
	for _, p := range a.panels {
		if p.cover(a.log, a.env.Now()).Until > 0 {
			list.Panels = append(list.Panels, p.Panel)
		}
	}
	if len(list.Panels) > 0 {
		replication.Send(a.env, from, loop.Control, list)
	}
}

// OnList takes another node's panels. It need not know which is the newest: any that still has a quorum bounds what is published.
func (a *Asker) OnList(m replication.PanelList) {
	if m.Cluster == a.catalog.Cluster() && a.catalog.Away() {
		a.add(m.Panels)
	}
}
