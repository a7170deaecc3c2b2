package test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

// aroundACopy gives the cluster additions, removals and orders, both before a copy of the
// entries and after it. Its providers then go away. It returns a check that lookups show all that.
func (c *archivedCluster) aroundACopy() (expect func()) {
	p, banned := c.p, newProvider(c.t, "banned", c.p.ingest)
	kept, changed, removedEarly, removedLate, late := p.hashes(2000), p.hashes(10), p.hashes(10), p.hashes(10), p.hashes(100)
	p.add("kept", "m", kept)
	p.add("changed", "old", changed)
	p.add("early", "m", removedEarly)
	p.add("removed late", "m", removedLate)
	p.remove("early")
	banned.add("c", "m", kept[:100])
	p.publish()
	banned.publish()
	c.order(0, "Denied: 1", "content", "deny", cidOf(kept[0]))
	c.order(0, "whole new copy", "archive", "snapshot")

	p.add("late", "m", late)
	p.add("changed", "new", nil)
	p.remove("removed late")
	p.publish()
	c.order(0, "Denied: 1", "content", "deny", cidOf(kept[1]))
	c.order(0, "", "provider", "deny", banned.id.String())
	c.order(0, "", "key", "rotate")
	c.order(0, "", "key", "retire")
	p.goAway()
	banned.goAway()
	pin := pinOf(c.t, c.Cluster)
	return func() {
		c.t.Helper()
		awaitStatus(c.t, c.Cluster, 0, "Healthy")
		c.r.expectDenied(kept[:2]...)
		c.r.expect(kept[2:300], p.record("kept", "m"))
		c.r.expect(changed, p.record("changed", "new"))
		c.r.expect(late, p.record("late", "m"))
		c.r.expect(slices.Concat(removedEarly, removedLate))
		if now := pinOf(c.t, c.Cluster); now != pin {
			c.t.Fatalf("the pin %s has become %s", pin, now)
		}
	}
}

func (c *archivedCluster) group(i int) []*local.Process {
	m := c.status().Map
	return slices.DeleteFunc(c.Role(auth.Node), func(p *local.Process) bool { return m.GroupOf(p.Name) != m.Groups[i].ID })
}

// moveNodes gives every node other addresses for its next start.
func (c *archivedCluster) moveNodes() {
	nodes := c.Role(auth.Node)
	ports := must(local.ReservePorts(2 * len(nodes)))
	c.t.Cleanup(ports.Release)
	for i, p := range nodes {
		listen := fmt.Sprint("127.0.0.1:", ports.Base+2*i)
		p.URL, p.Mesh = "http://"+listen, fmt.Sprint("127.0.0.1:", ports.Base+2*i+1)
		p.SetFlags("--listen", listen, "--mesh", p.Mesh)
	}
	c.r = newReader(c.t, append(c.URLs(auth.Node), c.URLs(local.Front)...))
}

func TestEverythingAndThenOneGroupComeBackFromTheArchive(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 6, Fronts: 1})
	expect := c.aroundACopy()
	destroy(c.Processes...)
	check(os.Remove(c.Admin().OrdersFile()))
	c.offline(0, "the entries of", "archive", "verify")
	c.restore(0, "Restored the catalog")
	c.moveNodes()
	startAll(t, slices.Concat(c.members, c.Role(auth.Node))...)
	c.order(0, "", "catalog", "ended", "--all")
	startAll(t, c.Processes...)
	expect()
	expectLater := c.publish("later")
	c.p.goAway()

	t.Log("a damaged part is named, and its slots give errors while the other group answers")
	lost, part := c.group(0), must(filepath.Glob(filepath.Join(c.folder, "index/*/slots-0000-*/000000")))
	victim := slices.Max(part)
	sound := must(os.ReadFile(victim))
	check(os.Truncate(victim, int64(len(sound)-1)))
	destroy(lost...)
	awaitStatus(t, c.Cluster, 1, "empty folders, and they restore from the archive")
	for _, p := range lost {
		check(p.Start())
	}
	awaitStatus(t, c.Cluster, 1, "cannot be restored from the archive: archive object "+must(filepath.Rel(c.folder, victim))+" is cut short")
	refused := 0
	for _, hash := range c.p.hashes(16) {
		if _, err := c.r.clients[0].Find(t.Context(), hash); isRefusal(err) {
			refused++
		}
	}
	if refused == 0 || refused == 16 {
		t.Fatalf("%d of 16 lookups were refused", refused)
	}
	check(os.WriteFile(victim, sound, 0o600))
	expect()
	expectLater()
	if !slices.ContainsFunc(lost, func(p *local.Process) bool {
		return strings.Count(string(must(os.ReadFile(p.Log))), "so it is restored from the archive") >= 2
	}) {
		t.Error("the group did not need the archive")
	}
}

