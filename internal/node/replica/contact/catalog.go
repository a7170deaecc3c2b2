// Package contact is a node's link to the catalog: which members there are, which of them leads,
// when it was last heard, and how far it has said that the log has come.
package contact

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// Silence is how long after its last word the catalog counts as away. It outlasts
	// an election, and ends before a lease does, so that the peers have been heard by then.
	Silence = 2 * time.Second
	// A node whose last report got no reply asks every member, this often.
	searchPeriod = 300 * time.Millisecond
	// keepAlivePeriod is shorter than the mesh keeps an unused connection.
	keepAlivePeriod = 10 * time.Second
	// A feeder is taken to be in another region once slowFetches in a row have each taken over nearFetch.
	nearFetch   = 40 * time.Millisecond
	slowFetches = 8
	// A feed of bulkFeed bytes is slow from any member. Only a bulk load has one in every round.
	bulkFeed = 512 << 10
	// After such a feed that took slowFeed, the next comes from another member. Between feeds, trying one wastes nothing.
	slowFeed = 2 * time.Second
	// A node leaves the leader at most once in leavePeriod. If it is back so soon, the others cannot feed it, and each try costs a timeout.
	leavePeriod = 30 * time.Second
)

// A Catalog is what one node knows of the catalog. Its methods run on the loop.
type Catalog struct {
	env loop.Env
	log *slog.Logger

	members []loop.Addr
	// leader is the member that last replied as leader. It is empty when none is known.
	leader loop.Addr
	// feeder picks the member to fetch from. It starts at random, to spread the nodes over the members.
	feeder int
	// slowFetches counts its replies since its last quick one.
	slowFetches int
	// leaveAt is when the node may next turn from the leader for being busy.
	leaveAt time.Duration
	// reportAt is when to ask for a notice next. awaiting is set from asking until a reply.
	reportAt    time.Duration
	awaiting    bool
	keepAliveAt time.Duration
	// heardUntil is one lease past the last notice.
	heardUntil time.Duration
	// answeredUntil is Silence past the last reply of a leader that gives out the published position.
	answeredUntil time.Duration

	// hasTombstones is from the last reply.
	hasTombstones bool

	cluster replication.ClusterID
	// published and target are the furthest that any leader has told of.
	published, target      index.Position
	targetDigest           replication.Digest
	contradicted, disputed bool
	importing, withheld    atomic.Bool
	// mapVersion and outsideCopies are from a leader's last reply.
	mapVersion    uint64
	outsideCopies []replication.OutsideCopy
	// clusterVersion is the highest that a leader of this cluster has told of.
	clusterVersion atomic.Uint64
}

// New takes some or all of the catalog's members.
func New(env loop.Env, members []loop.Addr, log *slog.Logger) *Catalog {
	return &Catalog{env: env, log: log, members: slices.Clone(members), feeder: env.Rand().IntN(len(members))}
}

// Cluster returns the cluster that the node belongs to, or 0 if it does not know yet.
func (c *Catalog) Cluster() replication.ClusterID { return c.cluster }

// HasTombstones is as in a Notice.
func (c *Catalog) HasTombstones() bool { return c.hasTombstones }

// ClusterVersion is as in package version. Any goroutine may call it.
func (c *Catalog) ClusterVersion() uint64 { return c.clusterVersion.Load() }

// Published returns the newest position that is known to be published.
func (c *Catalog) Published() index.Position { return c.published }

// MapVersion returns that of a shard map which a leader has called the published one, or 0. A map that was taken back is never that.
func (c *Catalog) MapVersion() uint64 { return c.mapVersion }

// OutsideCopies returns the sources that the leader has named besides those in the shard map.
func (c *Catalog) OutsideCopies() []replication.OutsideCopy { return c.outsideCopies }

// Target returns the position that the node is to follow the log to, and the digest of the outcomes there.
func (c *Catalog) Target() (index.Position, replication.Digest) { return c.target, c.targetDigest }

