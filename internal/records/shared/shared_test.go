package shared

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

const (
	contexts = 2000
	limit    = 4 << 20
)

// A source is one version of an index that has one provider, and changes one context at each position.
type source struct {
	cluster  uint64
	position index.Position
	size     int // of a record
}

func (s source) Held() lookup.Held {
	mark := lookup.Mark{Cluster: s.cluster, Epoch: 1, Position: s.position}
	return lookup.Held{Mark: mark, Providers: 1, Contexts: [lookup.MaxRanges]lookup.Generations{{End: contexts + 1}}}
}

func (s source) Knows(m lookup.Mark) bool { return m.Cluster == s.cluster }

func (s source) ContextChanged(g index.Generation) index.Position {
	return s.position - (s.position-index.Position(g))%contexts
}

func (s source) Changed(since index.Position) (changed []index.Generation, _ []index.ProviderNumber, _ bool) {
	for g := index.Generation(1); g <= contexts; g++ {
		if s.ContextChanged(g) > since {
			changed = append(changed, g)
		}
	}
	return changed, nil, true
}

func (s source) record(g index.Generation) []byte {
	return fmt.Appendf(make([]byte, s.size), "%d", s.ContextChanged(g))
}

func (s source) Contexts(after index.Generation, most int) (list []index.Context, _ error) {
	for g := after + 1; g <= contexts && len(list) < most; g++ {
		list = append(list, index.Context{Generation: g, Provider: 1, Sealed: s.record(g)})
	}
	return list, nil
}

func (source) Provider(index.ProviderNumber) (index.Provider, bool) {
	return index.Provider{Number: 1, Sealed: []byte("provider")}, true
}

func (source) ProviderChanged(index.ProviderNumber) index.Position { return 1 }

func keyOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

var indexKey, otherKey = keyOf(1), keyOf(2)

func (s source) sign(key ed25519.PrivateKey, request []byte) []byte {
	update, err := records.Respond(nil, s, request)
	if err != nil {
		panic(err)
	}
	return records.Sign(key, request, update)
}

// A world is an index, a relay and its readers. It needs testing/synctest.
type world struct {
	*testing.T
	began  time.Time
	keeper atomic.Pointer[Keeper]
	// The index's conduct: asked counts its requests, and downloads those from nothing.
	stalls           atomic.Bool
	cluster, size    atomic.Int64
	asked, downloads atomic.Int64
	tasks            sync.WaitGroup
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, began: time.Now()}
		w.cluster.Store(1)
		w.size.Store(600) // three pages
		t.Cleanup(w.tasks.Wait)
		w.startRelay()
		test(w)
	})
}

func (w *world) present() source {
	return source{uint64(w.cluster.Load()), contexts + index.Position(time.Since(w.began)/(300*time.Millisecond)), int(w.size.Load())}
}

func (w *world) startRelay() {
	k := NewKeeper(limit)
	w.keeper.Store(k)
	w.tasks.Go(func() {
		k.Keep(w.Context(), func(_ context.Context, request []byte) ([]byte, error) {
			if time.Sleep(40 * time.Millisecond); w.stalls.Load() || w.keeper.Load() != k {
				return nil, errors.New("no answer")
			}
			if w.asked.Add(1); bytes.Equal(request, records.RequestAfter(lookup.Held{})) {
				w.downloads.Add(1)
			}
			return w.present().sign(indexKey, request), nil
		}, func(error) {})
	})
}

// A reader has a link on which a request takes half of its first delay, a response its delay, and one with steps slowSteps more.
type reader struct {
	*Follower
	delay, slowSteps atomic.Int64
	restarts         atomic.Int64
}

func (w *world) newReader(room int64, delay time.Duration) *reader {
	r, left := new(reader), new(atomic.Int64)
	left.Store(room)
	r.delay.Store(int64(delay))
	r.Follower = NewFollower(left, func(ctx context.Context, request []byte) ([]byte, error) {
		sleep(ctx, delay/2)
		p, err := w.keeper.Load().Respond(request)
		if sleep(ctx, time.Duration(r.delay.Load())); len(p.steps) > 0 {
			sleep(ctx, time.Duration(r.slowSteps.Load()))
		}
		if p.lost {
			r.restarts.Add(1)
		}
		return p.Append(nil), errors.Join(err, ctx.Err())
	})
	w.tasks.Go(func() { r.Follow(w.Context()) })
	return r
}

// crowd returns readers with all sizes of room and link, once they all use the copy.
func (w *world) crowd() (readers []*reader) {
	for i := range 4 {
		readers = append(readers, w.newReader(limit<<i, time.Duration(1+97*i)*time.Millisecond))
		time.Sleep(130 * time.Millisecond)
	}
	time.Sleep(8 * time.Second)
	w.wantAll(readers, true)
	return readers
}

