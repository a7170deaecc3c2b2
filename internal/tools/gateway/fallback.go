package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/platform/proxy"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	ipnsType = "application/vnd.ipfs.ipns-record"
	// maxIPNSRecord is the limit of the IPNS specification.
	maxIPNSRecord = 10 << 10

	// maxFallbacks bounds the requests that are at the fallback at once. One address may have half.
	maxFallbacks = 1024
	// fallbackTimeout allows for a router that walks the DHT.
	fallbackTimeout = time.Minute
	// maxFallbackAnswer bounds an answer that is passed on.
	maxFallbackAnswer = 4 << 20
	// fallbackPart is how much of it is read at a time, and fallbackMemory about what a request takes with that.
	fallbackPart   = 8 << 10
	fallbackMemory = 64 << 10
)

// A Fallback is another router, which gets requests in the clear.
type Fallback struct {
	// Veto, unless it is nil, is called before each request. An error goes to the reader, and nothing to the router.
	Veto func() error

	base   string
	client http.Client
	gate   *web.Gate
}

// NewFallback takes the router's URL, with or without /routing/v1.
func NewFallback(raw string) (*Fallback, error) {
	u, err := url.Parse(raw)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(raw, "?#") {
		return nil, errors.New("the URL must look like https://host[:port][/path]")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if transport.Proxy, err = proxy.FromEnvironment(); err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = transport.MaxIdleConns, 16<<10
	return &Fallback{
		base: strings.TrimSuffix(strings.TrimRight(raw, "/"), "/routing/v1"),
		// A redirect would send the CID to a host that the user did not choose.
		client: http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		gate:   web.NewGate(maxFallbacks),
	}, nil
}

// askFallback answers a request with the fallback's answer. It does not block.
func (x *exchange) askFallback() {
	f := x.server.Fallback
	if f.Veto != nil {
		if err := f.Veto(); err != nil {
			failure(err).send(x.to)
			return
		}
	}
	if !f.gate.Enter(x.from) {
		x.refuseFallback("Too many requests are waiting for the fallback.")
		return
	}
	memory := fallbackMemory
	if x.needsLength {
		memory += 2 * maxFallbackAnswer
	}
	if !x.conn.TryHold(memory) {
		f.gate.Leave(x.from)
		x.refuseFallback("The gateway has no memory for another answer of the fallback.")
		return
	}
	x.conn.Go(func(ctx context.Context) {
		defer f.gate.Leave(x.from)
		defer x.conn.Hold(-memory)
		ctx, cancel := context.WithTimeout(ctx, fallbackTimeout)
		defer cancel()
		defer x.conn.AfterHangUp(cancel)()
		x.server.metrics.fallbacks.WithLabelValues(x.passOn(ctx)).Inc()
	})
}

func (x *exchange) refuseFallback(why string) {
	x.server.metrics.fallbacks.WithLabelValues(overloaded).Inc()
	text(http.StatusTooManyRequests, why).send(x.to)
}

// passOn makes the request, answers, and returns the outcome. Errors are in the gateway's own words, and none becomes an empty answer.
func (x *exchange) passOn(ctx context.Context) (outcome string) {
	answer, err := x.server.Fallback.do(ctx, x.query, x.record)
	if err != nil {
		text(http.StatusBadGateway, "The fallback cannot be reached.").send(x.to)
		return failed
	}
	defer answer.Body.Close()
	contentType, _, _ := mime.ParseMediaType(answer.Header.Get("Content-Type"))
	switch status := answer.StatusCode; {
	case status == http.StatusNotFound:
		x.nobody().send(x.to)
		return answered
	case status/100 == 2 && x.put:
		response{status: http.StatusOK}.send(x.to)
		return answered
	case status == http.StatusOK && x.dir == ipnsDir && contentType != ipnsType:
		// Delegated Routing says so that there is no record.
		text(status, "The fallback has no record of this name.").send(x.to)
		return answered
	case status == http.StatusOK && slices.Contains([]string{jsonType, ndjsonType, ipnsType}, contentType):
		return x.copyAnswer(headOf(status, contentType), http.MaxBytesReader(nil, answer.Body, maxFallbackAnswer))
	case status == http.StatusTooManyRequests:
		text(status, "The fallback is overloaded.").send(x.to)
		return overloaded
	case status == http.StatusBadRequest && x.put:
		text(status, "The fallback has refused the record.").send(x.to)
	case status == http.StatusNotImplemented && x.hash == nil:
		text(status, "The fallback does not serve this.").send(x.to)
	default:
		text(http.StatusBadGateway, fmt.Sprintf("The fallback answered %d, and not as a router does.", status)).send(x.to)
	}
	return failed
}

// do sends nothing of the reader's request but its method, path, filters and record, and the type that it wants.
func (f *Fallback) do(ctx context.Context, q query, record []byte) (*http.Response, error) {
	filters, method := url.Values{}, http.MethodGet
	header := http.Header{"Accept": {q.contentType}, "User-Agent": {""}}
	if q.protocols != "" {
		filters.Set("filter-protocols", q.protocols)
	}
	if q.addrs != "" {
		filters.Set("filter-addrs", q.addrs)
	}
	if q.put {
		method, header["Content-Type"] = http.MethodPut, []string{ipnsType}
	}
	request, err := http.NewRequestWithContext(ctx, method, f.base+q.dir+url.PathEscape(q.name), bytes.NewReader(record))
	if err != nil {
		return nil, err
	}
	request.Header, request.URL.RawQuery = header, filters.Encode()
	return f.client.Do(request)
}

// copyAnswer passes a body on as it comes, since a router may stream providers for many seconds.
func (x *exchange) copyAnswer(head *web.Head, body io.Reader) (outcome string) {
	cut := text(http.StatusBadGateway, "The fallback's answer was cut short or too long.")
	if x.needsLength {
		whole, err := io.ReadAll(body)
		if err != nil {
			cut.send(x.to)
			return failed
		}
		x.to.Send(head, whole, true)
		return answered
	}
	for part := make([]byte, fallbackPart); ; head = nil {
		n, err := io.ReadAtLeast(body, part, 1)
		switch {
		case err == nil:
			x.to.Send(head, part[:n], false)
			if x.conn.AwaitRoom() {
				continue
			}
		case errors.Is(err, io.EOF):
			x.to.Send(head, nil, true)
			return answered
		case head != nil:
			cut.send(x.to)
			return failed
		}
		x.conn.Abort() // before the last part, which would make the answer look whole
		x.to.Send(nil, nil, true)
		return failed
	}
}
