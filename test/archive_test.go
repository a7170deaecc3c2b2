package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

// An archivedCluster has an archive, a provider and a reader.
type archivedCluster struct {
	*local.Cluster
	t   *testing.T
	url string
	// folder is the archive's, unless it is in S3. env is what a command needs to reach that.
	folder  string
	env     []string
	members []*local.Process
	p       *provider
	r       *reader
}

func startArchived(t *testing.T, o local.Options) *archivedCluster {
	c := &archivedCluster{t: t, folder: filepath.Join(t.TempDir(), "archive")}
	c.url = "file://" + c.folder
	o.Archive = c.url
	c.start(o)
	return c
}

func (c *archivedCluster) start(o local.Options) {
	if o.Prepare == nil {
		o.Prepare = func(p *local.Process) { p.Env = append(p.Env, c.env...) }
	}
	c.Cluster = localtest.Start(c.t, o)
	c.members, c.p = c.Role(auth.Catalog), newProvider(c.t, "", c.URLs(auth.Ingest)[0])
	c.r = newReader(c.t, append(c.URLs(auth.Node), c.URLs(local.Front)...))
}

// key returns the one by which the cluster's credential unlocks an archive.
func (c *archivedCluster) key() *archive.Key {
	return must(admin.ArchiveKeys(must(mesh.LoadCredential(c.Credentials(), auth.Catalog))))[0]
}

// unlock opens an archive that is in a folder.
func (c *archivedCluster) unlock() archive.Archive {
	return must(archive.New(must(objects.Open(c.t.Context(), c.url))).Unlock(c.t.Context(), c.key()))
}

// offline runs a command that opens the archive itself, and checks how it ends.
func (c *archivedCluster) offline(code int, want string, args ...string) {
	c.t.Helper()
	o := run(c.t, slices.Concat([]string{"env"}, c.env, []string{localtest.Binary(c.t)}, args, []string{"--archive", c.url, "--credentials", c.Credentials()})...)
	if o.code != code || !strings.Contains(o.stdout+o.stderr, want) {
		c.t.Fatalf("%q: %+v, want status %d and %q", args, o, code, want)
	}
}

func (c *archivedCluster) restore(code int, want string, flags ...string) {
	c.t.Helper()
	c.offline(code, want, append([]string{"catalog", "restore", "--nodes-stopped", "--dir", c.members[0].Dir}, flags...)...)
}

// loseCatalog destroys the members, and kills the nodes so that a restore need not wait for them. The workers go on.
func (c *archivedCluster) loseCatalog() {
	destroy(c.members...)
	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
}

func (c *archivedCluster) order(code int, want string, args ...string) {
	c.t.Helper()
	ends(c.t, code, want, append(args, "--dir", c.Dir)...)
}

// publish adds a context, and returns a check that lookups have it.
func (c *archivedCluster) publish(name string) (expect func()) {
	hashes := c.p.hashes(50)
	c.p.add(name, "m", hashes)
	c.p.publish()
	return func() {
		c.t.Helper()
		c.r.expect(hashes, c.p.record(name, "m"))
	}
}

func (c *archivedCluster) status() (s control.Status) {
	localtest.Eventually(c.t, func() error {
		if err := json.Unmarshal([]byte(hushdex(c.t, "status", "--json", "--dir", c.Dir).stdout), &s); err != nil || s.Leader != "" {
			return err
		}
		return errors.New("no leader")
	})
	return s
}

func (c *archivedCluster) leader() *local.Process {
	leader := string(c.status().Leader)
	return c.members[slices.IndexFunc(c.members, func(p *local.Process) bool { return p.Mesh == leader })]
}

// goAway makes a provider serve none of its blocks so far.
func (p *provider) goAway() {
	p.blocks.Clear()
}

