package chain

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A story is what happens under an earlier release, up to its upgrade. The code of release f9691e9 has told each one under
// each version of the rules, and testdata/recordings.zip has its logs. Here a story only makes the blocks again.
type story struct {
	tell func(p *source)
	// since is the first version of the rules that it is told under.
	since uint64
	// kept are the hashes that lookups must give at every moment after the upgrade, and back those that they must come to give. No other may ever show.
	kept, back []int
}

// stuckAt makes the entries of a hash fail until the upgrade, and runs the chain.
func (s *source) stuckAt(n int) {
	s.failing[s.link([]int{n})] = fetch.ErrUnreachable
	_ = s.try()
}

// churn leaves a provider with hashes 0, 2 and 3, after it has had 1.
func (s *source) churn(id peer.ID) {
	s.publishFor(id, s.adding("first", "m", 0))
	s.publishFor(id, s.adding("removed", "m", 1))
	s.publishFor(id, s.adding("second", "m", 2))
	s.publishFor(id, removing("removed"))
	s.publishFor(id, s.adding("third", "m", 3))
	s.sync()
}

func (s *source) reset() { s.order(operator.Command{Verb: operator.Reset, Peer: s.id}) }

// forkFromBeforeARemoval leaves the provider with hashes 0 and 4, and a chain that has 1 without its removal.
func (s *source) forkFromBeforeARemoval() {
	s.add("first", "m", 0)
	base := s.add("removed", "m", 1)
	s.remove("removed")
	s.sync()
	s.head = base
	s.add("fork", "m", 4)
	s.sync()
}

// twoPublishers leaves the provider with hashes 0, 2 and 3, if they are read in order.
func (s *source) twoPublishers() (earlier *source) {
	earlier = s.publishersOf(s.id, "earlier")[0]
	earlier.publishFor(s.id, s.adding("first", "m", 0))
	earlier.publishFor(s.id, s.adding("removed", "m", 1))
	earlier.publishFor(s.id, removing("second"))
	earlier.sync()
	s.add("second", "m", 2)
	s.remove("removed")
	s.add("third", "m", 3)
	s.sync()
	return earlier
}

var stories = map[string]story{
	"nothing unfinished": {func(p *source) { p.churn(p.id) }, 1, []int{0, 2, 3}, nil},
	"a fork":             {(*source).forkFromBeforeARemoval, 1, []int{0, 4}, nil},
	"a reset that has read nothing": {func(p *source) {
		p.churn(p.id)
		p.reset()
	}, 1, nil, []int{0, 2, 3}},
	"a reset that is half done": {func(p *source) {
		p.churn(p.id)
		p.reset()
		p.stuckAt(3)
	}, 2, nil, []int{0, 2, 3}},
	"a reset that is done": {func(p *source) {
		p.churn(p.id)
		p.reset()
		p.sync()
	}, 1, []int{0, 2, 3}, nil},
	"a reset that has listed some links": {func(p *source) {
		for n := range 15 {
			p.add([]string{"a", "b"}[n%2], "m", n)
		}
		p.sync()
		p.refreshInStepsOf(4)
		p.reset()
	}, 4, nil, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}},
	"a reset after a fork": {func(p *source) {
		p.forkFromBeforeARemoval()
		p.reset()
		p.stuckAt(4)
	}, 2, nil, []int{0, 4}},
	"a reset of a chain that has removed nothing": {func(p *source) {
		p.add("first", "m", 0)
		p.add("second", "m", 2)
		p.sync()
		p.reset()
		p.stuckAt(2)
	}, 2, nil, []int{0, 2}},
	"a deletion": {func(p *source) {
		p.churn(p.id)
		p.expire()
	}, 1, nil, []int{0, 2, 3}},
	"a deletion after a fork": {func(p *source) {
		p.forkFromBeforeARemoval()
		p.expire()
		p.sweep()
	}, 2, nil, []int{0, 4}},
	"a deletion of two publishers": {func(p *source) {
		p.twoPublishers().expire()
		p.expire()
	}, 4, nil, []int{0, 2, 3}},
	"a deletion from which the later publisher has returned": {func(p *source) {
		p.twoPublishers().expire()
		p.expire()
		p.sync()
	}, 4, []int{2, 3}, []int{0}},
	"forgetting two publishers": {func(p *source) {
		earlier := p.twoPublishers()
		p.forget(p.id)
		earlier.stuckAt(0)
	}, 4, nil, []int{0, 2, 3}},
	"forgetting one provider of a shared chain": {func(p *source) {
		other := peerID("other")
		p.allowPublisher(other, p.id)
		p.add("own", "m", 10)
		p.churn(other)
		p.add("own", "m", 11)
		p.sync()
		p.forget(other)
		p.stuckAt(2)
	}, 2, []int{10, 11}, []int{0, 2, 3}},
	"a reindex that is half done": {func(p *source) {
		p.churn(p.id)
		p.Reindex()
		p.restart()
		p.stuckAt(3)
	}, 4, nil, []int{0, 2, 3}},
	"rejections that are being judged again": {func(p *source) {
		other := peerID("other")
		p.add("own", "m", 10)
		p.publishFor(other, p.adding("first", "m", 0))
		p.publishFor(other, removing("second"))
		p.publishFor(other, p.adding("second", "m", 2))
		p.add("own", "m", 11)
		p.publishFor(other, p.adding("third", "m", 3))
		p.sync()
		p.allowPublisher(other, p.id)
		p.stuckAt(2)
	}, 2, []int{0, 10, 11}, []int{2, 3}},
	"a chain that has started again": {func(p *source) {
		first := p.add("first", "m", 0)
		p.remove("first")
		p.sync()
		p.head = first
		_ = p.try()
		p.add("second", "m", 2)
		p.stuckAt(0)
	}, 4, nil, []int{0, 2}},
}

