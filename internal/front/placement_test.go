package front

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A remapped replica calls afterRead between reading its map and returning it.
type remapped struct {
	Replica
	shards    *index.Map
	afterRead func()
}

func (*remapped) IsFront() bool                      { return true }
func (*remapped) Cluster() (_ replication.ClusterID) { return }

func (r *remapped) Map() *index.Map {
	defer r.afterRead()
	return r.shards
}

func TestARequestThatSawAnOlderMapDoesNotPutItBack(t *testing.T) {
	ownedBy := func(version uint64, node string) *index.Map {
		return &index.Map{
			Version: version, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
			Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: node, Mesh: node}}}},
		}
	}
	r := &remapped{shards: ownedBy(1, "first"), afterRead: func() {}}
	s := &Server{replica: r, accounts: access.NewAccounts()}
	s.metrics = newMetrics(prometheus.NewRegistry(), s)
	s.forwarder = newForwarder(s, nil, nil)
	s.place()
	r.shards = ownedBy(2, "old")
	r.afterRead = func() { // another request overtakes this one
		r.shards, r.afterRead = ownedBy(3, "new"), func() {}
		s.place()
	}
	s.place()
	for _, l := range s.forwarder.lanes() {
		if addr := l.router.Table().Groups[0][0].Addr; addr != meshScheme+"new" {
			t.Errorf("lookups go to %s", addr)
		}
	}
}
