package web

import (
	"net/netip"
	"strconv"
	"sync/atomic"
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

func (p places) HasFloor() bool                                  { return true }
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

// A revocable is a Guarantee that can end.
type revocable struct {
	places
	revoked atomic.Bool
}

func (r *revocable) HasFloor() bool { return !r.revoked.Load() }

// startGuaranteeing returns a server that gives g to /keyed, and tells any other request whether its connection goes first.
func startGuaranteeing(t *testing.T, g Guarantee, proxies ...netip.Prefix) *testServer {
	return start(t, Config{TrustedProxies: proxies, Handler: func(r *Request) {
		if r.Path == "/keyed" {
			r.Conn.Guarantee(g)
		}
		r.Response.Send(okHead, strconv.AppendBool(nil, r.Conn.ReadsFirst() || r.Conn.guaranteed() != nil), true)
	}}, false)
}

func TestAGuaranteeEndsWithItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &revocable{places: make(places, 2)}
		s := startGuaranteeing(t, g)
		s.conns.limit = 20
		busy, idle := s.dial(), s.dial()
		busy.send(get("/keyed")).want(200, "true")
		idle.send(get("/keyed")).want(200, "true")
		g.revoked.Store(true)
		busy.send(get("/p")).want(200, "false")
		for range 2 * s.conns.limit {
			time.Sleep(time.Millisecond)
			s.dial().send(get("/p")).want(200, "false")
		}
		idle.wantEnd(0)
	})
}

func TestStrangersBehindAProxyInheritNoGuarantee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := startGuaranteeing(t, make(places, 1), netip.MustParsePrefix("0.0.0.0/0")).dial()
		shared.send(get("/keyed")).want(200, "false")
		shared.send(get("/p")).want(200, "false")
	})
}
