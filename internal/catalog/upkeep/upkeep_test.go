package upkeep

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate/logtest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

func atOnce(_ loop.Queue, work, done func()) {
	work()
	done()
}

func TestStepsGoOneAtATimeAndOnlyUrgentOnesFollowABackup(t *testing.T) {
	log, urgent := logtest.New(1), false
	s := NewScheduler(log.Leader, nil, atOnce, func(index.Position, bool) Answer { return Answer{Command: []byte{1}, Urgent: urgent} })
	expect := func(when string, wait time.Duration, want int) {
		t.Helper()
		log.Clock += wait
		s.Tick()
		if got := log.CommitAll(); got != want {
			t.Fatalf("%s, %d steps were proposed", when, got)
		}
	}
	s.NoteWorker()
	expect("at first", 0, 1)
	expect("while that is unpublished", Gap, 0)
	log.Publish()
	expect("once it is published", 0, 1)
	log.Publish()
	expect("soon after", busyGap, 0)
	s.NoteCommand(busyCommands)
	expect("under ingestion", 0, 1)
	log.Publish()
	s.NoteDisks(true)
	expect("while a group is full", Gap, 0)
	s.NoteDisks(false)
	s.NoteBackup()
	expect("after a backup", Gap, 0)
	urgent = true
	expect("for an urgent step", 0, 1)
}

func TestAPositionSettlesSoonAfterItsTimeAndNotAfterABackup(t *testing.T) {
	log, settled := logtest.New(1), index.Position(0)
	s := NewScheduler(log.Leader, nil, atOnce, func(p index.Position, _ bool) Answer {
		settled = p
		return Answer{Command: []byte{1}}
	})
	s.NoteWorker()
	acknowledgedAt := map[index.Position]time.Duration{}
	for range 300 {
		log.Clock += Gap
		acknowledgedAt[log.Acknowledged()] = log.Clock
		s.Tick()
		log.CommitAll()
		log.Publish()
		if age := log.Clock - acknowledgedAt[settled]; settled != 0 && (age < settleTime || age > settleTime+settleStep) {
			t.Fatalf("the settled position is %v old", age)
		}
	}
	before := settled
	s.NoteBackup()
	if s.Tick(); before == 0 || settled != 0 {
		t.Errorf("the ledger is told %d before a backup, and %d after it", before, settled)
	}
}

func TestStepsKeepUpWithCommands(t *testing.T) {
	for _, c := range []struct {
		name         string
		answer       Answer
		commandBytes int // in each tick
		want         int
	}{
		{"without ingestion", Answer{}, 0, 16},
		{"with some ingestion", Answer{}, busyCommands / 4, 32},
		{"with heavy ingestion", Answer{}, busyCommands, 128},
		{"with urgent steps", Answer{Urgent: true}, 0, 128},
	} {
		log, steps := logtest.New(1), 0
		c.answer.Command = []byte{1}
		s := NewScheduler(log.Leader, nil, atOnce, func(index.Position, bool) Answer { return c.answer })
		s.NoteWorker()
		for range 128 {
			log.Clock += busyGap
			s.NoteCommand(c.commandBytes)
			s.Tick()
			steps += log.CommitAll()
			log.Publish()
		}
		if steps != c.want {
			t.Errorf("%s, %d steps were proposed in 16 s, want %d", c.name, steps, c.want)
		}
	}
}
