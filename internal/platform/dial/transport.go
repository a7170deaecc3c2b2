package dial

import (
	"net/http"
	"time"
)

// pingAfter is how long an HTTP/2 connection may be silent before it is tested, and how long the answer may then take.
const pingAfter = 10 * time.Second

// NewTransport returns a copy of net/http's default transport that gives up a dead HTTP/2 connection.
// All requests to a host share that one, and their timeouts do not end it.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone() //nolint:forbidigo // Everything else starts from this copy.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	return transport
}
