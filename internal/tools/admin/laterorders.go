package admin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

// A LaterOrder is one that an operator gave after the point to which an index was restored.
type LaterOrder struct {
	ledger.Logged
	Position index.Position
	// kept is as much of it as the restored index is given, or nil.
	kept ledger.Command
}

// Kept reports whether the restored index has the order, less any hashes that were allowed again.
func (o *LaterOrder) Kept() bool { return o.kept != nil }

// markRestrictions keeps the orders that take something away, unless a later one gave it back: takedowns, and
// what narrows the policy of restored. Nothing that gives is kept, since that may have been the mistake.
func markRestrictions(orders []*LaterOrder, restored table.Reader) {
	markPolicy(orders, restored)
	allowed := map[index.Key]bool{}
	for _, o := range slices.Backward(orders) {
		switch command := o.Command.(type) {
		case *ledger.Takedown:
			for _, c := range command.Content {
				allowed[c.Key] = allowed[c.Key] || !command.Deny
			}
			if left := slices.DeleteFunc(slices.Clone(command.Content), func(c ledger.Content) bool { return allowed[c.Key] }); len(left) > 0 {
				o.kept = &ledger.Takedown{Deny: true, Content: left}
			}
		case *ledger.Note:
			if strings.HasPrefix(command.Text, "key ") { // for the history: the keys themselves come with the shard map
				o.kept = command
			}
		}
	}
}

// markPolicy looks at the last order of each setting.
func markPolicy(orders []*LaterOrder, restored table.Reader) {
	type setting struct {
		verb                ledger.Verb
		provider, publisher peer.ID
	}
	sameAs := map[ledger.Verb]ledger.Verb{
		ledger.RevokePublisher: ledger.AllowPublisher, ledger.AllowServing: ledger.AllowPublisher, ledger.AmendQuota: ledger.SetQuota,
	}
	last, effects := map[setting]*LaterOrder{}, map[setting]*ledger.Order{}
	for _, o := range orders {
		effect, isOrder := o.Command.(*ledger.Order)
		if !isOrder {
			continue
		}
		about := setting{cmp.Or(sameAs[effect.Verb], effect.Verb), effect.Peer, effect.Publisher}
		if earlier := effects[about]; earlier != nil {
			effect = effect.After(earlier)
		}
		last[about], effects[about] = o, effect
	}
	for about, o := range last {
		o.kept = ledger.Restricting(restored, effects[about], effects[setting{verb: ledger.SetQuota}])
	}
}

// withoutRevoked drops the providers for which a chain's publisher stays revoked. If it was allowed only after the point, the policy cannot show that.
func withoutRevoked(chain ledger.LeftOut, orders []*LaterOrder) ledger.LeftOut {
	for _, o := range orders {
		if kept, is := o.kept.(*ledger.Order); is && kept.Verb == ledger.RevokePublisher && kept.Publisher == chain.Publisher && kept.Peer != kept.Publisher {
			chain.Providers = slices.DeleteFunc(chain.Providers, func(id peer.ID) bool { return id == kept.Peer })
		}
	}
	return chain
}
