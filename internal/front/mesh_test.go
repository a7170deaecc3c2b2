package front

import (
	"crypto/tls"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func meshFrame(replies ...lookup.Reply) []byte {
	frame := lookup.BeginFrame(nil, lookup.Header{Format: index.Compact, MapVersion: 1})
	for _, r := range replies {
		frame = r.Append(frame)
	}
	lookup.EndFrame(frame)
	return append(lookup.Grant{Room: 1}.Append(nil), frame...)
}

// impersonate puts a server that replies as it is told at a node's mesh address, and returns its count of requests.
func (c *testCluster) impersonate(node *index.Node, reply func(id int) []byte) *atomic.Int64 {
	return c.impersonateIn("0000000000000001", node, reply)
}

func (c *testCluster) impersonateIn(cluster string, node *index.Node, reply func(id int) []byte) *atomic.Int64 {
	var asked atomic.Int64
	listener := c.network.Listen()
	node.Mesh = listener.Addr().String()
	go http.Serve(tls.NewListener(listener, c.secure), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the network
		ws, err := new(websocket.Upgrader).Upgrade(w, r, http.Header{lookup.ClusterHeader: {cluster}})
		for err == nil {
			var message []byte
			if _, message, err = ws.ReadMessage(); err == nil {
				id, _, _ := lookup.CutStreamRequest(message)
				asked.Add(1)
				err = ws.WriteMessage(websocket.BinaryMessage, reply(id))
			}
		}
	}))
	return &asked
}

func TestAMalformedReplyFromANodeIsNeverAnAnswer(t *testing.T) {
	for name, reply := range map[string]func(id int) []byte{
		"garbage":           func(int) []byte { return []byte("garbage") },
		"cut short":         func(id int) []byte { return meshFrame(lookup.Reply{ID: id})[:12] },
		"another ID":        func(id int) []byte { return meshFrame(lookup.Reply{ID: id + 1}) },
		"an unknown status": func(id int) []byte { return meshFrame(lookup.Reply{ID: id, Status: lookup.OverBudget + 1}) },
		"no reply":          func(int) []byte { return meshFrame() },
	} {
		for _, broken := range []int{2, 3} {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, index.Compact)
				c.fill(500)
				var asked *atomic.Int64
				for i := range broken {
					asked = c.impersonate(&c.shards.Groups[0].Nodes[broken-1-i], reply)
				}
				front := c.nodes[3]
				if a := front.lookUp(low)[0]; broken == 2 {
					front.wantAnswer(low, a)
				} else if a.Status != lookup.Unavailable {
					t.Errorf("%s: got %v", name, a.Status)
				}
				if asked.Load() == 0 {
					t.Errorf("%s: it was never asked", name)
				}
			})
		}
	}
}

func TestANodeOfAnotherClusterIsNeverBelieved(t *testing.T) {
	for cluster, want := range map[string]lookup.Status{"0000000000000001": lookup.OK, "0000000000000002": lookup.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			for i := range 3 {
				c.impersonateIn(cluster, &c.shards.Groups[0].Nodes[i], func(id int) []byte { return meshFrame(lookup.Reply{ID: id}) })
			}
			if a := c.nodes[3].lookUp(low)[0]; a.Status != want {
				t.Errorf("an empty bucket from cluster %s gave %v", cluster, a.Status)
			}
		})
	}
}

func TestABucketThatCannotBeReadOrIsAlwaysTooMuchIsAnError(t *testing.T) {
	for _, reply := range []lookup.Reply{{Bucket: lookup.Bucket{0xff, 0xff}}, {Status: lookup.OverBudget}} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			var asked []*atomic.Int64
			for i := range 3 {
				asked = append(asked, c.impersonate(&c.shards.Groups[0].Nodes[i], func(id int) []byte {
					time.Sleep(time.Millisecond)
					return meshFrame(lookup.Reply{ID: id, Status: reply.Status, Bucket: reply.Bucket})
				}))
			}
			var answered atomic.Bool
			time.AfterFunc(2*answerTimeout, func() {
				if !answered.Load() {
					c.nodes[3].Close()
				}
			})
			a := c.nodes[3].lookUp(low)[0]
			if answered.Store(true); a.Status == lookup.OK || slices.ContainsFunc(asked, func(n *atomic.Int64) bool { return n.Load() > 2 }) {
				t.Errorf("%+v gave %v, after %d requests", reply, a.Status, asked[0].Load())
			}
		})
	}
}

// Whatever a peer sends, each of its queries gets one reply, or its stream ends.
func FuzzMeshRequest(f *testing.F) {
	for _, queries := range [][]forward.Query{
		nil, {{Query: low}, {Query: high}, {ByAlias: true}, {Query: everything, Large: true}, {Query: lookup.Query{Bits: 96, All: true, Nonces: true}}},
		{{Query: everything}, {ByAlias: true, Large: true}, {Query: high, Large: true}},
	} {
		f.Add((&forward.Request{TimeLeft: time.Second, Queries: queries}).Append(nil))
		f.Add((&forward.Request{MapVersion: 9, Queries: queries}).Append(nil))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		defer fuzzing.Bound(t, len(request))()
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(50)
			dialer := websocket.Dialer{NetDialContext: c.network.Dial, TLSClientConfig: c.secure}
			ws, response, err := dialer.Dial("wss://"+c.nodes[0].mesh.Addr().String()+lookup.StreamPath, nil)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			time.AfterFunc(time.Minute, func() { ws.Close() })
			_ = ws.WriteMessage(websocket.BinaryMessage, append(lookup.AppendStreamRequest(nil, 0), request...)) // a vast one is cut off
			var parsed forward.Request
			valid := parsed.Parse(request) == nil && len(request) <= lookup.MaxRequestSize
			settled := make([]int, len(parsed.Queries))
			for _, message, err := ws.ReadMessage(); err == nil; _, message, err = ws.ReadMessage() {
				var replies lookup.Replies
				replies.ResetStream(message, lookup.OverBudget)
				for r, ok := replies.Next(); ok; r, ok = replies.Next() {
					if r.Status != lookup.Later {
						settled[r.ID]++
					}
				}
			}
			if valid && slices.ContainsFunc(settled, func(n int) bool { return n != 1 }) {
				t.Errorf("the queries got %v replies", settled)
			}
		})
	})
}