func TestACatalogComesBackFromItsArchiveExactly(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Fronts: 1})
	p, banned := c.p, newProvider(t, "banned", c.URLs(auth.Ingest)[0])
	kept, removed := p.hashes(200), p.hashes(20)
	p.add("kept", "m", kept)
	p.add("removed", "m", removed)
	p.remove("removed")
	banned.add("c", "m", kept)
	p.publish()
	banned.publish()
	c.order(0, "", "provider", "deny", banned.id.String())
	c.order(0, "Denied: 1", "content", "deny", cidOf(kept[0]))
	c.order(0, "", "key", "rotate")
	c.order(0, "", "key", "retire")
	c.order(0, "can be restored", "archive", "verify")
	awaitStatus(t, c.Cluster, 0, `Healthy.*Archived to \d+, 0s behind; the table's copy is`)
	pin, checks := pinOf(t, c.Cluster), []func(){}

	for round := range 2 { // the second time across the first one's takeover
		checks = append(checks, c.publish(fmt.Sprint("last", round)))
		c.loseCatalog()
		p.goAway()
		banned.goAway()
		c.offline(0, "can be restored", "archive", "verify")
		c.restore(0, "Restored the catalog")
		startAll(t, c.Processes...)
		awaitStatus(t, c.Cluster, 0, "Healthy")
		c.r.expectDenied(kept[0])
		c.r.expect(kept[1:], p.record("kept", "m"))
		c.r.expect(removed)
		for _, expect := range checks {
			expect()
		}
		p.await(p.head, "acknowledged")
		if now := pinOf(t, c.Cluster); now != pin {
			t.Fatalf("the pin %s has become %s", pin, now)
		}
	}
	for _, node := range slices.Concat(c.Role(auth.Node), c.Role(local.Front)) {
		if log := string(must(os.ReadFile(node.Log))); strings.Contains(log, "copying") {
			t.Errorf("%s had to copy:\n%s", node.Name, log)
		}
	}

	t.Log("damage is named, and restores nothing")
	c.publish("after")()
	c.order(0, "can be restored", "archive", "verify")
	segments := must(filepath.Glob(filepath.Join(c.folder, "log/*/*/*")))
	c.loseCatalog()
	victim := segments[len(segments)/2]
	check(os.Remove(victim))
	name := must(filepath.Rel(c.folder, victim))
	c.offline(1, name+" is missing", "archive", "verify")
	c.restore(2, name+" is missing")
}

func TestAnArchiveShowsNothing(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	secrets, hashes := exercise(t, c.Cluster)
	c.order(0, "whole new copy", "archive", "snapshot")
	if leaks, size := secrets.findInFiles(c.folder); leaks != nil || size == 0 {
		t.Fatalf("in %d bytes: %q", size, leaks)
	}

	whole := c.unlock()
	tail := must(whole.Tail(t.Context()))
	table := must(whole.NewestCopy(t.Context(), archive.TableCopy, tail.Attachment))
	forCatalog, content := must(io.ReadAll(whole.ReadPiece(t.Context(), table.Folder, table.Pieces[0]))), scanner{}
	state := must(logstate.Read(must(raftlog.ReadExcerpt(bytes.NewReader(forCatalog), [][]byte{logstate.StateKey}))))
	secrets.add("the sealing secret", state.Sealing.Secret[:])
	for s, err := range whole.LogOf(t.Context(), table, tail) {
		forCatalog = append(forCatalog, must(proto.Marshal(must(s, err).Segment))...)
	}
	for _, hash := range hashes {
		content.addHash(hash)
	}
	if what := content.find(forCatalog); what != "" || secrets.find(forCatalog) == "" {
		t.Errorf("the catalog's part has %q, or the scan misses its plaintext", what)
	}

	node := whole.OfNode(whole.NodeAccess())
	forNode := must(io.ReadAll(node.ReadPiece(t.Context(), table.Folder, table.Pieces[0])))
	for s, err := range node.LogOf(t.Context(), table, tail) {
		forNode = append(forNode, must(proto.Marshal(must(s, err).Segment))...)
	}
	entries := must(node.NewestCopy(t.Context(), archive.IndexCopy, tail.Attachment))
	for _, piece := range entries.Pieces {
		forNode = append(forNode, must(io.ReadAll(node.ReadPiece(t.Context(), entries.Folder, piece)))...)
	}
	if what := secrets.find(forNode); what != "" || len(forNode) < len(hashes)*index.KeySize {
		t.Errorf("the %d bytes that a node can open have %q", len(forNode), what)
	}
}

