package chain

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// refetches are the ways in which a provider's entries come to be fetched again.
var refetches = map[string]func(*world, peer.ID){
	"reset":   func(w *world, id peer.ID) { w.order(operator.Command{Verb: operator.Reset, Peer: id}) },
	"reindex": func(w *world, _ peer.ID) { w.Reindex() },
}

// answers returns all that lookups give for the hashes below n.
func (w *world) answers(n int) (all []string) {
	for i := range n {
		for _, r := range w.Find(hash(i)) {
			all = append(all, fmt.Sprint(i, " ", r.Provider.ID, " ", r, r.Provider.Extended, r.Context.Extended))
		}
	}
	slices.Sort(all)
	return all
}

// settle runs rounds without an announce, and returns what the last ended with.
func (s *source) settle() (err error) {
	for range 20 {
		if err = s.round(); err == nil {
			break
		}
	}
	return err
}

func (w *world) shortfalls() string {
	missing, _, err := w.Client(auth.Admin).Shortfalls(context.Background())
	if err != nil {
		w.t.Fatal(err)
	}
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprint(missing)
}

func (w *world) wantWhole() {
	w.t.Helper()
	if missing := w.shortfalls(); missing != "" {
		w.t.Fatalf("the index may not be opened: %s", missing)
	}
}

func (w *world) allowPublisher(provider, publisher peer.ID) {
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: provider, Publisher: publisher})
}

func (w *world) skipMissing(id peer.ID) {
	w.order(operator.Command{Verb: operator.SetOnMissing, Peer: id, OnMissing: operator.MissingIsSkipped})
}

func (s *source) publishFor(provider peer.ID, ad wire.Ad, addrs ...string) {
	ad.Provider, ad.Addrs = provider, addrs
	s.publish(ad)
}

func listing(ad wire.Ad, ids ...peer.ID) wire.Ad {
	ad.Extends, ad.ExtendedSigners = true, ids
	for _, id := range ids {
		ad.Extension.Providers = append(ad.Extension.Providers, seal.Extended{ID: id})
	}
	return ad
}

func removing(context string) wire.Ad { return wire.Ad{ContextID: []byte(context), Remove: true} }

// pasts give provider p a history, and return its other publishers.
var pasts = map[string]func(p *source) []*source{
	"skipped entries": func(p *source) []*source {
		p.publish(listing(p.adding("a", "m", 1), peerID("kept")))
		p.publishFor(p.id, listing(p.adding("a", "m", 2), peerID("never")), "/dns4/never/tcp/1")
		p.failing[p.link([]int{2})] = fetch.ErrMissing
		p.add("c", "m", 3)
		_ = p.try()
		p.skipStuck()
		p.sync()
		clear(p.failing)
		return nil
	},
	"a skipped advertisement": func(p *source) []*source {
		p.skipMissing(p.id)
		p.add("a", "m", 1)
		p.sync()
		p.failing[p.add("b", "m", 2)] = fetch.ErrMissing
		p.add("c", "m", 3)
		p.syncPruned()
		return nil
	},
	"a rejected address": func(p *source) []*source {
		p.publishFor(p.id, p.adding("a", "m", 1), "/dns4/good/tcp/1")
		p.publishFor(p.id, p.adding("b", "m", 2), "/dns4/bad/tcp/1")
		p.failing[p.link([]int{2})] = fetch.ErrMalformed
		p.remove("b")
		p.sync()
		return nil
	},
	"an earlier publisher": func(p *source) []*source {
		earlier := p.publisher("earlier")
		p.allowPublisher(p.id, earlier.id)
		earlier.publishFor(p.id, p.adding("kept", "m", 1), "/dns4/old/tcp/1")
		earlier.publishFor(p.id, p.adding("site", "m", 2))
		earlier.publishFor(p.id, removing("site"), "/dns4/old/tcp/1")
		earlier.sync()
		p.publishFor(p.id, p.adding("site", "new", 3), "/dns4/new/tcp/1")
		p.sync()
		p.lacks, earlier.lacks = earlier.link([]int{1}), p.link([]int{3})
		return []*source{earlier}
	},
	"a revoked and denied publisher": func(p *source) []*source {
		earlier := p.publisher("earlier")
		p.allowPublisher(p.id, earlier.id)
		earlier.publishFor(p.id, p.adding("a", "m", 1))
		earlier.sync()
		p.add("b", "m", 2)
		p.sync()
		p.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: earlier.id})
		p.order(operator.Command{Verb: operator.SetStanding, Peer: earlier.id, Standing: operator.Denied})
		p.lacks = p.link([]int{1})
		return []*source{earlier}
	},
	"many links and a lower quota": func(p *source) []*source {
		for n := range 30 {
			p.publish(wire.Ad{ContextID: []byte("a"), Metadata: fmt.Append(nil, n), Entries: p.link([]int{n}, []int{n + 1})})
		}
		p.add("b", "m", 40)
		p.sync()
		p.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 1, Contexts: 1}})
		return nil
	},
}