func (w *world) wantAll(readers []*reader, want bool) {
	w.Helper()
	for i, r := range readers {
		if use, known := r.Use(); use != want || !known {
			w.Fatalf("reader %d uses the copy: %t; it knows that: %t", i, use, known)
		}
	}
}

// watch is the index, which looks for an instant at which two readers' lookups would differ. It returns how often they all switched.
func (w *world) watch(readers []*reader, d time.Duration) (switches int) {
	w.Helper()
	var last []bool
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(7 * time.Millisecond) {
		var seen []bool
		for _, r := range readers {
			if use, known := r.Use(); known {
				seen = append(seen, use)
			}
		}
		if len(slices.Compact(slices.Clone(seen))) > 1 {
			w.Fatalf("after %v, the readers' lookups differ: %v", time.Since(w.began), seen)
		}
		if len(seen) > 0 && len(last) > 0 && seen[0] != last[0] {
			switches++
		}
		if len(seen) > 0 {
			last = seen
		}
	}
	return switches
}

// complete returns the error with which a reader would complete an answer that names the records of the last 10 s.
func (w *world) complete(r *reader) error {
	ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
	defer cancel()
	now := w.present()
	span := lookup.Span{Cluster: now.cluster, First: now.position - 33, Ends: []lookup.EpochEnd{{Epoch: 1, Last: now.position}}}
	v, err := r.Within(ctx, span, records.SignerOf(indexKey.Public().(ed25519.PublicKey)), nil)
	for g := index.Generation(1); err == nil && g <= contexts; g++ {
		entry := []lookup.Entry{{Generation: g}}
		if err = v.Resolve(entry); now.ContextChanged(g) <= span.First && !bytes.Equal(entry[0].Context, now.record(g)) {
			w.Fatalf("context %d is wrong", g)
		}
	}
	return err
}

func (w *world) wantAnswers(readers ...*reader) {
	w.Helper()
	for i, r := range readers {
		if err := w.complete(r); err != nil {
			w.Fatalf("reader %d: %v", i, err)
		}
	}
}

func TestTheIndexSeesOneDownloadForAllReaders(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()
		before := w.asked.Load()
		readers = append(readers, w.crowd()...)
		w.wantAnswers(readers...)
		if asked := w.asked.Load() - before; w.downloads.Load() != 1 || asked > 18 {
			t.Errorf("the index saw %d downloads, and %d requests in 9 s", w.downloads.Load(), asked)
		}
	})
}

func TestAStallSwitchesAllReadersAtOnceAndFailsNoLookup(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()
		w.stalls.Store(true)
		for range 24 {
			w.watch(readers, 500*time.Millisecond)
			if use, _ := readers[3].Use(); use {
				w.wantAnswers(readers[3])
			}
		}
		w.wantAll(readers, false)
		w.stalls.Store(false)
		w.watch(readers, 6*time.Second)
		w.wantAll(readers, true)
		w.wantAnswers(readers...)
	})
}

// By large answers, the index can delay what one reader hears from the relay.
func TestAFullLinkSetsNoReaderApart(t *testing.T) {
	for _, delay := range []time.Duration{800 * time.Millisecond, 2500 * time.Millisecond, 20 * time.Second} {
		inWorld(t, func(w *world) {
			readers := w.crowd()
			readers[0].delay.Store(int64(delay))
			switches := w.watch(readers, 15*time.Second)
			for range 2 {
				w.stalls.Store(!w.stalls.Load())
				switches += w.watch(readers, 15*time.Second)
			}
			if switches != 2 {
				t.Errorf("with a delay of %v, the readers switched %d times", delay, switches)
			}
		})
	}
}

func TestPaddingTellsNothingOfAReadersRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()
		small := w.newReader(limit-1, time.Millisecond)
		w.size.Store(100 << 10)
		w.watch(readers, 30*time.Second)
		w.wantAll(append(readers, small), false)
		if size, _ := w.keeper.Load().Held(); size != 0 || len(small.Recent()) > 0 || w.downloads.Load() != 2 {
			t.Errorf("the relay holds %d bytes after %d downloads, and a reader without room %d versions", size, w.downloads.Load(), len(small.Recent()))
		}
	})
}

// The index can make everyone download again. The slowest must not be the last to come back.
func TestASlowReaderReturnsWithTheOthersAfterANewDownload(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()
		readers[0].slowSteps.Store(int64(8 * time.Second))
		w.cluster.Store(2)
		if switches := w.watch(readers, 15*time.Second); switches != 2 {
			t.Errorf("the readers switched %d times", switches)
		}
		if err := w.complete(readers[0]); !errors.Is(err, records.ErrOutOfStep) {
			t.Errorf("with a part of the records: %v", err)
		}
		w.wantAnswers(readers[1:]...)
		readers[0].slowSteps.Store(0)
		w.watch(readers, 10*time.Second)
		w.wantAnswers(readers...)
	})
}

