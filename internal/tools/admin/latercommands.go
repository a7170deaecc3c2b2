package admin

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A LaterCommand is one that an operator gave after the point to which an index was restored.
type LaterCommand struct {
	wire.Logged
	Position index.Position
	// kept is as much of it as the restored index is given, or nil.
	kept wire.Command
}

// Kept reports whether the restored index has the command, less any hashes that were allowed again.
func (o *LaterCommand) Kept() bool { return o.kept != nil }

// markRestrictions keeps the commands that take something away, unless a later one gave it back: takedowns, and
// what narrows the policy of restored. Nothing that gives is kept, since that may have been the mistake.
func markRestrictions(commands []*LaterCommand, restored table.Reader) {
	markPolicy(commands, restored)
	allowed := map[index.Key]bool{}
	for _, o := range slices.Backward(commands) {
		switch command := o.Command.(type) {
		case *wire.Takedown:
			for _, c := range command.Content {
				allowed[c.Key] = allowed[c.Key] || !command.Deny
			}
			if left := slices.DeleteFunc(slices.Clone(command.Content), func(c wire.Content) bool { return allowed[c.Key] }); len(left) > 0 {
				o.kept = &wire.Takedown{Deny: true, Content: left}
			}
		case *wire.Note:
			if operator.FromLine(command.Text).Verb.Survival() == operator.SavedKeys { // for the history: the keys themselves come with the shard map
				o.kept = command
			}
		}
	}
}

// markPolicy looks at the last command of each setting.
func markPolicy(commands []*LaterCommand, restored table.Reader) {
	type setting struct {
		verb                operator.Verb
		provider, publisher peer.ID
		name                string
	}
	last, effects := map[setting]*LaterCommand{}, map[setting]*operator.Command{}
	for _, o := range commands {
		effect, isCommand := o.Command.(*operator.Command)
		if !isCommand || effect.Verb.Survival() != operator.SavedPolicy {
			continue
		}
		about := setting{effect.Verb.Setting(), effect.Peer, effect.Publisher, effect.Name}
		if earlier := effects[about]; earlier != nil {
			effect = effect.After(earlier)
		}
		last[about], effects[about] = o, effect
	}
	for about, o := range last {
		o.kept = ledger.Restricting(restored, effects[about], effects[setting{verb: operator.SetQuota}])
	}
}

// withoutRevoked drops the providers for which a chain's publisher stays revoked. If it was allowed only after the point, the policy cannot show that.
func withoutRevoked(chain wire.LeftOut, commands []*LaterCommand) wire.LeftOut {
	for _, o := range commands {
		if kept, is := o.kept.(*operator.Command); is && kept.Verb == operator.RevokePublisher && kept.Publisher == chain.Publisher && kept.Peer != kept.Publisher {
			chain.Providers = slices.DeleteFunc(chain.Providers, func(id peer.ID) bool { return id == kept.Peer })
		}
	}
	return chain
}
