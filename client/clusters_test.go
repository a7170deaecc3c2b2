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

// A secondURL leads to a fakeIndex's lookups, under a layout that names another cluster, the same one or none.
type secondURL struct {
	cluster atomic.Value
	takes   atomic.Int64
}

// withSecondURL returns a client of a balancer's URL, and of a second one.
func withSecondURL(t *testing.T, cluster string, takes time.Duration) (*fakeIndex, *secondURL, *Client) {
	x, s := newFakeIndex(t), new(secondURL)
	x.layout.Cluster = "a"
	s.cluster.Store(cluster)
	s.takes.Store(int64(takes))
	url := x.network.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != lookup.LayoutPath {
			x.serve(w, r, 3)
			return
		}
		select {
		case <-time.After(time.Duration(s.takes.Load())):
		case <-r.Context().Done():
		}
		layout := x.layout
		layout.Cluster = s.cluster.Load().(string)
		_ = json.NewEncoder(w).Encode(layout) // the client may have gone
	}))
	c, err := New([]string{x.urls[3], url}, Options{Transport: x.network.Transport()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return x, s, c
}

func TestURLsOfTwoIndexesAreAnErrorUntilThatIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, second, c := withSecondURL(t, "b", 700*time.Millisecond)
		for i := range 5 {
			if _, err := c.Find(t.Context(), hash(i)); !errors.Is(err, ErrMixedIndexes) {
				t.Errorf("got %v", err)
			}
		}
		if seen := x.take(); len(seen) > 0 {
			t.Errorf("it sent %d lookups", len(seen))
		}
		second.cluster.Store("a")
		x.wantTruth(c, 0)
	})
}

func TestAURLThatWasSilentIsComparedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, second, ofTwo := withSecondURL(t, "b", time.Hour)
		c := clientOf(t, x, append(ofTwo.given, x.urls[0])...)
		start := time.Now()
		x.wantTruth(c, 0)
		if took := time.Since(start); took > lookup.CompareWait+100*time.Millisecond {
			t.Errorf("the first lookup took %v", took)
		}
		second.takes.Store(0)
		time.Sleep(maxLayoutAge + time.Second)
		x.wantTruth(c, 1) // which starts the next fetch
		time.Sleep(time.Second)
		if _, err := c.Find(t.Context(), hash(2)); !errors.Is(err, ErrMixedIndexes) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASecondURLOfTheSameIndexOrOfAnOlderServerIsFine(t *testing.T) {
	for _, cluster := range []string{"a", ""} {
		synctest.Test(t, func(t *testing.T) {
			x, _, c := withSecondURL(t, cluster, 0)
			for i := range 3 {
				x.wantTruth(c, i)
				time.Sleep(maxLayoutAge + time.Second)
			}
		})
	}
}

// movable serves URLs that lead to index "a", which is a fakeIndex, to "b", which has nothing, or nowhere.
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
			cluster := place.Load().(string)
			w.Header().Set(lookup.ClusterHeader, cluster)
			if cluster == "" {
				w.WriteHeader(http.StatusBadGateway)
			} else if layout := x.layout; r.URL.Path == lookup.LayoutPath {
				layout.Cluster = cluster
				_ = json.NewEncoder(w).Encode(layout) // the client may have gone
			} else {
				x.serve(w, r, map[string]int{"a": 1}[cluster])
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

func TestAClientMovesToAnotherIndexOnlyWithMostOfItsURLs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := leadingTo("a"), leadingTo("a")
		x, urls := movable(t, first, second)
		x.noStreams.Store(true)
		c := clientOf(t, x, urls...)
		x.wantTruth(c, 0)
		first.Store("")
		second.Store("b")
		for _, want := range []error{ErrUnavailable, ErrMixedIndexes} {
			time.Sleep(2 * refreshEvery)
			if found, err := c.Find(t.Context(), hash(1)); !errors.Is(err, want) {
				t.Errorf("got %v, %v; want %v", found, err, want)
			}
		}
		c.watermark.Raise(9)
		first.Store("b")
		if found, err := c.Find(t.Context(), hash(1)); len(found) > 0 || err != nil {
			t.Errorf("got %v, %v; want nobody", found, err)
		}
		if position := c.watermark.Position(); position != 0 {
			t.Errorf("it would tell the new index of position %d", position)
		}
	})
}

func TestAbsenceNeedsMostURLsToBeKnownToAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := leadingTo("")
		x, urls := movable(t, down, leadingTo("b"), leadingTo("b"))
		want := func(c *Client, want error) {
			t.Helper()
			if found, err := c.Find(t.Context(), hash(1)); len(found) > 0 || !errors.Is(err, want) {
				t.Errorf("got %v, %v; want %v", found, err, want)
			}
		}
		ofTwo := clientOf(t, x, urls[:2]...)
		want(ofTwo, ErrUnavailable)
		want(clientOf(t, x, urls...), nil)
		x.layout.Away = []string{lookup.URLDigest(urls[0])}
		want(clientOf(t, x, urls[:2]...), nil)
		x.layout.Away = nil
		down.Store("b")
		want(ofTwo, nil)
	})
}

