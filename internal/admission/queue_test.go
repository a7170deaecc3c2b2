package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestAQueueServesLightAddressesFirstAndHeavyOnesEqually(t *testing.T) {
	var q Queue[string]
	now, dear, cheap := time.Now(), Rank{heavy: new(Account)}, Rank{heavy: new(Account)}
	for range 1000 {
		q.Push(dear, 30, now, "dear")
		q.Push(cheap, 10, now, "cheap")
	}
	q.Push(Rank{}, 1, now.Add(time.Second), "light")
	if first, _ := q.Pop(); first != "light" {
		t.Errorf("%s went first", first)
	}
	got := map[string]Cost{}
	for range 400 {
		name, work := q.Pop()
		got[name] += work
	}
	if got["dear"] != 3000 || got["cheap"] != 3000 {
		t.Errorf("the work done is %v", got)
	}
}

func TestWithinAnAddressARequestMovesForwardByItsLimit(t *testing.T) {
	var q Queue[time.Duration]
	var waiting []time.Duration
	random, address, start := rand.New(rand.NewPCG(1, 2)), new(Account), time.Now()
	for step := range 5000 {
		if q.Empty() != (len(waiting) == 0) {
			t.Fatalf("with %d waiting, Empty is %v", len(waiting), q.Empty())
		}
		if q.Empty() || random.IntN(2) == 0 {
			arrived, limit := time.Duration(step), time.Duration(random.IntN(100))
			q.Push(Rank{limit, address}, 1, start.Add(arrived), arrived-limit)
			waiting = append(waiting, arrived-limit)
			continue
		}
		slices.Sort(waiting)
		if got, _ := q.Pop(); got != waiting[0] {
			t.Fatalf("step %d: got %d, want %d", step, got, waiting[0])
		}
		waiting = waiting[1:]
	}
}
