package load

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
)

func TestAppsTakeNoFailureForAnAnswer(t *testing.T) {
	t.Run("apps", func(t *testing.T) { testApps(t, false) })
	t.Run("browsers", func(t *testing.T) { testApps(t, true) })
}

func testApps(t *testing.T, browsers bool) {
	hash := make(seal.ContentHash, synth.MultihashSize)
	frame := func(answers ...lookup.Answer) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			var b lookup.Builder
			for _, a := range answers {
				b.Add(a)
			}
			w.Header().Set("Content-Type", lookup.ContentType)
			w.Write(b.AppendFrame(nil, lookup.Header{Format: index.Compact, Keys: 1000}))
		}
	}
	garbage := func(key index.Key) lookup.Answer {
		return lookup.Answer{Entries: []lookup.Entry{{Key: key, Value: make([]byte, 16), Context: make([]byte, 60), Provider: make([]byte, 60)}}}
	}

	var respond atomic.Pointer[http.HandlerFunc]
	respond.Store(new(frame(lookup.Answer{})))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == lookup.LayoutPath {
			fmt.Fprint(w, `{"keys":1000}`)
			return
		}
		if body, _ := io.ReadAll(r.Body); (r.ProtoMajor == 2) != browsers || int64(len(body)) != r.ContentLength || r.Header.Get("Content-Type") != lookup.ContentType {
			t.Errorf("a request by %s with %d bytes and the headers %v", r.Proto, len(body), r.Header)
		}
		(*respond.Load())(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	apps, err := NewApps(ReaderOptions{Find: []string{server.URL}, Apps: 2, Browsers: browsers})
	if err != nil {
		t.Fatal(err)
	}
	defer apps.Close()
	if err := apps.Ready(t.Context()); err != nil {
		t.Fatal(err)
	}

	for _, c := range []struct {
		name    string
		respond http.HandlerFunc
		want    outcome
	}{
		{"an empty bucket", frame(lookup.Answer{}), timely},
		{"only other candidates", frame(garbage(index.Key{1})), timely},
		{"an entry that does not open", frame(garbage(hash.Second().Key())), wrong},
		{"a frame without the answer", frame(), wrong},
		{"an answer to another query", frame(lookup.Answer{ID: 1}), wrong},
		{"overloaded", frame(lookup.Answer{Status: lookup.Overloaded}), refused},
		{"too large", frame(lookup.Answer{Status: lookup.TooLarge}), failed},
		{"a proxy's 503", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, refused},
		{"a 404", http.NotFound, failed},
		{"a hang-up", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, failed},
		{"a reset", func(w http.ResponseWriter, _ *http.Request) {
			conn, _, err := http.NewResponseController(w).Hijack()
			if err != nil { // as with HTTP/2
				panic(http.ErrAbortHandler)
			}
			if err := conn.(*net.TCPConn).SetLinger(0); err != nil {
				t.Error(err)
			}
			conn.Close()
		}, failed},
		{"an answer in many frames of HTTP/2", frame(lookup.Answer{Entries: slices.Repeat(garbage(index.Key{1}).Entries, 5000)}), timely},
		{"the last answer of a connection", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Connection", "close")
			frame(lookup.Answer{})(w, r)
		}, timely},
		{"an answer on the other connection", frame(lookup.Answer{}), timely},
		{"an answer after that", frame(lookup.Answer{}), timely},
	} {
		respond.Store(&c.respond)
		done := make(chan error)
		apps.Find(hash, func(_ check.Answer, err error) { done <- err })
		if err := <-done; classify(err) != c.want || errors.Is(err, ErrDisconnected) != ((c.name == "a hang-up" || c.name == "a reset") && !browsers) {
			t.Errorf("%s: outcome %d, want %d: %v", c.name, classify(err), c.want, err)
		}
	}
}
