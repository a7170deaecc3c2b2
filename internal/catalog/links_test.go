package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/publish"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

const (
	listingSize = 1 << 20
	// narrow is in bits a second. A listing takes 4 s at that rate.
	narrow = 2_000_000
)

// A listingLedger answers each query with a long list.
type listingLedger struct{ control.Ledger }

func (listingLedger) Query(table.Reader, index.Position, index.Position, []byte) ([]byte, error) {
	return make([]byte, listingSize), nil
}

// farClient returns a worker, and the link that brings it long lists.
func (s *stage) farClient() (*stagedClient, *world.Link) {
	for _, p := range s.members {
		c := p.Program().(*Catalog)
		c.cfg.Ledger = listingLedger{c.cfg.Ledger}
	}
	client := s.startClient("worker", auth.Ingest, s.members...)
	return client, s.w.Narrow(s.members, []*world.Process{client.process}, narrow)
}

// calls counts those that have yet to end. Each must succeed.
type calls struct {
	*stage
	open int
}

func expectSuccess[T any](c *calls) func(T, error) {
	c.open++
	return func(_ T, err error) {
		if c.open--; err != nil {
			c.Errorf("at %v a call failed: %v", c.w.Now(), err)
		}
	}
}

func (c *calls) await(d time.Duration) {
	c.Helper()
	c.within(d, "every call has ended", func() bool { return c.open == 0 })
}

// expectCarried also counts what is still on its way.
func (s *stage) expectCarried(link *world.Link, size int) {
	s.Helper()
	if s.w.Run(10 * time.Second); link.Carried > size*6/5 {
		s.Errorf("the link carried %d bytes for %d", link.Carried, size)
	}
}

func TestListingsCrossANarrowLinkOnceAndDelayNoHeartbeat(t *testing.T) {
	for _, stall := range []time.Duration{0, 1500 * time.Millisecond} {
		s := newStage(t)
		client, link := s.farClient()
		const count = 8
		listings := calls{stage: s}
		for range count {
			client.Query(nil, expectSuccess[control.Answer](&listings))
		}
		s.w.Run(3 * time.Second)
		link.Stall(stall)
		s.w.Run(stall)
		for range 5 {
			heartbeat := calls{stage: s}
			client.Join(control.Joining{}, expectSuccess[control.Roster](&heartbeat))
			heartbeat.await(soon)
			s.w.Run(time.Second)
		}
		listings.await(40 * time.Second)
		s.expectCarried(link, count*listingSize)
	}
}

func TestAFormerLeaderSendsNoMoreListings(t *testing.T) {
	s := newStage(t)
	client, link := s.farClient()
	const count = 8
	listings := calls{stage: s}
	for range count {
		client.Query(nil, expectSuccess[control.Answer](&listings))
	}
	s.w.Run(time.Second)
	_, old := s.leader()
	old.member.HandOver()
	listings.await(40 * time.Second)
	s.expectCarried(link, count*listingSize)
}

func TestALostQueryIsRepeatedThoughItsLinkNeverRests(t *testing.T) {
	s := newStage(t)
	client, _ := s.farClient()
	var list func(control.Answer, error)
	list = func(control.Answer, error) { client.Query(nil, list) }
	client.Query(nil, list)
	client.Query(nil, list)
	s.w.Run(time.Second)
	lost, mend := calls{stage: s}, s.w.Cut([]*world.Process{client.process}, s.members)
	client.Query(nil, expectSuccess[control.Answer](&lost))
	s.w.Run(time.Millisecond)
	mend()
	lost.await(30 * time.Second)
}

func TestACallFailsOnceItsReplyStandsStill(t *testing.T) {
	s := newStage(t)
	client, link := s.farClient()
	var failure error
	client.Query(nil, func(_ control.Answer, err error) { failure = err })
	s.w.Run(time.Second)
	link.Stall(time.Hour)
	s.within(control.CallTimeout+3*time.Second, "the call has failed", func() bool { return failure != nil })
}

func (s *stage) commitLargeSteps(client *stagedClient) (size int) {
	const count, stepSize = 2, 2 << 20
	_, l := s.leader()
	steps := calls{stage: s}
	for range count {
		client.Commit(control.Step{Command: make([]byte, stepSize)}, expectSuccess[control.Receipt](&steps))
	}
	if steps.await(time.Minute); !l.leading() || l.lead != l {
		s.Error("there was an election")
	}
	return count * stepSize
}

func TestLargeStepsCrossAWorkersNarrowLink(t *testing.T) {
	s := newStage(t)
	client := s.startClient("worker", auth.Ingest, s.members...)
	link := s.w.Narrow([]*world.Process{client.process}, s.members, narrow)
	s.expectCarried(link, s.commitLargeSteps(client))
}

