// Package mesh carries messages between the processes of a cluster, over
// mutual TLS. A frame is a 4-byte big-endian length and a payload; an empty
// frame is a heartbeat. Each lane to each address has a connection of its own,
// dialled when first needed.
package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/loop"
	sockets "github.com/hushdex/hushdex/internal/platform/socket"
)

const (
	// connectTimeout is for dialling, and again for the handshake. A name that takes longer to resolve is there for a later try.
	connectTimeout = 3 * time.Second
	// idleTimeout closes a dialled connection that is not used. It bounds how long one can be dead
	// unnoticed, and swallow the next message. The other end waits twice as long.
	idleTimeout = 15 * time.Second

	minBackoff = 20 * time.Millisecond
	maxBackoff = 400 * time.Millisecond

	// maxQueued bounds the bytes that wait for one connection.
	maxQueued = 2 * loop.MaxMessageSize
	// maxHandshakes bounds the accepted connections that have proved nothing
	// yet. It lets 1,000 nodes bring two lanes to a new leader at once.
	maxHandshakes = 4096

	// A sender writes so many small messages a second itself, which spares an idle process the waking of a
	// thread for each. That takes a few percent of its time at most. Past it, writers gather them.
	atOnceRate, atOnceBurst = 2000, 16

	// acceptedPrefix starts the address of an accepted connection. No host name does.
	acceptedPrefix = "#"
)

// parties lists who may send or receive each protocol. Checking the receiver
// too keeps secrets from a process that took over another's address.
var parties = map[byte][]auth.Role{
	loop.ConsensusProtocol: {auth.Catalog},
	loop.FollowProtocol:    {auth.Catalog, auth.Node},
	loop.CatalogProtocol:   {auth.Catalog, auth.Ingest, auth.Admin},
	loop.WorkerProtocol:    {auth.Ingest, auth.Admin},
	loop.DelayProtocol:     {auth.Ingest, auth.Admin},
	loop.OperatorProtocol:  {auth.Node, auth.Admin},
}

func isParty(role auth.Role, payload []byte) bool { return slices.Contains(parties[payload[0]], role) }

// A Mesh is a process's loop.Network and loop.Links.
type Mesh struct {
	// ServeLookups, if set before Listen, is given each connection on which a node or a front asks for lookups, until that ends.
	ServeLookups func(secure net.Conn, raw *sockets.Conn)

	credential *Credential
	handle     func(loop.Message)
	log        *slog.Logger
	warnings   rate.Sometimes
	metrics    metrics
	atOnce     *rate.Limiter
	failure    atomic.Pointer[error]
	// dialContext is replaced by tests.
	dialContext func(ctx context.Context, network, addr string) (net.Conn, error)

	ctx context.Context
	end context.CancelFunc

	mu       sync.Mutex
	links    map[route]*link
	accepted uint64
	tasks    sync.WaitGroup // added to only under mu, until ctx ends
}

// A route is a dialled address and a lane, or an accepted connection.
type route struct {
	addr loop.Addr
	lane loop.Lane
}

func isAccepted(addr loop.Addr) bool { return strings.HasPrefix(string(addr), acceptedPrefix) }

func routeOf(addr loop.Addr, lane loop.Lane) route {
	if isAccepted(addr) {
		return route{addr: addr}
	}
	return route{addr, lane}
}

// New returns a mesh that gives each message to handle, on its connection's
// goroutine. While handle blocks, that connection is not read. Payloads are never empty.
func New(credential *Credential, handle func(loop.Message), log *slog.Logger, reg prometheus.Registerer) *Mesh {
	m := &Mesh{
		credential:  credential,
		handle:      handle,
		log:         log,
		warnings:    rate.Sometimes{First: 5, Interval: 10 * time.Second},
		metrics:     newMetrics(reg),
		atOnce:      rate.NewLimiter(atOnceRate, atOnceBurst),
		links:       map[route]*link{},
		dialContext: dial.Default.DialContext,
	}
	m.ctx, m.end = context.WithCancel(context.Background())
	return m
}

// Listen accepts connections from listener until Close, which closes it.
func (m *Mesh) Listen(listener net.Listener) {
	context.AfterFunc(m.ctx, func() { listener.Close() })
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() == nil {
		m.tasks.Go(func() { m.accept(listener) })
	}
}

// Close drops every connection and waits for the calls of handle to return.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.end()
	m.mu.Unlock()
	m.tasks.Wait()
}

// Send implements loop.Network.
func (m *Mesh) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if len(payload) == 0 || len(payload) > loop.MaxMessageSize {
		m.metrics.invalid.Inc()
		m.log.Error("dropped a message of an impossible size", "bytes", len(payload), "limit", loop.MaxMessageSize)
		return
	}
	if l := m.enqueue(routeOf(to, lane), payload); l != nil && !l.writeAtOnce() {
		l.wakeWriter()
	}
}

