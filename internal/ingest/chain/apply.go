package chain

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/seal"
)

// batchesAhead is how many segments are put to the ledger before their turn. Its answer waits
// for the steps sent before the question, which takes longer than fetching a segment's entries.
const batchesAhead = 3

// A job is one advertisement on its way into steps.
type job struct {
	op      ledger.Op
	context contextKey
	read    ReadEntries
	sealer  *seal.EntrySealer
	// The next piece to use is the one at cursor, less its first used hashes.
	cursor fetch.Cursor
	used   int

	// fetched is nil until a fetch is started. The fields below it are the fetch's until it returns.
	fetched func()
	piece   fetch.Piece
	err     error
	// confirmed is whether the publisher served another block between two refusals of this one.
	confirmed bool
	retried   bool
}

func (j *job) fetches() bool { return j.op.Action == ledger.Apply && j.op.Ad.Entries.Defined() }

func resumeAt(cursor fetch.Cursor, used int) []byte {
	return append(codec.AppendCount(nil, used), cursor...)
}

// An applier turns the backlog into steps.
type applier struct {
	*round
	draft *step
	// window is how many fetches may be under way.
	window int
	// withdrawing is set once the publisher has shown that it drops the entries of what it removes.
	withdrawing bool
	// planned holds the contexts that this segment and those before it touch, newest first.
	// They cover for steps that the ledger has yet to see, and it checks the guess.
	planned [1 + batchesAhead]map[contextKey]outlook

	// jobs are what is left of the present segment, and later are the segments after it.
	jobs  []*job
	later []segment
	// ahead holds the first few of later.
	ahead []*batch
	// kept holds the contexts of jobs that no later segment removes. It is nil until needed.
	kept map[contextKey]bool
}

// An outlook is what a context will have once the steps planned so far are committed.
type outlook struct {
	// removed means that the links that the ledger knows of will be gone.
	removed bool
	links   []cid.Cid
}

// apply commits the backlog, oldest first.
func (r *round) apply() error {
	if r.backlog.ads == 0 {
		return nil
	}
	a := &applier{round: r, draft: r.newStep(), window: 2, later: r.backlog.segments}
	r.progress.Lag = r.backlog.ads
	if r.stuck != nil {
		r.progress.Lag += r.stuck.found.ads
	}
	a.loadAhead()
	defer func() {
		for _, b := range a.ahead {
			b.loaded()
		}
	}()
	for len(a.later) > 0 {
		if err := a.applySegment(); isHitch(err) && len(a.draft.Ops) > 0 {
			return cmp.Or(a.flush(), err)
		} else if err != nil {
			return err
		}
		a.draft.segments++
	}
	if r.stuck == nil {
		r.reachHead()
		a.draft.AtHead, r.settled = true, true
	}
	return a.flush()
}

// A batch is a segment that is being put to the ledger.
type batch struct {
	ads     ledger.Ads
	readErr error
	// The fields below are a task's until loaded returns.
	loaded   func()
	verdicts []ledger.Verdict
	askErr   error
}

func (a *applier) loadAhead() {
	for _, s := range a.later[len(a.ahead):min(len(a.later), batchesAhead)] {
		b := &batch{}
		b.ads, b.readErr = a.backlog.read(s)
		b.loaded = a.Runtime.Start(func() { b.verdicts, b.askErr = a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, b.ads) })
		a.ahead = append(a.ahead, b)
	}
}

func (a *applier) applySegment() error {
	present := a.ahead[0]
	present.loaded()
	if present.readErr != nil {
		return a.spoilt(present.readErr)
	} else if present.askErr != nil {
		return present.askErr
	}
	a.later, a.ahead, a.kept = a.later[1:], slices.Delete(a.ahead, 0, 1), nil
	a.loadAhead()
	for a.plan(present.ads, present.verdicts); len(a.jobs) > 0; a.jobs = a.jobs[1:] {
		if a.jobs[0].op.Ad.CID == a.barrier && len(a.draft.Ops) > 0 {
			if err := a.flush(); err != nil {
				return err
			}
		}
		if err := a.ingest(a.jobs[0]); err != nil {
			return err
		}
		a.jobs[0] = nil
	}
	return nil
}

// spoilt gives up a backlog that cannot be read. The next round walks again.
func (a *applier) spoilt(err error) error {
	failed := a.land(0)
	a.backlog.clear()
	a.draft = a.newStep()
	return cmp.Or(failed, hitchAt(cid.Undef, "%w", err))
}

// plan makes a job of each advertisement that an earlier round has not committed.
func (a *applier) plan(ads ledger.Ads, verdicts []ledger.Verdict) {
	copy(a.planned[1:], a.planned[:])
	a.planned[0] = map[contextKey]outlook{}
	for i, ad := range ads {
		if verdicts[i].Done {
			a.progress.Lag--
			continue
		}
		j := &job{op: ledger.Op{Action: verdicts[i].Action, Ad: ad}, context: keyOf(&ad)}
		a.jobs = append(a.jobs, j)
		if j.op.Action == ledger.Reject || j.op.Action == ledger.Pass || !ad.Remove && !ad.Entries.Defined() {
			continue
		}
		o := a.outlook(j.context)
		switch {
		case ad.Remove:
			a.planned[0][j.context] = outlook{removed: true}
			continue
		case ad.CID == a.chain.Partial.Ad:
			r := codec.NewReader(a.chain.Partial.Resume)
			j.op.Action, j.op.Continues = ledger.Apply, true
			j.used, j.cursor = int(codec.Uint[uint32](r)), r.Rest()
		case slices.Contains(o.links, ad.Entries):
			j.op.Action = ledger.Reuse
		case o.removed:
			j.op.Action = ledger.Apply
		}
		o.links = append(o.links[max(len(o.links)-segmentAds, 0):], ad.Entries)
		a.planned[0][j.context] = o
	}
}

func (a *applier) outlook(context contextKey) outlook {
	for _, touched := range a.planned {
		if o, ok := touched[context]; ok {
			return o
		}
	}
	return outlook{}
}
