package bench

import (
	"context"
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// A meter stands before a server. It counts the bytes that the server sends, and can limit their rate.
type meter struct {
	url     string
	sent    atomic.Int64
	limiter *rate.Limiter
	end     context.CancelFunc
	running sync.WaitGroup
}

const (
	meterRead = 256 << 10
	// meterBurst is about what the buffers along a fast link hold.
	meterBurst = 1 << 20
)

// newMeter takes the URL of a server on loopback.
func newMeter(server string) (*meter, error) {
	u, err := url.Parse(server)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	life, end := context.WithCancel(context.Background())
	context.AfterFunc(life, func() { listener.Close() })
	m := &meter{url: u.Scheme + "://" + listener.Addr().String(), limiter: rate.NewLimiter(rate.Inf, meterBurst), end: end}
	m.running.Go(func() {
		for outer, err := listener.Accept(); err == nil; outer, err = listener.Accept() {
			m.running.Go(func() { m.carry(life, outer, u.Host) })
		}
	})
	return m, nil
}

func (m *meter) carry(ctx context.Context, outer net.Conn, addr string) {
	defer outer.Close()
	inner, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { outer.Close(); inner.Close() })
	m.running.Go(func() { defer hangUp(); _, _ = io.Copy(inner, outer) })
	for buffer := make([]byte, meterRead); ; {
		n, err := inner.Read(buffer)
		if err != nil || m.limiter.WaitN(ctx, n) != nil {
			return
		}
		m.sent.Add(int64(n))
		if _, err := outer.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (m *meter) close() {
	m.end()
	m.running.Wait()
}
