package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/sim/world"
)

const reserveFile = "node/data/reserve"

func TestANodeWhoseDiskHangsLeavesLookupsToOthers(t *testing.T) {
	s := newStage(t)
	s.store.hung = true
	after := func(wait time.Duration, want outcome) {
		t.Helper()
		s.w.Run(wait)
		s.grant(s.report(), 2)
		s.expect(s.atOnce(stableKey), want)
		s.expectReady(want == found)
	}
	after(1500*time.Millisecond, found)
	after(3*time.Second, outcome{err: ErrNotHeld})
	if trouble := s.report().Trouble; !strings.Contains(trouble, "no read") {
		t.Fatalf("its trouble is %q", trouble)
	}
	s.store.hung = false
	after(time.Second, found)
}

func (s *stage) setRoom(mib uint64) {
	s.node.Disk.Files().(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: mib << 20})
}

// reserve returns the size of the reserve's file, or -1.
func (s *stage) reserve() int64 {
	info, err := s.node.Disk.Files().Stat(reserveFile)
	if err != nil {
		return -1
	}
	return info.Size()
}

func TestAFullNodeSpendsItsReserveOnlyToReachANewMap(t *testing.T) {
	for _, noRoom := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		t.Run(noRoom.Error(), func(t *testing.T) { testAFullNodeSpendsItsReserve(t, noRoom) })
	}
}

func testAFullNodeSpendsItsReserve(t *testing.T, noRoom syscall.Errno) {
	s := newStage(t)
	newest := mapOf(1, "a", "b", "c")
	run := func() {
		s.runAnswering(4*time.Second, func(_ *speaker, m replication.Message) replication.Message {
			if m, ok := m.(replication.Fetch); ok && m.Survey {
				return replication.Reach{Cluster: cluster, Map: newest}
			}
			if s.reserve() == 0 { // its space is free
				s.node.Disk.Cramped = ""
			}
			return nil
		}, s.leader)
	}
	s.setRoom(300)
	run()
	s.setRoom(0)
	s.node.Disk.Cramped, s.node.Disk.NoRoom = ".wal", noRoom
	fetched := s.extend(index.Key{200})
	if run(); fetched || s.reserve() != 1 {
		t.Fatalf("the change was fetched: %v; the reserve's file has %d bytes", fetched, s.reserve())
	}

	newest = mapOf(2, "a", "b", "d")
	s.log = append(s.log, index.Change{Position: 5, Map: newest})
	s.broadcast(replication.Notice{Published: 3, Target: 5})
	if run(); s.report().Durable.Position != 5 {
		t.Fatalf("with a new map, it reports %+v", s.report())
	}

	s.setRoom(90)
	s.broadcast(replication.Notice{Published: 5})
	if run(); s.extend(index.Key{201}) || !strings.Contains(s.report().Trouble, "disk is full") {
		t.Fatalf("past the map, it reports %+v", s.report())
	}
	s.setRoom(500)
	if run(); s.report().Durable.Position != 6 || s.reserve() != 1 {
		t.Fatalf("with room, it reports %+v, and the reserve's file has %d bytes", s.report(), s.reserve())
	}
}

// twoGroups has node a in the first, and a second of b and c.
func twoGroups(version uint64, shards ...index.Shard) *index.Map {
	m := mapOf(version, "a", "x", "y")
	m.Groups, m.Shards = append(m.Groups, index.Group{ID: 2, Nodes: mapOf(0, "b", "c", "z").Groups[0].Nodes}), shards
	return m
}

// publish adds changes to the log, and has the node store them.
func (s *stage) publish(changes ...index.Change) {
	for _, c := range changes {
		c.Position = index.Position(len(s.log) + 1)
		s.log = append(s.log, c)
	}
	at := index.Position(len(s.log))
	s.broadcast(replication.Notice{Published: at, Target: at})
	s.w.Run(time.Second)
}

var lowSlots, highSlots = index.Span{Last: 0x1ff}, index.Span{First: 0x200, Last: index.Slots - 1}

// givingPage answers as a node that has one entry, of the first slot asked for, at a mark.
func givingPage(t *testing.T, at replication.Mark) func(*speaker, replication.Message) replication.Message {
	return func(_ *speaker, m replication.Message) replication.Message {
		if m, ok := m.(replication.EntriesRequest); ok {
			return replication.EntriesPage{ID: m.ID, ReadAt: at, Last: m.Last, Page: pageOf(t, m.From.Key.Slot())}
		}
		return nil
	}
}

// awaitingHighSlots returns a node to which the slots that it had given away are moving back.
func awaitingHighSlots(t *testing.T) *stage {
	s := newStage(t)
	s.publish(index.Change{Map: twoGroups(2, index.Shard{Span: lowSlots, Owner: 1}, index.Shard{Span: highSlots, Owner: 2})})
	s.confirmHighSlots(2, s.b, s.c)
	s.publish(index.Change{Map: twoGroups(3, index.Shard{Span: lowSlots, Owner: 1}, index.Shard{Span: highSlots, Owner: 2, MoveTarget: 1})})
	s.expectHeld(index.Spans{lowSlots})
	return s
}

func TestShardsThatMoveInLeaveRoomForTheLog(t *testing.T) {
	s := awaitingHighSlots(t)
	s.setRoom(99)
	s.runAnswering(10*time.Second, givingPage(t, replication.Mark{Position: 5}), s.b, s.c)
	s.expectHeld(index.Spans{lowSlots})
	s.setRoom(110)
	s.runAnswering(20*time.Second, givingPage(t, replication.Mark{Position: 5}), s.b, s.c)
	s.expectHeld(everything)
}

