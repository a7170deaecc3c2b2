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
