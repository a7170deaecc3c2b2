package chain

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

var syndicates = flag.Uint64("syndicates", 150, "how many seeds TestASwapKeepsWhatAnyPublisherServes runs")

// A syndicate is three publishers that extend, copy and fork each other's chains. Those have advertisements of two providers.
type syndicate struct {
	*world
	random     *rand.Rand
	publishers []*source
	// rebuilt is the provider whose swaps are checked.
	rebuilt, other peer.ID
	revoked        map[*source]bool
	// made lists all advertisements, and the one at index i adds hash i. applied lists them as they took effect.
	made, applied []cid.Cid
	// served holds what each publisher has served ever since the order to rebuild, and recorded what it had when it was last followed.
	served, recorded map[*source][]cid.Cid
	// inForce and contexts are as of the last step.
	inForce   map[cid.Cid]bool
	contexts  map[string][]int
	swappedAt index.Position
	// dropped holds all that were in force before any swap.
	dropped map[cid.Cid]bool
}

func newSyndicate(t *testing.T, seed uint64) *syndicate {
	w := newWorld(t)
	w.forgetful([]uint64{2, 1000, 1000}[seed%3])
	m := &syndicate{
		world: w, random: rand.New(rand.NewPCG(seed, 0)), rebuilt: peerID("p"), other: peerID("q"),
		revoked: map[*source]bool{}, served: map[*source][]cid.Cid{}, recorded: map[*source][]cid.Cid{}, inForce: map[cid.Cid]bool{}, dropped: map[cid.Cid]bool{},
	}
	m.publishers = append([]*source{w.publisher("p")}, w.publishersOf(m.rebuilt, "m", "n")...)
	for i, s := range m.publishers {
		if s.follower.Positions = allAcknowledged; i < 2 {
			w.allowPublisher(m.other, s.id)
		}
	}
	w.afterEachStep(m.check)
	return m
}

// branch returns the advertisements under a head, oldest first.
func (w *world) branch(head cid.Cid) (ads []cid.Cid) {
	for ad := head; ad.Defined(); ad = w.ads[ad].previous {
		ads = append(ads, ad)
	}
	slices.Reverse(ads)
	return ads
}

func (m *syndicate) between(least, most int) int { return least + m.random.IntN(most-least+1) }

func (m *syndicate) pick() *source {
	return m.publishers[m.between(0, len(m.publishers)-1)]
}

func (m *syndicate) moveHead(s *source, head cid.Cid) {
	s.head = head
	left := func(ad cid.Cid) bool { return !slices.Contains(m.branch(head), ad) }
	m.served[s], m.recorded[s] = slices.DeleteFunc(m.served[s], left), slices.DeleteFunc(m.recorded[s], left)
}

func (m *syndicate) extend(s *source) {
	for range m.between(1, 3) {
		ad := s.adding([]string{"x", "y"}[m.between(0, 1)], "m", len(m.made))
		switch ad.Provider = m.rebuilt; m.between(0, 7) {
		case 4, 5:
			ad.Remove, ad.Entries, ad.Metadata = true, cid.Undef, fmt.Append(nil, len(m.made))
		case 6:
			ad.Provider = m.other
		case 7:
			ad.Invalid = "invalid"
		}
		m.t.Logf("%d follows %d: context %s, removes: %v, of the other provider: %v %s", len(m.made), slices.Index(m.made, s.head), ad.ContextID, ad.Remove, ad.Provider == m.other, ad.Invalid)
		m.made = append(m.made, s.publish(ad))
	}
}

// follow announces a publisher's head, and runs its rounds.
func (m *syndicate) follow(s *source) {
	if s.head.Defined() {
		_ = s.announce() // which fails if it is denied
	}
	err := s.round()
	for tries := 0; err != nil && tries < 20 && (tries < 2 || !round.IsBlocked(err)); tries++ {
		m.now = m.now.Add(round.FailureGrace)
		err = s.round()
	}
	m.t.Logf("publisher %d at %d has come to %d: %v", slices.Index(m.publishers, s), slices.Index(m.made, s.head), slices.Index(m.made, s.chain().Cursor), err)
	if s.chain().Head == s.head {
		m.recorded[s] = m.branch(s.head)
	}
}

func (m *syndicate) check() {
	before, contextsBefore, at := m.inForce, m.contexts, m.rebuild(m.rebuilt).SwappedAt
	swapped := at != m.swappedAt
	if m.swappedAt = at; swapped {
		m.inForce = map[cid.Cid]bool{}
		maps.Copy(m.dropped, before)
	}
	m.contexts = map[string][]int{}
	for i, ad := range m.made {
		if m.ads[ad].Provider != m.rebuilt {
			continue
		}
		for _, r := range m.Find(hash(i)) {
			m.contexts[string(r.Context.ID)] = append(m.contexts[string(r.Context.ID)], i)
		}
		if !m.inForce[ad] && slices.Contains([]wire.State{wire.Acknowledged, wire.Superseded, wire.Hidden}, m.status(ad).State) {
			if m.inForce[ad] = true; !slices.Contains(m.applied, ad) {
				m.applied = append(m.applied, ad)
			}
			m.checkAncestors(ad)
		}
	}
	if swapped {
		m.applied = slices.DeleteFunc(m.applied, func(ad cid.Cid) bool { return !m.inForce[ad] })
		m.checkKept(before)
		m.checkOrder(before, contextsBefore)
	}
}

// checkAncestors fails if an advertisement has taken effect without an earlier one that a rebuild had dropped.
func (m *syndicate) checkAncestors(ad cid.Cid) {
	for _, earlier := range m.branch(ad) {
		if m.dropped[earlier] && !m.inForce[earlier] && m.status(earlier).State == wire.Unknown {
			m.t.Fatalf("the swap has dropped advertisement %d, and %d is applied on top of it", slices.Index(m.made, earlier), slices.Index(m.made, ad))
		}
	}
}

