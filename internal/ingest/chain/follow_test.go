package chain

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

func count(from, n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, from+i)
	}
	return numbers
}

func TestStatusFollowsAnAdvertisement(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	first := p.add("a", "m", 1)
	w.wantState(wire.Unknown, first)
	p.sync()
	before := w.provider(p.id)

	w.now = w.now.Add(-time.Hour) // the worker's clock is stepped back
	second, third := p.add("b", "m", 2), p.add("c", "m", 3)
	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	w.wantState(wire.Queued, third)
	w.failing[w.ads[second].Entries] = fetch.ErrUnreachable
	_ = p.round()
	w.wantState(wire.Waiting, second, third)
	if s := w.status(second); s.Distance != 1 || s.Lag != 2 || s.Since.IsZero() {
		t.Fatalf("got %+v", s)
	}

	clear(w.failing)
	w.Hold(true)
	p.sync()
	w.wantState(wire.InProgress, second, third)
	if s := w.provider(p.id); s.LastAd != first || s.Lag != 2 || s.Progress.Waiting != "" {
		t.Fatalf("before publication: %+v", s)
	}
	w.Hold(false)
	w.wantState(wire.Acknowledged, second, third)
	if s := w.provider(p.id); s.LastAd != third || s.Lag != 0 || !s.LastAdTime.After(before.LastAdTime) {
		t.Fatalf("after publication: %+v", s)
	}
}

func TestAnnounceOutsideTheChainBecomesUnknown(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	signed := p.add("a", "m", 1)
	forged := p.remove("a")
	if err := p.announce(); err != nil {
		t.Fatal(err)
	}
	p.head = signed
	p.sync()
	w.wantState(wire.Unknown, forged)
	w.wantFound(1, "a=m@")
}

func TestKnownLinkIsNotFetched(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	for round := range 2 {
		for _, metadata := range []string{"m", "n"} {
			for n := range 6 {
				p.add("a", metadata, n)
			}
			p.add("a", metadata, 5)
			p.sync()
		}
		for n := range 6 {
			w.wantFound(n, "a=n@")
			if got := w.fetched[w.link([]int{n})]; got != round+1 {
				t.Fatalf("link %d was fetched %d times in %d generations", n, got, round+1)
			}
		}
		p.remove("a")
	}
}

func TestLargeAdvertisementResumesAfterCrash(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	p := w.publisher("p")
	const chunk = 40_000 // more than a step holds
	root := w.link(count(0, chunk), count(chunk, chunk), []int{0, 2 * chunk})
	ad := p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: root})
	steps := 0
	w.Intercept = func(step control.Step, apply func() control.Receipt) (control.Receipt, error) {
		steps += len(step.Runs)
		if steps > 2 {
			return control.Receipt{}, control.ErrUnavailable
		}
		return apply(), nil
	}
	if p.announce() != nil || p.round() == nil {
		t.Fatal("want the announce to succeed and the round to fail")
	}
	w.wantState(wire.InProgress, ad)
	w.Intercept = nil
	p.restart()
	p.sync()
	w.wantState(wire.Acknowledged, ad)
	for n := 0; n <= 2*chunk; n += 8 {
		w.wantFound(n, "a=m@")
	}
	if got := w.provider(p.id).Hashes; got != 2*chunk+2 || w.fetched[root] != 1 {
		t.Fatalf("%d hashes were committed and the first chunk was fetched %d times", got, w.fetched[root])
	}
}

func TestLongChainSpoolsAndResumesItsWalk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	p := w.publisher("p")
	p.follower.Runtime, p.follower.Turns = round.Goroutines{}, limits.NewTurns(1, share)
	p.follower = New(p.follower.Config)
	var ads []cid.Cid
	for n := range 3000 {
		ads = append(ads, p.add(strconv.Itoa(n), "m", n))
	}
	w.failing[ads[500]] = fetch.ErrUnreachable
	if p.try() == nil {
		t.Fatal("the walk went past a missing advertisement")
	}
	w.wantState(wire.Waiting, ads[500], ads[501], ads[2999])
	if files, _ := w.fs.List(""); len(files) != 1 {
		t.Fatalf("spools: %q", files)
	}
	clear(w.failing)
	ads = append(ads, p.add("last", "m", 3000))
	p.sync()
	w.wantState(wire.Acknowledged, ads...)
	if files, _ := w.fs.List(""); len(files) != 0 || w.fetched[ads[2000]] != 1 {
		t.Fatalf("spools left: %q; an advertisement was fetched %d times", files, w.fetched[ads[2000]])
	}
}

func TestDamagedSpoolIsWalkedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	p := w.publisher("p")
	first := p.add("0", "m", 0)
	for n := 1; n < 1000; n++ {
		p.add(strconv.Itoa(n), "m", n)
	}
	w.failing[w.ads[first].Entries] = fetch.ErrUnreachable
	_ = p.try()
	spool, _ := w.fs.OpenReadWrite(p.spoolName(), vfs.WriteCategoryUnspecified) // in memory, this cannot fail
	if _, err := spool.WriteAt([]byte("damage"), 20_000); err != nil {
		t.Fatal(err)
	}
	clear(w.failing)
	p.sync()
	for n := range 1000 {
		w.wantFound(n, fmt.Sprint(n, "=m@"))
	}
}

func TestForgeriesHaveNoEffect(t *testing.T) {
	w := newWorld(t)
	p, thief := w.publisher("p"), w.publisher("thief")
	p.add("a", "m", 1)
	p.sync()
	base := p.head

	// The provider's signature is real: it does not cover the context ID.
	thief.head = base
	removal := thief.publish(wire.Ad{Provider: p.id, ContextID: []byte("a"), Remove: true})
	extension := thief.adding("t", "m", 2)
	extension.Extends, extension.ExtendedSigners = true, []peer.ID{thief.id}
	extension.Extension.Providers = []seal.Extended{{ID: p.id}}
	extended := thief.publish(extension)
	honest := thief.add("t", "m", 3)
	thief.sync()
	w.wantState(wire.Rejected, removal, extended)
	wantText(t, w.status(removal).Reason, "not allowed to publish")
	w.wantState(wire.Acknowledged, base, honest)
	w.wantFound(1, "a=m@")
	w.wantFound(2)

	// The thief's rejection does not bind the provider.
	if p.remove("a") != removal {
		t.Fatal("want the same advertisement")
	}
	unsigned := p.adding("b", "m", 4)
	unsigned.Signer = thief.id
	p.publish(unsigned)
	p.sync()
	w.wantState(wire.Acknowledged, removal)
	w.wantState(wire.Rejected, p.head)
	w.wantFound(1)
	w.wantFound(4)
}

func TestOldHeadsAndForks(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	root := p.add("a", "m", 1)
	removal := p.remove("a")
	tip := p.add("a", "n", 2)
	p.sync()
	p.head = removal
	p.sync()
	w.wantFound(2, "a=n@")

	// A branch that was never applied cannot come in through another address.
	p.head = root
	p.publish(wire.Ad{ContextID: []byte("a"), Remove: true, Addrs: []string{"old"}})
	p.otherHeads, p.head = []cid.Cid{p.head}, tip
	p.sync()
	w.wantFound(2, "a=n@")
	w.wantState(wire.Unknown, p.otherHeads...)

	// One that goes on from the cursor can: the publisher has moved.
	p.otherHeads, p.head = []cid.Cid{p.add("b", "m", 3)}, tip
	p.sync()
	w.wantFound(3, "b=m@")
	if !p.chain().Forked.IsZero() {
		t.Fatal("flagged without a fork")
	}

	p.otherHeads, p.head = nil, root
	p.add("c", "m", 4)
	p.sync()
	w.wantFound(2, "a=n@")
	w.wantFound(4, "c=m@")
	if p.chain().Forked.IsZero() {
		t.Fatal("the fork is not flagged")
	}

	w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
	p.sync()
	w.wantShown(2, 3, 4)

	w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.sync()
	w.wantShown(1, 4)
}

