package web

import (
	"fmt"
	"io"
	"net/http"
	"sync"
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

// reservingHandler waits for memory and then reads a file, as an exporter does for a part of a base.
func reservingHandler(size int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for ; ; time.Sleep(100 * time.Millisecond) {
			if release, ok := ReserveSpareMemory(r, 0.4, size); ok {
				time.Sleep(20 * time.Millisecond)
				release()
				w.Write(noise[:size])
				return
			}
		}
	})
}

// The sizes are a quarter of an exporter's.
func TestSlowDownloadsAtAFewAddressesLeaveRoomForAFastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, addresses, each = 1 << 20, 3, 12
		s := start(t, Config{Handler: Standard(reservingHandler(size), RequestCost)}, false)
		s.conns.maxHeld = 64 << 20
		var slow sync.WaitGroup
		download := func(c *rawClient, rate int) {
			_, _ = io.CopyN(io.Discard, slowReader{c.Conn, rate}, size) // Only the wait matters.
			_ = c.Close()
		}
		for i := range addresses * each {
			c := s.dialAs(fmt.Sprint("192.0.2.", i/each+1)).send(get("/"))
			if slow.Go(func() { download(c, 5_000) }); i%each == each-1 {
				time.Sleep(time.Second)
			}
		}
		began := time.Now()
		for range each {
			download(s.dialAs("198.51.100.1").send(get("/")), 10*size)
		}
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("the fast downloads took %v", took)
		}
		slow.Wait()
	})
}
