// Package heads decides which of the heads that a publisher's addresses serve its live chain follows,
// and says why any other has had no effect.
package heads

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// State is what a Chooser leaves to that of the next round.
type State struct {
	// declined holds heads that other addresses served, and that added nothing. unauthenticated holds those that would have replaced the chain.
	declined, unauthenticated []cid.Cid
	// judgedUnder was the head last announced when those were judged, and judgedBeside is the head of a backlog that one would have replaced.
	judgedUnder, judgedBeside cid.Cid
	// doubted is the last head that was walked again for a doubt.
	doubted cid.Cid
	// replay is the last head that was declined as one.
	replay cid.Cid
	// repeated is the last expected head that turned out to be an old one.
	repeated cid.Cid
}

// StartOver has all declined heads judged again.
func (s *State) StartOver() { s.declined, s.unauthenticated, s.replay = nil, nil, cid.Undef }

// LastReplay returns the last head that was declined since it could bring back removed content.
func (s *State) LastReplay() cid.Cid { return s.replay }

// Expected returns the one head that may as well come from a cache. There is none if a head would show
// that a restored chain has caught up, how far a rebuild must read, or that the publisher has gone back.
func (s *State) Expected(chain *wire.Publisher) cid.Cid {
	head := cmp.Or(round.LastAnnounced(chain), chain.Head)
	if chain.CatchUp.UnderWay() || len(chain.Rebuilds) > 0 || head == s.repeated {
		return cid.Undef
	}
	return head
}

// A Chooser judges the heads of one round of the live chain.
type Chooser struct {
	state   *State
	round   *round.Round
	steps   *steps.Sender
	walks   *walk.Walker
	tracer  *walk.Tracer
	backlog *backlog.Backlog

	// head is what the address in use served, and others what the rest did, if they were asked.
	head   cid.Cid
	others []cid.Cid
	// declined is whether head is an old one, or a fork that is not followed.
	declined bool
	// unfollowed says why a head that was served or announced has had no effect, or is nil.
	unfollowed error
	// awaitsAnnounced is whether the publisher has yet to serve the head last announced.
	awaitsAnnounced bool
}

// NewChooser returns the Chooser of a round.
func NewChooser(state *State, r *reading.Round) *Chooser {
	return &Chooser{state: state, round: r.Round, steps: r.Steps, walks: r.Walks, tracer: r.Tracer, backlog: r.Backlog}
}

// Discover adds to the backlog what the head of the address in use leads to, or else what another address's does.
func (c *Chooser) Discover(head cid.Cid) error {
	c.head = head
	c.dropDoubtedBacklog()
	c.forgetStaleJudgements()
	if done, err := c.resumeWalk(); done {
		return err
	}
	news, declined := c.explore(head, true)
	if news || declined != nil && !isDeclined(declined) {
		return declined
	}
	c.declined = declined != nil
	if news, err := c.resumeAside(); news || err != nil {
		return err
	}
	c.others = c.round.Source.OtherHeads(c.round.Ctx, c.state.Expected(&c.round.Chain))
	if (declined != nil || c.unfollowed != nil) && slices.ContainsFunc(c.others, c.isCurrent) {
		// The publisher has moved, and left an old head behind. One that it announces is a repeat.
		declined = nil
		if c.unfollowed != nil && !c.steps.Progress().Repeat.Undone {
			c.unfollowed, c.declined = nil, true
		}
	}
	if news, err := c.exploreOthers(); news || err != nil {
		return err
	}
	return declined
}

// resumeWalk goes on with a walk that an earlier round has left, and reports whether that is all for this round.
func (c *Chooser) resumeWalk() (done bool, err error) {
	w := c.walks.Current()
	if w == nil {
		return false, nil
	}
	before := w.Findings()
	_, err = c.finish(true)
	// The chain may just have grown, so a newer head takes over only from a walk that is hopeless.
	hopeless := w.Retried(before.Ads, c.round.Now())
	if !isDeclined(err) && (before.Head == c.head || err != nil && (round.Failed(err) || !hopeless)) {
		return true, err
	}
	c.walks.Drop()
	return false, nil
}

// resumeAside goes on with a walk from another address's head. Its failure is no reason for the chain to wait.
func (c *Chooser) resumeAside() (news bool, err error) {
	c.walks.ResumeAside(func() { news, err = c.finish(false) })
	if round.IsBlocked(err) {
		return false, nil
	}
	return news, err
}

// exploreOthers walks from the other addresses' heads, until one adds something.
func (c *Chooser) exploreOthers() (news bool, err error) {
	untried, err := c.untriedOthers()
	if err != nil {
		return false, err
	}
	for _, other := range untried {
		news, err := c.explore(other, false)
		if c.walks.SetAside(); news || round.Failed(err) {
			return news, err
		}
		if err == nil || errors.Is(err, ErrReplay) {
			c.state.declined = round.Remember(c.state.declined, other)
		}
	}
	return false, nil
}