func TestSharedPublisher(t *testing.T) {
	w := newWorld(t)
	host, x, y := w.publisher("host"), w.publisher("x"), w.publisher("y")
	as := func(provider *source, context string, n int) cid.Cid {
		ad := host.adding(context, "m", n)
		ad.Provider = provider.id
		return host.publish(ad)
	}
	x1, y1, x2, y2 := as(x, "x1", 1), as(y, "y1", 2), as(x, "x2", 3), as(y, "y2", 4)

	// By serving part of the chain first, y must not hide x1 from the host's walk.
	y.head = y1
	y.sync()
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: x.id, Publisher: host.id})
	host.sync()
	w.wantState(wire.Acknowledged, x1, y1, x2)
	w.wantState(wire.Rejected, y2)

	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: y.id, Publisher: host.id})
	host.sync()
	w.wantState(wire.Acknowledged, y2)

	w.order(operator.Command{Verb: operator.Reset, Peer: x.id})
	host.sync()
	for n, context := range []string{"x1", "y1", "x2", "y2"} {
		w.wantFound(n+1, context+"=m@")
	}
	if n := w.fetched[w.ads[y1].Entries]; n != 1 {
		t.Fatalf("y1 was applied %d times", n)
	}

	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: x.id, Publisher: host.id})
	late := as(x, "x3", 5)
	host.sync()
	w.wantState(wire.Rejected, late)
}

func TestSecondHearingKeepsChainOrder(t *testing.T) {
	w := newWorld(t)
	p, helper := w.publisher("p"), peerID("helper")
	signed := p.adding("a", "m", 1)
	signed.Signer = helper
	early := p.publish(signed)
	p.remove("a")
	p.sync()
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: helper})
	p.sync()
	w.wantState(wire.Rejected, early)
	w.wantFound(1)
}

func TestQuotas(t *testing.T) {
	var aimed []int
	for n := 100; len(aimed) < 15; n++ {
		if seal.ContentHash(hash(n)).Second()[0] == 0 {
			aimed = append(aimed, n)
		}
	}
	for name, quota := range map[string]operator.Quota{
		"10 hashes": {Hashes: 10}, "2 contexts": {Contexts: 2}, "10 entries crowded": {Crowding: 10}, "4 advertisements": {Ads: 4},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			w.order(operator.Command{Verb: operator.SetQuota, Quota: quota})
			within := []cid.Cid{p.add("z", "m", 1), p.remove("z"), p.add("a", "m", 1), p.add("b", "m", 2)}
			over, behind := p.add("c", "m", aimed...), p.add("a", "m", 3)
			_ = p.try()
			w.wantState(wire.Acknowledged, within...)
			w.wantState(wire.Waiting, over, behind)
			wantText(t, w.status(over).Reason, "quota of "+name)
			w.wantFound(aimed[0])
			if lag := p.chain().Lag; lag != 2 {
				t.Fatalf("lag is %d", lag)
			}
			w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: wire.DefaultQuota})
			p.sync()
			w.wantState(wire.Acknowledged, over, behind)
		})
	}
}

func TestRemovingAContextEndsTheWaitAtItsLimit(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.order(operator.Command{Verb: operator.SetQuota, Quota: operator.Quota{Contexts: 2}})
	p.add("a", "m", 1)
	p.add("b", "m", 2)
	over := []cid.Cid{p.add("c", "m", 3), p.add("c", "m", 3), p.add("d", "m", 4)}
	p.remove("a")
	_ = p.try()
	w.wantState(wire.Waiting, over...)
	p.remove("c")
	p.remove("d")
	p.sync()
	w.wantState(wire.Superseded, over...)
	w.wantFound(1)
	w.wantFound(2, "b=m@")
	w.wantFound(3)
}

func TestAllowListAndDeny(t *testing.T) {
	w := newWorld(t)
	w.open = false
	p := w.publisher("p")
	p.add("a", "m", 1)
	wantText(t, fmt.Sprint(p.announce()), "allow list")
	allow := operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Allowed}
	if _, err := w.Client(auth.Ingest).Send(w.now, &allow)(t.Context()); err == nil {
		t.Fatal("a worker changed the policy")
	}
	w.order(allow)
	p.sync()
	w.wantFound(1, "a=m@")
	token := p.chain().Token
	w.order(allow)
	if p.chain().Token != token {
		t.Fatal("an order that changes nothing fenced the chain")
	}

	w.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Denied})
	w.wantFound(1)
	p.add("b", "m", 2)
	wantText(t, fmt.Sprint(p.round()), "denied")
	w.order(allow)
	w.wantFound(1, "a=m@")
	w.wantFound(2)
	p.sync()
	w.wantFound(2, "b=m@")
}

