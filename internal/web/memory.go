package web

import (
	"cmp"
	"math"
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

// HasMemory reports whether there is memory for a large answer, if need be by closing connections that have stalled, or whose address holds over half of it.
func (c *Conn) HasMemory() bool { return c.TryHold(0) }

// TryHold is Hold for a large answer, unless memory is short even without the connections that have stalled. Large answers may
// fill three quarters of it. An address gets no more once it holds as much as is free, so slow readers leave room for the next.
// Enough of them would still fill it, so bytes that find no room take it from addresses that hold over twice what this one would.
func (c *Conn) TryHold(bytes int) bool {
	cs := &c.server.conns
	cs.evicting.Lock()
	defer cs.evicting.Unlock()
	free := cs.maxHeld*3/4 - cs.held.Load() - int64(bytes)
	if free < cs.maxHeld*3/8 && !c.makeRoom(free, int64(bytes)) {
		return false
	}
	c.Hold(bytes)
	return true
}

// makeRoom needs evicting.
func (c *Conn) makeRoom(free, wanted int64) bool {
	cs := &c.server.conns
	holders, _ := cs.holders()
	held := map[any]int64{}
	for _, h := range holders {
		held[h.owner()] += h.bytes
	}
	var reading []holder
	for _, h := range holders {
		if held[c.owner()] <= free {
			return true
		}
		if h.stalled < stallAfter && (!h.excess || h.owner() == c.owner()) {
			reading = append(reading, h)
			continue
		}
		cs.evict(h.Conn)
		free, held[h.owner()] = free+h.bytes, held[h.owner()]-h.bytes
	}
	var yielding []*Conn
	own := held[c.owner()]
	for _, h := range reading {
		if own > free && wanted > 0 && h.unsent.Load() > 0 && held[h.owner()] > 2*(own+wanted) {
			yielding = append(yielding, h.Conn)
			free, held[h.owner()] = free+h.bytes, held[h.owner()]-h.bytes
		}
	}
	if own > free {
		return false
	}
	for _, y := range yielding {
		cs.evict(y)
	}
	return true
}

// owner returns whose share of the memory a connection draws on. A proxy's connections are many readers'.
func (c *Conn) owner() any {
	if c.proxy {
		return c
	}
	return c.network
}

type holder struct {
	*Conn
	bytes   int64
	stalled time.Duration
	// share is what its owner holds with it, once the more harmful connections are closed. If that is over half of all memory, it is in excess.
	share  int64
	excess bool
}

// harm is bytes held times time stalled, so a client that takes its answer comes last however large that is.
func (h holder) harm() int64 {
	return h.bytes * max(h.stalled-stallAfter, time.Millisecond).Milliseconds()
}

// urgency puts what is in excess first, and then what has stalled. The rest go by their owners' shares.
func (h holder) urgency() int64 {
	switch {
	case h.excess:
		return math.MaxInt64
	case h.stalled >= stallAfter:
		return h.harm()
	}
	return 0
}

// holders returns the open connections that hold memory, in the order in which to close them, and what they hold together.
func (cs *connections) holders() (holders []holder, held int64) {
	now := time.Now()
	for _, c := range cs.list() {
		if bytes := c.held.Load(); bytes > 0 {
			holders, held = append(holders, holder{Conn: c, bytes: bytes, stalled: c.stalled(now)}), held+bytes
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(a.harm(), b.harm()) })
	shares := map[any]int64{}
	for i := range holders {
		h := &holders[i]
		h.share = shares[h.owner()] + h.bytes
		shares[h.owner()], h.excess = h.share, h.share > cs.maxHeld/2
	}
	slices.SortFunc(holders, func(a, b holder) int {
		return cmp.Or(cmp.Compare(b.urgency(), a.urgency()), cmp.Compare(b.share, a.share))
	})
	return holders, held
}
