package mesh

import (
	"net"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// Only a real socket tells what its peer has taken.
func TestAMessageIsMovingWhileThePeerTakesIt(t *testing.T) {
	c := cluster{t, credentials(t), func() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }, new(net.Dialer).DialContext}
	node, catalog := c.start(auth.Node), c.start(auth.Catalog)
	addr, turns := c.narrowWay(catalog)
	until(t, "it is seen to leave", func() bool {
		if value(node.metrics.queued) == 0 {
			node.Send(addr, loop.Bulk, largeMessage)
		}
		select {
		case turns <- struct{}{}:
		case <-catalog.inbox:
		default:
		}
		return node.Progress(addr, loop.Bulk).Moving
	})
}
