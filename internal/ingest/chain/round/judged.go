package round

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

const (
	// stretchesKept is how many stretches' verdicts are kept: about as many as are wanted before a backlog's first step.
	stretchesKept = 4
	// keptFor is how long they are used. Like any verdict they are hints, and an old one would more often get a step refused.
	keptFor = time.Second
)

// Judged keeps the verdicts on the last advertisements that a round's walk has found. Those are the first
// to be applied, and no step has changed anything for them yet, so the ledger need not be asked again.
type Judged struct{ stretches []judgedStretch }

type judgedStretch struct {
	at       time.Time
	verdicts map[cid.Cid]wire.Verdict
}

// Keep takes one verdict for each of ads. It leaves out those that another chain has a part in.
func (j *Judged) Keep(now time.Time, ads wire.Ads, verdicts []wire.Verdict) {
	s := judgedStretch{now, make(map[cid.Cid]wire.Verdict, len(ads))}
	for i := range ads {
		if v := &verdicts[i]; ads[i].Invalid == "" && v.By == "" && v.Action.Changes() {
			s.verdicts[ads[i].CID] = *v
		}
	}
	j.stretches = append(j.stretches[max(len(j.stretches)-stretchesKept+1, 0):], s)
}

// Of returns a verdict for each of ads, or nil if any is lacking.
func (j *Judged) Of(now time.Time, ads wire.Ads) []wire.Verdict {
	j.stretches = slices.DeleteFunc(j.stretches, func(s judgedStretch) bool { return now.Sub(s.at) > keptFor })
	if len(j.stretches) == 0 {
		return nil
	}
	verdicts := make([]wire.Verdict, 0, len(ads))
	for i := range ads {
		for _, s := range j.stretches {
			if v, kept := s.verdicts[ads[i].CID]; kept {
				verdicts = append(verdicts, v)
				break
			}
		}
		if len(verdicts) == i {
			return nil
		}
	}
	return verdicts
}

// Forget is called before the round's first advertisements go into steps.
func (j *Judged) Forget() { j.stretches = nil }
