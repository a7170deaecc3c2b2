package status

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

var pagesDir = flag.String("pages", "", "folder to save the pages of a large cluster in, to look at")

// largeReport has 1,000 nodes, with one zone down, and 420 providers, of which 14 wait.
func largeReport(t *testing.T) Report {
	nodes := make([]index.Node, 1000)
	for i := range nodes {
		nodes[i] = index.Node{Name: fmt.Sprint("node-", i+1), Zone: fmt.Sprint("zone-", i%3), URL: fmt.Sprintf("http://node-%d.invalid:7400", i+1)}
	}
	shards, err := placement.First(index.Compact, nodes, len(nodes)/placement.GroupSize, placement.ZonesApart, nil)
	if err != nil {
		t.Fatal(err)
	}
	s := control.Status{Leader: "catalog-1:7421", Format: index.Compact, Map: shards, Workers: []control.Worker{{Name: "ingest-1"}, {Name: "ingest-2"}}}
	for i := range 5 {
		s.Members = append(s.Members, control.MemberStatus{Addr: loop.Addr(fmt.Sprintf("catalog-%d:7421", i+1)), Up: true})
	}
	for _, n := range nodes {
		s.Nodes = append(s.Nodes, control.NodeStatus{
			Node: n, Group: shards.GroupOf(n.Name), Up: n.Zone != "zone-2", Silent: time.Minute, Leased: true, Complete: true, Entries: 360e6, DiskBytes: 11e9,
		})
	}
	providers := make([]admin.Summary, 420)
	for i := range providers {
		id, _ := multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1)
		providers[i] = admin.Summary{ID: peer.ID(id), State: "acknowledged", Contexts: 2400, Hashes: 285e6, Addrs: []string{fmt.Sprintf("/dns4/provider-%d.invalid/tcp/4001", i)}}
		if i%30 == 29 {
			providers[i].State, providers[i].Lag, providers[i].LastError = "waiting", 3, strings.Repeat("the publisher answered 503; ", 8)
		}
	}
	return newReport(s, providers)
}

func render(t *testing.T, v *view, table, query string) (body string, code int) {
	p := &page{wanted: make(chan struct{}), shown: make(chan struct{})}
	close(p.shown)
	p.current.Store(v)
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/"+table+"?"+query, nil), httptest.NewRecorder()
	request.SetPathValue("table", table)
	p.ServeHTTP(response, request)
	return response.Body.String(), response.Code
}

func TestThePageOfALargeClusterIsShortAndLeadsToEveryRow(t *testing.T) {
	v := newView(largeReport(t), nil, nil)
	v.Charts = charts(nil)
	for i, tc := range []struct {
		table, query string
		rows         int
		want         string
	}{
		{"", "", 7 + 2*overviewRows, "330 more nodes are down, all in zone zone-2"},
		{"", "", 7 + 2*overviewRows, `state=waiting" class="bad">14 waiting`},
		{"nodes", "", pageRows, "from=100"},
		{"nodes", "state=down&from=300", 33, "from=200"},
		{"nodes", "q=NODE-1000", 1, "spare"},
		{"nodes", "from=5000", 1, "None"},
		{"providers", "state=waiting", 14, "answered 503"},
		{"providers", "q=provider-419.", 1, "1 of 420"},
		{"providers", "q=%22%3E%3Cb%3E", 1, `value="&#34;&gt;&lt;b&gt;"`},
	} {
		page, _ := render(t, v, tc.table, tc.query)
		if rows := strings.Count(page, "<tr") - strings.Count(page, "<table"); rows != tc.rows || !strings.Contains(page, tc.want) {
			t.Errorf("/%s?%s has %d rows, want %d and %q", tc.table, tc.query, rows, tc.rows, tc.want)
		}
		if *pagesDir != "" {
			if err := os.WriteFile(filepath.Join(*pagesDir, fmt.Sprint(i, ".html")), []byte(page), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, code := render(t, v, "favicon.ico", ""); code != http.StatusNotFound {
		t.Errorf("another path gives status %d", code)
	}
}

func TestThePageKeepsItsTablesWhenNoMemberAnswers(t *testing.T) {
	v := newView(largeReport(t), nil, nil)
	for range 2 {
		v = newView(Report{}, errors.New("no answer"), v)
	}
	if page, _ := render(t, v, "", ""); !strings.Contains(page, "no answer") || !strings.Contains(page, "out of date") || !strings.Contains(page, "<td>node-3</td>") {
		t.Errorf("the page is\n%s", page)
	}
}
