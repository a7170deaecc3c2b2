package chain

import (
	"errors"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// absences holds, by advertisement, the block for which the publisher has answered nothing but "not found", and since when.
type absences map[cid.Cid]failure

// An attempt is one request for a block.
type attempt struct {
	asked, answered time.Time
	err             error
}

// note takes an attempt for an advertisement or, at a cursor, for its entries. It reports whether that block has now been missing for failureGrace.
func (m *absences) note(ad cid.Cid, at fetch.Cursor, try attempt) (lasted bool) {
	known, missing := (*m)[ad], errors.Is(try.err, fetch.ErrMissing)
	switch same := known.is(ad, at); {
	case missing && same && !fetch.NewlyMissing(try.err):
		if retried, ok := errors.AsType[*fetch.RetriedError](try.err); ok { // A rate limit may do that to every request.
			(*m)[ad] = failure{ad, known.at, known.since.Add(retried.For)}
		}
		return try.asked.Sub(known.since) >= failureGrace
	case missing && *m == nil:
		*m = absences{ad: {ad, string(at), try.answered}}
	case missing:
		(*m)[ad] = failure{ad, string(at), try.answered}
	case same:
		delete(*m, ad)
	}
	return false
}

// forgetAbsences is for a publisher that has failed in some other way. It may be slow to bring any block back.
func (f *Follower) forgetAbsences() {
	f.missingEntries, f.missingAds = nil, nil
	for _, p := range f.refilling.passes {
		p.lackingSince = time.Time{}
	}
	for _, side := range f.sides {
		side.forgetAbsences()
	}
}

// adStaysMissing is note for an advertisement that this round has asked for.
func (r *round) adStaysMissing(ad cid.Cid, err error) bool {
	return r.missingAds.note(ad, nil, attempt{r.began, r.Runtime.Now(), err})
}

// findMoreMissing asks for the first entries of the batch's later advertisements, while the present one's grace runs.
// A publisher that lacks one block often lacks thousands, whose graces would otherwise run one after another.
func (a *applier) findMoreMissing() {
	jobs := slices.DeleteFunc(slices.Clone(a.jobs[1:]), func(j *job) bool {
		_, known := a.missingEntries[j.op.Ad.CID]
		return known || !j.fetches()
	})
	a.turn.give()
	began := a.Runtime.Now()
	for some := range slices.Chunk(jobs, fetchesAtOnce) {
		tries, tasks := make([]attempt, len(some)), make([]func(), len(some))
		for i, j := range some {
			tasks[i] = a.Runtime.Start(func() {
				_, tries[i].err = a.Source.Entries(j.op.Ad.Entries, fetch.Once)(a.fetching, nil)
				tries[i].answered = a.Runtime.Now()
			})
		}
		for i, j := range some {
			tasks[i]()
			a.missingEntries.note(j.op.Ad.CID, nil, tries[i])
		}
		if a.Runtime.Now().Sub(began) >= failureGrace {
			return
		}
	}
}
