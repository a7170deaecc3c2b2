package client

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// paddedRecords are what an index sends to fill one reader's copy. The reader cannot tell, since records are sealed.
type paddedRecords struct {
	fakeRecords
	each int
}

func (p paddedRecords) Contexts(after index.Generation, limit int) ([]index.Context, error) {
	contexts, err := p.fakeRecords.Contexts(after, limit)
	for i := range contexts {
		contexts[i].Sealed = make([]byte, p.each)
	}
	return contexts, err
}

// sentBy returns what the index sees of one lookup, which may fail but not be wrong.
func (g *fakeGateway) sentBy(c *Client) []string {
	g.distinct()
	if found, err := c.Find(g.Context(), hash(1)); len(found) == 0 && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrBadAnswer) {
		g.Fatalf("%v, %v", found, err)
	}
	return g.distinct()
}

func TestOverfillingAGatewaysCopyChangesNothingThatItSends(t *testing.T) {
	for _, each := range []int{9_000, 20_000} { // nearly full, and too much
		synctest.Test(t, func(t *testing.T) {
			g := newFakeGateway(t)
			c := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: 100_000})
			g.nameRecords()
			time.Sleep(5 * time.Second)
			usual := g.sentBy(c)
			padded, _ := records.Respond(nil, paddedRecords{each: each}, records.NewCopy(1<<20).Request())
			g.update.Store(&padded)
			time.Sleep(5 * time.Second)
			if sent := g.sentBy(c); !slices.Equal(sent, usual) {
				t.Fatalf("it sends %q, and other gateways %q", sent, usual)
			}
		})
	}
}

func TestStallingAGatewaysFirstDownloadChangesNothingThatItSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.nameRecords()
		options := Options{Pin: g.pin(3, 8).String(), RecordsBytes: 100_000}
		other := g.reader(options)
		time.Sleep(5 * time.Second)
		g.update.Store(new([]byte))
		stalled := g.reader(options)
		time.Sleep(5 * time.Second)
		if sent, usual := g.sentBy(stalled), g.sentBy(other); !slices.Equal(sent, usual) {
			t.Errorf("it sends %q, and other gateways %q", sent, usual)
		}
	})
}

func TestAGatewaysFirstLookupIsLikeItsLaterOnesAndWaitsForTheCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.nameRecords()
		g.update.Store(new([]byte))
		time.AfterFunc(time.Second, func() { g.update.Store(nil) })
		roomy := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20})
		g.wantTruth(roomy, 1)
		first := g.distinct()
		size, _ := roomy.RecordsHeld()
		tight := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: size / 2})
		time.Sleep(5 * time.Second)
		for _, c := range []*Client{roomy, tight} {
			if sent := g.sentBy(c); !slices.Equal(sent, first) {
				t.Errorf("it sends %q, and a new gateway %q", sent, first)
			}
		}
		if found, err := tight.Find(t.Context(), hash(9)); !errors.Is(err, errCopyIncomplete) {
			t.Errorf("content whose record does not fit gave %v, %v", found, err)
		}
	})
}

func TestARelayedCopyNeedsNoSpareRoomAndIsUsedEvenWhenTooSmall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		g.nameRecords()
		roomy := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20})
		time.Sleep(3 * time.Second)
		size, _ := roomy.RecordsHeld()
		tight := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: size + size/10})
		small := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: size * 3 / 4})
		time.Sleep(3 * time.Second)
		if kept, used := tight.RecordsHeld(); size == 0 || kept != size || !used {
			t.Errorf("of %d bytes it keeps %d, and uses them: %t", size, kept, used)
		}
		const hashes = 10
		failed := 0
		for i := range hashes {
			g.wantTruth(tight, i)
			if found, err := small.Find(t.Context(), hash(i)); errors.Is(err, errCopyIncomplete) && len(found) == 0 {
				failed++
			} else {
				g.check(i, found, err)
			}
		}
		g.wantTruth(small, 1)
		if kept, _ := small.RecordsHeld(); kept > size*3/4 || failed == 0 {
			t.Errorf("with room for three quarters of %d bytes it keeps %d, and fails %d lookups", size, kept, failed)
		}
	})
}

func TestAProbeFailsWhileAnyHashWouldForWantOfRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFakeGateway(t)
		probe := func(c *Client) error {
			done := make(chan error, 1)
			c.ProbeAsync(func(err error) { done <- err })
			return <-done
		}
		roomy := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: 1 << 20})
		time.Sleep(5 * time.Second)
		size, _ := roomy.RecordsHeld()
		tight := g.reader(Options{Pin: g.pin(3, 8).String(), RecordsBytes: size / 2})
		g.nameRecords()
		if whole, part := probe(roomy), probe(tight); whole != nil || !errors.Is(part, errCopyIncomplete) {
			t.Errorf("with all the records: %v; with half: %v", whole, part)
		}
	})
}

// nameRecords lets answers name what a complete copy holds.
func (g *fakeGateway) nameRecords() {
	held := fakeRecords{}.Held().Mark
	g.span.Store(&lookup.Span{Cluster: held.Cluster, First: held.Position, Ends: []lookup.EpochEnd{{Epoch: held.Epoch, Last: held.Position}}})
}
