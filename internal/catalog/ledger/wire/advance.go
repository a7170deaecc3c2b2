package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// An Advance moves one reading of a chain on, if its token is still From.
type Advance struct {
	Publisher peer.ID
	From, To  Token
	Open      bool
	// Sealing is the Fingerprint of what sealed the runs.
	Sealing uint64
	// Visible and Acknowledged are those positions as they were at any one time. They let the ledger drop history.
	Visible, Acknowledged index.Position
	// Queued are what a walk has found still to do, newest first. The first is Distance from the head.
	Queued   []cid.Cid
	Distance uint64
	// Waypoint makes Queued[0] one of the chain's waypoints, until it reaches its head.
	Waypoint bool
	// Ops are in chain order.
	Ops      []Op
	Progress Progress
	// AtHead says that nothing is left to do after this step.
	AtHead bool
	// Forget stops the publisher from being polled until it is announced again.
	Forget bool
	// Filters name each run at most once.
	Filters []Filter
	// Lacks is a provider of whose debts the publisher has said that it has none, or is empty.
	Lacks peer.ID
	// Restart, if set, is a new head of a publisher that has started again with the same advertisements.
	Restart cid.Cid
	// Goal, if it is chosen, is for a rebuild.
	Goal Goal
	// HeadsChecked tells a rebuild that its draft has all that lookups show under the heads which the publisher serves.
	HeadsChecked bool
	// Through is the Sequence up to which a list has been read, with AtHead.
	Through uint64
	// Misled is a rebuild that must start again, since the publisher has left what it has read. The live chain reports that.
	Misled RebuildID
}

func (*Advance) StepKind() uint8 { return advanceKind }

func (a *Advance) Code(c *coding.Coder) {
	coding.Text(c, &a.Publisher)
	a.From.Code(c)
	a.To.Code(c)
	c.Flag(&a.Open)
	coding.Number(c, &a.Sealing)
	coding.Number(c, &a.Visible)
	coding.Number(c, &a.Acknowledged)
	coding.List(c, &a.Queued, (*coding.Coder).CID)
	coding.Number(c, &a.Distance)
	c.Flag(&a.Waypoint)
	coding.List(c, &a.Ops, coding.Record)
	a.Progress.Code(c)
	c.Flag(&a.AtHead)
	c.Flag(&a.Forget)
	coding.List(c, &a.Filters, coding.Record)
	coding.Text(c, &a.Lacks)
	c.CID(&a.Restart)
	a.Goal.Code(c)
	c.Flag(&a.HeadsChecked)
	coding.Number(c, &a.Through)
	coding.Number(c, &a.Misled)
}

// A Filter says that the worker has left out of a run what its context had at stamp Relies, if that is not zero.
type Filter struct {
	Run    uint32
	Relies Token
	// Stamps makes the step's token the context's stamp.
	Stamps bool
}

func (f *Filter) Code(c *coding.Coder) {
	coding.Number(c, &f.Run)
	f.Relies.Code(c)
	c.Flag(&f.Stamps)
}

// A Goal says how far a rebuild reads one chain.
type Goal struct {
	// Chosen is set once the publisher's worker has seen which heads are served.
	Chosen bool
	// Replaces means that none leads through the live Cursor. The chain is then read up to Head, which is undefined if it is
	// empty, and the swap moves the live cursor there. Otherwise it is read up to the live cursor, wherever that gets to.
	Replaces     bool
	Head, Cursor cid.Cid
	// InUse is the head that the address in use served when it was chosen.
	InUse cid.Cid
}

func (g *Goal) Code(c *coding.Coder) {
	c.Flag(&g.Chosen)
	c.Flag(&g.Replaces)
	c.CID(&g.Head)
	c.CID(&g.Cursor)
	c.CID(&g.InUse)
}

// Fingerprint differs between sealers whose entries would not open with each other's records.
func Fingerprint(sealer seal.Sealer) uint64 {
	entries, _ := sealer.Entries("", nil) // only long IDs fail
	sum := sha256.Sum256(entries.Append(nil, nil))
	return binary.BigEndian.Uint64(sum[:])
}

// An Action is what an Op does with its advertisement.
type Action uint8

// Changes reports whether the action lets its advertisement change the provider now.
func (a Action) Changes() bool { return a == Apply || a == Reuse || a == Supersede || a == Postpone }

const (
	// Apply gives the advertisement its effect.
	Apply Action = iota
	// Reuse is Apply for entries that this generation already has. The ledger checks that it does.
	Reuse
	// Supersede leaves the context alone, because a later advertisement removes it.
	Supersede
	// Reject records why the advertisement has no effect.
	Reject
	// Pass goes past an advertisement that is applied already.
	Pass
	// SkipMissing gives up an advertisement for good. It repeats the operator's skip in a rebuild or, with Continues, ends one at a block that can never be read.
	SkipMissing
	// Refetch pays a Debt. Its Ad has only a provider, a context ID and entries.
	Refetch
	// Defer puts the advertisement at the end of its provider's list, which is being read.
	Defer
	// Ignore takes a rebuild past another provider's advertisement.
	Ignore
	// Postpone is Apply for an advertisement whose entries are missing. They become a debt. It takes a setting, or a notice.
	Postpone
)

// An Op is one advertisement, or one piece of a large one.
type Op struct {
	Action Action
	Ad     Ad
	// Reason says why, for Supersede and Postpone.
	Reason string
	// Run is 1 more than the index of the run that holds the op's entries, or 0.
	// Ops of one generation share a run.
	Run uint32
	// Hashes is how many the op brings, repeats included.
	Hashes uint64
	// Continues is set on every piece but the first.
	Continues bool
	// Resume is set on every piece but the last, and becomes Partial.Resume.
	Resume []byte
	// From is the Resume of the piece before, for Refetch.
	From []byte
	// Debt is the Bookmark of the postponed entries that a Refetch brings, or is empty.
	Debt string
	// Noticed means, for Postpone, that a later advertisement gives notice that the context is being replaced.
	Noticed bool
}

func (op *Op) Code(c *coding.Coder) {
	coding.Number(c, &op.Action)
	op.Ad.Code(c)
	coding.Text(c, &op.Reason)
	coding.Number(c, &op.Run)
	coding.Number(c, &op.Hashes)
	c.Flag(&op.Continues)
	c.Bytes(&op.Resume)
	c.Bytes(&op.From)
	if c.Has(coding.Seventh) {
		coding.Text(c, &op.Debt)
		c.Flag(&op.Noticed)
	}
}

// LacksEntries reports whether the op applies its advertisement without its entries.
func (op *Op) LacksEntries() bool { return op.Action == Supersede || op.Action == Postpone }

// Updates reports whether the op may give a record new metadata or extended providers.
func (op Op) Updates() bool {
	return op.Action.Changes() && !op.Ad.Remove && (len(op.Ad.Metadata) > 0 || op.Ad.Extends)
}

// Overtaken is why an advertisement without a row is rejected, if a later one of its provider has one. It may just be forgotten.
const Overtaken = "a later advertisement of its provider was applied first"

// EndsEntries reports whether the op leaves its context with all the entries that its advertisement links to.
func (op *Op) EndsEntries() bool {
	return op.Ad.Entries.Defined() && op.Resume == nil && op.Action != Postpone
}
