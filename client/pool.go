package client

import (
	"net/http"
	"time"
)

// These bound the connections that carry a request for each batch. A stream takes one more for each node.
const (
	maxIdle        = 1536
	maxIdlePerHost = 32
	// maxPerHost also counts dials, which go on after their request has found another connection or ended.
	// Without it a slow host is sent hundreds of handshakes, and they slow it further.
	maxPerHost = 64
)

// newPool returns the transport of a client that was given none.
func newPool(relayed bool) *http.Transport {
	// HTTP/1.1 costs both ends less than HTTP/2, and a large answer holds up no other request.
	pool := &http.Transport{
		DisableCompression: true, Protocols: new(http.Protocols),
		MaxIdleConns: maxIdle, MaxIdleConnsPerHost: maxIdlePerHost, MaxConnsPerHost: maxPerHost, IdleConnTimeout: time.Minute,
	}
	pool.Protocols.SetHTTP1(true)
	if relayed { // where every lookup may be a request
		pool.Protocols.SetHTTP2(true)
		pool.MaxIdleConnsPerHost, pool.MaxConnsPerHost = maxPosting, maxPosting*relayTries
	}
	return pool
}