// Contradicted reports whether the leader's log contradicts the node's. What the node holds may then exist nowhere else.
func (c *Catalog) Contradicted() bool { return c.contradicted }

// Disputed reports whether the leader has said that another process contradicts its log.
func (c *Catalog) Disputed() bool { return c.disputed }

// Importing reports whether the leader last said so only to keep an unfinished import from readers. Any goroutine may call it.
func (c *Catalog) Importing() bool { return c.importing.Load() }

// Withheld reports whether the last reply came from a leader that grants no leases at all. Any goroutine may call it.
func (c *Catalog) Withheld() bool { return c.withheld.Load() }

// HeardUntil returns one lease past the last notice.
func (c *Catalog) HeardUntil() time.Duration { return c.heardUntil }

// AwayIn reports whether, unless it speaks, no leader will have given out the published position for Silence once d has passed.
func (c *Catalog) AwayIn(d time.Duration) bool { return c.env.Now()+d >= c.answeredUntil }

// Away is AwayIn for now.
func (c *Catalog) Away() bool { return c.AwayIn(0) }

// HasLeader reports whether messages for the leader go to one member, and not to all.
func (c *Catalog) HasLeader() bool { return c.leader != "" }

// Size returns how many members are known.
func (c *Catalog) Size() int { return len(c.members) }

// Members returns those that are known. The caller must not change them.
func (c *Catalog) Members() []loop.Addr { return c.members }

// Join takes the cluster that the node's data is of.
func (c *Catalog) Join(cluster replication.ClusterID) { c.cluster = cluster }

// Forget drops all that was said of the log.
func (c *Catalog) Forget() {
	c.cluster, c.published, c.target, c.targetDigest, c.mapVersion = 0, 0, 0, 0, 0
	c.clusterVersion.Store(0)
}

// Learn takes positions that a leader has given out, to this node or to a peer.
func (c *Catalog) Learn(published, target index.Position, targetDigest replication.Digest) {
	c.published = max(c.published, published)
	if target >= c.target {
		c.target, c.targetDigest = target, targetDigest
	}
}

// OnNotice takes a notice to the node's present incarnation, and reports whether the leader's log agrees with the node's.
func (c *Catalog) OnNotice(from loop.Addr, m replication.Notice) (agrees bool) {
	now, isReply := c.env.Now(), len(m.Members) > 0
	if isReply && !m.Indirect {
		if c.leader == "" {
			c.reportAt = now + replication.RenewPeriod
		}
		c.members, c.leader, c.awaiting = m.Members, from, false
	}
	if m.LeaseDecision == replication.Contradicted || !c.cluster.Admits(m.Cluster) {
		if !c.contradicted {
			c.log.Error("the catalog's log contradicts this node's; check --catalog, or empty --dir to join it anyway")
		}
		c.contradicted = true
		return false
	}
	c.cluster, c.contradicted, c.heardUntil = m.Cluster, false, now+replication.Lease
	c.Learn(m.Published, m.Target, m.TargetDigest)
	c.clusterVersion.Store(max(c.ClusterVersion(), m.ClusterVersion))
	if m.Authoritative {
		c.answeredUntil = now + Silence
	}
	if isReply {
		c.hasTombstones = m.HasTombstones
		c.withheld.Store(!m.Authoritative)
		c.disputed, c.mapVersion, c.outsideCopies = m.LeaseDecision == replication.Disputed, m.MapVersion, m.OutsideCopies
		if c.disputed {
			c.importing.Store(m.Importing)
		}
	}
	return true
}

// OnReadIndex takes the reply to a request that the node is waiting on, and reports whether it may be believed.
func (c *Catalog) OnReadIndex(m replication.ReadIndexReply) bool {
	if m.Cluster != c.cluster || c.contradicted {
		return false
	}
	c.Learn(m.Published, m.Published, m.Digest)
	c.answeredUntil = c.env.Now() + Silence
	return true
}