// checkKept fails if a swap has dropped an advertisement that a publisher still serves, or was last known to.
func (m *syndicate) checkKept(before map[cid.Cid]bool) {
	for i, s := range m.publishers {
		for _, ad := range m.served[s] {
			if before[ad] && !m.inForce[ad] && !m.revoked[s] {
				m.t.Fatalf("the swap has dropped advertisement %d, which publisher %d serves", slices.Index(m.made, ad), i)
			}
		}
	}
}

// checkOrder fails if a swap has changed a context, and not to what its advertisements give in the order in which they first took effect.
func (m *syndicate) checkOrder(before map[cid.Cid]bool, contextsBefore map[string][]int) {
	want, dated := map[string][]int{}, map[string]bool{"x": true, "y": true}
	for _, ad := range m.applied {
		id := string(m.ads[ad].ContextID)
		if want[id], dated[id] = append(want[id], slices.Index(m.made, ad)), dated[id] && before[ad]; m.ads[ad].Remove {
			want[id] = nil
		}
	}
	for _, id := range slices.Sorted(maps.Keys(dated)) {
		if slices.Sort(want[id]); dated[id] && !slices.Equal(m.contexts[id], want[id]) && !slices.Equal(m.contexts[id], contextsBefore[id]) {
			m.t.Fatalf("the swap has changed context %s from %v to %v, and not to %v", id, contextsBefore[id], m.contexts[id], want[id])
		}
	}
}

func (m *syndicate) events() map[string]func() {
	return map[string]func(){
		"extend": func() { m.extend(m.pick()) },
		"publish": func() {
			s := m.pick()
			m.extend(s)
			m.follow(s)
		},
		"mirror": func() {
			s := m.pick()
			m.moveHead(s, m.pick().head)
			m.follow(s)
		},
		"mirror first": func() {
			s, mirror := m.pick(), m.pick()
			m.extend(s)
			m.moveHead(mirror, s.head)
			m.follow(mirror)
			if m.between(0, 1) == 0 {
				m.follow(s)
			}
		},
		"skip": func() {
			s := m.pick()
			if ad := s.chain().Blocked; ad.Defined() && !s.chain().Walking {
				m.order(operator.Command{Verb: operator.Skip, Peer: s.id, Ad: ad, Accept: true})
			}
		},
		"fork": func() {
			s := m.pick()
			bases := append([]cid.Cid{cid.Undef}, m.branch(s.head)...)
			m.moveHead(s, bases[m.between(0, len(bases)-1)])
			m.extend(s)
		},
		"follow": func() { m.follow(m.pick()) },
		"round":  func() { _ = m.pick().round() },
		"fail": func() {
			if clear(m.failing); len(m.made) > 0 {
				ad := m.ads[m.made[m.between(0, len(m.made)-1)]]
				m.failing[[]cid.Cid{ad.CID, ad.Entries}[m.between(0, 1)]] = fetch.ErrUnreachable
			}
		},
		"down or up": func() {
			s := m.pick()
			s.down = !s.down
			m.served[s] = slices.DeleteFunc(m.served[s], func(ad cid.Cid) bool { return !slices.Contains(m.recorded[s], ad) })
		},
		"revoke": func() {
			s := m.publishers[m.between(1, 2)]
			m.revoked[s] = true
			m.order(operator.Command{Verb: operator.RevokePublisher, Peer: m.rebuilt, Publisher: s.id})
		},
		"sweep": func() { m.sweep() },
	}
}

// TestASwapKeepsWhatAnyPublisherServes runs publishers through random events before and during a rebuild, which must also come to an end.
func TestASwapKeepsWhatAnyPublisherServes(t *testing.T) {
	t.Parallel()
	for seed := range *syndicates {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newSyndicate(t, seed)
			m.publishers[0].publishFor(m.rebuilt, removing("none"))
			m.follow(m.publishers[0])
			m.play()
			m.play()
		})
	}
}

func (m *syndicate) run(count int) {
	events := m.events()
	names := append(slices.Sorted(maps.Keys(events)), "mirror first", "mirror first", "publish", "sweep")
	for range count {
		name := names[m.random.IntN(len(names))]
		m.t.Log(name)
		events[name]()
	}
}

// play goes through one rebuild. Faults are mended one kind at a time, so that a swap may come while they last.
func (m *syndicate) play() {
	m.run(m.between(3, 14))
	if m.between(0, 4) == 0 {
		m.t.Log("deny")
		m.setStanding(m.rebuilt, operator.Denied)
		defer m.setStanding(m.rebuilt, operator.Allowed)
	}
	for _, s := range m.publishers {
		if m.served[s] = slices.Clone(m.recorded[s]); !s.down && s.chain().Silence == 0 && s.chain().Head.Defined() {
			m.served[s] = m.branch(s.head)
		}
	}
	m.t.Log("forget")
	m.forget(m.rebuilt)
	m.run(m.between(0, 8))
	for pass := 0; pass < 30 && m.rebuild(m.rebuilt).State != wire.NeedsAcceptance; pass++ {
		for _, s := range m.publishers {
			s.down = s.down && pass < 4
			m.follow(s)
		}
		switch {
		case m.rebuild(m.rebuilt).State == "":
			return
		case pass == 2:
			clear(m.failing)
		case pass == 6:
			m.setStanding(m.rebuilt, operator.Allowed)
		case pass == 8:
			m.forget(m.rebuilt, m.other)
		}
	}
	m.wantRebuild(m.rebuilt, wire.NeedsAcceptance, "")
	m.order(operator.Command{Verb: operator.CancelRebuild, Peer: m.rebuilt})
}
