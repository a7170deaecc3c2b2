package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// An keptCommand is kept as a PastCommand.
type keptCommand interface {
	wire.Command
	fmt.Stringer
}

func (x *tx) keepOrder(command keptCommand, reason string) {
	x.global.LastOrder++
	x.set(key(orderSpace, ordered(x.global.LastOrder)), &wire.PastCommand{Number: x.global.LastOrder, Time: x.now, Text: command.String(), Reason: reason})
}

func applyNote(n *wire.Note) *wire.Refusal {
	if len(n.Text) > wire.MaxReason {
		return wire.Refuse(wire.Invalid, "a note may take %d bytes", wire.MaxReason)
	}
	return nil
}
