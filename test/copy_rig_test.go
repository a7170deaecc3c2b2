package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/client"
	judge "github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// startCopy runs `hushdex copy`, and does not wait for it.
func startCopy(t *testing.T, c *local.Cluster, name, from string, flags ...string) *local.Process {
	t.Helper()
	return startCopyOf(t, localtest.Binary(t), c, name, from, flags...)
}

// startCopyOf is startCopy with some release's program.
func startCopyOf(t *testing.T, program string, c *local.Cluster, name, from string, flags ...string) *local.Process {
	t.Helper()
	addr, dir := loopback(reservePorts(t)), filepath.Join(c.Dir, name)
	p := c.Companion(name, "http://"+addr, append([]string{program, "copy", "--from", from, "--dir", dir, "--listen", addr, "--cache-mib", "1"}, flags...))
	p.Dir = dir
	check(p.Start())
	t.Cleanup(func() {
		if p.Kill(); t.Failed() {
			t.Logf("the end of %s's log:\n%s", name, p.LogTail())
		}
	})
	return p
}

// awaitCopy returns once a copy is whole, and claims to have all that was visible before the call.
func awaitCopy(t *testing.T, p *local.Process) {
	t.Helper()
	began := time.Now()
	localtest.Eventually(t, func() error {
		if at, err := caughtUpAt(p); err != nil || at.Before(began) {
			return fmt.Errorf("%s is behind: %w", p.Name, err)
		}
		if r, err := get(p.URL + "/ready"); err != nil || r.StatusCode != http.StatusOK {
			return fmt.Errorf("%s is not ready: %s: %w", p.Name, r.body, err)
		}
		return nil
	})
}

// caughtUpAt returns a time by which a copy claims to have every change that was visible, if it answers at all.
func caughtUpAt(p *local.Process) (time.Time, error) {
	asked := time.Now()
	r, err := get(p.URL + "/metrics")
	if err != nil {
		return time.Time{}, err
	}
	var lag float64
	_, rest, _ := bytes.Cut(r.body, []byte("\nhushdex_copy_lag_seconds "))
	_, err = fmt.Sscan(string(rest), &lag)
	return asked.Add(-time.Duration(lag * float64(time.Second))), err
}

// awaitBase has the exporters write a base of all that is visible now.
func awaitBase(t *testing.T, c *local.Cluster) {
	t.Helper()
	for _, e := range c.Role(local.Export) {
		e.Kill()
	}
	check(os.RemoveAll(c.ExportDir()))
	for _, e := range c.Role(local.Export) {
		check(e.Start())
	}
	check(c.WaitReady(t.Context()))
}

// A middleman stands between a copy and its exporters, as a balancer and a cache would. It notes every request.
type middleman struct {
	*httptest.Server
	exporters []string
	// tamper, if set, may replace a reply. earlier has the last replies of the same method.
	tamper atomic.Pointer[func(r *http.Request, reply []byte, earlier [][]byte) []byte]
	cut    atomic.Bool
	// only, if set, is the one exporter that is asked.
	only atomic.Pointer[string]

	mu      sync.Mutex
	seen    []seenRequest
	earlier map[string][][]byte
}

type seenRequest struct {
	at time.Time
	// text has all of the request but its nonce.
	text string
}

func startMiddleman(t *testing.T, exporters ...string) *middleman {
	m := &middleman{exporters: exporters, earlier: map[string][][]byte{}}
	m.Server = httptest.NewServer(m)
	t.Cleanup(func() { m.CloseClientConnections(); m.Close() })
	return m
}

