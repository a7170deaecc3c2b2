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

	"github.com/hushdex/hushdex/internal/platform/dial"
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
	// fallbackTurn is how long a router may take to name a provider, unless it is the last.
	fallbackTurn = 5 * time.Second
	// maxFallbackAnswer bounds an answer that is passed on.
	maxFallbackAnswer = 4 << 20
	// fallbackPart is how much of it is read at a time, and fallbackMemory about what a request takes with that.
	fallbackPart   = 8 << 10
	fallbackMemory = 64 << 10

	cutAnswer           = "The fallback's answer was cut short, malformed or too long."
	noMemoryForFallback = "The gateway has no memory for another answer of the fallback."
)

// A Fallback is one or more other routers, which get requests in the clear.
type Fallback struct {
	// Veto, unless it is nil, is called before each request. An error goes to the reader, and nothing to the router.
	Veto func() error

	bases  []string
	client http.Client
	gate   *web.Gate
}

// NewFallback takes the URLs of one or more routers, with or without /routing/v1, in the order in which they are to be asked.
func NewFallback(urls ...string) (_ *Fallback, err error) {
	var bases []string
	for _, raw := range urls {
		u, err := url.Parse(raw)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(raw, "?#") {
			return nil, errors.New("the URL must look like https://host[:port][/path]")
		}
		bases = append(bases, strings.TrimSuffix(strings.TrimRight(raw, "/"), "/routing/v1"))
	}
	transport := dial.NewTransport()
	if transport.Proxy, err = proxy.FromEnvironment(); err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = transport.MaxIdleConns, 16<<10
	return &Fallback{
		bases: bases,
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
	if x.server.PublicAddrs {
		memory += addrFilterMemory
	}
	if !x.conn.TryHold(memory) {
		f.gate.Leave(x.from)
		x.refuseFallback(noMemoryForFallback)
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

// A verdict is what a router's reply comes to. Of several, the reader gets the greatest.
type verdict uint8

const (
	unserved verdict = iota + 1
	lacking
	// unnamed is for records of which none has a peer ID. The reader may know a form that the gateway does not.
	unnamed
	broken
	published
	// named ends the search.
	named
)

// A routerReply has a body that is to be passed on, or else a response in the gateway's own words.
type routerReply struct {
	verdict verdict
	outcome string
	response
	rest io.Reader
}

// passOn asks the routers in order until one has an answer, gives that to the reader, and returns the outcome.
// It says that nobody has the content only if no router has failed. A record goes to every router.
func (x *exchange) passOn(ctx context.Context) (outcome string) {
	var kept routerReply
	bases, held := x.server.Fallback.bases, &heldBytes{conn: x.conn}
	defer held.release()
	for i, base := range bases {
		ctx, cancel := context.WithCancel(ctx)
		patience := time.AfterFunc(fallbackTurn, cancel)
		if i == len(bases)-1 {
			patience.Stop()
		}
		r := x.ask(ctx, base, held)
		if patience.Stop(); r.verdict > kept.verdict {
			kept = r
		}
		if r.verdict == named {
			defer cancel()
			break
		}
		cancel()
	}
	if kept.rest != nil {
		return x.copyAnswer(headOf(kept.status, kept.contentType), kept.rest)
	}
	kept.send(x.to)
	return kept.outcome
}

func failedReply(v verdict, status int, why string) routerReply {
	return routerReply{verdict: v, outcome: failed, response: text(status, why)}
}

// ask makes one request, which lasts until ctx ends. No error becomes an empty answer.
func (x *exchange) ask(ctx context.Context, base string, held *heldBytes) routerReply {
	answer, err := x.server.Fallback.do(ctx, base, x.query, x.record)
	if err != nil {
		return failedReply(broken, http.StatusBadGateway, "The fallback cannot be reached.")
	}
	context.AfterFunc(ctx, func() { _ = answer.Body.Close() })
	contentType, _, _ := mime.ParseMediaType(answer.Header.Get("Content-Type"))
	switch status := answer.StatusCode; {
	case status == http.StatusNotFound:
		return routerReply{verdict: lacking, outcome: answered, response: x.nobody()}
	case status/100 == 2 && x.put:
		return routerReply{verdict: published, outcome: answered, response: response{status: http.StatusOK}}
	case status == http.StatusOK && x.dir == ipnsDir && contentType != ipnsType:
		// Delegated Routing says so that there is no record.
		return routerReply{verdict: lacking, outcome: answered, response: text(status, "The fallback has no record of this name.")}
	case status == http.StatusOK && slices.Contains([]string{jsonType, ndjsonType}, contentType), status == http.StatusOK && x.dir == ipnsDir:
		return x.readAnswer(http.MaxBytesReader(nil, answer.Body, maxFallbackAnswer), contentType, held)
	case status == http.StatusTooManyRequests:
		return routerReply{verdict: broken, outcome: overloaded, response: text(status, "The fallback is overloaded.")}
	case status == http.StatusBadRequest && x.put:
		return failedReply(broken, status, "The fallback has refused the record.")
	case status == http.StatusNotImplemented && x.hash == nil:
		return failedReply(unserved, status, "The fallback does not serve this.")
	default:
		return failedReply(broken, http.StatusBadGateway, fmt.Sprintf("The fallback answered %d, and not as a router does.", status))
	}
}

// do sends nothing of the reader's request but its method, path, filters and record, and the type that it wants.
func (f *Fallback) do(ctx context.Context, base string, q query, record []byte) (*http.Response, error) {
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
	request, err := http.NewRequestWithContext(ctx, method, base+q.dir+url.PathEscape(q.name), bytes.NewReader(record))
	if err != nil {
		return nil, err
	}
	request.Header, request.URL.RawQuery = header, filters.Encode()
	return f.client.Do(request)
}

// copyAnswer passes a body on as it comes, since a router may stream providers for many seconds.
func (x *exchange) copyAnswer(head *web.Head, body io.Reader) (outcome string) {
	cut := text(http.StatusBadGateway, cutAnswer)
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
