package fetch

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

type edit = func(*schema.Advertisement)

func (c *chain) decode(ad schema.Advertisement) *Advertisement {
	id := c.put(must(ad.ToNode()))
	return must(DecodeAdvertisement(id, c.get(id)))
}

func TestInvalidAdvertisementStillShowsItsPredecessor(t *testing.T) {
	for reason, spoil := range map[string]edit{
		"context ID may have 64":   func(ad *schema.Advertisement) { ad.ContextID = make([]byte, 65) },
		"metadata may have 1024":   func(ad *schema.Advertisement) { ad.Metadata = make([]byte, 1025) },
		"entries without metadata": func(ad *schema.Advertisement) { ad.Metadata = nil },
		"not a peer ID":            func(ad *schema.Advertisement) { ad.Provider = strings.Repeat("Q", 100_000) },
		"bad signature":            func(ad *schema.Advertisement) { ad.IsRm = true },
	} {
		for _, codec := range codecs {
			c := newChain(codec)
			c.extend()
			draft := c.draft()
			check(draft.Sign(c.key))
			spoil(&draft)
			ad := c.decode(draft)
			if err := ad.Verify(); err == nil || !strings.Contains(err.Error(), reason) || len(err.Error()) > 400 || ad.Signer != "" || ad.Previous != c.head {
				t.Errorf("%s: got %v, previous %v", reason, err, ad.Previous)
			}
		}
	}
}

func TestUnusableAddressIsDroppedAndTheAdvertisementKept(t *testing.T) {
	const good = "/ip4/192.168.1.2/tcp/4001"
	for _, bad := range []string{
		"", "/", "<script>", "store.example:4001", "/dns4/" + strings.Repeat("a", MaxAddressSize),
		"/ip4/0.0.0.0/tcp/4001", "/ip6/::/tcp/4001", "/ip6/::ffff:0.0.0.0/tcp/1", "/dns/0.0.0.0/tcp/1", "/ip4/224.0.0.1/udp/1",
		"/ip4/255.255.255.255/udp/1", "/dns4/a.example/tcp/0",
	} {
		for want, addrs := range [][]string{{bad}, {bad, good}} {
			c := newChain(cid.DagJSON)
			draft := c.draft()
			draft.Addresses = addrs
			draft.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: c.id.String(), Addresses: addrs}}}
			check(draft.SignWithExtendedProviders(c.key, nil))
			ad := c.decode(draft)
			if err := ad.Verify(); err != nil || ad.Dropped == nil || len(ad.Addrs) != want || len(ad.Extended.Providers[0].Addrs) != want {
				t.Errorf("%.40q: got %v, %v", addrs, ad.Addrs, err)
			}
		}
	}
	c := newChain(cid.DagJSON)
	draft := c.draft()
	draft.Addresses = slices.Repeat(draft.Addresses, MaxAddresses+1)
	check(draft.Sign(c.key))
	if ad := c.decode(draft); ad.Verify() != nil || len(ad.Addrs) != MaxAddresses || ad.Dropped == nil {
		t.Errorf("too many addresses: got %d, %v", len(ad.Addrs), ad.Verify())
	}
}

func TestBlockOutsideTheSchema(t *testing.T) {
	c := newChain(cid.DagJSON)
	previous := c.extend()
	block := []byte(`{"IsRm":7,"PreviousID":{"/":"` + previous.String() + `"}}`)
	if ad := must(DecodeAdvertisement(c.putBytes(block), block)); ad.Previous != previous || ad.Verify() == nil {
		t.Errorf("got %+v", ad)
	}
	for text, want := range map[string]error{
		`[]`:                               ErrMalformed,
		`{"PreviousID":7}`:                 ErrMalformed,
		`{"IsRm":`:                         ErrMalformed,
		`{"x":` + strings.Repeat("[", 999): ErrLimit,
		`{"PreviousID":{"\u002F":"z` + strings.Repeat("2", 900_000) + `"}}`: ErrLimit,
	} {
		_, err := DecodeAdvertisement(previous, []byte(text))
		wantKind(t, err, want)
	}
}

func TestOnlyAnAdvertisementsOwnFieldsShowTheStartOfAChain(t *testing.T) {
	const fields = `"Addresses":[],"ContextID":0,"Entries":0,"IsRm":7,"Metadata":0,"Provider":"","Signature":0`
	for text, want := range map[string]error{
		fields:                        nil,
		fields + `,"PreviousID":null`: nil,
		fields + `,"Note":"text"`:     nil,
		fields + `,"Before":"` + linkFor(false).String() + `"`:           ErrMalformed,
		fields + `,"PreviousId":{"/":"` + linkFor(false).String() + `"}`: ErrMalformed,
		`"Entries":[]`: ErrMalformed,
		"":             ErrMalformed,
	} {
		block := []byte("{" + text + "}")
		if _, err := DecodeAdvertisement(newChain(cid.DagJSON).putBytes(block), block); !errors.Is(err, want) {
			t.Errorf("%s: %v", block, err)
		}
	}
}

