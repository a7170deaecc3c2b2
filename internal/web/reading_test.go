package web

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

// A burst of pings that takes under a stint had no turn to take, however many connections sent one.
func TestAServerThatIsBehindMakesShortFloodsOfFramesTakeTurns(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		for _, test := range []struct {
			waited          time.Duration
			jobs, takesTurn bool
		}{{0, false, false}, {admission.Timely, true, false}, {admission.Timely, false, true}} {
			c, began := &Conn{server: s.Server, socket: new(socket.Conn)}, time.Now()
			(*socketOwner)(c).Received(began.Add(-test.waited), began, true)
			for range 20 {
				time.Sleep(RequestCost)
				c.queued = test.jobs
				c.step()
			}
			if c.working.After(began) != test.takesTurn {
				t.Errorf("%+v was not so", test)
			}
		}
	})
}
