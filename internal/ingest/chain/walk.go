package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

const (
	// A segment ends at either bound. It is the unit of verifying, spooling and asking the ledger.
	segmentAds   = 256
	segmentBytes = 256 << 10
	// checksInFlight is how many full segments may be verified while the walk goes on.
	checksInFlight = 3
	// A walk is given up for a newer head once it has made no progress in more than walkRetries
	// tries, and in walkTimePerAd for each advertisement found: about what doing it again would take.
	walkRetries   = 4
	walkTimePerAd = 5 * time.Millisecond
)

// A walk goes back from a head, until it meets something known or the start of the chain.
type walk struct {
	// found lists its segments newest first, until the walk is over.
	found backlog
	// next is the advertisement to fetch or, once over, the one that ended the walk.
	next cid.Cid
	over bool
	// forks is whether it has ended on this same chain, and not where the chain had got to.
	forks bool
	// retries counts the tries since stalledSince, when it last made progress.
	retries      int
	stalledSince time.Time
	// overtaken holds the providers of which it has passed an applied advertisement.
	overtaken map[peer.ID]bool
	// appliers holds the chains that applied those.
	appliers map[peer.ID]bool
	// end is the verdict on next, if that was fetched. atStart is whether it is a chain's first advertisement.
	end     wire.Verdict
	atStart bool
	// unique is whether next has a nonce. A chain that has gone back to it is then an older copy, and has not started again.
	unique bool
	// news is whether it has found anything that is not applied.
	news bool
	// accepted is whether it has found the head that the operator has accepted.
	accepted bool
	// oldest is the last advertisement that it has found.
	oldest cid.Cid
	// followed is the chain's last followed head, if it has found that.
	followed cid.Cid
	// age is that of the first advertisement met that the ledger remembers.
	age wire.Age
	// mustEndAt holds the Present of each advertisement found that a rebuild has left out.
	mustEndAt []cid.Cid
}

func (f *Follower) newWalk(head cid.Cid) *walk {
	return &walk{found: backlog{head: head, spool: f.newSpool()}, next: head, overtaken: map[peer.ID]bool{}, appliers: map[peer.ID]bool{}}
}

func (w *walk) passedOneOf(publisher peer.ID) bool { return w.appliers[publisher] }

func (f *Follower) dropWalk() {
	if f.unfinished != nil {
		f.unfinished.found.clear()
		f.unfinished = nil
	}
}

// discover adds to the backlog what head leads to.
func (r *round) discover(head cid.Cid) error {
	r.dropDoubtedBacklog(head)
	r.forgetStaleJudgements()
	if w := r.unfinished; w != nil {
		same, before := w.found.head == head, w.found.ads
		_, err := r.finish(w, true)
		w.retries++
		if w.found.ads != before || w.retries == 1 {
			w.retries, w.stalledSince = 1, r.Runtime.Now()
		}
		// The chain may just have grown, or what the walk needs may be gone for good.
		hopeless := w.retries > walkRetries && r.Runtime.Now().Sub(w.stalledSince) >= time.Duration(w.found.ads)*walkTimePerAd
		if !isDeclined(err) && (same || err != nil && (!isBlocking(err) || !hopeless)) {
			return err
		}
		r.dropWalk()
	}
	news, unfollowed := r.explore(head, true)
	if news || unfollowed != nil && !isDeclined(unfollowed) {
		return unfollowed
	}
	r.headDeclined = unfollowed != nil
	if news, err := r.resumeAside(); news || err != nil {
		return err
	}
	r.otherHeads = r.Source.OtherHeads(r.ctx, r.expectedHead(&r.chain))
	if (unfollowed != nil || r.unfollowed != "") && slices.ContainsFunc(r.otherHeads, r.isCurrent) {
		// The publisher has moved, and left an old head behind. One that it announces is a repeat.
		unfollowed = nil
		if r.unfollowed != "" && !r.progress.Repeat.Undone {
			r.unfollowed, r.headDeclined = "", true
		}
	}
	others, err := r.untriedHeads(r.otherHeads)
	if err != nil {
		return err
	}
	for _, other := range others {
		news, err := r.explore(other, false)
		if r.setAside(); news || err != nil && !isBlocking(err) {
			return err
		}
		if err == nil || errors.Is(err, errOldHead) {
			r.declined = withHead(r.declined, other)
		}
	}
	return unfollowed
}

