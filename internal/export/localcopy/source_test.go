package localcopy

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/hushdex/hushdex/internal/export"
)

// A cuttingWriter drops the connection once it has sent some bytes of a body.
type cuttingWriter struct {
	http.ResponseWriter
	left int
}

func (w *cuttingWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	if w.left -= n; n < len(p) {
		w.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// cutting serves parts a piece at a time. spoil may replace their bytes.
func (m *mockExport) cutting(spoil func([]byte) []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if file, found := m.files.Load(r.URL.Path); found && strings.Contains(r.URL.Path, "/entries/") {
			http.ServeContent(&cuttingWriter{w, 2 * leastProgress}, r, "", time.Time{}, bytes.NewReader(spoil(file.([]byte))))
		} else {
			m.ServeHTTP(w, r)
		}
	})
}

func TestAPartThatKeepsBreakingOffIsFetchedOnce(t *testing.T) {
	t.Parallel()
	m := newMockExport(1<<14, 1, 1<<20, "")
	c, _ := start(t, Options{From: serveMock(t, m.cutting(bytes.Clone)), Dir: t.TempDir()})
	await(t, func() bool {
		return c.Ready() == nil || testutil.ToFloat64(c.source.received) > 1.2*float64(m.head.Base.EntryBytes)
	})
	if c.Ready() != nil {
		t.Fatalf("%v bytes have come for a base of %d", testutil.ToFloat64(c.source.received), m.head.Base.EntryBytes)
	}
	m.expectAll(t, c, 1)
}

func TestWhatACacheGaveBeforeItBrokeOffCanOnlyDelayAPart(t *testing.T) {
	t.Parallel()
	m := newMockExport(1<<14, 1, 1<<20, "")
	junk := m.cutting(func(file []byte) []byte { return make([]byte, len(file)) })
	cache := serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") != "" {
			panic(http.ErrAbortHandler)
		}
		junk.ServeHTTP(w, r)
	}))
	c, _ := start(t, Options{From: serveMock(t, m.cutting(bytes.Clone)), Files: cache, Dir: t.TempDir()})
	m.expectAll(t, c, 1)
}

func TestAHeadThatFailsIsNextAskedForOnANewConnection(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	var refusing atomic.Pointer[string]
	var again atomic.Bool
	c, _ := start(t, Options{Dir: t.TempDir(), From: serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first := refusing.CompareAndSwap(nil, &r.RemoteAddr); first || *refusing.Load() == r.RemoteAddr {
			again.Store(!first)
			http.Error(w, "cut off", http.StatusServiceUnavailable)
		} else {
			m.ServeHTTP(w, r)
		}
	}))})
	if await(t, func() bool { return again.Load() || c.Ready() == nil }); again.Load() {
		t.Error("the copy stays with an exporter that refuses")
	}
}

func TestOneStray404CostsACopyNothing(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	newer := m.head
	newer.Base = new(*m.head.Base)
	newer.Base.Number++
	var heads, strays atomic.Int64
	c, _ := start(t, Options{Dir: t.TempDir(), From: serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == export.HeadPath && heads.Add(1) == 2:
			(&mockExport{key: m.key, head: newer}).ServeHTTP(w, r)
		case r.Method == http.MethodGet && heads.Load() <= 2:
			strays.Add(1)
			http.NotFound(w, r)
		default:
			m.ServeHTTP(w, r)
		}
	}))})
	if m.expectAll(t, c, 1); strays.Load() == 0 || testutil.ToFloat64(c.restarts) > 0 {
		t.Errorf("after %d stray replies the copy has started over %v times", strays.Load(), testutil.ToFloat64(c.restarts))
	}
}
