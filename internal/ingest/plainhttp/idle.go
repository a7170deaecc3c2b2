package plainhttp

import (
	"container/list"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/platform/socket"
)

// idleConns holds the connections that can take another request. Its zero value is ready.
type idleConns struct {
	mu sync.Mutex
	// Both are oldest first.
	all    list.List
	byHost map[string][]*idleConn
}

type idleConn struct {
	net.Conn
	host   string
	place  *list.Element
	expiry *time.Timer
}

// take returns the one that was used last, or nil. It closes those on which something has arrived, which would pass for the next answer.
func (p *idleConns) take(host string) net.Conn {
	for {
		conn := p.takeLast(host)
		if c, is := conn.(*socket.Conn); !is || c.Silent() {
			return conn
		}
		_ = conn.Close()
	}
}

func (p *idleConns) takeLast(host string) net.Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	conns := p.byHost[host]
	if len(conns) == 0 {
		return nil
	}
	return p.remove(conns[len(conns)-1])
}

// put keeps a connection for some time, and at most so many in all.
func (p *idleConns) put(host string, conn net.Conn, most int, kept time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byHost == nil {
		p.byHost = map[string][]*idleConn{}
	}
	c := &idleConn{Conn: conn, host: host}
	c.place, p.byHost[host] = p.all.PushBack(c), append(p.byHost[host], c)
	c.expiry = time.AfterFunc(kept, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if c.place != nil {
			_ = p.remove(c).Close()
		}
	})
	p.trim(most)
}

func (p *idleConns) closeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trim(0)
}

// trim and remove need p.mu.
func (p *idleConns) trim(most int) {
	for p.all.Len() > most {
		_ = p.remove(p.all.Front().Value.(*idleConn)).Close()
	}
}

func (p *idleConns) remove(c *idleConn) net.Conn {
	c.expiry.Stop()
	p.all.Remove(c.place)
	c.place = nil
	conns := p.byHost[c.host]
	i := len(conns) - 1
	if conns[i] != c {
		i = slices.Index(conns, c)
	}
	if p.byHost[c.host] = slices.Delete(conns, i, i+1); len(conns) == 1 {
		delete(p.byHost, c.host)
	}
	return c.Conn
}
