package client

import (
	"encoding/json"
	"errors"
	"net/http"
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
		x, second, c := withSecondURL(t, "b", time.Hour)
		start := time.Now()
		x.wantTruth(c, 0)
		if took := time.Since(start); took > compareWait+100*time.Millisecond {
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
