// Package upkeep paces the steps that the ledger asks for by itself, such as deleting old rows.
package upkeep

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/forward"
)

const (
	queue loop.Queue = "upkeep"
	// settleTime is how long a position must have been acknowledged before the ledger may forget what happened there.
	// That includes the metadata of a removed context.
	settleTime = forward.RemovalMemory
	// settleStep is how often a position starts on that time.
	settleStep = 10 * time.Second
	// Gap separates steps that are not urgent, which keeps them under a hundredth of a core. After busyCommands
	// bytes of other commands, about 25 advertisements, busyGap is enough, so that upkeep keeps up with them.
	Gap          = time.Second
	busyGap      = 125 * time.Millisecond
	busyCommands = 8 << 10
)

// Ask returns what the ledger wants next, given a position that has long been acknowledged. It runs off the loop.
type Ask func(settled index.Position, mayConvert bool) Answer

// An Answer is what control.Ledger's Upkeep, SmallContexts and Tombstones return.
type Answer struct {
	Command    []byte
	Urgent     bool
	Small      control.SmallContexts
	Tombstones control.Tombstones
}

// A Scheduler proposes those steps for one leader. One is unpublished at a time, so they go at the nodes' pace.
type Scheduler struct {
	log   *logstate.Leader
	nodes *session.Table
	work  func(q loop.Queue, work, done func())
	ask   Ask

	asking bool
	// small is from the last answer.
	small control.SmallContexts
	// convertedAt has the positions of the last two steps that may have converted contexts, the older first. Every node must have that one.
	convertedAt [2]index.Position
	// ingesting is set if a worker has been heard since the last backup. Until then only urgent steps are
	// proposed, since any step moves the nodes past the backup, and restoring it would take a reindex.
	ingesting bool
	// diskFull is set while the last room is kept for removals, orders and shard maps.
	diskFull bool
	// Tombstones resume no sooner than crampedUntil, and some recent removal may lack one until lackingUntil. That is known once asked is set.
	crampedUntil, lackingUntil time.Duration
	asked                      bool
	// lastAt is the position of the last step, lastTime when it was proposed, and commandBytes the size of the commands received since.
	lastAt       index.Position
	lastTime     time.Duration
	commandBytes int
	// settled was acknowledged at least settleTime ago. Those of settling take its place in turn.
	settled  index.Position
	settling []acknowledgement
}

type acknowledgement struct {
	position index.Position
	at       time.Duration
}

// NewScheduler returns one that runs ask through work, which is that of loop.Env.
func NewScheduler(log *logstate.Leader, nodes *session.Table, work func(q loop.Queue, work, done func()), ask Ask) *Scheduler {
	return &Scheduler{log: log, nodes: nodes, work: work, ask: ask}
}

// NoteWorker says that a worker is running.
func (s *Scheduler) NoteWorker() { s.ingesting = true }

// NoteBackup holds back the steps that are not urgent, until a worker is heard again.
func (s *Scheduler) NoteBackup() { s.ingesting = false }

// NoteDisks holds back the steps that are not urgent, while some group's disks are full or the log's budget is spent.
func (s *Scheduler) NoteDisks(full bool) { s.diskFull = full }

// NoteCommand counts the bytes of another step's command.
func (s *Scheduler) NoteCommand(size int) { s.commandBytes += size }

// LastAt returns the position of the last step proposed.
func (s *Scheduler) LastAt() index.Position { return s.lastAt }

// SmallContexts returns what the ledger last said of them.
func (s *Scheduler) SmallContexts() control.SmallContexts { return s.small }

func (s *Scheduler) rested() bool {
	rest := s.log.Now() - s.lastTime
	return rest >= Gap || rest >= busyGap && s.commandBytes >= busyCommands
}

func (s *Scheduler) settle() {
	now := s.log.Now()
	for len(s.settling) > 0 && now-s.settling[0].at >= settleTime {
		s.settled, s.settling = s.settling[0].position, s.settling[1:]
	}
	if n := len(s.settling); n == 0 || now-s.settling[n-1].at >= settleStep {
		s.settling = append(s.settling, acknowledgement{s.log.Acknowledged(), now})
	}
}

// Tick proposes the step that the ledger asks for, if any.
func (s *Scheduler) Tick() {
	s.settle()
	if s.asking || s.log.Shards == nil || s.log.Rules == 0 || s.lastAt > s.log.Published {
		return
	}
	s.asking = true
	settled, ingesting, mayConvert := s.settled, s.ingesting, s.small.Converting && s.obstacle() == ""
	if !ingesting { // or time alone would make a step urgent
		settled = 0
	}
	var answer Answer
	s.work(queue, func() { answer = s.ask(settled, mayConvert) }, func() {
		s.asking, s.small = false, answer.Small
		if command := s.reviewTombstones(answer.Tombstones); command != nil && s.ingesting {
			answer.Command, answer.Urgent = command, true
		}
		if answer.Command != nil && s.ingesting == ingesting && (answer.Urgent || s.ingesting && !s.diskFull && s.rested()) {
			s.lastTime, s.commandBytes = s.log.Now(), 0
			s.lastAt, _ = s.log.Propose(logstate.EncodeStep(s.log.Epoch, auth.Catalog, control.Step{Command: answer.Command}.Append(nil)))
			if mayConvert {
				s.convertedAt = [...]index.Position{s.convertedAt[1], s.lastAt}
			}
		}
	})
}
