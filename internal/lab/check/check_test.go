package check

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/synth"
)

// A plainIndex applies advertisements to maps. It reads only what a real index can
// read of them, so it shares no reasoning with the checker.
type plainIndex struct {
	contexts map[*synth.Context]*plainContext
	addrs    map[*synth.Provider][]string
	revives  bool // keeps a removed context's hashes, as the IPNI reference does
}

type plainContext struct {
	born     int
	metadata []byte
	hashes   map[synth.Hash]bool
}

// apply applies ad with only the first n of its entries.
func (x *plainIndex) apply(ad *synth.Ad, n uint64) {
	for _, a := range ad.Provider.Addresses {
		if a.Since <= ad.Seq {
			x.addrs[ad.Provider] = a.Addrs
		}
	}
	switch c := x.contexts[ad.Context]; {
	case ad.Context == nil:
	case ad.Removes() && !x.revives:
		delete(x.contexts, ad.Context)
	default:
		if c == nil {
			c = &plainContext{born: ad.Seq, hashes: map[synth.Hash]bool{}}
			x.contexts[ad.Context] = c
		}
		c.metadata = ad.Metadata
		for i := range n {
			c.hashes[ad.Entries.At(i)] = true
		}
	}
}

// lookup lists the newest contexts first.
func (x *plainIndex) lookup(h synth.Hash) (a Answer) {
	var holders []*synth.Context
	for context, c := range x.contexts {
		if c.hashes[h] && c.metadata != nil {
			holders = append(holders, context)
		}
	}
	slices.SortFunc(holders, func(a, b *synth.Context) int { return x.contexts[b].born - x.contexts[a].born })
	for _, c := range holders {
		a.Records = append(a.Records, Record{c.Provider.ID, c.ID, x.contexts[c].metadata, x.addrs[c.Provider], false})
	}
	return a
}

type rig struct {
	*testing.T
	*plainIndex
	world    *synth.World
	progress *synth.Progress
	checker  *Checker
}

func newRig(t *testing.T, c synth.Config, o Options) *rig {
	w := synth.New(c)
	g := synth.NewProgress(w)
	x := &plainIndex{contexts: map[*synth.Context]*plainContext{}, addrs: map[*synth.Provider][]string{}}
	return &rig{t, x, w, g, New(g, o)}
}

var standard = synth.Config{Seed: 1, Hashes: 2000, Providers: 5, Stream: 4000}

func (r *rig) release(ad *synth.Ad)     { r.progress.RaiseCeiling(ad.Provider, ad.Done()) }
func (r *rig) acknowledge(ad *synth.Ad) { r.progress.RaiseFloor(ad.Provider, ad.Done()) }

func (r *rig) ingest(script ...*synth.Ad) {
	for _, ad := range script {
		r.release(ad)
		r.apply(ad, ad.Entries.Len())
		r.acknowledge(ad)
	}
}

// until ingests Base up to the first advertisement that fits, and returns that one.
func (r *rig) until(fits func(*synth.Ad) bool) *synth.Ad {
	i := slices.IndexFunc(r.world.Base, fits)
	r.ingest(r.world.Base[:i]...)
	return r.world.Base[i]
}

// expect checks an answer that is begun and ended now. The empty kind means right.
func (r *rig) expect(want Kind, h synth.Hash, a Answer) {
	r.Helper()
	var got Kind
	err := r.checker.Check(r.checker.Begin(), h, a)
	if fault, ok := errors.AsType[*Fault](err); ok {
		got = fault.Kind
	}
	if got != want {
		r.Fatalf("want %q, got %v", want, err)
	}
}

// own returns the last hash of ad's subject, which is newer than those it shares.
func own(ad *synth.Ad) synth.Hash { return ad.Subject().At(ad.Subject().Len() - 1) }

func TestRightAnswersPass(t *testing.T) {
	for seed := range uint64(3) {
		config := standard
		config.Seed, config.Again, config.Churn = seed, true, 10
		r, rng := newRig(t, config, Options{}), rand.New(rand.NewPCG(seed, 0))
		script := slices.Concat(r.world.Base, r.world.Again, r.world.Stream, r.world.Churn)
		var slow []func() // lookups that read the index earlier and end later
		for i, ad := range script {
			r.release(script[min(i+rng.IntN(30), len(script)-1)])
			r.release(ad)
			for _, n := range []uint64{ad.Entries.Len() / 2, ad.Entries.Len()} {
				r.apply(ad, n)
				h, began := r.progress.Recent(rng), r.checker.Begin()
				answer := r.lookup(h)
				slow = append(slow, func() {
					if err := r.checker.Check(began, h, answer); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				})
				if subject := ad.Subject(); len(subject) > 0 {
					h := subject.At(rng.Uint64N(subject.Len()))
					r.expect("", h, r.lookup(h))
				}
			}
			if rng.IntN(20) == 0 {
				r.acknowledge(ad)
				for _, end := range slow {
					end()
				}
				slow = nil
			}
		}
	}
}

