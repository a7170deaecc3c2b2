package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

// many returns records of so many providers, each with one context.
func many(n int) (found []client.Record) {
	addrs := []string{tcpAddr, webAddr}
	for i := range n {
		found = append(found, client.Record{Provider: peer.ID(hashOf(fmt.Sprint(i))), Addrs: addrs, ContextID: fmt.Append(nil, i), Metadata: []byte(bitswap)})
	}
	return found
}

// An unread response is closed when the test ends.
type unread struct{ *http.Response }

// startFinding returns a function that asks a gateway whose every lookup gets a copy of some records, as the client's do.
func startFinding(t *testing.T, found func() []client.Record) (get func(path string) unread) {
	network := memnet.New(t)
	find := func(_ multihash.Multihash, done func([]client.Record, error)) { done(slices.Clone(found()), nil) }
	url, reader := startOn(t, Gateway{Providers: find, Contexts: find}, network.Listen()), &http.Client{Transport: network.Transport()}
	return func(path string) unread {
		response := must(reader.Get(url + path)) //nolint:bodyclose // it is, below
		t.Cleanup(func() { response.Body.Close() })
		return unread{response}
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func contextsIn(t *testing.T, r unread) map[string]bool {
	var answer model.FindResponse
	if err := json.NewDecoder(r.Body).Decode(&answer); err != nil || r.StatusCode != http.StatusOK {
		t.Fatalf("%s: %v", r.Status, err)
	}
	contexts := map[string]bool{}
	for _, result := range answer.MultihashResults[0].ProviderResults {
		contexts[string(result.ContextID)] = true
	}
	return contexts
}

func TestReadersOfALargeAnswerCostOneCopyOfItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found := many(20_000) // 4 MB as text, and 2.6 MB as records
		get := startFinding(t, func() []client.Record { return found })
		before := liveBytes()
		var waiting []unread
		for range 32 {
			waiting = append(waiting, get("/cid/"+content.String()))
		}
		synctest.Wait()
		if grown := liveBytes() - before; grown > 40<<20 {
			t.Errorf("32 readers take %d MiB", grown>>20)
		}
		found = slices.Concat(found[:100], found[101:])
		if got := contextsIn(t, get("/cid/"+content.String())); len(got) != len(found) || got["100"] {
			t.Errorf("a reader after a removal got %d contexts", len(got))
		}
		for _, r := range []unread{waiting[0], waiting[31]} {
			if got := contextsIn(t, r); len(got) != len(found)+1 {
				t.Errorf("a reader got %d contexts", len(got))
			}
		}
		var peers struct{ Providers []struct{ ID string } }
		if err := json.NewDecoder(get("/routing/v1/providers/" + content.String()).Body).Decode(&peers); err != nil || len(peers.Providers) != len(found) {
			t.Errorf("%d providers: %v", len(peers.Providers), err)
		}
	})
}

func TestLargeAnswersAreRefusedOnlyUntilTheirReadersCountAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found := many(2000)
		for i := range found {
			found[i].Metadata = make([]byte, 4<<10)
		}
		get := startFinding(t, func() []client.Record { return found })
		ask := func(i int) unread { return get("/multihash/" + hashOf(fmt.Sprint(i)).B58String()) }
		r := ask(0)
		for i := 1; r.StatusCode == http.StatusOK; i++ {
			if r = ask(i); i == 32 {
				t.Fatal("256 MiB of answers wait for their readers")
			}
		}
		if why := string(must(io.ReadAll(r.Body))); r.StatusCode != http.StatusTooManyRequests || why != string(noMemory.body) {
			t.Fatalf("%s: %s", r.Status, why)
		}
		time.Sleep(time.Second)
		if got := contextsIn(t, ask(99)); len(got) != len(found) {
			t.Errorf("got %d contexts", len(got))
		}
	})
}

// HTTP/1.0 has no chunks, and is what nginx speaks to its servers unless told otherwise.
func TestALargeAnswerThatIsCutShortIsAnErrorInHTTP10(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, found := memnet.New(t), many(5000)
		find := func(_ multihash.Multihash, done func([]client.Record, error)) { done(slices.Clone(found), nil) }
		listener := network.Listen()
		startOn(t, Gateway{Providers: find, Contexts: find}, listener)
		for _, dir := range []string{"/cid/", "/routing/v1/providers/"} {
			for _, accept := range []string{jsonType, ndjsonType} {
				conn := must(network.Dial(t.Context(), "tcp", listener.Addr().String()))
				fmt.Fprintf(conn, "GET %s%s HTTP/1.0\r\nAccept: %s\r\n\r\n", dir, content, accept)
				sent := must(io.ReadAll(conn))
				conn.Close()
				read := func(sent []byte) ([]byte, error) {
					response := must(http.ReadResponse(bufio.NewReader(bytes.NewReader(sent)), nil)) //nolint:bodyclose // it is, below
					defer response.Body.Close()
					return io.ReadAll(response.Body)
				}
				if body, err := read(sent); err != nil || bytes.Count(body, []byte(`"ID"`)) != len(found) || !bytes.HasSuffix(sent, body) {
					t.Errorf("%s as %s: the whole answer has %d bytes: %v", dir, accept, len(body), err)
				}
				if _, err := read(sent[:len(sent)-1]); err == nil {
					t.Errorf("%s as %s: a cut answer looks whole", dir, accept)
				}
			}
		}
	})
}
