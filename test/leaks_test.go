package test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAFindURLKeepsItsMetricsFromReadersBehindABalancer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Fronts: 1, TLS: true, Prepare: func(p *local.Process) {
		if p.Role == auth.Node || p.Role == local.Front {
			p.Argv = append(p.Argv, "--trusted-proxy", "127.0.0.1", "--metrics-allow", "10.1.0.0/16")
		}
	}})
	for _, findURL := range []string{c.URLs(auth.Node)[0], c.URLs(local.Front)[0]} {
		for _, http2 := range []bool{false, true} {
			transport := &http.Transport{TLSClientConfig: c.TLSConfig(), ForceAttemptHTTP2: http2}
			defer transport.CloseIdleConnections()
			for reader, want := range map[string]bool{"": true, "10.1.2.3": true, "192.0.2.1": false, "127.0.0.1, 192.0.2.1": false} {
				for _, path := range []string{"/metrics", "/%6detrics", "/x/../metrics"} {
					request := must(http.NewRequest(http.MethodGet, findURL+path, nil))
					if reader != "" {
						request.Header.Set("X-Forwarded-For", reader)
					}
					response, err := transport.RoundTrip(request)
					check(err)
					got := bytes.Contains(must(io.ReadAll(response.Body)), []byte("hushdex_lookups_total"))
					response.Body.Close()
					if got != want && (got || path == "/metrics") {
						t.Errorf("%s for %q by %s: %s", request.URL, reader, response.Proto, response.Status)
					}
				}
			}
		}
		conn := must(tls.Dial("tcp", must(url.Parse(findURL)).Host, c.TLSConfig()))
		defer conn.Close()
		must(io.WriteString(conn, "GET /metrics HTTP/1.0\r\nHost: upstream\r\nConnection: close\r\n\r\n"))
		if page, _ := io.ReadAll(conn); !strings.Contains(string(page), "403 Forbidden") {
			t.Errorf("a bare nginx gets %.100q", page)
		}
	}
}

func TestEachProcessAnswersAnEncapsulatedRequestOnce(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Fronts: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(10))
	p.publish()
	key := must(ohttp.ParsePin(pinOf(t, c))).Key
	encapsulated, _, err := key.Encapsulate(ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendRequest(nil, []lookup.Query{{}})})
	check(err)
	expect := func(want int) {
		t.Helper()
		for _, findURL := range []string{c.URLs(auth.Node)[0], c.URLs(local.Front)[0]} {
			localtest.Eventually(t, func() error { // overload is refused before a request is opened
				response, err := ohttp.Post(t.Context(), http.DefaultTransport, findURL+ohttp.GatewayPath, encapsulated)
				check(err)
				response.Body.Close()
				if response.StatusCode == http.StatusTooManyRequests {
					return ohttp.StatusError(response.StatusCode)
				}
				if response.StatusCode != want {
					t.Errorf("%s gives %s, want %d", findURL, response.Status, want)
				}
				return nil
			})
		}
	}
	expect(http.StatusOK)
	expect(http.StatusConflict)
	succeed(t, "key", "rotate", "--dir", c.Dir) // every process makes a new keyring
	expect(http.StatusConflict)
	if n := metric(c.URLs(local.Front)[0], `hushdex_sealed_requests_total{result="replayed"}`); n != 2 {
		t.Errorf("the front counts %v replays", n)
	}
}

func TestPlainHTTPBeyondLoopbackTakesAFlag(t *testing.T) {
	t.Parallel()
	const elsewhere, content = "http://elsewhere.invalid", "bafkreicysg23kiwv34eg2d7qweipxwosdo2py4ldv42nbauguluen5v6am"
	for _, args := range [][]string{
		{"find", "--relay", elsewhere, content},
		{"gateway", "--relay", elsewhere, "--listen", "127.0.0.1:0"},
		{"relay", "--index", "https://find.invalid," + elsewhere, "--listen", "127.0.0.1:0"},
		{"relay", "--index", "https://find.invalid", "--listen", ":0"},
	} {
		if o := hushdex(t, args...); o.code != 2 || !strings.Contains(o.stderr, "--allow-plain-http") {
			t.Errorf("%q: %+v", args, o)
		}
		if args[0] != "find" { // the others make no request until they get one
			startDaemon(t, append([]string{localtest.Binary(t), args[0], "--allow-plain-http"}, args[1:]...)...).await("Listening")
		}
	}
}

func TestAnUnsetVariableDropsNeitherRelayNorPin(t *testing.T) {
	t.Parallel()
	index := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("something was sent") }))
	defer index.Close()
	for _, command := range [][]string{{"find", exampleCID}, {"gateway", "--listen", "127.0.0.1:0"}} {
		ends(t, 2, "--relay is empty", append(command, "--index", index.URL, "--relay", "")...)
		ends(t, 2, "--pin is empty", append(command, "--relay", index.URL, "--pin", "")...)
	}
}

func TestARelayKeepsItsMetricsFromTheIndex(t *testing.T) {
	t.Parallel()
	url := startRelay(t, "https://find.invalid") + "/metrics"
	request := must(http.NewRequest(http.MethodGet, url, nil))
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	response, err := http.DefaultTransport.RoundTrip(request)
	check(err)
	response.Body.Close()
	if own := must(get(url)); response.StatusCode != http.StatusForbidden || own.StatusCode != http.StatusOK {
		t.Errorf("%s through a proxy, and %s on loopback", response.Status, own.Status)
	}
}
