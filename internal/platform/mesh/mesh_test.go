package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

const testTimeout = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func credentials(t testing.TB) string {
	dir := t.TempDir()
	if err := CreateCredentials(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

type peer struct {
	*Mesh
	addr  loop.Addr
	inbox chan loop.Message
}

// A cluster is meshes with one set of credentials.
type cluster struct {
	testing.TB
	dir    string
	listen func() net.Listener
	dial   func(ctx context.Context, network, addr string) (net.Conn, error)
}

// newCluster needs testing/synctest: a slow machine would pass the mesh's timeouts.
func newCluster(t *testing.T) cluster {
	network := memnet.New(t)
	return cluster{t, credentials(t), network.Listen, network.Dial}
}

// newMesh returns a mesh that does not listen.
func (c cluster) newMesh(role auth.Role, handle func(loop.Message)) *Mesh {
	m := New(must(LoadCredential(c.dir, role)), handle, slog.New(slog.DiscardHandler), nil)
	m.dialContext = c.dial
	c.Cleanup(m.Close)
	return m
}

func (c cluster) start(role auth.Role) *peer {
	listener := c.listen()
	p := &peer{addr: loop.Addr(listener.Addr().String()), inbox: make(chan loop.Message)}
	p.Mesh = c.newMesh(role, func(m loop.Message) {
		select {
		case p.inbox <- m:
		case <-c.Context().Done():
		}
	})
	p.Listen(listener)
	return p
}

// dialTLS leaves the handshake to the first read or write.
func (c cluster) dialTLS(to *peer, config *tls.Config) *tls.Conn {
	return tls.Client(must(c.dial(c.Context(), "tcp", string(to.addr))), config)
}

func (p *peer) next(t testing.TB) loop.Message {
	t.Helper()
	select {
	case m := <-p.inbox:
		return m
	case <-time.After(testTimeout):
		t.Fatal("no message came")
		panic("unreachable")
	}
}

func value(metric prometheus.Metric) float64 {
	var m dto.Metric
	_ = metric.Write(&m)
	return m.GetCounter().GetValue() + m.GetGauge().GetValue()
}

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func follow(n int) []byte {
	return binary.BigEndian.AppendUint32([]byte{loop.FollowProtocol}, uint32(n))
}

func TestMessagesKeepOrderAndRepliesComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		largest := bytes.Repeat([]byte{loop.FollowProtocol}, loop.MaxMessageSize)
		for i := range 1000 {
			node.Send(catalog.addr, loop.Bulk, follow(i))
		}
		node.Send(catalog.addr, loop.Bulk, largest)
		for i := range 1000 {
			if m := catalog.next(t); m.Role != auth.Node || !bytes.Equal(m.Payload, follow(i)) {
				t.Fatalf("message %d is %+v", i, m)
			}
		}
		m := catalog.next(t)
		if !bytes.Equal(m.Payload, largest) {
			t.Fatal("the largest message changed")
		}
		catalog.Send(m.From, loop.Control, follow(7))
		if m := node.next(t); m.From != catalog.addr || m.Role != auth.Catalog || !bytes.Equal(m.Payload, follow(7)) {
			t.Fatalf("the reply is %+v", m)
		}
	})
}

func TestAStuckLaneIsBoundedAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, listener := c.start(auth.Node), c.listen()
		control := make(chan struct{})
		catalog := c.newMesh(auth.Catalog, func(m loop.Message) {
			if len(m.Payload) > 5 {
				<-t.Context().Done()
			} else {
				close(control)
			}
		})
		catalog.Listen(listener)

		addr, bulk := loop.Addr(listener.Addr().String()), append(follow(0), make([]byte, 1<<20)...)
		for range 1000 {
			node.Send(addr, loop.Bulk, bulk)
		}
		if queued := value(node.metrics.queued); queued > maxQueued || value(node.metrics.full) == 0 {
			t.Errorf("%v bytes are queued, and %v messages dropped", queued, value(node.metrics.full))
		}
		node.Send(addr, loop.Control, follow(1))
		select {
		case <-control:
		case <-time.After(testTimeout):
			t.Fatal("the control lane waited for the bulk lane")
		}
	})
}

