package relay

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/records/shared"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// A find URL has updateSilence to begin an update of the records, so that another can be asked before the copy is stale, and updateTimeout for all of it.
	updateSilence, updateTimeout = 2 * time.Second, time.Minute
	// byteCost is about the time of a core that a byte takes to copy and send.
	byteCost = time.Nanosecond
)

// sharedRecords is the copy of the records that the relay keeps for its gateways. It is first fetched when one asks for it.
type sharedRecords struct {
	// keeper is nil if the relay keeps none.
	keeper   *shared.Keeper
	failures prometheus.Counter
	start    sync.Once
	keeping  sync.WaitGroup
	// source counts the find URLs that have failed. One is kept while it serves, since another may be a little behind it.
	source int
}

// ShareRecords has the relay keep a copy of the records for its readers, who need limit bytes for theirs. It must come before any request.
func (r *Relay) ShareRecords(limit int, metrics prometheus.Registerer) {
	keeper, with := shared.NewKeeper(limit), promauto.With(metrics)
	r.records.keeper = keeper
	r.records.failures = with.NewCounter(prometheus.CounterOpts{
		Name: "hushdex_relay_records_failures_total", Help: "Updates of the shared copy of the records that failed, or showed that the records do not fit.",
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "hushdex_relay_records_bytes", Help: "The size of the shared copy of the records."}, func() float64 {
		size, _ := keeper.Held()
		return float64(size)
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "hushdex_relay_records_used", Help: "1 if gateways were last told to use the shared copy."}, func() float64 {
		if _, used := keeper.Held(); used {
			return 1
		}
		return 0
	})
}

func (r *Relay) wantsRecords(in *web.Request) bool {
	return r.records.keeper != nil && ohttp.IsType(in.Header("content-type"), shared.ContentType)
}

// serveRecords binds its response to the connection. A reader could not otherwise tell it from one of the index, passed on by a proxy.
func (r *Relay) serveRecords(in *web.Request) {
	s := &r.records
	response, err := s.keeper.Respond(in.Body)
	switch {
	case !in.Turn(2*web.RequestCost + time.Duration(response.Size())*byteCost):
	case err != nil:
		in.Response.Send(newHead(http.StatusBadRequest, web.TextType), []byte("This is a bad request for the shared records.\n"), true)
	case response.Size() > chunkSize && !in.Conn.HasMemory():
		in.Response.Send(newHead(http.StatusTooManyRequests, web.TextType), []byte("The relay is short of memory.\n"), true)
	default:
		s.start.Do(func() {
			s.keeping.Go(func() { s.keeper.Keep(r.life, r.fetchRecords, func(error) { s.source++; s.failures.Inc() }) })
		})
		binding := web.Field{Name: ohttp.BindingHeader, Value: ohttp.Binding(in.Conn.NetConn(), in.Conn.NetConn().RemoteAddr())}
		in.Response.Send(newHead(http.StatusOK, shared.ContentType, binding), response.Append(make([]byte, 0, response.Size())), true)
	}
}

// fetchRecords is a records.Fetch.
func (r *Relay) fetchRecords(ctx context.Context, body []byte) ([]byte, error) {
	if err := r.index.check(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	base := r.gateways[r.records.source%len(r.gateways)].base
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, base+records.SignedPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	silence := time.AfterFunc(updateSilence, cancel)
	response, err := r.transport.RoundTrip(request)
	if silence.Stop(); err != nil {
		return nil, err
	}
	defer response.Body.Close()
	signed, err := io.ReadAll(io.LimitReader(response.Body, records.MaxSignedSize))
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %w", base, ohttp.StatusError(response.StatusCode))
	}
	return bytes.Clone(signed), r.index.admit(base, lookup.IdentityIn(response.Header)) // the copy has no spare room
}

// close waits for the keeper, whose context has ended, and lets none start.
func (s *sharedRecords) close() {
	s.start.Do(func() {})
	s.keeping.Wait()
}
