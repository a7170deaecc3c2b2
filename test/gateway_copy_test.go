package test

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// awaitAnswer returns the body of the first response that has a status.
func awaitAnswer(t *testing.T, url string, status int) (body string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		got, err := get(url)
		if body = string(got.body); err == nil && got.StatusCode != status {
			err = fmt.Errorf("%s gives %d, want %d: %s", url, got.StatusCode, status, body)
		}
		return err
	})
	return body
}

// lookupsCounted adds up all that the nodes and fronts have counted, whatever their result.
func lookupsCounted(c *local.Cluster) (n float64) {
	for _, url := range append(c.URLs(auth.Node), c.URLs(local.Front)...) {
		for _, match := range regexp.MustCompile(`(?m)^hushdex_lookups_total\{.*\} (.*)$`).FindAllSubmatch(must(get(url+"/metrics")).body, -1) {
			n += must(strconv.ParseFloat(string(match[1]), 64))
		}
	}
	return n
}

func TestKuboDownloadsAFileThroughACopyAndTheIndexCountsNoLookup(t *testing.T) {
	if _, err := exec.LookPath("ipfs"); err != nil {
		t.Skip("Kubo's ipfs is not on PATH")
	}
	t.Parallel()
	c, holder, dir := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, Exporters: 1}), startKubo(t), t.TempDir()
	content, root, car := holder.addFile()
	id, addr := strings.TrimSpace(holder.ipfs("id", "--format", "<id>")), strings.Fields(holder.ipfs("swarm", "addrs", "local"))[0]
	list := filepath.Join(dir, "providers")
	check(os.WriteFile(list, []byte(id+" "+addr), 0o600))
	gateway := startGatewayWith(t, "--copy-from", c.URLs(local.Export)[0], "--copy-dir", filepath.Join(dir, "copy"), "--providers", list)
	seeker := startKubo(t, [2]string{"Routing.Type", `"delegated"`}, [2]string{"Routing.DelegatedRouters", fmt.Sprintf("[%q]", gateway)})

	// The index names a stranger too, and has a watcher's address for both, so only the list leads to the holder.
	var watched atomic.Bool
	watcher := httptest.NewUnstartedServer(nil)
	watcher.Config.ConnState = func(net.Conn, http.ConnState) { watched.Store(true) }
	watcher.Start()
	defer watcher.Close()
	forged := fmt.Sprintf("/ip4/127.0.0.1/tcp/%d", watcher.Listener.Addr().(*net.TCPAddr).Port)
	publishWith(t, c, t.TempDir(), "--context", "file", "--car", car, "--addr", forged)
	key := []string{"--key", filepath.Join(holder.repo, "config"), "--context", "file"}
	publishWith(t, c, dir, append(key, "--car", car, "--addr", forged)...)
	awaitAnswer(t, gateway+"/ready", http.StatusOK)
	awaitAnswer(t, gateway+"/cid/"+root, http.StatusOK)
	if got := seeker.ipfs("cat", root); got != string(content) {
		t.Fatalf("the download has %d bytes, and differs", len(got))
	}
	publishWith(t, c, dir, append(key, "--remove")...)
	awaitAnswer(t, gateway+"/cid/"+root, http.StatusNotFound)

	if metric(gateway, `hushdex_gateway_lookups_total{outcome="found"}`) < 2 || metric(gateway, "hushdex_copy_received_bytes_total") == 0 {
		t.Error("the gateway's metrics lack Kubo's lookup, or the copy's bytes")
	}
	if n := lookupsCounted(c); n != 0 || watched.Load() {
		t.Errorf("the index has counted %v lookups, and the watcher has seen a connection: %v", n, watched.Load())
	}
	if ends(t, 0, root, "find", "--index", c.PublicURLs()[0], root); lookupsCounted(c) == 0 {
		t.Error("it does not count a direct lookup either")
	}
}

func TestAGatewayWithACopyUsesAFallbackOnlyIfTheLeakIsWanted(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, other, exporter := p.hashes(3), startOtherRouter(t, p.id.String(), "/ip4/192.0.2.1/tcp/1"), c.URLs(local.Export)[0]
	own := []string{"--copy-from", exporter, "--copy-dir", t.TempDir(), "--fallback", other.url}
	ends(t, 2, "add --allow-fallback-leak", append([]string{"gateway"}, own...)...)

	copied := startDaemon(t, localtest.Binary(t), "copy", "--from", exporter, "--dir", t.TempDir(), "--listen", "127.0.0.1:0").await(`http://127\.0\.0\.1:\d+`)
	awaitAnswer(t, copied+"/ready", http.StatusOK)
	ends(t, 2, "add --allow-fallback-leak", "gateway", "--listen", "127.0.0.1:0", "--index", copied, "--fallback", other.url)

	// A copy that is down when the gateway starts is known for one before its first answer could lead to the fallback.
	var up atomic.Bool
	forward := httputil.NewSingleHostReverseProxy(must(url.Parse(copied)))
	late := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if up.Load() {
			forward.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer late.Close()
	early := startDaemon(t, localtest.Binary(t), "gateway", "--listen", "127.0.0.1:0", "--index", late.URL, "--fallback", other.url)
	lookup := early.await(`http://127\.0\.0\.1:\d+`) + "/cid/" + cidOf(hashes[0])
	up.Store(true)
	_, _ = get(lookup) // It may have stopped already.
	if early.await("add --allow-fallback-leak"); other.wasAskedFor(cidOf(hashes[0])) {
		t.Error("the fallback was asked")
	}

	for i, flags := range [][]string{own, {"--index", copied, "--fallback", other.url}} {
		awaitAnswer(t, startGatewayWith(t, append(flags, "--allow-fallback-leak")...)+"/cid/"+cidOf(hashes[1+i]), http.StatusOK)
	}
	response, err := http.Post(copied+records.Path, records.ContentType, bytes.NewReader(records.NewCopy(1<<20).Request()))
	check(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("a copy answers a gateway's request for the records with %d", response.StatusCode)
	}
}

func TestAGatewayAsksNobodyElseBesideACopy(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	other, nodes := startOtherRouter(t, p.id.String(), "/ip4/192.0.2.1/tcp/1"), strings.Join(c.URLs(auth.Node), ",")
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()

	// This copy has no index yet, so the nodes would get every lookup.
	copied := startDaemon(t, localtest.Binary(t), "copy", "--from", down.URL, "--dir", t.TempDir(), "--listen", "127.0.0.1:0").await(`http://127\.0\.0\.1:\d+`)
	peer := "/routing/v1/peers/" + p.id.String()
	if got := must(get(startGatewayWith(t, "--index", down.URL, "--fallback", other.url) + peer)); got.StatusCode != http.StatusServiceUnavailable || other.wasAskedFor(p.id.String()) {
		t.Fatalf("before its URL has said what it is, a gateway answers for a peer with %d", got.StatusCode)
	}
	awaitAnswer(t, startGatewayWith(t, "--index", down.URL+","+nodes, "--fallback", other.url)+peer, http.StatusOK)
	ends(t, 2, "add --allow-fallback-leak", "gateway", "--listen", "127.0.0.1:0", "--index", copied, "--fallback", other.url)
	ends(t, 2, "give only copies", "gateway", "--listen", "127.0.0.1:0", "--index", copied+","+nodes)
	ends(t, 2, "give only copies", "gateway", "--listen", "127.0.0.1:0", "--index", nodes+","+copied, "--fallback", other.url, "--allow-fallback-leak")
}
