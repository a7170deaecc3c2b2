// Package relay is an Oblivious HTTP relay (RFC 9458) for one index. It sees who
// asks and cannot read what, and passes on nothing but encapsulated bytes either way.
// It logs no request.
package relay

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/stream"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// pinLifetime is how long all readers get the same pin. Their copies expire with
	// the relay's, so an index that changes its key all the time still tags nobody.
	// A lookup that an old pin failed can wait for the next within its default timeout.
	pinLifetime = 3 * time.Second
	// requestTimeout bounds the index's response.
	requestTimeout = 15 * time.Second
	// These are about the time of a core that a request takes with both hops' TLS, as a POST and on a stream.
	postCost, streamCost = 60 * time.Microsecond, 15 * time.Microsecond
)

// A Relay answers on every path.
type Relay struct {
	gateways                             []*gateway
	transport                            http.RoundTripper
	index                                oneIndex
	pins                                 ohttp.PinCache
	gate                                 gate
	mixer                                mixer
	responses                            *prometheus.CounterVec
	answered, streamed, posted, repeated prometheus.Counter
	// streams sends to the readers that have one.
	streams *streamserver.Group
	// taken has the repeatable requests.
	taken ohttp.Replays
	// offered is where the pin that is given out has come from.
	offered atomic.Pointer[lookup.Identity]
	// describe answers all but POST.
	describe web.Handler
	outage   outage
	records  sharedRecords
	life     context.Context
	end      context.CancelFunc
}

// New returns a relay to the index at the given find URLs. It must be closed. expect is the index's name, or "" to learn that from the URLs.
// It keeps streams to them if the transport is one of NewTransport or allows that by stream.DialerOf, and otherwise sends only POSTs.
func New(urls []string, expect string, transport http.RoundTripper, metrics prometheus.Registerer) (*Relay, error) {
	if len(urls) == 0 {
		return nil, errors.New("no find URL was given")
	}
	if err := lookup.CheckName(expect); expect != "" && err != nil {
		return nil, err
	}
	dialer, dials := stream.DialerOf(transport)
	if own, ok := transport.(*Transport); ok {
		transport, dialer, dials = own.Transport, own.dialer(), true
	}
	r := &Relay{transport: bearer.Authorize(ohttp.NewPool(transport), dialer.Authorization), streams: streamserver.NewGroup()}
	var bases []string
	for _, raw := range urls {
		g, err := newGateway(raw)
		if err != nil {
			return nil, err
		}
		if dials {
			g.streams = stream.NewEncapsulatedPool(stream.EncapsulatedConfig{Dialer: dialer, URL: g.base + lookup.StreamPath, Streams: maxStreams})
		}
		r.gateways, bases = append(r.gateways, g), append(bases, g.base)
	}
	r.index.next, r.index.tally = r.transport, lookup.NewTally(bases, expect)
	r.pins.Fetch, r.describe = r.fetchPin, web.Standard(http.HandlerFunc(r.serveOthers), 2*web.RequestCost)
	r.responses = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_relay_responses_total", Help: "Responses to sealed requests, by HTTP status.",
	}, []string{"status"})
	sent := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "hushdex_relay_forwarded_total", Help: "Requests sent to the index. POSTs cost both ends more, and are used while no stream gets through.",
	}, []string{"way"})
	r.repeated = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "hushdex_relay_repeated_total", Help: "Requests that were sent again in their readers' place, because a server of the index failed or was late.",
	})
	r.answered, r.streamed, r.posted = r.responses.WithLabelValues("200"), sent.WithLabelValues("stream"), sent.WithLabelValues("post")
	r.life, r.end = context.WithCancel(context.Background())
	r.mixer.send = r.dispatch
	return r, nil
}

// Close ends the streams to the index.
func (r *Relay) Close() {
	r.end()
	r.records.close()
	for _, g := range r.gateways {
		if g.streams != nil {
			g.streams.Close()
		}
	}
}

