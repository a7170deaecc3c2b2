package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/client"
)

// shown returns the addresses and protocols of an answer's only provider, or "omitted".
func shown(records []client.Record, protocols, addrs string) string {
	peers := peersOf(records, protocols, addrs, true)
	if len(peers) == 0 {
		return "omitted"
	}
	var words []string
	for _, a := range peers[0].addrs {
		words = append(words, a.text)
	}
	return strings.Join(append(words, peers[0].protocols...), " ")
}

func TestAddressesAreSpelledForEveryClientOrLeftOut(t *testing.T) {
	for advertised, want := range map[string]string{
		"/unix/tmp/ipfs.sock":            "",
		tcpAddr + "/plaintextv2":         "",
		"/future/1":                      "",
		webAddr + "/http-path/%FF":       "",
		webAddr + "/http-path/100%25":    "",
		webAddr + "/httpath/%25FF":       "",
		webAddr + "/http-path/a%2520b":   webAddr + "/http-path/a%2520b",
		webAddr + "/httpath/%":           "",
		"/dns4/a b/tcp/443/https":        "",
		"/dns4/a.300/tcp/443/https":      "",
		"/dns4/a.0x7f/tcp/443":           "",
		"/dns4/xn--a.example/tls":        "",
		"/dns4/a/tcp/443/http-path/x":    "",
		"/dns4/a/tls":                    "",
		"/dns4/a/wss/http-path/x":        "/dns4/a/tcp/443/wss/http-path/x",
		"/ip6zone/x/ip6/::1/https":       "",
		"/ip6zone/x/ip6/::1/tcp/1":       "/ip6zone/x/ip6/::1/tcp/1",
		tcpAddr + "/tls/sni/a:b/http":    "",
		webAddr + "/httpath/a+b%2Fc":     webAddr + "/http-path/a%2Bb%2Fc",
		webAddr + "/http-path/a+b":       webAddr + "/http-path/a%20b",
		"/dns4/httpath/tcp/01":           "/dns4/httpath/tcp/1",
		"/dns4/192.0.2.1/tcp/80/http":    "/dns4/192.0.2.1/tcp/80/http",
		"/dns/3.bü_cher.xn--p1ai./https": "/dns/3.bü_cher.xn--p1ai./tcp/443/https",
	} {
		got := shown([]client.Record{{Addrs: []string{advertised, tcpAddr}}}, "", "")
		if want = strings.TrimSpace(want + " " + tcpAddr); got != want {
			t.Errorf("%s: got %s, want %s", advertised, got, want)
		}
	}
	if got := shown([]client.Record{{Addrs: []string{"/unix/a"}}}, "", "tcp,unknown"); got != "" {
		t.Errorf("a provider that is left without an address is %s", got)
	}
}

