package exporter

import (
	"net/http"
	"net/http/httptest"
	"testing"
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
