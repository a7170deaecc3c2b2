package gateway

import (
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"golang.org/x/text/encoding/unicode"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func TestEveryRouteReturnsOnlyListedProvidersAtListedAddresses(t *testing.T) {
	const forged, bySNI = "/dns4/operator.example/tcp/443/https", "/ip4/192.0.2.2/tcp/443/tls/sni/b.example/http"
	operator := peer.ID(hashOf("operator"))
	own := client.Record{Provider: operator, Advertiser: operator, Addrs: []string{forged}, Metadata: []byte(trustless)}
	for name, contexts := range map[string]int{"small": 1, "large": 3000} {
		var told []client.Record
		for i := range contexts {
			id := fmt.Append(nil, i)
			told = append(told, own,
				client.Record{Provider: alice, Advertiser: alice, ContextID: id, Addrs: []string{forged, tcpAddr}, Metadata: []byte(bitswap)},
				client.Record{Provider: operator, Advertiser: alice, Extended: true, ContextID: id, Addrs: []string{tcpAddr}, Metadata: []byte(bitswap)},
				client.Record{Provider: bob, Advertiser: operator, Extended: true, ContextID: id, Addrs: []string{forged}, Metadata: []byte(trustless)},
			)
		}
		find := func(hash multihash.Multihash, done func([]client.Record, error)) {
			if string(hash) == string(content.Hash()) {
				done(told, nil)
			} else {
				done([]client.Record{own}, nil)
			}
		}
		url := start(t, Gateway{Providers: find, Contexts: find, Allowlist: Allowlist{alice: {tcpAddr}, bob: {bySNI}}})
		want := []string{alice.String() + `","Addrs":["` + tcpAddr + `"]`, bob.String() + `","Addrs":["` + bySNI + `"]`}
		slices.Sort(want)
		for _, path := range []string{providersDir + content.String(), "/cid/" + content.String(), "/multihash/" + content.Hash().B58String()} {
			for _, accept := range []string{jsonType, ndjsonType} {
				var got []string
				for _, match := range regexp.MustCompile(`"ID":"(.*?\])`).FindAllStringSubmatch(send(t, http.MethodGet, url+path, accept).body, -1) {
					got = append(got, match[1])
				}
				if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
					t.Errorf("%s answer to %s as %s has %.200q", name, path, accept, slices.Compact(got))
				}
			}
		}
		if r := send(t, http.MethodGet, url+"/cid/"+absent.String(), ""); r.status != http.StatusNotFound {
			t.Errorf("with no listed provider: %d %s", r.status, r.body)
		}
		if told[1].Addrs[0] != forged {
			t.Error("the client's records, which lookups share, have changed")
		}
	}
}

func TestAListRulesOutAFallback(t *testing.T) {
	g := Gateway{Allowlist: Allowlist{alice: {tcpAddr}}, Fallback: must(NewFallback("http://router.example"))}
	if err := g.Serve(t.Context(), nil); err == nil {
		t.Error("it serves")
	}
}

// spelled puts the IDs of alice and bob, and two addresses, into a list.
var spelled = strings.NewReplacer("ALICE", alice.String(), "BOB", bob.String(), "CIDOFB", peer.ToCid(bob).String(), "TCP", tcpAddr, "WEB", webAddr).Replace

func TestAListIsReadAsPeopleWriteIt(t *testing.T) {
	want := Allowlist{alice: {tcpAddr, webAddr}, bob: {webAddr}}
	for _, text := range []string{
		"ALICE TCP WEB\nBOB WEB",
		"# ours\r\n\r\n\tALICE\tTCP  # the office\r\nWEB/p2p/BOB\r\nALICE WEB/p2p/ALICE TCP\r\n#BOB TCP\r\n",
		"\ufeffTrusted providers\nprovider;address\nALICE;TCP\n;\nALICE;WEB\n“CIDOFB”;\u00a0WEB/\u200b",
		`ALICE,"TCP, WEB"` + "\rWEB,BOB,",
		"[\n\"TCP/p2p/ALICE\",\n\"WEB/ipfs/ALICE\",\n\"WEB/p2p/BOB\"\n]",
	} {
		text = spelled(text)
		for _, saved := range []string{text, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
			if got, _, err := ReadAllowlist(strings.NewReader(saved)); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%q: got %v, %v", saved, got, err)
			}
		}
	}
	relayed := spelled("TCP/p2p/BOB/p2p-circuit")
	if got, _, err := ReadAllowlist(strings.NewReader(relayed + spelled("/p2p/ALICE"))); !reflect.DeepEqual(got, Allowlist{alice: {relayed}}) {
		t.Errorf("through a libp2p relay: got %v, %v", got, err)
	}
}

func TestAMistakeInAListIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                  "names no provider",
		"ALICE TCP\n ; BOB WEB":             `line 2: it starts with ";"`,
		"# BOB WEB":                         "names no provider",
		"ALICE\n  TCP":                      "line 1: provider ALICE has no address",
		"ALICE TCP\n  WEB":                  "line 2: it has an address but no provider",
		"ALICE TCP BOB WEB":                 "line 1: it names two providers",
		"ALICE TCP/p2p/BOB":                 "line 1: it names two providers",
		"ALICE https://a.example":           "is a URL",
		"ALICE a.example:4001":              "neither a whole peer ID nor a multiaddr",
		"ALICE /dns4/a.example":             "cannot dial",
		"ALICE /ip4/192.0.2/tcp/1":          "is not a multiaddr",
		"ALICE TCP the office":              `"the" is neither`,
		"ALICE TCP\nNot these:\nBOB WEB":    `line 2: "Not" is neither`,
		"QmYyQSo1c1Ym7orWxLYvCr\nALICE TCP": "line 1: ",
	} {
		if _, _, err := ReadAllowlist(strings.NewReader(spelled(text))); err == nil || !strings.Contains(err.Error(), spelled(want)) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzAllowlist(f *testing.F) {
	f.Add(spelled("title\nALICE TCP,WEB # remark\nWEB/p2p/BOB"))
	f.Fuzz(func(t *testing.T, text string) {
		defer fuzzing.Bound(t, len(text))()
		list, _, _ := ReadAllowlist(strings.NewReader(text))
		for id, addrs := range list {
			if id.Validate() != nil || len(addrs) == 0 || slices.ContainsFunc(addrs, func(a string) bool { return addrOf(a).text == "" }) {
				t.Errorf("provider %q is at %q", id, addrs)
			}
		}
	})
}
