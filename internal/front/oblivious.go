package front

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// sealingCost is the cost of opening a request and sealing its response, which is mostly one X25519.
const sealingCost admission.Cost = 45

// A RelayShare makes a network count as one reader, with the share of many.
type RelayShare struct {
	Network netip.Prefix
	Readers int
}

// shareOf returns who a reader counts as.
func (s *Server) shareOf(reader admission.Reader) admission.Reader {
	for _, relay := range s.relayShares {
		if relay.Network.Contains(reader.Address) {
			return admission.Reader{Address: relay.Network.Masked().Addr(), Weight: relay.Readers}
		}
	}
	return reader
}

// A mapKeyring is the Oblivious HTTP keys of one shard map.
type mapKeyring struct {
	*ohttp.Keyring
	of *index.Map
}

// keyring returns nil until there is a shard map.
func (s *Server) keyring() *ohttp.Keyring {
	p := s.place()
	if p == nil {
		return nil
	}
	if last := s.lastKeyring.Load(); last != nil && last.of == p.Map {
		return last.Keyring
	}
	keys, err := ohttp.NewKeyring(s.ohttpSecret, p.OHTTP)
	if err != nil {
		s.warnings.Do(func() { s.log.Warn("could not derive the Oblivious HTTP keys", "error", err) })
		return nil
	}
	s.lastKeyring.Store(&mapKeyring{keys, p.Map})
	return keys
}

// oblivious serves ohttp.GatewayPath.
func (s *Server) oblivious(r *request) response {
	keys := s.keyring()
	switch {
	case keys == nil:
		return refusal(lookup.Unavailable)
	case r.method == http.MethodPost:
		return s.sealed(r, keys)
	case r.method != http.MethodGet && r.method != http.MethodHead:
		return failure(http.StatusMethodNotAllowed, "POST a sealed request, or GET the key.")
	case s.keys() == 0: // a pin made now would have far too short a prefix
		return refusal(lookup.Unavailable)
	}
	bits := lookup.PrefixBits(float64(s.keys()), ohttp.PinCandidates)
	return response{contentType: ohttp.KeysType, body: keys.Offered.Keys(), prefixBits: strconv.Itoa(bits)}
}

// sealed answers a sealed request. Overload is refused before opening it, since that is most of its cost.
func (s *Server) sealed(r *request, keys *ohttp.Keyring) response {
	if len(r.body) > ohttp.MaxRequestSize {
		return failure(http.StatusRequestEntityTooLarge, fmt.Sprintf("A sealed request may take %d bytes.", ohttp.MaxRequestSize))
	}
	now := time.Now()
	if !s.local.Gate.Admit(1, now.Sub(r.arrived), r.limit, now) {
		s.metrics.results[lookup.Overloaded].Inc()
		return refusal(lookup.Overloaded)
	}
	s.shares.Charge(r.Reader, sealingCost, now)
	message, exchange, err := keys.Open(r.body)
	if err != nil {
		s.metrics.unopened.Inc()
		return response{code: http.StatusBadRequest, contentType: ohttp.ProblemType, body: []byte(ohttp.KeyProblem)}
	}
	if s.replays.Seen(exchange) {
		s.metrics.replayed.Inc()
		return failure(http.StatusConflict, "This request has been opened before. Seal every try anew.")
	}
	s.metrics.opened.Inc()

	inner := s.unsealed(r.asker, message)
	defer inner.close()
	for inner.rest != nil && !inner.rest.done() {
		inner.body = inner.rest.next(inner.body)
	}
	plain := ohttp.Response{Status: cmp.Or(inner.code, http.StatusOK), ContentType: inner.contentType, Body: inner.body}
	if inner.code == http.StatusTooManyRequests || inner.code == http.StatusServiceUnavailable {
		plain.RetryAfter = "1"
	}
	out := response{contentType: ohttp.ResponseType, buffer: buffers.get(len(inner.body) > smallBuffer)}
	out.body = exchange.AppendResponse(*out.buffer, plain)
	return out
}

// unsealed answers the request inside a sealed one, which must be one lookup. All who use a
// relay draw on its one share, so none may have a batch or a wide prefix.
func (s *Server) unsealed(from asker, message []byte) response {
	inner, err := ohttp.ParseRequest(message)
	switch {
	case err != nil:
		return failure(http.StatusBadRequest, "The sealed request is not Binary HTTP.")
	case inner.Path != lookup.LookupPath:
		return failure(http.StatusNotFound, "Only "+lookup.LookupPath+" takes sealed requests.")
	case inner.Method != http.MethodPost:
		return failure(http.StatusMethodNotAllowed, "Use POST.")
	}
	from.sealed = true
	return s.native(&request{asker: from, body: inner.Body})
}