// OnRedirect takes a member's word on who leads. If it was taken for the leader, or has just become that, askAgain is called.
func (c *Catalog) OnRedirect(from loop.Addr, m replication.Redirect, askAgain func()) {
	if from == c.leader || from == m.Leader {
		c.leader = ""
		askAgain()
	}
	if m.Leader != "" && !slices.Contains(c.members, m.Leader) {
		c.members = append(c.members, m.Leader)
	}
}

// UntilReport returns how long it is until a report is due.
func (c *Catalog) UntilReport() time.Duration { return c.reportAt - c.env.Now() }

// ReportDue reports whether to ask for a notice now. A leader that has left the last request unanswered is given up.
func (c *Catalog) ReportDue() bool {
	if c.env.Now() < c.reportAt {
		return false
	}
	if c.awaiting {
		c.leader = ""
	}
	return true
}

// AwaitNotice notes that a report asks for one.
func (c *Catalog) AwaitNotice() {
	if now := c.env.Now(); !c.awaiting || now >= c.reportAt {
		c.awaiting, c.reportAt = true, now+replication.RenewPeriod
		if c.leader == "" {
			c.reportAt = now + searchPeriod
		}
	}
}

// KeepAlive keeps a connection open to each member that may lead next. Otherwise every node's handshake would
// reach them at once, while lookups in doubt wait for their election. It reports whether that was due.
func (c *Catalog) KeepAlive() (due bool) {
	if c.env.Now() < c.keepAliveAt {
		return false
	}
	c.keepAliveAt = c.env.Now() + keepAlivePeriod
	for _, member := range c.members {
		if member != c.leader {
			replication.Send(c.env, member, loop.Control, replication.ReadIndexRequest{}) // Without an ID, it is not passed on.
		}
	}
	return true
}

// SendToLeader sends m to every member if no leader is known.
func (c *Catalog) SendToLeader(m replication.Message) {
	if c.leader == "" {
		c.SendToAll(m)
	} else {
		replication.Send(c.env, c.leader, loop.Control, m)
	}
}

// SendToAll sends m to every member.
func (c *Catalog) SendToAll(m replication.Message) {
	for _, member := range c.members {
		replication.Send(c.env, member, loop.Control, m)
	}
}

// Feeder returns the member that feeds this node the log.
func (c *Catalog) Feeder() loop.Addr { return c.members[c.feeder%len(c.members)] }

// SendToFeeder sends it a fetch.
func (c *Catalog) SendToFeeder(m replication.Fetch) {
	replication.Send(c.env, c.Feeder(), loop.Bulk, m)
}

// NextFeeder turns to another member for the log.
func (c *Catalog) NextFeeder() { c.feeder, c.slowFetches = c.feeder+1, 0 }

// NoteFetch takes how long the feeder took to send so many bytes. A node goes round the members until it finds one that is near.
// In a bulk load it leaves the leader, whose link already carries the log to every other member, and is the first to fill.
func (c *Catalog) NoteFetch(took time.Duration, size int) {
	switch n := len(c.members); {
	case took <= nearFetch:
		c.slowFetches = 0
	case size < bulkFeed:
		if c.slowFetches++; c.slowFetches >= slowFetches {
			c.NextFeeder()
		}
	case n > 1 && (took >= slowFeed || c.members[c.feeder%n] == c.leader && c.env.Now() >= c.leaveAt):
		c.leaveAt = c.env.Now() + leavePeriod
		c.feeder, c.slowFetches = c.feeder+1+c.env.Rand().IntN(n-1), 0
	}
}

// UseFeeder turns to one member for the log, and reports whether that is a member.
func (c *Catalog) UseFeeder(member loop.Addr) bool {
	i := slices.Index(c.members, member)
	if i >= 0 {
		c.feeder = i
	}
	return i >= 0
}