// narrowUplinks gives each member a link of its own to the others.
func (s *stage) narrowUplinks(bitsPerSecond int) (links []*world.Link) {
	for _, p := range s.members {
		links = append(links, s.w.Narrow([]*world.Process{p}, s.members, bitsPerSecond))
	}
	return links
}

func TestLargeStepsCrossTheMembersNarrowLinks(t *testing.T) {
	s := newStage(t)
	p, _ := s.leader()
	link := s.narrowUplinks(narrow)[slices.Index(s.members, p)]
	s.expectCarried(link, 2*s.commitLargeSteps(s.startClient("worker", auth.Ingest, s.members...)))
}

// The first leader cannot know that the others are no better.
func TestTheLeadMovesOnlyOnceAmongLinksThatAllCrawl(t *testing.T) {
	s := newStage(t)
	s.narrowUplinks(800_000)
	client := s.startClient("worker", auth.Ingest, s.members...)
	_, first := s.leader()
	committed := 0
	var commit func(control.Receipt, error)
	commit = func(_ control.Receipt, err error) {
		if err == nil {
			committed++
		}
		client.Commit(control.Step{Command: make([]byte, 1<<20)}, commit)
	}
	commit(control.Receipt{}, control.ErrBusy)
	s.within(10*time.Second, "the first leader has given way", func() bool { return !first.leading() })
	s.w.Run(40 * time.Second)
	_, second := s.leader()
	if s.notWithin(2*time.Minute, "the next has too", func() bool { return second.lead != second }); committed < 4 {
		t.Errorf("%d steps were committed", committed)
	}
}

// The catalog then leaves it out of the roster, and status names it.
func TestAWorkerSaysSoIfNoLargeReplyReachesIt(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		s := newStage(t)
		client := s.startClient("worker", auth.Ingest, s.members...)
		stuck := func() bool {
			roster, err := outcomeOf(s, func(done func(control.Roster, error)) { client.Join(control.Joining{}, done) })
			return err != nil || roster.StepsLost
		}
		if deaf {
			s.w.LoseBulk(s.members, []*world.Process{client.process})
		}
		s.holdUpQueries(control.CallTimeout + 3*time.Second)
		if _, err := outcomeOf(s, func(done func(control.Answer, error)) { client.Query([]byte("q"), done) }); err == nil || stuck() != deaf {
			t.Fatalf("the query gave %v, and the worker does not say that its being deaf is %v", err, deaf)
		}
		s.w.MendBulk()
		if s.w.Run(2 * time.Second); stuck() {
			t.Error("it is still stuck")
		}
	}
}

func TestStepsLeaveAWayThatCrawls(t *testing.T) {
	s := newStage(t)
	client := s.startClient("worker", auth.Ingest, s.members...)
	p, _ := s.leader()
	s.w.Narrow([]*world.Process{client.process}, []*world.Process{p}, 500_000)
	s.expectPromptSteps(client)
}

// expectPromptSteps commits what takes minutes on a link that crawls.
func (s *stage) expectPromptSteps(client *stagedClient) {
	s.Helper()
	left := 8
	var commit func(control.Receipt, error)
	commit = func(_ control.Receipt, err error) {
		if err == nil {
			left--
		}
		if left > 0 {
			client.Commit(control.Step{Command: make([]byte, 1<<20)}, commit)
		}
	}
	commit(control.Receipt{}, control.ErrBusy)
	s.within(30*time.Second, "the steps are committed", func() bool { return left == 0 })
}

func TestALeaderThatCrawlsGivesWayAfterOneThatLostLargePackets(t *testing.T) {
	s := newStage(t)
	p, first := s.leader()
	s.w.LoseBulk([]*world.Process{p}, s.members)
	s.within(15*time.Second, "the first leader has given way", func() bool { return !first.leading() })
	s.w.MendBulk()
	s.w.Run(40 * time.Second)
	p, _ = s.leader()
	s.w.Narrow([]*world.Process{p}, s.members, 800_000)
	s.expectPromptSteps(s.startClient("worker", auth.Ingest, s.members...))
}

func TestStatusBlamesTheLinksWhileTheLogCrawls(t *testing.T) {
	s := newStage(t)
	s.narrowUplinks(narrow)
	s.startClient("worker", auth.Ingest, s.members...).Commit(control.Step{Command: make([]byte, 4<<20)}, func(control.Receipt, error) {})
	s.w.Run(publish.StallAfter + time.Second)
	if _, l := s.leader(); !strings.Contains(l.stalled(), "links") {
		t.Errorf("status says %q", l.stalled())
	}
}
