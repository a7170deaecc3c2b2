package serve

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A deafNetwork delivers nothing, and notes the addresses.
type deafNetwork struct{ addressed sync.Map }

func (n *deafNetwork) Send(to loop.Addr, _ loop.Lane, _ []byte) { n.addressed.Store(to, true) }

func TestCensusInTroubleAsksOneOtherGroup(t *testing.T) {
	t.Parallel()
	const groups, width = 256, index.Slots / 256
	shards := &index.Map{Version: 1, Format: index.Compact}
	for g := range groups {
		id, name := index.GroupID(g+1), fmt.Sprint(g)
		shards.Groups = append(shards.Groups, index.Group{ID: id, Nodes: []index.Node{{Name: name, Mesh: name}}})
		span := index.Span{First: index.Slot(g * width), Last: index.Slot((g+1)*width - 1)}
		shards.Shards = append(shards.Shards, index.Shard{Span: span, Owner: id})
	}
	network, node := new(deafNetwork), &testNode{cluster: &testCluster{T: t, shards: shards}}
	node.noLease.Store(true)
	node.Server = newServer(Config{Name: "255", Network: network, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)}, node)
	defer node.stop()
	node.awaitCensus(time.Now())
	var asked []any
	for to := range network.addressed.Range {
		asked = append(asked, to)
	}
	if len(asked) != 1 || asked[0] != loop.Addr("0") {
		t.Errorf("the last group's node asked %v", asked)
	}
}
