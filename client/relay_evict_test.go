package client

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver/streamtest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestFillingTheRelaysMemoryShowsNoReadersLookups(t *testing.T) {
	for _, way := range []carrier{posts, streams} {
		encapsulates := fillRelay(t, func(g *fakeGateway, link *middlebox) *Client {
			if g.noStreams.Store(way == posts); way == posts { // which fail together on a connection of HTTP/2
				return g.readerBehind(link, &middlebox{network: g.network}, true, g.pin(3, 24).String())
			}
			return g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 24).String(), Transport: &http.Transport{DialContext: link.dial}})
		})
		for reader, lookups := range encapsulates {
			for _, times := range lookups {
				if len(times) != 1 {
					t.Errorf("by %v, a lookup of reader %d was sealed anew, and came at %v", way, reader, times)
				}
			}
		}
	}
}

// fillRelay has the index hold back two readers' lookups, and give the first reader answers so large that its relay runs
// short of memory. It returns, for each reader and each lookup that was held, when the index first saw each encapsulation of it.
func fillRelay(t *testing.T, newReader func(*fakeGateway, *middlebox) *Client) (seen [2][][]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		g := newFakeGateway(t)
		const large, each = 4, 5
		number, encapsulates := map[index.Key]int{}, map[int]map[string]time.Duration{}
		for i := range large + 2*each {
			number[index.Bucket(key(i), 24).First], encapsulates[i] = i, map[string]time.Duration{}
		}
		answer := make([]byte, ohttp.MaxResponseSize)
		g.url = "http://" + g.serveRelay(streamtest.Web(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			encapsulated, _ := io.ReadAll(r.Body)
			message, _, err := g.keys.Open(bytes.Clone(encapsulated))
			if err != nil {
				return
			}
			inner, _ := ohttp.ParseRequest(message)
			_, q, _ := lookup.ParseEncapsulatedRequest(inner.Body)
			own := encapsulates[number[q.Key]]
			g.change(func() { own[string(encapsulated)] = cmp.Or(own[string(encapsulated)], time.Since(began)) })
			if number[q.Key] < large {
				w.Write(answer)
			} else {
				<-r.Context().Done()
			}
		}), http.Header{}))
		g.relay, _ = g.newRelay(g.network.Dial)
		var readers [2]*Client
		for i := range readers {
			readers[i] = newReader(g, &middlebox{network: g.network, perKiB: 16 * time.Millisecond}) // 512 kbit/s
		}
		for i := large; i < large+2*each; i++ {
			readers[i%2].FindAsync(hash(i), func([]Record, error) {})
		}
		for i := range large {
			time.Sleep(240 * time.Millisecond)
			readers[0].FindAsync(hash(i), func([]Record, error) {})
		}
		time.Sleep(3 * MaxDefaultTimeout)
		g.change(func() {
			for i := large; i < large+2*each; i++ {
				seen[i%2] = append(seen[i%2], slices.Sorted(maps.Values(encapsulates[i])))
			}
		})
	})
	return seen
}
