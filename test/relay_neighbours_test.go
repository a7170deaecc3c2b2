package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/stream"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A place is a stream.Sink that frees itself.
type place chan struct{}

func (p place) Take(ohttp.StreamResponse, io.Reader) stream.Flusher { <-p; return nil }
func (p place) Silent()                                             {}
func (p place) Ended()                                              { <-p }

// floodRelay keeps 4,000 copies of a request under way, from another address.
func floodRelay(ctx context.Context, relay string, key ohttp.KeyConfig, request ohttp.Request) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	pool := stream.NewEncapsulatedPool(stream.EncapsulatedConfig{Dialer: stream.Dialer{Dial: dialer.DialContext}, URL: relay, Streams: 1})
	defer pool.Close()
	for places := make(place, 4000); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		s, _, _ := pool.Get()
		for burst := 0; s != nil && burst < 4 && len(places) < cap(places); burst++ {
			encapsulated, _, err := key.Encapsulate(request)
			check(err)
			if places <- struct{}{}; !s.Add(encapsulated, places) {
				<-places
			}
			s.Flush()
		}
	}
}

// BenchmarkRelayNeighbours has a gateway make 100 lookups a second for 15 s, beside a reader of the same relay that asks for large responses.
func BenchmarkRelayNeighbours(b *testing.B) {
	c := localtest.Start(b, local.Options{Nodes: 3, Fronts: 1})
	p := newProvider(b, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(600_001)
	crowded, hashes := hashes[0], hashes[1:]
	for i, own := range slices.Collect(slices.Chunk(hashes, 300)) {
		p.add(fmt.Sprint(i), "\x80\x12\xa0\x12\xf4\x03"+string(p.bytes(500)), append(own, crowded))
	}
	p.publish()
	url := "http://" + c.SpareAddr(0)
	relay := c.Companion("relay", url, []string{localtest.Binary(b), "relay", "--listen", c.SpareAddr(0), "--index", c.PublicURLs()[0]})
	b.Cleanup(relay.Stop)
	check(errors.Join(relay.Start(), relay.WaitReady(b.Context())))
	pin, _, err := ohttp.FetchPin(b.Context(), http.DefaultTransport, url)
	check(err)
	gateway := must(client.New(nil, client.Options{Relay: url, RecordsBytes: client.GatewayRecordsBytes}))
	b.Cleanup(gateway.Close)
	time.Sleep(12 * time.Second) // until the records are named
	all := lookup.Query{Key: seal.ContentHash(crowded).Second().Key(), Bits: index.KeyBits, All: true}
	for name, request := range map[string]ohttp.Request{
		"nothing":       {},
		"pages":         {Method: http.MethodPost, Path: records.Path, Body: records.NewCopy(1 << 30).Request()},
		"large answers": {Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendEncapsulatedRequest(nil, lookup.Protocol1, all)},
	} {
		b.Run(name, func(b *testing.B) {
			var running sync.WaitGroup
			flooding, stop := context.WithCancel(b.Context())
			if request.Body != nil {
				running.Go(func() { floodRelay(flooding, url, pin.Key, request) })
			}
			var failed atomic.Int64
			took := make([]time.Duration, 1500)
			for i := range took {
				running.Go(func() {
					began := time.Now()
					if found, err := gateway.Find(b.Context(), hashes[i*199]); len(found) != 1 && failed.Add(1) == 1 {
						b.Log(err)
					}
					took[i] = time.Since(began)
				})
				time.Sleep(10 * time.Millisecond)
			}
			stop()
			running.Wait()
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(failed.Load()), "failed")
		})
	}
}
