package serve

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/mr-tron/base58"

	"github.com/hushdex/hushdex/internal/index"
)

func get(path string, fields ...string) string {
	return strings.Join(slices.Concat([]string{"GET " + path + " HTTP/1.1", "Host: node"}, fields, []string{"", ""}), "\r\n")
}

// A rawConn sends requests exactly as they are written.
type rawConn struct {
	*testing.T
	net.Conn
	responses *bufio.Reader
}

func (n *testNode) dial() rawConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
	if err != nil {
		n.cluster.Fatal(err)
	}
	n.cluster.Cleanup(func() { conn.Close() })
	return rawConn{n.cluster.T, conn, bufio.NewReader(conn)}
}

func (c rawConn) send(text string) {
	if _, err := io.WriteString(c, text); err != nil {
		c.Fatal(err)
	}
}

// receive returns all of the next response but the time in its date.
func (c rawConn) receive() string {
	r, err := http.ReadResponse(c.responses, nil)
	if err != nil {
		c.Fatal(err)
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if _, undated := http.ParseTime(r.Header.Get("Date")); err != nil || undated != nil {
		c.Fatal(err, undated)
	}
	r.Header.Del("Date")
	text := r.Status
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		text += "\n" + name + ": " + strings.Join(r.Header[name], ", ")
	}
	return text + "\n\n" + string(body)
}

// A connection's first request always goes through fasthttp, so it shows what the later ones must get.
func TestLaterRequestsGetWhatAFirstOneWould(t *testing.T) {
	c := newTestCluster(t, index.IPNI)
	c.crowdOut(1)
	requests := []string{
		get(hashPath), get(hashPath, "Accept: "+ndjsonType), get(hashPath, "Accept: text/html"), get(hashPath + "?x=1"),
		get(storedRecord, "X-Forwarded-For: 192.0.2.1"), get("/metadata/" + base58.Encode(absentHash[2:])), get("/metadata/0"),
		get("/encrypted/multihash/" + base58.Encode(absentHash)), get("/multihash/" + base58.Encode(plainHash)),
		get(hashPath, "Content-Length: 3") + "GET", get(hashPath, "Transfer-Encoding: chunked") + "0\r\n\r\n",
	}
	c.nodes[1].inDoubt.Store(true)
	c.nodes[2].noLease.Store(true)
	for _, n := range c.nodes[:4] {
		var want []string
		for _, request := range requests {
			first := n.dial()
			first.send(request)
			want = append(want, first.receive())
		}
		conn := n.dial()
		check := func(how string, i int) {
			if got := conn.receive(); got != want[i] {
				t.Errorf("node %s, %s: %q got\n%s\nand not\n%s", n.name, how, requests[i], got, want[i])
			}
		}
		conn.send(strings.Join(requests, ""))
		for i := range requests {
			check("pipelined", i)
		}
		for i, request := range requests {
			conn.send(request)
			check("whole", i)
			// The start of a request rides on the one before it.
			conn.send(requests[0] + request[:len(request)-2])
			conn.send(request[len(request)-2:])
			check("before a part", 0)
			check("in parts", i)
		}
		conn.send(get(hashPath, "Connection: close"))
		conn.receive()
		if _, err := conn.responses.ReadByte(); err != io.EOF {
			t.Errorf("after Connection: close: %v", err)
		}
	}
}

func FuzzExpress(f *testing.F) {
	for _, seed := range []string{get(hashPath), get(storedRecord), get(hashPath) + "G", get(hashPath, "Content-Length: 1"), get(hashPath)[:70]} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message string) {
		node := newQuietCluster(t, index.IPNI).nodes[0]
		answered := new(express).answer(node.Server, nil, []byte(message), time.Now())
		if !answered && (message == get(hashPath) || message == get(storedRecord)) {
			t.Error("a plain request was left to fasthttp")
		}
		if end := strings.Index(message, "\r\n\r\n"); answered && (end >= 0 && end+4 != len(message) || !strings.HasSuffix(message, "\n")) {
			t.Error("answered what is not exactly one request")
		}
	})
}

// The end of a stream that comes together with a request wakes nobody a second time.
func TestAHalfClosedConnectionEnds(t *testing.T) {
	n := newTestCluster(t, index.IPNI).nodes[0]
	for range 200 {
		c := n.dial()
		c.send(get(hashPath))
		first := c.receive()
		c.send(get(hashPath))
		if err := errors.Join(c.Conn.(*net.TCPConn).CloseWrite(), c.SetReadDeadline(time.Now().Add(20*time.Second))); err != nil {
			t.Fatal(err)
		}
		if got := c.receive(); got != first {
			t.Fatalf("got %q, want %q", got, first)
		}
		if _, err := c.responses.ReadByte(); !errors.Is(err, io.EOF) {
			t.Fatalf("after the answer: %v, want the end", err)
		}
	}
}
