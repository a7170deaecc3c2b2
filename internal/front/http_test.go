package front

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	storedHash   = append([]byte{0x56, 32}, make([]byte, 32)...)
	absentHash   = append([]byte{0x56, 32, 1}, make([]byte, 31)...)
	plainHash    = append([]byte{0x12, 32}, make([]byte, 32)...)
	hashPath     = "/encrypted/multihash/" + base58.Encode(storedHash)
	storedRecord = "/metadata/" + base58.Encode(make([]byte, 32))
)

func (n *testNode) wantGet(path, accept string, code int, text string) {
	n.cluster.Helper()
	r := n.cluster.do(http.MethodGet, n.url+path, accept, nil)
	body, _ := io.ReadAll(r.Body)
	if r.StatusCode != code || !strings.Contains(string(body), text) || code == http.StatusOK && string(body) != text {
		n.cluster.Errorf("%s: got %d %q, want %d %q", path, r.StatusCode, body, code, text)
	}
	retry := code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable
	if r.Header.Get("Access-Control-Allow-Origin") != "*" || retry != (r.Header.Get("Retry-After") != "") {
		n.cluster.Errorf("%s: headers %v", path, r.Header)
	}
}

func b64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestStockEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.crowdOut(1)
		first, second := b64("twelve bytesvalue 0"), b64("twelve bytesvalue 1")
		asJSON := fmt.Sprintf(`{"EncryptedMultihashResults":[{"Multihash":%q,"EncryptedValueKeys":[%q,%q]}]}`+"\n", b64(string(storedHash)), first, second)
		asLines := fmt.Sprintf("{\"EncryptedValueKey\":%q}\n{\"EncryptedValueKey\":%q}\n", first, second)
		c.nodes[3].noLease.Store(true)
		for _, n := range []*testNode{c.nodes[0], c.nodes[3]} {
			n.wantGet(hashPath, "", 200, asJSON)
			n.wantGet("/encrypted/multihash/"+hex.EncodeToString(storedHash), "text/html, */*;q=0.8", 200, asJSON)
			n.wantGet("/encrypted/cid/"+cid.NewCidV1(cid.Raw, storedHash).String(), ndjsonType, 200, asLines)
			n.wantGet(storedRecord, jsonType, 200, `{"EncryptedMetadata":"`+b64("metadata")+"\"}\n")
			n.wantGet("/encrypted/multihash/"+base58.Encode(absentHash), "", 404, "")
			n.wantGet("/metadata/"+base58.Encode(absentHash[2:]), "", 404, "")
		}
		node := c.nodes[0]
		node.wantGet(hashPath, "text/html", 400, "Accept")
		for _, path := range []string{"/encrypted/multihash/", "/encrypted/cid/x", "/metadata/", "/metadata/0", "/providers", "/other"} {
			node.wantGet(path, "", 400, "")
		}
		for _, n := range c.nodes {
			n.noLease.Store(true)
		}
		node.wantGet(hashPath, "", 503, "")
		node.wantGet(storedRecord, "", 503, "")
	})
}

func TestStockEndpointsReturnEveryContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.crowdOut(26000)
		node := c.nodes[0]
		body, _ := io.ReadAll(c.do(http.MethodGet, node.url+hashPath, ndjsonType, nil).Body)
		if lines := strings.Count(string(body), "\n"); lines != len(c.matches) {
			t.Errorf("%d of %d entries", lines, len(c.matches))
		}
	})
}

func TestStockEndpointsNeedFormatIPNI(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestCluster(t, index.Compact).nodes[0]
		node.wantGet(hashPath, "", 501, "--format ipni")
		node.wantGet(storedRecord, "", 501, "--format ipni")
	})
}

func TestPlaintextIsRefusedAndNotLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		for _, path := range []string{"/cid/", "/multihash/", "/routing/v1/providers/", "/encrypted/multihash/", "/encrypted/cid/"} {
			c.nodes[0].wantGet(path+base58.Encode(plainHash), "", 400, "hushdex gateway")
		}
		if c.log.Len() > 0 {
			t.Errorf("logged %q", c.log.String())
		}
	})
}

func TestAnOverloadedDiskRefusesOnlyFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		c.fill(500)
		for _, n := range c.nodes[:3] {
			n.cold.Store(true)
			n.diskTakes.Store(int64(30 * time.Millisecond))
			n.serialDisk = true
		}
		node := c.nodes[3]
		var flood sync.WaitGroup
		var refused atomic.Int64
		var stockRefused atomic.Bool
		for i, q := range distinct(1500, 16) {
			time.Sleep(2 * time.Millisecond)
			flood.Go(func() {
				if r := node.post(q); r.StatusCode == http.StatusTooManyRequests && r.Header.Get("Retry-After") != "" {
					refused.Add(1)
				} else if r.StatusCode != http.StatusOK && r.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("got %s with %v", r.Status, r.Header)
				}
			})
			if i > 1000 && i%25 == 0 {
				flood.Go(func() {
					path := "/encrypted/multihash/" + base58.Encode(append(slices.Clone(storedHash[:2]), append(q.Key[:], make([]byte, 20)...)...))
					stockRefused.CompareAndSwap(false, c.do(http.MethodGet, node.url+path, "", nil).StatusCode == http.StatusTooManyRequests)
					node.wantGet(storedRecord, "", 200, `{"EncryptedMetadata":"`+b64("metadata")+"\"}\n")
				})
			}
		}
		node.wantTruth(high)
		flood.Wait()
		if refused.Load() < 500 || !stockRefused.Load() {
			t.Errorf("%d were refused, and of a stock reader's first requests any: %v", refused.Load(), stockRefused.Load())
		}
		time.Sleep(time.Second)
		node.wantTruth(low)
	})
}

func TestBadNativeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testBadNativeRequests(t, newTestCluster(t, index.Compact))
		testBadNativeRequests(t, newSecureCluster(t, index.Compact))
	})
}

func testBadNativeRequests(t *testing.T, c *testCluster) {
	url := c.nodes[0].url + lookup.LookupPath
	for body, code := range map[string]int{
		"": 400, "\x03\x00": 400, "\x01\x01\x04\xff": 400, "\x01\x00": 200, strings.Repeat("\x01", lookup.MaxRequestSize+1): 413,
		string(lookup.AppendRequest(nil, make([]lookup.Query, lookup.MaxQueries+1))): 400,
	} {
		if r := c.do(http.MethodPost, url, "", []byte(body)); r.StatusCode != code {
			t.Errorf("%.8q: got %s, want %d", body, r.Status, code)
		}
	}
	if r := c.do(http.MethodOptions, url, "", nil); r.StatusCode != http.StatusNoContent || r.Header.Get("Access-Control-Allow-Headers") == "" {
		t.Errorf("a browser's preflight got %s, %v", r.Status, r.Header)
	}
}

func FuzzParseSecondHash(f *testing.F) {
	f.Add(strings.TrimPrefix(hashPath, encryptedPath))
	f.Add("cid/" + cid.NewCidV1(cid.Raw, plainHash).String())
	f.Fuzz(func(t *testing.T, path string) {
		defer fuzzing.Bound(t, len(path))()
		if h := parseSecondHash(path); h != nil && (len(h) != len(storedHash) || h[0] != storedHash[0]) {
			t.Errorf("accepted %x", h)
		}
	})
}

func TestHTTP2GetsTheSameAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSecureCluster(t, index.IPNI)
		queries := c.fill(5000)
		c.crowdOut(26000)
		if r := c.nodes[0].post(high); r.ProtoMajor != 2 {
			t.Errorf("got %s", r.Proto)
		}
		c.nodes[0].wantTruth(slices.Repeat(queries, 10)...)
		c.nodes[3].wantTruth(low)
		c.nodes[0].wantGet("/encrypted/multihash/"+base58.Encode(absentHash), "", 404, "")
	})
}
