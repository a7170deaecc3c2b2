package web

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

func TestOneAddressCannotFillAGate(t *testing.T) {
	const limit = 32
	g, flooder, other := NewGate(limit), new(admission.Reader), new(admission.Reader)
	entered := 0
	for ; g.Enter(flooder); entered++ {
	}
	if entered != limit/2 || !g.Enter(other) {
		t.Errorf("one address got %d of %d places, or another got none", entered, limit)
	}
	for range entered {
		g.Leave(flooder)
	}
	if g.Leave(other); g.total != 0 || len(g.open) != 0 {
		t.Errorf("%d places are still taken, by %d addresses", g.total, len(g.open))
	}
}

func TestHandlersThatOutliveTheirConnectionsAreBoundedByAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		s := start(t, Config{Handler: Standard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				running.Add(1)
				time.Sleep(time.Hour)
			}
		}), RequestCost)}, true)
		s.conns.maxHeld = 2 * MaxHeld
		for range maxHandlers/2/maxStreams + 2 {
			c := s.dialFrames()
			for i := range uint32(maxStreams) {
				c.ask(2*i+1, "/slow", true)
			}
			time.Sleep(time.Second / 10)
			if heard := c.hear(); heard != "" && !strings.Contains(heard, ":429|This server runs 8192") {
				t.Fatalf("heard %.100q", heard)
			}
			c.conn.Close()
		}
		if running.Load() != maxHandlers/2 {
			t.Errorf("one address has %d handlers", running.Load())
		}
		c, url := s.client()
		r, err := c.Get(url)
		wantResponse(t, r, err, 200, "")
	})
}
