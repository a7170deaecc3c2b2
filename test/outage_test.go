package test

import (
	"errors"
	"fmt"
	"net/http"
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

	for _, node := range group { // on a busy machine, one may have seemed to be down
		awaitPage(t, node, "/metrics", http.StatusOK, "hushdex_node_paired 0")
	}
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

	t.Log("a node that restarts meanwhile cannot know what it had told the catalog, so its group stops")
	group[0].Kill()
	check(group[0].Start())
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
		awaitPage(t, node, "/metrics", http.StatusOK, "hushdex_node_paired 1")
	}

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
	for _, node := range pair {
		awaitPage(t, node, "/metrics", http.StatusOK, "hushdex_node_paired 0")
	}
}
