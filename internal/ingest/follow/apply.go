package follow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/ingest/ledger"
	"github.com/hushdex/hushdex/internal/ingest/publisher"
	"github.com/hushdex/hushdex/internal/seal"
)

const (
	// Entries are fetched ahead of their use: at most this many pieces, and about this many bytes.
	fetchesAhead = 16
	bytesAhead   = 2 << 20
	// refusalPatience is how long a publisher must keep refusing entries before they count as withdrawn.
	refusalPatience = 2 * time.Second
)

// A job is one advertisement on its way into steps.
type job struct {
	op      ledger.Op
	context contextKey
	read    ReadEntries
	sealer  *seal.EntrySealer
	// The next piece to use is the one at cursor, less its first used hashes.
	cursor publisher.Cursor
	used   int

	// fetched is nil until a fetch is started. The fields below it are the fetch's until it returns.
	fetched func()
	piece   publisher.Piece
	err     error
	// confirmed is whether the publisher served another block between two refusals of this one.
	confirmed bool
	retried   bool
}

func (j *job) fetches() bool { return j.op.Action == ledger.Apply && j.op.Ad.Entries.Defined() }

func resumeAt(cursor publisher.Cursor, used int) []byte {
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
	// planned[0] and planned[1] hold the contexts that this segment and the one before
	// it touch. They cover for steps that the ledger has yet to see, and it checks the guess.
	planned [2]map[contextKey]outlook

	// jobs are what is left of the present segment, and later are the segments after it.
	jobs  []*job
	later []segment
	// next is later[0].
	next *batch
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
	a.next = a.load(a.later[0])
	defer func() { a.next.loaded() }()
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

func (a *applier) load(s segment) *batch {
	b := &batch{}
	b.ads, b.readErr = a.backlog.read(s)
	b.loaded = a.Runtime.Start(func() { b.verdicts, b.askErr = a.Ledger.Verdicts(a.ctx, a.Publisher, a.Open, b.ads) })
	return b
}

func (a *applier) applySegment() error {
	present := a.next
	if present.loaded(); present.readErr != nil {
		return a.spoilt(present.readErr)
	} else if present.askErr != nil {
		return present.askErr
	}
	if a.later, a.kept = a.later[1:], nil; len(a.later) > 0 {
		a.next = a.load(a.later[0])
	}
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
	a.planned = [2]map[contextKey]outlook{{}, a.planned[0]}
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
		o, ok := a.planned[0][j.context]
		if !ok {
			o = a.planned[1][j.context]
		}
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

// ingest adds all of one advertisement to steps.
func (a *applier) ingest(j *job) error {
	if !j.fetches() {
		return a.add(j, nil, nil)
	}
	for {
		piece, err := a.await(j)
		if err := cmp.Or(err, a.ctx.Err()); err != nil {
			return err
		}
		if j.err != nil {
			return a.failed(j, j.err)
		}
		at, used := j.cursor, min(j.used, len(piece.Hashes))
		var resume []byte
		if len(piece.Next) > 0 {
			j.cursor, j.used, resume = piece.Next, 0, resumeAt(piece.Next, 0)
			a.fetch(j)
		}
		for hashes := piece.Hashes[used:]; ; {
			n, err := a.room(j, hashes)
			if err != nil {
				return hitchAt(j.op.Ad.CID, "sealing advertisement %s: %w", j.op.Ad.CID, err)
			}
			if n == len(hashes) {
				if err := a.add(j, hashes, resume); err != nil || resume == nil {
					return err
				}
				break
			}
			used += n
			if err := a.add(j, hashes[:n], resumeAt(at, used)); err != nil {
				return err
			}
			hashes = hashes[n:]
		}
	}
}

// await returns j's next piece, or leaves the reason in j.err. It keeps the fetches for the jobs after j going.
func (a *applier) await(j *job) (publisher.Piece, error) {
	if err := a.turn.prepare(a.ctx); err != nil {
		return publisher.Piece{}, err
	}
	if j.fetched == nil {
		a.fetch(j)
	}
	for _, next := range a.jobs[1:min(len(a.jobs), 4*a.window)] {
		if len(a.fetches) < a.window && next.fetched == nil && next.fetches() {
			a.fetch(next)
		}
	}
	if !a.turn.soon(j.fetched) {
		// Neither other chains nor this one's earlier advertisements should wait for it.
		a.turn.give()
		if len(a.draft.Ops) > 0 {
			if err := a.flush(); err != nil {
				return publisher.Piece{}, err
			}
		}
	}
	j.fetched()
	a.fetches = slices.DeleteFunc(a.fetches, func(other *job) bool { return other == j })
	piece, size := j.piece, 1
	j.piece = publisher.Piece{}
	for _, h := range piece.Hashes {
		size += 2 * len(h) // it took about as much again to fetch
	}
	a.window = max(min(2*a.window, fetchesAhead, bytesAhead/size), 2)
	return piece, a.turn.take(a.ctx)
}

func (a *applier) fetch(j *job) {
	if j.read == nil {
		j.read = a.Source.Entries(j.op.Ad.Entries)
	}
	ad := j.op.Ad.CID
	confirm := a.withdrawing || ad == a.refused && a.Runtime.Now().Sub(a.refusedSince) >= refusalPatience
	a.fetches = append(a.fetches, j)
	j.fetched = a.Runtime.Start(func() {
		j.piece, j.err = j.read(a.ctx, j.cursor)
		if confirm && errors.Is(j.err, publisher.ErrRefused) {
			if _, err := a.Source.Advertisement(a.ctx, ad); err == nil {
				j.piece, j.err = j.read(a.ctx, j.cursor)
				j.confirmed = errors.Is(j.err, publisher.ErrRefused)
			}
		}
	})
}

// failed decides what becomes of an advertisement whose next piece could not be read.
func (a *applier) failed(j *job, err error) error {
	ad := j.op.Ad.CID
	hopeless := errors.Is(err, publisher.ErrMalformed) || errors.Is(err, publisher.ErrLimit)
	refused := errors.Is(err, publisher.ErrRefused)
	switch {
	case hopeless && !j.op.Continues:
		a.unplan(j)
		j.op = ledger.Op{Action: ledger.Reject, Ad: ledger.Ad{CID: ad, Invalid: reason(fmt.Errorf("entries: %w", err))}}
		return a.add(j, nil, nil)
	case refused && j.confirmed:
		if removed, err := a.removedLater(j); err != nil {
			return a.spoilt(err)
		} else if removed {
			a.unplan(j)
			a.withdrawing = true
			j.op = ledger.Op{Action: ledger.Supersede, Ad: j.op.Ad, Reason: "its entries are refused, and a later advertisement removes its context"}
			return a.add(j, nil, nil)
		}
	case refused && a.withdrawing && !j.retried:
		j.fetched, j.retried = nil, true // it was fetched ahead, without being confirmed
		return a.ingest(j)
	}
	if !refused {
		a.refused = cid.Undef
	} else if a.refused != ad {
		a.refused, a.refusedSince = ad, a.Runtime.Now()
	}
	return hitchAt(ad, "fetching the entries of advertisement %s: %w", ad, err)
}

// unplan withdraws the guess that j's entries will be there for later jobs to reuse.
func (a *applier) unplan(j *job) {
	a.planned[0][j.context] = outlook{removed: true}
	for _, next := range a.jobs[1:] {
		if next.context == j.context && next.op.Action == ledger.Reuse {
			next.op.Action = ledger.Apply
		}
	}
}

// removedLater reports whether a sound advertisement after j removes its context.
func (a *applier) removedLater(j *job) (bool, error) {
	for _, next := range a.jobs[1:] {
		if next.context == j.context && next.op.Action == ledger.Apply && next.op.Ad.Remove {
			return true, nil
		}
	}
	if a.kept == nil {
		a.kept = map[contextKey]bool{}
		for _, next := range a.jobs {
			a.kept[next.context] = true
		}
		if err := a.backlog.findRemovals(a.later, a.kept); err != nil {
			return false, err
		}
	}
	return !a.kept[j.context], nil
}
