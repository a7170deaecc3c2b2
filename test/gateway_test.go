package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestTheGatewayGivesAnswersThatReadersCanDial(t *testing.T) {
	t.Parallel()
	const bitswap, tcp, web, inDNS, home = "\x80\x12", "/dns4/a.example/tcp/4001", "/dns4/a.example/tcp/443/https", "/dnsaddr/b.example", "/ip4/10.0.0.1/tcp/4001"
	c := localtest.Start(t, local.Options{Nodes: 3})
	names := map[string]string{}
	var hashes []multihash.Multihash
	for name, addrs := range map[string][]string{"both": {tcp, "/unix/tmp/ipfs.sock"}, "dns": {inDNS}, "home": {home}} {
		p := newProvider(t, name, c.URLs(auth.Ingest)[0])
		if hashes == nil {
			hashes = p.hashes(1)
		}
		p.addrs, names[p.id.String()] = addrs, name
		p.add("c", bitswap, hashes)
		if name == "both" {
			p.listItself("c", httpMetadata, []string{web})
		}
		p.publish()
	}
	gateway := startGateway(t, c)
	ask := func(query string) (order []string, addrs map[string][]string) {
		var answer struct {
			Providers []struct {
				ID    string
				Addrs []string
			}
		}
		check(json.Unmarshal(getAnswer(t, gateway+"/routing/v1/providers/"+cidOf(hashes[0])+query).body, &answer))
		addrs = map[string][]string{}
		for _, p := range answer.Providers {
			order, addrs[names[p.ID]] = append(order, names[p.ID]), p.Addrs
		}
		return order, addrs
	}
	for query, want := range map[string]map[string][]string{
		"":                                    {"both": {tcp, web}, "dns": {inDNS}, "home": {home}},
		"?filter-addrs=https":                 {"both": {web}, "dns": {inDNS}},
		"?filter-protocols=transport-bitswap": {"both": {tcp}, "dns": {inDNS}, "home": {home}},
		"?filter-protocols=transport-ipfs-gateway-http": {"both": {web}},
	} {
		if _, got := ask(query); !maps.EqualFunc(got, want, slices.Equal) {
			t.Errorf("%q gives %v, want %v", query, got, want)
		}
	}
	orders := map[string]bool{}
	for range 64 {
		order, _ := ask("")
		orders[fmt.Sprint(order)] = true
	}
	if !maps.Equal(orders, map[string]bool{"[both dns home]": true, "[dns both home]": true}) {
		t.Errorf("the orders are %v", orders)
	}
}