func TestAlteredAnswersAreCaught(t *testing.T) {
	r := newRig(t, standard, Options{})
	r.ingest(r.world.Base...)
	other := r.lookup(1999).Records[0]
	for name, c := range map[string]struct {
		want  Kind
		alter func(a *Answer)
	}{
		"untouched":         {"", func(*Answer) {}},
		"falsely empty":     {Missing, func(a *Answer) { a.Records = nil }},
		"partial":           {Missing, func(a *Answer) { a.Records = a.Records[1:] }},
		"capped too soon":   {Missing, func(a *Answer) { *a = capped(a.Records[:len(a.Records)-1]) }},
		"twice":             {Duplicate, func(a *Answer) { a.Records = append(a.Records, a.Records[0]) }},
		"another's record":  {Foreign, func(a *Answer) { a.Records = append(a.Records, other) }},
		"unknown provider":  {Foreign, func(a *Answer) { a.Records[0].Provider = "nobody" }},
		"unknown context":   {Foreign, func(a *Answer) { a.Records[0].ContextID = []byte("nothing") }},
		"swapped metadata":  {Garbled, func(a *Answer) { a.Records[0].Metadata = other.Metadata }},
		"no metadata":       {Garbled, func(a *Answer) { a.Records[0].Metadata = nil }},
		"no addresses":      {Garbled, func(a *Answer) { a.Records[0].Addrs = nil }},
		"strange addresses": {Garbled, func(a *Answer) { a.Records[0].Addrs = []string{"/ip4/192.0.2.1"} }},
	} {
		t.Run(name, func(t *testing.T) {
			r.T = t
			answer := r.lookup(3)
			c.alter(&answer)
			r.expect(c.want, 3, answer)
		})
	}
	r.T = t
	r.expect(Foreign, synth.Absent, r.lookup(3))
}

func TestOutdatedAnswersAreCaught(t *testing.T) {
	for want, fits := range map[Kind]func(*synth.Ad) bool{
		Missing:      func(ad *synth.Ad) bool { return len(ad.New) > 0 },
		Unremoved:    (*synth.Ad).Removes,
		OldMetadata:  func(ad *synth.Ad) bool { return ad.Metadata != nil && len(ad.Entries) == 0 },
		OldAddresses: func(ad *synth.Ad) bool { return ad.Context == nil },
	} {
		for _, learned := range []string{"acknowledged", "seen"} {
			t.Run(string(want)+" once "+learned, func(t *testing.T) {
				r := newRig(t, standard, Options{})
				ad := r.until(fits)
				about := ad
				if ad.Context == nil {
					about = ad.Provider.Chain[0]
				}
				h := own(about)
				old, began := r.lookup(h), r.checker.Begin()
				r.apply(ad, ad.Entries.Len())
				r.expect(map[bool]Kind{false: Premature, true: Missing}[ad.Removes()], h, r.lookup(h))
				r.release(ad)
				r.expect("", h, old)

				if learned == "acknowledged" {
					r.acknowledge(ad)
				} else { // by another reader, in another hash, of a later advertisement
					for _, later := range ad.Provider.Chain[ad.Seq+1:] {
						r.release(later)
						r.apply(later, later.Entries.Len())
						if len(later.New) > 0 {
							r.expect("", own(later), r.lookup(own(later)))
							break
						}
					}
				}
				r.expect(want, h, old)
				if err := r.checker.Check(began, h, old); err != nil {
					t.Fatalf("a lookup that began earlier may be older: %v", err)
				}
			})
		}
	}
}

func TestRevivalIsCaughtOrCounted(t *testing.T) {
	for _, lenient := range []bool{false, true} {
		r := newRig(t, standard, Options{Lenient: lenient})
		r.revives = true
		ad := r.until(func(ad *synth.Ad) bool {
			return ad.Generation == ad && ad.Context.Versions[0] != ad && !slices.Equal(ad.Entries, ad.Context.Versions[0].Entries)
		})
		r.ingest(ad)
		old := ad.Context.Versions[0].Entries
		h := old[len(old)-1].First
		r.expect(map[bool]Kind{false: Revived}[lenient], h, r.lookup(h))
		if tally := r.checker.Tally(); lenient && !maps.Equal(tally.Tolerated, map[Kind]uint64{Revived: 1}) || lenient == (tally.Total() == 1) {
			t.Fatalf("lenient %v: %+v", lenient, tally)
		}
		r.expect(Missing, own(ad), Answer{})
	}
}

func TestOrderWithinOneAnswer(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 8}, Options{})
	first, second := r.world.Crowd[0], r.world.Crowd[4]
	r.release(second)
	r.apply(second, 1)
	r.expect(Torn, synth.Crowded, r.lookup(synth.Crowded))
	r.apply(first, 1)
	r.expect("", synth.Crowded, r.lookup(synth.Crowded))
}

func TestCappedAnswersKeepTheNewest(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 4 * 70}, Options{})
	r.ingest(r.world.Crowd...)
	all := r.lookup(synth.Crowded).Records
	r.expect("", synth.Crowded, capped(all[:4*contextCap]))
	r.expect(Missing, synth.Crowded, Answer{all[:4*contextCap]})
	r.expect(Missing, synth.Crowded, capped(all[:4*contextCap-1]))
	r.expect(Missing, synth.Crowded, capped(all[4:4+4*contextCap]))
}

