package wire

import (
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// A Note records a command that the ledger has no part in, such as one about keys, groups or members.
type Note struct{ Text string }

func (*Note) StepKind() uint8 { return noteKind }

func (n *Note) Code(c *coding.Coder) { coding.Text(c, &n.Text) }

func (n *Note) String() string { return n.Text }

// MaxReason bounds the reason for a command.
const MaxReason = 1024

// A PastCommand is what the operator once asked for. It is only ever shown.
type PastCommand struct {
	// Number counts from 1, also across restores.
	Number uint64
	// Time is by the operator's clock.
	Time time.Time
	// Text is about the command that gave the command.
	Text   string
	Reason string
}

func (o *PastCommand) Code(c *coding.Coder) {
	coding.Number(c, &o.Number)
	c.Time(&o.Time)
	coding.Text(c, &o.Text)
	coding.Text(c, &o.Reason)
}