func TestChangesWaitForTheArchiveAndLookupsDoNot(t *testing.T) {
	t.Parallel()
	s3 := s3test.StartSeaweedFS(t)
	c := &archivedCluster{t: t, url: s3.URL("cluster"), env: s3.Environment()}
	c.start(local.Options{Nodes: 3, Archive: c.url})
	expectFirst := c.publish("first")

	// held announces a context that must not show while the store has a fault.
	held := func(name string, fault s3test.Fault, why string) []multihash.Multihash {
		t.Helper()
		s3.Play(fault)
		hashes := c.p.hashes(20)
		c.p.add(name, "m", hashes)
		c.p.announce()
		awaitStatus(t, c.Cluster, 1, "nothing is being acknowledged: "+why+".*archive detach")
		if s := c.status(); slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Position > s.Archive.Archived }) {
			t.Fatalf("a node is ahead of the archive: %+v", s)
		}
		if lag := metric(c.leader().URL, "hushdex_catalog_archive_lag_seconds"); lag < 1 {
			t.Fatalf("the lag is %v s", lag)
		}
		expectFirst()
		c.r.expect(hashes)
		return hashes
	}

	hashes := held("full", s3test.Full, "the archive cannot be written.*InsufficientStorage")
	leader := c.leader()
	leader.Kill()
	startAll(t, leader)
	expectFirst()
	c.r.expect(hashes)
	s3.Play(s3test.Slow(100 * time.Millisecond))
	c.p.await(c.p.head, "acknowledged")
	c.r.expect(hashes, c.p.record("full", "m"))

	hashes = held("away", s3test.Away, "the archive")
	s3.Play(nil)
	c.p.await(c.p.head, "acknowledged")
	c.r.expect(hashes, c.p.record("away", "m"))

	t.Log("a step that the archive lacks is lost with the catalog, and is fetched again")
	hashes = held("lost", s3test.Hung, "the archive")
	c.loseCatalog()
	s3.Play(nil)
	c.restore(0, "Restored the catalog")
	startAll(t, c.Processes...)
	expectFirst()
	c.p.publish()
	c.r.expect(hashes, c.p.record("lost", "m"))

	t.Log("the operator goes on without it")
	hashes = held("detached", s3test.Full, "the archive")
	c.order(0, "not marked as detached yet", "archive", "detach")
	c.p.await(c.p.head, "acknowledged")
	c.r.expect(hashes, c.p.record("detached", "m"))
	c.offline(1, "only an old backup", "archive", "verify") // by admin/orders
	s3.Play(nil)
	awaitStatus(t, c.Cluster, 0, `The archive is detached\.`)
	check(os.Remove(c.Admin().OrdersFile()))
	c.offline(2, "only an old backup", "catalog", "restore", "--nodes-stopped", "--dir", t.TempDir())
	c.order(0, "attached, and complete", "archive", "attach")
	c.publish("attached")()
	c.offline(0, "can be restored", "archive", "verify")
}

