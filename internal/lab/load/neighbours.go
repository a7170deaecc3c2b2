package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// A habit is one way for a reader to behave badly.
type habit struct {
	name string
	// each is how many connections do so at each URL. One comes back within rest of being cut off.
	each   int
	rest   time.Duration
	http2  bool
	behave func(*neighbour)
}

var habits = []habit{
	{name: "stall", each: 333, rest: 2 * time.Second, behave: (*neighbour).stall},
	{name: "deaf", each: 333, rest: 2 * time.Second, behave: (*neighbour).neverRead},
	{name: "wide", each: 6, rest: 2 * time.Second, behave: (*neighbour).askWide},
	{name: "deep", each: 6, rest: 2 * time.Second, behave: (*neighbour).askDeep},
	{name: "flood", each: 16, rest: 100 * time.Millisecond, behave: (*neighbour).flood},
	{name: "zero-window", each: 100, rest: 2 * time.Second, http2: true, behave: (*neighbour).grantNothing},
	{name: "handshakes", each: 200, rest: 100 * time.Millisecond, behave: func(*neighbour) {}},
}

// Habits names the ways in which Neighbours behave.
func Habits() (names []string) {
	for _, h := range habits {
		names = append(names, h.name)
	}
	return names
}

// floodPaths are what the connections of a flood ask for, in turn.
var floodPaths = []string{"/health", "/health", "/ready", lookup.LayoutPath, "/metrics", "/no-such-path"}

// Neighbours are ill-behaved readers.
type Neighbours struct {
	Habits []string
	// Keys is the size of the index, and Deep a hash in one of its deepest buckets.
	Keys uint64
	Deep seal.ContentHash
	// Apart gives each habit a loopback address of its own. Otherwise all share that of the other readers.
	Apart bool
}

// NeighbourCounts say what the neighbours with one habit got.
type NeighbourCounts struct {
	Connections int64 `json:"connections"`
	Requests    int64 `json:"requests"`
	Received    int64 `json:"received_bytes"`
}

// A neighbour is one connection. Being cut off or turned away is no error to it.
type neighbour struct {
	*Neighbours
	net.Conn
	number int
	url    *url.URL
	counts *NeighbourCounts
}

// Run keeps the neighbours at the find URLs until ctx ends.
func (n *Neighbours) Run(ctx context.Context, find []string) (map[string]*NeighbourCounts, error) {
	urls, err := parseURLs(find)
	if err != nil {
		return nil, err
	}
	counts := map[string]*NeighbourCounts{}
	var running sync.WaitGroup
	for i, h := range habits {
		if !slices.Contains(n.Habits, h.name) {
			continue
		}
		d := dialer{http2: h.http2}
		if n.Apart {
			d.from = &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i))}
		}
		counts[h.name] = new(NeighbourCounts)
		for number := range h.each * len(urls) {
			b := &neighbour{Neighbours: n, number: number / len(urls), url: urls[number%len(urls)], counts: counts[h.name]}
			running.Go(func() { b.persist(ctx, d, h) })
		}
	}
	running.Wait()
	return counts, nil
}

// persist behaves in one way on one connection after another.
func (b *neighbour) persist(ctx context.Context, d dialer, h habit) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(h.rest)):
		}
		conn, err := d.dial(ctx, b.url)
		if err != nil {
			continue
		}
		atomic.AddInt64(&b.counts.Connections, 1)
		hangUp := func() { _ = conn.SetDeadline(time.Now()); conn.Close() }
		stop := context.AfterFunc(ctx, hangUp)
		b.Conn = conn
		h.behave(b)
		stop()
		hangUp()
	}
}

func (b *neighbour) Read(p []byte) (int, error) {
	n, err := b.Conn.Read(p)
	atomic.AddInt64(&b.counts.Received, int64(n))
	return n, err
}

// send writes so many requests.
func (b *neighbour) send(data []byte, requests int64) bool {
	if _, err := b.Write(data); err != nil {
		return false
	}
	atomic.AddInt64(&b.counts.Requests, requests)
	return true
}

// drain reads until the server gives up.
func (b *neighbour) drain() { _, _ = io.Copy(io.Discard, b) }

func (b *neighbour) request(queries ...lookup.Query) []byte {
	return appendRequest(nil, requestHead(b.url, lookup.LookupPath, lookup.ContentType), lookup.AppendRequest(nil, queries))
}

// fullRequest returns a request with as many queries as are allowed, for random buckets of about that size.
func (b *neighbour) fullRequest(candidates int) []byte {
	queries := make([]lookup.Query, lookup.MaxQueries)
	for i := range queries {
		queries[i].Bits = prefixBits(b.Keys, candidates)
		for j := range queries[i].Key {
			queries[i].Key[j] = byte(rand.Uint32())
		}
	}
	return b.request(queries...)
}

func (b *neighbour) stall() {
	request := b.fullRequest(16)
	if b.send(request[:rand.IntN(len(request))], 0) {
		b.drain()
	}
}

func (b *neighbour) neverRead() {
	for request := b.fullRequest(16); b.send(request, 1); {
		time.Sleep(100 * time.Millisecond)
	}
}

func (b *neighbour) askWide() {
	// A prefix rounds a bucket's size by up to √2.
	b.keepAsking(func() []byte { return b.fullRequest(lookup.MaxCandidates * 2 / 3) })
}

func (b *neighbour) askDeep() {
	b.keepAsking(func() []byte {
		return b.request(lookup.Query{Key: b.Deep.Second().Key(), Bits: prefixBits(b.Keys, 16)})
	})
}

func (b *neighbour) keepAsking(request func() []byte) {
	for in := bufio.NewReader(b); b.send(request(), 1); {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return
		}
		_, err = io.Copy(io.Discard, response.Body)
		if response.Body.Close() != nil || err != nil {
			return
		}
		if response.StatusCode != http.StatusOK {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// flood sends requests for one path without waiting for their responses, and reads those as they come.
func (b *neighbour) flood() {
	const atOnce = 100
	requests := bytes.Repeat(fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", floodPaths[b.number%len(floodPaths)], b.url.Host), atOnce)
	var writing sync.WaitGroup
	writing.Go(func() {
		for b.send(requests, atOnce) {
		}
	})
	b.drain()
	b.Close()
	writing.Wait()
}

// grantNothing opens as many HTTP/2 streams as Go's server allows, and lets it send no byte of their responses.
func (b *neighbour) grantNothing() {
	const streams = 250
	var out bytes.Buffer
	frames := greet(&out, nil, 0)
	_ = frames.WriteSettingsAck() // a buffer takes every frame
	block, later := headerBlocks(b.url, http.MethodGet, floodPaths[b.number%len(floodPaths)], nil)
	for i := range uint32(streams) {
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block, EndHeaders: true, EndStream: true})
		block = later
	}
	if b.send(out.Bytes(), streams) {
		b.drain()
	}
}
