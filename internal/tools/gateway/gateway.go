// Package gateway turns plaintext Delegated Routing and IPNI requests into
// private lookups. It sees the CIDs, so it belongs on the reader's own machine.
// It keeps no answer, and logs no request.
package gateway

import (
	"cmp"
	"errors"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"

	allowedMethods = "GET, HEAD, OPTIONS"
)

// A Finder is client.Client.FindAsync.
type Finder func(multihash.Multihash, func([]client.Record, error))

// A Gateway answers each request with one lookup.
type Gateway struct {
	// Providers serves Delegated Routing, which names each provider once, so a
	// provider's newest contexts are enough.
	Providers Finder
	// Contexts serves the IPNI paths, and must return every context. Asking it
	// only after a short answer would tell the index which hash was wanted.
	Contexts Finder
	// Probe is client.Client.ProbeAsync, and serves /ready.
	Probe func(done func(error))
	// Stopped, unless it is nil, is told of the first client.ErrMixedIndexes, after which every lookup fails.
	Stopped func(error)
	// Gather, unless it is nil, is client.Client.Gather.
	Gather func() (flush func())
	// LendsKey, unless it is nil, reports whether answers come by a reader's key, which may show only after a lookup.
	// The gateway then refuses other sites' web pages, and public host names other than OwnHost.
	LendsKey func() bool
	OwnHost  string
	// Local says that lookups stay on this machine, so that no request is held back to share a message with others.
	Local bool
	// Fallback, unless it is nil, is asked for what nobody in the index has, and for peers and IPNS.
	Fallback *Fallback
	// PublicAddrs drops the addresses that are not public from the answers of the index and the Fallback.
	PublicAddrs bool
	// Allowlist, unless it is nil, limits every answer. It rules out a Fallback, whose answers could name any provider.
	Allowlist Allowlist
	// Metrics, unless it is nil, gets the gateway's own, and is served to Audience.
	Metrics  *prometheus.Registry
	Audience process.Audience
	// MoreMetrics are served with those.
	MoreMetrics prometheus.Gatherers
}

type request struct{ method, path, rawQuery, accept string }

type response struct {
	status      int
	contentType string
	body        []byte
}

func text(status int, message string) response {
	return response{status, web.TextType, []byte(message + "\n")}
}

// The directories of Delegated Routing's endpoints.
const (
	providersDir = "/routing/v1/providers/"
	peersDir     = "/routing/v1/peers/"
	ipnsDir      = "/routing/v1/ipns/"
	// closestDir is never served, since its key may be the CID of content that the index has.
	closestDir = "/routing/v1/dht/closest/peers/"
)

// A query is a request that needs a lookup, or the fallback.
type query struct {
	// The path is dir and name.
	dir, name string
	// hash is nil for a peer or an IPNS name, and put is set if that is to be published.
	hash multihash.Multihash
	put  bool
	// routing is set for Delegated Routing's providers.
	routing          bool
	protocols, addrs string
	contentType      string
}

