package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ipni/go-libipni/find/model"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// extension returns the next advertisement, which names an extended provider for one context or, without a context ID, for all.
func (p *provider) extension(contextID string, override bool, extra *provider, metadata string) schema.Advertisement {
	ad := p.draft(contextID, "", schema.NoEntries, false)
	ad.ExtendedProvider = &schema.ExtendedProvider{Override: override, Providers: []schema.Provider{
		{ID: p.id.String(), Addresses: p.addrs},
		{ID: extra.id.String(), Addresses: extra.addrs, Metadata: []byte(metadata)},
	}}
	keys := map[string]crypto.PrivKey{p.id.String(): p.key, extra.id.String(): extra.key}
	check(ad.SignWithExtendedProviders(p.key, func(id string) (crypto.PrivKey, error) { return keys[id], nil }))
	return ad
}

func (p *provider) extendWith(contextID string, override bool, extra *provider, metadata string) {
	p.extend(p.extension(contextID, override, extra, metadata))
	p.publish()
}

func TestExtendedProviders(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, c *local.Cluster) {
		ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
		p, everywhere, here := newProvider(t, "main", ingest), newProvider(t, "everywhere", ingest), newProvider(t, "here", ingest)
		a, b := p.hashes(3), p.hashes(3)
		p.add("a", "ma", a)
		p.add("b", "mb", b)

		p.extendWith("", false, everywhere, "chain")
		r.expect(a, p.record("a", "ma"), everywhere.record("a", "chain"))

		p.extendWith("a", false, here, "context")
		r.expect(a, p.record("a", "ma"), everywhere.record("a", "chain"), here.record("a", "context"))

		p.extendWith("a", true, here, "context")
		r.expect(a, p.record("a", "ma"), here.record("a", "context"))
		r.expect(b, p.record("b", "mb"), everywhere.record("b", "chain"))
	})
}

// listItself makes the next advertisement, in which the provider is its own extended provider for one context.
func (p *provider) listItself(contextID, metadata string, addrs []string) {
	ad := p.draft(contextID, "", schema.NoEntries, false)
	ad.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: p.id.String(), Addresses: addrs, Metadata: []byte(metadata)}}}
	check(ad.SignWithExtendedProviders(p.key, nil))
	p.extend(ad)
}

func TestAProviderInItsOwnListLosesNoAddress(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Format: index.IPNI, Nodes: 3})
	ingest, r := c.URLs(auth.Ingest)[0], readerOf(t, c)
	p := newProvider(t, "", ingest)
	omitted, further, repeated, second := p.hashes(4), p.hashes(4), p.hashes(4), p.newAddrs()
	p.add("omitted", "m", omitted)
	p.listItself("omitted", "other", nil)
	p.add("further", "m", further)
	p.listItself("further", "", second)
	p.add("repeated", "m", repeated)
	p.listItself("repeated", "", p.addrs)

	for range 2 { // the second time, the provider has moved
		p.publish()
		r.expect(omitted, p.record("omitted", "m"), p.record("omitted", "other"))
		r.expect(further, p.record("further", "m"), describe(p.id, []byte("further"), []byte("m"), second))
		r.expect(repeated, p.record("repeated", "m"))

		// IPNI's own reader takes the lists from here.
		localtest.Eventually(t, func() error {
			sets := must(getJSON[model.ProviderInfo](ingest + "/providers/" + p.id.String())).ExtendedProviders.Contextual
			i := slices.IndexFunc(sets, func(s model.ContextualExtendedProviders) bool { return s.ContextID == "omitted" })
			if i < 0 || fmt.Sprint(sets[i].Providers[0].Addrs) != fmt.Sprint(p.addrs) {
				return fmt.Errorf("/providers lists %v, want %v", sets, p.addrs)
			}
			return nil
		})
		p.addrs = p.newAddrs()
		p.add("", "", nil)
	}
}

func TestOneAllowedPublisherForSeveralProviders(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	ingest := c.URLs(auth.Ingest)[0]
	publisher := newProvider(t, "publisher", ingest)
	hashes := publisher.hashes(3)
	var want []string
	for _, name := range []string{"first", "second", "stranger"} {
		p, state := newProvider(t, name, ingest), "rejected"
		if name != "stranger" {
			if o := hushdex(t, "provider", "allow-publisher", p.id.String(), publisher.id.String(), "--dir", c.Dir); o.code != 0 {
				t.Fatalf("%+v", o)
			}
			state, want = "acknowledged", append(want, p.record("c", name))
		}
		ad := publisher.draft("c", name, publisher.entries(hashes), false)
		ad.Provider, ad.Addresses = p.id.String(), p.addrs
		check(ad.Sign(publisher.key))
		publisher.extend(ad)
		publisher.announce()
		publisher.await(publisher.head, state)
	}
	readerOf(t, c).expect(hashes, want...)
}
