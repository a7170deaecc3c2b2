package ahead

import (
	"slices"
	"sort"
)

// maxWaiting bounds the stretches that wait. Each takes about 300 bytes.
const maxWaiting = 8192

// A queue orders the stretches that wait for a fetch, by how soon a walk will need them.
// Those from before the present round are due: they lie under its head, and its walk meets the newest first.
// The others are for the next round, and start as they come.
type queue struct {
	waiting []*stretch // sorted by number
	running int
	// Stretches are numbered up to last. Those up to lastBefore are from before the round, and those up to lastDue are due.
	last, lastBefore, lastDue uint64
	// halted is set from when the publisher fails to answer until a walk gets further.
	halted bool
	// offers counts new starting points, of which one in 1<<thinned is taken.
	offers, thinned uint
}

func (q *queue) nextNumber() uint64    { q.last++; return q.last }
func (q *queue) beginRound()           { q.lastBefore, q.lastDue = q.last, q.last }
func (q *queue) isDue(s *stretch) bool { return s.number <= q.lastDue }
func (q *queue) isEmpty() bool         { return len(q.waiting) == 0 }

// reach is for a stretch that the walk has come to. Older ones lie below it, although they may have been heard of only in this round.
func (q *queue) reach(s *stretch) { q.lastDue = max(q.lastDue, s.number) }

// upTo counts the waiting stretches up to a number.
func (q *queue) upTo(number uint64) int {
	return sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].number > number })
}

func (q *queue) put(s *stretch) { q.waiting = slices.Insert(q.waiting, q.upTo(s.number), s) }

func (q *queue) remove(s *stretch) {
	for i := q.upTo(s.number) - 1; i >= 0 && q.waiting[i].number == s.number; i-- {
		if q.waiting[i] == s {
			q.waiting = slices.Delete(q.waiting, i, i+1)
			return
		}
	}
}

// first returns the stretch to start next among those that may, or nil.
func (q *queue) first(may func(*stretch) bool) *stretch {
	due := q.upTo(q.lastDue)
	for _, s := range slices.Backward(q.waiting[:due]) {
		if may(s) {
			return s
		}
	}
	if i := slices.IndexFunc(q.waiting[due:], may); i >= 0 {
		return q.waiting[due+i]
	}
	return nil
}

func (q *queue) keep(wanted func(*stretch) bool) {
	q.waiting = slices.DeleteFunc(q.waiting, func(s *stretch) bool { return !wanted(s) })
	if len(q.waiting) < maxWaiting/4 {
		q.thinned = 0
	}
}

// admits reports whether a new starting point is to be taken.
func (q *queue) admits() bool {
	q.offers++
	return q.offers%(1<<q.thinned) == 0
}

// thin makes room in a full queue, and returns the stretches that it has dropped. Half as many are taken from then on,
// so that the starting points stay evenly spread however long a round takes.
func (q *queue) thin() (dropped []*stretch) {
	if len(q.waiting) <= maxWaiting {
		return nil
	}
	kept := q.waiting[:0]
	for i, s := range q.waiting {
		if i%2 == 0 {
			kept = append(kept, s)
		} else {
			dropped = append(dropped, s)
		}
	}
	q.waiting, q.thinned = kept, q.thinned+1
	return dropped
}
