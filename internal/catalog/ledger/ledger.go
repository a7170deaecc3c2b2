// Package ledger is the replicated state of ingestion: chains, advertisements, providers, contexts and the operator's policy. The
// catalog runs a Ledger on every member. Workers and operators reach it through a wire.Client.
//
// This package only passes each step, query and restore to the package whose job it is. internal/README.md lists those, in the
// order in which they depend on each other.
//
// The ledger is on the ingest side. It holds provider records in plaintext and seals them itself. It sees no content hash but those
// that the operator denies.
package ledger

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/commands"
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/presence"
	"github.com/hushdex/hushdex/internal/catalog/ledger/reading"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rules6"
	"github.com/hushdex/hushdex/internal/catalog/ledger/takedown"
	"github.com/hushdex/hushdex/internal/catalog/ledger/upkeep"
	"github.com/hushdex/hushdex/internal/catalog/ledger/view"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/seal"
)

// Ledger implements control.Ledger. All its state is in the table.
type Ledger struct{}

// New returns a Ledger.
func New() Ledger { return Ledger{} }

// Check implements control.Ledger. Every step that changes the table also writes the
// globals, so they have the encoding of the last program that did.
func (Ledger) Check(t table.Reader) error {
	if row := rows.GlobalsRow(t); len(row) > 0 && !coding.Readable(row) {
		return fmt.Errorf("the catalog's ledger has version %d, which this program does not read: use the release that wrote it", row[0])
	}
	return nil
}

// Apply implements control.Ledger. The reply is empty, or a Refusal.
func (Ledger) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	live := open(t)
	switch {
	case frozen(live) && coding.Readable(step.Command) && step.Command[0] > coding.Sixth:
		return control.Outcome{Reply: coding.Encode(wire.Refuse(wire.Outdated, wire.AwaitsUpgrade))}
	case frozen(live):
		return rules6.Ledger{}.Apply(t, sealing, at, by, step)
	}
	x, refusal := applyStep(live, seal.New(sealing.Format, sealing.Secret), at, by, step)
	if refusal != nil {
		return control.Outcome{Reply: coding.Encode(refusal)}
	}
	return commit(x)
}

func applyStep(live *rows.State, sealer seal.Sealer, at index.Position, by auth.Role, step control.Step) (*rows.Tx, *wire.Refusal) {
	var s wire.Logged
	if err := coding.DecodeAtLeast(coding.Sixth, step.Command, &s); err != nil {
		return nil, wire.Unreadable(err)
	}
	operated, _ := s.Command.(*operator.Command)
	if operated != nil && operated.Automatic && !live.Under(version.Eighth) { // as release 7273c2bc does
		return nil, wire.Unreadable(codec.ErrMalformed)
	} else if step.Command[0] < coding.Newest && !wire.MeansTheSame(s.Command) {
		return nil, wire.Refuse(wire.Outdated, "the step was planned before the cluster version rose, or by an earlier release")
	}
	_, advances := s.Command.(*wire.Advance)
	scoped := rebuild.StateIn(live, s.Scope)
	switch needed := s.Sender(); {
	case by != needed:
		return nil, wire.Refuse(wire.Forbidden, "this takes a credential of role %s", needed)
	case len(s.Reason) > wire.MaxReason:
		return nil, wire.Refuse(wire.Invalid, "a reason may take %d bytes", wire.MaxReason)
	case s.Scope != wire.Scope{} && !advances && (operated == nil || operated.Verb != operator.Skip && operated.Verb != operator.Accept || !operated.Ad.Defined()):
		return nil, wire.Refuse(wire.Invalid, "only a chain's step, or an order to skip or accept, may name a list or a rebuild")
	case scoped == nil:
		return nil, wire.Refuse(wire.Outdated, "the rebuild has ended or started again")
	}
	x := rows.NewTx(scoped, sealer, at, s.Time, step.Runs)
	if refusal := applyCommand(x, s.Command, s.Scope); refusal != nil {
		return nil, refusal
	}
	if command, ok := s.Command.(policy.Recorded); ok && (operated == nil || operated.Verb != operator.Open) { // An Open gets a Note once it is done.
		policy.Record(x, command, s.Reason)
	}
	return x, nil
}

func recall(x *rows.Tx, note *wire.Announce) *wire.Refusal {
	was := x.Chain(note.Publisher).Presence
	refusal := recovery.Recall(x, note)
	if was >= wire.Silent && x.Chain(note.Publisher).Presence == wire.Present {
		presence.ReviewSpokenFor(x, note.Publisher)
	}
	return refusal
}

