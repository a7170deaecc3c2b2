package catalog

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

func TestOneSourceGetsMostOfTheRoomAndLeavesSomeForOthers(t *testing.T) {
	const stepSize = 1 << 20
	for groups, share := range map[int]int{1: sharePerGroup, 16: minUnpublished * 3 / 4, 100: maxUnpublished * 3 / 4} {
		s := newStage(t)
		_, l := s.leader()
		// The clock stands still, so nothing is published, and only the number of groups matters.
		shards := *l.shards
		shards.Groups = slices.Repeat(shards.Groups, groups)
		l.shards = &shards
		admitted := func(source string, steps int) int {
			for range steps {
				l.onStep(caller{role: auth.Ingest}, control.Step{Source: source, Command: make([]byte, stepSize-64)}.Append(nil))
			}
			return l.sources[source].unpublished
		}
		if got := admitted("large", share/stepSize+4); got < share || got > share+stepSize {
			t.Errorf("%d groups: a lone source got %d bytes, want %d", groups, got, share)
		}
		admitted("second", minUnpublished/stepSize)
		if admitted("third", 1) == 0 {
			t.Errorf("%d groups: two large sources left no room for a third", groups)
		}
	}
}

// A full node logs all that comes before a new map, from a reserve that must last for three of them.
func TestNoBulkDataIsAdmittedWhileAGroupIsFull(t *testing.T) {
	s := newStage(t)
	_, l := s.leader()
	admitted := func(source string, size int) bool {
		s.w.Run(time.Second)
		l.onStep(caller{role: auth.Ingest}, control.Step{Source: source, Command: make([]byte, size)}.Append(nil))
		return len(l.sources[source].held) == 0
	}
	if s.nodes[0].report.Full = true; !admitted("a", 2*minCharge) {
		t.Fatal("one full node stops ingestion")
	}
	if s.nodes[1].report.Full = true; admitted("b", 2*minCharge) || !admitted("c", 10) || !strings.Contains(l.stalled(), "are full") {
		t.Fatalf("with two full nodes, %d bytes are held, and status says %q", l.held, l.stalled())
	}
	s.nodes[1].report.Full = false
	s.within(time.Second, "the held step is admitted", func() bool { return l.held == 0 })
}

func TestNoMoreIsUnpublishedThanTheSmallestReserveTakes(t *testing.T) {
	const stepSize, backlog = 1 << 20, 4 << 20
	s := newStage(t)
	s.nodes[0].report.Backlog, s.nodes[1].report.Backlog = backlog, 4*backlog
	s.w.Run(time.Second)
	_, l := s.leader()
	for source := range 16 {
		l.onStep(caller{role: auth.Ingest}, control.Step{Source: fmt.Sprint(source), Command: make([]byte, stepSize-64)}.Append(nil))
	}
	if l.unpublished < backlog || l.unpublished > backlog+stepSize {
		t.Fatalf("%d bytes were admitted", l.unpublished)
	}
}

func TestLittleIsUnpublishedWhileLittleIsPublished(t *testing.T) {
	const stepSize = 1 << 20
	s := newStage(t)
	_, l := s.leader()
	offer := func(source, size int) (admitted bool) {
		l.onStep(caller{role: auth.Ingest}, control.Step{Source: fmt.Sprint(source), Command: make([]byte, size-64)}.Append(nil))
		return len(l.sources[fmt.Sprint(source)].held) == 0
	}
	for source := range 48 {
		offer(source, stepSize)
	}
	if l.unpublished > 9*stepSize || !offer(48, 100) {
		t.Fatalf("%d bytes were admitted at once, or a small step was not", l.unpublished)
	}
	s.within(2*time.Second, "quick nodes have more room", func() bool { return l.unpublished > 16*stepSize })
}

func TestOrdersAndSmallStepsDoNotWaitForASlowMember(t *testing.T) {
	s := newStage(t)
	for i, m := range s.members {
		m.Crash(false)
		s.members[i] = s.w.Add(m.Addr, auth.Catalog, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
			return Open(env, Config{Self: m.Addr, Members: []loop.Addr{"m1", "m2", "m3"}, FS: fs, Dir: "catalog", Ledger: ledger.New(), Log: log, Retention: 64 << 10})
		})
		s.members[i].Disk.Restore(m.Disk.Image())
		s.members[i].Start()
	}
	s.w.Run(5 * time.Second)
	_, l := s.leader()
	// The clock stands still, so no member takes anything.
	admitted := func(role auth.Role, source string, size int) bool {
		l.onStep(caller{role: role}, control.Step{Source: source, Command: make([]byte, size)}.Append(nil))
		return len(l.sources[source].held) == 0
	}
	if !admitted(auth.Ingest, "first", 512<<10) || admitted(auth.Ingest, "second", 2*minCharge) {
		t.Fatalf("bulk data does not wait, with an overrun of %d", l.member.Overrun())
	}
	if !admitted(auth.Ingest, "announce", 100) || !admitted(auth.Admin, "takedowns", 2*minCharge) {
		t.Fatal("they wait behind it")
	}
}