// commonFields go with every response.
var commonFields = []web.Field{
	{Name: "Access-Control-Allow-Origin", Value: "*"},
	{Name: "Access-Control-Expose-Headers", Value: ohttp.PrefixBitsHeader + ", " + ohttp.LifetimeHeader + ", " + lookup.ClusterHeader + ", " +
		lookup.IndexHeader + ", " + ohttp.RetriesHeader + ", " + ohttp.EvictingHeader + ", Retry-After"},
}

func newHead(status int, contentType string, more ...web.Field) *web.Head {
	fields := append(slices.Clip(commonFields), web.Field{Name: "Content-Type", Value: contentType}, web.Field{Name: "Cache-Control", Value: "no-store"})
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		fields = append(fields, web.Field{Name: "Retry-After", Value: "1"})
	}
	return web.NewHead(status, append(fields, more...)...)
}

// Web returns what a web.Server needs to be the relay.
func (r *Relay) Web() web.Config {
	return web.Config{Handler: r.handle, MaxBody: ohttp.MaxRequestSize, Fields: commonFields, Patient: true}
}

func (r *Relay) handle(in *web.Request) {
	switch to := (postReader{to: in.Response}); {
	case streamserver.Wanted(in):
		r.openStream(in)
	case in.Method == http.MethodOptions:
		r.serveOptions(in)
	case in.Method != http.MethodPost:
		r.describe(in)
	case r.wantsRecords(in):
		r.serveRecords(in)
	case !in.Turn(postCost):
	case !ohttp.IsType(in.Header("content-type"), ohttp.RequestType):
		r.count(to.answer(wrongType))
	default:
		to.repeatable = in.Header("accept") == ohttp.AcceptRetries
		r.admit(&request{from: in.Network(), conn: in.Conn, to: to, encapsulated: bytes.Clone(in.Body), repeatable: to.repeatable})
	}
}

func (r *Relay) serveOthers(w http.ResponseWriter, request *http.Request) {
	for _, f := range commonFields {
		w.Header().Set(f.Name, f.Value)
	}
	switch request.Method {
	case http.MethodGet:
		r.servePin(w, request)
	default:
		w.Header().Set("Allow", "GET, HEAD, POST, OPTIONS")
		http.Error(w, "POST a sealed request, or GET the index's key", http.StatusMethodNotAllowed)
	}
}

func (r *Relay) count(status int) {
	if status == http.StatusOK {
		r.answered.Inc()
	} else {
		r.responses.WithLabelValues(strconv.Itoa(status)).Inc()
	}
}

func (r *Relay) fetchPin(ctx context.Context) (pin ohttp.Pin, lifetime time.Duration, err error) {
	if err := r.index.check(); err != nil {
		return pin, 0, err
	}
	order, _ := r.gatewayOrder(nil)
	for i, g := range order {
		if g.streams != nil { // lookups will follow
			g.streams.Check()
		}
		patience := probeTimeout // since all readers without a pin wait for this
		if i == len(order)-1 {
			patience = requestTimeout
		}
		try, cancel := context.WithTimeout(ctx, patience)
		var offer ohttp.Offer
		pin, offer, err = ohttp.FetchPin(try, &r.index, g.url)
		if cancel(); err == nil {
			offer.From, err = r.index.renamed(offer.From)
		}
		if err == nil {
			r.offered.Store(&offer.From)
			break
		}
	}
	return pin, pinLifetime, err
}

// Ready returns nil if the URLs lead to one index, which has lately given its key.
func (r *Relay) Ready(ctx context.Context) error {
	if _, _, err := r.pins.Get(ctx); err != nil {
		return err
	}
	return r.index.check()
}

func (r *Relay) servePin(w http.ResponseWriter, request *http.Request) {
	pin, expires, err := r.pins.Get(request.Context())
	if err != nil {
		http.Error(w, "the relay cannot get the index's key", http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", ohttp.KeysType)
	left := max(time.Until(expires), 0)
	w.Header().Set("Cache-Control", "max-age="+strconv.Itoa(int(left.Seconds())))
	w.Header().Set(ohttp.LifetimeHeader, strconv.FormatInt(left.Milliseconds(), 10))
	r.offered.Load().AddTo(w.Header())
	w.Header().Set(ohttp.PrefixBitsHeader, strconv.Itoa(int(pin.PrefixBits)))
	w.Write(pin.Key.Keys())
}
