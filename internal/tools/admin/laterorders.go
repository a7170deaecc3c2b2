package admin

import (
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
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

// markRestrictions keeps the orders that take something away, unless a later one gave it back: takedowns,
// denied providers and revoked publishers. Nothing that gives is kept, since that may have been the mistake.
func markRestrictions(orders []*LaterOrder) {
	type right struct{ provider, publisher peer.ID }
	allowed, decided := map[index.Key]bool{}, map[right]bool{}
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
		case *ledger.Order:
			if about := (right{command.Peer, command.Publisher}); slices.Contains([]ledger.Verb{ledger.SetStanding, ledger.AllowPublisher, ledger.RevokePublisher}, command.Verb) && !decided[about] {
				if decided[about] = true; command.Verb == ledger.RevokePublisher || command.Standing == ledger.Denied {
					o.kept = command
				}
			}
		}
	}
}
