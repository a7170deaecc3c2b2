package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestOnlyPublicAddressesPass(t *testing.T) {
	for want, addrs := range map[bool][]string{
		true: {"/ip4/8.8.8.8/tcp/1", "/ip6/2606:4700::1/udp/1/quic-v1", "/dns4/example.org/tcp/443/https", "/dnsaddr/Example.ORG.", "/dns4/8.8.8.8/tcp/1",
			"/dns4/a.github.io/tcp/1", "/dns4/a.co.za/tcp/1", "/dns4/a.b.ck/tcp/1", "/dns4/пример.рф/tcp/1", "/dns4/1-2-3-4.k51.libp2p.direct/tcp/1"},
		false: {
			"/ip4/127.0.0.1/tcp/1", "/ip4/10.1.2.3/tcp/1", "/ip4/169.254.1.1/tcp/80/http", "/ip4/100.64.0.1/tcp/1", "/ip6/::1/tcp/1", "/ip6/fd00::1/tcp/1",
			"/ip6/::ffff:192.168.0.1/tcp/1", "/ip6/64:ff9b::a00:1/tcp/1", "/ip6zone/eth0/ip6/2606:4700::1/tcp/1", "/unix/tmp/a",
			"/dns4/localhost/tcp/1", "/dns/A.LocalHost./tcp/1", "/dns/a.ｌｏｃａｌｈｏｓｔ/tcp/1", "/dns/printer.local/tcp/1", "/dns/db/tcp/1", "/dns/a.internal/tcp/1",
			"/dns4/127.0.0.1/tcp/1", "/dns4/0x7f.1/tcp/1", "/dns4/127.0.0.1./tcp/1", "/dns6/::1/tcp/1", "/ip4/8.8.8.8/tcp/443/tls/sni/localhost/http",
			"/ip4/8.8.8.8/tcp/1/p2p-circuit/ip4/10.0.0.1/tcp/1", "nonsense", "",
			"/dns/localhost../tcp/1", "/dns/a.test/tcp/1", "/tcp/80/http",
			"/dns4/localhost4.localdomain4/tcp/1", "/dns4/kubernetes.default.svc/tcp/1", "/dns4/router.lan/tcp/1", "/dns4/wiki.corp/tcp/1", "/dns4/nas.home.arpa/tcp/1", "/dns4/io/tcp/1",
		},
	} {
		for _, addr := range addrs {
			if isPublic(addr) != want {
				t.Errorf("%q is public: %v", addr, !want)
			}
		}
	}
}

func TestTheFilterDropsOnlyPrivateAddresses(t *testing.T) {
	const near, far = `"/ip4/10.0.0.1/tcp/1"`, `"/ip4/8.8.8.8/tcp/1"`
	for in, want := range map[string]string{
		`{"Providers":[{"Addrs":[N,F,N,F,N],"ID":N,"X":[N,1e400,null,{}]},{"addrs":[N]}]}`: `{"Providers":[{"Addrs":[F,F],"ID":N,"X":[N,1e400,null,{}]},{"addrs":[]}]}` + "\n",
		"{\"Addrs\": [N]}\n\n {\"Addrs\":null}":                                            "{\"Addrs\":[]}\n{\"Addrs\":null}\n",
		`{"Addrs":[F`:                                                                      "an error",
		`{"A":"` + strings.Repeat("a", 3*maxToken) + `"}`:                                  "an error",
		"{}" + strings.Repeat(" ", 3*maxToken) + "{}":                                      "an error",
		strings.Repeat("[", 100) + strings.Repeat("]", 100):                                "an error",
	} {
		fill := strings.NewReplacer("N", near, "F", far).Replace
		got, err := io.ReadAll(newAddrFilter(strings.NewReader(fill(in))))
		if err != nil {
			got = []byte("an error")
		}
		if string(got) != fill(want) {
			t.Errorf("%.80s gives %s (%v)", in, got, err)
		}
	}
}

