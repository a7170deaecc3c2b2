package test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// awaitNamedAnswers looks up until every public server has given an encapsulated answer that names records.
func awaitNamedAnswers(t *testing.T, c *local.Cluster, lookUp func()) {
	t.Helper()
	const named = "hushdex_sealed_named_total"
	for _, url := range c.PublicURLs() {
		before := metric(url, named)
		localtest.Eventually(t, func() error {
			if lookUp(); metric(url, named) == before {
				return errors.New("no answer has named records")
			}
			return nil
		})
	}
}

func TestAGatewaysCopyThroughRelaysAcrossAnElectionAndARestore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2})
	succeed(t, "catalog", "small-contexts", "0", "--dir", c.Dir) // since only large ones are held
	p, r := newProvider(t, "", c.URLs(auth.Ingest)[0]), &reader{t: t}
	hashes := p.hashes(2000)
	kept, changed := hashes[:1000], hashes[1000:]
	p.add("removed", "m", changed)
	p.add("changed", "m", changed)
	p.add("kept", "m", kept)
	p.publish()
	relays := []string{startRelay(t, c.PublicURLs()...), startRelay(t, c.PublicURLs()...)}
	r.add(nil, client.Options{Relays: relays, RecordsBytes: 1 << 20})
	awaitNamedAnswers(t, c, func() { r.find(hashes[0]) })
	p.remove("removed")
	round := 0
	showsChanges := func() {
		t.Helper()
		for range 3 {
			round++
			p.add("changed", fmt.Sprint(round), nil)
			p.publish()
			r.expect(changed[:20], p.record("changed", fmt.Sprint(round)))
			r.expect(kept[:20], p.record("kept", "m"))
		}
	}
	showsChanges()

	restarted := append(slices.Clone(c.Role(auth.Catalog)), c.Role(local.Front)[0])
	for _, process := range restarted {
		process.Kill()
	}
	startAll(t, restarted...)
	awaitNamedAnswers(t, c, func() { r.find(hashes[0]) })
	p.addrs = p.newAddrs()
	showsChanges()
	for _, relay := range relays {
		streamed, posted := metric(relay, `hushdex_relay_forwarded_total{way="stream"}`), metric(relay, `hushdex_relay_forwarded_total{way="post"}`)
		if streamed < 50 || streamed < posted {
			t.Errorf("a relay sent %v requests on streams, and %v as POSTs", streamed, posted)
		}
	}

	backup := t.TempDir() + "/backup"
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	destroy(c.Processes...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--same-index")
	for _, process := range c.Processes {
		check(process.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(0, "is open") })
	showsChanges()
	awaitNamedAnswers(t, c, func() { r.expect(changed[:1], p.record("changed", fmt.Sprint(round))) })
	showsChanges()
}

func TestGatewaysShareTheirRelaysCopyAcrossARestartAndANewKey(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2})
	succeed(t, "catalog", "small-contexts", "0", "--dir", c.Dir) // since only large ones are held
	p, r := newProvider(t, "", c.URLs(auth.Ingest)[0]), &reader{t: t}
	hashes := p.hashes(100)
	p.add("changed", "m", hashes)
	p.publish()
	relay := startRelay(t, c.PublicURLs()...)
	gateway := startGatewayWith(t, "--relay", relay)
	awaitNamedAnswers(t, c, func() { must(get(gateway + "/cid/" + exampleCID)) })

	r.add(nil, client.Options{Relay: relay, SharedRecordsBytes: client.GatewayRecordsBytes})
	awaitNamedAnswers(t, c, func() { r.find(hashes[0]) })
	round := 0
	showsChangesFor := func(d time.Duration) {
		t.Helper()
		for end := time.Now().Add(d); time.Now().Before(end); round++ {
			p.addrs = p.newAddrs()
			p.add("changed", fmt.Sprint(round), nil)
			p.publish()
			r.expect(hashes[:20], p.record("changed", fmt.Sprint(round)))
		}
	}
	showsChangesFor(time.Second)
	front := c.Role(local.Front)[0]
	front.Kill()
	startAll(t, front)
	showsChangesFor(time.Second)
	succeed(t, "key", "rotate", "--dir", c.Dir)
	succeed(t, "key", "retire", "--dir", c.Dir)
	showsChangesFor(2 * time.Second)
	awaitNamedAnswers(t, c, func() { r.expect(hashes[:1], p.record("changed", fmt.Sprint(round-1))) })
}
