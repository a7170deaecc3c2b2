// Package replicatest runs real replicas against a stand-in for the catalog, whose log a test writes and publishes by hand.
package replicatest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	address loop.Addr = "catalog"
	// Owner is the node that holds every slot in a catalog made by New. Any other name makes a spare.
	Owner = "owner"
)

// A Catalog grants every lease, and feeds its nodes all that is committed. Its methods are for the test's goroutine.
type Catalog struct {
	t testing.TB
	// Cluster and Epoch may be set before a commit.
	Cluster replication.ClusterID
	Epoch   replication.Epoch
	// HasTombstones is as in a Notice. It may be set before a node starts.
	HasTombstones bool
	// CacheBytes is for the nodes that start later. With 0, all that they read from files misses.
	CacheBytes int64

	mu        sync.Mutex
	log       []record // the position of each is its place, from 1
	published index.Position
	nodes     []*Node
}

type record struct {
	index.Change
	epoch replication.Epoch
}

// New returns a catalog whose log holds its first shard map, in which Owner is the only node.
func New(t testing.TB, format index.Format) *Catalog {
	return NewWithMap(t, &index.Map{
		Version: 1, Format: format, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: Owner}}}},
	})
}

// NewWithMap is New with a map of the caller's, whose version must be 1.
func NewWithMap(t testing.TB, m *index.Map) *Catalog {
	c := &Catalog{t: t, Cluster: 1, Epoch: 1, CacheBytes: 8 << 30}
	c.Publish(index.Change{Map: m})
	return c
}

// Commit adds changes to the log, and returns once every node has reported them. They are then pending.
func (c *Catalog) Commit(changes ...index.Change) {
	c.mu.Lock()
	for _, change := range changes {
		change.Position = index.Position(len(c.log) + 1)
		c.log = append(c.log, record{change, c.Epoch})
	}
	c.mu.Unlock()
	c.await()
}

// Publish commits some changes, publishes the whole log, and returns once every node shows it.
func (c *Catalog) Publish(changes ...index.Change) {
	c.Commit(changes...)
	c.mu.Lock()
	c.published = index.Position(len(c.log))
	c.mu.Unlock()
	c.await()
}

// Forget frees the memory of the log so far. No node can start after that.
func (c *Catalog) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.log {
		c.log[i].Change = index.Change{}
	}
}

func (c *Catalog) await() {
	c.t.Helper()
	for _, n := range c.nodes {
		c.mu.Lock()
		n.notify()
		c.mu.Unlock()
		for deadline := time.Now().Add(time.Minute); !n.caughtUp(); time.Sleep(100 * time.Microsecond) {
			if time.Now().After(deadline) {
				c.t.Fatal("a node did not catch up:", n.Ready())
			}
		}
	}
}

// A Node is a replica that follows a Catalog.
type Node struct {
	name       string
	toOperator chan []byte
	*replica.Replica
	catalog *Catalog
	loop    *loop.Loop
	stop    func()
	// The catalog's mutex covers these.
	last replication.Report
	// shown is how far the node is told that the log is published, if not 0.
	shown index.Position
}

// Start runs a node with its files in memory, until the test ends or Stop.
func (c *Catalog) Start(name string) *Node { return c.StartOn(name, vfs.NewMem(), "node") }

// StartOn runs a node on the given files, and returns once it is ready.
func (c *Catalog) StartOn(name string, fs vfs.FS, dir string) *Node {
	c.t.Helper()
	n := &Node{name: name, catalog: c, loop: loop.New(), toOperator: make(chan []byte, 1)}
	var err error
	n.Replica, err = replica.Open(env{n.loop, n}, replica.Config{
		Node: index.Node{Name: name}, Catalog: []loop.Addr{address},
		FS: fs, Dir: dir, OpenStore: filestore.Options{CacheBytes: c.CacheBytes}.Open, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- n.loop.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if halted, closed := <-ended, n.Close(); halted != nil || closed != nil {
			c.t.Error("a node stopped with", halted, closed)
		}
	})
	c.t.Cleanup(n.stop)
	c.mu.Lock()
	c.nodes = append(c.nodes, n)
	c.mu.Unlock()
	c.await()
	return n
}

