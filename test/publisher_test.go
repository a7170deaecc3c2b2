package test

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/publisher"
)

var overBitswap = []byte{0x80, 0x12}

func makeKey(dir string) {
	_, _, err := publisher.FolderKey(dir)
	check(err)
}

// startService serves and runs a publisher, until the test ends or stop is called.
func startService(t testing.TB, c *local.Cluster, dir string) (p *publisher.Publisher, url string, stop func()) {
	return runService(t, publisher.Config{Dir: dir, Ingest: c.URLs(auth.Ingest)[0], Addrs: []string{"/dns4/example.org/tcp/4001"}})
}

func runService(t testing.TB, cfg publisher.Config) (p *publisher.Publisher, url string, stop func()) {
	server := httptest.NewUnstartedServer(nil)
	cfg.URL = "http://" + server.Listener.Addr().String()
	p = must(publisher.Open(cfg))
	server.Config.Handler = p.Handler()
	server.Start()
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	stop = sync.OnceFunc(func() { cancel(); running.Wait(); server.Close() })
	t.Cleanup(stop)
	return p, cfg.URL, stop
}

func upload(n int) (contextID []byte, hash multihash.Multihash) {
	contextID = fmt.Append(nil, "upload ", n)
	return contextID, must(multihash.Sum(contextID, multihash.SHA2_256, -1))
}

func TestAServicePublishesUploadsAndLearnsOfEachAcknowledgement(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Start(t, local.Options{Nodes: 3}), t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	p, url, stop := startService(t, c, dir)
	reader := readerOf(t, c)
	record := func(contextID, metadata []byte) string {
		return describe(p.ID(), contextID, metadata, []string{"/dns4/example.org/tcp/4001"})
	}
	expect := func(n int, metadata []byte) {
		t.Helper()
		if contextID, hash := upload(n); metadata == nil {
			reader.expect([]multihash.Multihash{hash})
		} else {
			reader.expect([]multihash.Multihash{hash}, record(contextID, metadata))
		}
	}

	failures := make([]error, 300)
	var uploading sync.WaitGroup
	for n := range failures {
		uploading.Go(func() {
			contextID, hash := upload(n)
			ad, err := p.Add(ctx, contextID, overBitswap, hash)
			if err == nil && n%3 == 0 {
				ad, err = p.Remove(ctx, contextID)
			}
			failures[n] = errors.Join(err, p.Wait(ctx, ad))
		})
	}
	uploading.Wait()
	check(errors.Join(failures...))
	for n := range failures {
		expect(n, map[bool][]byte{true: overBitswap}[n%3 != 0])
	}

	// The command shares the folder while the service runs.
	replaced, _ := upload(1)
	_, other := upload(1000)
	publishWith(t, c, dir, "--url", url, "--context", string(replaced), "--replace", cidOf(other))
	expect(1, nil)
	reader.expect([]multihash.Multihash{other}, record(replaced, overBitswap))

	// What is saved while nothing announces it is acknowledged after a restart.
	stop()
	changed, _ := upload(2)
	overHTTP := []byte{0xa0, 0x12, 0}
	ad := must(p.Publish(ctx, publisher.Change{ContextID: changed, Metadata: overHTTP}))[0].Ad()
	p, _, _ = startService(t, c, dir)
	check(p.Wait(ctx, ad))
	expect(2, overHTTP)
}

// BenchmarkPublisher sends 1,000 changes a second, a third of them removals, and reports the time from when each was due.
func BenchmarkPublisher(b *testing.B) {
	const interval, lifetime = time.Millisecond, 3001
	p, _, _ := startService(b, localtest.Start(b, local.Options{Nodes: 3}), b.TempDir())
	saved, acknowledged := make([]time.Duration, b.N), make([]time.Duration, b.N)
	var changing sync.WaitGroup
	start := time.Now()
	for n := range b.N {
		due := start.Add(time.Duration(n) * interval)
		time.Sleep(time.Until(due))
		changing.Go(func() {
			contextID, hash := upload(n)
			change := publisher.Change{ContextID: contextID, Metadata: overBitswap, Hashes: publisher.Hashes(hash)}
			if n%3 == 0 && n > lifetime {
				contextID, _ = upload(n - lifetime)
				change = publisher.Change{ContextID: contextID, Remove: true}
			}
			ad := must(p.Publish(b.Context(), change))[0].Ad()
			saved[n] = time.Since(due)
			check(p.Wait(b.Context(), ad))
			acknowledged[n] = time.Since(due)
		})
	}
	changing.Wait()
	for name, times := range map[string][]time.Duration{"saved": saved, "acknowledged": acknowledged} {
		slices.Sort(times)
		b.ReportMetric(times[b.N*99/100].Seconds(), "p99-s-"+name)
	}
}