func TestSilentProviderExpiresAndReturns(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.follower.Timing = Timing{Poll: time.Minute, Hide: time.Hour, Delete: 2 * time.Hour}
	p.add("a", "m", 1)
	p.sync()
	silence := func(d time.Duration) (err error) {
		p.down = true
		for end := w.now.Add(d); w.now.Before(end) && !errors.Is(err, round.ErrForgotten); {
			err = p.round()
		}
		p.down = false
		return err
	}
	w.now = w.now.Add(1000 * time.Hour) // time in which nobody asked
	_ = silence(50 * time.Minute)
	w.wantFound(1, "a=m@")
	_ = silence(20 * time.Minute)
	w.wantFound(1)
	if err := p.round(); err != nil {
		t.Fatal(err)
	}
	w.wantFound(1, "a=m@")

	if err := silence(3 * time.Hour); !errors.Is(err, round.ErrForgotten) || !w.provider(p.id).Hidden || w.provider(p.id).Hashes > 0 {
		t.Fatalf("got %v, want the provider deleted", err)
	}
	if listed, _, _ := w.Client(auth.Ingest).Notices(t.Context(), ""); len(listed) != 0 {
		t.Fatalf("still polled: %v", listed)
	}
	p.sync()
	w.wantFound(1, "a=m@")
}

func TestExtendedProviders(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	extend := func(context string, override bool, names ...string) {
		ad := wire.Ad{ContextID: []byte(context), Extends: true, Extension: wire.Extension{Override: override}}
		for _, name := range names {
			ad.Extension.Providers = append(ad.Extension.Providers, seal.Extended{ID: peerID(name)})
			ad.ExtendedSigners = append(ad.ExtendedSigners, peerID(name))
		}
		p.publish(ad)
	}
	want := func(n, chain, contextual int, override bool, listed int) {
		t.Helper()
		p.sync()
		r, s := w.Find(hash(n))[0], w.provider(p.id)
		if len(r.Provider.Extended) != chain || len(r.Context.Extended) != contextual || r.Context.Override != override ||
			len(s.Extended) != chain || len(s.Contextual) != listed {
			t.Fatalf("found %+v and %+v; listed %+v", r.Provider, r.Context, s)
		}
	}
	extend("a", true, "p", "q", "r") // before the context has entries
	extend("b", false, "p")
	extend("", false, "p", "s")
	p.add("a", "m", 1)
	p.add("b", "m", 2)
	want(1, 2, 3, true, 2)
	want(2, 2, 1, false, 2)
	extend("b", false)
	want(2, 2, 0, false, 1)
	p.remove("a")
	p.add("a", "m", 1)
	extend("", false)
	want(1, 0, 0, false, 0)
}

func TestWalkAfterCrashUsesWaypoints(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	p := w.publisher("p")
	var ads []cid.Cid
	grow := func(n int) {
		for range n {
			ads = append(ads, p.add(strconv.Itoa(len(ads)), "m", len(ads)))
		}
	}
	waypoints := func() int {
		points, _ := w.Client(auth.Ingest).Waypoints(t.Context(), p.id)
		return len(points)
	}
	grow(4000)
	w.failing[w.ads[ads[700]].Entries] = fetch.ErrUnreachable
	w.failing[w.ads[ads[900]].Entries] = fetch.ErrUnreachable
	_ = p.try()
	first := waypoints()

	// The next walk starts at another head, so its own stretches would not line up with the waypoints.
	grow(1000)
	delete(w.failing, w.ads[ads[700]].Entries)
	w.fs = vfs.NewMem() // each successor is on another machine
	p.restart()
	p.follower.Runtime = round.Goroutines{}
	_ = p.try()
	w.wantState(wire.Acknowledged, ads[:900]...)
	w.wantState(wire.Waiting, ads[900:]...)
	if second := waypoints(); first < 4000/backlog.SegmentAds || second > first+1000/backlog.SegmentAds+2 || p.chain().Lag != 4100 {
		t.Fatalf("%d waypoints, then %d, with a lag of %d", first, second, p.chain().Lag)
	}

	clear(w.failing)
	w.fs = vfs.NewMem()
	p.restart()
	p.sync()
	w.wantState(wire.Acknowledged, ads...)
	if n := waypoints(); n != 0 || w.provider(p.id).Hashes != 5000 {
		t.Fatalf("%d waypoints are left, and %d hashes were committed", n, w.provider(p.id).Hashes)
	}
}

func TestStepsThatTheCatalogLostAreSentAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	p := w.publisher("p")
	var ads []cid.Cid
	for n := range 6 * limits.MaxStepOps {
		ads = append(ads, p.add(strconv.Itoa(n), "m", n))
	}
	// From the third step with entries on, each gets a receipt and is then lost.
	sent := 0
	w.Intercept = func(step control.Step, apply func() control.Receipt) (control.Receipt, error) {
		sent += min(len(step.Runs), 1)
		if sent < 3 {
			return apply(), nil
		}
		return control.Receipt{}, nil
	}
	w.failing[w.ads[p.head].Entries] = fetch.ErrUnreachable
	if p.announce() != nil || p.round() == nil {
		t.Fatal("want the announce to succeed and the round to fall short")
	}
	w.Intercept = nil
	clear(w.failing)
	p.sync()
	w.wantState(wire.Acknowledged, ads...)
}

func TestAFollowerThatKeepsBeingOutdatedBacksOff(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	first := p.add("a", "m", 1)
	p.add("b", "m", 2)
	w.fault = func(id cid.Cid) error {
		if id != first {
			return nil
		}
		client := p.follower.Ledger
		chain, err := client.Publisher(t.Context(), p.id, true)
		if err == nil { // a rival takes the chain
			rival := wire.Advance{Publisher: p.id, From: chain.Token, To: wire.Token{Session: 7, Step: chain.Token.Step + 1}, Open: true}
			rival.Sealing = wire.Fingerprint(p.follower.Sealer)
			_, err = client.Send(w.now, &rival)(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		return nil
	}
	_ = p.announce()
	began := w.now
	for range 20 {
		if refusal, _ := errors.AsType[*wire.Refusal](p.round()); refusal == nil || refusal.Cause != wire.Outdated {
			t.Fatalf("a round ended with %v", refusal)
		}
	}
	if waited := w.now.Sub(began); waited < 2*20*firstRetry {
		t.Fatalf("20 lost walks cost only %v", waited)
	}
}

func TestAdvertisementIsAcknowledgedOnlyWhileItsProviderShows(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	ad := p.add("a", "m", 1)
	p.sync()
	w.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Denied})
	w.wantState(wire.Hidden, ad)
	wantText(t, w.status(ad).Reason, "denied")

	w.Hold(true)
	w.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Allowed})
	w.wantState(wire.InProgress, ad)
	w.Hold(false)
	w.wantState(wire.Acknowledged, ad)
}

func TestRevokingAPublisherDeletesNothing(t *testing.T) {
	w := newWorld(t)
	p, other := w.publisher("p"), w.publisher("other")
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: other.id})
	p.add("a", "m", 1)
	p.sync()
	other.publish(wire.Ad{Provider: p.id, ContextID: []byte("a"), Metadata: []byte("new")})
	other.sync()
	p.expire()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: other.id})
	w.wantFound(1, "a=new@")
}

func TestSilenceCostsOnlyWhatIsOrderedAndConfirmed(t *testing.T) {
	ordered := Timing{Poll: time.Hour, Hide: 2 * time.Hour, Delete: 4 * time.Hour}
	for name, test := range map[string]struct {
		timing Timing
		blame  silence.Blame
		named  bool
	}{
		"by default":                   {DefaultTiming, silence.BlamePublisher, true},
		"while another worker may get": {ordered, silence.BlameOpen, false},
		"with all workers cut off":     {ordered, silence.BlameEither, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			ad := p.add("a", "m", 1)
			p.sync()
			p.down, p.blame, p.follower.Timing = true, test.blame, test.timing
			p.follower.Timing.Poll = time.Hour
			for end := w.now.Add(30 * 24 * time.Hour); w.now.Before(end); {
				_ = p.round()
			}
			w.wantFound(1, "a=m@")
			w.wantState(wire.Acknowledged, ad)
			if silent, err := w.Client(auth.Admin).Silent(t.Context()); err != nil || (len(silent) == 1) != test.named || p.reach != reach.NoHead {
				t.Fatalf("the silent providers are %v (%v), and the reach is %d", silent, err, p.reach)
			}
		})
	}
}

func TestHiddenProviderReturnsWithoutTheOrder(t *testing.T) {
	for _, open := range []bool{true, false} { // if not, the chain is no longer followed
		w := newWorld(t)
		p := w.publisher("p")
		ad := p.add("a", "m", 1)
		p.sync()
		p.down, p.follower.Timing.Hide = true, time.Minute
		for range 100 {
			_ = p.round()
		}
		w.wantFound(1)
		w.wantState(wire.Hidden, ad)
		w.open = open
		p.restart()
		_ = p.round()
		w.wantFound(1, "a=m@")
		w.wantState(wire.Acknowledged, ad)
	}
}

