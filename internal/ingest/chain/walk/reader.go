package walk

import (
	"context"
	"maps"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

const (
	// stretchesAhead is how many stretches are fetched at the same time, where waypoints say how they start.
	stretchesAhead = 8
	// slowStretch is when a stretch is cut short, so that status shows what a slow walk has found.
	slowStretch = 2 * time.Second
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
	size      int
	waypoints []cid.Cid
	places    map[cid.Cid]int // in waypoints; nil until the walk is long
	guessed   map[cid.Cid]*stretch
	tasks     []func()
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

// read returns the stretch that starts at from, fetched but perhaps not yet checked.
func (rd *reader) read(from cid.Cid) (_ *stretch, err error) {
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
		return rd.readInTurn(&stretch{long: size == backlog.SegmentAds}, from, size), nil
	}
	maps.DeleteFunc(rd.guessed, func(ad cid.Cid, _ *stretch) bool {
		return rd.places[ad] < place || rd.places[ad] >= place+stretchesAhead
	})
	if rd.round.Shortcuts != nil && rd.round.Shortcuts.SendsAdBatches() && rd.guessed[from] == nil { // batches from several waypoints would overlap
		return rd.readInTurn(&stretch{long: true, marked: true}, from, backlog.SegmentAds), nil
	}
	for _, ad := range rd.waypoints[place:min(place+stretchesAhead, len(rd.waypoints))] {
		if rd.guessed[ad] == nil {
			s := &stretch{long: true, marked: true}
			s.checked, rd.guessed[ad] = rd.start(func() { rd.check(rd.fetch(s, ad, backlog.SegmentAds)) }), s
		}
	}
	rd.guessed[from].checked()
	return rd.guessed[from], nil
}

func (rd *reader) readInTurn(s *stretch, from cid.Cid, n int) *stretch {
	rd.fetch(s, from, n)
	s.checked = rd.start(func() { rd.check(s) })
	return s
}

// fetch fills s with up to n advertisements. It stops before a waypoint.
func (rd *reader) fetch(s *stretch, from cid.Cid, n int) *stretch {
	s.previous = from
	began := rd.round.Runtime.Now()
	for size := 0; len(s.links) < n && size < backlog.SegmentBytes && !rd.known(s.previous); {
		link, err := rd.round.Link(rd.ctx, s.previous)
		if s.fetchErr = err; err != nil {
			break
		}
		s.links, s.previous, size = append(s.links, link), link.Previous, size+link.Size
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
