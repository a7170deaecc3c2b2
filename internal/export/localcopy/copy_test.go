package localcopy

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	benchEntries = flag.Int("entries", 1<<24, "how many entries BenchmarkDownload has")
	benchPieces  = flag.Int("pieces", 64, "how many pieces they are in, which must be a power of two")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A mockExport has one base of one context, whose keys are spread evenly, and no changes.
type mockExport struct {
	key     ed25519.PrivateKey
	head    export.Head
	entries int
	files   sync.Map
	fetched atomic.Int64
}

var (
	mockMark    = replication.Mark{Position: 9, Epoch: 2}
	mockRecords = index.Change{
		Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}, Contexts: []index.Context{{Generation: 1, Provider: 1, Sealed: []byte("context")}},
	}
)

func (m *mockExport) keyOf(i int) (k index.Key) {
	step, noise := (1<<64-1)/uint64(m.entries), uint64(i+1)*0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(k[:], uint64(i)*step+step/2+noise%(step/4))
	binary.BigEndian.PutUint32(k[8:], uint32(noise>>20))
	return k
}

// newMockExport cuts each piece into parts of about partSize bytes. Its files' IDs start with a prefix.
func newMockExport(entries, pieces, partSize int, prefix string) *mockExport {
	m := &mockExport{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), entries: entries}
	series, start := export.Series{ID: "s", Cluster: 7, Format: index.Compact, Start: mockMark}, export.Place{Mark: mockMark}
	base := &export.Base{
		Plan:        export.Plan{ID: "plan", Number: 1, From: start, Stride: index.Slots / pieces},
		RecordFiles: 1, Newest: 1, LastRecords: "records", ReadAt: export.Marks{mockMark}, EntryBytes: int64(entries) * 29,
	}
	m.head = export.Head{Series: series, Last: start, First: 1, Base: base}
	put := func(name string, header any, items ...[]byte) {
		m.files.Store("/"+name, export.Sign(m.key, name, header, items...))
	}
	put(series.BaseFolder(1).Records(0), export.Records{Link: export.Link{ID: "records", Follows: "plan"}, Done: true}, mockRecords.Append(nil))

	var building sync.WaitGroup
	turns := make(chan struct{}, runtime.GOMAXPROCS(0))
	for n, span := range base.Pieces(allSlots) {
		turns <- struct{}{}
		building.Go(func() {
			defer func() { <-turns }()
			change, run := mockRecords, index.Run{Generation: 1, ValueSize: 16}
			for i := n * (entries / pieces); i < (n+1)*(entries/pieces); i++ {
				k := m.keyOf(i)
				run.Data = append(append(append(run.Data, k[:]...), k[:]...), "seal"...)
			}
			change.Runs = []index.Run{run}
			s := must(filestore.Options{CacheBytes: 1}.Open(vfs.NewMem(), "store", slog.New(slog.DiscardHandler)))
			defer s.Close()
			must(0, s.Apply(store.Update{Changes: []index.Change{change}, State: store.State{Position: mockMark.Position}}))
			view := s.View()
			defer view.Release()
			for number, last := 0, (export.Part{Link: export.Link{ID: "records"}, Next: index.Cursor{Key: span.Range().First}}); !last.Done; number++ {
				last.Link, last.Oldest = export.Link{ID: fmt.Sprint(prefix, number), Follows: last.ID, ReadAt: base.ReadAt}, mockMark.Position
				var pages [][]byte
				for len(pages) < 8 && !last.Done {
					page := must(view.Export(last.Next, span.Last, partSize/8))
					pages, last.Next, last.Done = append(pages, page.Data), page.Next, page.Done
				}
				put(series.BaseFolder(1).Part(span.First, number), last, pages...)
			}
		})
	}
	building.Wait()
	return m
}