// enqueue returns the link that has taken a message, or nil.
func (m *Mesh) enqueue(r route, payload []byte) *link {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.links[r]
	if l == nil {
		if isAccepted(r.addr) || m.ctx.Err() != nil {
			m.metrics.unreachable.Inc()
			return nil
		}
		l = m.addLink(r)
		m.tasks.Go(func() { m.dial(l) })
	}
	l.push(payload)
	return l
}

// addLink needs mu.
func (m *Mesh) addLink(r route) *link {
	l := &link{mesh: m, route: r, wake: make(chan struct{}, 1)}
	l.ctx, l.end = context.WithCancelCause(m.ctx)
	m.links[r] = l
	return l
}

// retire forgets l unless messages wait for it, and reports whether it did.
func (m *Mesh) retire(l *link) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	if l.end(nil); m.links[l.route] == l { // After HangUp, the route may have another.
		delete(m.links, l.route)
	}
	return true
}

// dial connects l again and again, for as long as messages wait for it.
func (m *Mesh) dial(l *link) {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		start := time.Now()
		conn, err := m.connect(l.route.addr)
		if err == nil {
			err = l.serve(conn, idleTimeout, silence)
		} else {
			l.discard()
		}
		m.report(err, string(l.route.addr))
		if time.Since(start) > maxBackoff {
			backoff = minBackoff
		}
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		}
		if m.retire(l) {
			return
		}
	}
}

func (m *Mesh) connect(addr loop.Addr) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(m.ctx, connectTimeout)
	defer cancel()
	raw, err := m.dialContext(ctx, "tcp", string(addr))
	if err != nil {
		return nil, err
	}
	conn := tls.Client(&socket{corkedConn: corkedConn{Conn: sockets.New(raw)}}, m.credential.tls)
	return conn, m.handshake(conn)
}

// handshake closes conn if it fails.
func (m *Mesh) handshake(conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(m.ctx, connectTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if err != nil {
		m.metrics.failedHandshakes.Inc()
		conn.NetConn().Close()
	}
	return err
}

func (m *Mesh) accept(listener net.Listener) {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		handshakes <- struct{}{}
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, for now
			<-handshakes
			m.report(err, "")
			time.Sleep(maxBackoff)
			continue
		}
		m.tasks.Go(func() {
			plain := sockets.New(raw)
			conn := tls.Server(&socket{corkedConn: corkedConn{Conn: plain}}, m.credential.tls)
			err := m.handshake(conn)
			<-handshakes
			if err != nil {
				m.report(err, raw.RemoteAddr().String())
				return
			}
			switch {
			case conn.ConnectionState().NegotiatedProtocol == version:
				m.serveAccepted(conn)
			case PeerRole(conn) == auth.Node && m.ServeLookups != nil:
				m.ServeLookups(conn, plain)
			default:
				m.metrics.forbidden.Inc()
				raw.Close()
			}
		})
	}
}

func (m *Mesh) serveAccepted(conn *tls.Conn) {
	m.mu.Lock()
	m.accepted++
	l := m.addLink(route{addr: loop.Addr(acceptedPrefix + strconv.FormatUint(m.accepted, 10))})
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // without one, operators see only the role
	l.client = &auth.Holder{Role: PeerRole(conn), Host: host, Trusts: conn.NetConn().(*socket).peerTrusts}
	m.mu.Unlock()
	err := l.serve(conn, 2*idleTimeout, replySilence)
	m.log.Debug("mesh connection ended", "peer", conn.RemoteAddr().String(), "error", err)
	for !m.retire(l) {
		l.discard()
	}
}

// Holders describes this process, which is at a host, and each server that has a connection to it. Those that are alike are listed once.
func (m *Mesh) Holders(host string) []auth.Holder {
	holders := []auth.Holder{{Role: roleOf(m.credential.sets[0].pair.Leaf), Host: host, Trusts: m.credential.Trusted()}}
	m.mu.Lock()
	for _, l := range m.links {
		if l.client != nil && l.client.Role != auth.Admin {
			holders = append(holders, *l.client)
		}
	}
	m.mu.Unlock()
	compare := func(a, b auth.Holder) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Host, b.Host), slices.Compare(a.Trusts, b.Trusts))
	}
	slices.SortFunc(holders, compare)
	return slices.CompactFunc(holders, func(a, b auth.Holder) bool { return compare(a, b) == 0 })
}

// LastFailure returns why a connection last failed, or nil if none has.
func (m *Mesh) LastFailure() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// report logs a failed connection, though not so often as to flood the log.
func (m *Mesh) report(err error, peer string) {
	if err != nil && m.ctx.Err() == nil {
		if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
			err = errors.New("the peer's certificate is another cluster's, or one end's is retired: both ends need credentials from one run of `hushdex credentials`")
		} else if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
			err = fmt.Errorf("%w: the cluster's processes meet at --mesh addresses, and others use --listen", err)
		}
		m.failure.Store(&err)
		m.warnings.Do(func() { m.log.Warn("mesh connection failed", "peer", peer, "error", err) })
	}
}