func TestVerifyTellsWhoReallySigned(t *testing.T) {
	for _, codec := range codecs {
		c, publisher, victim, forger := newChain(codec), newIdentity(2), newIdentity(3), newIdentity(4)
		draft := c.draft()
		draft.Addresses = append(draft.Addresses, "/transport-of-the-future/1")
		draft.ExtendedProvider = &schema.ExtendedProvider{Override: true, Providers: []schema.Provider{
			{ID: c.id.String()}, {ID: victim.id.String(), Addresses: []string{"/dns4/forger.example/tcp/1"}, Metadata: []byte{1}},
		}}
		check(draft.SignWithExtendedProviders(publisher.key, func(string) (crypto.PrivKey, error) { return forger.key, nil }))
		ad := c.decode(draft)
		check(ad.Verify())
		if ad.Provider != c.id || ad.Signer != publisher.id || len(ad.Addrs) != 1 || ad.Entries != cidOf(draft.Entries) ||
			!bytes.Equal(ad.ContextID, draft.ContextID) || !bytes.Equal(ad.Metadata, draft.Metadata) || !ad.Extended.Override {
			t.Errorf("got %+v", ad)
		}
		if x := ad.Extended.Providers; x[0].Signer != publisher.id || x[1].ID != victim.id || x[1].Signer != forger.id {
			t.Errorf("got %+v", x)
		}

		draft.ExtendedProvider.Providers[1].Metadata = []byte{2}
		if c.decode(draft).Verify() == nil {
			t.Error("an altered extended provider passed")
		}
	}
}

func TestExtendedProviderMayLackMetadata(t *testing.T) {
	c, mirror := newChain(cid.DagJSON), newIdentity(2)
	draft := c.draft()
	draft.ContextID, draft.Entries = nil, schema.NoEntries
	draft.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{
		{ID: c.id.String()}, {ID: mirror.id.String(), Addresses: []string{"/dns4/mirror.example/tcp/1"}},
	}}
	check(draft.SignWithExtendedProviders(c.key, func(string) (crypto.PrivKey, error) { return mirror.key, nil }))
	empty := c.get(c.put(must(draft.ToNode())))
	omitted := bytes.ReplaceAll(empty, []byte(`"Metadata":{"/":{"bytes":""}},`), nil)
	if len(omitted) == len(empty) {
		t.Fatal("no field was left out")
	}
	for _, block := range [][]byte{empty, omitted} {
		ad := must(DecodeAdvertisement(c.putBytes(block), block))
		if err := ad.Verify(); err != nil {
			t.Error(err)
		} else if x := ad.Extended.Providers; len(x[0].Metadata) > 0 || len(x[1].Metadata) > 0 {
			t.Errorf("got %+v", x)
		}
	}
}

func TestFieldsWithoutMeaningAreIgnored(t *testing.T) {
	c := newChain(cid.DagJSON)
	for name, change := range map[string]edit{
		"removal":                  func(ad *schema.Advertisement) { ad.IsRm = true },
		"override with no context": func(ad *schema.Advertisement) { ad.ContextID, ad.Entries = nil, schema.NoEntries },
	} {
		draft := c.draft()
		change(&draft)
		check(draft.Sign(c.key))
		draft.ExtendedProvider = &schema.ExtendedProvider{Override: true, Providers: []schema.Provider{{ID: c.id.String()}}}
		ad := c.decode(draft)
		if err := ad.Verify(); err != nil || ad.Extended != nil || ad.Entries.Defined() || ad.Remove != draft.IsRm {
			t.Errorf("%s: got %+v, %v", name, ad, err)
		}
	}
}

func linkFor(cbor bool) cid.Cid {
	return cid.NewCidV1(map[bool]uint64{true: cid.DagCBOR, false: cid.DagJSON}[cbor], hashes(1)[0])
}

func FuzzAdvertisement(f *testing.F) {
	for _, codec := range codecs {
		c := newChain(codec)
		f.Add(codec == cid.DagCBOR, c.get(c.extend()))
		f.Add(codec == cid.DagCBOR, c.get(c.extend()))
		draft := c.draft()
		draft.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: c.id.String()}}}
		check(draft.SignWithExtendedProviders(c.key, nil))
		f.Add(codec == cid.DagCBOR, c.decode(draft).Block)
	}
	signer := newIdentity(1).id
	f.Fuzz(func(t *testing.T, cbor bool, block []byte) {
		defer fuzzing.Bound(t, len(block))()
		agreeOnAdvertisement(t, linkFor(cbor), block)
		if ad, err := DecodeAdvertisement(linkFor(cbor), block); err == nil && ad.Verify() == nil && ad.Signer != signer {
			t.Fatalf("signed by %s", ad.Signer)
		}
	})
}

func TestAnExtendedProviderWithoutAPeerIDIsDroppedAlone(t *testing.T) {
	c, helper := newChain(cid.DagJSON), newIdentity(2)
	draft := c.draft()
	draft.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: "nonsense"}, {ID: helper.id.String()}, {ID: c.id.String()}}}
	check(draft.SignWithExtendedProviders(c.key, func(id string) (crypto.PrivKey, error) {
		return map[bool]crypto.PrivKey{true: helper.key, false: newIdentity(3).key}[id == helper.id.String()], nil
	}))
	ad := c.decode(draft)
	check(ad.Verify())
	if x := ad.Extended.Providers; ad.Dropped == nil || len(x) != 2 || x[0].ID != helper.id || x[0].Signer != helper.id || x[1].Signer != c.id {
		t.Fatalf("got %+v", x)
	}
}
