package client

import (
	"bytes"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func TestALargeAnswerOnASlowLinkIsNotCrowdedOutByItsCopies(t *testing.T) {
	for _, firstByte := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			x := newFakeIndex(t)
			link := make(chan struct{}, 1)
			var stalls atomic.Bool
			x.respond = func(w http.ResponseWriter, r *http.Request, _ int, queries []lookup.Query) {
				var frame bytes.Buffer
				x.send(&frame, honest(queries))
				time.Sleep(firstByte)
				const parts = 100 // which take half of the timeout
				for part := range slices.Chunk(frame.Bytes(), frame.Len()/parts) {
					link <- struct{}{}
					time.Sleep(DefaultTimeout / 2 / parts)
					<-link
					if _, err := w.Write(part); err != nil || http.NewResponseController(w).Flush() != nil {
						return
					}
					if stalls.Swap(false) {
						<-r.Context().Done()
					}
				}
			}
			for _, stalling := range []bool{false, true} { // the first answer to begin may never end
				stalls.Store(stalling)
				c := x.client(0, Options{Candidates: stored})
				x.wantTruth(c, 0)
				c.Close()
				time.Sleep(time.Second)
			}
		})
	}
}

func TestALargeAnswerThatCannotArriveInTimeIsTakenFromAnotherServer(t *testing.T) {
	for _, others := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			x := newFakeIndex(t)
			var asked atomic.Int32
			x.respond = func(w http.ResponseWriter, _ *http.Request, _ int, queries []lookup.Query) {
				var frame bytes.Buffer
				x.send(&frame, honest(queries))
				if asked.Add(1) > 1 {
					w.Write(frame.Bytes())
					return
				}
				time.Sleep(others) // a copy may be asked for before the first byte
				const parts = 200
				for part := range slices.Chunk(frame.Bytes(), frame.Len()/parts) {
					if _, err := w.Write(part); err != nil || http.NewResponseController(w).Flush() != nil {
						return
					}
					time.Sleep(2 * DefaultTimeout / parts)
				}
			}
			c := x.client(0, Options{Candidates: stored})
			x.wantTruth(c, 0)
			c.Close()
			time.Sleep(2 * DefaultTimeout)
		})
	}
}
