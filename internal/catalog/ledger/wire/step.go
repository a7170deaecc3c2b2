// Package wire has what workers and operators exchange with the ledger: its steps, queries and replies, and the Client that sends them.
// It decides nothing, and reads no table.
package wire

import (
	"bytes"
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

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
	// Unvouched: a publisher that may only serve may have made the step's advertisement from the provider's signatures.
	Unvouched
	// Decided: the step is an automatic command, and the operator has decided otherwise.
	Decided
)

// A Refusal is the reply to a step that changed nothing.
type Refusal struct {
	Cause  Cause
	Reason string
	// Op is the index of the Op that was refused, if one was.
	Op uint32
}

func (r *Refusal) Error() string { return r.Reason }

func (r *Refusal) Code(c *coding.Coder) {
	coding.Number(c, &r.Cause)
	coding.Text(c, &r.Reason)
	coding.Number(c, &r.Op)
}

// Refuse returns a Refusal with a formatted reason.
func Refuse(cause Cause, format string, args ...any) *Refusal {
	return &Refusal{Cause: cause, Reason: fmt.Sprintf(format, args...)}
}

// Unreadable returns the refusal of a step that does not decode.
func Unreadable(err error) *Refusal { return Refuse(Invalid, "command: %v", err) }

// A Command is an *Announce, *Announces, a *Sampled, an *Advance, an *operator.Command, a *Takedown, a *Note or an *Upkeep.
type Command interface {
	coding.Coded
	StepKind() uint8
}

const (
	announceKind  uint8 = 1
	advanceKind   uint8 = 2
	operatorKind        = operator.StepKind
	upkeepKind    uint8 = 4
	takedownKind  uint8 = 5
	noteKind      uint8 = 6
	sampledKind   uint8 = 7
	announcesKind uint8 = 8
)

// senders holds the role that each kind of command needs.
var senders = [...]auth.Role{
	announceKind: auth.Ingest, advanceKind: auth.Ingest, operatorKind: auth.Admin, upkeepKind: auth.Catalog, takedownKind: auth.Admin, noteKind: auth.Admin,
	sampledKind: auth.Ingest, announcesKind: auth.Ingest,
}

// A Logged is a Command as it stands in the log.
type Logged struct {
	// Time is the sender's wall clock. It is only ever shown: nothing is decided by it.
	Time    time.Time
	Command Command
	// Reason is the operator's.
	Reason string
	Scope  Scope
}

func (s *Logged) Code(c *coding.Coder) {
	var kind uint8
	if s.Command != nil {
		kind = s.Command.StepKind()
	}
	coding.Number(c, &kind)
	c.Time(&s.Time)
	coding.Text(c, &s.Reason)
	s.Scope.Code(c)
	if c.Reading() {
		switch kind {
		case announceKind:
			s.Command = new(Announce)
		case announcesKind:
			s.Command = new(Announces)
		case advanceKind:
			s.Command = new(Advance)
		case operatorKind:
			s.Command = new(operator.Command)
		case upkeepKind:
			s.Command = new(Upkeep)
		case takedownKind:
			s.Command = new(Takedown)
		case noteKind:
			s.Command = new(Note)
		case sampledKind:
			s.Command = new(Sampled)
		default:
			c.Fail()
			return
		}
	}
	s.Command.Code(c)
}

// Sender returns the role whose credential the command takes.
func (s *Logged) Sender() auth.Role { return senders[s.Command.StepKind()] }

// ReadLogged decodes a step's command.
func ReadLogged(command []byte) (l Logged, _ error) {
	err := coding.Decode(command, &l)
	return l, err
}

// EncodeLogged undoes ReadLogged. A command that release ab2859b0 has gets that one's encoding, so that it works whether or not the cluster version has risen.
func EncodeLogged(l Logged) []byte {
	today := coding.Encode(&l)
	if !MeansTheSame(l.Command) {
		return today
	}
	earlier := coding.EncodeAs(coding.Sixth, &l)
	if read, err := ReadLogged(earlier); err != nil || !bytes.Equal(coding.Encode(&read), today) { // It uses a field that is new.
		return today
	}
	return earlier
}

// MeansTheSame reports whether rules 6 have a command too, and it may be applied under either. One that was planned from the table's state may not.
func MeansTheSame(command Command) bool {
	switch command := command.(type) {
	case *Announce, *Takedown, *Note:
		return true
	case *operator.Command:
		return command.Verb <= operator.AmendQuota && !command.Automatic
	}
	return false
}

// AwaitsUpgrade is why a step in today's encoding is refused under the rules of an earlier release. A member that still runs it refuses those steps too.
const AwaitsUpgrade = "this must wait until the cluster has been upgraded to this release: `hushdex status` says what that waits for"

// A RebuildID names one attempt at a rebuild. One that must start again gets another.
type RebuildID uint64

// A Scope says which reading of a publisher's advertisements a step or a query is about. The zero Scope is the live chain.
type Scope struct {
	// Rebuild is the rebuild that reads the chain, or 0.
	Rebuild RebuildID
	// List is the provider whose list of rejected advertisements is read, or empty.
	List peer.ID
}

func (s *Scope) Code(c *coding.Coder) {
	coding.Number(c, &s.Rebuild)
	coding.Text(c, &s.List)
}

// An Upkeep is a step of the catalog's leader. It does a bounded part of work that is too large for one step.
type Upkeep struct {
	// Settled is a position that has been visible for long enough that those who waited for it have seen it.
	Settled index.Position
	// MayConvert says that the nodes have room for more small contexts.
	MayConvert bool
	// Switch makes the step only set whether removals leave tombstones.
	Switch, NoTombstones bool
	// LostSteps makes it only act on NoteLostSteps.
	LostSteps bool
}

func (*Upkeep) StepKind() uint8 { return upkeepKind }

func (u *Upkeep) Code(c *coding.Coder) {
	coding.Number(c, &u.Settled)
	c.Flag(&u.MayConvert)
	if c.Has(coding.Seventh) {
		c.Flag(&u.Switch)
		c.Flag(&u.NoTombstones)
		c.Flag(&u.LostSteps)
	}
}
