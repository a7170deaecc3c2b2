package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	wire "github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// holders are readers that keep copies of the records, and ask nodes directly or through another node as their front.
type holders struct {
	*cluster
	// versions holds every version that a copy has had, oldest first. Lookups use new ones and old.
	versions []*records.Version
	scanner  scan.Scanner
	seen     holdersTally
}

// A holdersTally counts the cases that were checked.
type holdersTally struct {
	named, mixed, joined, denied int
	// ahead counts named answers from a store that had not reached the holder's version,
	// and overtaken those whose records had changed again before the answer was back.
	ahead, overtaken int
}

func (c *cluster) startHolders() *holders {
	h := &holders{cluster: c, versions: []*records.Version{nil}}
	h.follow(records.NewCopy(1<<20), 5*time.Millisecond) // is often ahead of a node
	h.follow(records.NewCopy(1<<20), 5*time.Second)
	h.follow(records.NewCopy(200+c.w.Rand.IntN(1000)), 300*time.Millisecond) // holds only some
	h.keepAsking()
	return h
}

// pin returns some node's records, or nil.
func (h *holders) pin() (*world.Process, *replica.Records) {
	p := world.Pick(h.w, h.nodes)
	if n, ok := p.Program().(node); ok {
		return p, n.Records()
	}
	return p, nil
}

func (h *holders) follow(held *records.Copy, gap time.Duration) {
	h.w.After(h.w.Upto(gap), func() {
		defer h.follow(held, gap)
		_, source := h.pin()
		if source == nil {
			return
		}
		defer source.Release()
		response, err := records.Respond(nil, source, held.Request())
		if err != nil { // the node has no records yet, or its disk is damaged
			return
		}
		before := held.Current().Held()
		if _, err := held.Update(response); err != nil && !errors.Is(err, records.ErrCannotContinue) {
			h.Fatal(err)
		}
		if held.Current().Held() != before {
			h.versions = append(h.versions, held.Current())
		}
	})
}

// A heldLookup is a lookup on its way, with the versions that it has pinned.
type heldLookup struct {
	query   wire.Query
	since   index.Position
	version *records.Version
	// own is the front's version, or nil if the lookup goes straight to a node. It is of no use once the front has stopped.
	own       *replica.Records
	frontRuns func() bool
	ended     bool
}

func (h *holders) keepAsking() {
	h.w.After(h.w.Upto(10*time.Millisecond), func() {
		defer h.keepAsking()
		back := h.w.Rand.IntN(min(len(h.versions), world.Pick(h.w, []int{1, 1, 4, 50, len(h.versions)})))
		l := &heldLookup{since: h.published(), version: h.versions[len(h.versions)-1-back]}
		l.query = wire.Query{Key: world.Pick(h.w, keys), Bits: world.Pick(h.w, []uint8{index.KeyBits, 4, 2})}
		if h.w.Chance(0.5) {
			front, own := h.pin()
			program := front.Program()
			l.own, l.frontRuns = own, func() bool { return front.Program() == program }
		}
		h.w.After(h.delay(), func() { h.arrive(l) })
	})
}

func (h *holders) delay() time.Duration { return h.w.Upto(h.w.Millis(0, 1, 1, 30, 600)) }

func (h *holders) arrive(l *heldLookup) {
	n, ok := world.Pick(h.w, h.nodes).Program().(node)
	if !ok {
		l.end()
		return
	}
	reading, err := n.Begin()
	if err == nil {
		err = h.answer(reading, l)
	}
	if err == nil {
		return
	}
	if !errors.Is(err, replica.ErrInDoubt) {
		l.end()
		return
	}
	// A node that dies never calls back, and a front's pin must not outlast a lookup's timeout.
	h.w.After(3*time.Second, l.end)
	n.ReadIndex(func(reading *replica.Reading, err error) {
		if err != nil || h.answer(reading, l) != nil {
			l.end()
		}
	})
}

func (l *heldLookup) end() {
	if l.own != nil && !l.ended {
		l.own.Release()
	}
	l.ended = true
}

