package apply

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/download"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
)

// A forecast is what a context will have once the steps planned so far are committed.
type forecast struct {
	// removed means that the links that the ledger knows of will be gone.
	removed bool
	links   []cid.Cid
}

// forecasts hold the contexts that the present batch and those before it touch, newest first.
// They cover for steps that the ledger has yet to see, and it checks the guess.
type forecasts [1 + BatchesAhead]map[backlog.ContextKey]forecast

func (f *forecasts) beginBatch() {
	copy(f[1:], f[:])
	f[0] = map[backlog.ContextKey]forecast{}
}

func (f *forecasts) of(context backlog.ContextKey) forecast {
	for _, touched := range f {
		if o, ok := touched[context]; ok {
			return o
		}
	}
	return forecast{}
}

func (f *forecasts) remove(context backlog.ContextKey) { f[0][context] = forecast{removed: true} }

// plan makes a job of each advertisement of a batch that an earlier round has not committed.
func (b *builder) plan(present *batch) {
	if b.span == nil { // or the ledger has yet to see all of it
		b.planned.beginBatch()
	}
	// The ledger may have forgotten some of what the chain has gone past, and a list keeps what it has only passed.
	passed := present.indexOf(b.round.Chain.Cursor)
	for i := range present.ads {
		ad, v := &present.ads[i], &present.verdicts[i]
		if b.placed++; v.Done || i <= passed {
			b.steps.FinishOne()
			continue
		}
		j := &job{
			op: wire.Op{Action: v.Action, Ad: *ad}, context: backlog.KeyOf(ad), place: b.placed, stamp: v.Stamp,
			live: v.Live, skipped: v.Skipped, mayPostpone: v.MayPostpone, theirs: gapOf(b.round.Publisher, v),
		}
		b.jobs = append(b.jobs, j)
		switch {
		case v.Action == wire.Supersede:
			j.op.Reason = inherited.SupersedeReason
		case !v.Action.Changes():
		case ad.Remove:
			b.planned.remove(j.context)
		case ad.Entries.Defined():
			b.planEntries(j)
		}
	}
}

// planEntries decides whether j's entries must be fetched, and from where on.
func (b *builder) planEntries(j *job) {
	o, ad := b.planned.of(j.context), &j.op.Ad
	switch partial := &b.round.Chain.Partial; {
	case ad.CID == partial.Ad:
		j.op.Action, j.op.Continues, j.from = wire.Apply, true, download.DecodePlace(partial.Resume)
	case slices.Contains(o.links, ad.Entries):
		j.op.Action = wire.Reuse
	case o.removed:
		j.op.Action = wire.Apply
	}
	o.links = append(o.links[max(len(o.links)-backlog.SegmentAds, 0):], ad.Entries)
	b.planned[0][j.context] = o
}

// unplan withdraws the guess that j's entries will be there for later jobs to reuse.
func (b *builder) unplan(j *job) {
	b.planned.remove(j.context)
	for _, next := range b.jobs[1:] {
		if next.context == j.context && next.op.Action == wire.Reuse {
			next.op.Action = wire.Apply
		}
	}
}

// removedLater reports whether a sound advertisement after j removes a context: its own, or that of its notice.
func (b *builder) removedLater(j *job, context backlog.ContextKey) (bool, error) {
	for _, next := range b.jobs[slices.Index(b.jobs, j)+1:] {
		if next.context == context && next.op.Action == wire.Apply && next.op.Ad.Remove {
			return true, nil
		}
	}
	if b.kept == nil {
		b.kept = map[backlog.ContextKey]bool{}
		for _, next := range b.jobs {
			b.kept[next.context], b.kept[noticeKeyOf(&next.op.Ad)] = true, true
		}
		if err := b.backlog.FindRemovals(b.later, b.kept); err != nil {
			return false, err
		}
	}
	return !b.kept[context], nil
}
