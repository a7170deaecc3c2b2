package raftlog

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A faultyEnv loses what is sent on the bulk lane, or never does the work of one queue.
type faultyEnv struct {
	loop.Env
	losesBulk bool
	// deaf, if set, is the only one whose bulk lane it loses.
	deaf loop.Addr
	hung loop.Queue
	// bulkDelay is how long that lane takes.
	bulkDelay time.Duration
}

func (e faultyEnv) Send(to loop.Addr, lane loop.Lane, payload []byte) {
	if lane == loop.Bulk && e.bulkDelay > 0 {
		e.After(e.bulkDelay, func() { e.Env.Send(to, lane, payload) })
	} else if !e.losesBulk || lane != loop.Bulk || e.deaf != "" && to != e.deaf {
		e.Env.Send(to, lane, payload)
	}
}

func (e faultyEnv) Work(q loop.Queue, work, done func()) {
	if q != e.hung {
		e.Env.Work(q, work, done)
	}
}

func TestLeaderThatCannotMakeProgressGivesWay(t *testing.T) {
	for name, fault := range map[string]faultyEnv{"entries are lost": {losesBulk: true}, "entries crawl": {bulkDelay: 3 * time.Second}, "the table hangs": {hung: applyQueue}} {
		t.Run(name, func(t *testing.T) {
			world.ForSeeds(t, 5, func(t *testing.T, w *world.World) {
				c := newCluster(t, w, 3)
				c.awaitProgress(c.processes...)
				old, followers := c.roles()
				fault := fault
				fault.Env = machineOf(old).env
				machineOf(old).env = fault
				began := w.Now()
				c.await("another leader", func() bool { leader, _ := c.roles(); return leader != nil && leader != old })
				c.awaitProgress(followers...)
				if w.Now()-began > 10*time.Second {
					t.Fatalf("it took %v", w.Now()-began)
				}
			})
		})
	}
}

// Such a leader has nothing to commit, since no worker's step reaches it.
func TestLeaderThatLargeMessagesDoNotReachGivesWay(t *testing.T) {
	c := runningCluster(t, 3)
	c.idle = true
	old, followers := c.roles()
	for _, p := range followers {
		machineOf(p).env = faultyEnv{Env: machineOf(p).env, losesBulk: true, deaf: old.Addr}
	}
	if !c.w.RunUntil(10*time.Second, func() bool { leader, _ := c.roles(); return leader != nil && leader != old }) {
		t.Fatal("it still leads")
	}
}

func TestLeaderStaysWhileNoMemberDoesBetter(t *testing.T) {
	for _, fault := range []faultyEnv{{hung: applyQueue}, {losesBulk: true}} {
		c := runningCluster(t, 3)
		leader, _ := c.roles()
		for _, p := range c.processes {
			fault.Env = machineOf(p).env
			machineOf(p).env = fault
		}
		if c.w.RunUntil(15*time.Second, func() bool { return !machineOf(leader).leads }) {
			t.Fatalf("the lead moved, to no purpose; entries are lost: %v", fault.losesBulk)
		}
	}
}

func TestHungReadOfTheTableIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		tables := newTables(Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				<-release
			}
			return nil
		}))})
		created, createErr := tables.disk.Create("file", vfs.WriteCategoryUnspecified)
		file, err := tables.disk.Open("file")
		if err := errors.Join(createErr, err, created.Close()); err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = file.ReadAt(make([]byte, 1), 0) }()
		time.Sleep(2 * hungAfter)
		if !(&Member{tables: tables}).tableHung() {
			t.Error("the read went unnoticed")
		}
		close(release)
		if synctest.Wait(); (&Member{tables: tables}).tableHung() {
			t.Error("the read still counts")
		}
	})
}

func TestTableOpensInTheReserveOfAFullDisk(t *testing.T) {
	openOnFullDisk(t, syscall.ENOSPC, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
	openOnFullDisk(t, syscall.EFBIG, errorfs.OpFileWrite, errorfs.OpFileWriteAt)
	openOnFullDisk(t, syscall.ENOSPC, errorfs.OpFileSync, errorfs.OpFileSyncData)
}

func openOnFullDisk(t *testing.T, refusal error, refused ...errorfs.OpKind) {
	synctest.Test(t, func(t *testing.T) {
		full := false
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full && slices.Contains(refused, op.Kind) {
				return refusal
			}
			return nil
		}))
		err := fs.MkdirAll("catalog", 0o700)
		for _, full = range []bool{false, true} {
			tables := newTables(Config{FS: fs, Dir: "catalog", Log: slog.New(slog.DiscardHandler)})
			giveUp := time.AfterFunc(time.Minute, func() { t.Error("the table waits for space"); full = false })
			err = errors.Join(err, tables.load(logExtent{last: 1}, func() { full = false }), tables.close())
			giveUp.Stop()
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestDeafLeaderIsReplacedWithinASecond(t *testing.T) {
	c := runningCluster(t, 3)
	deaf, followers := c.roles()
	c.w.Cut(followers, one(deaf))
	if !c.w.RunUntil(time.Second, func() bool { leader, _ := c.roles(); return leader != nil && leader != deaf }) {
		t.Fatal("its heartbeats still put off the election")
	}
}

func TestLostLeaderIsReplacedPromptly(t *testing.T) {
	world.ForSeeds(t, 6, func(t *testing.T, w *world.World) {
		c := newCluster(t, w, 3)
		for _, restarts := range []bool{true, false} {
			c.awaitProgress(c.processes...)
			old, _ := c.roles()
			limit := 700 * time.Millisecond
			if old.Crash(false); restarts {
				limit = 300 * time.Millisecond
				old.Start()
			}
			if !w.RunUntil(limit, func() bool { leader, _ := c.roles(); return leader != nil }) {
				t.Fatalf("no member leads after %v", limit)
			}
		}
	})
}

func TestLeaderWhoseReadsAreSlowGivesWayOnlyToAQuickerMember(t *testing.T) {
	c := runningCluster(t, 3)
	slow := func(d time.Duration, members ...*world.Process) (leader *world.Process) {
		for range d / time.Second {
			for _, p := range members {
				machineOf(p).tables.reads.slow.Add(int64(time.Second))
			}
			c.w.Run(time.Second)
		}
		leader, _ = c.roles()
		return leader
	}
	old, followers := c.roles()
	if slow(10*time.Second, old, followers[0]) != followers[1] {
		t.Fatal("the quick member does not lead")
	}
	if term := machineOf(old).term; slow(20*time.Second, followers[1]) != followers[1] || machineOf(old).term != term {
		t.Fatal("the lead moved, to no purpose")
	}
}

// A leader takes no proposal while it waits for its successor to catch up.
func TestLeaderWhoseReadsAreSlowWaitsForNoMemberThatIsFarBehind(t *testing.T) {
	for _, otherIsSlow := range []bool{false, true} {
		c := runningCluster(t, 3)
		old, followers := c.roles()
		behind, other, m := followers[0], followers[1], machineOf(old)
		c.w.LoseBulk(c.processes, one(behind))
		for second := range 15 {
			m.tables.reads.slow.Add(int64(time.Second))
			if otherIsSlow {
				machineOf(other).tables.reads.slow.Add(int64(time.Second))
			}
			before := m.log.commit
			if c.w.Run(time.Second); m.log.commit == before {
				t.Fatalf("nothing was committed in second %d", second)
			}
		}
		if leader, _ := c.roles(); (leader == other) == otherIsSlow {
			t.Fatalf("%s leads", leader.Addr)
		}
	}
}
