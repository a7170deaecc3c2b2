package synth

import (
	"context"
	"net"
	"sync/atomic"
)

// Traffic returns the bytes that these publishers have sent and received, so that
// a process which also holds readers can tell its traffic apart.
func (s *Publishers) Traffic() int64 { return s.traffic.bytes.Load() }

// A meter counts the bytes of the connections that it accepts or dials.
type meter struct {
	net.Listener
	bytes atomic.Int64
}

func (m *meter) Accept() (net.Conn, error) { return m.count(m.Listener.Accept()) }

func (m *meter) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return m.count(new(net.Dialer).DialContext(ctx, network, addr))
}

func (m *meter) count(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return meteredConn{conn, &m.bytes}, nil
}

type meteredConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}
