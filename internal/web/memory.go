package web

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxHeld bounds the memory of all requests and answers. Past it, connections are closed until a quarter is free.
	MaxHeld = 256 << 20
	// stallAfter is how long a client may take nothing without being the first to be closed. At 10 Mbit/s it takes a piece every 13 ms.
	stallAfter = 200 * time.Millisecond
)

func (cs *connections) hold(bytes int64) {
	if cs.held.Add(bytes) <= cs.maxHeld || bytes <= 0 || !cs.evicting.TryLock() {
		return
	}
	defer cs.evicting.Unlock()
	holders, held := cs.holders() // closing more cannot free what closed connections hold
	for ; held > cs.maxHeld*3/4; holders = holders[1:] {
		held -= holders[0].bytes
		cs.evict(holders[0].Conn)
	}
}

// HasMemory reports whether there is memory for a large answer, if need be by closing connections that have stalled.
func (c *Conn) HasMemory() bool { return c.TryHold(0) }

// TryHold is Hold for a large answer, unless memory is short even without the connections that have stalled. Large answers may
// fill three quarters of it. An address gets no more once it holds as much as is free, so slow readers leave room for the next.
func (c *Conn) TryHold(bytes int) bool {
	cs := &c.server.conns
	cs.evicting.Lock()
	defer cs.evicting.Unlock()
	free := cs.maxHeld*3/4 - cs.held.Load() - int64(bytes)
	if free < cs.maxHeld*3/8 && !c.makeRoom(free) {
		return false
	}
	c.Hold(bytes)
	return true
}

// makeRoom needs evicting.
func (c *Conn) makeRoom(free int64) bool {
	cs := &c.server.conns
	holders, _ := cs.holders()
	// A proxy's connections are many readers'.
	shares := func(h holder) bool { return h.Conn == c || h.network == c.network && !c.proxy }
	var own int64
	for _, h := range holders {
		if shares(h) {
			own += h.bytes
		}
	}
	for _, h := range holders {
		if own <= free {
			break
		}
		if h.stalled < stallAfter {
			continue
		}
		cs.evict(h.Conn)
		if free += h.bytes; shares(h) {
			own -= h.bytes
		}
	}
	return own <= free
}

type holder struct {
	*Conn
	bytes   int64
	stalled time.Duration
}

// harm is bytes held times time stalled, so a client that takes its answer comes last however large that is.
func (h holder) harm() int64 {
	return h.bytes * max(h.stalled-stallAfter, time.Millisecond).Milliseconds()
}

// holders returns the open connections that hold memory, the most harmful first, and what they hold together.
func (cs *connections) holders() (holders []holder, held int64) {
	now := time.Now()
	for _, c := range cs.list() {
		if bytes := c.held.Load(); bytes > 0 {
			holders, held = append(holders, holder{c, bytes, c.stalled(now)}), held+bytes
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.harm(), a.harm()) })
	return holders, held
}
