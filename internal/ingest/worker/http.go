package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// AnnounceRate is the announces a second that one sender may make. It is not
	// counted by publisher, since anyone could use up a publisher's allowance.
	AnnounceRate  = 500
	announceBurst = 4 * AnnounceRate
	// usualAnnounce is more than a publisher's usual size. A larger one counts as several, and waits for one of maxDecoding places.
	usualAnnounce = 4 << 10
	maxDecoding   = 4
	// Announces, small queries, batches of them and whole lists each have their own bound on
	// requests that wait for the catalog, so that a flood of one kind leaves the others alone.
	maxQueries = 2048
	maxBatches = 64
	maxLists   = 32
	// waitingAnnounces lets all publishers announce at once, after an outage.
	waitingAnnounces = wire.MaxPublishers
	// afterHangUp is how long a request keeps its place once its client has gone, since what it asked the catalog goes on.
	afterHangUp = 2 * time.Second
)

// A failure is an answer other than success.
type failure struct {
	code int
	text string
}

func (f *failure) Error() string { return f.text }

func fail(code int, format string, args ...any) error {
	return &failure{code, fmt.Sprintf(format, args...)}
}

// An endpoint answers with a value as JSON, or with 204 if the value is nil.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	value, err := e(r)
	if err != nil {
		code := http.StatusServiceUnavailable
		if f, ok := errors.AsType[*failure](err); ok {
			code = f.code
		}
		if code == http.StatusServiceUnavailable || code == http.StatusTooManyRequests {
			w.Header().Set("Retry-After", "1")
		}
		http.Error(w, err.Error(), code)
		return
	}
	if value == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	if ready, is := value.(encodedAnswer); is {
		defer ready.written()
		_, _ = w.Write(ready.body) // as below
		return
	}
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has gone
}

// gated bounds the requests that wait for the catalog.
func gated(g *web.Gate, e endpoint) endpoint {
	return func(r *http.Request) (any, error) {
		from := web.NetworkOf(r)
		if !g.Enter(from) {
			return nil, fail(http.StatusServiceUnavailable, "this worker takes %d such requests at once, and half as many from one address", g.Limit)
		}
		defer g.Leave(from)
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
		defer cancel()
		defer context.AfterFunc(r.Context(), func() { time.AfterFunc(afterHangUp, cancel) })()
		return e(r.WithContext(ctx))
	}
}

// senders limits announces by source address. Sources share a fixed number of allowances.
type senders struct {
	seed       maphash.Seed
	allowances [4096]*rate.Limiter
}

func newSenders() *senders {
	s := &senders{seed: maphash.MakeSeed()}
	for i := range s.allowances {
		s.allowances[i] = rate.NewLimiter(AnnounceRate, announceBurst)
	}
	return s
}

func (s *senders) allow(r *http.Request) bool {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	addr := from.Addr().Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), 64)) // one IPv6 host has a whole /64
	return s.allowances[maphash.Comparable(s.seed, network)%uint64(len(s.allowances))].AllowN(time.Now(), 1+int(max(r.ContentLength, 0)/usualAnnounce))
}

// Handler returns the public API of an ingest URL.
func (w *Worker) Handler() http.Handler {
	mux := http.NewServeMux()
	announce := promhttp.InstrumentHandlerCounter(w.metrics.announces, w.takeAnnounce(newSenders(), web.NewGate(waitingAnnounces)))
	queries, batches, lists := web.NewGate(maxQueries), web.NewGate(maxBatches), web.NewGate(maxLists)
	sample, shared := newProviderSample(w.ledger.FirstProviders), newAnswers(w.Budget.Share)
	for prefix, form := range map[string]statusForm{"": ownForm{w}, "/ipni": ipniForm{}} {
		handle := func(method, path string, h http.Handler) { mux.Handle(method+" "+prefix+path, h) }
		api := statusAPI{w, form}
		handle("PUT", "/announce", announce)
		handle("PUT", "/ingest/announce", announce)
		handle("GET", "/providers", w.unlessStuck(sampleOr(gated(queries, sample.get), gated(lists, shared.list(w.getProviders)))))
		handle("GET", "/providers/{id}", w.unlessStuck(gated(queries, shared.single(w.getProvider))))
		handle("GET", "/providers/{id}/contexts", gated(lists, shared.single(w.getContexts)))
		handle("GET", "/sync/status", gated(lists, shared.list(api.getChains)))
		handle("GET", "/sync/status/{id}", w.named(gated(queries, api.getChain)))
		handle("GET", "/sync/status/ad/{cid}", gated(queries, api.getAd))
		handle("POST", "/sync/status/ad", gated(batches, api.postAds))
		handle("OPTIONS", "/sync/status/ad", http.HandlerFunc(allowJSONPost))
	}
	mux.Handle("GET /explain/{id}", gated(queries, shared.single(w.getExplanation)))
	return mux
}

