package wire

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// A Verb is what an Order does.
type Verb uint8

// AllowsPublisher reports whether it leaves a publisher free to serve a provider's advertisements.
func (v Verb) AllowsPublisher() bool { return v == AllowPublisher || v == AllowServing }

const (
	// SetStanding puts Peer on a list, or takes it off.
	SetStanding Verb = 1 + iota
	// AllowPublisher lets Publisher serve the advertisements of Peer, and sign them.
	AllowPublisher
	// RevokePublisher undoes AllowPublisher and AllowServing. What was applied stays.
	RevokePublisher
	// SetQuota sets the quota of Peer or, with no Peer, the default.
	SetQuota
	// Skip makes the chain of publisher Peer go past Ad, at which it must be waiting. With no Ad, it gives up the refills that wait for Peer or, with no Peer, all.
	Skip
	// Reset fetches the entries of Peer again or, with Forget, rebuilds it.
	Reset
	// SetOnMissing sets the standing order for Peer or, with no Peer, for all.
	SetOnMissing
	// Follow announces Ad at Addrs for publisher Peer, which the policy must admit.
	Follow
	// SetSuccession says in which order the publishers of Peer spoke.
	SetSuccession
	// Accept makes the chain of publisher Peer apply Ad, at which it must be waiting in doubt.
	Accept
	// AcceptRollback shows provider Peer as it is, although a restore has left its chains short of where they had been.
	AcceptRollback
	// Await says that the chain of publisher Peer was read before a restore, although the restored files lack it.
	Await
	// CancelRebuild discards the rebuild of Peer.
	CancelRebuild
	// SetSmallLimit sets SmallLimit, and judges every context by it.
	SetSmallLimit
	// Open says that a restored index is about to be opened, and lacks nothing.
	Open
	// AmendQuota is SetQuota for only the limits that are not 0.
	AmendQuota
	// AllowServing lets Publisher serve the advertisements of Peer, and takes away any right to sign them.
	AllowServing
)

// An OperatorCommand is the operator's. Each Verb reads only the fields that it names.
type OperatorCommand struct {
	Verb      Verb
	Peer      peer.ID
	Standing  Standing
	Publisher peer.ID
	Quota     Quota
	Ad        cid.Cid
	OnMissing OnMissing
	Addrs     []string
	// Forget makes a Reset read the chains of Peer and Others anew, and then drop all that they had. Accept lets it do so even if it may have misordered publishers.
	// Accept also lets a Skip drop advertisements that were never seen.
	Forget, Accept bool
	Others         []peer.ID
	Succession     []peer.ID
	SmallLimit     SmallLimit
}

// After returns one order with the effect of an earlier one of the same setting, followed by o.
func (o *OperatorCommand) After(earlier *OperatorCommand) *OperatorCommand {
	both := *o
	if o.Verb == AmendQuota {
		both.Verb, both.Quota = earlier.Verb, o.QuotaAfter(earlier.Quota)
	}
	return &both
}

// QuotaAfter returns what an order, which may be nil, makes of a quota.
func (o *OperatorCommand) QuotaAfter(old Quota) Quota {
	switch {
	case o == nil:
		return old
	case o.Verb == AmendQuota:
		return o.Quota.Or(old)
	}
	return o.Quota
}

func (o *OperatorCommand) String() string {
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

func (*OperatorCommand) kind() uint8 { return operatorKind }

func (o *OperatorCommand) Code(c *coding.Coder) {
	coding.Number(c, &o.Verb)
	coding.Text(c, &o.Peer)
	coding.Number(c, &o.Standing)
	coding.Text(c, &o.Publisher)
	o.Quota.Code(c)
	c.CID(&o.Ad)
	coding.Number(c, &o.OnMissing)
	coding.List(c, &o.Addrs, coding.Text)
	c.Flag(&o.Forget)
	c.Flag(&o.Accept)
	coding.List(c, &o.Others, coding.Text)
	coding.List(c, &o.Succession, coding.Text)
	o.SmallLimit.Code(c)
	if c.Is(coding.Sixth) && o.Verb == Skip && o.Peer == "" {
		c.Flag(new(true)) // which tells rules 6 that a worker may be missing
	}
}

// A Note records an order that the ledger has no part in, such as one about keys, groups or members.
type Note struct{ Text string }

func (*Note) kind() uint8 { return noteKind }

func (n *Note) Code(c *coding.Coder) { coding.Text(c, &n.Text) }

func (n *Note) String() string { return n.Text }

// MaxReason bounds the reason for an order.
const MaxReason = 1024

// A PastCommand is what the operator once ordered. It is only ever shown.
type PastCommand struct {
	// Number counts from 1, also across restores.
	Number uint64
	// Time is by the operator's clock.
	Time time.Time
	// Text is about the command that gave the order.
	Text   string
	Reason string
}

func (o *PastCommand) Code(c *coding.Coder) {
	coding.Number(c, &o.Number)
	c.Time(&o.Time)
	coding.Text(c, &o.Text)
	coding.Text(c, &o.Reason)
}
