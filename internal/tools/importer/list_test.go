package importer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/find/model"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

func hashOf(text string) multihash.Multihash {
	hash, _ := multihash.Sum([]byte(text), multihash.SHA2_256, -1)
	return hash
}

func TestAListIsReadAsGoLibipniWritesIt(t *testing.T) {
	provider, publisher, ad := peer.ID(hashOf("provider")), peer.ID(hashOf("publisher")), cid.NewCidV1(cid.DagJSON, hashOf("ad"))
	addr := multiaddr.StringCast("/dns4/a.invalid/tcp/443/https")
	list, err := json.Marshal([]model.ProviderInfo{
		{AddrInfo: peer.AddrInfo{ID: provider}, LastAdvertisement: ad, Publisher: &peer.AddrInfo{ID: publisher, Addrs: []multiaddr.Multiaddr{
			multiaddr.StringCast("/ip4/127.0.0.1/udp/9"), addr.Encapsulate(multiaddr.StringCast("/p2p/" + publisher.String())),
		}}},
		{AddrInfo: peer.AddrInfo{ID: publisher}, Inactive: true},
	})
	if err != nil {
		t.Fatal(err)
	}
	got, err := decodeList(bytes.NewReader(bytes.Replace(list, []byte("/udp/"), []byte("/from-the-future/"), 1)))
	want := []Provider{{ID: provider, Publisher: publisher, Addrs: []multiaddr.Multiaddr{addr}, LastAd: ad}, {ID: publisher, Publisher: publisher, Inactive: true}}
	if err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}

func TestAProviderWithoutALastAdvertisementIsImportedUpToItsHead(t *testing.T) {
	head := cid.NewCidV1(cid.DagJSON, hashOf("head"))
	got, err := decodeList(strings.NewReader(fmt.Sprintf(`[{"AddrInfo":{"ID":%q},"LastAdvertisement":null,"Head":{"/":%q}}]`, peer.ID(hashOf("provider")), head)))
	if err != nil || got[0].LastAd != head {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestABadListIsRefusedWhole(t *testing.T) {
	good := fmt.Sprintf(`{"AddrInfo":{"ID":%q}`, peer.ID(hashOf("provider")))
	for list, want := range map[string]string{
		"<html>":                                 "not an IPNI list",
		"[" + good:                               "not an IPNI list",
		"[]":                                     "no providers",
		"[" + good + "},{}]":                     "provider 2 of the list: its ID",
		"[" + good + `,"Publisher":{"ID":"x"}}]`: "its publisher",
		"[" + good + `,"LastAdvertisement":{"/":"z` + strings.Repeat("2", 1e6) + `"}}]`: "its last advertisement",
	} {
		if _, err := decodeList(strings.NewReader(list)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s gave %v, want %q", list, err, want)
		}
	}
}
