package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// MaxReason bounds the reason for an order.
const MaxReason = 1024

// A PastOrder is what the operator once ordered. It is only ever shown.
type PastOrder struct {
	// Number counts from 1, also across restores.
	Number uint64
	// Time is by the operator's clock.
	Time time.Time
	// Text is about the command that gave the order.
	Text   string
	Reason string
}

func (o *PastOrder) code(c *coder) {
	number(c, &o.Number)
	c.time(&o.Time)
	text(c, &o.Text)
	text(c, &o.Reason)
}

// PastOrders returns them all, oldest first.
func (c Client) PastOrders(ctx context.Context) ([]PastOrder, error) {
	return ask[PastOrder](ctx, c, &query{Kind: pastOrdersQuery})
}

// WasOrdered reports whether the history has an order with some Text.
func (c Client) WasOrdered(ctx context.Context, text string) (bool, error) {
	orders, err := c.PastOrders(ctx)
	return slices.ContainsFunc(orders, func(o PastOrder) bool { return o.Text == text }), err
}

// An operatorCommand is kept as a PastOrder.
type operatorCommand interface {
	Command
	fmt.Stringer
}

func (x *tx) keepOrder(command operatorCommand, reason string) {
	x.global.LastOrder++
	x.set(key(orderSpace, ordered(x.global.LastOrder)), &PastOrder{x.global.LastOrder, x.now, command.String(), reason})
}

// A Note records an order that the ledger has no part in, such as one about keys, groups or members.
type Note struct{ Text string }

func (*Note) kind() uint8      { return noteKind }
func (n *Note) code(c *coder)  { text(c, &n.Text) }
func (n *Note) String() string { return n.Text }

func (n *Note) apply(*tx) *Refusal {
	if len(n.Text) > MaxReason {
		return refuse(Invalid, "a note may take %d bytes", MaxReason)
	}
	return nil
}

// String names the first few hashes. The denials themselves name their order.
func (t *Takedown) String() string {
	const named = 16
	words := []string{"content", map[bool]string{true: "deny", false: "allow"}[t.Deny]}
	for _, h := range t.Content[:min(len(t.Content), named)] {
		words = append(words, h.Name)
	}
	if more := len(t.Content) - named; more > 0 {
		words = append(words, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(words, " ")
}

func (o *Order) String() string {
	var text string
	switch id := cmp.Or(o.Peer.String(), "--all"); o.Verb {
	case SetStanding:
		text = map[Standing]string{Unlisted: "unlist ", Allowed: "allow ", Denied: "deny "}[o.Standing] + id
	case AllowPublisher:
		text = "allow-publisher " + id + " " + o.Publisher.String()
	case AllowServing:
		text = "allow-publisher " + id + " " + o.Publisher.String() + " --serve-only"
	case RevokePublisher:
		text = "revoke-publisher " + id + " " + o.Publisher.String()
	case SetQuota, AmendQuota:
		text = strings.TrimSpace("quota "+o.Peer.String()) + map[Verb]string{SetQuota: " --reset"}[o.Verb]
		for i, limit := range []uint64{o.Quota.Hashes, o.Quota.Contexts, o.Quota.Crowding, o.Quota.Ads} {
			if limit != 0 {
				text += fmt.Sprintf(" --%s %d", []string{"hashes", "contexts", "crowding", "advertisements"}[i], limit)
			}
		}
	case Skip:
		if text = "skip " + id; o.Ad.Defined() {
			text += " at " + o.Ad.String()
		}
	case Accept:
		text = "accept " + id + " at " + o.Ad.String()
	case AcceptRollback:
		text = "accept-rollback " + id
	case Await:
		return "catalog open --force without publisher " + id
	case SetSmallLimit:
		if o.SmallLimit.Fixed {
			return fmt.Sprint("catalog small-contexts ", o.SmallLimit.Entries)
		}
		return "catalog small-contexts auto"
	case Reset:
		text = "reset " + id
		for _, other := range o.Others {
			text += " " + other.String()
		}
		text += map[bool]string{true: " --forget"}[o.Forget] + map[bool]string{true: " --accept"}[o.Accept]
	case CancelRebuild:
		text = "reset " + id + " --cancel"
	case SetOnMissing:
		text = "skip-missing " + id + map[bool]string{true: " --off"}[o.OnMissing != MissingIsSkipped]
	case SetSuccession:
		text = fmt.Sprint("import ", id, " with its publishers in the order ", o.Succession)
	case Follow:
		text = "import " + id + " at " + o.Ad.String()
	}
	return "provider " + text
}
