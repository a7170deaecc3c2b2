// Package ledger is the replicated state of ingestion: chains, advertisements,
// providers, contexts and the operator's policy. The catalog runs a Ledger on
// every member. Workers and operators reach it through a Client.
//
// The ledger is on the ingest side. It holds provider records in plaintext and
// seals them itself. It sees no content hash but those that the operator denies.
package ledger

import (
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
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
	if row, _ := t.Get(key(globalsSpace)); len(row) > 0 && !readable(row) {
		return fmt.Errorf("the catalog's ledger has version %d, which this program does not read: use the release that wrote it", row[0])
	}
	return nil
}

// A Cause is why a step was refused.
type Cause uint8

// The causes of a refusal.
const (
	// Invalid: the step is malformed, or makes no sense in the present state.
	Invalid Cause = 1 + iota
	// Forbidden: the sender's role or the operator's policy rules it out.
	Forbidden
	// Outdated: the step was planned on a state that has since changed.
	Outdated
	// OverLimit: the step would pass a quota or another stated limit.
	OverLimit
	// InDoubt: the step may undo later advertisements, and the ledger cannot tell.
	InDoubt
	// Unordered: the step may be older than another chain's, and a restore has lost their order.
	Unordered
)

// A Refusal is the reply to a step that changed nothing.
type Refusal struct {
	Cause  Cause
	Reason string
	// Op is the index of the Op that was refused, if one was.
	Op uint32
}

func (r *Refusal) Error() string { return r.Reason }

func (r *Refusal) code(c *coder) {
	number(c, &r.Cause)
	text(c, &r.Reason)
	number(c, &r.Op)
}

func refuse(cause Cause, format string, args ...any) *Refusal {
	return &Refusal{Cause: cause, Reason: fmt.Sprintf(format, args...)}
}

// A Command is an *Announce, a *Sampled, an *Advance, an *Order, a *Takedown or a *Note.
type Command interface {
	coded
	kind() uint8
	apply(*tx) *Refusal
}

const (
	announceKind uint8 = 1 + iota
	advanceKind
	orderKind
	upkeepKind
	takedownKind
	noteKind
	sampledKind
)

// senders holds the role that each kind of command needs.
var senders = [...]auth.Role{
	announceKind: auth.Ingest, advanceKind: auth.Ingest, orderKind: auth.Admin, upkeepKind: auth.Catalog, takedownKind: auth.Admin, noteKind: auth.Admin,
	sampledKind: auth.Ingest,
}

// A stamped is a Command as it stands in the log.
type stamped struct {
	// Time is the sender's wall clock. It is only ever shown: nothing is decided by it.
	Time    time.Time
	Command Command
	// Reason is the operator's.
	Reason string
	Scope  Scope
}

func (s *stamped) code(c *coder) {
	var kind uint8
	if s.Command != nil {
		kind = s.Command.kind()
	}
	number(c, &kind)
	c.time(&s.Time)
	text(c, &s.Reason)
	s.Scope.code(c)
	if c.in != nil {
		switch kind {
		case announceKind:
			s.Command = new(Announce)
		case advanceKind:
			s.Command = new(Advance)
		case orderKind:
			s.Command = new(Order)
		case upkeepKind:
			s.Command = new(upkeep)
		case takedownKind:
			s.Command = new(Takedown)
		case noteKind:
			s.Command = new(Note)
		case sampledKind:
			s.Command = new(Sampled)
		default:
			c.in.Fail()
			return
		}
	}
	s.Command.code(c)
}

// Apply implements control.Ledger. The reply is empty, or a Refusal.
func (Ledger) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	live := newState(t)
	switch {
	case live.frozen() && readable(step.Command) && step.Command[0] > sixthEncoding:
		return control.Outcome{Reply: encode(refuse(Outdated, awaitsUpgrade))}
	case live.frozen():
		return rules6.Ledger{}.Apply(t, sealing, at, by, step)
	}
	x, refusal := applyStep(live, seal.New(sealing.Format, sealing.Secret), at, by, step)
	if refusal != nil {
		return control.Outcome{Reply: encode(refusal)}
	}
	return x.commit()
}

// awaitsUpgrade is why a step in today's encoding is refused under the rules of an earlier release. A member that still runs it refuses those steps too.
const awaitsUpgrade = "this must wait until the cluster has been upgraded to this release: `hushdex status` says what that waits for"

func applyStep(live *state, sealer seal.Sealer, at index.Position, by auth.Role, step control.Step) (*tx, *Refusal) {
	var s stamped
	if err := decodeAtLeast(sixthEncoding, step.Command, &s); err != nil {
		return nil, refuse(Invalid, "command: %v", err)
	} else if step.Command[0] < newestEncoding && !meansTheSame(s.Command) {
		return nil, refuse(Outdated, "the step was planned before the cluster version rose, or by an earlier release")
	}
	order, _ := s.Command.(*Order)
	view := live.in(s.Scope)
	switch needed := senders[s.Command.kind()]; {
	case by != needed:
		return nil, refuse(Forbidden, "this takes a credential of role %s", needed)
	case len(s.Reason) > MaxReason:
		return nil, refuse(Invalid, "a reason may take %d bytes", MaxReason)
	case s.Scope != Scope{} && s.Command.kind() != advanceKind && (order == nil || order.Verb != Skip && order.Verb != Accept || !order.Ad.Defined()):
		return nil, refuse(Invalid, "only a chain's step, or an order to skip or accept, may name a list or a rebuild")
	case view == nil:
		return nil, refuse(Outdated, "the rebuild has ended or started again")
	}
	x := newTx(view, sealer, at, s.Time, step.Runs)
	if refusal := s.Command.apply(x); refusal != nil {
		return nil, refusal
	}
	if command, ok := s.Command.(operatorCommand); ok && (order == nil || order.Verb != Open) { // which gets a Note once it is done
		x.keepOrder(command, s.Reason)
	}
	return x, nil
}