// untriedOthers returns those heads that may add something. The ledger says which are applied, so that no address is waited for over those.
func (c *Chooser) untriedOthers() (untried []cid.Cid, err error) {
	var ads wire.Ads
	for _, head := range c.others {
		if !c.walks.Known(head) && !slices.Contains(c.state.declined, head) && !c.walks.IsAside(head) {
			ads = append(ads, wire.Ad{CID: head})
		}
	}
	if len(ads) == 0 {
		return nil, nil
	}
	verdicts, err := c.round.Verdicts(ads)
	for i, v := range verdicts {
		if v.Done {
			c.state.declined = round.Remember(c.state.declined, ads[i].CID)
		} else {
			untried = append(untried, ads[i].CID)
		}
	}
	return untried, err
}

// explore walks from a head, unless that is known or has been declined. It reports whether the backlog now leads to it.
func (c *Chooser) explore(head cid.Cid, inUse bool) (news bool, err error) {
	if c.walks.Known(head) {
		return false, nil
	}
	if head == c.state.replay {
		return false, c.declineReplay(head)
	}
	if slices.Contains(c.state.unauthenticated, head) && !c.mayFork(head) {
		if v, err := c.round.VerdictOn(head); err != nil || v.By == "" { // or else a mirror has applied it since
			return false, cmp.Or(err, DeclineFork(c.round.Publisher, head))
		}
	}
	c.walks.Begin(head)
	return c.finish(inUse)
}

// finish takes the current walk to its end, and follows its head if it may.
func (c *Chooser) finish(inUse bool) (news bool, err error) {
	current := c.walks.Current()
	c.round.Source.Walk(current.Findings().Head)
	err = c.walks.Finish()
	w := current.Findings()
	if err != nil {
		return false, c.adviseOnPruning(&w, err)
	}
	defer c.walks.Drop()
	c.walks.ExpectLike(&w)
	if err := c.settleAge(&w); err != nil {
		return false, err
	}
	class := Classify(&w, Standing{c.round.Chain.Cursor, c.backlog.Head(), inUse, c.steps.Progress().Repeat.FromStart})
	switch {
	case class == Repeat && w.Head == c.state.Expected(&c.round.Chain): // which may have come from a cache
		c.state.repeated = w.Head
		return false, round.ErrReplan
	case class == Repeat:
		c.noteRepeat(&w)
	case class == Replay:
		c.state.replay = w.Head
		c.steps.SetLag(c.backlog.Len())
		return false, c.declineReplay(w.Head)
	}
	replacesBacklog, err := c.replacesBacklog(&w)
	if err != nil || class == Nothing || class == Repeat || class == Continues && replacesBacklog && !inUse {
		return false, err
	}
	if err := c.admit(&w, class, replacesBacklog); err != nil {
		return false, err
	}
	c.walks.DropAside()
	c.steps.Follow(w.Head, class == Fork || class == Restart)
	if class == Restart { // The next round reads the whole chain.
		c.backlog.Clear()
		return false, cmp.Or(c.steps.Commit(wire.Advance{Restart: w.Head}), round.ErrReplan)
	}
	err = c.walks.Adopt()
	return err == nil, err
}

// isCurrent reports whether a head is where the chain has come to, or where a mirror has gone on to since.
func (c *Chooser) isCurrent(head cid.Cid) bool {
	if c.walks.Known(head) {
		return head.Defined()
	}
	v, err := c.round.VerdictOn(head)
	return err == nil && v.Later
}

// Accepted returns the head that the chain is at, or on its way to.
func (c *Chooser) Accepted() cid.Cid {
	if c.backlog.Len() > 0 {
		return c.backlog.Head()
	}
	return c.steps.Progress().Head
}

// forgetStaleJudgements lets declined heads be walked again, once that for which they were declined has changed.
func (c *Chooser) forgetStaleJudgements() {
	s := c.state
	if announced := round.LastAnnounced(&c.round.Chain); announced != s.judgedUnder { // only another walk shows whether they add to this one
		s.unauthenticated, s.judgedUnder = nil, announced
	}
	if s.judgedBeside.Defined() && s.judgedBeside != c.backlog.Head() {
		s.declined, s.unauthenticated, s.judgedBeside = nil, nil, cid.Undef
	}
}

// dropDoubtedBacklog makes a chain that may be older than what is applied walk again, once for each head.
// Only a walk from the head can find an advertisement that was applied later, and so reject those before it.
func (c *Chooser) dropDoubtedBacklog() {
	if !round.MayBeOlder(c.steps.Progress().Doubt) {
		c.state.doubted = cid.Undef
	} else if c.state.doubted != c.head {
		c.state.doubted = c.head
		c.backlog.Clear()
	}
}
