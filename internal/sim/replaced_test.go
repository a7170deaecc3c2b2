package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// In these tests two nodes of a group are replaced while they are down. Everything then stops, and those two return with members that were rolled back.

type replacedCluster struct {
	*cluster
	stale, successors []*world.Process
	// memo is on the first worker's disk, and olderMemo was there before the replacement.
	memo, olderMemo control.Memo
	// olderArchive is what the bucket held before the replacement.
	olderArchive map[string][]byte
}

const waitsForMissingNodes = "waiting for the missing nodes"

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
	return rollBackAReplacementIn(t, w, randomShape(w))
}

func rollBackAReplacementIn(t *testing.T, w *world.World, s shape) *replacedCluster {
	c := &replacedCluster{cluster: quietClusterOf(t, w, s, 3, 3)}
	c.keepJoining()
	w.Run(time.Second)
	group, rollBack := c.nodesOf(1), c.snapshotMembers()
	c.stale, c.olderMemo, c.olderArchive = group[:2], c.memo, maps.Clone(c.bucket.objects)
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

func TestAWorkerThatKnowsOfAReplacementDisputesALogThatLacksIt(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := rollBackAReplacement(t, w)
		c.expectStopped(waitsForMissingNodes)
		start(c.workers[0])
		c.expectStopped(`worker "w" knows of a shard map`)
		crash(c.workers[0], c.leader())
		start(c.members...)
		c.expectStopped(`worker "w" knows of a shard map`)

		c.stopReading()
		start(c.workers[0])
		c.orders = []operator.Command{{Verb: operator.Trust}}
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
		c.orders = []operator.Command{{Verb: operator.Trust}}
		c.expectStopped("knows of a shard map")
	})
}

func TestReplacedNodesDoNotVouchWhateverAWorkerHasForgotten(t *testing.T) {
	for _, loss := range []string{"folder lost", "rolled back", "stopped"} {
		t.Run(loss, func(t *testing.T) {
			world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
				c := rollBackAReplacement(t, w)
				c.memo = control.Memo{}
				if loss == "rolled back" {
					c.memo = c.olderMemo
				}
				if loss != "stopped" {
					start(c.workers[0])
				}
				c.expectStopped(waitsForMissingNodes)
			})
		})
	}
}

// Expected to fail: this shows a known issue, and reports when that is gone. All that the catalog can read is as it would be had
// the third node died in a power cut, after which an archive lets the other two answer.
func TestKnownIssueAnArchiveRolledBackWithTheMembersVouchesForThem(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		s := randomShape(w)
		s.Archived = true
		c := rollBackAReplacementIn(t, w, s)
		c.stopReading()
		c.bucket.objects = c.olderArchive
		if w.Run(10 * time.Second); !c.answersFromThePast(c.stale[0]) {
			t.Fatal("the bug is gone: take it out of docs/known-issues.md, and have this test expect no wrong answer")
		}
	})
}

// Every disk that the catalog can read is as it would be had the two nodes been replaced, and the members rolled back.
func TestAfterAPowerCutTwoNodesAnswerOnceTheThirdOrTheOperatorSpeaks(t *testing.T) {
	for name, speak := range map[string]func(*replacedCluster){
		"the third":    func(c *replacedCluster) { start(c.nodes[0]) },
		"the operator": func(c *replacedCluster) { c.orders = []operator.Command{{Verb: operator.Trust}} },
	} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
				c := &replacedCluster{cluster: quietCluster(t, w, 3, 0)}
				c.stale = c.nodes[1:]
				c.keepJoining()
				w.Run(time.Second)
				crash(c.servers()...)
				start(slices.Concat(c.members, c.workers, c.stale)...)
				before := c.acknowledged[c.providers[0]]
				c.change()
				c.expectStopped(waitsForMissingNodes)
				if c.acknowledged[c.providers[0]] > before {
					t.Error("a log that may have been rolled back has acknowledged an advertisement")
				}
				if err := ready(c.stale[0]); !strings.Contains(err.Error(), "hushdex status") {
					t.Errorf("a node that waits says only: %v", err)
				}
				speak(c)
				w.Run(5 * time.Second)
				c.expectAnswering(c.stale...)
				c.publishChangesSoon()
			})
		})
	}
}

func TestWithANodeMissingNeitherElectionsNorARollingRestartWaitForIt(t *testing.T) {
	world.ForSeeds(t, 1, func(t *testing.T, w *world.World) {
		c := quietCluster(t, w, 3, 0)
		left := c.nodes[1:]
		crash(c.nodes[0])
		w.Run(5 * time.Second)
		restart := func(together ...*world.Process) {
			crash(together...)
			start(together...)
			w.Run(8 * time.Second)
			c.expectAnswering(left...)
		}
		restart(c.leader())
		restart(c.members...)
		restart(c.leader(), left[0], left[1])
		for _, p := range slices.Concat(c.members, left) {
			restart(p)
		}
	})
}