// rejectTwo has a chain reject advertisements of two providers, in turn, which leave them hashes 2 and 12.
func rejectTwo(p *source) {
	p.add("own", "m", 19)
	for _, n := range []int{1, 2} {
		for i, id := range []peer.ID{peerID("a"), peerID("b")} {
			p.publishFor(id, removing("site"))
			p.publishFor(id, p.adding("site", "m", 10*i+n))
		}
	}
	p.sync()
}

// allowBeforeAReplay allows a provider that a chain has rejected, and returns a head from before its removal. That leaves hashes 10, 11 and 2.
func allowBeforeAReplay(p *source) (old cid.Cid) {
	other := peerID("other")
	p.add("own", "m", 10)
	p.publishFor(other, p.adding("gone", "m", 1))
	old = p.head
	p.publishFor(other, removing("gone"))
	p.publishFor(other, p.adding("kept", "m", 2))
	p.add("own", "m", 11)
	p.sync()
	p.allowPublisher(other, p.id)
	return old
}

// eraseWhileDenied has a chain read again while a provider that had hashes 0, 2 and 3 is denied.
func eraseWhileDenied(p *source) {
	p.allowPublisher(peerID("other"), p.id)
	p.churn(peerID("other"))
	p.setStanding(peerID("other"), operator.Denied)
	p.order(operator.Command{Verb: operator.Reset, Peer: peerID("other")})
	p.sync()
}

// skipBesideMirrors has a chain skip a missing advertisement, which a mirror that lags has yet to come to.
func skipBesideMirrors(p *source) {
	others := p.publishersOf(p.id, "lagging", "level", "successor")
	lagging, level, successor := others[0], others[1], others[2]
	p.skipMissing(p.id)
	lagging.head = p.add("deal", "m", 1)
	p.failing[p.add("lost", "m", 9)] = fetch.ErrMissing
	level.head = p.remove("deal")
	p.sync()
	clear(p.failing)
	level.sync()
	successor.publishFor(p.id, successor.adding("own", "m", 2))
	successor.sync()
}

// firstReleaseDrops are the ways in which release 92966d8 may have left a chain that has added and removed hash 1.
// Each is given the chain's first advertisement.
var firstReleaseDrops = map[string]func(p *source, first cid.Cid){
	"reset":  func(p *source, _ cid.Cid) { p.reset() },
	"expiry": func(p *source, _ cid.Cid) { p.expire() },
	"expiry and an announce": func(p *source, _ cid.Cid) {
		p.expire()
		_ = p.announce()
	},
	"read again in part": func(p *source, _ cid.Cid) {
		p.reset()
		p.stuckAt(2)
	},
	"read again from an old head": func(p *source, first cid.Cid) {
		p.reset()
		p.head = first
		p.sync()
	},
	"two publishers": func(p *source, _ cid.Cid) {
		other := p.publishersOf(p.id, "other")[0]
		other.publishFor(p.id, removing("first"))
		other.sync()
		p.reset()
	},
}

// dropUnderTheFirstRelease returns a head from before the removal, and the newest.
func dropUnderTheFirstRelease(p *source, how string) (old, newest cid.Cid) {
	first := p.add("first", "m", 0)
	p.add("kept", "m", 2)
	old, newest = p.add("removed", "m", 1), p.remove("removed")
	p.sync()
	firstReleaseDrops[how](p, first)
	return old, newest
}

// forkAcrossReleases leaves the provider with hashes 4 and 10 to 19, and erased by a later release than the one that removed 1 and 2.
func forkAcrossReleases(p *source) {
	for n := range 10 { // more entries links than a context's record holds
		p.add("kept", "m", 10+n)
	}
	p.add("removed", "m", 1)
	beforeRemovals := p.add("used again", "m", 2)
	p.remove("removed")
	p.remove("used again")
	p.add("used again", "m", 3)
	p.sync()
	p.head = beforeRemovals
	p.add("fork", "m", 4)
	p.sync()
	p.refreshInStepsOf(100)
	p.sweep()
	p.expire()
}

// unlistOnAnAbandonedBranch erases a provider whose chain lists "gone" and "kept", without the advertisement that took "gone" off.
func unlistOnAnAbandonedBranch(p *source) {
	p.add("a", "m", 1)
	base := p.publish(listing(wire.Ad{}, peerID("gone"), peerID("kept")))
	p.publish(listing(wire.Ad{}, peerID("kept")))
	p.sync()
	p.head = base
	p.add("b", "m", 2)
	p.sync()
	p.expire()
}
