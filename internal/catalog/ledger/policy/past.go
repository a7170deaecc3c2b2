package policy

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A Recorded command is kept as a PastCommand.
type Recorded interface {
	wire.Command
	fmt.Stringer
}

// Record adds a command to the past ones.
func Record(x *rows.Tx, command Recorded, reason string) {
	x.Global.LastCommand++
	past := &wire.PastCommand{Number: x.Global.LastCommand, Time: x.Now, Text: command.String(), Reason: reason}
	x.Set(rows.Key(rows.PastCommandSpace, rows.Ordered(past.Number)), past)
}

// CheckNote refuses a note that is too long. Recording it is all that a note does.
func CheckNote(n *wire.Note) *wire.Refusal {
	if len(n.Text) > wire.MaxReason {
		return wire.Refuse(wire.Invalid, "a note may take %d bytes", wire.MaxReason)
	}
	return nil
}
