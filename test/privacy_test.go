package test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ipni/go-libipni/dhash"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A capture is the bytes of some connections, with each direction of each in one piece.
type capture struct {
	mu      sync.Mutex
	streams [][]byte
}

func (c *capture) relay(to io.WriteCloser, from io.Reader) {
	defer to.Close()
	c.mu.Lock()
	stream := len(c.streams)
	c.streams = append(c.streams, nil)
	c.mu.Unlock()
	for buf := make([]byte, 32<<10); ; {
		n, err := from.Read(buf)
		c.mu.Lock()
		c.streams[stream] = append(c.streams[stream], buf[:n]...)
		c.mu.Unlock()
		if _, lost := to.Write(buf[:n]); err != nil || lost != nil {
			return
		}
	}
}

func (c *capture) all() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []byte
	for _, stream := range c.streams {
		all = append(append(all, stream...), unmasked(stream)...)
	}
	return all
}

// unmasked returns the messages of a stream that opens a WebSocket. The masks of RFC 6455 would hide anything in them from a scan.
func unmasked(stream []byte) (messages []byte) {
	if !bytes.HasPrefix(stream, []byte("GET "+lookup.StreamPath)) {
		return nil
	}
	for _, frames, _ := bytes.Cut(stream, []byte("\r\n\r\n")); len(frames) >= 8; {
		size, rest := int(frames[1]&0x7f), frames[2:]
		if size == 126 { // no request is long enough for 127
			size, rest = int(binary.BigEndian.Uint16(rest)), rest[2:]
		}
		payload := rest[4:min(4+size, len(rest))]
		for i, b := range payload {
			messages = append(messages, b^rest[i%4])
		}
		frames = rest[4+len(payload):]
	}
	return messages
}

// taps stand in front of every mesh listener, and of the nodes' public ones.
// They hold the cluster's credentials, so they capture the mesh decrypted.
type taps struct {
	t    *testing.T
	next int // the first unused port

	// Traffic that a node can see, and the rest.
	nodeMesh, nodePublic, ingestSide capture
}

// prepare moves p's listeners to other ports, and puts taps where they were.
func (ts *taps) prepare(p *local.Process) {
	credentials := p.Argv[slices.Index(p.Argv, "--credentials")+1]
	as := map[auth.Role]*tls.Config{}
	for _, role := range mesh.Roles {
		as[role] = credentialOf(credentials, role)
	}
	p.Argv = append(p.Argv, "--advertise", p.Mesh, "--url", p.URL, "--verbose")
	ts.insert(p, "--mesh", func(in, out net.Conn) {
		caller := tls.Server(in, as[p.Role])
		if caller.Handshake() != nil {
			return
		}
		role, c := mesh.PeerRole(caller), &ts.ingestSide
		if role == auth.Node || p.Role == auth.Node {
			c = &ts.nodeMesh
		}
		same := as[role].Clone()
		same.NextProtos = []string{caller.ConnectionState().NegotiatedProtocol}
		callee := tls.Client(out, same)
		go c.relay(callee, caller)
		c.relay(caller, callee)
	})
	if p.Role == auth.Node {
		ts.insert(p, "--listen", func(in, out net.Conn) {
			go ts.nodePublic.relay(out, in)
			ts.nodePublic.relay(in, out)
		})
	}
}

func (ts *taps) insert(p *local.Process, flag string, relay func(in, out net.Conn)) {
	value := &p.Argv[slices.Index(p.Argv, flag)+1]
	listener, hidden := must(net.Listen("tcp", *value)), loopback(ts.next)
	*value = hidden
	ts.next++
	serveTap(ts.t, listener, hidden, relay)
}

// serveTap joins each connection to a new one to the hidden address, until the test ends.
func serveTap(t *testing.T, listener net.Listener, hidden string, relay func(in, out net.Conn)) {
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				if out, err := net.Dial("tcp", hidden); err == nil {
					defer out.Close()
					relay(in, out)
				}
			}()
		}
	}()
}

func TestNodesNeverSeePlaintext(t *testing.T) {
	t.Parallel()
	for _, format := range formats {
		t.Run(string(format), func(t *testing.T) {
			t.Parallel()
			testPrivacy(t, format)
		})
	}
}

