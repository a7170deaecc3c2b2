package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// maxDeclined bounds a list of declined heads, well above the addresses that could serve them.
const maxDeclined = 4 * wire.MaxCandidates

// Anyone can announce an address and replay a signed head there. So most addresses can only add to the chain, never replace it.
var errUnvouched = errors.New("comes from an address that the publisher's key has not confirmed")

func (r *round) declineFork(head cid.Cid) error {
	return r.awaitAcceptance(head, fmt.Errorf("the head %s does not extend a confirmed chain, and %w; "+
		"it is followed once it is announced last and its advertisement lists that address", head, errUnvouched))
}

// awaitAcceptance returns why a head is not followed, with the command that overrules that.
func (r *round) awaitAcceptance(head cid.Cid, why error) error {
	err := fmt.Errorf("%w, or, if the provider confirms that it is its newest, after `hushdex provider accept %s --ad %s`", why, r.Publisher, head)
	return &blockingError{unconfirmed: head, err: err}
}

func isDeclined(err error) bool { return errors.Is(err, errOldHead) || errors.Is(err, errUnvouched) }

// mayFork reports whether head comes from an address that may replace the chain.
func (r *round) mayFork(head cid.Cid) bool {
	announced := lastAnnounced(&r.chain)
	return r.Source.MayFork(r.ctx, head, head == announced || r.overAnnounced == [2]cid.Cid{head, announced})
}

// admitFork decides on a finished walk that replaces the chain, or that goes on with a provisional branch.
func (r *round) admitFork(w *walk) error {
	head := w.found.head
	if w.accepted || r.mayFork(head) {
		r.progress.Provisional = false
		return nil
	}
	r.unvouched, r.progress.Lag = withHead(r.unvouched, head), r.backlog.ads
	return r.declineFork(head)
}

// leavesMirrored reports whether a finished walk branches off from what a mirror has applied of this chain.
// The chain's own cursor is short of that, and so shows no fork.
func (r *round) leavesMirrored(w *walk) (bool, error) {
	head := r.progress.Head
	if !w.news || !head.Defined() || head == w.followed || head == w.next {
		return false, nil
	} else if !w.next.Defined() {
		return true, nil
	}
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: w.next}, {CID: w.oldest}})
	return err == nil && verdicts[0].Continued && verdicts[1].By == "", err
}

// replacesBacklog reports whether a finished walk may leave out some of the backlog. If another
// publisher's chain has applied all of that, the walk has stopped short of it, and the backlog is dropped.
func (r *round) replacesBacklog(w *walk) (bool, error) {
	if r.backlog.ads == 0 || w.next == r.backlog.head {
		return false, nil
	}
	applied, err := r.appliedBacklog()
	if applied {
		r.backlog.clear()
	} else {
		r.judgedBeside = r.backlog.head
	}
	return !applied, err
}

// appliedBacklog reports whether another chain has applied the backlog's last valid advertisement, and all before it.
func (r *round) appliedBacklog() (bool, error) {
	for _, s := range slices.Backward(r.backlog.segments) {
		ads, err := r.backlog.read(s)
		if err != nil {
			r.backlog.clear()
			return false, blockedAt(cid.Undef, "%w", err)
		}
		if ads = slices.DeleteFunc(ads, func(ad wire.Ad) bool { return ad.Invalid != "" }); len(ads) > 0 {
			verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ads[len(ads)-1:])
			return err == nil && verdicts[0].Done && !verdicts[0].Own, err
		}
	}
	return false, nil
}

// forgetStaleJudgements lets declined heads be walked again, once that for which they were declined has changed.
func (r *round) forgetStaleJudgements() {
	if announced := lastAnnounced(&r.chain); announced != r.unvouchedBy { // only another walk shows whether they add to this one
		r.unvouched, r.unvouchedBy = nil, announced
	}
	if r.judgedBeside.Defined() && r.judgedBeside != r.backlog.head {
		r.declined, r.unvouched, r.judgedBeside = nil, nil, cid.Undef
	}
}

// leavesFollowed reports whether a finished walk has missed the head that was last followed, which a chain that has
// started again, or that has lost its backlog, has yet to reach. That is a fork too, though there may be no cursor to fork from.
func (r *round) leavesFollowed(w *walk) bool {
	head := r.progress.Head
	if !w.forks || !head.Defined() || head == w.followed || head == w.next {
		return false
	}
	// It may also be a stale head that a mirror had applied, which is behind the chain.
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: head}})
	return err != nil || r.chain.Restart.Head.Defined() || !verdicts[0].Done && verdicts[0].Action != wire.Pass
}

// untriedHeads returns those of heads that may add something. The ledger says which are applied, so that no address is waited for over those.
func (r *round) untriedHeads(heads []cid.Cid) (untried []cid.Cid, err error) {
	var ads wire.Ads
	for _, head := range heads {
		if !r.known(head) && !slices.Contains(r.declined, head) && (r.aside == nil || r.aside.found.head != head) {
			ads = append(ads, wire.Ad{CID: head})
		}
	}
	if len(ads) == 0 {
		return nil, nil
	}
	verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, ads)
	for i, v := range verdicts {
		if v.Done {
			r.declined = withHead(r.declined, ads[i].CID)
		} else {
			untried = append(untried, ads[i].CID)
		}
	}
	return untried, err
}

// accepted returns the head that the chain is at, or on its way to.
func (r *round) accepted() cid.Cid {
	if r.backlog.ads > 0 {
		return r.backlog.head
	}
	return r.progress.Head
}

// setAside keeps an interrupted walk that has got somewhere, unless the one that is kept already still does.
func (r *round) setAside() {
	if w := r.unfinished; w != nil && w.found.ads > 0 && (r.aside == nil || r.aside.retries > walkRetries) {
		r.dropAside()
		r.aside, r.unfinished = w, nil
	}
	r.dropWalk()
}

// resumeAside goes on with that walk. Like any other address's, its failure is no reason for the chain to wait.
func (r *round) resumeAside() (news bool, err error) {
	w := r.aside
	if w == nil {
		return false, nil
	}
	before := w.found.ads
	r.unfinished, r.aside = w, nil
	news, err = r.finish(w, false)
	if w.retries++; w.found.ads != before {
		w.retries = 0
	}
	if r.setAside(); isBlocking(err) {
		return false, nil
	}
	return news, err
}

func (f *Follower) dropAside() {
	if f.aside != nil {
		f.aside.found.clear()
		f.aside = nil
	}
}

func withHead(heads []cid.Cid, head cid.Cid) []cid.Cid {
	if slices.Contains(heads, head) {
		return heads
	}
	return append(heads[max(len(heads)-maxDeclined, 0):], head)
}
