package admission

import (
	"testing"
	"time"
)

func TestAssuredWorkGoesFirstAndIsNotRefusedWithTheRest(t *testing.T) {
	var q Queue
	now, key, others := time.Unix(1, 0), NewAssuredNetwork(), make([]*Network, 1000)
	add := func(r Resource, reader *Reader, age time.Duration) *Job {
		j := &Job{Ticket: Ticket{Reader: reader, Arrived: now.Add(-age), Deadline: now.Add(time.Minute)}, Cost: time.Millisecond}
		q.Add(r, j)
		return j
	}
	for i := range others {
		others[i] = NewNetwork(1)
	}
	shed := 0
	for range 30 {
		for _, r := range []Resource{CPU, Disk} {
			for _, n := range others {
				add(r, &n.Others, 2*Timely)
			}
			own := add(r, &key.Others, 0)
			if got, verdict := q.Next(r, now); got != own || verdict != Start {
				t.Fatalf("the %v's next job is not the assured one, or has the verdict %v", r, verdict)
			}
			for j, verdict := q.Next(r, now); j != nil; j, verdict = q.Next(r, now) {
				if verdict == Shed {
					shed++
				}
			}
		}
		now = now.Add(100 * time.Millisecond)
	}
	if shed == 0 {
		t.Error("it was no overload")
	}

	for range 10 {
		add(Bulk, &key.Others, 0)
	}
	waiting := add(Bulk, &others[0].Others, 0)
	first, _ := q.Next(Bulk, now)
	if second, _ := q.Next(Bulk, now); first != waiting && second != waiting {
		t.Error("a key's bulk work keeps all others' waiting")
	}
}

func TestTurnsAreShortOnlyWhileAssuredWorkMeetsABacklog(t *testing.T) {
	s, now, assured := &Scheduler{queue: State{Cores: 1}}, time.Unix(100, 0), &NewAssuredNetwork().Others
	want := func(short bool, when string) {
		t.Helper()
		if got := s.loopStint(now); (got == Stint) != short {
			t.Errorf("%s, a stint is %v", when, got)
		}
	}
	s.hurry.note(new(Reader), 2*Timely, now)
	want(false, "with only a backlog")
	s.hurry.note(assured, 0, now)
	want(true, "with both")
	now = now.Add(2 * calm)
	s.hurry.note(assured, 0, now)
	want(false, "once the backlog has gone")
}
