package exporter

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyTheRestOfAFileIsServedAsARange(t *testing.T) {
	for wanted, want := range map[string]string{
		"bytes=2-": "cd", "bytes=3-": "d", "": "abcd", "bytes=4-": "abcd", "bytes=1-2": "abcd", "bytes=-1": "abcd", "bytes=-1-": "abcd", "bytes=1-,2-": "abcd",
	} {
		r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		r.Header.Set("Range", wanted)
		if got := string(wantedPart(w, r, []byte("abcd"))); got != want || (w.Code == http.StatusPartialContent) != (len(want) < 4) {
			t.Errorf("%q gives %d and %q", wanted, w.Code, got)
		}
	}
}

func TestARequestThatHasEndedItsTurnHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 20
		var waiting atomic.Int64
		nextSync := make(chan struct{})
		h := inTurns(newTurns(1, 1), memoryForRepairs, func(_ context.Context, _ *series, _ *http.Request, _ http.Header, endTurn func()) ([]byte, error) {
			endTurn()
			waiting.Add(1)
			<-nextSync
			return nil, nil
		})
		for range requests {
			go func() { _, _ = h(t.Context(), nil, httptest.NewRequest(http.MethodPost, "/", nil), nil) }()
		}
		if synctest.Wait(); waiting.Load() != requests {
			t.Errorf("%d of %d requests wait for the same sync", waiting.Load(), requests)
		}
		close(nextSync)
		synctest.Wait()
	})
}
