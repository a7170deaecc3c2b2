package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/status"
)

// awaitStatus waits until `hushdex status` ends with code and prints something that matches want.
func awaitStatus(t *testing.T, c *local.Cluster, code int, want string) (o outcome) {
	t.Helper()
	localtest.Eventually(t, func() error {
		o = hushdex(t, "status", "--dir", c.Dir)
		if o.code != code || !regexp.MustCompile(want).MatchString(o.stdout) {
			return fmt.Errorf("want status %d and %q, got %+v", code, want, o)
		}
		return nil
	})
	return o
}

func reportOf(t *testing.T, c *local.Cluster) (report status.Report) {
	t.Helper()
	check(json.Unmarshal([]byte(hushdex(t, "status", "--dir", c.Dir, "--json").stdout), &report))
	return report
}

// addSpares starts nodes, and waits until they are the cluster's only spares.
func addSpares(t *testing.T, c *local.Cluster, n int) []*local.Process {
	t.Helper()
	spares := must(c.AddNodes(n))
	localtest.Eventually(t, func() error {
		if o := hushdex(t, "status", "--dir", c.Dir); len(regexp.MustCompile(`  spare  `).FindAllString(o.stdout, -1)) != n {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	return spares
}

func TestAMoveWhoseNewNodesAreLostHoldsUpNothingAndIsCancelled(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	owners, p := c.Role(auth.Node), newProvider(t, "", c.URLs(auth.Ingest)[0])
	r, before, after := readerOf(t, c), p.hashes(100), p.hashes(100)
	p.add("before", "m", before)
	p.publish()
	spares := addSpares(t, c, 3)

	// With the owners frozen, the new group cannot finish before it is lost.
	for _, node := range owners {
		node.Freeze()
	}
	adding := startDaemon(t, localtest.Binary(t), "group", "add", "--wait", "--dir", c.Dir)
	adding.await("growing to 2 groups")
	destroy(spares...)
	for _, node := range owners {
		node.Thaw()
	}
	p.add("after", "m", after)
	p.publish()
	r.expect(after, p.record("after", "m"))
	awaitStatus(t, c, 1, "the move to group 2 waits .*hushdex group cancel")

	succeed(t, "group", "cancel", "--wait", "--dir", c.Dir)
	adding.await("the move was cancelled")
	awaitStatus(t, c, 0, "Healthy")
	if again := succeed(t, "group", "cancel", "--dir", c.Dir); !strings.Contains(again, "no shard is moving") {
		t.Errorf("cancelling again: %s", again)
	}

	t.Log("the cluster can still grow")
	startAll(t, spares...)
	localtest.Eventually(t, func() error {
		if o := hushdex(t, "group", "add", "--wait", "--dir", c.Dir); o.code != 0 {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	succeed(t, "group", "balance", "--wait", "--dir", c.Dir)
	if report := reportOf(t, c); len(report.Map.Groups) != 2 || report.Moving {
		t.Errorf("the map is %+v", report.Map)
	}
	r.expect(before, p.record("before", "m"))
	r.expect(after, p.record("after", "m"))
}

func TestAHandOverWhoseNewNodesAreLostIsCancelled(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	owners, p := c.Role(auth.Node), newProvider(t, "", c.URLs(auth.Ingest)[0])
	r, before, after := readerOf(t, c), p.hashes(100), p.hashes(100)
	spares := addSpares(t, c, 3)
	each := func(nodes []*local.Process, do func(*local.Process)) {
		for _, node := range nodes {
			do(node)
		}
	}

	// The new group copies only once two owners are down, so its hand-over cannot be published.
	each(owners, (*local.Process).Freeze)
	succeed(t, "group", "add", "--dir", c.Dir)
	each(spares, (*local.Process).Freeze)
	each(owners, (*local.Process).Thaw)
	p.add("before", "m", before)
	p.publish()
	r.expect(before, p.record("before", "m"))
	awaitPage(t, owners[2], "/metrics", http.StatusOK, "hushdex_node_positions_behind 0")
	each(owners[:2], (*local.Process).Kill)
	each(spares, (*local.Process).Thaw)
	localtest.Eventually(t, func() error {
		if report := reportOf(t, c); len(report.TakingOver) == 0 {
			return fmt.Errorf("the map is %+v", report.Map)
		}
		return nil
	})
	destroy(spares...)
	startAll(t, owners[:2]...)
	p.add("after", "m", after)
	p.announce()
	awaitStatus(t, c, 1, "group 2 is taking its shards over.*hushdex group cancel")

	succeed(t, "group", "cancel", "--wait", "--dir", c.Dir)
	p.await(p.head, "acknowledged")
	r.expect(before, p.record("before", "m"))
	r.expect(after, p.record("after", "m"))
	awaitStatus(t, c, 0, "Healthy")
}

func TestAGroupThatLosesTwoNodesIsMendedAsStatusSays(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	lost, p := c.Role(auth.Node)[:2], newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(100)
	p.add("c", "m1", hashes)
	p.publish()
	spares := addSpares(t, c, 3)
	destroy(lost...)
	p.add("c", "m2", nil)
	p.announce()
	awaitStatus(t, c, 1, "(?s)group 1 has one node up.*hushdex group replace.*group 1 is degraded.*room for 61[0-9]{2} MiB")
	for _, node := range lost {
		succeed(t, "group", "replace", node.Name, "--dir", c.Dir)
	}
	p.await(p.head, "acknowledged")
	newReader(t, []string{spares[0].URL}).expect(hashes, p.record("c", "m2"))
	awaitStatus(t, c, 0, "Healthy")
}

func TestAnIndexThatLosesAWholeGroupIsRebuiltAsStatusSays(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	members, nodes, p := c.Role(auth.Catalog), c.Role(auth.Node), newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(100)
	p.add("c", "m", hashes)
	p.publish()
	destroy(nodes...)
	awaitStatus(t, c, 1, "no node of group 1 is serving.*--reindex")
	localtest.Eventually(t, func() error {
		if down := metric(reportOf(t, c).LeaderURL, "hushdex_catalog_groups_down"); down != 1 {
			return fmt.Errorf("%v groups count as down", down)
		}
		return nil
	})

	backup := filepath.Join(t.TempDir(), "catalog.backup")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	destroy(members...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", members[0].Dir, "--reindex")
	startAll(t, members...)
	awaitStatus(t, c, 1, "waiting for the first 3 nodes; 0 have shown up: start the rest")
	for _, node := range nodes {
		check(node.Start())
	}
	p.await(p.head, "acknowledged")
	succeed(t, "catalog", "open", "--dir", c.Dir)
	readerOf(t, c).expect(hashes, p.record("c", "m"))
}

func TestACatalogThatLosesItsMajorityIsMendedAsStatusSays(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Members: 5})
	lost, p := c.Role(auth.Catalog)[:3], newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(100)
	p.add("c", "m1", hashes)
	p.publish()
	destroy(lost...)
	awaitStatus(t, c, 2, "hears nothing from .*"+lost[2].Mesh+".*empty folder at the same address")
	startAll(t, lost...)
	p.add("c", "m2", nil)
	p.publish()
	readerOf(t, c).expect(hashes, p.record("c", "m2"))
	awaitStatus(t, c, 0, "Healthy")
}
