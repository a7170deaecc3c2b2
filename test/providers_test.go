package test

import (
	"errors"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAppsThatHoldTheProvidersSeeEveryChangeAtOnce(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	ingest, urls := c.URLs(auth.Ingest)[0], []string{c.URLs(local.Front)[0], c.URLs(auth.Node)[0]}
	steady, moving, r := newProvider(t, "steady", ingest), newProvider(t, "moving", ingest), &reader{t: t}
	hashes := steady.hashes(100)
	for _, p := range []*provider{steady, moving} {
		p.add("c", "m", hashes)
		p.publish()
	}
	for _, url := range urls {
		r.add([]string{url}, client.Options{OnlyGivenURLs: true})
	}
	want := []string{steady.record("c", "m"), moving.record("c", "m")}
	for _, url := range urls {
		localtest.Eventually(t, func() error {
			if r.expect(hashes, want...); metric(url, "hushdex_lookups_naming_providers_total") < 100 {
				return errors.New("few answers have named providers")
			}
			return nil
		})
	}
	late := newProvider(t, "late", ingest)
	late.add("c", "m", hashes)
	late.publish()
	for range 3 {
		moving.addrs = moving.newAddrs()
		moving.add("c", "m", nil)
		moving.publish()
		r.expect(hashes, steady.record("c", "m"), moving.record("c", "m"), late.record("c", "m"))
	}
}
