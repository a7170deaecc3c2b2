package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestJobsPauseOnlyWhileAnOverloadKeepsTheLogFromTheCore(t *testing.T) {
	for name, test := range map[string]struct {
		sinceRefusal, turn, behindFor, want time.Duration
	}{
		"the log is behind":          {0, Timely, time.Hour, maxPause},
		"the log catches up":         {0, Timely, Timely, Timely},
		"refusals have just stopped": {Patience, Timely, time.Hour, maxPause},
		"the log is not behind":      {0, Timely, 0, 0},
		"the log waits for the disk": {0, Stint, time.Hour, 0},
		"there is no overload":       {time.Minute, Timely, time.Hour, 0},
	} {
		for entry, work := range map[string]func(*Scheduler, *Pass){
			"a worker":        func(s *Scheduler, _ *Pass) { s.Wait(pauseTicket(), 0) },
			"a finished read": func(s *Scheduler, p *Pass) { s.Fetched(p) },
			"a round": func(s *Scheduler, p *Pass) {
				s.SubmitRound(p, p.Now, []*Job{{Ticket: pauseTicket(), Task: make(turn, 1)}})
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				s, began := NewScheduler(nil), time.Now()
				defer s.Close()
				s.GiveWayTo(func() bool { return time.Since(began) < test.behindFor })
				s.refusedAt.Store(began.Add(-test.sinceRefusal).UnixNano())
				for range 2 { // no pause follows another at once
					s.noteTurn(test.turn, time.Now())
					p := Begin(time.Now())
					work(s, p)
					p.End()
				}
				if waited := time.Since(began); waited != test.want {
					t.Errorf("if %s, %s waits %v, want %v", name, entry, waited, test.want)
				}
			})
		}
	}
}

func pauseTicket() Ticket {
	return Ticket{Reader: new(Reader), Arrived: time.Now(), Deadline: time.Now().Add(time.Second)}
}