// isCurrent reports whether a head is where the chain has come to, or where a mirror has gone on to since.
func (r *round) isCurrent(head cid.Cid) bool {
	if r.known(head) {
		return head.Defined()
	}
	v, err := r.verdictOn(head)
	return err == nil && v.Later
}

// known reports whether a walk can end at id without asking the ledger.
func (r *round) known(id cid.Cid) bool {
	return !id.Defined() || id == r.chain.Cursor || id == r.backlog.head
}

func (r *round) explore(head cid.Cid, inUse bool) (news bool, err error) {
	if r.known(head) {
		return false, nil
	}
	if head == r.oldHead {
		return false, r.declineOld(head)
	}
	if slices.Contains(r.unvouched, head) && !r.mayFork(head) {
		if v, err := r.verdictOn(head); err != nil || v.By == "" { // or else a mirror has applied it since
			return false, cmp.Or(err, r.declineFork(head))
		}
	}
	r.unfinished = r.newWalk(head)
	return r.finish(r.unfinished, inUse)
}

// finish takes the unfinished walk to its end, and makes the backlog lead to its head.
func (r *round) finish(w *walk, inUse bool) (news bool, err error) {
	r.Source.Walk(w.found.head)
	if err := r.walk(w); err != nil {
		return false, err
	}
	defer r.dropWalk()
	// The next walk of a chain that just grows will end at its cursor too, so it need not feel its way.
	if r.firstStretch = 0; w.next.Defined() && w.next == r.chain.Cursor && w.found.ads > 1 {
		r.firstStretch = 4 * int(min(w.found.ads, segmentAds))
	}
	extends := w.next.Defined() && w.next == r.backlog.head
	forks := w.forks && !extends && r.chain.Cursor.Defined() && w.next != r.chain.Cursor
	if w.found.ads == 0 && inUse && forks {
		if w.found.head == r.expectedHead(&r.chain) {
			r.repeatedHead = w.found.head
			return false, errReplan
		}
		r.noteRepeat(w)
	}
	if w.next.Defined() && w.next == r.chain.Cursor {
		w.meet(r.chain.CursorAge)
	}
	if forks && !w.next.Defined() && r.chain.BlindStart && r.chain.Retracts {
		w.meet(wire.Old)
	}
	if w.end.MayFollowLeftOut && w.news && !extends {
		if err := r.lookForLeftOut(w); err != nil {
			return false, err
		}
	}
	if w.mayBeReplay() && w.found.ads > 0 && !extends {
		r.oldHead, r.progress.Lag = w.found.head, r.backlog.ads
		return false, r.declineOld(w.found.head)
	}
	replacesBacklog, err := r.replacesBacklog(w)
	if err != nil {
		return false, err
	}
	if w.found.ads == 0 || forks && !w.news || replacesBacklog && !forks && !inUse {
		return false, nil
	}
	restarts := inUse && forks && w.next.Defined() && !w.unique && r.progress.Repeat.FromStart // which says nothing of another address
	needsProof := forks || replacesBacklog || r.progress.Provisional || !extends && r.leavesFollowed(w)
	if !needsProof && !extends {
		needsProof, err = r.leavesMirrored(w)
	}
	if needsProof {
		err = r.admitFork(w)
	}
	if err != nil {
		return false, err
	}
	r.dropAside()
	r.progress.Head, r.progress.Repeat, r.progress.Unfollowed, r.progress.Unconfirmed = w.found.head, wire.Repeat{}, "", cid.Undef
	if forks {
		r.progress.Forked = r.Runtime.Now()
	}
	if restarts {
		return false, r.restart(w.found.head)
	}
	err = r.adopt(w, extends)
	return err == nil, err
}

// adopt makes what a finished walk has found the backlog, or adds it to a backlog that it extends.
func (r *round) adopt(w *walk, extends bool) error {
	slices.Reverse(w.found.segments)
	long := w.found.ads > segmentAds
	if !extends {
		r.backlog, w.found = w.found, r.backlog
	} else if err := r.backlog.extend(&w.found); err != nil {
		r.backlog.clear()
		return blockedAt(cid.Undef, "%w", err)
	}
	if long {
		r.writeManifest()
	}
	return nil
}

