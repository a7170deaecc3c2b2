package web

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// places is a Guarantee with room for as many connections as its capacity.
type places chan struct{}

func (p places) Join() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}

func (p places) Leave()                                          { <-p }
func (p places) Draw(time.Duration, time.Time) *admission.Reader { return nil }

func TestAGuaranteedConnectionIsNotClosedToMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one := make(places, 1)
		s := start(t, Config{Handler: func(r *Request) {
			if r.Path == "/keyed" {
				r.Conn.Guarantee(one)
			}
			answer(r)
		}}, false)
		s.conns.limit = 20
		kept, surplus := s.dial(), s.dial()
		kept.send(get("/keyed")).want(200, "GET /keyed? ")
		surplus.send(get("/keyed")).want(200, "GET /keyed? ")
		for range 2 * s.conns.limit {
			time.Sleep(time.Millisecond)
			s.dial().send(get("/p")).want(200, "GET /p? ")
		}
		surplus.wantEnd(0)
		kept.send(get("/p")).want(200, "GET /p? ")
		kept.Close()
		if synctest.Wait(); len(one) > 0 {
			t.Error("its place has not been given back")
		}
	})
}