func applyCommand(x *rows.Tx, command wire.Command, scope wire.Scope) *wire.Refusal {
	switch c := command.(type) {
	case *wire.Announce:
		if c.Followed {
			return recall(x, c)
		}
		if !c.Restored {
			c.Open = policy.IsOpen(x.State, c.Open)
		}
		refusal := contacts.Announce(x, c)
		if refusal == nil {
			recovery.Announced(x, c.Publisher)
		}
		return refusal
	case *wire.Announces:
		for i := range *c {
			a := &(*c)[i]
			a.Open = policy.IsOpen(x.State, a.Open)
		}
		publishers, refusal := contacts.AnnounceAll(x, *c)
		for _, id := range publishers {
			recovery.Announced(x, id)
		}
		return refusal
	case *wire.Sampled:
		return contacts.AddSampled(x, c)
	case *wire.Advance:
		return reading.Advance(x, reading.Of(x.State, scope, c.Publisher), c)
	case *operator.Command:
		return commands.Apply(x, c, scope)
	case *wire.Takedown:
		return takedown.Apply(x, c)
	case *wire.Note:
		return policy.CheckNote(c)
	case *wire.Upkeep:
		return upkeep.Apply(x, c)
	}
	panic(fmt.Sprintf("the ledger has decoded a %T, and cannot apply it", command))
}

// open returns the live state of a table.
func open(t table.Reader) *rows.State { return rows.Open(t, inherited.Data{}) }

// commit lets each part finish its rows, writes the step, and returns its net effect on the read side.
func commit(x *rows.Tx) control.Outcome {
	lists.Commit(x)
	refetch.Commit(x)
	generations := content.Commit(x)
	x.Flush()
	return control.Outcome{Change: x.Change, Generations: generations}
}

// Query implements control.Ledger.
func (Ledger) Query(t table.Reader, visible, acknowledged index.Position, data []byte) ([]byte, error) {
	live := open(t)
	if frozen(live) {
		return rules6.Ledger{}.Query(t, visible, acknowledged, data)
	}
	return view.Answer(live, visible, acknowledged, data)
}

// Upkeep implements control.Ledger.
func (Ledger) Upkeep(t table.Reader, settled index.Position, mayConvert bool) (command []byte, urgent bool) {
	s := open(t)
	if frozen(s) {
		return rules6.Ledger{}.Upkeep(t, settled, mayConvert)
	}
	next, urgent := upkeep.Next(s, settled, mayConvert)
	if next == nil {
		return nil, false
	}
	return coding.Encode(&wire.Logged{Command: next}), urgent
}

// Reads implements control.Ledger.
func (Ledger) Reads(t table.Reader, command []byte) [][]byte {
	s := open(t)
	logged, err := wire.ReadLogged(command)
	if err != nil || frozen(s) {
		return nil
	}
	switch c := logged.Command.(type) {
	case *wire.Advance:
		if scoped := rebuild.StateIn(s, logged.Scope); scoped != nil {
			return reading.Reads(scoped, c)
		}
	case *wire.Upkeep:
		return upkeep.Reads(s, c)
	}
	return nil
}

// Updates implements control.Ledger.
func (Ledger) Updates(command []byte) bool {
	var s wire.Logged
	if coding.Decode(command, &s) != nil {
		return false
	}
	advance, _ := s.Command.(*wire.Advance)
	return advance != nil && slices.ContainsFunc(advance.Ops, wire.Op.Updates)
}

// SmallContexts implements control.Ledger.
func (Ledger) SmallContexts(t table.Reader) control.SmallContexts {
	s := open(t)
	if frozen(s) {
		return rules6.Ledger{}.SmallContexts(t)
	}
	status, growth := content.SmallStatus(s), s.Globals().Growth
	return control.SmallContexts{
		Entries: status.Limit.Entries, RecordSize: s.Rules().SmallRecord,
		Converting: status.Converting, Judged: status.Judged, Contexts: status.Contexts, Added: growth.Added, AddedEach: growth.AddedEach,
	}
}

// Tombstones implements control.Ledger.
func (Ledger) Tombstones(t table.Reader) control.Tombstones {
	s := open(t)
	if frozen(s) {
		return control.Tombstones{}
	}
	left := !s.Globals().NoTombstones
	return control.Tombstones{Left: left, Switch: coding.Encode(&wire.Logged{Command: &wire.Upkeep{Switch: true, NoTombstones: left}})}
}

// Settings implements control.Ledger.
func (Ledger) Settings(t table.Reader) settings.Values {
	s := open(t)
	if frozen(s) {
		return nil
	}
	return policy.Settings(s)
}

// LostSteps implements control.Ledger.
func (Ledger) LostSteps(t table.Reader) bool {
	_, lost := t.Get(rows.Key(rows.LostStepsSpace))
	return lost
}

// DeniedProviders implements control.Ledger.
func (Ledger) DeniedProviders(t table.Reader) []index.ProviderNumber {
	s := open(t)
	if frozen(s) {
		return nil
	}
	return view.DeniedProviders(s)
}
