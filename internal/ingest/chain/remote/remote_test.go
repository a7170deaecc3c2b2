package remote

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func TestExtendedProvidersTakeTheAdvertisementsMetadataIfItFits(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, tc := range []struct {
		context     string
		peers, want int
	}{{"", 3, 85}, {"", 30, 0}, {"a", 3, 0}} {
		draft := schema.Advertisement{ContextID: []byte(tc.context), Metadata: make([]byte, 85), Entries: schema.NoEntries, ExtendedProvider: &schema.ExtendedProvider{}}
		keys := map[string]crypto.PrivKey{}
		for i := range tc.peers {
			key, _, err := crypto.GenerateEd25519Key(rand.NewChaCha8([32]byte{byte(i)}))
			check(err)
			id, err := peer.IDFromPrivateKey(key)
			check(err)
			keys[id.String()] = key
			draft.ExtendedProvider.Providers = append(draft.ExtendedProvider.Providers,
				schema.Provider{ID: id.String(), Addresses: []string{fmt.Sprintf("/dns4/node-%02d.example/tcp/4001", i)}})
		}
		draft.Provider = draft.ExtendedProvider.Providers[0].ID
		check(draft.SignWithExtendedProviders(keys[draft.Provider], func(id string) (crypto.PrivKey, error) { return keys[id], nil }))
		node, err := draft.ToNode()
		check(err)
		block, err := ipld.Encode(node, dagjson.Encode)
		check(err)
		hash, err := multihash.Sum(block, multihash.SHA2_256, -1)
		check(err)
		decoded, err := fetch.DecodeAdvertisement(cid.NewCidV1(cid.DagJSON, hash), block)
		check(err)
		ad, err := verify(decoded)
		check(err)
		if x := ad.Extension.Providers; len(x[0].Metadata) > 0 || len(x[1].Metadata) != tc.want {
			t.Errorf("%+v: got %+v", tc, x[:2])
		}
	}
}