// walk fetches until w is over.
func (r *round) walk(w *walk) error {
	rd := r.newReader()
	defer rd.close()
	var unsettled []*stretch
	for next := w.next; ; {
		s, err := rd.read(next)
		if err != nil {
			return err
		}
		next, unsettled = s.previous, append(unsettled, s)
		// Short stretches are settled at once: a walk that ends soon should not run past its end.
		ahead := checksInFlight
		if !s.long || s.slow || s.fetchErr != nil || r.known(next) || r.timeIsUp() {
			ahead = 0
		}
		for ; len(unsettled) > ahead; unsettled = unsettled[1:] {
			if err := r.settle(w, unsettled[0]); err != nil || w.over {
				return err
			}
		}
		if s.fetchErr != nil {
			verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: next}})
			if err != nil {
				return err
			}
			w.over, w.forks = verdicts[0].Done, verdicts[0].Own
			w.meet(verdicts[0].Age)
			if w.over {
				return nil
			}
			return r.blockedInWalk(w, s.fetchErr)
		}
		if len(unsettled) == 0 && r.timeIsUp() {
			return cmp.Or(r.awaitSteps(0), errPaused)
		}
	}
}

// settle spools what is new in a stretch, and marks it as queued.
func (r *round) settle(w *walk, c *stretch) error {
	c.checked()
	if c.checkErr != nil {
		return c.checkErr
	}
	ads, next, over, forks := c.ads, c.previous, r.known(c.previous), true
	if i := slices.IndexFunc(c.verdicts, func(v wire.Verdict) bool { return v.Done }); i >= 0 {
		w.end, w.atStart, w.unique = c.verdicts[i], !ads[i].Previous.Defined(), c.unique[i]
		ads, next, over, forks = ads[:i], ads[i].CID, true, c.verdicts[i].Own
	}
	for _, v := range c.verdicts[:min(len(ads)+1, len(c.verdicts))] {
		w.meet(v.Age)
	}
	if w.found.ads == 0 && len(ads) > 0 {
		r.noteHeadInGap(ads[0].CID, c.verdicts[0])
	}
	queue := &step{Advance: wire.Advance{Distance: w.found.ads, Waypoint: c.long}, work: walkWork * Work(len(ads))}
	var removals []contextKey
	for i := range ads {
		w.news = w.news || c.verdicts[i].Action != wire.Pass
		w.accepted, w.oldest = w.accepted || ads[i].CID == r.chain.AcceptedHead, ads[i].CID
		switch ad, action := &ads[i], c.verdicts[i].Action; {
		case action == wire.Pass:
			w.overtaken[ad.Provider], w.appliers[c.verdicts[i].By] = true, true
		case action == wire.Ignore || ad.Provider == "":
		case w.overtaken[ad.Provider] || slices.ContainsFunc(c.verdicts[i].ForgottenBy, w.passedOneOf):
			*ad = wire.Ad{CID: ad.CID, Previous: ad.Previous, Invalid: wire.Overtaken}
		case action != wire.Reject && ad.Remove:
			removals = append(removals, keyOf(ad))
		}
		if v := c.verdicts[i]; v.LeftOut && ads[i].Invalid == "" && !slices.Contains(w.mustEndAt, v.Present) {
			w.mustEndAt = append(w.mustEndAt, v.Present)
		}
		if ads[i].CID == r.progress.Head {
			w.followed = ads[i].CID
		}
		if ads[i].CID == lastAnnounced(&r.chain) {
			r.overAnnounced = [2]cid.Cid{w.found.head, ads[i].CID}
		}
		if ads[i].CID == r.progress.Blocked {
			r.resume()
		}
		if c.verdicts[i].Action != wire.Pass && !c.marked {
			queue.Queued = append(queue.Queued, ads[i].CID)
		}
	}
	if len(ads) > 0 {
		slices.Reverse(ads)
		if err := w.found.add(ads, removals); err != nil {
			return blockedAt(w.next, "%w", err)
		}
		r.advanced = true
	}
	w.next, w.over, w.forks = next, over, forks
	r.progress.Lag = max(r.progress.Lag, r.backlog.ads+w.found.ads)
	// On a chain that has started again, the mark of an announce may have been used up.
	announced := len(ads) == 1 && slices.Contains(r.chain.Contact.Announced, ads[0].CID) && !r.chain.Restart.Head.Defined()
	if len(queue.Queued) == 0 || announced {
		return nil // an earlier walk or an announce has marked them
	}
	return r.send(queue)
}