func TestProvidersNeedMostURLsToBeKnownToAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := leadingTo(""), leadingTo("")
		x, urls := movable(t, first, second, leadingTo("a"))
		c := clientOf(t, x, urls...)
		if found, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrUnavailable) {
			t.Errorf("one URL of three gave %v, %v", found, err)
		}
		first.Store("a")
		x.wantTruth(c, 1)
		first.Store("")
		for i := range 3 {
			time.Sleep(maxLayoutAge + time.Second)
			x.wantTruth(c, i)
		}
	})
}

func TestTheFirstLookupWaitsForASlowURLThatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, _, c := withSecondURL(t, "a", 3*time.Second)
		x.wantTruth(c, 1)
		_, _, c = withSecondURL(t, "a", time.Hour)
		began := time.Now()
		if _, err := c.Find(t.Context(), hash(1)); !errors.Is(err, ErrUnavailable) || time.Since(began) > DefaultTimeout {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// A balancer leads to its clusters in turn.
type balancer struct {
	clusters atomic.Value
	turn     atomic.Int64
}

func (b *balancer) Load() any {
	clusters := b.clusters.Load().(string)
	return string(clusters[int(b.turn.Add(1))%len(clusters)])
}

func TestOneURLThatAnswersForTwoIndexesInTurnIsAnError(t *testing.T) {
	for _, order := range []string{"ab", "ba"} {
		synctest.Test(t, func(t *testing.T) {
			b := new(balancer)
			b.clusters.Store(order)
			x, urls := movable(t, b)
			c := clientOf(t, x, urls...)
			for i := range 500 {
				if found, err := c.Find(t.Context(), hash(i%10)); !errors.Is(err, ErrMixedIndexes) && !errors.Is(err, ErrUnavailable) {
					t.Fatalf("lookup %d got %v, %v", i, found, err)
				}
				time.Sleep(lookup.AlternationLasts / 100)
			}
			b.clusters.Store("a")
			for range 40 {
				_, _ = c.Find(t.Context(), hash(0)) // until the suspicion ends
				time.Sleep(time.Second)
			}
			x.wantTruth(c, 0)
		})
	}
}

func TestOneURLThatMovesToAnotherIndexIsFollowedWhileItsStreamsStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		place := leadingTo("a")
		x, urls := movable(t, place)
		c := clientOf(t, x, urls...)
		for i := range 50 {
			x.wantTruth(c, i)
		}
		place.Store("b")
		var found []Record
		var err error
		for range 200 {
			if found, err = c.Find(t.Context(), hash(1)); errors.Is(err, ErrMixedIndexes) {
				t.Fatal(err)
			}
			time.Sleep(maxLayoutAge / 100)
		}
		if len(found) > 0 || err != nil || x.streamed.Load() == 0 {
			t.Errorf("got %v, %v, with %d requests by stream", found, err, x.streamed.Load())
		}
	})
}

// behindTCPBalancer returns a client with one URL, whose connections go to each of two URLs in turn.
func behindTCPBalancer(t *testing.T, x *fakeIndex, urls []string) (*Client, *http.Transport) {
	var dials atomic.Int64
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return x.network.Dial(ctx, network, strings.TrimPrefix(urls[(dials.Add(1)-1)%2], "http://"))
	}}
	t.Cleanup(transport.CloseIdleConnections)
	c, err := New([]string{"http://balancer"}, Options{Transport: transport})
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
		c, _ := behindTCPBalancer(t, x, urls)
		for i := range 1000 {
			found, err := c.Find(t.Context(), hash(i%10))
			if i > 100 && !errors.Is(err, ErrMixedIndexes) && !errors.Is(err, ErrUnavailable) {
				t.Fatalf("lookup %d got %v, %v", i, found, err)
			}
			time.Sleep(lookup.AlternationLasts / 200)
		}
	})
}

// It gets the same bytes as a client whose URL has only the second index, where that answer is right.
func TestKnownIssueAClientBelievesTheOnlyIndexThatItsBalancerHasShownIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a"))
		c, _ := behindTCPBalancer(t, x, urls)
		if found, err := c.Find(t.Context(), hash(1)); err != nil || len(found) > 0 {
			t.Error("the bug is gone: take it out of the README's known issues and of docs/promises.md")
		}
	})
}

// The connection that it has kept leads to the index without the content.
func TestAClientThatRestsDoesNotForgetASecondIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, urls := movable(t, leadingTo("b"), leadingTo("a"))
		x.noStreams.Store(true)
		c, transport := behindTCPBalancer(t, x, urls)
		var err error
		for !errors.Is(err, ErrMixedIndexes) {
			transport.CloseIdleConnections()
			time.Sleep(2 * refreshEvery)
			_, err = c.Find(t.Context(), hash(0))
		}
		for i := range 10 {
			time.Sleep(lookup.AlternationLasts + time.Second)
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
