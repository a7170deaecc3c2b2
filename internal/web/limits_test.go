package web

import (
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullServerEndsNoFirstRequestWhileItsAddressHasOtherConnections(t *testing.T) {
	run(t, false, func(_ *testing.T, s *testServer) {
		s.conns.limit = 50
		first := s.dial().send(get("/after?5000"))
		for range s.conns.limit - 1 {
			c := s.dial()
			c.send(get("/p")).want(200, "GET /p? ")
			c.send(get("/after?5000"))
		}
		var fresh []*rawClient
		for range 20 {
			fresh = append(fresh, s.dial())
			synctest.Wait()
		}
		for _, c := range fresh {
			c.send(get("/p")).want(200, "GET /p? ")
		}
		first.want(200, "late")
	})
}

func TestAServerFullOfLightAddressesMakesTheNextWait(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		s.conns.limit = 20
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := range s.conns.limit + 1 {
			c := s.dialAs(fmt.Sprint("192.0.2.", i)).send(get("/after?5005"))
			clients.Go(func() { c.want(200, "late") })
		}
		began := time.Now()
		if s.dialAs("198.51.100.7").send(get("/p")).want(200, "GET /p? "); time.Since(began) < 5*time.Second {
			t.Error("it did not wait for room")
		}
	})
}

// A spentListener is out of descriptors until a time.
type spentListener struct {
	net.Listener
	until time.Time
}

func (l spentListener) Accept() (net.Conn, error) {
	if time.Now().After(l.until) {
		return nil, net.ErrClosed
	}
	return nil, syscall.EMFILE
}

func TestOutOfDescriptorsOnlyIdleConnectionsAreClosed(t *testing.T) {
	run(t, false, func(_ *testing.T, s *testServer) {
		busy, idle := s.dial().send(get("/after?5000")), s.dial()
		must(0, s.Serve(spentListener{until: time.Now().Add(3 * time.Second)}))
		idle.wantEnd(0)
		busy.want(200, "late")
	})
}

func TestTheServersOwnDelayDoesNotCountAgainstARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, Config{Handler: func(r *Request) {
			if r.Path == "/empty" {
				time.Sleep(2 * readTimeout)
			}
			answer(r)
		}}, true)
		c := s.dialFrames()
		c.ask(1, "/p", false)
		c.ask(3, "/empty", true)
		_ = c.WriteData(1, true, []byte("body")) // a failure shows in what is heard
		time.Sleep(2 * readTimeout)
		c.want(t, "3:204|end|1:200|POST /p? body|end")
	})
}

// A client repeats a request only on a connection that has had an answer.
func TestAFullServerWaitsForASlowClientsFirstRequestWhileItsAddressHasOtherConnections(t *testing.T) {
	run(t, false, func(_ *testing.T, s *testServer) {
		s.conns.limit = 50
		slow := s.dial()
		time.Sleep(2 * quietAfter)
		for range s.conns.limit + 20 {
			c := s.dial()
			c.send(get("/p")).want(200, "GET /p? ")
			c.send(get("/after?5000"))
		}
		slow.send(get("/p")).want(200, "GET /p? ")
	})
}