func TestAnAddressThatOnlyLooksLikeHTTPComesLast(t *testing.T) {
	libp2p := "/dns4/b.example/tcp/443/p2p/" + alice.String()
	if got, want := shown([]client.Record{{Addrs: []string{libp2p, tcpAddr, webAddr}}}, "", ""), tcpAddr+" "+webAddr+" "+libp2p; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestADNSAddrFailsOnlyAFilterThatNegatesIt(t *testing.T) {
	inDNS := "/dnsaddr/a.example/p2p/" + alice.String()
	for filter, want := range map[string]string{
		"wss,https": inDNS, "tcp": inDNS + " " + tcpAddr, "quic-v1,!ip4": inDNS, "!tcp": inDNS, "!dnsaddr": tcpAddr, "wss,!p2p": "omitted",
	} {
		if got := shown([]client.Record{{Addrs: []string{inDNS, tcpAddr}}}, "", filter); got != want {
			t.Errorf("%s: got %s, want %s", filter, got, want)
		}
	}
}

func TestAProtocolFilterKeepsThatProtocolsAddressesAndAllNames(t *testing.T) {
	const names = " transport-bitswap transport-ipfs-gateway-http"
	records := []client.Record{{Addrs: []string{tcpAddr}, Metadata: []byte(bitswap)}, {Addrs: []string{webAddr}, Metadata: []byte(trustless)}}
	for filters, want := range map[[2]string]string{
		{"unknown,transport-bitswap"}:                     tcpAddr + names,
		{"transport-ipfs-gateway-http"}:                   webAddr + names,
		{"transport-bitswap,transport-ipfs-gateway-http"}: tcpAddr + " " + webAddr + names,
		{"transport-bitswap", "https"}:                    "omitted",
		{"unknown"}:                                       "omitted",
	} {
		if got := shown(records, filters[0], filters[1]); got != want {
			t.Errorf("%q: got %s, want %s", filters, got, want)
		}
	}
}

func TestUnderAProtocolFilterAnHTTPAddressNeedsAProtocolThatUsesIt(t *testing.T) {
	const kubo = "unknown,transport-bitswap,transport-ipfs-gateway-http"
	for _, test := range []struct{ metadata, filter, addrs, want string }{
		{bitswap, kubo, webAddr + " " + tcpAddr, tcpAddr},
		{bitswap, "transport-bitswap", webAddr + " " + tcpAddr, tcpAddr},
		{bitswap + trustless, kubo, webAddr + " " + tcpAddr, webAddr + " " + tcpAddr},
		{"", kubo, webAddr + " " + tcpAddr, webAddr + " " + tcpAddr},
		{bitswap, "", webAddr + " " + tcpAddr, webAddr + " " + tcpAddr},
		{bitswap, kubo, webAddr, webAddr},
	} {
		got := shown([]client.Record{{Addrs: strings.Fields(test.addrs), Metadata: []byte(test.metadata)}}, test.filter, "")
		if addrs, _, _ := strings.Cut(got, " transport-"); addrs != test.want {
			t.Errorf("%q: got %s", test, got)
		}
	}
}

func TestAnHTTPAddressGivesWayOnlyToOneThatServesTheReaderAsWell(t *testing.T) {
	const inside, insideWeb = "/ip4/192.168.1.5/tcp/4001", "/ip4/192.168.1.5/tcp/80/http"
	for _, test := range []struct{ addrs, filter, want string }{
		{webAddr + " " + tcpAddr, "https,wss", webAddr},
		{webAddr + " " + tcpAddr, "tcp", tcpAddr},
		{webAddr + " " + inside, "", webAddr + " " + inside},
		{insideWeb + " " + inside, "", inside},
		{insideWeb + " " + tcpAddr, "", tcpAddr},
	} {
		got := shown([]client.Record{{Addrs: strings.Fields(test.addrs), Metadata: []byte(bitswap)}}, "transport-bitswap", test.filter)
		if got != test.want+" transport-bitswap" {
			t.Errorf("%q: got %s", test, got)
		}
	}
}

func TestProvidersComeByTheirBestAddressAndThenByChance(t *testing.T) {
	// A provider's name is its tier, and its number there.
	var records []client.Record
	for tier, providers := range [][][]string{
		{{tcpAddr}, {"/ip4/127.0.0.1/tcp/1", webAddr}, {"/dnsaddr/a.example"}},
		{{tcpAddr + "/p2p/" + bob.String() + "/p2p-circuit"}},
		{{"/ip4/192.168.1.1/tcp/1"}, {"/ip6/::1/tcp/1"}, {"/dns4/localhost/tcp/1"}},
		{nil, {"/unix/a"}, {"/ip4/192.0.2.1"}},
	} {
		for i, addrs := range providers {
			for _, context := range []string{"b", "a"} {
				records = slices.Insert(records, 0, client.Record{Provider: peer.ID(fmt.Sprint(tier, i)), Addrs: addrs, ContextID: []byte(context)})
			}
		}
	}
	for name, order := range map[string]func() []peer.ID{
		"Delegated Routing": func() (ids []peer.ID) {
			for _, p := range peersOf(records, "", "", true) {
				ids = append(ids, p.id)
			}
			return ids
		},
		"IPNI": func() (ids []peer.ID) {
			for pair := range slices.Chunk(orderRecords(records), 2) {
				if pair[0].Provider != pair[1].Provider || string(pair[0].ContextID)+string(pair[1].ContextID) != "ab" {
					t.Fatalf("a provider's contexts are apart or out of order: %v", pair)
				}
				ids = append(ids, pair[0].Provider)
			}
			return ids
		},
	} {
		first := map[peer.ID]int{}
		for range 900 {
			ids := order()
			if len(ids) != len(records)/2 || !slices.IsSortedFunc(ids, func(a, b peer.ID) int { return int(a[0]) - int(b[0]) }) {
				t.Fatalf("%s: the order is %v", name, ids)
			}
			first[ids[0]]++
		}
		for i := range 3 {
			if n := first[peer.ID(fmt.Sprint(0, i))]; n < 200 { // seven standard deviations
				t.Errorf("%s: one of three equals came first %d times in 900", name, n)
			}
		}
	}
}

func TestWhatAnAddressImpliesIsSpelledOut(t *testing.T) {
	id := "/p2p/" + alice.String()
	for _, test := range []struct{ metadata, addrs, want string }{
		{trustless, "/dns/a/https /dns/a/tcp/443/https", "/dns/a/tcp/443/https"},
		{trustless, "/ip4/10.0.0.1/http", "/ip4/10.0.0.1/tcp/80/http"},
		{trustless, "/dns/a/tls/http/httpath/x" + id, "/dns/a/tcp/443/tls/http/http-path/x" + id},
		{bitswap, "/dns/a/wss /dns/a/ws /dns/a/tls/ws", "/dns/a/tcp/443/wss /dns/a/tcp/80/ws /dns/a/tcp/443/tls/ws"},
		{trustless, "/ip4/192.0.2.1/tcp/8/tls/sni/a/http", "/ip4/192.0.2.1/tcp/8/tls/sni/a/http /dns/a/tcp/8/tls/http"},
		{trustless, "/dns/b/tcp/8/tls/sni/a/http " + webAddr, "/dns/b/tcp/8/tls/sni/a/http " + webAddr + " /dns/a/tcp/8/tls/http"},
		{trustless, "/dnsaddr/a/https", "/dnsaddr/a/https /dns/a/tcp/443/https"},
		{trustless, "/dns/a/tcp/443" + id, "/dns/a/tcp/443/https" + id + " /dns/a/tcp/443" + id},
		{trustless, "/dns/a/tls", "/dns/a/tcp/443/tls/http"},
		{trustless, "/dns/a/tcp/8/tls", "/dns/a/tcp/8/tls/http /dns/a/tcp/8/tls"},
		{trustless, "/dns/a/tcp/4001", "/dns/a/tcp/4001"},
		// Kubo uses nothing else of a provider that has an HTTP address, so none is guessed beside libp2p.
		{bitswap + trustless, "/dns/a/tcp/443", "/dns/a/tcp/443"},
		{"", "/dns/a/tcp/443", "/dns/a/tcp/443"},
		{trustless, "/dns/a/tcp/443 " + webAddr, webAddr + " /dns/a/tcp/443"},
	} {
		got := shown([]client.Record{{Addrs: strings.Fields(test.addrs), Metadata: []byte(test.metadata)}}, "", "")
		if addrs, _, _ := strings.Cut(got, " transport-"); addrs != test.want {
			t.Errorf("%q: got %s", test, got)
		}
	}
}
