package chain

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

var errOurs = errors.Join(fetch.ErrLocal, fetch.ErrUnreachable)

func TestAWorkersOwnFailureIsNoSilence(t *testing.T) {
	for failure, silent := range map[error]bool{errOurs: false, fetch.ErrUnreachable: true} {
		p := newWorld(t).publisher("p")
		p.add("c", "m", 0)
		p.sync()
		p.follower.Timing.Hide, p.headErr = DefaultTiming.Poll, failure
		p.followFor(10 * DefaultTiming.Poll)
		if hidden := p.chain().Presence != wire.Present; hidden != silent {
			t.Errorf("%q: hidden is %v", failure, hidden)
		}
		// It must give way to a worker that can ask, and must not bear out one that gets no head.
		want := map[bool]reach.Reach{true: reach.NoHead, false: reach.NoBlocks}[silent]
		afterRounds := p.reach
		if _, _, _ = p.follower.Probe(t.Context()); afterRounds != want || p.reach != want {
			t.Errorf("%q: the reach is %v after rounds, and %v after a probe", failure, afterRounds, p.reach)
		}
	}
}

func TestAWorkersOwnFailureGivesUpNoEntries(t *testing.T) {
	p := skippingPublisher(t)
	ad := p.add("removed later", "m", 1)
	p.remove("removed later")
	p.failFor(p.link([]int{1}), errOurs, time.Minute)
	p.sync()
	p.wantState(wire.Acknowledged, ad)
}

// checkedLink is a worker whose check of its link ends while the request that prompted it is still failing.
type checkedLink struct {
	Workers
	now     func() time.Time
	heardAt time.Time
	doubts  int
}

func (l *checkedLink) Blame(since time.Time) silence.Blame {
	heard := l.heardAt.After(since)
	if l.heardAt = l.now().Add(time.Millisecond); heard {
		return silence.BlamePublisher
	}
	l.doubts++
	return silence.BlameEither
}

// slowToFail takes a second to serve no head.
type slowToFail struct{ *source }

func (s slowToFail) Head(context.Context, cid.Cid) (cid.Cid, error) {
	s.now = s.now.Add(time.Second)
	return cid.Undef, fetch.ErrUnreachable
}

func TestASoundLinkLetsEveryRoundOfSilenceCount(t *testing.T) {
	p := newWorld(t).publisher("p")
	p.add("c", "m", 0)
	p.sync()
	link := &checkedLink{Workers: p, now: func() time.Time { return p.now }}
	p.follower.Workers, p.follower.Source = link, slowToFail{p}
	if p.followFor(20 * DefaultTiming.Poll); link.doubts != 1 {
		t.Errorf("%d rounds did not count, want only the first check's", link.doubts)
	}
}
