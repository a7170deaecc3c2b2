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
