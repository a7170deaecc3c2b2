package web

import "net/http"

// HasSpareMemory reports whether requests and answers take less than a share of the server's memory, and those of a Standard
// handler's address no more than is left of that. Unlike Conn.HasMemory it closes no connection, so it suits downloads, which can wait.
func HasSpareMemory(r *http.Request, share float64) bool {
	from, known := r.Context().Value(originKey{}).(origin)
	if !known {
		return true
	}
	cs := &from.conn.server.conns
	limit := int64(share * float64(cs.maxHeld))
	left := limit - cs.held.Load()
	if left < 0 || left >= limit/2 {
		return left >= 0
	}
	for _, c := range cs.list() {
		if held := c.held.Load(); held > 0 && c.owner() == from.conn.owner() {
			left -= held
		}
	}
	return left >= 0
}

// ReserveSpareMemory is HasSpareMemory for a long series of answers of about some bytes each. It counts those until release,
// so that requests which come together cannot all take the same room. Half of the share is kept for addresses that have
// next to no answer under way, since slow readers would in the end take every place that fast ones give up.
func ReserveSpareMemory(r *http.Request, share float64, bytes int) (release func(), ok bool) {
	from, known := r.Context().Value(originKey{}).(origin)
	if !known {
		return func() {}, true
	}
	cs := &from.conn.server.conns
	cs.evicting.Lock()
	defer cs.evicting.Unlock()
	limit := int64(share * float64(cs.maxHeld))
	left := limit - cs.held.Load()
	if 0 <= left && left < limit/2 {
		const weight = 16 // With most of that half free, an address may have one answer beside the end of its last.
		for _, c := range cs.list() {
			// A connection that holds less has only a request that waits.
			if held := c.held.Load(); held > int64(bytes/weight) && c.owner() == from.conn.owner() {
				left -= weight * held
			}
		}
	}
	if left < 0 {
		return nil, false
	}
	from.conn.Hold(bytes)
	return func() { from.conn.Hold(-bytes) }, true
}
