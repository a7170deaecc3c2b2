package wire

import (
	"cmp"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// A Phase is how far a chain is from where it was before a restore.
type Phase uint8

// The phases, from best to worst.
const (
	// CaughtUp chains have reached a head that they follow since the last restore, if there was one.
	CaughtUp Phase = iota
	// MayBeBehind chains are allowed by the policy, and nothing else is known of them. They may never come.
	MayBeBehind
	// Behind chains were read before the restore, and may have gone on after the backup.
	Behind
	// Awaited chains were Behind when the index was opened by force. Their silence does not end the wait.
	Awaited
)

// A Finding is a reason to think that a chain has caught up otherwise than it had before a restore. It is zero if there is none.
type Finding struct {
	Text string
	// UndoneRebuild means that the next rebuild of the chain's provider settles it.
	UndoneRebuild bool
}

// UndoneRebuild is the finding that a restore has undone a rebuild. A row has only its text, which is therefore part of the format.
var UndoneRebuild = Finding{"the restore undoes a rebuild of its provider: repeat that `provider reset --forget`", true}

func (f *Finding) code(c *coding.Coder) {
	coding.Text(c, &f.Text)
	if c.Reading() {
		f.UndoneRebuild = f.Text == UndoneRebuild.Text
	}
}

// A Bar is what in the operator's policy keeps a peer from being ingested.
type Bar uint8

// The bars.
const (
	NoBar Bar = iota
	BarDenied
	// BarUnlisted holds only for a worker that is not open to all.
	BarUnlisted
)

// A CatchUp is what a restored chain must do before the index can be opened.
type CatchUp struct {
	Phase Phase
	// WasUnheard means that it has gone from MayBeBehind to a worse phase. Rows record that, and no outcome depends on it.
	WasUnheard bool
	// At is when it caught up.
	At index.Position
	// Expected is an advertisement that the chain is known to have gone past, until it has again.
	Expected cid.Cid
	// Recalled are more of those, from the workers' notes.
	Recalled []cid.Cid
	// Told has a digest of each such note since the last reindex. A worker that restarts tells them again.
	Told []uint64
	// Accepted is the advertisement at which the operator has last accepted the chain as newer than its provider's others.
	Accepted cid.Cid
	// Bar is what barred the chain for its worker, when that last reported a wait.
	Bar Bar
	// Narrowed means that the policy for one of its providers has become stricter since the backup.
	Narrowed bool
	// Doubt holds the chain's providers out of answers.
	Doubt Finding
	// Rejected does so too, until the chain's rejections have been judged again.
	Rejected Finding
	// Lost holds no provider out of answers. It is about missing entries, or a rebuild that was under way.
	Lost Finding
}

func (u *CatchUp) Code(c *coding.Coder) {
	behind, unheard, awaited := u.IsBehind(), u.Phase == MayBeBehind || u.WasUnheard, u.Phase == Awaited
	c.Flag(&behind)
	c.Flag(&unheard)
	coding.Number(c, &u.At)
	c.CID(&u.Expected)
	c.Flag(&u.Narrowed)
	u.Doubt.code(c)
	u.Rejected.code(c)
	if c.Has(coding.Fifth) {
		u.Lost.code(c)
		c.Flag(&awaited)
	}
	if c.Has(coding.Seventh) {
		coding.List(c, &u.Recalled, (*coding.Coder).CID)
		coding.List(c, &u.Told, coding.Number)
		c.CID(&u.Accepted)
		coding.Number(c, &u.Bar)
	} else if c.Has(coding.Sixth) {
		u.codeSixth(c)
	}
	switch {
	case !c.Reading():
	case awaited:
		u.Phase, u.WasUnheard = Awaited, unheard
	case behind:
		u.Phase, u.WasUnheard = Behind, unheard
	case unheard:
		u.Phase = MayBeBehind
	}
}

// IsBehind reports whether the chain is known to have been read before the restore, and has yet to catch up.
func (u CatchUp) IsBehind() bool { return u.Phase >= Behind }

// UnderWay reports whether the chain may have yet to catch up.
func (u CatchUp) UnderWay() bool { return u.Phase != CaughtUp }

// Doubted returns why the chain may have caught up otherwise than it had before the restore, or "".
func (u *CatchUp) Doubted() string { return cmp.Or(u.MayLackRemovals(), u.Lost.Text) }

// MayLackRemovals is Doubted for the findings that hold the chain's providers out of answers.
func (u *CatchUp) MayLackRemovals() string { return cmp.Or(u.Doubt.Text, u.Rejected.Text) }
