package catalog

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	upkeepQueue loop.Queue = "upkeep"
	// settleTime is how long a position must have been published before the ledger may forget what happened there.
	settleTime = time.Minute
	// upkeepGap separates steps that are not urgent, which keeps them under a hundredth of a core. After busyCommands
	// bytes of other commands, about a hundred advertisements, busyUpkeepGap is enough, so that upkeep keeps up with them.
	upkeepGap     = 4 * time.Second
	busyUpkeepGap = 500 * time.Millisecond
	busyCommands  = 32 << 10
)

// upkeep is the state of proposing the ledger's own steps. One is unpublished at a time, so they go at the nodes' pace.
type upkeep struct {
	askingLedger bool
	// ingesting is set if a worker has been heard since the last backup. Until then only urgent steps are
	// proposed, since any step moves the nodes past the backup, and restoring it would take a reindex.
	ingesting bool
	// upkeepAt is the position of the last such step.
	upkeepAt index.Position
	// upkeepTime is when it was proposed, and commandBytes the size of the commands received since.
	upkeepTime   time.Duration
	commandBytes int
	// settled was published at least settleTime ago. settling was at settlingSince, and takes its place next.
	settled, settling index.Position
	settlingSince     time.Duration
}

func (l *leader) rested() bool {
	rest := l.env.Now() - l.upkeepTime
	return rest >= upkeepGap || rest >= busyUpkeepGap && l.commandBytes >= busyCommands
}

// keepUp proposes the step that the ledger asks for, if any.
func (l *leader) keepUp() {
	if now := l.env.Now(); l.settling == 0 || now-l.settlingSince >= settleTime {
		l.settled, l.settling, l.settlingSince = l.settling, l.state.Published, now
	}
	if l.askingLedger || l.shards == nil || l.state.Rules == 0 || l.upkeepAt > l.state.Published {
		return
	}
	l.askingLedger = true
	settled := l.settled
	var command []byte
	var urgent bool
	var err error
	l.env.Work(upkeepQueue, func() {
		err = l.member.View(func(t table.Reader, _ uint64) { command, urgent = l.cfg.Ledger.Upkeep(t, settled) })
	}, func() {
		l.askingLedger = false
		// A table that cannot be read makes this member hand over, and the log says why.
		if err == nil && command != nil && l.current() && (urgent || l.ingesting && l.rested()) {
			l.upkeepTime, l.commandBytes = l.env.Now(), 0
			l.upkeepAt, _ = l.propose(encodeStep(l.epoch, auth.Catalog, control.Step{Command: command}.Append(nil)))
		}
	})
}
