package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// movable serves URLs that lead to index "a", which is a fakeIndex, to "b", which has nothing, or nowhere. "c:a" is a new cluster of the first.
func movable(t *testing.T, leadsTo ...interface{ Load() any }) (x *fakeIndex, urls []string) {
	x = newFakeIndex(t)
	x.respond = func(w http.ResponseWriter, _ *http.Request, node int, queries []lookup.Query) {
		answers := honest(queries)
		for i := range answers {
			answers[i].Entries = answers[i].Entries[:node*len(answers[i].Entries)]
		}
		x.send(w, answers)
	}
	for _, place := range leadsTo {
		urls = append(urls, x.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			letter, name, _ := strings.Cut(place.Load().(string), ":")
			cluster := nameOf(letter)
			id := lookup.Identity{Cluster: cluster, Index: nameOf(name)}
			id.AddTo(w.Header())
			if cluster == "" {
				w.WriteHeader(http.StatusBadGateway)
			} else if layout := x.layout; r.URL.Path == lookup.LayoutPath {
				layout.Identity = id
				_ = json.NewEncoder(w).Encode(layout) // the client may have gone
			} else {
				x.serve(w, r, map[string]int{nameOf("a"): 1}[id.Name()])
			}
		})))
	}
	return x, urls
}

func leadingTo(cluster string) *atomic.Value {
	place := new(atomic.Value)
	place.Store(cluster)
	return place
}

func clientOf(t *testing.T, x *fakeIndex, urls ...string) *Client {
	c, err := New(urls, Options{Transport: x.network.Transport()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestANamedAddressThatAnotherIndexTookIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a")) // every bucket of so small an index prefers the first
		x.layout.Groups = [][]string{urls}
		c := clientOf(t, x, urls[1])
		for i := range 200 {
			x.wantTruth(c, i)
			time.Sleep(maxLayoutAge / 20)
		}
		if x.streamed.Load() == 0 {
			t.Error("no request came by stream")
		}
	})
}

func TestAClientStartsItsPositionsAgainAfterAReindexThatKeptTheName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place := leadingTo("a")
		x, urls := movable(t, place)
		x.noStreams.Store(true)
		c := clientOf(t, x, urls...)
		x.wantTruth(c, 0)
		c.watermark.Raise(9)
		time.Sleep(2 * refreshEvery)
		place.Store("c:a")
		_, _ = c.Find(t.Context(), hash(1)) // which may come before the new layout
		time.Sleep(time.Second)
		if x.wantTruth(c, 1); c.watermark.Position() != 0 {
			t.Errorf("it would tell the new cluster of position %d", c.watermark.Position())
		}
	})
}

func TestTheFirstLookupWaitsOnlyForURLsThatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newManyURLs(t, "a a a~")
		m.makeRemoteFrom(0) // One on loopback might be a copy.
		began := time.Now()
		if got := outcome(t, m.reader(false, false, "")); got != "found" || time.Since(began) > 500*time.Millisecond {
			t.Errorf("after %v: %s", time.Since(began), got)
		}
		time.Sleep(time.Minute)
	})
}

// behindTCPBalancer returns a client with one URL, whose connections go to each of two URLs in turn.
func behindTCPBalancer(t *testing.T, x *fakeIndex, urls []string, expect string) (*Client, *http.Transport) {
	var dials atomic.Int64
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return x.network.Dial(ctx, network, strings.TrimPrefix(urls[(dials.Add(1)-1)%2], "http://"))
	}}
	t.Cleanup(transport.CloseIdleConnections)
	c, err := New([]string{"http://balancer"}, Options{Transport: transport, Expect: nameOf(expect)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c, transport
}

// A balancer of TCP keeps each connection to one index.
func TestOneURLThatGivesItsConnectionsToTwoIndexesInTurnIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a"))
		c, _ := behindTCPBalancer(t, x, urls, "")
		for i := range 1000 {
			found, err := c.Find(t.Context(), hash(i%10))
			if i > 100 && !errors.Is(err, ErrMixedIndexes) {
				t.Fatalf("lookup %d got %v, %v", i, found, err)
			}
			time.Sleep(150 * time.Millisecond)
		}
	})
}

// An unnamed client would get the same bytes as one whose URL has only the second index, where "nobody" is right.
func TestANamedClientFindsItsIndexBehindABalancerThatFirstShowsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a"))
		c, _ := behindTCPBalancer(t, x, urls, "a")
		for i := range 1000 {
			x.wantTruth(c, i%10)
			time.Sleep(150 * time.Millisecond)
		}
	})
}

// The connection that it has kept leads to the index without the content.
func TestAClientThatRestsDoesNotForgetASecondIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a"))
		x.noStreams.Store(true)
		c, transport := behindTCPBalancer(t, x, urls, "")
		var err error
		for !errors.Is(err, ErrMixedIndexes) {
			transport.CloseIdleConnections()
			time.Sleep(2 * refreshEvery)
			_, err = c.Find(t.Context(), hash(0))
		}
		for i := range 10 {
			time.Sleep(time.Hour)
			if found, err := c.Find(t.Context(), hash(0)); err == nil {
				t.Fatalf("lookup %d got %v", i, found)
			}
		}
	})
}

func TestAServerThatIsStartingIsNotCalledAnotherIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newFakeIndex(t)
		x.noStreams.Store(true)
		x.layout.Cluster = "a"
		var starting atomic.Bool
		c := clientOf(t, x, x.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !starting.Load() {
				w.Header().Set(lookup.ClusterHeader, "a")
			}
			x.serve(w, r, 1)
		})))
		x.wantTruth(c, 1)
		starting.Store(true)
		if _, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "still starting") {
			t.Errorf("got %v", err)
		}
	})
}
