package fetch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/ingest/schema"
)

func TestASignatureCountsOnlyForWhatItWasMadeFor(t *testing.T) {
	c := newChain(cid.DagJSON)
	honest := c.draft()
	honest.ExtendedProvider = &schema.ExtendedProvider{Override: true, Providers: []schema.Provider{{ID: honest.Provider, Addresses: honest.Addresses}}}
	check(honest.SignWithExtendedProviders(c.key, nil))
	check(c.decode(honest).Verify())

	removal, own := honest, honest.ExtendedProvider.Providers[0]
	removal.Addresses, removal.Metadata = append([]string{"context" + own.ID}, own.Addresses...), nil
	removal.ContextID, removal.IsRm, removal.Signature, removal.ExtendedProvider = []byte("another"), true, own.Signature, nil

	asList := honest
	asList.Addresses, asList.Metadata, asList.ExtendedProvider = []string{"context" + own.ID}, []byte("m"), nil
	check(asList.Sign(c.key))
	asList.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: own.ID, Metadata: []byte("m"), Signature: asList.Signature}}}

	for name, forged := range map[string]schema.Advertisement{"a list's entry as a removal": removal, "an advertisement as a list's entry": asList} {
		if _, err := forged.VerifySignature(); err != nil {
			t.Fatalf("%s does not get past go-libipni: %v", name, err)
		}
		if err := c.decode(forged).Verify(); err == nil || !strings.Contains(err.Error(), "payload type") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// hosted returns what counts of an advertisement that another publisher serves.
func hosted(t *testing.T, c *chain, signed schema.Advertisement) string {
	ad := c.decode(signed)
	if localNetwork(t).Client(newIdentity(2).id).RestoreBorders(ad); ad.Verify() != nil {
		return "invalid"
	} else if ad.Extended != nil {
		return fmt.Sprintf("%v %x", ad.Extended.Providers[0].Addrs, ad.Extended.Providers[0].Metadata)
	}
	return fmt.Sprintf("%v %x", ad.Addrs, ad.Metadata)
}

func TestAHostMovesNoBorderBetweenSignedFields(t *testing.T) {
	addrs, c := []string{"/dns4/a.example/tcp/443/https", "/ip4/8.8.8.8/tcp/4001"}, newChain(cid.DagJSON)
	for name, shape := range map[string]edit{
		"addition":     func(*schema.Advertisement) {},
		"private code": func(ad *schema.Advertisement) { ad.Metadata = []byte("\x80\x80\xf8\x01x") },
		"HTTP's code":  func(ad *schema.Advertisement) { ad.Metadata = []byte("\xe0\x03") },
		"removal":      func(ad *schema.Advertisement) { ad.IsRm, ad.Metadata = true, nil },
		"new address":  func(ad *schema.Advertisement) { ad.Entries, ad.Metadata = schema.NoEntries, nil },
		"extended": func(ad *schema.Advertisement) {
			ad.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: ad.Provider, Addresses: addrs, Metadata: ad.Metadata}}}
		},
	} {
		ad := c.draft()
		ad.Addresses = addrs
		shape(&ad)
		check(ad.SignWithExtendedProviders(c.key, nil))
		want, cutAddrs, cutMetadata := hosted(t, c, ad), &ad.Addresses, &ad.Metadata
		if !strings.HasPrefix(want, fmt.Sprint(addrs)) {
			t.Fatalf("%s reads as %s", name, want)
		} else if x := ad.ExtendedProvider; x != nil {
			cutAddrs, cutMetadata = &x.Providers[0].Addresses, &x.Providers[0].Metadata
		}
		text, joined := len(addrs[0])+len(addrs[1]), addrs[0]+addrs[1]+string(*cutMetadata)
		for second := range text + 1 { // JSON has no room for metadata's bytes in an address.
			for first := 0; first <= second; first += 3 {
				*cutAddrs, *cutMetadata = []string{joined[:first], joined[first:second]}, []byte(joined[second:])
				if got := hosted(t, c, ad); got != want {
					t.Fatalf("%s, cut as %q and %q, reads as %s", name, *cutAddrs, *cutMetadata, got)
				}
			}
		}
	}
}

func TestAHostedAdvertisementThatIsNotWellFormedKeepsItsFields(t *testing.T) {
	c := newChain(cid.DagJSON)
	for _, addrs := range [][]string{nil, {"/ip4/8.8.8.8/tcp/400", "junk"}, {"/dns4/dns/tcp/1"}, {"/dns4/a.example/tcp/1", "/p2p-circuit"},
		{"/ip6zone/a/ip6/2001:db8::1/tcp/1"}, {"/dns4/a.example/https/http-path/p"}} {
		for _, metadata := range []string{"m", "1", "café", "\x80\x12"} {
			ad := c.draft()
			ad.Addresses, ad.Metadata = addrs, []byte(metadata)
			check(ad.Sign(c.key))
			if own, got := c.decode(ad), hosted(t, c, ad); got != fmt.Sprintf("%v %x", own.Addrs, own.Metadata) {
				t.Errorf("%q and %q read as %s", addrs, metadata, got)
			}
		}
	}
}
