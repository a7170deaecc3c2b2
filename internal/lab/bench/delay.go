package bench

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/tools/local"
)

// A delayLine is a proxy before a process's ports that can hold back all that the process replies.
// Connections that the process dials, such as a node's to the catalog, do not pass through it.
type delayLine struct {
	delay   atomic.Int64 // a time.Duration
	behind  *local.Ports
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup
}

// interpose takes over the ports of p, which must not be running.
func interpose(p *local.Process) (*delayLine, error) {
	public, err := url.Parse(p.URL)
	if err != nil {
		return nil, err
	}
	behind, err := local.ReservePorts(2)
	if err != nil {
		return nil, err
	}
	d := &delayLine{behind: behind}
	d.life, d.end = context.WithCancel(context.Background())
	var moved [2]string
	for i, addr := range []string{public.Host, p.Mesh} {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			d.close()
			return nil, err
		}
		moved[i] = fmt.Sprintf("127.0.0.1:%d", behind.Base+i)
		context.AfterFunc(d.life, func() { listener.Close() })
		d.running.Go(func() { d.accept(listener, moved[i]) })
	}
	p.SetFlags("--listen", moved[0], "--url", p.URL, "--mesh", moved[1], "--advertise", p.Mesh)
	return d, nil
}

func (d *delayLine) close() {
	d.end()
	d.running.Wait()
	d.behind.Release()
}

func (d *delayLine) accept(listener net.Listener, addr string) {
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		inner, err := net.Dial("tcp", addr)
		if err != nil {
			outer.Close()
			continue
		}
		ctx, hangUp := context.WithCancel(d.life)
		context.AfterFunc(ctx, func() { outer.Close(); inner.Close() })
		d.running.Go(func() { defer hangUp(); d.carry(inner, outer, new(atomic.Int64)) })
		d.running.Go(func() { defer hangUp(); d.carry(outer, inner, &d.delay) })
	}
}

// carry copies until src ends. It delays bytes without slowing their flow.
func (d *delayLine) carry(dst, src net.Conn, delay *atomic.Int64) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1024)
	d.running.Go(func() {
		defer close(pieces)
		for buffer := make([]byte, 32<<10); ; {
			n, err := src.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(time.Duration(delay.Load()))}
		}
	})
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		_, _ = dst.Write(p.data) // the other direction notices that dst has closed
	}
}
