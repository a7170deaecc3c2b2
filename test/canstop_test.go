package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

func TestTheGateFollowsAZoneThatStopsAndReturns(t *testing.T) {
	t.Parallel()
	counts := map[auth.Role]int{}
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 2, Prepare: func(p *local.Process) {
		if p.Role == auth.Catalog || p.Role == auth.Ingest {
			p.Zone = string("abc"[counts[p.Role]])
			p.SetFlags("--zone", p.Zone)
			counts[p.Role]++
		}
	}})
	spare := must(c.AddNodes(1))[0]
	awaitStatus(t, c, 0, "spare")
	ends(t, 0, "Yes.*ingest-1.*front-1.*node-1.*"+spare.Name, "can-stop", "--zone", "a", "--wait", "30s", "--dir", c.Dir)
	ends(t, 1, "No: the catalog would have 1 working", "can-stop", "catalog-1", "catalog-2", "--dir", c.Dir)
	ends(t, 1, `"safe":false.*node-9`, "can-stop", "node-9", "--json", "--dir", c.Dir)

	var zone []*local.Process
	for _, p := range c.Processes {
		if p.Zone == "a" {
			zone = append(zone, p)
			p.Stop()
		}
	}
	ends(t, 1, "(?s)No: the catalog.*workers.*fronts.*group 1", "can-stop", "--zone", "b", "--dir", c.Dir)

	t.Log("A new leader misses them too.")
	members := c.Role(auth.Catalog)
	for _, p := range members {
		p.Kill()
	}
	ends(t, 2, "No: the cluster's state is unknown", "can-stop", spare.Name, "--dir", c.Dir)
	startAll(t, members...)
	awaitStatus(t, c, 1, "(?s)worker ingest-1 is down.*spare "+spare.Name+" is down.*front front-1 is down")
	succeed(t, "node", "forget", spare.Name, "--dir", c.Dir)
	for _, p := range zone[:len(zone)-1] {
		check(p.Start())
	}
	ends(t, 0, "Yes", "can-stop", "--zone", "b", "--wait", "50s", "--dir", c.Dir)
	awaitStatus(t, c, 0, "Healthy")
}

func TestAServerAnswersUntilItsBalancerHasSeenItFail(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(5)
	p.add("c", "m", hashes)
	p.publish()
	for _, server := range []*local.Process{c.Role(local.Front)[0], c.Role(auth.Node)[0]} {
		direct := &reader{t: t}
		direct.add([]string{server.URL}, client.Options{OnlyGivenURLs: true})
		var stopping sync.WaitGroup
		for passed, failed := 0, 0; failed < 3; time.Sleep(500 * time.Millisecond) {
			r, err := get(server.URL + "/ready")
			switch {
			case err != nil:
				t.Fatalf("%s is gone after %d failed checks: %v", server.Name, failed, err)
			case r.StatusCode == http.StatusOK:
				if passed++; passed == 5 {
					stopping.Go(server.Stop)
				}
			case passed >= 5:
				direct.expect(hashes, p.record("c", "m"))
				if failed++; failed == 1 && server.Role == auth.Node {
					stopping.Go(func() {
						if o := hushdex(t, "can-stop", "node-2", "--dir", c.Dir); o.code != 1 {
							t.Errorf("while another node is stopping: %+v", o)
						}
					})
				}
			}
		}
		stopping.Wait()
	}
}

func TestEveryListingHasJSON(t *testing.T) {
	t.Parallel()
	archive := "file://" + t.TempDir()
	c := localtest.Start(t, local.Options{Nodes: 3, Archive: archive})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(5))
	p.publish()
	id := fmt.Sprint(p.id)
	succeed(t, "archive", "snapshot", "--dir", c.Dir) // The archive lists only what follows its first copy.
	succeed(t, "provider", "allow", id, "--reason", "asked", "--dir", c.Dir)
	expect := func(want string, args ...string) {
		t.Helper()
		o := hushdex(t, append(args, "--json")...)
		for line := range strings.Lines(o.stdout) {
			if !json.Valid([]byte(line)) {
				t.Errorf("%q prints %q", args, line)
			}
		}
		if err := o.differs(0, want); err != nil {
			t.Errorf("%q: %v", args, err)
		}
	}
	expect(`"id":"`+id+`".*"hashes":5`, "provider", "list", "--dir", c.Dir)
	expect(`"hashes":5.*"last_acknowledged":"`+p.head.String(), "provider", "status", id, "--dir", c.Dir)
	expect(`"command":"provider allow `+id+`","reason":"asked"`, "catalog", "history", "--dir", c.Dir)
	expect(`"contexts":1`, "catalog", "small-contexts", "--dir", c.Dir)
	expect(`"position":\d+,"text":".*provider allow`, "archive", "log", "--archive", archive, "--credentials", filepath.Join(c.Dir, "credentials"))
	node := c.Role(auth.Node)[0]
	node.Stop()
	expect(`"format":\d+.*"files":`, "inspect", filepath.Join(node.Dir, "data", "store"))
}

func TestStatusNamesAFollowerWhoseArchiveIsNotMounted(t *testing.T) {
	t.Parallel()
	archive := "file://" + t.TempDir()
	c := localtest.Start(t, local.Options{Nodes: 3, Archive: archive})
	succeed(t, "archive", "snapshot", "--dir", c.Dir)
	awaitStatus(t, c, 0, "Healthy")
	member := c.Role(auth.Catalog)[0]
	restartWith := func(archive string) {
		member.Stop() // which leaves the lead to another
		member.SetFlags("--archive", archive)
		check(member.Start())
	}
	restartWith("file://" + t.TempDir())
	awaitStatus(t, c, 1, `^Problem: catalog member \S+ cannot write to the archive[^\n]*\nFormat`)
	restartWith(archive)
	awaitStatus(t, c, 0, "Healthy")
}

func TestStatusIsPatientWithADistantBucket(t *testing.T) {
	t.Parallel()
	s3 := s3test.StartSeaweedFS(t)
	c := localtest.Start(t, local.Options{Nodes: 3, Archive: s3.URL("archive"), Prepare: func(p *local.Process) { p.Env = append(p.Env, s3.Environment()...) }})
	succeed(t, "archive", "snapshot", "--dir", c.Dir)
	s3.Play(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		time.Sleep(400 * time.Millisecond) // A member's trial is several requests in a row.
		server.ServeHTTP(w, r)
	})
	if o := hushdex(t, "status", "--dir", c.Dir); strings.Contains(o.stdout, "cannot write to the archive") || o.stdout == "" {
		t.Errorf("%+v", o)
	}
}