func TestARefetchGivesTheAnswersFromBefore(t *testing.T) {
	for past, tell := range pasts {
		for how := range refetches {
			t.Run(past+"/"+how, func(t *testing.T) {
				p := newWorld(t).publisher("p")
				tell(p)
				p.wantRefetchToChangeNothing(how)
			})
		}
	}
}

func (s *source) wantRefetchToChangeNothing(how string) {
	s.refreshInStepsOf(5)
	before, hashes := s.answers(50), s.provider(s.id).Hashes
	for range 2 {
		refetches[how](s.world, s.id)
		s.Refresh()
		status, shown := s.provider(s.id), s.answers(50)
		if acknowledged := s.status(s.head).State == wire.Acknowledged; how == "reset" {
			if !acknowledged || !slices.Equal(shown, before) || status.Resends == 0 || status.Hashes > 0 {
				s.t.Fatalf("after the order, the provider is %+v and lookups give %q", status, shown)
			}
		} else if acknowledged || len(shown) > 0 || status.LastAd.Defined() {
			s.t.Fatalf("without entries, the provider is %+v and lookups give %q", status, shown)
		}
		s.syncAll()
		if status, after := s.provider(s.id), s.answers(50); !slices.Equal(before, after) || status.Hashes != hashes || status.Resends > 0 {
			s.t.Fatalf("%d hashes gave\n%q, and %d give\n%q", hashes, before, status.Hashes, after)
		}
		s.wantState(wire.Acknowledged, s.head)
		s.wantWhole()
	}
}

func TestAResetDropsNothingThatCannotReturn(t *testing.T) {
	w := newWorld(t)
	w.keys = &repeats.KeyFiles{FS: w.fs}
	p := w.publisher("p")
	many := make([]int, 2*repeats.FewestKeys)
	for i := range many {
		many[i] = 100 + i
	}
	p.abandonBranch()
	p.add("large", "m", many...)
	p.sync()
	sent := 0
	w.Intercept = func(step control.Step, apply func() control.Receipt) (control.Receipt, error) {
		for _, run := range step.Runs {
			sent += run.Len()
		}
		defer w.wantShown(0, 1, 2)
		return apply(), nil
	}
	w.failing[w.link([]int{1})] = fetch.ErrMissing
	p.reset()
	p.sync()
	if status := w.provider(p.id); status.Resends != 1 || status.State() != wire.Acknowledged || sent != len(many)+2 {
		t.Fatalf("after %d entries, the provider is %+v", sent, status)
	}
	w.Intercept = nil
	p.remove("abandoned")
	if p.sync(); w.provider(p.id).Resends > 0 {
		t.Fatal("a removed context is still to be sent")
	}
}

func TestARefetchKeepsTheOrderOfContexts(t *testing.T) {
	for how, refetchBy := range rereadings {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			w.refreshInStepsOf(2)
			p, want := w.publisher("p"), []string{"c", "a", "d", "b", "new"}
			for n, context := range want[:4] {
				p.add(context, "m", 0, n+1)
			}
			p.sync()
			refetchBy(p)
			w.failing[w.link([]int{0, 1})] = fetch.ErrUnreachable
			p.add("new", "m", 0)
			_ = p.try()
			clear(w.failing)
			p.sync()
			var got []string
			for _, r := range w.Find(hash(0)) {
				got = append(got, string(r.Context.ID))
			}
			if !slices.Equal(got, want) {
				t.Fatalf("the generations are in the order %q", got)
			}
		})
	}
}

