// Package web is the HTTP server behind every public listener. It speaks HTTP/1.1, HTTP/2 and WebSocket, and any goroutine
// may answer a request without waiting for the reader. On Linux, a connection has a goroutine only while it must wait
// for something other than its next request. Otherwise a socket.Poller runs the same code, for many in one round.
//
// It bounds all that a client can use up. Connections and memory are taken back from those who hold
// the most, and handshakes, requests and floods of frames wait their turn in the process's queue.
package web

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/socket"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

const (
	// readTimeout bounds a handshake or a request, and writeTimeout the time in which a client takes nothing of its answers.
	readTimeout  = 10 * time.Second
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
	// acceptPause is the time between two tries to take a connection.
	acceptPause = 10 * time.Millisecond
	// maxHeader bounds a request's header.
	maxHeader = 8 << 10

	// RequestCost is about the time of a core that reading a request and sending an answer take.
	RequestCost = 15 * time.Microsecond
	// handshakeCost is that of TLS 1.3 with ML-KEM and an ECDSA certificate.
	handshakeCost = 300 * time.Microsecond
	// maxHandshakeCost is the most that one counts for. An honest one takes that only if other processes had its core meanwhile.
	maxHandshakeCost = admission.Timely
	// peerWeight is the share of a process of the cluster, which asks for many readers.
	peerWeight = 32

	// A stopping server closes a connection with its next answer, or once it has been unused for quietAfter.
	// Closing one that is in use between two requests would drop the request that is on its way.
	quietAfter = time.Second
)

// A Handler answers a request, at once or later. Other connections wait for it, so it may block only in Request.Turn.
// Before any work it must take its turn in the queue, by that or a job. Its panic ends the connection.
type Handler func(*Request)

// A Share makes some addresses count as one reader, with the share of many.
type Share struct {
	Network netip.Prefix
	Readers int
}

// Config describes a Server. Only Handler and Queue are required.
type Config struct {
	Handler Handler
	Queue   *admission.Scheduler
	// TLS makes the server speak HTTPS, and with it HTTP/2.
	TLS *tls.Config
	// MaxBody bounds a request's body.
	MaxBody int
	// Prompt serves each request as it arrives. Otherwise a busy server gathers them for 1 ms, which saves a fifth of its CPU or more.
	// Set it where the whole answer takes far less than that, as on a local copy. See journal/gateway-with-a-copy.md.
	Prompt bool
	// Patient has a busy server gather requests however few its clients are. Set it where they wait longer anyway, as in a relay.
	Patient bool
	// Fields go with the errors that the server answers by itself.
	Fields []Field
	// TrustedProxies may say in X-Forwarded-For whose request they pass on.
	TrustedProxies []netip.Prefix
	Shares         []Share
	Metrics        prometheus.Registerer
	// Log gets the panics of Standard handlers, and nothing of any request.
	Log *slog.Logger
}

// A Server serves one listener.
type Server struct {
	config   Config
	networks *admission.Networks
	shared   []*admission.Network // by config.Shares
	conns    connections
	date     date
	poller   *socket.Poller
	stopping atomic.Bool
	// guarantees has the last Guarantee that was seen from each Network.
	guarantees sync.Map

	// life ends when the listener is to close, and work when the connections are.
	life, work   context.Context
	end, endWork context.CancelFunc
	serving      sync.WaitGroup
}

// NewServer returns a server, which must be closed.
func NewServer(c Config) *Server {
	s := &Server{config: c, networks: admission.NewNetworks(), poller: socket.NewPoller(func() socket.Round { return &round{queue: c.Queue} }, socket.Rests{Never: c.Prompt, Patient: c.Patient})}
	for _, share := range c.Shares {
		s.shared = append(s.shared, admission.NewNetwork(share.Readers))
	}
	if c.TLS != nil {
		s.config.TLS = c.TLS.Clone()
		s.config.TLS.NextProtos = []string{http2Name, "http/1.1", "http/1.0"}
		// Small first records would each take a packet, and an answer is of no use until it is whole.
		s.config.TLS.DynamicRecordSizingDisabled = true
		s.config.TLS.GetConfigForClient = awaitHandshakeTurn
	}
	s.conns.init(c.Metrics)
	s.life, s.end = context.WithCancel(context.Background())
	s.work, s.endWork = context.WithCancel(context.Background())
	s.date.set(time.Now())
	s.serving.Go(s.watch)
	return s
}

