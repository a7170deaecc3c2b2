package web

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestDownloadsThatWaitForSpareMemoryAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, downloads = 1 << 20, 40
		var s *testServer
		s = start(t, Config{Handler: Standard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for !HasSpareMemory(r, 0.5) {
				time.Sleep(time.Second)
			}
			w.Write(noise[:size])
			if held := s.conns.held.Load(); held > s.conns.maxHeld*3/4 {
				t.Errorf("%d bytes are held", held)
			}
		}), RequestCost)}, false)
		got := make(chan int64)
		for i := range downloads {
			c := s.dialAs(fmt.Sprint("192.0.2.", i%8+1)).send(get("/"))
			go func() {
				n, _ := io.CopyN(io.Discard, slowReader{c.Conn, 50_000}, size)
				_ = c.Close()
				got <- n
			}()
			time.Sleep(10 * time.Millisecond)
		}
		for range downloads {
			if n := <-got; n < size {
				t.Errorf("a download was cut off after %d bytes", n)
			}
		}
	})
}
