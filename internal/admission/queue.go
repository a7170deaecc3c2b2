package admission

import (
	"cmp"
	"slices"
	"time"
)

// A Queue orders waiting work. Addresses that have had little go first. The others get equal
// amounts of work, and within one of them a request moves forward by its reader's limit.
// The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	light line[T]
	// heavy has a line for each heavy address that waits. Few can, since each has had much work.
	heavy []*line[T]
	// fair is what the line that was served last had been served before. A new line starts there.
	fair  Cost
	spare *line[T]
}

type line[T any] struct {
	address *Account
	served  Cost
	// waiting is a binary heap by place. container/heap would allocate for each entry.
	waiting []waiter[T]
}

type waiter[T any] struct {
	value T
	work  Cost
	place time.Duration
}

var origin = time.Now()

// Push adds work that arrived at some time.
func (q *Queue[T]) Push(r Rank, work Cost, arrived time.Time, value T) {
	w := waiter[T]{value, work, arrived.Sub(origin)}
	if r.heavy == nil {
		q.light.push(w)
		return
	}
	at := slices.IndexFunc(q.heavy, func(l *line[T]) bool { return l.address == r.heavy })
	if at < 0 {
		l := q.spare
		if l == nil {
			l = new(line[T])
		}
		l.address, l.served = r.heavy, q.fair
		at, q.heavy, q.spare = len(q.heavy), append(q.heavy, l), nil
	}
	w.place -= r.Limit
	q.heavy[at].push(w)
}

// Empty reports whether nothing waits.
func (q *Queue[T]) Empty() bool { return len(q.light.waiting) == 0 && len(q.heavy) == 0 }

// Pop removes the work that is next. The queue must not be empty.
func (q *Queue[T]) Pop() (T, Cost) {
	if len(q.light.waiting) > 0 {
		w := q.light.pop()
		return w.value, w.work
	}
	l := slices.MinFunc(q.heavy, func(a, b *line[T]) int { return cmp.Compare(a.served, b.served) })
	w := l.pop()
	q.fair = l.served
	l.served += w.work
	if len(l.waiting) == 0 {
		q.heavy, q.spare = slices.DeleteFunc(q.heavy, func(other *line[T]) bool { return other == l }), l
	}
	return w.value, w.work
}

func (l *line[T]) push(w waiter[T]) {
	h := append(l.waiting, w)
	for i := len(h) - 1; i > 0 && h[i].place < h[(i-1)/2].place; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	l.waiting = h
}

func (l *line[T]) pop() waiter[T] {
	h, last := l.waiting, len(l.waiting)-1
	first := h[0]
	h[0] = h[last]
	clear(h[last:])
	l.waiting = h[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].place < h[child].place {
			child++
		}
		if h[i].place <= h[child].place {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	return first
}
