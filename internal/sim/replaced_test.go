package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// In these tests two nodes of a group are replaced while they are down. Everything then stops, and those two return with members that were rolled back.

type replacedCluster struct {
	*cluster
	stale, successors []*world.Process
	// memo is on the first worker's disk.
	memo control.Memo
}

// keepJoining has the first worker show and store its memo, whenever it runs.
func (c *replacedCluster) keepJoining() {
	if w, running := c.workers[0].Program().(*worker); running {
		w.client.Join(control.Joining{Worker: control.Worker{Name: "w"}, Memo: c.memo}, func(r control.Roster, err error) {
			if err == nil {
				c.memo = r.Memo
			}
		})
	}
	c.w.After(500*time.Millisecond, c.keepJoining)
}

func rollBackAReplacement(t *testing.T, w *world.World) *replacedCluster {
	c := &replacedCluster{cluster: quietCluster(t, w, 3, 3)}
	c.keepJoining()
	w.Run(time.Second)
	group, rollBack := c.nodesOf(1), c.snapshotMembers()
	c.stale = group[:2]
	crash(c.stale...)
	c.publishChanges()
	w.Run(time.Second)
	c.successors = slices.DeleteFunc(c.nodesOf(1), func(p *world.Process) bool { return slices.Contains(group, p) })
	crash(c.servers()...)
	c.providers = nil // The checker knows only one history.
	rollBack()
	start(slices.Concat(c.members, c.stale)...)
	return c
}

func (c *replacedCluster) expectStopped(reason string) {
	c.Helper()
	c.w.Run(10 * time.Second)
	if c.expectRefusing(c.stale...); !strings.Contains(c.status.Stalled, reason) {
		c.Fatalf("the status says %q", c.status.Stalled)
	}
}

// stopReading keeps readers from failing the test.
func (c *replacedCluster) stopReading() { c.nodes = c.successors }

func TestReplacedNodesWaitForAWorkerWhichKnowsOfTheirReplacement(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := rollBackAReplacement(t, w)
		c.expectStopped("waiting for a worker")
		start(c.workers[0])
		c.expectStopped(`worker "w" knows of a shard map`)
		crash(c.workers[0], c.leader())
		start(c.members...)
		c.expectStopped(`worker "w" knows of a shard map`)

		c.stopReading()
		start(c.workers[0])
		c.orders = []control.Order{{Trust: true}}
		w.Run(5 * time.Second)
		crash(c.leader())
		start(c.members...)
		if w.Run(5 * time.Second); ready(c.stale[0]) != nil {
			t.Fatalf("the operator's word does not last: %s", c.status.Stalled)
		}
	})
}

func TestANodeOutsideTheShardMapDisputesALogThatLacksItsPlace(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := rollBackAReplacement(t, w)
		c.memo = control.Memo{}
		start(c.workers[0], c.successors[0])
		c.expectStopped("knows of a shard map")
		c.orders = []control.Order{{Trust: true}}
		c.expectStopped("knows of a shard map")
	})
}

func TestTwoNodesAndAWorkerAnswerAfterAPowerCut(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := &replacedCluster{cluster: quietCluster(t, w, 3, 0)}
		c.keepJoining()
		w.Run(time.Second)
		crash(c.servers()...)
		start(slices.Concat(c.members, c.workers, c.nodes[1:])...)
		w.Run(10 * time.Second)
		c.expectAnswering(c.nodes[1:]...)
	})
}

// Expected to fail: this shows a known issue, and reports when that is gone. The worker has lost its folder. So every disk that the
// catalog can read is as it would be had the third node died in a power cut, after which the other two must answer.
func TestKnownIssueNodesThatWereReplacedWhileDownVouchForACatalogRolledBackToThen(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := rollBackAReplacement(t, w)
		c.stopReading()
		c.memo = control.Memo{}
		start(c.workers[0])
		if w.Run(10 * time.Second); !c.answersFromThePast(c.stale[0]) {
			t.Fatal("the bug is gone: take it off the README's known issues, and have this test expect no wrong answer")
		}
	})
}
