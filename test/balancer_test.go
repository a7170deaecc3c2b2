package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A balancer is the plainest kind: it takes the nodes in turn, checks no health and retries nothing.
type balancer struct {
	url              string
	requests, failed atomic.Int64
}

func newBalancer(t *testing.T, nodes []string) *balancer {
	b := new(balancer)
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(must(url.Parse(nodes[int(b.requests.Add(1)-1)%len(nodes)])))
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			b.failed.Add(1)
			w.WriteHeader(http.StatusBadGateway)
		},
	})
	t.Cleanup(server.Close)
	b.url = server.URL
	return b
}

func TestOneAddressBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	nodes := c.Role(auth.Node)
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, absent := p.hashes(120), p.hashes(30)
	p.add("c", "m", hashes)
	p.publish()

	b := newBalancer(t, c.URLs(auth.Node))
	r := &reader{t: t}
	for _, o := range []client.Options{{Candidates: 8}, {Exact: true}} {
		r.add([]string{b.url}, o)
	}
	expect := func(metadata string) {
		t.Helper()
		before := b.requests.Load()
		r.expect(hashes, p.record("c", metadata))
		r.expect(absent)
		if n := int(b.requests.Load() - before); n < len(hashes)+len(absent) {
			t.Fatalf("only %d requests went through the balancer", n)
		}
	}
	expect("m")

	t.Log("with one node killed")
	nodes[0].Kill()
	expect("m")
	p.add("c", "m2", nil)
	p.publish()
	expect("m2")
	if b.failed.Load() == 0 {
		t.Error("no request met the dead node")
	}

	t.Log("a new client succeeds though every other request goes to a dead or frozen node")
	find := func(fault string) {
		half := newBalancer(t, []string{nodes[0].URL, nodes[1].URL})
		if o := hushdex(t, "find", "--index", half.url, cidOf(hashes[0])); o.code != 0 {
			t.Errorf("with a %s node: %+v", fault, o)
		}
	}
	find("dead")
	check(nodes[0].Start())
	check(nodes[0].WaitReady(t.Context()))
	nodes[0].Freeze()
	defer nodes[0].Thaw()
	find("frozen")
}