func TestADamagedCopyOfTheEntriesIsFoundAndReplaced(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Catalog {
			p.SetFlags("--archive-history", "0")
		}
	}})
	c.publish("first")
	c.order(0, "whole new copy", "archive", "snapshot")
	// The audit that follows a copy may find the damage first. Only nodes can make a new copy, so they wait until each verify has seen it.
	for _, node := range c.Role(auth.Node) {
		node.Freeze()
	}
	victim := slices.Max(must(filepath.Glob(filepath.Join(c.folder, "index/*/slots-*/000000"))))
	check(os.Remove(victim))
	missing := must(filepath.Rel(c.folder, victim)) + " is missing"
	c.offline(1, missing, "archive", "verify")
	c.order(1, missing, "archive", "verify")
	c.order(1, missing, "archive", "verify") // By now the leader surely knows.
	for _, node := range c.Role(auth.Node) {
		node.Thaw()
	}
	awaitStatus(t, c.Cluster, 0, "Healthy")
	c.order(0, "can be restored", "archive", "verify")
	localtest.Eventually(t, func() error {
		if copies := must(filepath.Glob(filepath.Join(c.folder, "index/*/slots-*/000000"))); len(copies) != 1 || len(must(filepath.Glob(filepath.Join(c.folder, "index/*/manifest")))) != 1 {
			return fmt.Errorf("the copies are %q", copies)
		}
		return nil
	})
}

func TestCopiesAndRestoresOutlastKillsAndAFailingStore(t *testing.T) {
	t.Parallel()
	s3 := s3test.StartSeaweedFS(t)
	c := &archivedCluster{t: t, url: s3.URL("cluster"), env: s3.Environment()}
	c.start(local.Options{Nodes: 3, Format: index.IPNI, Archive: c.url})
	nodes, expectFirst := c.Role(auth.Node), c.publish("first")
	c.order(0, "the entries of", "archive", "verify")
	leader := c.leader()
	slow := s3test.Slow(300 * time.Millisecond)
	beforeKills, killed := context.WithCancel(t.Context())
	defer killed()
	s3.Play(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/slots-") { // or the copy could end between two runs of status
			<-beforeKills.Done()
		}
		slow(w, r, server)
	})
	snapshot := exec.CommandContext(t.Context(), localtest.Binary(t), "archive", "snapshot", "--dir", c.Dir)
	snapshot.Stderr = t.Output()
	check(snapshot.Start())
	awaitStatus(t, c.Cluster, 0, "a new one is at")
	leader.Kill()
	nodes[0].Kill()
	killed()
	startAll(t, leader, nodes[0])
	if err := snapshot.Wait(); err != nil {
		t.Fatal("archive snapshot: ", err)
	}
	s3.Play(nil)

	expect := c.aroundACopy()
	destroy(c.Processes...)
	c.restore(0, "Restored the catalog")
	s3.Play(s3test.Away)
	for _, p := range c.Processes {
		check(p.Start())
	}
	awaitStatus(t, c.Cluster, 1, "the archive cannot be written")
	s3.Play(s3test.Full) // A refill only reads.
	localtest.Eventually(t, func() error {
		if !slices.ContainsFunc(nodes, func(p *local.Process) bool {
			return strings.Contains(p.LogTail(), "so it is restored from the archive")
		}) {
			return fmt.Errorf("no refill has begun: %s", nodes[0].LogTail())
		}
		return nil
	})
	for _, node := range nodes {
		node.Kill()
	}
	s3.Play(nil)
	startAll(t, c.Processes...)
	expect()
	expectFirst()
}

func TestAGroupComesBackFromSeveralPagesOfRecords(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3})
	c.order(0, "", "catalog", "small-contexts", "0")
	const contexts = 1200
	p, hashes, added := c.p, c.p.hashes(contexts), c.p.hashes(contexts)
	old := strings.Repeat("m", 1000) // so that they take over two pages, of 512 KiB each
	for i := range contexts {
		p.add(fmt.Sprint(i), old, hashes[i:i+1])
	}
	p.publish()
	c.order(0, "whole new copy of the entries, of 1.", "archive", "snapshot")
	for i := 0; i < contexts; i += 100 { // Only the log has these changes, to contexts on every page.
		p.add(fmt.Sprint(i), old, added[i:i+1])
		p.add(fmt.Sprint(i+1), "new", nil)
		p.remove(fmt.Sprint(i + 2))
	}
	p.publish()
	p.goAway()
	destroy(c.Processes...)
	c.restore(0, "Restored the catalog")
	startAll(t, c.Processes...)
	awaitStatus(t, c.Cluster, 0, "Healthy")
	for i := 0; i < contexts; i += 100 {
		c.r.expect(slices.Concat(hashes[i:i+1], added[i:i+1]), p.record(fmt.Sprint(i), old))
		c.r.expect(hashes[i+1:i+2], p.record(fmt.Sprint(i+1), "new"))
		c.r.expect(hashes[i+2 : i+3])
		c.r.expect(hashes[i+99:i+100], p.record(fmt.Sprint(i+99), old))
	}
}
