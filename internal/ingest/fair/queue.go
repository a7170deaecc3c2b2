// Package fair orders the chains that wait for something, so that a quiet one does not wait behind busy ones.
package fair

import (
	"container/heap"
	"container/list"
	"time"
)

const (
	// leastRest is how long a chain must have rested to go ahead of others.
	leastRest = time.Second
	// One place in restedOneIn goes to the chain that has rested longest. So many such chains cannot starve the others either.
	restedOneIn = 4
)

// A Queue is first in, first out, except that a share of its places goes to whoever had rested longest before joining it.
// Its zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	arrived list.List
	rested  byRest[T]
	// passed counts the places given in order of arrival, since the last that was not.
	passed int
}

// A Place is that of one value in a Queue.
type Place[T any] struct {
	value T
	rest  time.Duration
	// element is nil once it has left. index is that in Queue.rested, or -1.
	element *list.Element
	index   int
}

// Len returns how many wait.
func (q *Queue[T]) Len() int { return q.arrived.Len() }

// Push adds a value for a chain that has had nothing to do for some time.
func (q *Queue[T]) Push(value T, rest time.Duration) *Place[T] {
	p := &Place[T]{value: value, rest: rest, index: -1}
	if p.element = q.arrived.PushBack(p); rest >= leastRest {
		heap.Push(&q.rested, p)
	}
	return p
}

// Pop removes the next value from a queue that is not empty.
func (q *Queue[T]) Pop() T {
	next := q.arrived.Front().Value.(*Place[T])
	if q.passed++; q.passed >= restedOneIn && len(q.rested) > 0 {
		next, q.passed = q.rested[0], 0
	}
	q.Remove(next)
	return next.value
}

// Remove takes a place out of the queue, and reports whether it was still in it.
func (q *Queue[T]) Remove(p *Place[T]) bool {
	if p.element == nil {
		return false
	}
	q.arrived.Remove(p.element)
	if p.element = nil; p.index >= 0 {
		heap.Remove(&q.rested, p.index)
	}
	return true
}

// byRest is a heap with the longest rest on top.
type byRest[T any] []*Place[T]

func (h byRest[T]) Len() int           { return len(h) }
func (h byRest[T]) Less(i, j int) bool { return h[i].rest > h[j].rest }

func (h byRest[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byRest[T]) Push(x any) {
	p := x.(*Place[T])
	p.index, *h = len(*h), append(*h, p)
}

func (h *byRest[T]) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}