// answer releases the reading, and sends the answer back to be checked.
func (h *holders) answer(reading *replica.Reading, l *heldLookup) error {
	defer reading.Release()
	held := l.version.Held()
	if l.own != nil {
		held = l.own.Held()
	}
	bucket, err := h.scanner.Append(nil, reading, l.query, &held, serve.LargeAt)
	if errors.Is(err, scan.ErrOverBudget) {
		bucket, err = h.scanner.Append(nil, reading, l.query, &held, scan.MaxBudget)
	}
	if err != nil {
		return err
	}
	until, ahead := h.published(), held.Mark.Position > reading.Records().Position()
	h.w.After(h.delay(), func() {
		defer l.end()
		if !l.ended && (l.own == nil || l.frontRuns()) {
			h.check(l, bucket, until, ahead)
		}
	})
	return nil
}

func (h *holders) check(l *heldLookup, bucket wire.Bucket, until index.Position, ahead bool) {
	var err error
	if held := l.version.Held(); l.own != nil {
		bucket, err = h.scanner.Join(nil, l.own, l.query, bucket, &held, scan.MaxBudget)
		if err != nil && !errors.Is(err, scan.ErrMissingRecord) {
			return // the front's disk is damaged
		}
		h.seen.joined++
	}
	entries, malformed := bucket.AppendEntries(nil)
	named := slices.ContainsFunc(entries, func(e wire.Entry) bool { return e.Context == nil })
	whole := slices.ContainsFunc(entries, func(e wire.Entry) bool { return e.Context != nil || e.Provider != nil })
	err = errors.Join(err, malformed, l.version.Resolve(entries))
	r := l.query.Range()
	if err != nil || !h.history.shows(r, entries, l.since, until) {
		h.Fatalf("WRONG ANSWER at %v: %d entries for a holder of %+v are not the truth at any position from %d to %d (error: %v)\nshape: %+v",
			h.w.Now(), len(entries), l.version.Held(), l.since, until, err, h.shape)
	}
	count := func(n *int, happened bool) {
		if named && happened {
			*n++
		}
	}
	count(&h.seen.named, true)
	count(&h.seen.mixed, whole)
	count(&h.seen.denied, slices.ContainsFunc(entries, func(e wire.Entry) bool { return e.IsDenied() }))
	count(&h.seen.ahead, ahead)
	count(&h.seen.overtaken, !h.history.shows(r, entries, h.published(), h.published()))
}

// shows reports whether entries are, byte for byte, all that r held at some position from first to last. A denied key has its marker.
func (h *history) shows(r index.Range, entries []wire.Entry, first, last index.Position) bool {
	return slices.ContainsFunc(h.between(first, last), func(s state) bool {
		rest := entries
		for _, want := range s.rows {
			if !r.Contains(want.key) || want.value != "" && s.denials(want.key) > 0 {
				continue
			}
			if marker := wire.Denied(want.key); want.value == "" {
				want.context, want.provider = string(marker.Context), string(marker.Provider)
			}
			if len(rest) == 0 || rest[0].Key != want.key || string(rest[0].Value) != want.value ||
				string(rest[0].Context) != want.context || string(rest[0].Provider) != want.provider {
				return false
			}
			rest = rest[1:]
		}
		return len(rest) == 0
	})
}

// Every cluster has holders. This test makes sure that they meet the hard cases, also as holders from another cluster.
func TestAnswersThatNameRecordsAreTheTruth(t *testing.T) {
	world.ForSeeds(t, 3, func(t *testing.T, w *world.World) {
		elsewhere := world.New(w.Rand.Uint64())
		defer elsewhere.Close()
		other := readyCluster(t, elsewhere)

		s := randomShape(w)
		s.Policing, s.Pace = true, 300*time.Millisecond
		c := newCluster(t, w, s)
		c.nodes[0].Healthy = 150 * time.Millisecond // so that its store is often behind the holders
		c.repeat(time.Second, func() { c.holders.versions = append(c.holders.versions, world.Pick(w, other.holders.versions)) })
		c.await("the first answer", func() bool { return c.tally.atOnce > 0 })
		w.Run(30 * time.Second)
		c.chaos().Run(15*time.Second, t.Failed)
		if seen := c.holders.seen; min(seen.named, seen.mixed, seen.joined, seen.denied, seen.ahead, seen.overtaken) == 0 {
			t.Errorf("some case never came up: %+v", seen)
		}
		t.Logf("%+v", c.holders.seen)
	})
}