func (m *mockExport) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == export.HeadPath {
		w.Write(export.Sign(m.key, export.HeadName(must(io.ReadAll(r.Body))), m.head))
	} else if file, found := m.files.Load(r.URL.Path); found {
		m.fetched.Add(1)
		w.Header().Set("Content-Length", fmt.Sprint(len(file.([]byte))))
		w.Write(file.([]byte))
	} else {
		http.NotFound(w, r)
	}
}

func serveMock(t testing.TB, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

// start runs a copy until stop is called, which returns the error of Run.
func start(t testing.TB, o Options) (c *Copy, stop func() error) {
	o.Log = slog.New(slog.DiscardHandler)
	c = must(Open(t.Context(), o))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- c.Run(ctx, must(net.Listen("tcp", "127.0.0.1:0"))) }()
	stop = sync.OnceValue(func() error {
		cancel()
		return errors.Join(<-ended, c.Close())
	})
	t.Cleanup(func() { _ = stop() })
	return c, stop
}

func await(t testing.TB, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !met(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the copy got no further")
		}
	}
}

// expectAll waits for a copy, and then looks up every step-th key.
func (m *mockExport) expectAll(t testing.TB, c *Copy, step int) {
	t.Helper()
	await(t, func() bool { return c.Ready() == nil })
	reading := must(c.mirror.Begin())
	defer reading.Release()
	var buf store.Buffer
	for i := 0; i < m.entries; i += step {
		k := m.keyOf(i)
		if must(reading.Scan(index.Exact(k), store.Limit{Matches: 9, Skipped: 9}, &buf)); len(buf.Matches) != 1 || string(buf.Matches[0].Value) != string(k[:])+"seal" {
			t.Fatalf("key %d has %d entries", i, len(buf.Matches))
		}
	}
}

// No other test here may verify a certificate, since a process reads SSL_CERT_FILE once.
func TestACopyFollowsAServerThatOffersHTTP2(t *testing.T) {
	m := newMockExport(64, 1, 8<<10, "")
	server := httptest.NewUnstartedServer(m)
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := filepath.Join(t.TempDir(), "roots.pem")
	must(0, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", roots)

	c, _ := start(t, Options{From: server.URL, Dir: t.TempDir()})
	if _, err := c.source.head(t.Context()); err != nil {
		t.Fatal(err)
	}
	m.expectAll(t, c, 1)
}

func TestACacheCannotMixTwoWritingsOfABase(t *testing.T) {
	t.Parallel()
	present, lost := newMockExport(4096, 2, 20<<10, "present"), newMockExport(4096, 2, 8<<10, "lost")
	cache := serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/0000") { // It ends well before the present second part begins.
			lost.ServeHTTP(w, r)
		} else {
			present.ServeHTTP(w, r)
		}
	}))
	c, _ := start(t, Options{From: serveMock(t, present), Files: cache, Dir: t.TempDir()})
	present.expectAll(t, c, 1)
}

func TestADownloadResumes(t *testing.T) {
	t.Parallel()
	m, dir := newMockExport(4096, 32, 1<<20, ""), t.TempDir()
	var open atomic.Bool
	url := serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, slot, _ := strings.Cut(r.URL.Path, "/entries/"); slot >= "32768" && !open.Load() {
			panic(http.ErrAbortHandler)
		}
		m.ServeHTTP(w, r)
	}))
	c, stop := start(t, Options{From: url, Dir: dir})
	await(t, func() bool { d := c.data.Load(); return d != nil && d.state().Held.Len() == index.Slots/2 })
	if p := c.Progress(); p.Stage != Downloading || p.Left < p.Total/4 || p.Left > p.Total/2 {
		t.Errorf("halfway, its progress is %+v", p)
	}
	if _, err := c.mirror.Begin(); err == nil {
		t.Error("half a copy answers")
	}
	must(0, stop())
	m.fetched.Store(0)
	open.Store(true)
	c, _ = start(t, Options{From: url, Dir: dir})
	if m.expectAll(t, c, 1); m.fetched.Load() != 16 {
		t.Errorf("the second run fetched %d files, and lacked 16", m.fetched.Load())
	}
}

