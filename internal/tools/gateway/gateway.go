// Package gateway turns plaintext Delegated Routing and IPNI requests into
// private lookups. It sees the CIDs, so it belongs on the reader's own machine.
// It keeps no answer, and logs no request.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

const (
	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"
	textType   = "text/plain; charset=utf-8"

	allowedMethods = "GET, HEAD, OPTIONS"
)

// A Finder is client.Client.Find.
type Finder func(context.Context, multihash.Multihash) ([]client.Record, error)

// A Gateway answers each request with one lookup.
type Gateway struct {
	// Providers serves Delegated Routing, which names each provider once, so a
	// provider's newest contexts are enough.
	Providers Finder
	// Contexts serves the IPNI paths, and must return every context. Asking it
	// only after a short answer would tell the index which hash was wanted.
	Contexts Finder
}

type request struct {
	method, path, accept string
	protocols, addrs     string // the filters of Delegated Routing
}

type response struct {
	status      int
	contentType string
	body        []byte
}

// headers go with every response. A stored answer could outlive a removal, or
// show one advertisement's effect without an earlier one's, so none may be stored.
var headers = [][2]string{
	{"Cache-Control", "no-store"},
	{"Access-Control-Allow-Origin", "*"},
	{"Access-Control-Allow-Methods", allowedMethods},
	{"X-Content-Type-Options", "nosniff"},
}

// extraHeaders go with a response of the given status.
var extraHeaders = map[int][][2]string{
	http.StatusNoContent:          {{"Access-Control-Allow-Headers", "*"}},
	http.StatusMethodNotAllowed:   {{"Allow", allowedMethods}},
	http.StatusTooManyRequests:    retryHeaders,
	http.StatusServiceUnavailable: retryHeaders,
}

var retryHeaders = [][2]string{{"Retry-After", "1"}, {"Access-Control-Expose-Headers", "Retry-After"}}

func text(status int, message string) response {
	return response{status, textType, []byte(message + "\n")}
}

// unservedRouting has the directories of Delegated Routing's other endpoints.
var unservedRouting = []string{"/routing/v1/peers/", "/routing/v1/ipns/", "/routing/v1/dht/closest/peers/"}

// answer builds a successful response's body in buf.
func (g Gateway) answer(ctx context.Context, r request, buf []byte) response {
	slash := strings.LastIndexByte(r.path, '/') + 1
	dir, name := r.path[:slash], r.path[slash:]
	routing := dir == "/routing/v1/providers/"
	reads := r.method == http.MethodGet || r.method == http.MethodHead
	const (
		served    = "This gateway serves /routing/v1/providers/{cid}, /cid/{cid} and /multihash/{hash}."
		onlyFinds = "This gateway only finds providers. To advertise content, use hushdex publish."
	)
	// Delegated Routing asks for 501 for what it defines and a server lacks, and for 400 for any other path.
	// Clients read 404 as "nobody has it".
	switch {
	case r.method == http.MethodOptions:
		return response{status: http.StatusNoContent}
	case !reads && (routing || r.path == "/routing/v1/providers"):
		return text(http.StatusNotImplemented, onlyFinds)
	case slices.Contains(unservedRouting, dir):
		return text(http.StatusNotImplemented, served)
	case !routing && dir != "/cid/" && dir != "/multihash/" && r.path != "/health":
		return text(http.StatusBadRequest, served)
	case !reads:
		return text(http.StatusMethodNotAllowed, onlyFinds)
	case r.path == "/health":
		return text(http.StatusOK, "ok")
	}
	contentType, ok := negotiate(r.accept)
	if !ok {
		return text(http.StatusBadRequest, "Accept must allow "+jsonType+" or "+ndjsonType+".")
	}
	find, badInput := g.Contexts, http.StatusBadRequest
	if routing {
		find, badInput = g.Providers, http.StatusUnprocessableEntity
	}
	hash, err := parseHash(dir, name)
	if err != nil {
		return text(badInput, "The path does not end in a CID or a multihash.")
	}

	records, err := find(ctx, hash)
	switch {
	case errors.Is(err, client.ErrOverloaded):
		return text(http.StatusTooManyRequests, err.Error())
	case errors.Is(err, client.ErrUnavailable):
		return text(http.StatusServiceUnavailable, err.Error())
	case errors.Is(err, client.ErrDenied):
		return text(http.StatusGone, err.Error())
	case err != nil:
		return text(http.StatusBadGateway, err.Error())
	case routing:
		peers := peersOf(records, r.protocols, r.addrs)
		return response{http.StatusOK, contentType, appendPeers(buf, contentType, peers)}
	case len(records) == 0:
		return text(http.StatusNotFound, "Nobody has this content.")
	}
	return response{http.StatusOK, contentType, appendResults(buf, contentType, hash, orderRecords(records))}
}

func parseHash(dir, name string) (multihash.Multihash, error) {
	// Unlike a list's reader, this path can take a multihash of any length for what it is.
	if dir == "/multihash/" {
		if hash, err := multihash.FromB58String(name); err == nil {
			return hash, nil
		}
		if hash, err := multihash.FromHexString(name); err == nil {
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
