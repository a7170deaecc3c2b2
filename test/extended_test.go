package test

import (
	"testing"

	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"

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