func TestACopyChecksTheDisksRoomFirst(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	m.head.Base.EntryBytes = 1 << 60
	c := must(Open(t.Context(), Options{From: serveMock(t, m), Dir: t.TempDir()}))
	defer c.Close()
	if err := c.Run(t.Context(), must(net.Listen("tcp", "127.0.0.1:0"))); !errors.Is(err, errNoRoom) || m.fetched.Load() > 0 {
		t.Errorf("after %d files: %v", m.fetched.Load(), err)
	}
}

// BenchmarkDownload fetches a base from memory, over loopback, and checks a sample of it.
func BenchmarkDownload(b *testing.B) {
	m := newMockExport(*benchEntries, *benchPieces, 4<<20, "")
	url := serveMock(b, m)
	b.SetBytes(m.head.Base.EntryBytes)
	for b.Loop() {
		c, stop := start(b, Options{From: url, Dir: b.TempDir()})
		await(b, func() bool { return c.Ready() == nil })
		b.StopTimer()
		m.expectAll(b, c, m.entries/100_000+1)
		must(0, stop())
		b.StartTimer()
	}
}

// addChanges appends some files that change nothing but the position.
func (m *mockExport) addChanges(n int) {
	for range n {
		header := export.Changes{After: m.head.Last.Mark, Through: m.head.Last, Visible: true}
		header.Through.Number++
		header.Through.Mark.Position++
		name := m.head.Series.ChangesName(header.Through.Number)
		m.files.Store("/"+name, export.Sign(m.key, name, header))
		m.head.Last = header.Through
	}
}

func TestACacheThatTricklesIsPassedBy(t *testing.T) {
	t.Parallel()
	m := newMockExport(64, 1, 1<<20, "")
	m.addChanges(3 * filesAhead)
	var held atomic.Int64
	cache := serveMock(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "/changes/") {
			m.ServeHTTP(w, r)
			return
		}
		for held.Add(1); pause(r.Context(), time.Second); {
			w.Write(make([]byte, leastProgress))
		}
	}))
	c, _ := start(t, Options{From: serveMock(t, m), Files: cache, Dir: t.TempDir()})
	if m.expectAll(t, c, 1); held.Load() > filesAhead {
		t.Errorf("the copy waited for %d files of the cache", held.Load())
	}
}

func TestARequestForSlotsDoesNotShowHowFarTheStoreHasCome(t *testing.T) {
	t.Parallel()
	var asked []index.Position
	for _, at := range []index.Position{20, 21} { // Lookups can slow the store.
		s := state{Held: allSlots, At: export.Place{Mark: replication.Mark{Position: 20}}}
		s.lose(index.Spans{{First: 5, Last: 5}})
		s.At.Mark.Position = at
		f := filler{head: new(head)}
		f.plan(&s)
		asked = append(asked, f.atLeast)
	}
	if asked[0] != 20 || asked[1] != 20 {
		t.Errorf("slots that were lost at position 20 are asked for as of %v", asked)
	}
}

func TestAnotherExportersPagesMustBeLaterThanTheCopysRecords(t *testing.T) {
	t.Parallel()
	baseAt := func(id string, from, readAt index.Position) export.Base {
		return export.Base{Plan: export.Plan{ID: id, From: export.Place{Mark: replication.Mark{Position: from}}, Stride: index.Slots}, ReadAt: export.Marks{{Position: readAt}}}
	}
	s := state{Base: baseAt("own", 10, 30), Followed: allSlots}
	for _, offered := range []export.Base{s.Base, baseAt("during", 20, 40), baseAt("after", 30, 40)} {
		f := filler{head: &head{Head: export.Head{Base: &offered}}}
		if f.plan(&s); f.live != (offered.ID == "during") {
			t.Errorf("base %q is used: %v", offered.ID, !f.live)
		}
	}
}
