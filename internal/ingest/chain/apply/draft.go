package apply

import (
	"cmp"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
)

// StepAge keeps a slow publisher's first advertisements from waiting for a step to fill.
const StepAge = 250 * time.Millisecond

// A draft is the step that is being filled.
type draft struct {
	steps.Step
	// last is the job of the last op.
	last *job
	// runOf holds the run of each context's live generation, counted from 1.
	runOf map[backlog.ContextKey]uint32
	// copies is about what nodes add to its size, with the records that they store beside small contexts' entries.
	copies int
	// The step ends once its work reaches mostWork.
	mostWork limits.Work
	begun    time.Time
	// segments is how many of the backlog's the step finishes.
	segments int
}

func newDraft(r *round.Round) *draft {
	return &draft{runOf: map[backlog.ContextKey]uint32{}, begun: r.Now(), mostWork: r.Throttle.StepWork()}
}

// room returns how many more entries of a size end the step.
func (d *draft) room(stride int) int {
	return max(min((limits.StepBytes-d.Size)/stride+1, int(d.mostWork-d.Work)), 1)
}

// isFull reports whether the draft should be sent. One that may not be cut takes nothing after its span.
func (d *draft) isFull(r *round.Round) bool {
	return d.RefusedWhole != nil || d.Size+d.copies >= limits.StepBytes || d.Work >= d.mostWork ||
		len(d.Ops) >= r.Throttle.StepOps() || r.Now().Sub(d.begun) >= StepAge
}

// add puts j in the step or, if resume is set, a piece of it. smallLimit is the most entries of a small context.
func (d *draft) add(j *job, entries index.Run, resume []byte, smallLimit uint64) {
	if d.last != j || d.Ops[len(d.Ops)-1].Action != j.op.Action {
		d.Ops, d.last = append(d.Ops, j.op), j
		d.Size, d.Work = d.Size+j.op.Ad.Size()+len(j.op.Reason), d.Work+limits.AdWork
	}
	op := &d.Ops[len(d.Ops)-1]
	op.Resume = resume
	d.Removes = d.Removes || op.Ad.Remove && (op.Action == wire.Apply || op.Action == wire.Defer)
	if op.Action == wire.Apply && op.Ad.Remove {
		if run := d.runOf[j.context]; run != 0 {
			d.Runs[run-1].Removed = true
			delete(d.runOf, j.context)
		}
		d.Removals = append(d.Removals, repeats.Removal{Context: repeats.Context(j.context), Stamp: j.stamp})
	}
	if len(entries.Data) == 0 {
		return
	}
	if d.runOf[j.context] == 0 {
		origin := repeats.Origin{Context: repeats.Context(j.context), Stamp: j.stamp, Continues: op.Continues}
		d.Runs = append(d.Runs, steps.Run{Origin: origin, ValueSize: entries.ValueSize})
		d.runOf[j.context] = uint32(len(d.Runs))
	}
	op.Run, op.Hashes = d.runOf[j.context], op.Hashes+uint64(entries.Len())
	run := &d.Runs[op.Run-1]
	run.Unfinished = resume != nil
	run.Parts, d.Size, d.Work = append(run.Parts, entries.Data), d.Size+len(entries.Data), d.Work+limits.Work(entries.Len())
	if !op.Continues && op.Hashes <= smallLimit {
		d.copies += entries.Len() * wire.RecordSize(op.Ad.ContextID, op.Ad.Metadata)
	}
}

// add puts j in the draft or, if resume is set, a piece of it, and sends the draft once that is full.
func (b *builder) add(j *job, entries index.Run, resume []byte) error {
	d := b.draft
	d.add(j, entries, resume, b.round.Chain.SmallLimit)
	j.op.Continues, b.effects.Deferred = true, b.effects.Deferred || j.op.Action == wire.Defer
	if b.outlook != nil && j.fetches() {
		b.outlook.NoteStored(j.context.Short(), j.place)
	}
	if j.op.Action == wire.Refetch {
		j.op.From = resume
	} else if resume == nil {
		d.Finishes++
		b.steps.FinishOne()
	}
	if b.span != nil && d.Size >= limits.StepBytes {
		return round.Blockedf(j.op.Ad.CID, "%w", errTooWide)
	}
	if d.isFull(b.round) {
		return b.flushOps()
	}
	return nil
}

// commitOps is flushOps, and then waits for all steps.
func (b *builder) commitOps() error { return cmp.Or(b.flushOps(), b.steps.Await()) }

// flushOps sends the draft, unless it is empty or in the middle of a span.
func (b *builder) flushOps() error {
	if len(b.draft.Ops) == 0 || b.span != nil {
		return nil
	}
	return b.flush()
}

// flush sends the draft and starts another. If other chains are waiting for a turn, they go first.
func (b *builder) flush() error {
	d, turn := b.draft, b.round.Turn
	if turn.Busy() && len(d.Ops) > 0 { // or thousands of backlogs could all queue at the catalog, ahead of any new advertisement
		if err := b.takeTurn(); err != nil {
			return err
		}
	}
	if d.Refetches() {
		b.steps.SetRefetchFailure("")
	} else if len(d.Ops) > 0 {
		b.steps.Resume()
	}
	if from := b.backlog; d.segments > 0 {
		d.Committed = func() { from.Drop(d.segments) }
	}
	err := b.steps.Send(&d.Step)
	if len(d.Ops) > 0 {
		turn.SetBusy()
	}
	if err == nil && turn.Wanted() && (!b.hasPieces() || !b.budget.WindDown()) {
		b.draft, err = &draft{}, b.steps.Await()
		b.giveTurn()
		if err == nil && !d.AtHead && d.Size > limits.LightWork && len(b.jobs) > 0 {
			err = b.takeTurn()
		}
	}
	b.draft = newDraft(b.round)
	return err
}