func TestPagesFromAnotherLogAreNotKept(t *testing.T) {
	s := awaitingHighSlots(t)
	s.runAnswering(20*time.Second, givingPage(t, replication.Mark{Position: 5, Epoch: 2}), s.b, s.c)
	s.expectHeld(index.Spans{lowSlots})
	if entries := s.report().Entries; entries != 1 {
		t.Fatalf("the store has %d entries", entries)
	}
}

func TestSlotsThatWereTakenAwayAreDroppedAfterARestart(t *testing.T) {
	s := newStage(t)
	s.store.refusing = true
	s.publish(index.Change{Map: twoGroups(2, index.Shard{Span: lowSlots, Owner: 1}, index.Shard{Span: highSlots, Owner: 2})})
	if err := s.store.Store.Flush(); err != nil || s.report().Entries != 2 { // as a merge may
		t.Fatal(err, s.report())
	}
	s.node.Crash(false)
	s.node.Start()
	s.w.Run(time.Second)
	s.confirmHighSlots(2, s.b, s.c)
	if entries := s.report().Entries; entries != 1 {
		t.Fatalf("the store has %d entries", entries)
	}
}

// fillSmallDisk gives the node a disk whose reserve takes a flush of 3 MiB, and has it store that much.
func (s *stage) fillSmallDisk() {
	s.node.Disk.Files().(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 48 << 20, AvailBytes: 40 << 20})
	s.w.Run(5 * time.Second)
	s.store.flushes = 0
	s.publish(index.Change{Contexts: []index.Context{{Generation: 2, Provider: 1, Sealed: make([]byte, 3<<20)}}})
}

func TestASmallDiskIsFlushedWhileItsReserveCouldTakeThat(t *testing.T) {
	s := newStage(t)
	if s.fillSmallDisk(); s.store.flushes != 1 {
		t.Fatalf("the store was flushed %d times", s.store.flushes)
	}
}

func TestASpentReserveIsNotLeftToMerges(t *testing.T) {
	s := newStage(t)
	s.setRoom(90)
	spent, err := s.node.Disk.Files().Create(reserveFile, vfs.WriteCategoryUnspecified)
	if err != nil || spent.Close() != nil {
		t.Fatal(err)
	}
	s.w.Run(2 * time.Second)
	s.store.merges = 0
	if s.w.Run(3 * time.Second); s.store.merges > 0 {
		t.Fatalf("the store was asked for %d merges", s.store.merges)
	}
	s.setRoom(500)
	if s.w.Run(3 * time.Second); s.store.merges == 0 {
		t.Fatal("with room, it is asked for none")
	}
}

func TestANodeWithNoRoomToMakeItsStoreStartsAndWaits(t *testing.T) {
	s := newStage(t)
	s.node.Crash(false)
	s.node.Disk.Restore(world.Image{})
	s.node.Disk.Cramped = ".new"
	s.node.Start()
	if s.w.Run(time.Minute); s.node.Err != nil || !strings.Contains(s.report().Trouble, "no space") {
		t.Fatalf("it stopped with %v, or its trouble is %q", s.node.Err, s.report().Trouble)
	}
	s.node.Disk.Cramped = ""
	s.w.Run(3 * time.Second)
	s.reply(s.report(), replication.Notice{Published: 2, Prepared: 2, Target: 3})
	s.w.Run(time.Second)
	s.grant(s.report(), 2)
	s.expect(s.atOnce(stableKey), found)
}

func TestANodeWhoseDataDoesNotOpenSaysThatItCannotWrite(t *testing.T) {
	for _, full := range []bool{false, true} {
		s := newStage(t)
		s.node.Crash(false)
		if s.node.Disk.Full = full; full {
			s.node.Disk.Restore(world.Image{})
		} else {
			s.node.Disk.Unreadable = ".wal"
		}
		s.node.Start()
		s.w.Run(time.Second)
		if m := s.report(); m.NoRoom != full || m.WritesFail == full {
			t.Errorf("its disk is full: %v, and it reports %+v", full, m)
		}
	}
}

func TestANodeWhoseWriteHangsSaysThatItCannotWrite(t *testing.T) {
	s := newStage(t)
	s.node.Slowness = 1000 * time.Hour
	s.broadcast(replication.Notice{Published: 3, Prepared: 3, Target: 3})
	if s.w.Run(10 * time.Second); s.report().WritesFail {
		t.Fatal("a slow write counts as a failed one")
	}
	if s.w.Run(10 * time.Second); !s.report().WritesFail || !strings.Contains(s.report().Trouble, "a write") {
		t.Fatalf("it reports %+v", s.report())
	}
}

func TestANodeIsBehindWhileItsWorkOnTheLogDrags(t *testing.T) {
	s := newStage(t)
	if s.w.Run(time.Second); s.replica().Behind() {
		t.Fatal("a node that waits for the others is behind")
	}
	s.node.Slowness = 1000 * time.Hour
	s.broadcast(replication.Notice{Published: 3, Prepared: 3, Target: 3})
	if s.w.Run(time.Second); !s.replica().Behind() {
		t.Fatal("a node that has not stored what is published is not behind")
	}
}