func TestOnlyAHashOfManyProvidersMayKeepJustTheNewestOfEach(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 4 * 70}, Options{})
	r.ingest(r.world.Crowd...)
	all := r.lookup(synth.Crowded).Records
	r.checker.crowding = 4*contextCap + 1
	r.expect(Missing, synth.Crowded, capped(all[:4]))
	r.checker.crowding--
	r.expect("", synth.Crowded, capped(all[:4]))
	r.expect(Missing, synth.Crowded, Answer{all[:4]})
	r.expect(Missing, synth.Crowded, capped(all[:3]))
	r.expect(Missing, synth.Crowded, capped(all[1:5]))
}

// capped returns an answer which says of every provider that older contexts were left out.
func capped(records ...[]Record) Answer {
	a := Answer{slices.Concat(records...)}
	for i := range a.Records {
		a.Records[i].More = true
	}
	return a
}

func TestEachProviderMustSayThatItsContextsWereLeftOut(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 4 * 70}, Options{})
	r.ingest(r.world.Crowd...)
	answer := capped(r.lookup(synth.Crowded).Records[:4*contextCap])
	for i := range answer.Records {
		answer.Records[i].More = answer.Records[i].Provider != answer.Records[0].Provider
	}
	r.expect(Missing, synth.Crowded, answer)
}

func TestTheNewestContextOfEveryOfferIsKept(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 4 * 70, OddOffers: 8}, Options{})
	r.ingest(r.world.Crowd...)
	all := r.lookup(synth.Crowded).Records
	newest, odd, olderOdd := all[:4*contextCap], all[4*68:4*69], all[4*69:]
	r.expect("", synth.Crowded, capped(newest, odd))
	r.expect(Missing, synth.Crowded, capped(newest))
	r.expect(Missing, synth.Crowded, capped(newest, olderOdd))
	r.expect(Missing, synth.Crowded, capped(newest[:4*contextCap-4], odd))
	r.checker.crowding = 1
	r.expect("", synth.Crowded, capped(all[:4], odd))
	r.expect(Missing, synth.Crowded, capped(all[:4]))
	r.expect(Missing, synth.Crowded, capped(all[:4], all[8:12], odd))
}

func TestWhatAHalfAppliedAdvertisementHasShownStays(t *testing.T) {
	for want, fits := range map[Kind]func(*synth.Ad) bool{
		Missing: func(ad *synth.Ad) bool { return ad.New.Len() > 1 },
		OldMetadata: func(ad *synth.Ad) bool {
			return len(ad.Entries) > 0 && ad.Generation != ad && slices.Contains(ad.Context.Versions, ad)
		},
	} {
		r := newRig(t, synth.Config{Seed: 1, Hashes: 20_000, Providers: 5, Contexts: 2000}, Options{})
		ad := r.until(fits)
		h := own(ad)
		old, began := r.lookup(h), r.checker.Begin()
		r.release(ad)
		r.progress.RaiseFloor(ad.Provider, ad.Begun())
		r.expect("", h, old)
		other := r.lookup(h - 1)
		r.apply(ad, ad.Entries.Len())
		r.expect("", h, r.lookup(h))
		r.expect(want, h, old)
		if want == Missing {
			r.expect("", h-1, other)
		}
		if err := r.checker.Check(began, h, old); err != nil {
			t.Fatalf("a lookup that began earlier may be older: %v", err)
		}
	}
}

func TestRefreshComesBeforeBlame(t *testing.T) {
	var r *rig
	r = newRig(t, standard, Options{Refresh: func() error { r.release(r.world.Base[0]); return nil }})
	ad := r.world.Base[0]
	r.apply(ad, ad.Entries.Len())
	r.expect("", own(ad), r.lookup(own(ad)))
}

func BenchmarkCheck(b *testing.B) {
	w := synth.New(synth.Config{Seed: 1, Hashes: 50_000_000})
	g := synth.NewProgress(w)
	for _, ad := range w.Base {
		g.RaiseCeiling(ad.Provider, ad.Done())
		g.RaiseFloor(ad.Provider, ad.Done())
	}
	c, mix := New(g, Options{}), synth.NewMix(g, 0, synth.MixOptions{})
	hashes, answers := make([]synth.Hash, 1<<14), make([]Answer, 1<<14)
	for i := range hashes {
		hashes[i] = mix.Next(0)
		for _, ad := range c.appendAdders(nil, hashes[i]) {
			if p, versions := ad.Provider, ad.Context.Versions; ad.Ends() == synth.Never {
				record := Record{p.ID, ad.Context.ID, bytes.Clone(versions[len(versions)-1].Metadata), p.Addresses[len(p.Addresses)-1].Addrs, false}
				answers[i].Records = append(answers[i].Records, record)
			}
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(hashes) {
		if err := c.Check(c.Begin(), hashes[i], answers[i]); err != nil {
			b.Fatal(err)
		}
	}
}
