package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver/streamtest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// The index holds back two readers' lookups, and gives one reader answers so large that the relay runs short of memory.
// It must not learn which of the held lookups are that reader's, as it would if those were sealed anew.
func TestFillingTheRelaysMemoryShowsNoReadersLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		const large, each = 4, 5
		number, seals := map[index.Key]int{}, map[int]map[string]bool{}
		for i := range large + 2*each {
			number[index.Bucket(key(i), 24).First], seals[i] = i, map[string]bool{}
		}
		answer := make([]byte, ohttp.MaxResponseSize)
		g.url = "http://" + g.serveRelay(streamtest.Web(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sealed, _ := io.ReadAll(r.Body)
			message, _, err := g.keys.Open(bytes.Clone(sealed))
			if err != nil {
				return
			}
			inner, _ := ohttp.ParseRequest(message)
			_, q, _ := lookup.ParseSealedRequest(inner.Body)
			g.change(func() { seals[number[q.Key]][string(sealed)] = true })
			if number[q.Key] < large {
				w.Write(answer)
			} else {
				<-r.Context().Done()
			}
		}), http.Header{}))
		g.relay, _ = g.newRelay(g.network.Dial)
		var readers [2]*Client
		for i := range readers {
			link := &middlebox{network: g.network, perKiB: 16 * time.Millisecond} // 512 kbit/s
			readers[i] = g.client(0, Options{Relay: g.relay, Pin: g.pin(3, 24).String(), Transport: &http.Transport{DialContext: link.dial}})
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
				if len(seals[i]) != 1 {
					t.Errorf("lookup %d, of reader %d, was sealed %d times", i, i%2, len(seals[i]))
				}
			}
		})
	})
}
