package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// awaitPage waits until a process serves a page with this status and text.
func awaitPage(t *testing.T, p *local.Process, path string, status int, text string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		r, err := get(p.URL + path)
		if err == nil && (r.StatusCode != status || !strings.Contains(string(r.body), text)) {
			err = fmt.Errorf("%s of %s gives %s without %q: %.300s", path, p.Name, r.Status, text, r.body)
		}
		return err
	})
}

func TestLookupsOutlastTheCatalog(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 4, Fronts: 1})
	members, front := c.Role(auth.Catalog), c.Role(local.Front)[0]
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	kept, removed := p.hashes(100), p.hashes(100)
	p.add("films", "m1", kept)
	p.add("music", "m2", removed)
	p.publish()
	p.remove("music")
	p.publish()
	r := newReader(t, append(c.URLs(auth.Node), front.URL))
	shards := awaitFronts(t, c.Dir, front.Name).Map
	group := slices.DeleteFunc(c.Role(auth.Node), func(n *local.Process) bool { return shards.GroupOf(n.Name) == 0 })

	awaitSeats(t, c.Dir, 3)
	for _, member := range members {
		member.Kill()
	}
	for _, node := range group {
		awaitPage(t, node, "/metrics", http.StatusOK, "hushdex_node_reading_from_peers 1")
	}
	for _, serving := range append(c.Role(auth.Node), front) { // the spare too
		awaitPage(t, serving, "/ready", http.StatusOK, "")
	}
	r.expect(kept, p.record("films", "m1"))
	r.expect(removed)

	t.Log("a node that restarts meanwhile answers again, but has lost its seat")
	group[0].Kill()
	check(group[0].Start())
	awaitPage(t, group[0], "/ready", http.StatusOK, "")
	awaitPage(t, group[0], "/metrics", http.StatusOK, "hushdex_node_seated 0")
	restarted := newReader(t, []string{group[0].URL})
	restarted.expect(kept, p.record("films", "m1"))
	restarted.expect(removed)

	t.Log("so after a second restart the panel has no quorum")
	group[1].Kill()
	check(group[1].Start())
	for _, node := range group {
		awaitPage(t, node, "/ready", http.StatusServiceUnavailable, "out of touch with the catalog")
	}
	awaitPage(t, front, "/ready", http.StatusServiceUnavailable, "neither the catalog nor a node")
	for _, reader := range r.clients {
		if records, err := reader.Find(t.Context(), kept[0]); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("a group that cannot know the truth gave %v, %v", records, err)
		}
	}

	startAll(t, c.Processes...)
	p.add("films", "m3", nil)
	p.publish()
	r.expect(kept, p.record("films", "m3"))
}

func TestAGroupThatHasLostANodeOutlastsTheCatalog(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	lost, pair := c.Role(auth.Node)[0], c.Role(auth.Node)[1:]
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(100)
	lost.Kill()
	p.add("films", "m1", hashes)
	p.publish()
	r := newReader(t, []string{pair[0].URL, pair[1].URL})
	for _, node := range pair { // each has heard that the round is published
		newReader(t, []string{node.URL}).expect(hashes, p.record("films", "m1"))
	}
	awaitSeats(t, c.Dir, 2)

	for _, member := range c.Role(auth.Catalog) {
		member.Kill()
	}
	for _, node := range pair {
		awaitPage(t, node, "/metrics", http.StatusOK, "hushdex_node_reading_from_peers 1")
	}
	r.expect(hashes, p.record("films", "m1"))

	startAll(t, c.Processes...)
	p.add("films", "m2", nil)
	p.publish()
	r.expect(hashes, p.record("films", "m2"))
	awaitSeats(t, c.Dir, 3)
}

// awaitSeats waits until the panel has so many, and could do without the catalog.
func awaitSeats(t *testing.T, dir string, seats int) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if status := hushdex(t, "status", "--dir", dir); !strings.Contains(status.stdout, fmt.Sprintf("of the panel's %d nodes", seats)) {
			return fmt.Errorf("the status is: %s", status.stdout)
		}
		return nil
	})
}

func TestChangesWaitForSilentSeatsUntilTheOperatorSaysThatTheyHaveEnded(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	ends(t, 2, "--outlast must be from 10s", "catalog", "--outlast", "1s")
	for _, member := range c.Role(auth.Catalog) {
		member.Kill()
		member.SetFlags("--outlast", "15m")
	}
	startAll(t, c.Processes...)
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	localtest.Eventually(t, func() error { return hushdex(t, "status", "--dir", c.Dir).differs(0, "outlast the catalog by 15m") })

	t.Log("new processes with other folders and ports cannot show that the old ones have ended")
	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
	for _, node := range c.Role(auth.Node) {
		copied := filepath.Join(t.TempDir(), "copy")
		check(os.CopyFS(copied, os.DirFS(node.Dir)))
		node.SetFlags("--dir", copied, "--mesh", strings.Replace(node.Mesh, "127.0.0.1", "127.0.0.2", 1))
	}
	startAll(t, c.Processes...)
	localtest.Eventually(t, func() error {
		return hushdex(t, "status", "--dir", c.Dir).differs(1, "waiting about 16m.*hushdex catalog ended")
	})
	ends(t, 2, "names or --all", "catalog", "ended", "--dir", c.Dir)
	ends(t, 2, "no node is named", "catalog", "ended", "typo", "--dir", c.Dir)
	ends(t, 0, "no longer wait", "catalog", "ended", c.Role(auth.Node)[0].Name, c.Role(auth.Node)[1].Name, "--dir", c.Dir)
	hashes := p.hashes(10)
	p.add("films", "m1", hashes)
	p.publish()
	newReader(t, c.URLs(auth.Node)).expect(hashes, p.record("films", "m1"))
}

func TestOneGroupOfTwoAnswersAfterAPowerCutOnceTheOperatorTrustsTheCatalog(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 6})
	for _, p := range c.Processes {
		p.Kill()
	}
	nodes := c.Role(auth.Node)
	for _, p := range slices.Concat(c.Role(auth.Catalog), nodes[:3]) { // Any three nodes are a majority of exactly one group.
		check(p.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "status", "--dir", c.Dir).differs(1, "hushdex catalog trust") })
	ends(t, 0, "is trusted", "catalog", "trust", "--dir", c.Dir)
	check(nodes[0].WaitReady(t.Context()))
}
