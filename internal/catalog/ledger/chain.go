package ledger

import (
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// A Token names one state of a chain, for compare-and-swap. A plain counter
// would not do: a loser's second pipelined step would fit the winner's first.
type Token struct {
	// Session is a worker's random choice, or 0 for the ledger's own changes.
	Session uint64
	Step    uint64
}

func (t *Token) code(c *coder) {
	number(c, &t.Session)
	number(c, &t.Step)
}

// Presence is what a publisher's silence has cost its providers. It costs nothing without the operator's order.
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
	// Unconfirmed is a head that would replace the chain, and that waits for proof or for the operator's Accept order.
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
	// Jump has the link of Blocked, at least if that does not lead to the cursor. A Skip order has none of its own.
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
	// Unfilled says why the publisher has not given entries that are to be fetched again, or is empty.
	Unfilled string
	Repeat   Repeat
	Gap      Gap
	// Doubt is why the chain waits, if the operator may accept that.
	Doubt Doubt
}

// A Link is an advertisement, and the one before it if there is any.
type Link struct{ Ad, Previous cid.Cid }

// A Gap is a stretch of a chain in which lookups lack the entries of a superseded advertisement.
type Gap struct {
	// End names, in the worker's own terms, the context whose removal makes up for all that was superseded. It is 0 outside a gap.
	End uint64
	// EndUnseen means that the chain's head may be short of that removal: another publisher's chain has opened the gap, or the head has gone back.
	EndUnseen bool
}

func (p *Progress) code(c *coder) {
	list(c, &p.Addrs, text)
	c.cid(&p.Head)
	number(c, &p.Lag)
	text(c, &p.Waiting)
	c.time(&p.WaitingSince)
	c.cid(&p.Blocked)
	c.time(&p.Forked)
	number(c, &p.Served)
	number(c, &p.Presence)
	c.duration(&p.Silence)
	if c.has(secondEncoding) {
		text(c, &p.Unfollowed)
	}
	if c.has(fourthEncoding) {
		text(c, &p.Unfilled)
		c.flag(&p.Walking)
		p.Repeat.code(c)
		number(c, &p.Gap.End)
		list(c, &p.Copies, text)
		c.flag(&p.Provisional)
	}
	if c.has(fifthEncoding) {
		c.flag(&p.Gap.EndUnseen)
		number(c, &p.Doubt)
		number(c, &p.Unwalked)
		c.flag(&p.FallsBehind)
	}
	if c.has(sixthEncoding) {
		c.flag(&p.ManyAddrs)
		c.cid(&p.Unconfirmed)
		c.cid(&p.Jump.Ad)
		c.cid(&p.Jump.Previous)
	}
	if c.has(seventhEncoding) {
		c.flag(&p.Pruned)
	}
}

// Outstanding counts all advertisements that are known and not yet committed.
func (p *Progress) Outstanding() uint64 { return p.Lag + p.Unwalked }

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

func (p *Partial) code(c *coder) {
	c.cid(&p.Ad)
	c.bytes(&p.Resume)
	text(c, &p.Provider)
	c.bytes(&p.ContextID)
	number(c, &p.Generation)
	if c.has(fourthEncoding) {
		number(c, &p.Hashes)
	}
}

// Rejections counts a chain's rejected advertisements, and describes the last.
type Rejections struct {
	Count uint64
	Last  cid.Cid
	// Provider is empty if the advertisement was invalid.
	Provider peer.ID
	Reason   string
	Time     time.Time
}

func (r *Rejections) code(c *coder) {
	number(c, &r.Count)
	c.cid(&r.Last)
	text(c, &r.Provider)
	text(c, &r.Reason)
	c.time(&r.Time)
}

// A Reading is how far some of a publisher's advertisements have been read: its chain, or one of its lists.
type Reading struct {
	Token Token
	// Cursor is the last advertisement that it has gone past.
	Cursor  cid.Cid
	Partial Partial
	Progress
}

func (r *Reading) code(c *coder) {
	r.Token.code(c)
	c.cid(&r.Cursor)
	r.Partial.code(c)
	r.Progress.code(c)
}

// A Chain is what has been ingested from one publisher. Its cursor goes back only with the publisher: at a fork, or at the swap of a rebuild.
type Chain struct {
	Reading
	// Ads counts the advertisements that it has gone past, and Forgotten those of them whose rows were dropped.
	Ads, Forgotten uint64
	// Marked counts those that it has marked as queued since it last reached its head.
	Marked uint64
	// Drained is the position at which the chain last reached its head, and ListClosedAt that at which one of its lists last ended.
	Drained, ListClosedAt index.Position
	// Epoch rises when a new chain repeats or replaces the old one, which voids that one's rejections and skips.
	Epoch uint64
	// Gaps is set once the policy has rejected an advertisement of this chain, or a rebuild has left the chain out.
	// From then on, what the chain applies says nothing about what came before.
	Gaps bool
	// OldRejections means that an earlier release has done so, which kept no lists.
	OldRejections bool
	Rejections    Rejections
	// Skips counts the advertisements that it has skipped.
	Skips uint64
	history
	CatchUp catchUp
	Restart restart
	// Inherited was the newest generation when its provisional branch began.
	Inherited index.Generation
	// Forgets counts the rebuilds that the operator has ordered for its providers and not cancelled, and their swaps.
	Forgets uint64
	// Accepted is the operator's last Accept order for it.
	Accepted Acceptance
	// AcceptedHead may replace the chain by such an order, until the live cursor next moves.
	AcceptedHead cid.Cid
	// PartlyRebuilt is the Sequence up to which its rows may lie on an abandoned branch, of which a rebuild has left out other providers' advertisements.
	PartlyRebuilt uint64
	// SwappedAt is when a rebuild that read it last ended, or 0.
	SwappedAt index.Position
	// Guess is the cursor that an upgrade gave it, if the earlier release had kept none.
	Guess cid.Cid
	// Settles is set once it has gone past an advertisement without applying it. Until then, no mark need be read to find that out.
	Settles bool
}