func TestABlackHoleIsNoticedAndRedialled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		// The proxy swallows for good the traffic of connections from an earlier epoch.
		proxy := c.listen()
		defer proxy.Close()
		var epoch atomic.Int32
		relay := func(to, from net.Conn, born int32) {
			defer from.Close()
			for buf := make([]byte, 4096); ; {
				n, err := from.Read(buf)
				if err != nil {
					return
				}
				if epoch.Load() == born {
					_, _ = to.Write(buf[:n])
				}
			}
		}
		go func() {
			for {
				in, err := proxy.Accept()
				if err != nil {
					return
				}
				if out, err := c.dial(t.Context(), "tcp", string(catalog.addr)); err == nil {
					go relay(in, out, epoch.Load())
					go relay(out, in, epoch.Load())
				}
			}
		}()

		addr := loop.Addr(proxy.Addr().String())
		node.Send(addr, loop.Control, follow(0))
		first := catalog.next(t)
		epoch.Add(1)
		until(t, "a message comes on a new connection", func() bool {
			node.Send(addr, loop.Control, follow(1))
			select {
			case m := <-catalog.inbox:
				return m.From != first.From
			default:
				return false
			}
		})
		until(t, "the dead connection is forgotten", func() bool {
			catalog.Send(first.From, loop.Control, follow(2))
			return value(catalog.metrics.unreachable) > 0
		})
	})
}

func TestOnlyAMessageIsOwedAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		catalog := c.start(auth.Catalog)
		conn := c.dialTLS(catalog, must(LoadCredential(c.dir, auth.Node)).TLS())
		defer conn.Close()
		send := func(payload []byte) {
			out := bufio.NewWriter(conn)
			writeFrame(out, payload)
			if err := out.Flush(); err != nil {
				t.Fatal(err)
			}
		}
		hears := func(within time.Duration) bool {
			_ = conn.SetReadDeadline(time.Now().Add(within))
			_, err := readFrame(conn, func() {})
			if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal(err)
			}
			return err == nil
		}
		if !hears(testTimeout) {
			t.Fatal("the handshake got no heartbeat")
		}
		send(nil)
		if hears(silence + heartbeat) {
			t.Fatal("an idle connection carried a frame")
		}
		send(follow(0))
		catalog.next(t)
		if !hears(testTimeout) {
			t.Fatal("a message got no heartbeat")
		}
	})
}

func TestABusyPeerKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		// The handler holds the first message all this time, so the rest are not read.
		sent := 0
		for began := time.Now(); time.Since(began) < 2*silence; time.Sleep(heartbeat / 4) {
			node.Send(catalog.addr, loop.Control, follow(sent))
			sent++
		}
		for i := range sent {
			if m := catalog.next(t); !bytes.Equal(m.Payload, follow(i)) {
				t.Fatalf("message %d is %+v", i, m)
			}
		}
		if err := node.LastFailure(); err != nil {
			t.Error(err)
		}
	})
}

func TestAnUnreachableAddressLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		other := c
		other.dir = credentials(t)
		node, stranger := c.start(auth.Node), other.start(auth.Catalog)
		node.Send(stranger.addr, loop.Control, follow(0))
		until(t, "the link is retired", func() bool {
			node.mu.Lock()
			defer node.mu.Unlock()
			return len(node.links) == 0
		})
		if value(node.metrics.unreachable) != 1 || value(node.metrics.queued) != 0 {
			t.Error("the message was not dropped")
		}
	})
}

func TestOnlyThisClustersCredentialsConnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		catalog := c.start(auth.Catalog)
		for name, test := range map[string]struct {
			change  func(*tls.Config)
			welcome bool
		}{
			"as made":         {func(*tls.Config) {}, true},
			"clock in 1970":   {func(c *tls.Config) { c.Time = func() time.Time { return time.Unix(0, 0) } }, true},
			"clock in 3000":   {func(c *tls.Config) { c.Time = func() time.Time { return time.Now().AddDate(1000, 0, 0) } }, true},
			"no credential":   {func(c *tls.Config) { c.Certificates = nil }, false},
			"another version": {func(c *tls.Config) { c.NextProtos = []string{"hushdex-mesh/0"} }, false},
			"no version":      {func(c *tls.Config) { c.NextProtos, c.VerifyConnection = nil, nil }, false},
			"another cluster": {func(c *tls.Config) {
				c.Certificates = must(LoadCredential(credentials(t), auth.Node)).TLS().Certificates
			}, false},
		} {
			config := must(LoadCredential(c.dir, auth.Node)).TLS()
			test.change(config)
			conn := c.dialTLS(catalog, config)
			_, err := readFrame(conn, func() {}) // a heartbeat, for those let in
			conn.Close()
			if (err == nil) != test.welcome {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestAProtocolPassesOnlyBetweenItsParties(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		for _, pair := range [][2]*peer{{node, catalog}, {catalog, node}} {
			from, to := pair[0], pair[1]
			for _, protocol := range []byte{loop.ConsensusProtocol, loop.CatalogProtocol, loop.WorkerProtocol, 0xff, loop.FollowProtocol} {
				from.Send(to.addr, loop.Control, []byte{protocol})
			}
			if m := to.next(t); m.Payload[0] != loop.FollowProtocol {
				t.Errorf("protocol %d came from a %s", m.Payload[0], m.Role)
			}
		}
	})
}

func TestAThousandProcessesReachOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		catalog := c.start(auth.Catalog)
		waiting := map[uint32]*Mesh{}
		for i := range uint32(1000) {
			waiting[i] = c.newMesh(auth.Node, func(loop.Message) {})
		}
		until(t, "every process is heard", func() bool {
			for i, node := range waiting {
				node.Send(catalog.addr, loop.Control, follow(int(i)))
			}
			for {
				select {
				case m := <-catalog.inbox:
					delete(waiting, binary.BigEndian.Uint32(m.Payload[1:]))
				case <-time.After(100 * time.Millisecond):
					return len(waiting) == 0
				}
			}
		})
	})
}

func TestCredentialsArePrivateAndNeverReplaced(t *testing.T) {
	dir := credentials(t)
	key := filepath.Join(dir, "node", keyFile)
	before := must(os.ReadFile(key))
	if err := CreateCredentials(dir); !errors.Is(err, fs.ErrExist) || !bytes.Equal(before, must(os.ReadFile(key))) {
		t.Errorf("making them again: %v", err)
	}
	if mode := must(os.Stat(key)).Mode().Perm(); mode&0o077 != 0 {
		t.Errorf("the key's mode is %v", mode)
	}
	other := t.TempDir()
	if err := os.Rename(filepath.Join(dir, "node"), filepath.Join(other, "admin")); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadCredential(other, auth.Admin); err == nil {
		t.Error("a node's credential passed for an operator's")
	}
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 9})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := readFrame(bytes.NewReader(data), func() {})
		if err != nil {
			return
		}
		var again bytes.Buffer
		out := bufio.NewWriter(&again)
		writeFrame(out, payload)
		if out.Flush() != nil || !bytes.HasPrefix(data, again.Bytes()) {
			t.Errorf("read %x from %x", payload, data)
		}
	})
}

func BenchmarkSend(b *testing.B) {
	for name, size := range map[string]int{"400B": 400, "1MiB": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			c := cluster{b, credentials(b), func() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }, new(net.Dialer).DialContext}
			node, catalog := c.start(auth.Node), c.start(auth.Catalog)
			payload := bytes.Repeat([]byte{loop.FollowProtocol}, size)
			b.SetBytes(int64(size))
			for range 32 {
				node.Send(catalog.addr, loop.Bulk, payload)
			}
			for b.Loop() {
				node.Send(catalog.addr, loop.Bulk, payload)
				<-catalog.inbox
			}
		})
	}
}

// Only a real socket takes a part of a write.
func TestASenderThatWritesAtOnceNeverWaitsForAFullSocket(t *testing.T) {
	c := cluster{t, credentials(t), func() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }, new(net.Dialer).DialContext}
	node, catalog := c.start(auth.Node), c.start(auth.Catalog)
	node.atOnce.SetLimit(rate.Inf)
	message := func(i int) []byte { return append(follow(i), make([]byte, recordSize/2)...) }
	node.Send(catalog.addr, loop.Control, message(0))
	catalog.next(t)
	const count = 2000 // several times what the kernel holds
	for i := range count {
		node.Send(catalog.addr, loop.Control, message(i))
	}
	for i := range count {
		if !bytes.Equal(catalog.next(t).Payload, message(i)) {
			t.Fatalf("message %d changed, or came out of turn", i)
		}
	}
}