func TestARestoreStopsACatalogThatStillRuns(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	expect, restored := c.publish("first"), t.TempDir()
	c.offline(0, "can be restored", "archive", "verify") // A drill changes nothing.
	expectSecond := c.publish("second")
	c.offline(0, "Restored the catalog", "catalog", "restore", "--dir", restored)
	hashes := c.p.hashes(10)
	c.p.add("third", "m", hashes)
	c.p.announce()
	awaitStatus(t, c.Cluster, 1, "has taken this one's place")
	localtest.Eventually(t, func() error {
		if records, err := c.r.clients[0].Find(t.Context(), hashes[0]); len(records) > 0 {
			t.Fatal("the old catalog has published")
		} else if !isRefusal(err) {
			return fmt.Errorf("the old catalog's nodes answer: %w", err)
		}
		return nil
	})

	destroy(c.members...) // The nodes and the workers go on.
	check(os.Rename(restored, c.members[1].Dir))
	startAll(t, c.Processes...)
	expect()
	expectSecond()
	c.p.publish()
	c.r.expect(hashes, c.p.record("third", "m"))
}

func TestARunningClusterGainsAnArchive(t *testing.T) {
	t.Parallel()
	c := &archivedCluster{t: t, url: "file://" + t.TempDir()}
	c.start(local.Options{Nodes: 3})
	awaitStatus(t, c.Cluster, 0, "No archive")
	c.order(2, "has no archive", "archive", "verify")
	var checks []func()
	for i, member := range c.members {
		checks = append(checks, c.publish(fmt.Sprint("context", i)))
		member.Stop()
		member.SetFlags("--archive", c.url)
		startAll(t, member)
	}
	awaitStatus(t, c.Cluster, 1, `entries cannot be copied to the archive: node "node-.": it was started without --archive`)
	c.order(1, "no complete copy", "archive", "verify")
	for _, node := range c.Role(auth.Node) {
		node.Stop()
		node.SetFlags("--archive", c.url)
		startAll(t, node)
	}
	awaitStatus(t, c.Cluster, 0, "the table's copy is .* old, and the entries' ")
	checks = append(checks, c.publish("archived"))

	t.Log("members that are started empty by mistake leave the archive alone")
	c.loseCatalog()
	for _, member := range c.members {
		check(member.Start())
	}
	awaitStatus(t, c.Cluster, 1, "belongs to cluster.*catalog restore --archive")
	c.loseCatalog()
	c.restore(0, "Restored the catalog")
	startAll(t, c.Processes...)
	for _, expect := range checks {
		expect()
	}

	t.Log("without the nodes' folders, the chains are read again")
	c.order(0, "Denied: 1", "content", "deny", exampleCID)
	destroy(slices.Concat(c.members, c.Role(auth.Node))...)
	c.restore(0, "creates a new cluster", "--reindex", "--same-index")
	for _, p := range slices.Concat(c.members, c.Role(auth.Node)) {
		if p.Role == auth.Catalog {
			p.SetFlags("--archive", c.url+"/second")
		}
		check(p.Start())
	}
	localtest.Eventually(t, func() error {
		if o := hushdex(t, "catalog", "open", "--dir", c.Dir); o.code != 0 {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	for _, expect := range checks {
		expect()
	}
	c.r.expectDenied(cid.MustParse(exampleCID).Hash())
}

func TestWorkersThatOutliveARestoreFollowNewPublishers(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.publish("first")
	time.Sleep(2 * time.Second) // The last publication is then archived too, so the restored catalog has published no less.
	check(os.Rename(c.folder, c.folder+".away"))
	for i, from := 0, c.status().Committed; c.status().Committed < from+60; i++ { // positions that the restored log will use again
		for j := range 10 {
			lost := newProvider(t, fmt.Sprint("lost", i, j), c.p.ingest)
			lost.add("c", "m", lost.hashes(1))
			lost.announce()
		}
	}
	c.loseCatalog()
	check(errors.Join(os.RemoveAll(c.folder), os.Rename(c.folder+".away", c.folder)))
	c.restore(0, "Restored the catalog")
	startAll(t, c.Processes...)
	late := newProvider(t, "late", c.p.ingest)
	hashes := late.hashes(5)
	late.add("c", "m", hashes)
	late.publish()
	c.r.expect(hashes, late.record("c", "m"))
}
