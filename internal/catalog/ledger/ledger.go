// Package ledger is the replicated state of ingestion: chains, advertisements,
// providers, contexts and the operator's policy. The catalog runs a Ledger on
// every member. Workers and operators reach it through a Client.
//
// The ledger is on the ingest side. It holds provider records in plaintext and
// seals them itself. It sees no content hash but those that the operator denies.
package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// Ledger implements control.Ledger. All its state is in the table.
type Ledger struct{}

// New returns a Ledger.
func New() Ledger { return Ledger{} }

// Check implements control.Ledger. Every step that changes the table also writes the
// globals, so they have the encoding of the last program that did.
func (Ledger) Check(t table.Reader) error {
	if row, _ := t.Get(key(globalsSpace)); len(row) > 0 && !coding.Readable(row) {
		return fmt.Errorf("the catalog's ledger has version %d, which this program does not read: use the release that wrote it", row[0])
	}
	return nil
}

// Apply implements control.Ledger. The reply is empty, or a Refusal.
func (Ledger) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	live := open(t)
	switch {
	case live.frozen() && coding.Readable(step.Command) && step.Command[0] > coding.Sixth:
		return control.Outcome{Reply: coding.Encode(wire.Refuse(wire.Outdated, wire.AwaitsUpgrade))}
	case live.frozen():
		return rules6.Ledger{}.Apply(t, sealing, at, by, step)
	}
	x, refusal := applyStep(live, seal.New(sealing.Format, sealing.Secret), at, by, step)
	if refusal != nil {
		return control.Outcome{Reply: coding.Encode(refusal)}
	}
	return commit(x)
}

func applyStep(live *state, sealer seal.Sealer, at index.Position, by auth.Role, step control.Step) (*tx, *wire.Refusal) {
	var s wire.Logged
	if err := coding.DecodeAtLeast(coding.Sixth, step.Command, &s); err != nil {
		return nil, wire.Refuse(wire.Invalid, "command: %v", err)
	} else if step.Command[0] < coding.Newest && !wire.MeansTheSame(s.Command) {
		return nil, wire.Refuse(wire.Outdated, "the step was planned before the cluster version rose, or by an earlier release")
	}
	order, _ := s.Command.(*wire.OperatorCommand)
	_, advances := s.Command.(*wire.Advance)
	view := live.in(s.Scope)
	switch needed := s.Sender(); {
	case by != needed:
		return nil, wire.Refuse(wire.Forbidden, "this takes a credential of role %s", needed)
	case len(s.Reason) > wire.MaxReason:
		return nil, wire.Refuse(wire.Invalid, "a reason may take %d bytes", wire.MaxReason)
	case s.Scope != wire.Scope{} && !advances && (order == nil || order.Verb != wire.Skip && order.Verb != wire.Accept || !order.Ad.Defined()):
		return nil, wire.Refuse(wire.Invalid, "only a chain's step, or an order to skip or accept, may name a list or a rebuild")
	case view == nil:
		return nil, wire.Refuse(wire.Outdated, "the rebuild has ended or started again")
	}
	x := newTx(view, sealer, at, s.Time, step.Runs)
	if refusal := applyCommand(x, s.Command, s.Scope); refusal != nil {
		return nil, refusal
	}
	if command, ok := s.Command.(keptCommand); ok && (order == nil || order.Verb != wire.Open) { // which gets a Note once it is done
		x.keepOrder(command, s.Reason)
	}
	return x, nil
}

func applyCommand(x *tx, command wire.Command, scope wire.Scope) *wire.Refusal {
	switch c := command.(type) {
	case *wire.Announce:
		if c.Followed {
			return x.recall(c)
		}
		refusal := takeAnnounce(x, c)
		if refusal == nil {
			x.recovery_Announced(c.Publisher)
		}
		return refusal
	case *wire.Sampled:
		return applySampled(x, c)
	case *wire.Advance:
		return reading_Advance(x, reading_Of(x.state, scope, c.Publisher), c)
	case *wire.OperatorCommand:
		return applyOperatorCommand(x, c, scope)
	case *wire.Takedown:
		return applyTakedown(x, c)
	case *wire.Note:
		return applyNote(c)
	case *wire.Upkeep:
		return applyUpkeep(x, c)
	}
	panic(fmt.Sprintf("the ledger has decoded a %T, and cannot apply it", command))
}

// open returns the live state of a table.
func open(t table.Reader) *state { return newState(t, inherited_Data{}) }

// commit lets each part finish its rows, writes the step, and returns its net effect on the read side.
func commit(x *tx) control.Outcome {
	x.commitLists()
	x.refetch_Commit()
	generations := x.content_Commit()
	x.flush()
	return control.Outcome{Change: x.change, Generations: generations}
}
