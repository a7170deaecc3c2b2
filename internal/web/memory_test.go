package web

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestManyAddressesThatReadSlowlyOrNeverLeaveMemoryForASmallerAnswer(t *testing.T) {
	for _, bytesPerSecond := range []int{0, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			s := start(t, Config{Handler: func(r *Request) {
				if n := must(strconv.Atoi(r.RawQuery)); r.Conn.TryHold(n) {
					r.Conn.Hold(-n)
					r.Response.Send(okHead, noise[:n], true)
				} else {
					r.Conn.server.fail(r.Response, http.StatusTooManyRequests, "no memory")
				}
			}}, false)
			for i := range 20 {
				c := s.dialAs(fmt.Sprint("192.0.2.", i+1)).send(get(fmt.Sprint("/?", max(4_000_000>>(i/2), 100_000))))
				if bytesPerSecond > 0 {
					go io.Copy(io.Discard, slowReader{c.Conn, bytesPerSecond}) //nolint:errcheck // it ends with the connection
				}
			}
			time.Sleep(2 * stallAfter)
			s.dialAs("198.51.100.7").send(get("/?1000000")).want(200, string(noise[:1000000]))
		})
	}
}

func TestAPanicEndsOnlyItsConnection(t *testing.T) {
	for _, secure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := start(t, Config{Handler: func(r *Request) {
				if r.Path == "/panic" {
					panic("a bug")
				}
				answer(r)
			}}, secure)
			c, url := s.client()
			if r, err := c.Get(url + "/panic"); err == nil {
				t.Error("it got ", r.Status, r.Body.Close())
			}
			r, err := c.Get(url + "/noise?9") //nolint:bodyclose // wantResponse does
			wantResponse(t, r, err, 200, string(noise[:9]))
		})
	}
}

// holding keeps so many bytes for 5 s before it answers at /hold.
func holding(r *Request) {
	if c := r.Conn; r.Path == "/hold" {
		n := must(strconv.Atoi(r.RawQuery))
		c.Hold(n)
		time.AfterFunc(5*time.Second, func() { c.Hold(-n) })
		r.Path, r.RawQuery = "/after", "5000"
	}
	answer(r)
}

func TestTheAddressThatHoldsTheMostPaysFirstHoweverItIsSpread(t *testing.T) {
	for _, connections := range []int{50, 80} { // past the room for large answers, and past all
		synctest.Test(t, func(t *testing.T) {
			s := start(t, Config{Handler: holding}, false)
			other := s.dialAs("198.51.100.7").send(get("/hold?1000000"))
			for range connections {
				s.dial().send(get("/hold?250000"))
			}
			if s.conns.held.Load() < s.conns.maxHeld {
				s.dialAs("198.51.100.8").send(get("/large?9")).want(200, string(noise[:9]))
			}
			other.want(200, "late")
		})
	}
}