func (m *middleman) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	arrived := time.Now()
	body, _ := io.ReadAll(r.Body)
	var text strings.Builder
	fmt.Fprintln(&text, r.Method, r.URL.Path, len(r.URL.RawQuery), len(body))
	check(r.Header.Write(&text))
	if !strings.HasSuffix(r.URL.Path, "/head") {
		text.Write(body)
	}
	m.mu.Lock()
	m.seen = append(m.seen, seenRequest{arrived, text.String()})
	earlier := m.earlier[r.Method]
	m.mu.Unlock()
	for _, i := range rand.Perm(len(m.exporters)) {
		if only := m.only.Load(); only != nil && *only != m.exporters[i] {
			continue
		}
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(r.Context(), r.Method, m.exporters[i]+r.URL.RequestURI(), bytes.NewReader(body))))
		if err != nil {
			continue
		}
		reply, err := io.ReadAll(response.Body)
		if response.Body.Close(); err != nil || m.cut.Load() {
			continue
		}
		m.mu.Lock()
		m.earlier[r.Method] = append(slices.Clone(earlier[max(len(earlier)-4, 0):]), reply)
		m.mu.Unlock()
		if tamper := m.tamper.Load(); tamper != nil {
			reply = (*tamper)(r, reply, earlier)
		}
		w.WriteHeader(response.StatusCode)
		w.Write(reply)
		return
	}
	panic(http.ErrAbortHandler)
}

func (m *middleman) requests() []seenRequest {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.seen)
}

// A copyWorkload is the lab's workload, with a checker for one copy.
//
// The checker is stricter than the promise of 60 s: whatever was acknowledged before the time that the copy's own lag names must
// be in every later answer. Each answer also raises the floor, so no answer may go back, even across a restart.
type copyWorkload struct {
	t                 *testing.T
	world             *synth.World
	publishers        *synth.Publishers
	progress          *synth.Progress
	checker           *judge.Checker
	answered, refused atomic.Int64

	mu           sync.Mutex
	acknowledged []acknowledgement
}

type acknowledgement struct {
	ad *synth.Ad
	at time.Time
}

// loadForCopy ingests a workload's base.
func loadForCopy(t *testing.T, c *local.Cluster, config synth.Config) *copyWorkload {
	w := &copyWorkload{t: t, world: synth.New(config)}
	w.progress = synth.NewProgress(w.world)
	w.checker = judge.New(w.progress, judge.Options{})
	w.publishers = must(synth.Start(w.world, synth.Options{Ingest: c.URLs(auth.Ingest), Witness: w}))
	t.Cleanup(func() { w.publishers.Close() })
	check(w.publishers.Load(t.Context(), w.world.Base))
	return w
}

func (w *copyWorkload) Released(ad *synth.Ad) { w.progress.RaiseCeiling(ad.Provider, ad.Done()) }

func (w *copyWorkload) Acknowledged(ad *synth.Ad) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.acknowledged = append(w.acknowledged, acknowledgement{ad, time.Now()})
}

// holdTo raises the floors to what a copy claims to have.
func (w *copyWorkload) holdTo(p *local.Process) {
	at, err := caughtUpAt(p)
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; err == nil && len(w.acknowledged) > 0 && w.acknowledged[0].at.Before(at); w.acknowledged = w.acknowledged[1:] {
		w.progress.RaiseFloor(w.acknowledged[0].ad.Provider, w.acknowledged[0].ad.Done())
	}
}

// inBackground runs f until the test ends, or until stop is called.
func inBackground(t *testing.T, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func (w *copyWorkload) play(rate float64) (stop func()) {
	return inBackground(w.t, func(ctx context.Context) { _ = w.publishers.Play(ctx, w.world.Stream, rate) }) // It fails once it is stopped.
}

func (w *copyWorkload) finder(p *local.Process, recordsBytes int) load.Find {
	reader := must(load.NewReader(load.ReaderOptions{Protocol: load.Prefix, Find: []string{p.URL}, Gateways: 1, RecordsBytes: recordsBytes}))
	w.t.Cleanup(reader.Close)
	return load.Finder(reader, w.checker, w.world)
}

// read keeps looking up, with and without a copy of the records, and fails the test at a wrong answer.
func (w *copyWorkload) read(p *local.Process, gap time.Duration) (stop func()) {
	finders := []load.Find{w.finder(p, 0), w.finder(p, client.GatewayRecordsBytes)}
	return inBackground(w.t, func(ctx context.Context) {
		var readers sync.WaitGroup
		for i := range 4 {
			readers.Go(func() {
				for mix, began := synth.NewMix(w.progress, uint64(i), synth.MixOptions{Recent: 0.5}), time.Now(); ctx.Err() == nil; time.Sleep(gap) {
					if err := finders[i%2].Wait(mix.Next(time.Since(began))); errors.Is(err, load.ErrWrong) {
						w.t.Error(err)
						return
					} else if err == nil {
						w.answered.Add(1)
					} else {
						time.Sleep(10 * time.Millisecond)
					}
				}
			})
		}
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			w.holdTo(p)
		}
		readers.Wait()
	})
}

