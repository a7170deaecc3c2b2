package chain

import (
	"context"
	"maps"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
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
	links    []Link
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
	*round
	ctx    context.Context
	cancel context.CancelFunc
	// size is the length of the next stretch.
	size      int
	waypoints []cid.Cid
	places    map[cid.Cid]int // in waypoints; nil until the walk is long
	guessed   map[cid.Cid]*stretch
	tasks     []func()
}

func (r *round) newReader() *reader {
	ctx, cancel := context.WithCancel(r.ctx)
	return &reader{round: r, ctx: ctx, cancel: cancel, size: min(max(r.firstStretch, 1), segmentAds-1), guessed: map[cid.Cid]*stretch{}}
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
	wait = rd.Runtime.Start(task)
	rd.tasks = append(rd.tasks, wait)
	return wait
}

// read returns the stretch that starts at from, fetched but perhaps not yet checked.
func (rd *reader) read(from cid.Cid) (_ *stretch, err error) {
	size := rd.size
	rd.size = min(4*size, segmentAds)
	if size == segmentAds && rd.places == nil {
		rd.waypoints, err = rd.Ledger.Waypoints(rd.ctx, rd.Publisher)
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
		return rd.readInTurn(&stretch{long: size == segmentAds}, from, size), nil
	}
	maps.DeleteFunc(rd.guessed, func(ad cid.Cid, _ *stretch) bool {
		return rd.places[ad] < place || rd.places[ad] >= place+stretchesAhead
	})
	if rd.Shortcuts != nil && rd.Shortcuts.SendsAdBatches() && rd.guessed[from] == nil { // batches from several waypoints would overlap
		return rd.readInTurn(&stretch{long: true, marked: true}, from, segmentAds), nil
	}
	for _, ad := range rd.waypoints[place:min(place+stretchesAhead, len(rd.waypoints))] {
		if rd.guessed[ad] == nil {
			s := &stretch{long: true, marked: true}
			s.checked, rd.guessed[ad] = rd.start(func() { rd.check(rd.fetch(s, ad, segmentAds)) }), s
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
	began := rd.Runtime.Now()
	for size := 0; len(s.links) < n && size < segmentBytes && !rd.known(s.previous); {
		link, err := rd.link(rd.ctx, s.previous)
		if s.fetchErr = err; err != nil {
			break
		}
		s.links, s.previous, size = append(s.links, link), link.Previous, size+link.Size
		s.slow = !s.marked && rd.Runtime.Now().Sub(began) >= slowStretch
		if _, ok := rd.places[s.previous]; ok || s.slow || rd.timeIsUp() {
			break
		}
	}
	return s
}

// link returns the next advertisement on a way back through the chain.
func (f *Follower) link(ctx context.Context, id cid.Cid) (Link, error) {
	if link, taken := f.early.Take(ctx, id); taken {
		return link, nil
	}
	return f.Source.Advertisement(ctx, id)
}

func (rd *reader) check(s *stretch) {
	if len(s.links) == 0 {
		return
	}
	s.checkErr = rd.Turns.judge(rd.ctx, len(s.links), func() (err error) {
		for _, link := range s.links {
			s.ads, s.unique = append(s.ads, link.Ad()), append(s.unique, link.Unique)
		}
		s.links = nil
		s.verdicts, err = rd.Ledger.Verdicts(rd.ctx, rd.Publisher, rd.Open, s.ads)
		return err
	})
}
