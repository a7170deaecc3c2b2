package web

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// The handler waits as an exporter's does for a file of a base, which gives up after 15 s.
func TestKnownIssueSlowReadersAtSeveralAddressesKeepADownloadWaiting(t *testing.T) {
	for addresses, delays := range map[int]bool{1: false, 16: true} {
		synctest.Test(t, func(t *testing.T) {
			const size, readers, patience = 1 << 20, 64, 15 * time.Second
			s := start(t, Config{Handler: Standard(reservingHandler(size), RequestCost)}, false)
			took := make(chan time.Duration, readers+1)
			download := func(from string, rate int) time.Duration {
				began, c := time.Now(), s.dialAs(from).send(get("/"))
				_, _ = io.CopyN(io.Discard, slowReader{c.Conn, rate}, size) // Only the wait matters.
				_ = c.Close()
				return time.Since(began)
			}
			for i := range readers {
				go func() { took <- download(fmt.Sprint("192.0.2.", i%addresses+1), 5_000) }()
				time.Sleep(10 * time.Millisecond)
			}
			if waited := download("198.51.100.1", 10*size); waited > patience != delays {
				t.Errorf("beside %d addresses a download takes %v: if the bug is gone, take it out of docs/known-issues.md", addresses, waited)
			} else {
				t.Logf("beside %d addresses a download takes %v", addresses, waited)
			}
			for range readers {
				<-took
			}
		})
	}
}
