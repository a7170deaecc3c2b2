package front

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/poll"
)

// parkEvery is the least time between two parkings of a connection. Moving there and back
// costs as much as a lookup, and a gateway that is not busy has lone lookups among its batches.
const parkEvery = time.Second

// eventLoops are a server's loops, one for each processor. They start when a connection first needs one.
type eventLoops struct {
	start   sync.Once
	all     []*eventLoop
	next    atomic.Uint32
	running sync.WaitGroup
}

// loop returns the loops in turn, or nil if the system has none.
func (h *HTTPServer) loop() *eventLoop {
	ls := &h.loops
	ls.start.Do(func() {
		for range runtime.GOMAXPROCS(0) {
			poller, err := poll.New[*connection]()
			if err != nil {
				h.server.log.Debug("no event loop, so more connections keep a goroutine", "error", err)
				return
			}
			l := &eventLoop{server: h, poller: poller}
			ls.all = append(ls.all, l)
			ls.running.Go(l.run)
		}
	})
	if len(ls.all) == 0 {
		return nil
	}
	return ls.all[ls.next.Add(1)%uint32(len(ls.all))]
}

// stop may be called once no connection is left.
func (ls *eventLoops) stop() {
	for _, l := range ls.all {
		l.stopped.Store(true)
		l.poller.Wake()
	}
	ls.running.Wait()
}

// parks reports whether a loop may serve c. It must not wait for the disk, and it
// ranks a request before reading it, when a proxy has yet to say whose it is.
func (h *HTTPServer) parks(c *connection, now time.Time) bool {
	return !c.unparkable && !h.stopping.Load() && now.UnixNano() > h.server.coldUntil.Load() && !h.server.trusts(c.address)
}

// park moves a connection from fasthttp to a loop, unless its next request has begun. rest reads what fasthttp had buffered.
func (h *HTTPServer) park(c *connection, rest net.Conn) (parked bool) {
	buffer := readBuffers.Get().(*[maxHeader]byte)
	defer readBuffers.Put(buffer)
	_ = c.SetReadDeadline(time.Unix(1, 0)) // so that only buffered bytes are read
	n, _ := rest.Read(buffer[:])           // whoever reads next meets a lasting error again
	c.unread = append(bytes.Clone(buffer[:n]), c.unread...)
	if n > 0 {
		return false
	}
	if c.socket.Park() != nil {
		c.unparkable = true
		return false
	}
	c.loop = h.loop()
	if c.loop == nil {
		c.socket.Unpark()
		c.unparkable = true
		return false
	}
	c.parkedAt = time.Now()
	h.serving.Add(1)
	h.server.connections.parked.Add(1)
	c.state = arriving
	c.wake()
	return true
}

var readBuffers = sync.Pool{New: func() any { return new([maxHeader]byte) }}

// unpark gives a connection that has left its loop a goroutine again. Unless it has expired, that
// sends what the loop could not, then the answer of x if there is one, and then serves it as before.
func (h *HTTPServer) unpark(c *connection, x *exchange, expired bool) {
	c.socket.Unpark()
	h.server.connections.parked.Add(-1)
	go func() {
		defer h.serving.Done()
		if expired || h.finish(c, x) != nil || c.awaitRequest() != nil {
			c.Close()
			h.server.connections.remove(c)
			return
		}
		h.serveHTTP1(c)
	}()
}

// awaitRequest waits as long as an idle connection may. fasthttp takes c for new, and would give it only readTimeout.
func (c *connection) awaitRequest() error {
	if len(c.unread) > 0 {
		return nil
	}
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout)) // the read fails too
	first := make([]byte, 1)
	_, err := io.ReadFull(c, first)
	c.unread = first
	return err
}

func (h *HTTPServer) finish(c *connection, x *exchange) error {
	if x == nil && c.socket.Unsent() == 0 {
		return nil
	}
	c.requests.Add(1)
	defer c.endRequest()
	var out response
	if x != nil {
		out = x.respond()
		defer out.close()
	}
	_ = c.SetWriteDeadline(time.Now().Add(writeTimeout)) // the write fails too
	if err := h.server.connections.await(c, c.socket.Unsent()+cap(out.body), c.socket.Flush); err != nil || x == nil {
		return err
	}
	w := bufio.NewWriter(c)
	_, _ = w.Write(new(loneCodec).head(&out)) // its error stays for Flush
	_, err := h.server.send(&out, c, w, w.Flush)
	return err
}
