package front

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/index"
)

// beginStopping returns once the node's server has begun to stop. The test then waits for its end.
func (n *testNode) beginStopping() (wait func()) {
	stopped := make(chan error, 1)
	go func() { stopped <- n.public.Shutdown(n.cluster.Context()) }()
	synctest.Wait()
	return func() {
		if err := <-stopped; err != nil {
			n.cluster.Error(err)
		}
	}
}

func TestAStoppingServerDropsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		c.fill(500)
		node := c.nodes[0]
		conn := node.dial()
		in := bufio.NewReader(conn)
		ask := func() (closes bool) {
			t.Helper()
			sendRequest(conn, low)
			r, err := http.ReadResponse(in, nil)
			if err != nil || r.StatusCode != http.StatusOK {
				t.Fatal(r, err)
			}
			defer r.Body.Close()
			answers, _, _ := c.frame(r.Body)
			node.wantAnswer(low, answers[0])
			return r.Close
		}
		if ask() {
			t.Error("the connection was not kept")
		}
		defer node.beginStopping()()
		if !ask() {
			t.Error("the reader was not told to leave")
		}
	})
}

func TestAStoppingServerServesAnHTTP2ConnectionThatItHadAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSecureCluster(t, index.Compact)
		c.fill(500)
		node := c.nodes[0]
		accepted := node.dial()
		synctest.Wait()
		defer node.beginStopping()()
		c.client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return accepted, nil }
		node.wantTruth(low)
	})
}
