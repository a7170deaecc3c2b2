package walk

import (
	"context"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

const (
	// stretchesAhead is how many stretches are fetched at the same time, where waypoints say how they start.
	stretchesAhead = 8
	// slowStretch is when a stretch is cut short, so that status shows what a slow walk has found.
	slowStretch = 2 * time.Second
	// fullStretch is the memory of a whole segment, by ahead.Link's Cost.
	fullStretch = backlog.SegmentAds*ahead.LinkOverhead + 2*backlog.SegmentBytes
)

// A stretch is consecutive advertisements of a walk, at most a segment of them.
type stretch struct {
	// long is whether the walk had grown to whole segments.
	long bool
	// slow is whether it was cut short for taking slowStretch.
	slow bool
	// marked is whether an earlier walk has marked these as queued.
	marked bool
	// previous comes before the oldest. If fetchErr is set, it could not be fetched.
	previous cid.Cid
	fetchErr error
	// cost is the memory that its advertisements take, and charge is what it has of the round's claim.
	cost, charge int

	// The fields below are a task's until checked returns.
	checked  func()
	links    []ahead.Link
	ads      wire.Ads // newest first
	unique   []bool
	verdicts []wire.Verdict
	checkErr error
}

// A reader fetches a walk's stretches. Each advertisement names the next to
// fetch, so a first walk goes one round trip at a time, unless package ahead has
// been there before it. Tasks verify what it has. It leaves waypoints in the ledger, and a walk that
// follows a crash fetches from several at once. They are only guesses: a
// stretch is used when the chain itself leads to its start.
type reader struct {
	round *round.Round
	// known reports whether the walk can end at an advertisement.
	known  func(cid.Cid) bool
	ctx    context.Context
	cancel context.CancelFunc
	// size is the length of the next stretch.
	size int
	// lastCost is that of the last, and held is the sum of all their charges.
	lastCost, held int
	waypoints      []cid.Cid
	places         map[cid.Cid]int // in waypoints; nil until the walk is long
	guessed        map[cid.Cid]*stretch
	tasks          []func()
}

func newReader(r *round.Round, known func(cid.Cid) bool, firstStretch int) *reader {
	ctx, cancel := context.WithCancel(r.Ctx)
	return &reader{round: r, known: known, ctx: ctx, cancel: cancel, size: min(max(firstStretch, 1), backlog.SegmentAds-1), guessed: map[cid.Cid]*stretch{}}
}

func (rd *reader) close() {
	rd.cancel()
	for _, wait := range rd.tasks {
		wait()
	}
	rd.round.Claim.Adjust(-rd.held)
}

// nextCharge is the memory to take for the next stretch. It follows what the publisher has lately delivered, so one that is slow or hangs holds little.
func (rd *reader) nextCharge() int { return min(max(4*rd.lastCost, limits.LightAds), fullStretch) }

// tryCharge adds n bytes to a stretch's charge, if that needs no wait.
func (rd *reader) tryCharge(s *stretch, n int) bool {
	if !rd.round.Claim.TryTake(n) {
		return false
	}
	s.charge, rd.held = s.charge+n, rd.held+n
	return true
}

// awaitCharge takes the memory for a new stretch. All that read has returned must have been released.
func (rd *reader) awaitCharge(s *stretch) error {
	rd.dropGuesses(func(cid.Cid) bool { return true })
	if err := rd.round.AwaitMemory(rd.nextCharge()); err != nil {
		return err
	}
	s.charge, rd.held = rd.nextCharge(), rd.nextCharge()
	return nil
}

func (rd *reader) setCharge(s *stretch, n int) {
	rd.round.Claim.Adjust(n - s.charge)
	s.charge, rd.held = n, rd.held+n-s.charge
}

// release is for a stretch that is settled, or not wanted.
func (rd *reader) release(s *stretch) {
	rd.setCharge(s, 0)
	s.ads, s.verdicts = nil, nil
}

func (rd *reader) dropGuesses(which func(cid.Cid) bool) {
	for ad, s := range rd.guessed {
		if which(ad) {
			s.checked()
			rd.release(s)
			delete(rd.guessed, ad)
		}
	}
}

func (rd *reader) start(task func()) (wait func()) {
	// No more than this many can be of use, so the oldest is done or was a wrong guess.
	if len(rd.tasks) > stretchesAhead+checksInFlight {
		rd.tasks[0]()
		rd.tasks = rd.tasks[1:]
	}
	wait = rd.round.Runtime.Start(task)
	rd.tasks = append(rd.tasks, wait)
	return wait
}

// read returns the stretch that starts at from, fetched but perhaps not yet checked. It fills s, which has its charge, unless it has guessed that stretch.
func (rd *reader) read(s *stretch, from cid.Cid) (_ *stretch, err error) {
	size := rd.size
	rd.size = min(4*size, backlog.SegmentAds)
	if size == backlog.SegmentAds && rd.places == nil {
		rd.waypoints, err = rd.round.Ledger.Waypoints(rd.ctx, rd.round.Publisher)
		if err != nil {
			return nil, err
		}
		rd.places = map[cid.Cid]int{}
		for i, ad := range rd.waypoints {
			rd.places[ad] = i
		}
	}
	place, ok := rd.places[from]
	if !ok {
		s.long = size == backlog.SegmentAds
		return rd.readInTurn(s, from, size), nil
	}
	rd.dropGuesses(func(ad cid.Cid) bool { return rd.places[ad] < place || rd.places[ad] >= place+stretchesAhead })
	if rd.round.Shortcuts == nil || !rd.round.Shortcuts.SendsAdBatches() { // batches from several waypoints would overlap
		rd.guess(rd.waypoints[place:min(place+stretchesAhead, len(rd.waypoints))])
	}
	guess := rd.guessed[from]
	if guess == nil {
		s.long, s.marked = true, true
		return rd.readInTurn(s, from, backlog.SegmentAds), nil
	}
	rd.release(s)
	delete(rd.guessed, from)
	guess.checked()
	rd.setCharge(guess, guess.cost)
	return guess, nil
}

// guess starts the stretches at some waypoints, as far as there is memory.
func (rd *reader) guess(waypoints []cid.Cid) {
	for _, ad := range waypoints {
		s := &stretch{long: true, marked: true}
		if rd.guessed[ad] != nil {
			continue
		} else if !rd.tryCharge(s, fullStretch) {
			return
		}
		s.checked, rd.guessed[ad] = rd.start(func() { rd.check(rd.fetch(s, ad, backlog.SegmentAds, func() bool { return false })) }), s
	}
}

func (rd *reader) readInTurn(s *stretch, from cid.Cid, n int) *stretch {
	rd.fetch(s, from, n, func() bool { return rd.tryCharge(s, max(s.cost-s.charge, 0)+limits.LightAds) })
	rd.setCharge(s, s.cost)
	rd.lastCost, s.checked = s.cost, rd.start(func() { rd.check(s) })
	return s
}

// fetch fills s with up to n advertisements. It stops before a waypoint, and once s has used up its charge, unless that can grow.
func (rd *reader) fetch(s *stretch, from cid.Cid, n int, grow func() bool) *stretch {
	s.previous = from
	began := rd.round.Runtime.Now()
	for size := 0; len(s.links) < n && size < backlog.SegmentBytes && !rd.known(s.previous) && (s.cost < s.charge || grow()); {
		link, err := rd.round.Link(rd.ctx, s.previous, ahead.Room{Ads: n - len(s.links), Bytes: s.charge - s.cost})
		if s.fetchErr = err; err != nil {
			break
		}
		s.links, s.previous, size, s.cost = append(s.links, link), link.Previous, size+link.Size, s.cost+link.Cost()
		s.slow = !s.marked && rd.round.Runtime.Now().Sub(began) >= slowStretch
		if _, ok := rd.places[s.previous]; ok || s.slow || rd.round.TimeIsUp() {
			break
		}
	}
	return s
}

func (rd *reader) check(s *stretch) {
	if len(s.links) == 0 {
		return
	}
	s.checkErr = rd.round.Turns.Judge(rd.ctx, len(s.links), func() (err error) {
		for _, link := range s.links {
			s.ads, s.unique = append(s.ads, link.Ad()), append(s.unique, link.Unique)
		}
		s.links = nil
		s.verdicts, err = rd.round.Ledger.Verdicts(rd.ctx, rd.round.Publisher, rd.round.Open, s.ads)
		return err
	})
}
