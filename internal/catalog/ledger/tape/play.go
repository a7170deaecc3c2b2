package tape

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// parts name the checksums in an event's result. The outcome is what nodes are sent, and whether the step was refused: members
// compare only that. The reply includes an error, and what the ledger then tells its leader.
var parts = [...]string{"outcome", "table writes", "reply"}

const resultSize = len(parts) * crc32.Size

// A Player is a ledger with a table of its own.
type Player struct{ table *watchedTable }

// NewPlayer returns one whose table is empty.
func NewPlayer() *Player { return &Player{newWatchedTable(nil)} }

// Table returns the player's, until the next Load.
func (p *Player) Table() table.Reader { return p.table }

// PlayAll returns the results of some events.
func (p *Player) PlayAll(events []Event) (results []byte) {
	for _, e := range events {
		results = p.play(results, e)
	}
	return results
}

// Check names the first event whose result differs from those that PlayAll has returned in another build.
func (p *Player) Check(events []Event, results []byte) error {
	if len(results) != len(events)*resultSize {
		return errors.New("the results are of another tape")
	}
	for i, got := range p.PlayAll(events) {
		if n := i / resultSize; got != results[i] {
			return fmt.Errorf("event %d (%s) differs in its %s", n, events[n].Kind, parts[i%resultSize/crc32.Size])
		}
	}
	return nil
}

func (p *Player) play(results []byte, e Event) []byte {
	outcome, err := p.call(e)
	effect, reply := codec.AppendBool(nil, e.Kind == Step && len(outcome.Reply) > 0), fmt.Append(outcome.Reply, err)
	if l := ledger.New(); e.Kind == Step {
		upkeep, urgent := l.Upkeep(p.table, e.At, true)
		reply = fmt.Append(reply, upkeep, urgent, l.Updates(e.Step.Command), l.SmallContexts(p.table))
		effect = codec.AppendUints(outcome.Change.Append(effect), outcome.Generations)
	}
	for _, part := range [len(parts)][]byte{effect, p.table.takeChanges(), reply} {
		results = binary.BigEndian.AppendUint32(results, crc32.ChecksumIEEE(part))
	}
	return results
}

// call returns a query's reply as that of an outcome.
func (p *Player) call(e Event) (outcome control.Outcome, err error) {
	switch l := ledger.New(); e.Kind {
	case Load:
		p.table = newWatchedTable(e.Rows)
	case Adopt:
		err = l.Adopt(p.table, e.Rules)
	case Step:
		outcome = l.Apply(p.table, *e.Sealing, e.At, e.Role, e.Step)
	case Query:
		outcome.Reply, err = l.Query(p.table, e.At, e.Acknowledged, e.Query)
	case Reindex:
		err = ledger.ForgetIngested(p.table)
	case KeepPolicy:
		ledger.KeepPolicy(p.table, e.Rows)
	case LeaveOut:
		ledger.LeaveOut(p.table, *e.LeftOut)
	}
	return outcome, err
}