func FuzzTheFilterKeepsWhatIsNoAddress(f *testing.F) {
	f.Add(`{"a":[1,{"b":[]},"c"],"d":{"e":null}}`)
	f.Fuzz(func(t *testing.T, in string) {
		out, err := io.ReadAll(newAddrFilter(strings.NewReader(in)))
		var before, after any
		if err != nil || json.Unmarshal([]byte(in), &before) != nil || strings.ContainsAny(in, `Dd\`) && strings.ContainsAny(in, `Rr\`) {
			return
		}
		if json.Unmarshal(out, &after) != nil || !reflect.DeepEqual(before, after) {
			t.Errorf("%s gives %s", in, out)
		}
	})
}

func TestSeveralFallbacksAreAskedInOrderUntilOneKnows(t *testing.T) {
	with := func(status int, contentType, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", contentType)
			w.WriteHeader(status)
			_, _ = io.WriteString(w, body)
		}
	}
	routers := map[string]http.HandlerFunc{
		"knows": knowsBob, "404": http.NotFound, "500": with(500, "", ""), "501": with(501, "", ""), "takes": with(200, "", ""),
		"null": with(200, jsonType, `{"Providers":null}`), "blank": with(200, ndjsonType, "\n"), "garbled": with(200, jsonType, `{"Prov`),
		"field": with(200, jsonType, `{"Providers":[],"Cursor":""}`), "padded": with(200, jsonType, `{"Providers":[]`+strings.Repeat(" ", 9000)+`}`),
		"alive": with(200, ndjsonType, strings.Repeat("\n", 600)), "nulls": with(200, jsonType, `{"Providers":[null,{"ID":""}]}`),
		"error": with(200, jsonType, `{"error":"quota exceeded","id":"7"}`), "errorline": with(200, ndjsonType, `{"error":"quota exceeded","id":"7"}`),
		"breaks": with(200, ndjsonType, `{"Schema":"peer","ID":"`+alice.String()+`","Addrs":[`), "unclosed": with(200, jsonType, `{"Providers":[]`),
		"hangs": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	}
	providers, name := providersDir+absent.String(), ipnsDir+bob.String()
	for _, test := range []struct {
		method, path, routers string
		status, asked         int
	}{
		{"GET", providers, "knows 404", 200, 1},
		{"GET", providers, "404 null blank 500 garbled hangs knows", 200, 7},
		{"GET", providers, "404 null blank", 200, 3},
		{"GET", providers, "field padded alive nulls error errorline breaks unclosed knows 404", 200, 9},
		{"GET", providers, "field padded alive nulls", 200, 4},
		{"GET", providers, "error", 502, 1},
		{"GET", providers, "errorline", 502, 1},
		{"GET", providers, "nulls error", 502, 2},
		{"GET", providers, "null unclosed", 502, 2},
		{"GET", providers, "500 null", 502, 2},
		{"GET", providers, "blank garbled", 502, 2},
		{"GET", peersDir + bob.String(), "501 404", 404, 2},
		{"PUT", name, "takes 500 takes 501", 200, 4},
		{"PUT", name, "501 500", 502, 2},
	} {
		var asked atomic.Int32
		var urls []string
		names := strings.Fields(test.routers)
		for _, name := range names {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { asked.Add(1); routers[name](w, r) }))
			defer server.Close()
			urls = append(urls, server.URL)
		}
		r := send(t, test.method, start(t, Gateway{Providers: holding, Fallback: must(NewFallback(urls...))})+test.path, "")
		if r.status != test.status || int(asked.Load()) != test.asked || strings.Contains(r.body, bob.String()) != slices.Contains(names, "knows") {
			t.Errorf("%+v: got %v after %d requests", test, r, asked.Load())
		}
	}
}

func TestNoAnswerOfSeveralFallbacksPassesUnfiltered(t *testing.T) {
	const near = `"Addrs":["/ip4/127.0.0.1/tcp/1"]`
	for _, body := range []string{`{"Providers":[{"ID":"` + bob.String() + `",` + near + `}],"providers":[]}`, `{"Providers":[{` + near + `}]}`, `{"Providers":[],` + near + `}`} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", jsonType)
			_, _ = io.WriteString(w, body)
		}))
		defer server.Close()
		url := start(t, Gateway{Providers: holding, PublicAddrs: true, Fallback: must(NewFallback(server.URL, server.URL))})
		if r := send(t, "GET", url+providersDir+absent.String(), ""); !strings.Contains(r.body, `"Addrs":[]`) {
			t.Errorf("%s gives %v", body, r)
		}
	}
}
