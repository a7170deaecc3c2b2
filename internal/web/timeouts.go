package web

import "time"

const watchEvery = time.Second

// A waitClock adds up how long the server has been seen to wait for one thing. The time since that
// began would include the server's own delays, and blame the client for a paused or starved process.
type waitClock struct {
	since  int64
	waited time.Duration
}

// tick takes when the wait began, and whether it is now up to the client.
func (w *waitClock) tick(since int64, clientsTurn bool) time.Duration {
	if since != w.since {
		*w = waitClock{since: since}
	} else if clientsTurn {
		w.waited += watchEvery
	}
	return w.waited
}

// watch closes the connections that have run out of time, and keeps the date. It spares each request the setting of deadlines.
func (s *Server) watch() {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.work.Done():
			return
		case <-ticker.C:
			s.date.set(time.Now())
		}
		for _, c := range s.conns.list() {
			if c.requestIsOverdue() || c.answersAreOverdue() && !c.dropOverdueAnswers() {
				c.Abort()
			} else {
				c.closeIfUnused(idleTimeout)
			}
		}
	}
}

// requestIsOverdue also has a limit for a client that keeps the server busy with other frames.
func (c *Conn) requestIsOverdue() bool {
	begun := c.begun.Load()
	return begun != 0 && (c.reads.tick(begun, c.socket.AwaitsPeer()) >= readTimeout || time.Since(time.Unix(0, begun)) > idleTimeout)
}

func (c *Conn) answersAreOverdue() bool {
	return c.unsent.Load() > 0 && c.writes.tick(c.progress.Load(), true) >= writeTimeout
}

// dropOverdueAnswers reports whether a connection can go on without them, since it has answered other requests meanwhile.
func (c *Conn) dropOverdueAnswers() bool {
	streams, isHTTP2 := c.farewell.Load().(*http2Conn)
	if !isHTTP2 || c.used.Load() <= c.progress.Load() {
		return false
	}
	c.progress.Store(time.Now().UnixNano())
	return streams.cancelBlocked()
}

func (c *Conn) unused(now time.Time) time.Duration { return now.Sub(time.Unix(0, c.used.Load())) }

// closeIfUnused gives the server idleTimeout more to read what has arrived, which may be a request.
func (c *Conn) closeIfUnused(quiet time.Duration) {
	if unused := c.unused(time.Now()); c.requests.Load() > 0 || unused <= quiet || unused <= quiet+idleTimeout && c.awaitsServer() {
		return
	}
	if f, ok := c.farewell.Load().(farewell); ok && !c.toldOfClose.Swap(true) {
		f.closingUnused()
	}
	if c.requests.Load() == 0 { // one may have begun before the client was told
		c.socket.CloseWhenSent()
	}
}

// awaitsServer reports whether the server has yet to read or answer something, and the client has taken all so far.
func (c *Conn) awaitsServer() bool {
	return c.unsent.Load() == 0 && (c.requests.Load() > 0 && c.begun.Load() == 0 || !c.socket.AwaitsPeer())
}

// stalled returns how long the server has been waiting for the client, to take an answer or to complete a request.
func (c *Conn) stalled(now time.Time) time.Duration {
	since := c.begun.Load()
	if c.unsent.Load() > 0 {
		since = c.progress.Load()
	}
	if since == 0 || c.awaitsServer() {
		return 0
	}
	return now.Sub(time.Unix(0, since))
}
