package test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func withCapacity(mib int) func(*local.Process) {
	return func(p *local.Process) {
		if p.Role == auth.Node {
			p.SetFlags("--capacity-mib", fmt.Sprint(mib))
		}
	}
}

// It is not parallel, since it allows no refusal.
func TestTwelveSmallNodesGiveWayToThreeLargeOnesUnderLoad(t *testing.T) {
	prepare := withCapacity(64)
	c := &mixedCluster{t: t, Cluster: localtest.Start(t, local.Options{Nodes: 12, Fronts: 1, Prepare: func(p *local.Process) { prepare(p) }})}
	small := c.Role(auth.Node)
	w := c.startWorkload()
	prepare = withCapacity(768)
	large := must(c.AddNodes(3))
	awaitStatus(t, c.Cluster, 0, "(?s)(spare.*){3}")
	preview := func(args ...string) (p control.Preview) {
		check(json.Unmarshal([]byte(hushdex(t, append(args, "--dry-run", "--json", "--dir", c.Dir)...).stdout), &p))
		return p
	}

	w.during(false, func() {
		shown := preview("group", "add")
		if r := reportOf(t, c.Cluster); len(r.Map.Groups) != 4 || len(shown.Groups) != 5 {
			t.Fatalf("the preview is %+v, and leaves %+v", shown, r.Map)
		}
		ends(t, 0, "done", "group", "add", "--wait", "--dir", c.Dir)
		if owned, _ := reportOf(t, c.Cluster).Map.Duties(5); owned.Len() != shown.Groups[4].Slots || owned.Len()*100/index.Slots != 74 && owned.Len()*100/index.Slots != 75 {
			t.Fatalf("the large group has %d slots, want three quarters as in %+v", owned.Len(), shown)
		}
		w.expectIngestion()

		ends(t, 0, `\n5 +7[45]\S*% +100% .* 768.0 MiB +\d+% `, "group", "drain", "1", "2", "3", "4", "--dry-run", "--dir", c.Dir)
		ends(t, 0, "draining groups 1 2 3 4\ndone", "group", "drain", "1", "2", "3", "4", "--wait", "--dir", c.Dir)
		w.expectIngestion()
		gate := []string{"can-stop", "--wait", "30s", "--dir", c.Dir}
		for _, p := range small {
			gate = append(gate, p.Name)
		}
		ends(t, 0, "Yes", gate...)
		for _, p := range small {
			p.Stop()
		}
		w.expectIngestion()
	})
	awaitStatus(t, c.Cluster, 0, `(?s)Healthy.*FREE +DAYS LEFT.*\n5 +100% +`+large[0].Name+` [^\n]* 7\d\d\.\d MiB`)
	c.Processes = c.except(small...)
	w.audit()
}

func TestANodeAtItsCapacityStopsAdditionsUntilAGroupIsAdded(t *testing.T) {
	t.Parallel()
	prepare := withCapacity(1)
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) { prepare(p) }})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	first, second := p.hashes(60_000), p.hashes(1000)
	p.add("first", "m", first)
	p.publish()
	awaitStatus(t, c, 1, "node node-1 has reached its capacity of 1.0 MiB")
	if n := reportOf(t, c).Nodes[0]; n.Space.Room != 0 || n.Space.Records == 0 || n.Space.Records > n.DiskBytes/100 {
		t.Errorf("with one context, %d bytes are stored in %+v", n.DiskBytes, n.Space)
	}
	p.add("second", "m", second)
	p.announce()
	awaitStatus(t, c, 1, "nothing is being acknowledged: the disks of group 1 are full")
	readerOf(t, c).expect(second[:10])

	must(c.AddNodes(1))
	awaitStatus(t, c, 1, "spare")
	ends(t, 2, "node-4 would get about .* and has room for", "group", "replace", "node-1", "--dir", c.Dir)

	prepare = withCapacity(100)
	must(c.AddNodes(3))
	awaitStatus(t, c, 1, "(?s)(spare.*){4}")
	ends(t, 0, "done", "group", "add", "--wait", "--dir", c.Dir)
	p.await(p.head, "acknowledged")
	readerOf(t, c).expect(second[:10], p.record("second", "m"))
}