func TestOnlyPublishersThatNeverHadContentAreGivenUp(t *testing.T) {
	w := newWorld(t)
	p, stranger := w.publisher("p"), w.publisher("stranger")
	p.add("a", "m", 1)
	p.sync()
	w.Reindex()
	stranger.add("a", "m", 2)
	for _, s := range []*source{p, stranger} {
		s.restart()
		s.down, s.follower.Timing.Poll = true, time.Hour
		err := s.try()
		for end := w.now.Add(2 * silence.UnheardFor); w.now.Before(end) && !errors.Is(err, round.ErrForgotten); {
			err = s.round()
		}
		if errors.Is(err, round.ErrForgotten) != (s == stranger) {
			t.Fatalf("the stranger: %v, and it ends with %v", s == stranger, err)
		}
	}
}

func TestProbeAsksForWhatTheChainWaitsAt(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	entries := w.link([]int{1}, []int{2})
	p.publish(wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Entries: entries})
	p.add("b", "m", 3)
	for _, test := range []struct {
		failure error
		want    reach.Reach
	}{{fetch.ErrRefused, reach.NoBlocks}, {fetch.ErrMissing, reach.NoBlocks}, {fetch.ErrUnreachable, reach.NoBlocks}} {
		w.failing[name(entries, byte(1))] = test.failure
		if _ = p.try(); p.reach != test.want {
			t.Fatalf("%v: rounds find reach %d", test.failure, p.reach)
		}
		other, before := w.publisher("p"), p.chain().Token
		other.head = p.head
		if _, _, _ = other.follower.Probe(t.Context()); other.reach != test.want || p.chain().Token != before {
			t.Fatalf("%v: a probe finds reach %d, or has moved the chain", test.failure, other.reach)
		}
	}
	clear(w.failing)
	if _, _, err := p.follower.Probe(t.Context()); err != nil || p.reach != reach.Reaches {
		t.Fatalf("once all is served, the reach is %d: %v", p.reach, err)
	}
}

func TestAProbeYieldsToAWalkThatAnOutageHasInterrupted(t *testing.T) {
	w := newWorld(t)
	p, other := w.publisher("p"), w.publisher("p")
	first := p.add("a", "m", 1)
	for n := range 5 {
		other.head = p.add("b", "m", 2+n)
	}
	w.failing[first], other.down = fetch.ErrUnreachable, true
	_ = p.try()
	probe := func(s *source, want reach.Reach, wantBusy wire.Token) {
		t.Helper()
		if _, busy, _ := s.follower.Probe(t.Context()); s.reach != want || busy != wantBusy {
			t.Fatalf("a probe finds reach %d and %v, want %d and %v", s.reach, busy, want, wantBusy)
		}
	}
	probe(other, reach.NoHead, p.chain().Token)
	clear(w.failing)
	other.down = false
	probe(other, reach.Yields, p.chain().Token)
	probe(p, reach.Reaches, wire.Token{})
	p.sync()
	probe(other, reach.Reaches, wire.Token{})
}

func TestAWorkerThatIsServedAnOldHeadLeavesTheChainToAnother(t *testing.T) {
	w := newWorld(t)
	stale, other := w.publisher("p"), w.publisher("p")
	old := stale.add("a", "m", 1)
	stale.sync()
	other.head = old
	newest := other.add("b", "m", 2)
	if err := other.announce(); err != nil {
		t.Fatal(err)
	}
	probe := func(s *source, head cid.Cid, want reach.Reach) {
		t.Helper()
		s.head = head
		if _, _, _ = s.follower.Probe(t.Context()); s.reach != want {
			t.Fatalf("a probe finds reach %d, want %d", s.reach, want)
		}
	}
	for began := w.now; w.now.Sub(began) < 2*round.FailureGrace; {
		_ = stale.round()
	}
	if stale.reach != reach.NoBlocks {
		t.Fatalf("rounds find reach %d", stale.reach)
	}
	probe(other, old, reach.NoBlocks) // as when the announce was false
	probe(other, newest, reach.Reaches)
	other.sync()
	w.wantFound(2, "b=m@")
	probe(stale, old, reach.NoBlocks)
	probe(stale, newest, reach.Reaches)
}
