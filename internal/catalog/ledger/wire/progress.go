package wire

import (
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// A Token names one state of a chain, for compare-and-swap. A plain counter
// would not do: a loser's second pipelined step would fit the winner's first.
type Token struct {
	// Session is a worker's random choice, or 0 for the ledger's own changes.
	Session uint64
	Step    uint64
}

func (t *Token) Code(c *coding.Coder) {
	coding.Number(c, &t.Session)
	coding.Number(c, &t.Step)
}

// Presence is what a publisher's silence has cost its providers. It costs nothing without the operator's command.
type Presence uint8

const (
	// Unheard publishers were announced, but have served no head yet.
	Unheard Presence = iota
	// Present publishers have served a head, and keep their providers in answers.
	Present
	// Silent publishers no longer keep their providers in answers.
	Silent
	// Gone publishers no longer keep their providers stored.
	Gone
)

// Progress is what a chain's worker reports with each step.
type Progress struct {
	// Addrs have served the publisher's head. The first is in use.
	Addrs []string
	// Copies have served it too, and are only worth asking.
	Copies []string
	// ManyAddrs means that more than one address has ever served a head of the publisher.
	ManyAddrs bool
	// Provisional means that an earlier release has left the chain on a branch that only an unconfirmed address has served.
	Provisional bool
	// Unconfirmed is a head that would replace the chain, and that waits for proof or for the operator's Accept command.
	Unconfirmed cid.Cid
	// Head is the last signed head that was followed, or that another chain had applied.
	Head cid.Cid
	// Lag counts the advertisements that walks have found, and that are not yet committed.
	Lag uint64
	// Unwalked counts the others that are known to lie under a signed head.
	Unwalked uint64
	// FallsBehind means that the publisher keeps advertising, while what it advertised a while ago is not committed.
	FallsBehind bool
	// Waiting says why the chain cannot go on, or is empty.
	Waiting      string
	WaitingSince time.Time
	// Blocked is the advertisement that it waits at, if it is one.
	Blocked cid.Cid
	// Walking means that Blocked itself cannot be fetched.
	Walking bool
	// Pruned means that the publisher says that it lacks Blocked, and serves later ones.
	Pruned bool
	// Jump has the link of Blocked, at least if that does not lead to the cursor. A Skip command has none of its own.
	Jump Link
	// Forked is when the chain last left the branch that had been applied.
	Forked time.Time
	// Served is the Contact.Position up to which announces have been looked into.
	Served   index.Position
	Presence Presence
	// Silence is for how long all workers have asked in vain for a head, by their monotonic clocks. It is 0 while any gets one.
	Silence time.Duration
	// Unfollowed says why a head that was served or announced has had no effect, or is empty.
	Unfollowed string
	// RefetchWaiting says why the publisher has not given entries that are to be fetched again, or is empty.
	RefetchWaiting string
	Repeat         Repeat
	Gap            Gap
	// Doubt is why the chain waits, if the operator may accept that.
	Doubt Doubt
}

func (p *Progress) Code(c *coding.Coder) {
	coding.List(c, &p.Addrs, coding.Text)
	c.CID(&p.Head)
	coding.Number(c, &p.Lag)
	coding.Text(c, &p.Waiting)
	c.Time(&p.WaitingSince)
	c.CID(&p.Blocked)
	c.Time(&p.Forked)
	coding.Number(c, &p.Served)
	coding.Number(c, &p.Presence)
	c.Duration(&p.Silence)
	if c.Has(coding.Second) {
		coding.Text(c, &p.Unfollowed)
	}
	if c.Has(coding.Fourth) {
		coding.Text(c, &p.RefetchWaiting)
		c.Flag(&p.Walking)
		p.Repeat.Code(c)
		coding.Number(c, &p.Gap.End)
		coding.List(c, &p.Copies, coding.Text)
		c.Flag(&p.Provisional)
	}
	if c.Has(coding.Fifth) {
		c.Flag(&p.Gap.EndUnseen)
		coding.Number(c, &p.Doubt)
		coding.Number(c, &p.Unwalked)
		c.Flag(&p.FallsBehind)
	}
	if c.Has(coding.Sixth) {
		c.Flag(&p.ManyAddrs)
		c.CID(&p.Unconfirmed)
		c.CID(&p.Jump.Ad)
		c.CID(&p.Jump.Previous)
	}
	if c.Has(coding.Seventh) {
		c.Flag(&p.Pruned)
	}
}

// Outstanding counts all advertisements that are known and not yet committed.
func (p *Progress) Outstanding() uint64 { return p.Lag + p.Unwalked }

// A Link is an advertisement, and the one before it if there is any.
type Link struct{ Ad, Previous cid.Cid }

// A Gap is a stretch of a chain in which lookups lack the entries of a superseded advertisement.
type Gap struct {
	// End names, in the worker's own terms, the context whose removal makes up for all that was superseded. It is 0 outside a gap.
	End uint64
	// EndUnseen means that the chain's head may be short of that removal: another publisher's chain has opened the gap, or the head has gone back.
	EndUnseen bool
}

// A Repeat is an old head that the address in use serves.
type Repeat struct {
	Head cid.Cid
	// Undone means that it was announced last, and that a later advertisement has changed what it did.
	Undone bool
	// FromStart means that the address has served the chain's first advertisement since it last served the newest.
	FromStart bool
}

func (r *Repeat) Code(c *coding.Coder) {
	c.CID(&r.Head)
	c.Flag(&r.Undone)
	c.Flag(&r.FromStart)
}

// A Doubt is a reason to wait at an advertisement that may do harm. It ends when the chain shows more, or by the operator's Accept command.
type Doubt uint8

const (
	// NoDoubt means that the chain goes on, or waits for something else.
	NoDoubt Doubt = iota
	// MayPrecedeSkip means that the advertisement may be older than one that was skipped as missing.
	MayPrecedeSkip
	// MayExposeGap means that it removes content which may still be in a superseded context.
	MayExposeGap
	// MayBeOlder means that it may be older than what another chain has applied, since a restore has lost their order.
	MayBeOlder
	// MayBeMadeUp means that a publisher that may only serve may have changed it.
	MayBeMadeUp
)

// A Partial is an advertisement of which only the first pieces are committed.
type Partial struct {
	Ad cid.Cid
	// Resume says, in the worker's own terms, where the next piece starts.
	Resume []byte
	// The pieces went to this generation of this context.
	Provider   peer.ID
	ContextID  []byte
	Generation index.Generation
	// Hashes counts those of the pieces.
	Hashes uint64
}

func (p *Partial) Code(c *coding.Coder) {
	c.CID(&p.Ad)
	c.Bytes(&p.Resume)
	coding.Text(c, &p.Provider)
	c.Bytes(&p.ContextID)
	coding.Number(c, &p.Generation)
	if c.Has(coding.Fourth) {
		coding.Number(c, &p.Hashes)
	}
}

// A Reading is how far some of a publisher's advertisements have been read: its chain, or one of its lists.
type Reading struct {
	Token Token
	// Cursor is the last advertisement that it has gone past.
	Cursor  cid.Cid
	Partial Partial
	Progress
}

func (r *Reading) Code(c *coding.Coder) {
	r.Token.Code(c)
	c.CID(&r.Cursor)
	r.Partial.Code(c)
	r.Progress.Code(c)
}

// An OpenList is a list that is being read.
type OpenList struct {
	Provider peer.ID
	Reading
	// Through is the Sequence up to which it has been read.
	Through uint64
	// Search means that its start must be found by following the chain back, since earlier releases kept only marks.
	Search bool
	// OvertakenAt is when another chain had last gone on with the provider, at the time of the command that opened the list.
	OvertakenAt index.Position
	// Passed is the Sequence up to which its items are deleted, because another chain has applied that one.
	Passed uint64
	// Blind is the chain's, at the time of that command, or 0 once the operator has accepted what is listed before it.
	Blind uint64
}

func (l *OpenList) Code(c *coding.Coder) {
	coding.Text(c, &l.Provider)
	l.Reading.Code(c)
	coding.Number(c, &l.Through)
	c.Flag(&l.Search)
	coding.Number(c, &l.OvertakenAt)
	if c.Has(coding.Sixth) {
		coding.Number(c, &l.Passed)
		coding.Number(c, &l.Blind)
	}
}