// exercise publishes, changes, removes and looks up content in every way, and returns a scanner for all that was advertised.
func exercise(t *testing.T, c *local.Cluster) (scanner, []multihash.Multihash) {
	secrets, ingest, r := scanner{}, c.URLs(auth.Ingest), readerOf(t, c)
	var all []multihash.Multihash
	for i, name := range []string{"p", "q", "r"} {
		p := newProvider(t, name, ingest[i%len(ingest)])
		secret := func(what string) string {
			b := p.bytes(24)
			secrets.add(what, b)
			return string(b)
		}
		move := func() {
			p.addrs = p.newAddrs()
			secrets.add("an address", []byte(p.addrs[0][:strings.Index(p.addrs[0], ".invalid")]))
		}
		secrets.addPeer(p.id)
		kept, gone, metadata := secret("a context ID"), secret("a context ID"), secret("metadata")
		hashes := p.hashes(200)
		all = append(all, hashes...)

		move()
		p.add(kept, secret("metadata"), hashes[:100])
		p.add(gone, secret("metadata"), hashes[50:])
		p.publish()
		move()
		p.add(kept, metadata, nil)
		p.remove(gone)
		p.publish()
		r.expect(hashes[:100], p.record(kept, metadata))
		r.expect(hashes[100:])
		if c.Format() == index.IPNI {
			stock := stockReader(c.URLs(auth.Node)[i], p.ingest)
			for _, hash := range hashes[:20] {
				if got := stockFind(t, stock, hash); len(got) != 1 {
					t.Fatalf("the stock reader got %q", got)
				}
			}
		}
	}
	for _, hash := range all {
		secrets.addHash(hash)
	}
	return secrets, all
}

func testPrivacy(t *testing.T, format index.Format) {
	ts := &taps{t: t, next: reservePorts(t)}
	c := localtest.Start(t, local.Options{Format: format, Prepare: ts.prepare})
	secrets, hashes := exercise(t, c)
	nodes := c.Role(auth.Node)

	var metrics []byte
	for _, node := range nodes {
		metrics = append(metrics, must(get(node.URL+"/metrics")).body...)
	}
	for name, traffic := range map[string]*capture{"mesh": &ts.nodeMesh, "public": &ts.nodePublic} {
		data := traffic.all()
		if what := secrets.find(data); what != "" {
			t.Errorf("%s is in the nodes' %s traffic", what, name)
		}
		if len(data) < len(hashes)*index.KeySize {
			t.Errorf("only %d bytes of %s traffic were captured", len(data), name)
		}
	}
	public := ts.nodePublic.all()
	if !slices.ContainsFunc(hashes[len(hashes)-100:], func(removed multihash.Multihash) bool { // whose key is in no answer
		return bytes.Contains(public, dhash.SecondMultihash(removed)[2:][:index.KeySize])
	}) {
		t.Error("the taps do not see what exact lookups ask for")
	}
	if secrets.find(ts.ingestSide.all()) == "" {
		t.Error("the taps see no provider between workers and the catalog, so they cannot be decrypting")
	}

	t.Log("a careless reader sends plaintext, which is refused and kept nowhere")
	for _, path := range []string{"/multihash/" + hashes[0].B58String(), "/cid/" + cidOf(hashes[0]), "/routing/v1/providers/" + cidOf(hashes[0])} {
		r := must(get(nodes[0].URL + path))
		if r.StatusCode != http.StatusBadRequest || !bytes.Contains(r.body, []byte("hushdex")) || secrets.find(r.body) != "" {
			t.Errorf("%s gives %s: %s", path, r.Status, r.body)
		}
	}
	// HTTP libraries like to quote a request that they cannot parse.
	for _, rest := range []string{" HTTP/1.1\r\nno colon\r\n", " HTTP/1.1\r\nHost: a\r\nContent-Length: x\r\n", "%zz\r\n", strings.Repeat("/", 1<<16)} {
		conn := must(net.Dial("tcp", strings.TrimPrefix(nodes[0].URL, "http://")))
		_, _ = io.WriteString(conn, "GET /cid/"+cidOf(hashes[1])+rest+"\r\n") // the node may hang up first
		_, _ = conn.Read(make([]byte, 1))
		conn.Close()
	}
	if secrets.find(ts.nodePublic.all()) == "" {
		t.Error("the scan missed the plaintext lookups")
	}

	keys := scanner{}
	for _, hash := range hashes {
		second := dhash.SecondMultihash(hash)
		keys.add("a lookup key", second)
		keys.addPart("a lookup key", second[2:2+index.KeySize])
	}
	if what := keys.find(metrics); what != "" {
		t.Errorf("%s is in the metrics", what)
	}
	for i, node := range nodes {
		if i%2 == 0 { // a crash leaves other files than a clean stop
			node.Kill()
		}
		node.Stop()
		inFiles, size := secrets.findInFiles(node.Dir)
		inLog, _ := secrets.findInFiles(node.Log)
		keysInLog, _ := keys.findInFiles(node.Log)
		if leaks := slices.Concat(inFiles, inLog, keysInLog); leaks != nil || size == 0 {
			t.Errorf("%s keeps %d bytes, and leaks %q", node.Name, size, leaks)
		}
	}

	t.Log("the same scan finds planted leaks")
	check(os.WriteFile(filepath.Join(nodes[0].Dir, "planted"), hashes[7], 0o600))
	check(os.WriteFile(nodes[0].Log, append(must(os.ReadFile(nodes[0].Log)), "cid="+cidOf(hashes[8])...), 0o600))
	for _, path := range []string{nodes[0].Dir, nodes[0].Log} {
		if leaks, _ := secrets.findInFiles(path); len(leaks) != 1 {
			t.Errorf("found %q in %s", leaks, path)
		}
	}
}