func TestNothingShowsAfterAReindexUntilItsRefetchEnds(t *testing.T) {
	for end, finish := range map[string]func(p *source){
		"served":  func(p *source) { clear(p.failing) },
		"removed": func(p *source) { p.remove("b") },
		"advertised again": func(p *source) {
			clear(p.failing)
			p.add("b", "m", 2)
		},
		"skipped":        func(p *source) { p.order(operator.Command{Verb: operator.Skip, Peer: p.id}) },
		"forced":         func(p *source) { p.order(operator.Command{Verb: operator.Skip}) },
		"standing order": func(p *source) { p.skipMissing(p.id) },
	} {
		t.Run(end, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			first, lost := p.add("a", "m", 1), p.add("b", "m", 2)
			p.sync()
			w.failing[w.link([]int{2})] = fetch.ErrMissing
			w.Reindex()
			later := p.add("c", "m", 3)
			wantText(t, fmt.Sprint(p.try()), "fetching entries")
			w.wantState(wire.Waiting, first, lost, later)
			if shown := w.answers(4); len(shown) > 0 {
				t.Fatalf("lookups give %q, which the chain never had", shown)
			}
			wantText(t, w.shortfalls(), "the entries of 1 of its advertisements are not back")
			if ch := p.chain(); ch.State() != wire.Waiting {
				t.Fatalf("the chain is %s", ch.State())
			}

			finish(p)
			p.sync()
			w.wantState(wire.Acknowledged, first, later)
			w.wantFound(1, "a=m@")
			if end == "skipped" || end == "forced" || end == "standing order" {
				w.wantState(wire.Skipped, lost)
				wantText(t, w.shortfalls(), "are not back")
				clear(w.failing)
				w.now = w.now.Add(time.Hour)
				p.sync()
			}
			if w.wantWhole(); end == "removed" {
				w.wantFound(2)
			} else {
				w.wantState(wire.Acknowledged, lost)
				w.wantFound(2, "b=m@")
			}
		})
	}
}

func TestADeniedProviderIsRefetchedOnceItIsAllowed(t *testing.T) {
	for how, refetchBy := range refetches {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			w.forgetful(1)
			shared, id := w.publisher("shared"), peerID("p")
			w.allowPublisher(id, shared.id)
			shared.publishFor(id, shared.adding("gone", "m", 1))
			shared.publishFor(id, shared.adding("kept", "m", 2))
			shared.publishFor(id, removing("gone"))
			shared.sync()
			w.order(operator.Command{Verb: operator.SetStanding, Peer: id, Standing: operator.Denied})
			refetchBy(w, id)
			shared.sync()
			w.sweep()
			w.wantWhole()

			w.failing[w.link([]int{2})] = fetch.ErrRefused
			w.order(operator.Command{Verb: operator.SetStanding, Peer: id, Standing: operator.Allowed})
			_ = shared.try()
			if w.wantFound(1); w.provider(id).Refetching != (how == "reindex") {
				t.Fatalf("the provider is %+v", w.provider(id))
			}
			clear(w.failing)
			shared.sync()
			w.wantFound(1)
			w.wantFound(2, "kept=m@")
		})
	}
}

func TestAnUnlistedProviderStaysOutAfterAFork(t *testing.T) {
	for _, context := range []string{"", "a"} {
		for how, reread := range rereadings {
			t.Run(context+"/"+how, func(t *testing.T) {
				w := newWorld(t)
				p, list := w.publisher("p"), wire.Ad{ContextID: []byte(context)}
				p.add("a", "m", 1)
				base := p.publish(listing(list, peerID("gone"), peerID("kept")))
				p.publish(listing(list, peerID("kept")))
				p.sync()
				p.head = base
				p.add("b", "m", 2)
				p.sync()
				for range 2 {
					before := w.answers(3)
					reread(p)
					w.sweep()
					if p.sync(); !slices.Equal(before, w.answers(3)) {
						t.Fatalf("lookups gave\n%q, and give\n%q", before, w.answers(3))
					}
					p.publish(listing(list, peerID("gone")))
					p.sync()
				}
			})
		}
	}
}

