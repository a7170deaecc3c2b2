// Package list reads a list of rejected advertisements.
//
// The ledger lists the advertisements that a chain has rejected for want of permission. Once that is given, they
// are fetched by name into a backlog, and applied like any other. So the chain is not walked again.
package list

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// fetchesAtOnce is how many listed advertisements are asked for at the same time, unless the publisher's pace allows more.
const fetchesAtOnce = 16

// A Reader is how far a list has been taken into its backlog. It is a reading.Reader.
type Reader struct {
	// through is the Sequence up to which the ledger has named advertisements, and unfetched are the last of those.
	through   uint64
	unfetched []cid.Cid
	// unnamed counts those that follow, up to Sequence counted.
	unnamed, counted uint64
	search           inherited.Search
}

// StartOver implements reading.Reader.
func (l *Reader) StartOver() { *l = Reader{} }

// Read applies the list that the round's scope names.
func (l *Reader) Read(r *reading.Round) (err error) {
	if err := r.CheckBarred(); err != nil {
		return err
	}
	r.Steps.ResumeUnlessBlocked()
	if l.through, err = l.search.Run(r.Round, r.Walks, max(l.through, r.Chain.Lists[0].Through)); err != nil {
		return err
	}
	stuck := l.fetchRest(r)
	cutShort := errors.Is(stuck, round.ErrPaused)
	if round.Failed(stuck) && !cutShort {
		return stuck
	}
	if stuck != nil {
		if err := l.countRest(r); err != nil {
			return err
		}
	}
	r.Steps.SetLag(r.Backlog.Len() + l.left())
	if cutShort {
		return l.applyPart(r)
	}
	if err := cmp.Or(l.apply(r), stuck); err != nil {
		return err
	}
	r.Steps.ReachHead()
	return r.Steps.Commit(wire.Advance{AtHead: true, Through: l.through})
}

func (l *Reader) apply(r *reading.Round) error {
	err := r.Applier.Backlog(false, l.left())
	if r.Applier.Effects().Discarded {
		l.StartOver()
	}
	return err
}

// applyPart goes as far as it can without the rest of the list, which may have the removal that ends a wait or a gap.
func (l *Reader) applyPart(r *reading.Round) error {
	if r.Steps.Progress().Gap.End == 0 {
		if err := r.Steps.Drain(l.apply(r)); round.Failed(err) {
			return err
		}
	}
	return cmp.Or(r.Report(false), round.ErrPaused)
}

// left counts the listed advertisements that are not in the backlog.
func (l *Reader) left() uint64 { return uint64(len(l.unfetched)) + l.unnamed }

// countRest counts up to the list's end.
func (l *Reader) countRest(r *reading.Round) error {
	for more := true; more; {
		page, err := r.Ledger.Listed(r.Ctx, r.Publisher, r.Open, max(l.counted, l.through))
		if err != nil {
			return err
		}
		l.counted, l.unnamed, more = page.Through, l.unnamed+uint64(len(page.Ads)), page.More && !r.TimeIsUp()
	}
	return nil
}

// fetchRest adds the rest of the list to the backlog, up to an advertisement that cannot be fetched. It leaves half of the round's time for applying them.
func (l *Reader) fetchRest(r *reading.Round) error {
	atOnce, until := fetchesAtOnce, r.Began.Add(r.Until.Sub(r.Began)/2)
	if r.Shortcuts != nil {
		atOnce = max(atOnce, r.Shortcuts.Pace().Most)
	}
	for more := true; more || len(l.unfetched) > 0; {
		if len(l.unfetched) == 0 {
			page, err := r.Ledger.Listed(r.Ctx, r.Publisher, r.Open, l.through)
			if err != nil {
				return err
			}
			l.through, l.unfetched, more = page.Through, page.Ads, page.More
			if l.unnamed -= min(l.unnamed, uint64(len(page.Ads))); l.through >= l.counted || !more {
				l.unnamed = 0
			}
			continue
		}
		ads, stuck := fetchAll(r, l.unfetched[:min(len(l.unfetched), atOnce)])
		if err := add(r, ads); err != nil {
			return err
		}
		if l.unfetched = l.unfetched[len(ads):]; stuck != nil {
			if err := passOrWait(r, l.unfetched[0], stuck); err != nil {
				return err
			}
			l.unfetched = l.unfetched[1:]
		}
		if r.Now().After(until) && (more || len(l.unfetched) > 0) {
			return round.ErrPaused
		}
	}
	return nil
}

// fetchAll returns advertisements in order, up to the first that fails.
func fetchAll(r *reading.Round, ids []cid.Cid) (wire.Ads, error) {
	ads, failures, tasks := make(wire.Ads, len(ids)), make([]error, len(ids)), []func(){}
	for i, id := range ids {
		tasks = append(tasks, r.Runtime.Start(func() { ads[i], failures[i] = r.Fetch(id) }))
	}
	for _, wait := range tasks {
		wait()
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return ads[:i], failures[i]
	}
	return ads, nil
}

// add adds advertisements to the backlog. One that another chain has applied has overtaken all before it.
func add(r *reading.Round, ads wire.Ads) error {
	if len(ads) == 0 {
		return nil
	}
	verdicts, err := r.Verdicts(ads)
	if err != nil {
		return err
	}
	var kept wire.Ads
	var removals []backlog.ContextKey
	for i, v := range verdicts {
		if v.By != "" {
			r.Backlog.Clear()
			kept, removals = nil, nil
		}
		if kept = append(kept, ads[i]); ads[i].Remove && !v.Done && v.Action == wire.Apply {
			removals = append(removals, backlog.KeyOf(&ads[i]))
		}
	}
	if err := r.Backlog.Add(kept, removals); err != nil {
		return round.Blockedf(cid.Undef, "%w", err)
	}
	return nil
}

// passOrWait is for a listed advertisement that cannot be fetched. The list goes on only if it need not be.
func passOrWait(r *reading.Round, id cid.Cid, cause error) error {
	v, err := r.VerdictOn(id)
	if err != nil || v.Done {
		return err
	}
	if v.By != "" {
		return add(r, wire.Ads{{CID: id}})
	}
	return round.Blockedf(id, "fetching advertisement %s, which was rejected before: %w; if it is gone for good, `hushdex provider skip %s` leaves it out", id, cause, r.Publisher)
}

// NearGoal is false: the live chain does not outrun a list.
func (*Reader) NearGoal() bool { return false }
