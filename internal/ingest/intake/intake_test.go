package intake_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/intake"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A rig is an Intake at a catalog that takes some time to answer a step.
type rig struct {
	ledgertest.Conn
	*intake.Intake
	t              *testing.T
	commitTakes    time.Duration
	queryTakes     time.Duration
	old            bool
	steps, queries atomic.Int64
}

func newRig(t *testing.T, commitTakes time.Duration) *rig {
	r := &rig{Conn: ledgertest.Conn{Catalog: ledgertest.New(t, index.Compact), Role: auth.Ingest}, t: t, commitTakes: commitTakes}
	r.Intake = intake.New(intake.Config{Ledger: wire.Client{Catalog: wire.Blocking(r)}, TakesBatches: func() bool { return !r.old }, Logged: func([]peer.ID) {}})
	return r
}

func (r *rig) Commit(step control.Step, done func(control.Receipt, error)) {
	r.steps.Add(1)
	r.Conn.Commit(step, func(receipt control.Receipt, err error) {
		time.AfterFunc(r.commitTakes, func() { done(receipt, err) })
	})
}

func (r *rig) Query(query []byte, done func(control.Answer, error)) {
	r.queries.Add(1)
	r.Conn.Query(query, func(answer control.Answer, err error) {
		time.AfterFunc(r.queryTakes, func() { done(answer, err) })
	})
}

func publisher(n int) peer.ID { return peer.ID(ledgertest.Name(n).Hash()) }

// announce checks that an announce which is accepted is queued at once.
func (r *rig) announce(n, ad int, addrs ...string) error {
	a := wire.Announce{Publisher: publisher(n), Ad: ledgertest.Name(fmt.Sprint(n, " ", ad)), Addrs: addrs, Open: true}
	err := r.Announce(r.t.Context(), a)
	if status, _ := r.Client(auth.Ingest).Ad(r.t.Context(), a.Ad); (status.State == wire.Queued) != (err == nil) {
		r.t.Errorf("an announce got %v, and its advertisement is %s", err, status.State)
	}
	return err
}

// announceAll has so many publishers announce at once, and returns what each got.
func (r *rig) announceAll(publishers, ad int) []error {
	errs := make([]error, publishers)
	var all sync.WaitGroup
	for n := range errs {
		all.Go(func() { errs[n] = r.announce(n, ad) })
	}
	all.Wait()
	return errs
}

func TestALoneAnnounceNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t, time.Millisecond), time.Now()
		for ad := range 100 {
			if err := r.announce(0, ad); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took != 100*time.Millisecond || r.queries.Load() != 1 {
			t.Errorf("100 announces in a row took %v and %d queries", took, r.queries.Load())
		}
	})
}

func TestManyAnnouncesShareStepsOnceTheVersionHasRisen(t *testing.T) {
	for _, old := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, time.Millisecond)
			r.old = old
			if err := errors.Join(r.announceAll(1000, 0)...); err != nil {
				t.Fatal(err)
			}
			if steps := r.steps.Load(); old && steps != 1000 || !old && steps > 6 {
				t.Errorf("1000 announces took %d steps; before the rise: %v", steps, old)
			}
		})
	}
}

func TestARefusalSparesTheRestOfItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, time.Millisecond)
		deny := &operator.Command{Verb: operator.SetStanding, Peer: publisher(7), Standing: operator.Denied}
		if err := errors.Join(append(r.announceAll(20, 0), ledgertest.Send(r.Catalog, auth.Admin, deny))...); err != nil {
			t.Fatal(err)
		}
		for n, err := range r.announceAll(20, 1) {
			if refusal, refused := errors.AsType[*wire.Refusal](err); refused != (n == 7) || refused && refusal.Cause != wire.Forbidden {
				t.Errorf("publisher %d got %v", n, err)
			}
		}
		before := r.steps.Load()
		if r.announce(7, 2) == nil || r.announce(8, 2, strings.Repeat("x", 4096)) == nil || r.steps.Load() != before {
			t.Error("an announce that must be refused has reached the log")
		}
	})
}

func TestAQuietPublisherPassesAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 50*time.Millisecond)
		if err := errors.Join(r.announceAll(3000, 0)...); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		var flood sync.WaitGroup
		for _, publishers := range []int{1, 3000} { // Or the scheduler would decide whether the first batch is full, and so has a pause after it.
			flood.Go(func() { r.announceAll(publishers, publishers) })
			synctest.Wait()
		}
		began := time.Now()
		if err := r.announce(-1, 0); err != nil || time.Since(began) > 2*r.commitTakes || r.Waiting() < 2000 {
			t.Errorf("it got %v after %v, ahead of %d others", err, time.Since(began), r.Waiting())
		}
		time.Sleep(r.commitTakes) // The next full batch has then just been sent.
		synctest.Wait()
		began = time.Now()
		if err := r.announce(-2, 0); err != nil || time.Since(began) > 3*r.commitTakes || r.Waiting() < 2000 {
			t.Errorf("behind a full batch and its pause, it got %v after %v, ahead of %d others", err, time.Since(began), r.Waiting())
		}
		flood.Wait()
	})
}

// One sender may make 500 announces of 4 KiB a second, which is more than the batches take to a far catalog.
func TestLargeAnnouncesDoNotHoldUpUsualOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, long := newRig(t, 150*time.Millisecond), strings.Repeat("x", 990)
		if err := r.announce(0, 0); err != nil {
			t.Fatal(err)
		}
		var flood sync.WaitGroup
		for n := range 2000 {
			large := wire.Announce{Publisher: publisher(1), Ad: ledgertest.Name(fmt.Sprint(n)), Addrs: []string{long + "a", long + "b", long + "c", long + "d"}, Open: true}
			flood.Go(func() { _ = r.Announce(t.Context(), large) })
		}
		synctest.Wait()
		began := time.Now()
		if err := r.announce(0, 1); err != nil || time.Since(began) > time.Second {
			t.Errorf("it got %v after %v", err, time.Since(began))
		}
		flood.Wait()
	})
}

// Announces are not signed, so the flood can be in any names.
func TestAFloodOfLargeAnnouncesDoesNotHoldUpSmallerOnes(t *testing.T) {
	addrs := func(n, size int) (all []string) {
		for i := range n {
			all = append(all, fmt.Sprintf("%0*d", size, i))
		}
		return all
	}
	for name, test := range map[string]struct {
		publisher func(n int) int
		addrs     []string
		refused   bool
	}{
		"refused strangers":       {func(n int) int { return n + 1 }, addrs(28, 750), true},
		"one publisher":           {func(int) int { return 1 }, addrs(28, 750), false},
		"one, of the same size":   {func(int) int { return 1 }, addrs(12, 50), false},
		"many publishers":         {func(n int) int { return n%420 + 1 }, addrs(28, 750), false},
		"the provider's own name": {func(int) int { return 0 }, addrs(28, 750), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 150*time.Millisecond)
				r.queryTakes = r.commitTakes
				var flood sync.WaitGroup
				for ad := range 5 {
					for n := range 800 {
						large := wire.Announce{Publisher: publisher(test.publisher(n)), Ad: ledgertest.Name(fmt.Sprint(ad, "/", n)), Addrs: test.addrs, Open: !test.refused}
						flood.Go(func() {
							if err := r.Announce(t.Context(), large); test.refused && !errors.As(err, new(*wire.Refusal)) {
								t.Errorf("a stranger got %v", err)
							}
						})
					}
					synctest.Wait()
					began := time.Now()
					if err := r.announce(0, ad, addrs(12, 50)...); err != nil || time.Since(began) > time.Second {
						t.Errorf("announce %d got %v after %v", ad, err, time.Since(began))
					}
				}
				flood.Wait()
				// Those that gave up have left all the room.
				if err := r.announce(0, 5, addrs(28, 750)...); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
