package load

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Neighbours are ill-behaved readers, by number of connections. Each comes back a moment after it is cut off.
type Neighbours struct {
	// Stalling send a part of a request and no more.
	Stalling int
	// Deaf send full requests of ordinary queries for as long as they can, and never read.
	Deaf int
	// Greedy ask for the widest buckets that are allowed, a full request at a time, and read the answers.
	Greedy int
}

// NeighbourCounts say what the neighbours got.
type NeighbourCounts struct {
	Connections int64 `json:"connections"`
	Requests    int64 `json:"requests"`
	Received    int64 `json:"received_mib"`
}

type neighbourhood struct {
	keys                            uint64
	connections, requests, received atomic.Int64
}

// Run keeps the neighbours at the find URLs of an index with that many keys, until ctx ends.
func (n Neighbours) Run(ctx context.Context, find []string, keys uint64) (NeighbourCounts, error) {
	urls, err := parseURLs(find)
	if err != nil {
		return NeighbourCounts{}, err
	}
	h := &neighbourhood{keys: keys}
	var running sync.WaitGroup
	start := func(count int, behave func(net.Conn, []byte)) {
		for i := range count {
			running.Go(func() { h.persist(ctx, urls[i%len(urls)], behave) })
		}
	}
	start(n.Stalling, h.stall)
	start(n.Deaf, h.neverRead)
	start(n.Greedy, h.askWide)
	running.Wait()
	return NeighbourCounts{h.connections.Load(), h.requests.Load(), h.received.Load() >> 20}, nil
}

// persist behaves in one way on one connection after another. Being cut off or turned away is no error.
func (h *neighbourhood) persist(ctx context.Context, u *url.URL, behave func(conn net.Conn, head []byte)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * time.Second)):
		}
		conn, err := dial(ctx, u)
		if err != nil {
			continue
		}
		h.connections.Add(1)
		hangUp := func() { _ = conn.SetDeadline(time.Now()); conn.Close() }
		stop := context.AfterFunc(ctx, hangUp)
		behave(conn, requestHead(u, lookup.LookupPath, lookup.ContentType))
		stop()
		hangUp()
	}
}

// fullRequest returns a request with as many queries as are allowed, for random buckets of about that size.
func (h *neighbourhood) fullRequest(head []byte, candidates int) []byte {
	queries := make([]lookup.Query, lookup.MaxQueries)
	for i := range queries {
		queries[i].Bits = prefixBits(h.keys, candidates)
		for j := range queries[i].Key {
			queries[i].Key[j] = byte(rand.Uint32())
		}
	}
	return appendRequest(nil, head, lookup.AppendRequest(nil, queries))
}

func (h *neighbourhood) send(conn net.Conn, request []byte) bool {
	if _, err := conn.Write(request); err != nil {
		return false
	}
	h.requests.Add(1)
	return true
}

func (h *neighbourhood) stall(conn net.Conn, head []byte) {
	request := h.fullRequest(head, 16)
	if _, err := conn.Write(request[:rand.IntN(len(request))]); err == nil {
		_, _ = io.Copy(io.Discard, conn) // until the server gives up
	}
}

func (h *neighbourhood) neverRead(conn net.Conn, head []byte) {
	for request := h.fullRequest(head, 16); h.send(conn, request); {
		time.Sleep(100 * time.Millisecond)
	}
}

func (h *neighbourhood) askWide(conn net.Conn, head []byte) {
	// A prefix rounds a bucket's size by up to √2.
	const widest = lookup.MaxCandidates * 2 / 3
	for in := bufio.NewReader(conn); h.send(conn, h.fullRequest(head, widest)); {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return
		}
		n, err := io.Copy(io.Discard, response.Body)
		h.received.Add(n)
		if response.Body.Close() != nil || err != nil {
			return
		}
		if response.StatusCode != http.StatusOK {
			time.Sleep(10 * time.Millisecond)
		}
	}
}
