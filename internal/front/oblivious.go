package front

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// sealingCost is the cost of opening a request and sealing its response, which is mostly one X25519.
const sealingCost = 60 * time.Microsecond

var replayed = failure(http.StatusConflict, "This request has been opened before. Seal every try anew.")

// keyring returns nil unless the process is ready. Otherwise it may have missed a change
// of keys, and its refusals would be sealed, where no relay or balancer can act on them.
func (s *Server) keyring() *ohttp.Keyring {
	if s.replica.Ready() != nil { // first, or the map could be the one from before it became ready
		return nil
	}
	if p := s.place(); p != nil {
		return p.keyring()
	}
	return nil
}

// key answers a GET of ohttp.GatewayPath.
func (s *Server) key() response {
	keys := s.keyring()
	if keys == nil || s.keys() == 0 { // a pin made now would have far too short a prefix
		return refusals[lookup.Unavailable]
	}
	bits := strconv.Itoa(max(lookup.PrefixBits(float64(s.keys()), ohttp.PinCandidates), int(s.place().OHTTP.PlannedBits)))
	fields := append([]string{ohttp.PrefixBitsHeader, bits, "Access-Control-Expose-Headers", ohttp.PrefixBitsHeader}, s.identity().fields()...)
	return response{newHead(http.StatusOK, ohttp.KeysType, fields...), keys.Offered.Keys()}
}

// A sealedLookup is a request of Oblivious HTTP. It waits for its turn before it is opened, since that is most of its cost.
type sealedLookup struct {
	output
	job      admission.Job
	request  []byte
	response web.Response
	exchange ohttp.Exchange
}

func (s *Server) sealed(r *web.Request) {
	if len(r.Body) > ohttp.MaxRequestSize {
		reject(r, failure(http.StatusRequestEntityTooLarge, fmt.Sprintf("A sealed request may take %d bytes.", ohttp.MaxRequestSize)))
		return
	}
	l := &sealedLookup{request: bytes.Clone(r.Body), response: r.Response}
	l.output = output{server: s, conn: r.Conn, protocol: lookup.Protocol1, carrier: l, open: 1}
	l.job = admission.Job{Ticket: admission.Ticket{Reader: r.Reader, Arrived: r.Arrived, Deadline: r.Arrived.Add(answerTimeout)}, Task: l, Cost: sealingCost}
	r.Conn.Hold(len(l.request))
	r.Conn.Submit(&l.job)
}

// Refuse implements admission.Task.
func (l *sealedLookup) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	l.conn.Hold(-len(l.request))
	l.server.metrics.results[lookup.Overloaded].Inc()
	l.server.metrics.refusals[cpuShort].Inc()
	refusals[lookup.Overloaded].send(l.response)
}

// Run implements admission.Task.
func (l *sealedLookup) Run(p *admission.Pass) time.Duration {
	l.conn.Hold(-len(l.request))
	s, keys := l.server, l.server.keyring()
	if keys == nil {
		s.metrics.results[lookup.Unavailable].Inc()
		s.metrics.refusals[notServing].Inc()
		refusals[lookup.Unavailable].send(l.response)
		return 0
	}
	var exchange ohttp.Exchange
	var request lookup.Request
	var code int
	var text string
	err := contain.Call(func() (err error) {
		var message []byte
		if message, exchange, err = keys.Open(l.request); err == nil {
			code, text = parseSealed(message, &request)
		}
		return err
	})
	if errors.Is(err, contain.ErrBug) {
		refusals[lookup.Unavailable].send(l.response)
		return 0
	} else if err != nil {
		s.metrics.unopened.Inc()
		s.identity().wrongKey.send(l.response)
		return 0
	}
	if s.replays.Seen(exchange) {
		s.metrics.replayed.Inc()
		replayed.send(l.response)
		return 0
	}
	s.metrics.opened.Inc()
	l.exchange = exchange
	if code != 0 {
		l.seal(ohttp.Response{Status: code, ContentType: web.TextType, Body: []byte(text + "\n")})
		return 0
	}
	x := s.newExchange(l.conn, l.job.Reader, l.job.Arrived, 1)
	x.setQueries(&request)
	x.out, x.sealed = &l.output, true
	return x.prepare().Task.Run(p)
}

// parseSealed returns an HTTP error unless a message is one lookup.
// All who use a relay draw on its one share, so none may have a batch, or a prefix that makes it large.
func parseSealed(message []byte, r *lookup.Request) (code int, text string) {
	inner, err := ohttp.ParseRequest(message)
	switch {
	case err != nil:
		return http.StatusBadRequest, "The sealed request is not Binary HTTP."
	case inner.Path != lookup.LookupPath:
		return http.StatusNotFound, "Only " + lookup.LookupPath + " takes sealed requests."
	case inner.Method != http.MethodPost:
		return http.StatusMethodNotAllowed, "Use POST."
	}
	if err := r.Parse(inner.Body); err != nil {
		return http.StatusBadRequest, badLookup(err)
	}
	if len(r.Queries) != 1 || r.Protocol != lookup.Protocol1 {
		return http.StatusBadRequest, "A sealed request holds one lookup, in protocol 1."
	}
	return 0, ""
}

func (l *sealedLookup) carry(frame []byte, _, _ bool, refusal lookup.Status) {
	plain := ohttp.Response{Status: codes[refusal], ContentType: lookup.ContentType, Body: frame}
	if retries(plain.Status) {
		plain.RetryAfter = "1"
	}
	l.seal(plain)
}

func (l *sealedLookup) seal(plain ohttp.Response) {
	sendBuilt(l.response, func(dst []byte) response {
		return response{l.server.identity().sealedHead, l.exchange.AppendResponse(dst, plain)}
	})
}
