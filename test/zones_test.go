package test

import (
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestGroupsThatShareAZoneAreRefusedNamedAndMended(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	operate := func(code int, want string, args ...string) {
		t.Helper()
		ends(t, code, want, append(args, "--catalog", s.catalog, "--credentials", s.credentials)...)
	}
	await := func(code int, want string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			return hushdex(t, "status", "--catalog", s.catalog, "--credentials", s.credentials).differs(code, want)
		})
	}
	var urls []string
	nodesIn := map[rune][]*daemon{}
	startNodes := func(zones string) {
		for _, zone := range zones {
			addr, d := s.start("node", "--zone", string(zone))
			urls, nodesIn[zone] = append(urls, "http://"+addr), append(nodesIn[zone], d)
		}
	}
	ingest, _ := s.start("ingest", "--open", "--allow-private")

	startNodes("aab")
	await(1, `2 in zone "a", 1 in zone "b"\) make 0 of the first 1 groups`)
	operate(2, "--share-zones", "group", "add")
	operate(0, "done", "group", "add", "--share-zones", "--wait")
	operate(2, "cannot give each of 1 groups 3 zones", "group", "mend")
	awaitReady(t, "http://"+ingest)
	p := newProvider(t, "", "http://"+ingest)
	hashes := p.hashes(300)
	p.add("c", "m1", hashes)
	p.publish()

	startNodes("bcc")
	await(1, `(spare.*){3}`)
	operate(2, `1 in zone "b", 2 in zone "c"\) make 0 groups`, "group", "add")
	operate(0, "done", "group", "add", "--share-zones", "--wait")
	await(1, "group 1 has a majority of its nodes in zone a.*group 2 has a majority of its nodes in zone c.*group mend")

	operate(0, "in group 1; .* in group 2\nno group has two nodes in one zone", "group", "mend")
	await(0, "Healthy")
	for _, d := range nodesIn['a'] {
		check(d.cmd.Process.Kill())
	}
	p.add("c", "m2", nil)
	p.publish()
	newReader(t, urls[2:]).expect(hashes, p.record("c", "m2"))
}