// Each story is told twice, and the second telling goes on after the backup. The first is then restored with its orders.
func TestAnIndexIsOpenedOnlyWithWhatCameAfterTheBackup(t *testing.T) {
	signer := peerID("signer")
	for story, test := range map[string]struct {
		after func(p, other *source)
		// during changes what the publishers serve after the restore.
		during func(p, other *source)
		want   string
		// accepted means that the other chain waits for the operator's word on its order.
		accepted bool
	}{
		"a later publisher": {after: func(_, other *source) { other.add("b", "m", 2); other.sync() }},
		"a later publisher that is down": {
			after: func(_, other *source) { other.add("b", "m", 2); other.sync() }, during: func(_, other *source) { other.down = true }, want: "has not been read to its head",
		},
		"a later removal by another publisher": {after: func(p, other *source) {
			p.allowPublisher(p.id, other.id)
			other.publishFor(p.id, removing("a"))
			other.sync()
		}, accepted: true},
		"an allowed provider without a chain": {
			after: func(p, other *source) {
				p.order(operator.Command{Verb: operator.SetStanding, Peer: other.id, Standing: operator.Allowed})
			}, want: "no chain of it is known",
		},
		"an allowed publisher without a chain": {after: func(p, other *source) { p.allowPublisher(p.id, other.id) }, want: "it may publish for"},
		"a stale copy": {
			after: func(p, _ *source) { p.remove("a"); p.sync() }, during: func(p, _ *source) { p.head = p.ads[p.head].previous }, want: "its chain had reached",
		},
		"a later fork": {after: func(p, _ *source) {
			base := p.head
			p.remove("a")
			p.sync()
			p.head = base
			p.add("b", "m", 2)
			p.sync()
		}, want: "has forked"},
		"a later reading anew": {after: func(p, _ *source) {
			p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
			p.sync()
		}, want: "undoes a rebuild"},
		"an empty head": {after: func(_, _ *source) {}, during: func(p, _ *source) { p.head = p.ads[p.head].previous }, want: "its chain is empty"},
		"a signer that was revoked later": {after: func(p, _ *source) {
			p.allowPublisher(p.id, signer)
			p.publish(wire.Ad{ContextID: []byte("a"), Remove: true, Signer: signer})
			p.sync()
			p.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: signer})
		}, want: "before the policy changed"},
		"two publishers": {after: func(p, other *source) {
			p.allowPublisher(p.id, other.id)
			other.publishFor(p.id, p.adding("b", "m", 2))
			other.sync()
			p.remove("b")
			p.sync()
		}, want: "their order is not known"},
		"a later denial": {after: func(p, _ *source) {
			p.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Denied})
		}},
	} {
		t.Run(story, func(t *testing.T) {
			backup, w := newWorld(t), newWorld(t)
			var p *source
			for _, w := range []*world{backup, w} {
				p = w.publisher("p")
				p.add("a", "m", 1)
				p.sync()
			}
			other := w.publisher("other")
			test.after(p, other)
			before := w.answers(3)
			backup.ReindexKeeping(w.Catalog)
			w.Catalog = backup.Catalog
			if test.during != nil {
				test.during(p, other)
			}
			for _, s := range []*source{p, other} {
				s.restart()
				_ = s.settle()
			}
			if test.accepted {
				other.wantUnordered()
				wantText(t, w.shortfalls(), "their order is not known")
				other.acceptOrder()
			}
			if test.want != "" {
				wantText(t, w.shortfalls(), test.want)
			} else if w.wantWhole(); !slices.Equal(before, w.answers(3)) {
				t.Fatalf("lookups gave %q, and give %q", before, w.answers(3))
			}
		})
	}
}

func TestAChainThatIsReadAnewEndsWithTheListThatIsInForce(t *testing.T) {
	for how, reread := range map[string]func(*source){
		"expiry": (*source).expire,
		"forget": func(p *source) { p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true}) },
	} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			p, e := w.publisher("p"), peerID("e")
			p.remove("gone")
			p.publish(listing(p.adding("a", "m", 1), e))
			p.publish(listing(p.adding("a", "m", 2)))
			w.failing[w.link([]int{2})] = fetch.ErrMalformed
			p.sync()
			before := w.answers(3)
			reread(p)
			if p.sync(); !slices.Equal(before, w.answers(3)) {
				t.Fatalf("lookups gave\n%q, and give\n%q", before, w.answers(3))
			}
		})
	}
}

func TestADoubtThatWasAcceptedDoesNotHoldUpTheNextReindex(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.skipMissing(p.id)
	p.add("a", "m", 1)
	p.sync()
	w.Reindex()
	p.add("b", "m", 2)
	w.failing[w.link([]int{2})] = fetch.ErrMissing
	p.sync()
	wantText(t, w.shortfalls(), "is now skipped")
	w.order(operator.Command{Verb: operator.Skip})
	w.Reindex()
	p.sync()
	p.followFor(time.Minute) // until its postponed entries have been asked for
	w.wantWhole()
}

