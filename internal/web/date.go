package web

import (
	"net/http"
	"sync/atomic"
	"time"
)

// A date is the Date field of every response (RFC 9110, section 6.6.1). It is encoded once a second, so a response only copies it.
type date struct{ atomic.Pointer[encodedDate] }

type encodedDate struct{ http1, http2 string }

func (d *date) set(now time.Time) {
	text := now.UTC().Format(http.TimeFormat)
	// In HTTP/2 it is a literal whose name is entry 33 of the static table (RFC 7541, section 6.2.2).
	d.Store(&encodedDate{"Date: " + text + "\r\n", string([]byte{0x0f, 33 - 15, byte(len(text))}) + text})
}