// known reports whether the publisher has ever served a chain. A reset by release 92966d8 has left Walked on some that never did.
func (ch *Chain) known() bool {
	return ch.Head.Defined() || ch.Cursor.Defined() || ch.Walked && len(ch.Addrs) > 0
}

func (ch *Chain) code(c *coder) {
	if !c.has(fifthEncoding) {
		ch.readOld(c)
		ch.Settles = true // for all that is known
		return
	}
	ch.Reading.code(c)
	number(c, &ch.Ads)
	number(c, &ch.Forgotten)
	number(c, &ch.Marked)
	number(c, &ch.Drained)
	number(c, &ch.ListClosedAt)
	number(c, &ch.Epoch)
	c.flag(&ch.Gaps)
	c.flag(&ch.OldRejections)
	ch.Rejections.code(c)
	number(c, &ch.Skips)
	ch.history.code(c)
	ch.CatchUp.code(c)
	ch.Restart.code(c)
	number(c, &ch.Inherited)
	number(c, &ch.Forgets)
	ch.Accepted.code(c)
	number(c, &ch.PartlyRebuilt)
	number(c, &ch.SwappedAt)
	c.cid(&ch.Guess)
	c.flag(&ch.Settles)
	if c.has(sixthEncoding) {
		c.cid(&ch.AcceptedHead)
	}
}

// resumable reports whether the generation that took p's pieces still lives.
func (s *state) resumable(p Partial) bool {
	return p.Ad.Defined() && s.context(s.provider(p.Provider).Number, p.ContextID).Generation == p.Generation
}

// fence makes every step fail that was planned before now, and wakes the chain's worker.
func (x *tx) fence(publisher peer.ID) {
	x.editReading(publisher).Token = Token{Step: uint64(x.at)}
	x.wake(publisher)
}

// wake makes the chain's worker start a round. After a restore or an upgrade, all do anyway.
func (x *tx) wake(publisher peer.ID) {
	if contact, found := x.contact(publisher); found && x.at != restoredAt {
		x.notice(publisher, x.unspent(publisher, contact))
	}
}

type markKind uint8

const (
	markAnnounced markKind = iota
	markQueued
	// The chain has gone past an advertisement with this kind of mark, or a later kind.
	markRejected
	markSkipped
	// markInvalid is a rejection that no other publisher of the same bytes would escape.
	markInvalid
)

// A mark is what one publisher's chain knows of an advertisement that it has
// not applied. It binds no other publisher.
type mark struct {
	Kind     markKind
	Epoch    uint64
	Position index.Position
	Time     time.Time
	Reason   string
	// Distance counts the advertisements between this one and the head that led to it.
	Distance uint64
	// Sequence was the chain's.
	Sequence uint64
	// Foreign means that the chain had neither the right to speak for its provider, nor the operator's word for this one.
	Foreign bool
	// Provider is set if the advertisement is on that provider's list.
	Provider peer.ID
}

func (m *mark) code(c *coder) {
	number(c, &m.Kind)
	number(c, &m.Epoch)
	number(c, &m.Position)
	c.time(&m.Time)
	text(c, &m.Reason)
	number(c, &m.Distance)
	if c.has(secondEncoding) {
		number(c, &m.Sequence)
	}
	switch {
	case c.has(fifthEncoding):
		c.flag(&m.Foreign)
		text(c, &m.Provider)
	case c.has(fourthEncoding):
		c.skipNumbers(1)
		c.flag(&m.Foreign)
	default: // those releases kept only the words
		m.Foreign = strings.HasPrefix(m.Reason, "publisher ") || strings.HasSuffix(m.Reason, "nothing leads to the advertisements before it")
	}
}

// holds reports whether m is still true of its chain.
func (m *mark) holds(ch *Chain) bool {
	switch m.Kind {
	case markAnnounced:
		return m.Position > ch.Served
	case markQueued:
		return m.Position > ch.Drained
	default:
		return m.Epoch == ch.Epoch
	}
}

func (x *tx) mark(ad cid.Cid, publisher peer.ID, m mark) {
	ch := x.chain(publisher)
	m.Epoch, m.Sequence, m.Position, m.Time = ch.Epoch, ch.Sequence, x.at, x.now
	if x.listOf != "" {
		old, _ := x.markOf(ad, publisher)
		m.Sequence = old.Sequence // which keeps its place in the chain
	}
	if m.Kind >= markRejected && !ch.Settles {
		x.editChain(publisher).Settles = true
	}
	x.set(markKey(ad, publisher), &m)
	x.noteRows(1)
}

// markOpen marks ad, unless the chain has nothing left to do for it.
func (x *tx) markOpen(ad cid.Cid, publisher peer.ID, m mark) {
	var old mark
	if x.load(markKey(ad, publisher), &old) && old.Kind > m.Kind && old.holds(x.chain(publisher)) {
		return
	}
	if _, done := x.applied(ad); !done {
		x.mark(ad, publisher, m)
	}
}
