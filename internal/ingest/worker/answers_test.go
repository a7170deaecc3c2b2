package worker

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/budget"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A pagedCatalog takes a second to answer any query, with a page that has no items.
type pagedCatalog struct {
	Catalog
	// endless pages are long, and always have another after them.
	endless     bool
	asked, open atomic.Int64
}

func (c *pagedCatalog) Query(_ []byte, done func(control.Answer, error)) {
	c.open.Add(1)
	page := wire.Page{More: c.asked.Add(1) < 1000 && c.endless}
	if c.endless {
		page.Next = strings.Repeat("x", 1<<20)
	}
	time.AfterFunc(time.Second, func() {
		c.open.Add(-1)
		done(control.Answer{Reply: coding.Encode(&page)}, nil)
	})
}

const testShare = 32 << 20

// flood makes n requests at once. It returns the most queries that were under way, and the requests' statuses.
func flood(catalog *pagedCatalog, n int, path func(int) string) (most int64, codes map[int]int) {
	handler := New(Config{Catalog: catalog, Budget: budget.Budget{Share: testShare}, FS: vfs.NewMem(), Metrics: prometheus.NewRegistry()}).Handler()
	var all sync.WaitGroup
	statuses := make([]int, n)
	for i := range n {
		all.Go(func() {
			answer := httptest.NewRecorder()
			handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path(i), nil))
			statuses[i] = answer.Code
		})
	}
	synctest.Wait()
	most, codes = catalog.open.Load(), map[int]int{}
	all.Wait()
	for _, code := range statuses {
		codes[code]++
	}
	return most, codes
}

func numberedPeer(n int) string {
	sum, _ := multihash.Sum(fmt.Append(nil, n), multihash.SHA2_256, -1)
	return peer.ID(sum).String()
}

func TestRequestsForLargeAnswersShareThemAndWaitForMemory(t *testing.T) {
	const requests = 16
	for _, path := range []string{"/providers", "/ipni/providers", "/sync/status", "/ipni/sync/status", "/providers/ID", "/providers/ID/contexts", "/explain/ID"} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &pagedCatalog{}
			most, codes := flood(catalog, requests, func(i int) string { return fmt.Sprint(strings.Replace(path, "ID", numberedPeer(0), 1), "?n=", i) })
			if most != 1 || catalog.asked.Load() > 4 || len(codes) != 1 || codes[http.StatusServiceUnavailable] > 0 {
				t.Errorf("%s: %d queries at once, %d in all, and the statuses %v", path, most, catalog.asked.Load(), codes)
			}
			most, codes = flood(catalog, requests, func(i int) string { return strings.Replace(path, "ID", numberedPeer(i), 1) })
			if most > testShare/largestReply || len(codes) != 1 || codes[http.StatusServiceUnavailable] > 0 {
				t.Errorf("%s, of many providers: %d queries at once, and the statuses %v", path, most, codes)
			}
		})
	}
}

func TestAListPastTheWorkersMemoryIsRefused(t *testing.T) {
	for _, path := range []string{"/providers", "/sync/status"} {
		synctest.Test(t, func(t *testing.T) {
			catalog := &pagedCatalog{endless: true}
			if _, codes := flood(catalog, 1, func(int) string { return path }); codes[http.StatusServiceUnavailable] != 1 || catalog.asked.Load() > 2*testShare>>20 {
				t.Errorf("%s: the statuses %v, after %d MiB", path, codes, catalog.asked.Load())
			}
		})
	}
}

func TestNoRequestGetsAnAnswerThatWasBegunBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state atomic.Int64
		e := newAnswers(testShare).list(func(*http.Request) (any, error) {
			defer time.Sleep(time.Second)
			return state.Load(), nil
		})
		var all sync.WaitGroup
		for n := range int64(30) {
			state.Store(n + 10)
			all.Go(func() {
				answer := httptest.NewRecorder()
				if e.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil)); answer.Body.String() < fmt.Sprint(n+10) {
					t.Errorf("a request in state %d got %s", n+10, answer.Body)
				}
			})
			time.Sleep(150 * time.Millisecond)
		}
		all.Wait()
	})
}
