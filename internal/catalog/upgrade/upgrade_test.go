package upgrade

import (
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// roles has every process but the leader, m1. The log does not list the last.
var roles = map[string]control.Role{
	"m2": control.MemberRole, "m3": control.MemberRole, "a1": control.NodeRole, "b1": control.NodeRole, "c1": control.NodeRole,
	"spare": control.NodeRole, "front": control.FrontRole, "worker": control.WorkerRole, "unlisted": control.FrontRole,
}

type cluster struct {
	*Tracker
	log *logtest.Log
	// running has the version that each process reports.
	running map[string]uint64
}

func process(name string) control.Process { return control.Process{Role: roles[name], Name: name} }

func newCluster(rules uint64) *cluster {
	c := &cluster{log: logtest.New(1), running: map[string]uint64{}}
	c.log.Append(logstate.EncodeRules(control.Rules{Version: rules}))
	c.Tracker = NewTracker(c.log.Leader, Config{Self: "m1", Rules: control.Rules{Version: version.Program}, Expected: func() []control.Process {
		return []control.Process{process("spare"), process("front"), process("worker")}
	}})
	for name := range roles {
		c.running[name] = version.Program
	}
	return c
}

// risesWithin lets time pass, and reports whether the version has risen.
func (c *cluster) risesWithin(d time.Duration) bool {
	for end := c.log.Clock + d; c.log.Clock < end; c.log.Clock += 100 * time.Millisecond {
		for name, program := range c.running {
			c.Note(process(name), program)
		}
		c.Tick()
		c.log.CommitAll()
	}
	return c.log.Rules == version.Program
}

func TestAnyProcessOfTheLastReleaseHoldsTheRise(t *testing.T) {
	for name := range roles {
		c := newCluster(version.Sixth)
		c.running[name] = 0
		if c.risesWithin(2*restartTime) || len(c.Awaited()) != 1 || c.Awaited()[0].Name != name || c.GiveUp() == nil {
			t.Fatalf("while %s runs it, the version is %d, and waits for %v", name, c.log.Rules, c.Awaited())
		}
		if delete(c.running, name); c.risesWithin(restartTime / 2) {
			t.Fatalf("the version rose while %s was restarting", name)
		}
		if c.running[name] = version.Program; !c.risesWithin(time.Second) || c.Awaited() != nil {
			t.Fatalf("after the upgrade of %s, it waits for %v", name, c.Awaited())
		}
	}
}

func TestAnExpectedProcessThatIsDownHoldsTheRiseUntilItIsGivenUp(t *testing.T) {
	for name := range roles {
		c := newCluster(version.Sixth)
		c.risesWithin(time.Second) // It has reported the new program, and may be going back.
		delete(c.running, name)
		c.log.Since = c.log.Clock
		if rose := c.risesWithin(2 * restartTime); rose != (name == "unlisted") {
			t.Fatalf("without %s, the version is %d", name, c.log.Rules)
		}
		if err := c.GiveUp(); err != nil || !c.risesWithin(time.Second) {
			t.Fatalf("without %s, the version is %d: %v", name, c.log.Rules, err)
		}
	}
}

func TestANewLeaderLetsEveryProcessReport(t *testing.T) {
	c := newCluster(version.Sixth)
	delete(c.running, "unlisted")
	c.risesWithin(time.Second)
	if c.running["unlisted"] = 0; c.risesWithin(time.Minute) {
		t.Fatal("the version rose")
	}
}

func TestANewLeaderAwaitsAProcessThatHasJustLeftTheLists(t *testing.T) {
	c := newCluster(version.Sixth)
	c.cfg.Listed = Listed{}
	c.cfg.Listed.Note([]control.Process{process("front"), process("unlisted")}, c.log.Clock)
	c.Tracker = NewTracker(c.log.Leader, c.cfg)
	if delete(c.running, "unlisted"); c.risesWithin(restartTime/2) || !c.risesWithin(restartTime) {
		t.Fatalf("after %v, the version is %d, and waits for %v", c.log.Clock, c.log.Rules, c.Awaited())
	}
}

func TestTheRiseIsProposedOnce(t *testing.T) {
	c := newCluster(version.Sixth - 1)
	c.Note(process("m2"), version.Program)
	if c.Tick(); c.log.CommitAll() != 0 {
		t.Fatal("rules were proposed before a member had reported")
	}
	c.Note(process("m3"), version.Program)
	c.Rise()
	if c.Tick(); c.log.CommitAll() != 1 || c.log.Rules != version.Program {
		t.Fatalf("the version is %d", c.log.Rules)
	}
}

func TestAClusterThatWasStoppedWaitsOnlyForItsMembers(t *testing.T) {
	c := newCluster(version.Sixth - 1)
	c.running = map[string]uint64{"m2": version.Program, "m3": version.Sixth}
	if c.risesWithin(time.Minute) || !strings.Contains(c.DescribeStall(), "member m3") {
		t.Fatalf("the version is %d, and the stall is %q", c.log.Rules, c.DescribeStall())
	}
	if c.running["m3"] = version.Program; !c.risesWithin(time.Second) {
		t.Fatalf("it waits for %v", c.Awaited())
	}
}

func TestIngestionStallsOnlyWithoutAWorkerOfTheLastRelease(t *testing.T) {
	for program, stalls := range map[uint64]bool{0: false, version.Program: true} {
		c := newCluster(version.Sixth)
		c.running["a1"], c.running["worker"] = 0, program
		if c.risesWithin(time.Minute); strings.Contains(c.DescribeStall(), `node "a1" (version 6)`) != stalls {
			t.Errorf("with a worker of version %d, the stall is %q", program, c.DescribeStall())
		}
	}
}

func TestOnlyAProcessThatWasLastHeardWithTheNewProgramMayBeReplaced(t *testing.T) {
	c := newCluster(version.Seventh)
	c.running["worker"] = version.Seventh
	c.risesWithin(time.Second)
	delete(c.running, "worker")
	if c.risesWithin(2 * restartTime); !c.Holds(process("worker")) || c.Holds(process("front")) {
		t.Errorf("the old worker holds the version: %v; the new front does: %v", c.Holds(process("worker")), c.Holds(process("front")))
	}
	if err := c.GiveUp(); err != nil || !c.risesWithin(time.Second) || c.Holds(process("worker")) {
		t.Errorf("it is still held after the rise: %v", err)
	}
}