// Stop ends the node without flushing its store.
func (n *Node) Stop() {
	n.catalog.mu.Lock()
	n.catalog.nodes = slices.DeleteFunc(n.catalog.nodes, func(other *Node) bool { return other == n })
	n.catalog.mu.Unlock()
	n.stop()
}

// Lag keeps later publications from the node, for which their changes stay pending.
func (n *Node) Lag() {
	n.catalog.mu.Lock()
	defer n.catalog.mu.Unlock()
	n.shown = n.catalog.published
}

const operator loop.Addr = "operator"

// Crowding returns the providers that the node names to an operator as crowding a bucket.
func (n *Node) Crowding() []index.ProviderNumber {
	n.loop.Post(func() { n.ReceiveFromOperator(loop.Message{From: operator, Role: auth.Admin}) })
	providers, err := replication.DecodeCrowding(<-n.toOperator)
	if err != nil {
		n.catalog.t.Error(err)
	}
	return providers
}

func (n *Node) published() index.Position {
	if n.shown != 0 {
		return n.shown
	}
	return n.catalog.published
}

func (n *Node) caughtUp() bool {
	if n.Ready() != nil {
		return false
	}
	records := n.Records()
	defer records.Release()
	c := n.catalog
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(n.last.Durable.Position) == len(c.log) && records.Position() == n.published()
}

// notify needs the catalog's mutex.
func (n *Node) notify() {
	n.deliver(replication.Notice{
		Cluster: n.catalog.Cluster, Incarnation: n.last.Incarnation, Sent: n.last.Sent, LeaseDecision: replication.Granted,
		Published: n.published(), Target: index.Position(len(n.catalog.log)), Members: []loop.Addr{address},
		Serial: n.last.Serial, Prepared: index.Position(len(n.catalog.log)), Authoritative: true,
		NoticeExtension: replication.NoticeExtension{HasTombstones: n.catalog.HasTombstones},
	})
}

func (n *Node) deliver(m replication.Message) { n.deliverFrom(address, auth.Catalog, m) }

func (n *Node) deliverFrom(from loop.Addr, role auth.Role, m replication.Message) {
	message := loop.Message{From: from, Role: role, Payload: replication.Encode(m)}
	n.loop.Post(func() { n.Receive(message) })
}

type env struct {
	*loop.Loop
	node *Node
}

// Send is where the catalog receives a node's messages. A node gets those that are sent to its name.
func (e env) Send(to loop.Addr, _ loop.Lane, payload []byte) {
	n, c := e.node, e.node.catalog
	if to == operator {
		n.toOperator <- payload
		return
	}
	m, err := replication.Decode(payload)
	if err != nil {
		c.t.Error(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if to != address {
		if i := slices.IndexFunc(c.nodes, func(other *Node) bool { return other.name == string(to) }); i >= 0 {
			c.nodes[i].deliverFrom(loop.Addr(n.name), auth.Node, m)
		}
		return
	}
	switch m := m.(type) {
	case replication.Report:
		n.last = m
		if m.LeaseRequest != replication.RequestNothing {
			n.notify()
		}
	case replication.ReadIndexRequest:
		n.deliver(replication.ReadIndexReply{ID: m.ID, Cluster: c.Cluster, Published: n.published()})
	case replication.Fetch:
		n.deliver(c.feed(m))
	}
}

// feed ends at a shard map, as the catalog's do.
func (c *Catalog) feed(fetch replication.Fetch) replication.Feed {
	feed := replication.Feed{Cluster: c.Cluster, After: fetch.After.Position}
	for _, r := range c.log[fetch.After.Position:fetch.Until] {
		change := r.Within(fetch.Slots)
		feed.Changes, feed.Through = append(feed.Changes, change), replication.Mark{Position: r.Position, Epoch: r.epoch}
		if r.Map != nil {
			break
		}
	}
	return feed
}