// Serve runs a server with a queue of its own until ctx ends, and then gives clients some time to finish. It closes the listener.
func Serve(ctx context.Context, l net.Listener, c Config, grace time.Duration) error {
	defer l.Close()
	c.Queue = admission.NewScheduler(c.Metrics)
	defer c.Queue.Close()
	s := NewServer(c)
	defer s.Close()
	defer context.AfterFunc(ctx, s.end)()
	if err := s.Serve(l); err != nil {
		return err
	}
	finishing, cancel := context.WithTimeout(context.WithoutCancel(ctx), grace)
	defer cancel()
	_ = s.Shutdown(finishing) // whoever is left is cut off
	return nil
}

// Serve answers on a listener until Shutdown or Close.
func (s *Server) Serve(l net.Listener) error {
	defer context.AfterFunc(s.life, func() { l.Close() })()
	for accepted := 1; ; accepted++ {
		raw, err := l.Accept()
		switch {
		case err == nil:
			s.accept(raw)
			s.conns.awaitRoom(s.life)
		case errors.Is(err, net.ErrClosed):
			return nil
		case errors.Is(err, syscall.EINVAL): // it listens no more
			return err
		case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
			s.conns.closeIdlest(candidate.quiet)
			fallthrough
		default:
			time.Sleep(acceptPause)
		}
		if accepted%8 == 0 { // about a stint, with what their goroutines do before their turn
			yield.ToNetwork()
		}
	}
}

func (s *Server) accept(raw net.Conn) {
	var address netip.Addr
	if remote, ok := raw.RemoteAddr().(*net.TCPAddr); ok {
		address = remote.AddrPort().Addr().Unmap().WithZone("")
	}
	c := s.newConn(socket.New(raw), s.networkOf(address))
	c.address, c.proxy = address, s.trusts(address)
	if s.conns.add(c) { // before the next is accepted, or a flood would outrun the limit
		go c.begin()
	}
}

// ServePeer serves a connection on which a process of the cluster has proved itself. It may return before that ends. secure must lie on raw.
func (s *Server) ServePeer(secure net.Conn, raw *socket.Conn) {
	c := s.newConn(raw, admission.NewNetwork(peerWeight))
	c.stream, c.peer, c.reader.Weight = secure, true, peerWeight // among the readers that it names
	if s.conns.add(c) {
		c.begin()
	}
}

// awaitHandshakeTurn runs between a client's hello and the costly part of its handshake. Handshakes are
// spare work unless they lead to lookups, so a storm of them delays only itself.
func awaitHandshakeTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := hello.Context().Value(connKey{}).(*Conn)
	granted := c.server.config.Queue.Wait(c.ticket(sparingly(&c.network.Handshakes, c.arrived), handshakeCost), handshakeCost)
	if c.working = time.Now(); !granted { // the alert must not be charged for the wait
		return nil, errors.New("too many handshakes")
	}
	c.shook += handshakeCost
	return nil, nil
}

type connKey struct{}

func patiently(reader *admission.Reader, arrived time.Time) admission.Ticket {
	return admission.Ticket{Reader: reader, Arrived: arrived, Deadline: arrived.Add(readTimeout), Patient: true}
}

func sparingly(reader *admission.Reader, arrived time.Time) admission.Ticket {
	t := patiently(reader, arrived)
	t.Spare = true
	return t
}

// Shutdown closes the listener, and waits for clients to finish and leave until ctx ends. Close must follow if it fails.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopping.Store(true)
	s.end()
	for open := s.conns.list(); len(open) > 0; open = s.conns.list() {
		for _, c := range open {
			c.stop()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	return s.Close()
}

// Close closes the listener and every connection, and waits for their goroutines. Later answers are dropped.
func (s *Server) Close() error {
	s.end()
	s.endWork()
	s.conns.close()
	s.poller.Close()
	s.serving.Wait()
	return nil
}