// readUnchecked makes as many lookups as a copy answers, and counts those that it refuses after its first answer.
func (w *copyWorkload) readUnchecked(p *local.Process) (stop func()) {
	reader := must(client.New([]string{p.URL}, client.Options{}))
	w.t.Cleanup(func() { reader.Close() })
	return inBackground(w.t, func(ctx context.Context) {
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for answered := false; ctx.Err() == nil; {
					if _, err := reader.Find(ctx, w.world.Multihash(synth.Hash(rand.Uint64N(w.world.Config.Hashes)))); err == nil {
						answered = true
					} else if time.Sleep(time.Millisecond); answered && errors.Is(err, client.ErrUnavailable) {
						w.refused.Add(1)
					}
				}
			})
		}
		readers.Wait()
	})
}

// audit requires right answers for a sample of every advertisement so far, in one pass in which the copy is never unavailable.
// Its own load is more than a copy with the race detector can take, so it goes on after a lookup is shed.
func (w *copyWorkload) audit(p *local.Process) {
	w.t.Helper()
	awaitCopy(w.t, p)
	w.holdTo(p)
	find := w.finder(p, 0)
	hashes := slices.Concat(w.world.Base, w.publishers.Released(w.world.Stream)).Sample(rand.New(rand.NewPCG(1, 1)))
	var passed sync.Map
	localtest.Eventually(w.t, func() error {
		left := slices.DeleteFunc(slices.Clone(hashes), func(h synth.Hash) bool { _, found := passed.Load(h); return found })
		right, err := load.Audit(w.t.Context(), left, func(h synth.Hash, done func(error)) {
			find(h, func(err error) {
				if err == nil {
					passed.Store(h, nil)
				}
				done(err)
			})
		})
		if w.answered.Add(right); errors.Is(err, load.ErrWrong) {
			w.t.Fatal(err)
		} else if err != nil && !errors.Is(err, client.ErrOverloaded) {
			w.t.Logf("the audit starts again: %v", err)
			passed.Clear()
		}
		return err
	})
}

// spoil inverts some bytes of a file, at a share of its length.
func spoil(path string, share float64) {
	f := must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	data, at := make([]byte, 64), int64(share*float64(must(f.Stat()).Size()))
	n, _ := f.ReadAt(data, at)
	for i := range data {
		data[i] ^= 0xff
	}
	must(f.WriteAt(data[:n], at))
}

// spoilEntries damages entries that a closed store still uses. Not every byte would do: a merge
// that was stopped leaves files that the next start deletes, and inputs of which only a part is read.
func spoilEntries(t *testing.T, dir string) {
	t.Helper()
	check(scrub(dir))
	for _, file := range largeFiles(filepath.Join(dir, "*.hx")) {
		for _, share := range []float64{0.3, 0.6, 0.9} {
			spoil(file, share)
			if damage, found := errors.AsType[*store.CorruptError](scrub(dir)); found && len(damage.Entries) > 0 {
				return
			}
			spoil(file, share) // which undoes it
		}
	}
	t.Fatalf("the scrub finds no damage that is done to %s", dir)
}

// scrub opens a store, and returns the first error of one pass.
func scrub(dir string) error {
	s, err := filestore.Options{CacheBytes: 1}.Open(vfs.Default, dir, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer s.Close()
	for {
		if size, err := s.Scrub(); size == 0 || err != nil {
			return err
		}
	}
}

// largeFiles returns, in order of their names, the files that match a pattern and are at least half as large as the largest.
func largeFiles(pattern string) []string {
	files, sizes, largest := must(filepath.Glob(pattern)), map[string]int64{}, int64(0)
	for _, file := range files {
		sizes[file] = must(os.Stat(file)).Size()
		largest = max(largest, sizes[file])
	}
	return slices.DeleteFunc(files, func(file string) bool { return 2*sizes[file] < largest })
}