func TestReadersCrossOverToAShorterChain(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()[2:]
		long, switches := 0, 0
		for w.downloads.Load() < 2 {
			long, _ = w.keeper.Load().Held()
			switches += w.watch(readers, time.Second)
		}
		switches += w.watch(readers, formerLasts+time.Second)
		w.wantAnswers(append(readers, w.crowd()...)...)
		if size, _ := w.keeper.Load().Held(); switches > 0 || readers[0].restarts.Load()+readers[1].restarts.Load() > 0 || size > long*2/3 {
			t.Errorf("%d switches, and the chain went from %d bytes to %d", switches, long, size)
		}
	})
}

func TestAReaderAsksForWholeRecordsAfterARestartOrAnAbsence(t *testing.T) {
	inWorld(t, func(w *world) {
		readers := w.crowd()
		w.stalls.Store(true)
		w.startRelay()
		time.Sleep(2 * time.Second)
		w.wantAll(readers, false)
		w.stalls.Store(false)
		time.Sleep(8 * time.Second)
		w.wantAll(readers, true)

		readers[0].delay.Store(int64(2 * awayAfter))
		time.Sleep(awayAfter + time.Second)
		w.wantAll(readers[:1], false)
		readers[0].delay.Store(0)
		time.Sleep(2 * awayAfter)
		w.wantAll(readers, true)
		w.wantAnswers(readers...)
	})
}

func TestARelayCannotPassOffOldOrFalseRecords(t *testing.T) {
	first := records.RequestAfter(lookup.Held{})
	for name, c := range map[string]struct {
		steps func(s source) [][]byte
		want  error
	}{
		"genuine":     {func(s source) [][]byte { return [][]byte{s.sign(indexKey, first)} }, nil},
		"its own key": {func(s source) [][]byte { return [][]byte{s.sign(otherKey, first)} }, ErrNotVouched},
		"old": {func(s source) [][]byte {
			s.position -= 40
			return [][]byte{s.sign(indexKey, first)}
		}, records.ErrOutOfStep},
		"altered": {func(s source) [][]byte {
			signed := s.sign(indexKey, first)
			signed[len(signed)-1]++
			return [][]byte{signed}
		}, records.ErrOutOfStep},
		"a step left out": {func(s source) [][]byte {
			old, between := s, s
			old.position, between.position = s.position-60, s.position-40
			return [][]byte{old.sign(indexKey, first), s.sign(indexKey, records.RequestAfter(between.Held()))}
		}, records.ErrOutOfStep},
		"a false start with a genuine end": {func(s source) [][]byte {
			old := s
			old.position, old.size = s.position-5, 1
			return [][]byte{old.sign(otherKey, first), s.sign(indexKey, records.RequestAfter(old.Held()))}
		}, records.ErrOutOfStep},
		"a page that skips records": {func(s source) [][]byte {
			return [][]byte{s.sign(indexKey, []byte{1, 0, 100, 0x80, 0x80, 0x20})}
		}, records.ErrOutOfStep},
	} {
		inWorld(t, func(w *world) {
			w.size.Store(10)
			time.Sleep(30 * time.Second)
			room, response := new(atomic.Int64), Response{statement: statement{limit: limit, use: true}, steps: c.steps(w.present())}
			room.Store(limit)
			r := &reader{Follower: NewFollower(room, func(_ context.Context, body []byte) ([]byte, error) {
				p := response
				if q, _ := parseRequest(body); q.held == nil || *q.held != (lookup.Held{}) {
					p.steps = nil
				}
				return p.Append(nil), nil
			})}
			w.tasks.Go(func() { r.Follow(w.Context()) })
			synctest.Wait() // Between two steps the copy has only the first, and is refused for another reason.
			if err := w.complete(r); !errors.Is(err, c.want) {
				t.Errorf("%s: %v, want %v", name, err, c.want)
			}
		})
	}
}

// Steps that go round in a circle would keep newcomers from ever joining.
func TestTheRelayTakesNoStepThatLeadsBack(t *testing.T) {
	c, a, b := newChain(), source{1, contexts, 1}.Held(), source{1, contexts + 1, 1}.Held()
	for i, s := range []records.Step{{To: a}, {From: a, To: b}, {From: b, To: a}} {
		if err := c.add(nil, &s); (err != nil) != (i == 2) {
			t.Errorf("step %d: %v", i, err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	step := source{1, contexts, 1}.sign(indexKey, records.RequestAfter(source{1, contexts, 1}.Held()))
	f.Add(step)
	f.Add(request{new(source{1, 1, 1}.Held())}.append(nil))
	f.Add((&Response{statement: statement{run: 1, limit: limit, switchIn: notice}, steps: [][]byte{step}}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = NewKeeper(limit).Respond(b)
		_, _ = records.ReadStep(b)
		if p, err := parseResponse(b); err == nil {
			if again, err := parseResponse(p.Append(nil)); err != nil || again.statement != p.statement {
				t.Errorf("%+v came back as %+v: %v", p.statement, again.statement, err)
			}
		}
	})
}