// allowJSONPost answers the question that a browser asks before a page may post JSON.
func allowJSONPost(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
	w.WriteHeader(http.StatusNoContent)
}

func indexName(origin uint64) string { return strconv.FormatUint(origin, 16) }

// named adds a name that only this index has, so that a provider which it has deleted does not take it for another.
func (w *Worker) named(h http.Handler) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if origin := w.roster.Load().Origin; origin != 0 {
			out.Header().Set(fetch.IndexHeader, indexName(origin))
		}
		h.ServeHTTP(out, r)
	})
}

var refusalCodes = map[wire.Cause]int{
	wire.Invalid:   http.StatusBadRequest,
	wire.Forbidden: http.StatusForbidden,
	wire.OverLimit: http.StatusTooManyRequests,
}

func (w *Worker) takeAnnounce(senders *senders, g *web.Gate) endpoint {
	decoding := semaphore.NewWeighted(maxDecoding)
	return func(r *http.Request) (any, error) {
		if !senders.allow(r) {
			return nil, fail(http.StatusTooManyRequests, "past the limit of %d announces a second from one address, where each %d bytes count as one", AnnounceRate, usualAnnounce)
		}
		a, err := readAnnounce(r, decoding)
		if err != nil {
			return nil, err
		}
		_, err = gated(g, func(r *http.Request) (any, error) { return nil, w.Announce(r.Context(), a) })(r)
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
			return nil, fail(refusalCodes[refusal.Cause], "%s", refusal.Reason)
		}
		return nil, err
	}
}

func readAnnounce(r *http.Request, decoding *semaphore.Weighted) (a fetch.Announce, err error) {
	if r.ContentLength > usualAnnounce {
		if err := decoding.Acquire(r.Context(), 1); err != nil {
			return a, err
		}
		defer decoding.Release(1)
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, fetch.MaxAnnounceSize+1))
	if err != nil {
		return a, fail(http.StatusBadRequest, "reading the announce: %v", err)
	}
	if a, err = fetch.DecodeAnnounce(r.Header.Get("Content-Type"), body); err != nil {
		return a, fail(http.StatusBadRequest, "%v", err)
	}
	return a, nil
}

func pathPeer(r *http.Request) (peer.ID, error) {
	id, err := outside.Peer(r.PathValue("id"))
	if err != nil {
		return "", fail(http.StatusBadRequest, "%v", err)
	}
	return id, nil
}

func (w *Worker) getProviders(r *http.Request) (any, error) {
	providers, err := w.ledger.Providers(r.Context())
	return describeLazily(providers, describeProvider), err
}

func (w *Worker) getProvider(r *http.Request) (any, error) {
	id, err := pathPeer(r)
	if err != nil {
		return nil, err
	}
	switch p, err := w.ledger.Provider(r.Context(), id); {
	case err != nil:
		return nil, err
	case p.ID == "":
		return nil, fail(http.StatusNotFound, "no advertisement of this provider is committed; /sync/status/%s shows its chain", id)
	case p.Hidden:
		return nil, fail(http.StatusNotFound, "this provider is inactive")
	default:
		return describeProvider(p), nil
	}
}
