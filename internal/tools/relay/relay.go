// Package relay is an Oblivious HTTP relay (RFC 9458) for one index. It sees who
// asks and cannot read what, and passes on nothing but sealed bytes either way.
// It logs no request.
package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/ohttp"
)

const (
	// pinLifetime is how long all readers get the same pin. Their copies expire with
	// the relay's, so an index that changes its key all the time still tags nobody.
	// A lookup that an old pin failed can wait for the next within its default timeout.
	pinLifetime = 3 * time.Second
	// requestTimeout bounds the index's response, and then the reader's taking it.
	requestTimeout = 15 * time.Second
)

// A Relay is an http.Handler that answers on every path.
type Relay struct {
	gateways  []*gateway
	transport http.RoundTripper
	pins      ohttp.PinCache
	admission admission
	spool     spool
	responses *prometheus.CounterVec
}

// New returns a relay to the index at the given find URLs.
func New(urls []string, transport http.RoundTripper, metrics prometheus.Registerer) (*Relay, error) {
	if len(urls) == 0 {
		return nil, errors.New("no find URL was given")
	}
	r := &Relay{transport: ohttp.NewPool(transport)}
	for _, raw := range urls {
		g, err := newGateway(raw)
		if err != nil {
			return nil, err
		}
		r.gateways = append(r.gateways, g)
	}
	r.pins.Fetch = r.fetchPin
	r.responses = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_relay_responses_total", Help: "Responses to sealed requests, by HTTP status.",
	}, []string{"status"})
	return r, nil
}

func (r *Relay) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", ohttp.PrefixBitsHeader+", Retry-After")
	switch request.Method {
	case http.MethodPost:
		r.responses.WithLabelValues(strconv.Itoa(r.forward(w, request))).Inc()
	case http.MethodGet, http.MethodHead:
		r.servePin(w, request)
	case http.MethodOptions:
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	default:
		w.Header().Set("Allow", "GET, HEAD, POST, OPTIONS")
		refuse(w, http.StatusMethodNotAllowed, "POST a sealed request, or GET the index's key")
	}
}

func refuse(w http.ResponseWriter, status int, why string) int {
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	http.Error(w, why, status)
	return status
}

// forward passes one sealed request on, and returns the status that it answered with.
func (r *Relay) forward(w http.ResponseWriter, request *http.Request) (status int) {
	if !ohttp.IsType(request.Header.Get("Content-Type"), ohttp.RequestType) {
		return refuse(w, http.StatusUnsupportedMediaType, "a relay takes only "+ohttp.RequestType)
	}
	sealed, err := io.ReadAll(io.LimitReader(request.Body, ohttp.MaxRequestSize+1))
	if err != nil {
		return refuse(w, http.StatusBadRequest, "the request ended early")
	}
	if len(sealed) > ohttp.MaxRequestSize {
		return refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("a sealed request has %d bytes at most", ohttp.MaxRequestSize))
	}
	reader := readerOf(request.RemoteAddr)
	if !r.admission.enter(reader) {
		return refuse(w, http.StatusTooManyRequests, "too many requests from this address are under way")
	}
	defer r.admission.leave(reader)

	body := spooled{spool: &r.spool, reader: reader}
	defer body.close()
	status = r.fetch(w, sealed, &body)
	if status == http.StatusOK {
		w.Header().Set("Content-Type", ohttp.ResponseType)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Length", strconv.Itoa(body.size))
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(requestTimeout)) // it fails only on a connection that is closed
		body.send(w)
	}
	return status
}

// fetch fills body with the sealed response, or else answers with an error in the
// relay's own words. No cookie, redirect or text of the index's reaches the reader.
func (r *Relay) fetch(w http.ResponseWriter, sealed []byte, body *spooled) (status int) {
	// The index must not see a reader hang up: that would let it learn who waits for a response that it holds back.
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := r.post(ctx, sealed)
	if err != nil {
		return refuse(w, http.StatusBadGateway, "the relay cannot reach the index")
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status == http.StatusOK && ohttp.IsType(response.Header.Get("Content-Type"), ohttp.ResponseType):
	case ohttp.IsKeyProblem(response):
		w.Header().Set("Content-Type", ohttp.ProblemType)
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, ohttp.KeyProblem)
		return http.StatusBadRequest
	case status == http.StatusTooManyRequests:
		r.admission.pushBack()
		return refuse(w, status, "the index is overloaded")
	case status == http.StatusServiceUnavailable:
		return refuse(w, status, "the index is unavailable")
	default:
		return refuse(w, http.StatusBadGateway, fmt.Sprintf("the index answered %d without a sealed response", status))
	}
	switch err := body.fill(response); {
	case errors.Is(err, errNoRoom):
		return refuse(w, http.StatusTooManyRequests, "too many large responses are waiting for their readers")
	case err != nil:
		return refuse(w, http.StatusBadGateway, "the index's response was cut short or too long")
	}
	return http.StatusOK
}

// post sends a request once. It turns to another gateway only if it got no connection to the last.
func (r *Relay) post(ctx context.Context, sealed []byte) (response *http.Response, err error) {
	for _, g := range r.gatewayOrder() {
		response, err = ohttp.Post(ctx, r.transport, g.url, sealed)
		if err == nil {
			break
		}
		g.failed()
		if _, notSent := errors.AsType[ohttp.NotSentError](err); !notSent || ctx.Err() != nil {
			break
		}
	}
	return response, err
}

func (r *Relay) fetchPin(ctx context.Context) (pin ohttp.Pin, lifetime time.Duration, err error) {
	order := r.gatewayOrder()
	for i, g := range order {
		patience := probeTimeout // since all readers without a pin wait for this
		if i == len(order)-1 {
			patience = requestTimeout
		}
		try, cancel := context.WithTimeout(ctx, patience)
		pin, _, err = ohttp.FetchPin(try, r.transport, g.url)
		cancel()
		if err == nil {
			break
		}
	}
	return pin, pinLifetime, err
}

// Ready returns nil if the index has lately given its key.
func (r *Relay) Ready(ctx context.Context) error {
	_, _, err := r.pins.Get(ctx)
	return err
}

func (r *Relay) servePin(w http.ResponseWriter, request *http.Request) {
	pin, expires, err := r.pins.Get(request.Context())
	if err != nil {
		refuse(w, http.StatusBadGateway, "the relay cannot get the index's key")
		return
	}
	w.Header().Set("Content-Type", ohttp.KeysType)
	w.Header().Set("Cache-Control", "max-age="+strconv.Itoa(int(max(time.Until(expires), 0).Seconds())))
	w.Header().Set(ohttp.PrefixBitsHeader, strconv.Itoa(int(pin.PrefixBits)))
	w.Write(pin.Key.Keys())
}