// parse returns a query, or else the response, whose status is then not 0.
func (g Gateway) parse(r request) (q query, _ response) {
	slash := strings.LastIndexByte(r.path, '/') + 1
	q.dir, q.name = r.path[:slash], r.path[slash:]
	q.routing, q.put = q.dir == providersDir, q.dir == ipnsDir && r.method == http.MethodPut
	ofPeer := q.dir == peersDir || q.dir == ipnsDir
	reads := r.method == http.MethodGet || r.method == http.MethodHead
	const (
		served    = "This gateway serves /routing/v1/providers/{cid}, /cid/{cid} and /multihash/{hash}. With --fallback it passes on requests for peers and IPNS."
		onlyFinds = "This gateway only finds providers. To advertise content, use hushdex publish."
	)
	// Delegated Routing asks for 501 for what it defines and a server lacks, and for 400 for any other path.
	// Clients read 404 as "nobody has it".
	switch {
	case r.method == http.MethodOptions:
		return q, response{status: http.StatusNoContent}
	case !reads && (q.routing || r.path == "/routing/v1/providers"):
		return q, text(http.StatusNotImplemented, onlyFinds)
	case r.method == http.MethodPost && strings.TrimSuffix(r.path, "/") == "/multihash": // which IPNI's own servers have dropped
		return q, text(http.StatusNotImplemented, "Ask for each hash by itself, with GET /multihash/{hash}.")
	case q.dir == closestDir || ofPeer && g.Fallback == nil:
		return q, text(http.StatusNotImplemented, served)
	case !q.routing && !ofPeer && q.dir != "/cid/" && q.dir != "/multihash/" && !slices.Contains([]string{"/health", "/ready", "/metrics"}, r.path):
		return q, text(http.StatusBadRequest, served)
	case !reads && !q.put:
		return q, text(http.StatusMethodNotAllowed, onlyFinds)
	case q.dir == "/": // the other two never come here
		return q, text(http.StatusOK, "ok")
	}
	var ok bool
	if q.contentType, ok = negotiate(r.accept); q.dir == ipnsDir {
		q.contentType = ipnsType
	} else if !ok {
		return q, text(http.StatusBadRequest, "Accept must allow "+jsonType+" or "+ndjsonType+".")
	}
	q.protocols, q.addrs = filter(r.rawQuery, "filter-protocols="), filter(r.rawQuery, "filter-addrs=")
	if ofPeer {
		if _, err := outside.Peer(q.name); err != nil {
			return q, text(http.StatusBadRequest, "The path does not end in a peer ID or an IPNS name.")
		}
		return q, response{}
	}
	var err error
	if q.hash, err = parseHash(q.dir, q.name); err != nil {
		status := http.StatusBadRequest
		if q.routing {
			status = http.StatusUnprocessableEntity
		}
		return q, text(status, "The path does not end in a CID or a multihash.")
	}
	return q, response{}
}

// nobody returns the response that says that nothing was found.
func (q query) nobody() response {
	if !q.routing {
		return text(http.StatusNotFound, "Nobody has this content.")
	}
	var e encoder
	e.peers(q.contentType, nil)
	return response{http.StatusOK, q.contentType, e.out}
}

// filter returns the first value of a parameter in lower case. One that is badly escaped matches nothing.
func filter(rawQuery, prefix string) string {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if raw, ok := strings.CutPrefix(parameter, prefix); ok {
			value, _ := url.QueryUnescape(raw)
			return strings.ToLower(cmp.Or(value, raw))
		}
	}
	return ""
}

func failure(err error) response {
	status := http.StatusBadGateway
	switch {
	case errors.Is(err, client.ErrOverloaded):
		status = http.StatusTooManyRequests
	case errors.Is(err, client.ErrUnavailable):
		status = http.StatusServiceUnavailable
	case errors.Is(err, client.ErrDenied):
		status = http.StatusGone
	}
	return text(status, err.Error())
}

func parseHash(dir, name string) (multihash.Multihash, error) {
	// Unlike a list's reader, this path can take a multihash of any length for what it is.
	if dir == "/multihash/" {
		if hash, err := outside.Hash(name, multihash.FromB58String); err == nil && seal.CheckMultihash(hash) == nil {
			return hash, nil
		}
		if hash, err := multihash.FromHexString(name); err == nil && seal.CheckMultihash(hash) == nil {
			return hash, nil
		}
	}
	return hashlist.Parse(name)
}

// negotiate picks the type with the highest weight. At equal weights NDJSON
// wins if it is named, as it does with other Delegated Routing servers.
func negotiate(accept string) (contentType string, ok bool) {
	switch accept { // what the usual clients send
	case "", "*/*", jsonType:
		return jsonType, true
	case ndjsonType, ndjsonType + "," + jsonType:
		return ndjsonType, true
	}
	best := 0.0
	for item := range strings.SplitSeq(accept, ",") {
		name, params, _ := mime.ParseMediaType(item)
		weight, _ := strconv.ParseFloat(cmp.Or(params["q"], "1"), 64)
		switch {
		case name == ndjsonType && weight >= best:
			contentType, best = ndjsonType, weight
		case (name == jsonType || name == "application/*" || name == "*/*") && weight > best:
			contentType, best = jsonType, weight
		}
	}
	return contentType, best > 0
}
