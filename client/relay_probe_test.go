package client

import (
	"net/http"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// An answerAfter is a transport that answers 204 once it has been called.
type answerAfter func()

func (f answerAfter) RoundTrip(*http.Request) (*http.Response, error) {
	f()
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestARelayThatIsAvoidedJustAsItsProbeEndsIsProbedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const races = 1000
		var r *relay
		g, left := newFakeGateway(t), races
		avoidOnceUp := func(spinning chan<- struct{}) {
			close(spinning)
			for spins := 1; r.down.Load(); spins++ {
				if spins%100_000 == 0 {
					runtime.Gosched()
				}
			}
			r.avoid()
		}
		r = g.client(0, Options{Relays: []string{"http://127.0.0.1/a", "http://127.0.0.1/b"}, Pin: g.pin(3, 8).String(), Transport: answerAfter(func() {
			if left--; left > 0 {
				spinning := make(chan struct{})
				go avoidOnceUp(spinning)
				<-spinning
			}
		})}).relays.all[0]
		r.avoid()
		if time.Sleep(2 * races * downFor); r.down.Load() {
			t.Errorf("it is down for good after %d probes", races-left)
		}
	})
}
