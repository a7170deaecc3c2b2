package status

import (
	"context"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	nodeTimeout = time.Second
	nodePoll    = 5 * time.Millisecond
)

// Nodes asks the nodes themselves for what their lookups have shown, which the catalog must not learn.
type Nodes struct {
	// Send is that of the operator's endpoint.
	Send func(loop.Addr, loop.Lane, []byte)
	// replies has the last crowdingReply of each loop.Addr.
	replies sync.Map
}

type crowdingReply struct {
	providers []index.ProviderNumber
	at        time.Time
}

// Receive takes a message of loop.OperatorProtocol.
func (n *Nodes) Receive(m loop.Message) {
	if providers, err := replication.DecodeCrowding(m.Payload); err == nil && m.Role == auth.Node {
		n.replies.Store(m.From, crowdingReply{providers, time.Now()})
	}
}

// describe fills in the Crowding of the nodes that serve shards, and returns how many did not reply.
func (n *Nodes) describe(ctx context.Context, nodes []control.NodeStatus) (silent int) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	asked, awaited := time.Now(), map[loop.Addr]*control.NodeStatus{}
	for i := range nodes {
		if node := &nodes[i]; node.Up && node.Leased {
			awaited[loop.Addr(node.Mesh)] = node
			n.Send(loop.Addr(node.Mesh), loop.Control, []byte{loop.OperatorProtocol})
		}
	}
	for len(awaited) > 0 && ctx.Err() == nil {
		time.Sleep(nodePoll)
		for addr, node := range awaited {
			if reply, ok := n.replies.Load(addr); ok && !reply.(crowdingReply).at.Before(asked) {
				node.Crowding = reply.(crowdingReply).providers
				delete(awaited, addr)
			}
		}
	}
	return len(awaited)
}