func TestAProviderThatWasDeniedAtAReindexShowsOnlyOnceItHasCaughtUp(t *testing.T) {
	for _, skip := range []bool{false, true} {
		w := newWorld(t)
		p := w.publisher("p")
		p.add("gone", "m", 1)
		p.add("kept", "m", 2)
		p.sync()
		w.setStanding(p.id, operator.Denied)
		w.Reindex()
		_ = p.settle()
		w.wantWhole()
		w.failing[p.remove("gone")] = fetch.ErrUnreachable
		w.setStanding(p.id, operator.Allowed)
		_ = p.settle()
		w.wantFound(1)
		if p.down = skip; skip {
			_ = p.settle()
			w.order(operator.Command{Verb: operator.AcceptRollback, Peer: p.id})
		} else {
			clear(w.failing)
			p.sync()
			w.wantFound(1)
		}
		w.wantFound(2, "kept=m@")
	}
}

func TestAnAdvertisementThatHadNoEffectGivesNoAddressWhenItIsSuperseded(t *testing.T) {
	for how, reread := range map[string]func(*source){
		"expiry": (*source).expire,
		"forget": func(p *source) { p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true}) },
	} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			pasts["a rejected address"](p)
			for range 2 {
				reread(p)
				w.sweep()
				p.sync()
				w.wantFound(1, "a=m@/dns4/good/tcp/1")
			}
		})
	}
}

func TestAProviderDoesNotWaitForAMirrorOfAChainThatHasCaughtUp(t *testing.T) {
	w := newWorld(t)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	w.allowPublisher(p.id, mirror.id)
	mirror.head = p.add("a", "m", 1)
	mirror.sync()
	w.setStanding(p.id, operator.Denied)
	w.Reindex()
	w.Refresh()
	w.setStanding(p.id, operator.Allowed)
	p.sync()
	w.wantFound(1, "a=m@")
}

func TestAResetKeepsAnExtendedProviderWhoseSignerWasRevoked(t *testing.T) {
	w := newWorld(t)
	p, extended := w.publisher("p"), peerID("e")
	w.allowPublisher(extended, p.id)
	ad := listing(p.adding("listed", "m", 3), extended)
	ad.ExtendedSigners = []peer.ID{p.id}
	p.publish(ad)
	p.abandonBranch()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: extended, Publisher: p.id})
	w.wantShown(0, 1, 2, 3)
	p.wantRefetchToChangeNothing("reset")
}

func TestAResetStaysCloseToWhatIsPublished(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.uploads(p.head, 0, 2100)
	p.sync()
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
	w.Refresh()
	w.Hold(true)
	p.remove("0")
	if _ = p.try(); w.provider(p.id).Resends != 2099-2048 {
		t.Fatalf("%d advertisements are left", w.provider(p.id).Resends)
	}
	w.Hold(false)
	if p.sync(); w.provider(p.id).Resends != 0 {
		t.Fatal("the reset does not go on")
	}
}

func TestEntriesThatARefetchHasGivenUpAreAskedForAgainSoon(t *testing.T) {
	for _, cause := range []string{"expiry", "reindex"} {
		w := newWorld(t)
		p := w.publisher("p")
		lost := p.add("lost", "m", 1)
		kept := p.add("kept", "m", 2)
		p.sync()
		w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
		rereadings[cause](p)
		p.lacks = w.link([]int{1})
		p.followFor(15 * time.Second)
		w.wantState(wire.Acknowledged, kept)
		w.wantState(wire.Skipped, lost)
		p.lacks = name("nothing")
		p.followFor(10 * time.Second)
		w.wantFound(1, "lost=m@")
	}
}

func TestAReindexWaitsForTheEntriesOfAProviderThatWasOnceDeleted(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	ad := p.add("a", "m", 1)
	p.sync()
	p.expire()
	p.followFor(time.Minute)
	w.wantState(wire.Acknowledged, ad)
	rereadings["reindex"](p)
	p.lacks = w.link([]int{1})
	p.followFor(time.Minute)
	w.wantState(wire.Waiting, ad)
}

// followFor announces the head, and runs rounds for a time.
func (s *source) followFor(d time.Duration) {
	s.t.Helper()
	if err := s.announce(); err != nil {
		s.t.Fatal(err)
	}
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(time.Millisecond) {
		_ = s.round()
	}
}
