package test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"golang.org/x/sys/unix"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/export/localcopy"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

var copySeconds = flag.Int("copy-seconds", 0, "how much longer to watch the requests of copies, to measure their timing")

func awaitLog(t *testing.T, p *local.Process, text string) {
	t.Helper()
	localtest.Eventually(t, func() error { return checkLog(p, text) })
}

func checkLog(p *local.Process, text string) error {
	if !bytes.Contains(must(os.ReadFile(p.Log)), []byte(text)) {
		return fmt.Errorf("%s has not logged %q", p.Name, text)
	}
	return nil
}

// awaitRise waits until a metric has risen.
func awaitRise(t *testing.T, p *local.Process, name string) {
	t.Helper()
	check(p.WaitReady(t.Context()))
	before := metric(p.URL, name)
	localtest.Eventually(t, func() error {
		if metric(p.URL, name) <= before {
			return fmt.Errorf("%s of %s stays at %v", name, p.Name, before)
		}
		return nil
	})
}

// expectFirstBase fails the test if a copy has ever given up its store.
func expectFirstBase(t *testing.T, p *local.Process) {
	t.Helper()
	if log := must(os.ReadFile(p.Log)); bytes.Contains(log, []byte("downloading the index again")) {
		t.Fatalf("the copy has given up its store:\n%s", log)
	}
}

// refuseWrites makes every write of a process to a file fail past a size, as on a full disk.
func refuseWrites(p *local.Process, past uint64) (undo func()) {
	var old unix.Rlimit
	check(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, nil, &old))
	check(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: past, Max: old.Max}, nil))
	return func() { check(unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &old, nil)) }
}

func TestALocalCopyGivesNoWrongAnswerUnderFaults(t *testing.T) {
	t.Parallel()
	for _, format := range formats {
		t.Run(string(format), func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, local.Options{Nodes: 3, Format: format, Exporters: 2, Prepare: func(p *local.Process) {
				if p.Role == local.Export {
					p.SetFlags("--base-every", "3s")
				}
			}})
			w := loadForCopy(t, c, synth.Config{Seed: 63, Hashes: 60_000, Contexts: 4000, Providers: 12, Stream: 1_000_000})
			w.play(2000)
			inBackground(t, func(ctx context.Context) { // Contexts keep turning small and large, also while bases are read.
				for i := 0; ctx.Err() == nil; i++ {
					_ = exec.CommandContext(ctx, localtest.Binary(t), "catalog", "small-contexts", fmt.Sprint(i%2*64), "--dir", c.Dir).Run()
					time.Sleep(2 * time.Second)
				}
			})
			awaitBase(t, c)
			exporters, link, cache := c.Role(local.Export), startMiddleman(t, c.URLs(local.Export)...), startMiddleman(t, c.URLs(local.Export)...)
			p := startCopy(t, c, "copy", link.URL, "--files", cache.URL, "--pin", strings.TrimSpace(string(must(get(exporters[0].URL+"/pin")).body)))
			w.read(p, time.Millisecond)
			restart := func(meanwhile func()) {
				p.Kill()
				meanwhile()
				check(p.Start())
			}
			awaitLog(t, p, "Listening")
			restart(func() {})
			w.audit(p)

			t.Log("one exporter dies and then the other, while shards move")
			must(c.AddNodes(3))
			check(c.WaitReady(t.Context()))
			succeed(t, "group", "add", "--dir", c.Dir)
			for _, e := range exporters {
				e.Kill()
				awaitCopy(t, p)
				check(e.Start())
			}

			t.Log("a cache gives stale and damaged files, and the link stale heads, and then nothing")
			var lies atomic.Int64
			lie := func(_ *http.Request, reply []byte, earlier [][]byte) []byte {
				if lies.Add(1)%2 == 0 && len(earlier) > 0 {
					return earlier[0]
				}
				return slices.Concat(reply[:len(reply)/2], []byte{^reply[len(reply)/2]}, reply[len(reply)/2+1:])
			}
			cache.tamper.Store(&lie)
			lieOfHeads := func(r *http.Request, reply []byte, earlier [][]byte) []byte {
				if r.URL.Path != export.HeadPath { // The log names only the first of a run of failures.
					return reply
				}
				return lie(r, reply, earlier)
			}
			localtest.Eventually(t, func() error { // A busy exporter's refusal can begin that run too.
				link.tamper.Store(nil)
				awaitCopy(t, p)
				link.tamper.Store(&lieOfHeads)
				time.Sleep(5 * time.Second)
				return checkLog(p, "no live reply")
			})
			link.cut.Store(true)
			restart(func() {})
			awaitPage(t, p, "/ready", http.StatusServiceUnavailable, "waiting for the exporter")
			link.tamper.Store(nil)
			link.cut.Store(false)
			awaitCopy(t, p)
			cache.tamper.Store(nil)

			t.Log("the exporters' disk goes back, and the cache keeps the files that it has lost")
			stopExporters := func(meanwhile func()) {
				exporters[0].Kill()
				exporters[1].Kill()
				meanwhile()
				check(errors.Join(exporters[0].Start(), exporters[1].Start()))
			}
			var olderFiles, lostFiles string
			stopExporters(func() { olderFiles = copyOf(t, c.ExportDir()) })
			awaitCopy(t, p)
			p.Freeze()
			awaitRise(t, exporters[0], "hushdex_export_changes_bytes")
			awaitRise(t, exporters[0], "hushdex_export_changes_bytes")
			stopExporters(func() {
				lostFiles = filepath.Join(t.TempDir(), "lost")
				check(errors.Join(os.Rename(c.ExportDir(), lostFiles), os.Rename(olderFiles, c.ExportDir())))
			})
			stale := func(r *http.Request, reply []byte, _ [][]byte) []byte {
				if lost, err := os.ReadFile(filepath.Join(lostFiles, r.URL.Path)); err == nil {
					return lost
				}
				return reply
			}
			cache.tamper.Store(&stale)
			p.Thaw()
			w.audit(p)
			cache.tamper.Store(nil)

			t.Log("the copy changes to an exporter that has files of its own, and back")
			own := filepath.Join(c.Dir, "own-files")
			exporters[1].Kill()
			exporters[1].SetFlags("--to", "file://"+own)
			link.only.Store(&exporters[0].URL)
			check(errors.Join(exporters[1].Start(), exporters[1].WaitReady(t.Context())))
			for _, e := range []*local.Process{exporters[0], exporters[1], exporters[0]} {
				link.only.Store(&e.URL)
				awaitCopy(t, p)
			}

			t.Log("the copy's disk goes back, as after a power cut, and is damaged")
			p.Stop()
			older := copyOf(t, p.Dir)
			check(p.Start())
			awaitCopy(t, p)
			restart(func() {
				check(errors.Join(os.RemoveAll(p.Dir), os.Rename(older, p.Dir)))
				spoilEntries(t, filepath.Join(p.Dir, "store"))
			})
			awaitLog(t, p, "dropped damaged slots")
			w.audit(p)
			expectFirstBase(t, p)

			t.Log("disks refuse writes at both ends, while the copy's records are lost")
			undo := []func(){refuseWrites(exporters[0], 64), refuseWrites(exporters[1], 64)}
			patiently(t, func() error {
				if status := hushdex(t, "status", "--dir", c.Dir).stdout; !strings.Contains(status, "exporter export-1: it cannot") {
					return errors.New(status)
				}
				return nil
			})
			restart(func() { spoil(filepath.Join(p.Dir, "store", "MANIFEST"), 0.1) })
			awaitLog(t, p, "downloading the index again")
			undoAtCopy := refuseWrites(p, 64<<10)
			undo[0]()
			undo[1]()
			awaitLog(t, p, "file too large")
			undoAtCopy()
			w.audit(p)
			t.Logf("%d answers were checked", w.answered.Load())
		})
	}
}

func TestALocalCopysRequestsDoNotDependOnItsLookups(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	w := loadForCopy(t, c, synth.Config{Seed: 64, Hashes: 600_000, Providers: 12, Stream: 200_000})
	awaitBase(t, c)
	exporter := c.URLs(local.Export)[0]
	first := startCopy(t, c, "first", exporter)
	awaitCopy(t, first)
	first.Stop()

	// Four copies start from the same files. Two have a page damaged that the scrub gets to last.
	type subject struct {
		name            string
		damaged, isRead bool
		*local.Process
		link *middleman
	}
	subjects := []*subject{{name: "idle"}, {name: "busy", isRead: true}, {name: "damaged", damaged: true}, {name: "probed", damaged: true, isRead: true}}
	var scrubbedBefore int64
	for _, s := range subjects {
		dir := filepath.Join(c.Dir, s.name)
		check(os.Rename(copyOf(t, first.Dir), dir))
		if files := largeFiles(filepath.Join(dir, "store", "*.hx")); s.damaged {
			scrubbedBefore = 0
			for _, file := range files[:len(files)-1] {
				scrubbedBefore += must(os.Stat(file)).Size()
			}
			for i := range 50 {
				spoil(files[len(files)-1], 0.8+float64(i)/500)
			}
		}
	}
	began := time.Now()
	var stops []func()
	for _, s := range subjects {
		s.link = startMiddleman(t, exporter)
		if s.Process = startCopy(t, c, s.name, s.link.URL); s.isRead {
			stops = append(stops, w.readUnchecked(s.Process))
		}
	}
	stopStream := w.play(2000)
	awaitLog(t, subjects[2].Process, "dropped damaged slots")
	awaitLog(t, subjects[3].Process, "dropped damaged slots")
	time.Sleep(time.Duration(*copySeconds) * time.Second)
	stopStream()
	check(w.publishers.Wait(t.Context(), w.publishers.Released(w.world.Stream)))
	for _, s := range subjects {
		awaitCopy(t, s.Process)
	}
	for _, stop := range stops {
		stop()
	}

	texts := map[string][]string{}
	for _, s := range subjects {
		var heads []time.Duration
		var repairAt time.Duration
		for _, r := range s.link.requests() {
			text, _, _ := strings.Cut(r.text, `,"AtLeast"`) // That is the copy's position, which differs with the time of its start.
			if strings.HasPrefix(text, "POST "+export.SlotsPath) && repairAt == 0 {
				repairAt = r.at.Sub(began)
			} else if strings.HasPrefix(text, "POST "+export.HeadPath) {
				if heads = append(heads, r.at.Sub(began)); len(heads) > 1 && slices.Contains(texts[s.name], text) {
					continue
				}
			}
			texts[s.name] = append(texts[s.name], text)
		}
		slices.Sort(texts[s.name])
		// The scrub cannot be quicker than 4 MiB a second.
		if least := time.Duration(scrubbedBefore) * time.Second / (4 << 20); s.damaged && repairAt < least {
			t.Errorf("%s began its repair after %v, and the scrub takes %v to get there", s.name, repairAt, least)
		}
		if most := int(time.Since(began)/time.Second) + 2; len(heads) > most {
			t.Errorf("%s asked for %d heads, and its timer allows %d", s.name, len(heads), most)
		}
		t.Logf("%s: %.0f lookups answered, %d heads, %d other requests, repair after %v; heads leave their grid by %s",
			s.name, metric(s.URL, "hushdex_lookups_read_total"), len(heads), len(texts[s.name])-1, repairAt.Round(time.Millisecond), describeJitter(heads))
	}
	for pair := range slices.Chunk(subjects, 2) {
		if without, with := texts[pair[0].name], texts[pair[1].name]; !slices.Equal(without, with) {
			t.Errorf("without lookups a copy sent\n%q\nand with them\n%q", without, with)
		}
	}
	if metric(subjects[1].URL, "hushdex_lookups_read_total") == 0 || w.refused.Load() == 0 {
		t.Error("no lookup was answered, or none met the damage")
	}
}

// describeJitter tells how far some times are from a grid of seconds.
func describeJitter(times []time.Duration) string {
	var offsets []time.Duration
	for _, at := range times[1:] {
		offsets = append(offsets, (at-times[1]+time.Second/2)%time.Second)
	}
	slices.Sort(offsets)
	n := len(offsets)
	return fmt.Sprintf("%v between the quartiles, and %v in all", offsets[n*3/4]-offsets[n/4], offsets[n-1]-offsets[0])
}

func TestALocalCopyThatIsCutOffRefusesByItsMonotonicClock(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(3)
	p.add("c", "m", hashes)
	p.publish()

	var clock atomic.Int64 // It stands still, so only the test makes a head old.
	link, listener := startMiddleman(t, c.URLs(local.Export)...), must(net.Listen("tcp", "127.0.0.1:0"))
	copied := must(localcopy.Open(t.Context(), localcopy.Options{
		From: link.URL, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Now: func() time.Duration { return time.Duration(clock.Add(1)) },
	}))
	t.Cleanup(func() { copied.Close() })
	inBackground(t, func(ctx context.Context) { check(copied.Run(ctx, listener)) })
	localtest.Eventually(t, copied.Ready)
	r := newReader(t, []string{"http://" + listener.Addr().String()})

	// A cache goes on giving the last head, and a reply that it has held back must count from its request.
	var replays atomic.Int64
	held := make(chan struct{})
	replay := func(_ *http.Request, reply []byte, earlier [][]byte) []byte {
		if replays.Add(1) == 1 {
			<-held
			return reply
		}
		return earlier[len(earlier)-1]
	}
	awaitReplays := func(n int64) {
		localtest.Eventually(t, func() error {
			if replays.Load() < n {
				return errors.New("the copy has stopped asking")
			}
			return nil
		})
	}
	link.tamper.Store(&replay)
	awaitReplays(1)
	clock.Add(int64(50 * time.Second))
	close(held)
	awaitReplays(3)
	r.expect(hashes, p.record("c", "m"))
	clock.Add(int64(5 * time.Second))
	if records, err := r.clients[0].Find(t.Context(), hashes[0]); !errors.Is(err, client.ErrUnavailable) || copied.Ready() == nil {
		t.Fatalf("after 55 s, the copy gives %d records and %v", len(records), err)
	}
	p.remove("c")
	p.publish()
	awaitReplays(replays.Load() + 1) // A reply that was made before the removal would rightly let the copy lag.
	link.tamper.Store(nil)
	r.expect(hashes)
}

// keysInBases returns how many entries each key has in the export's bases, not counting denials.
func keysInBases(c *local.Cluster) map[index.Key]int {
	counts := map[index.Key]int{}
	for _, path := range must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/bases/*/entries/*/*"))) {
		file := must(os.ReadFile(path))
		countKeys(counts, must(filepath.Rel(c.ExportDir(), path)), file)
	}
	return counts
}

// countKeys adds the entries of a part.
func countKeys(counts map[index.Key]int, name string, file []byte) {
	for _, page := range must(export.Open(export.Signer(file), name, file, new(export.Part))) {
		must(new(filestore.PageFilter).Filter(page, func(e filestore.PageEntry) bool {
			if !e.Denial {
				counts[e.Key]++
			}
			return true
		}))
	}
}

func TestALocalCopysBaseLacksWhatIsTakenDownUntilItIsAllowed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1, Format: index.IPNI})
	ingest := c.URLs(auth.Ingest)[0]
	good, bad := newProvider(t, "good", ingest), newProvider(t, "bad", ingest)
	kept, large, small := good.hashes(300), bad.hashes(300), bad.hashes(1)
	good.add("c", "m", kept)
	bad.add("large", "m", large)
	bad.add("small", "m", small)
	good.publish()
	bad.publish()
	succeed(t, "content", "deny", cidOf(kept[0]), cidOf(kept[1]), "--dir", c.Dir)
	succeed(t, "provider", "deny", bad.id.String(), "--dir", c.Dir)
	awaitBase(t, c)

	counts := keysInBases(c)
	for i, hash := range slices.Concat(kept, large, small) {
		if got, want := counts[seal.ContentHash(hash).Second().Key()], 2 <= i && i < len(kept); (got > 0) != want {
			t.Fatalf("the base has %d entries of hash %d", got, i)
		}
	}
	p := startCopy(t, c, "copy", c.URLs(local.Export)[0])
	awaitCopy(t, p)
	r := newReader(t, []string{p.URL})
	r.expectDenied(kept[:2]...)
	r.expect(kept[2:], good.record("c", "m"))
	r.expect(slices.Concat(large, small))

	succeed(t, "content", "allow", cidOf(kept[0]), "--dir", c.Dir)
	succeed(t, "content", "deny", cidOf(kept[2]), "--dir", c.Dir)
	awaitCopy(t, p)
	r.expect([]multihash.Multihash{kept[0]}, good.record("c", "m"))
	r.expectDenied(kept[1:3]...)

	p.Stop()
	succeed(t, "provider", "allow", bad.id.String(), "--dir", c.Dir)
	succeed(t, "content", "allow", cidOf(kept[1]), "--dir", c.Dir)
	check(p.Start())
	r.expect(large, bad.record("large", "m"))
	r.expect(small, bad.record("small", "m"))
	r.expect(kept[:2], good.record("c", "m"))
	r.expectDenied(kept[2])
	awaitLog(t, c.Role(local.Export)[0], `"the base is complete" base=2`)
}

func TestALocalCopyTakesANewBaseWhenItMust(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1, Prepare: func(p *local.Process) {
		if p.Role == local.Export {
			p.SetFlags("--base-every", "1s", "--keep-changes", "1s")
		}
	}})
	exporter, provider := c.Role(local.Export)[0], newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := provider.hashes(200)
	provider.add("c", "m0", hashes)
	provider.publish()
	p := startCopy(t, c, "copy", exporter.URL)
	awaitCopy(t, p)
	r, version := newReader(t, []string{p.URL}), 0
	update := func() string {
		version++
		provider.add("c", fmt.Sprint("m", version), nil)
		provider.publish()
		return provider.record("c", fmt.Sprint("m", version))
	}

	t.Log("the changes that it lacks expire, and the newest base is damaged")
	p.Stop()
	needed := len(must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/changes/*/*/*")))) + 2
	var want string
	localtest.Eventually(t, func() error {
		want = update()
		if files := must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/changes/*/*/*"))); len(files) == 0 || filepath.Base(files[0]) <= fmt.Sprintf("%03d", needed) {
			return fmt.Errorf("the export still has %q", files)
		}
		return nil
	})
	exporter.Stop()
	for _, part := range must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/bases/*/entries/*/*"))) {
		spoil(part, 0.5)
	}
	exporter.SetFlags("--base-every", "1h")
	check(exporter.Start())
	check(p.Start())
	r.expect(hashes, want)
	awaitLog(t, p, "have expired")

	t.Log("the export is lost, and begins again")
	exporter.Kill()
	want = update()
	awaitBase(t, c)
	awaitCopy(t, p)
	r.expect(hashes, want)

	t.Log("a URL of another index costs it nothing")
	p.Stop()
	other := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	ends(t, 2, "a copy of another index", "copy", "--from", other.URLs(local.Export)[0], "--dir", p.Dir, "--listen", "127.0.0.1:0")
	ends(t, 2, "belongs to a process", "copy", "--from", exporter.URL, "--dir", copyOf(t, c.Role(auth.Ingest)[0].Dir), "--listen", "127.0.0.1:0")
	ends(t, 2, "is not an exporter's pin", "copy", "--from", exporter.URL, "--dir", p.Dir, "--pin", "")
	p.SetFlags("--pin", strings.TrimSpace(string(must(get(other.URLs(local.Export)[0]+"/pin")).body)))
	check(p.Start())
	awaitLog(t, p, "which is not pinned")
	awaitPage(t, p, "/ready", http.StatusServiceUnavailable, "waiting")
}

func TestALocalCopyOutlastsARestoreARebuildAndNewCredentials(t *testing.T) {
	t.Parallel()
	c := startArchived(t, local.Options{Nodes: 3, Exporters: 1})
	exporter, hashes := c.Role(local.Export)[0], c.p.hashes(100)
	p := startCopy(t, c.Cluster, "copy", exporter.URL)
	r, version := newReader(t, []string{p.URL}), 0
	update := func() {
		version++
		c.p.add("c", fmt.Sprint("m", version), hashes)
		c.p.publish()
	}
	expect := func() {
		t.Helper()
		awaitCopy(t, p)
		r.expect(hashes, c.p.record("c", fmt.Sprint("m", version)))
		expectFirstBase(t, p)
	}
	update()
	expect()

	c.order(0, "can be restored", "archive", "verify")
	c.loseCatalog()
	c.restore(0, "Restored the catalog")
	startAll(t, slices.Concat(c.members, c.Role(auth.Node))...)
	update()
	c.order(0, "", "provider", "reset", c.p.id.String())
	expect()

	pin := must(get(exporter.URL + "/pin")).body
	for _, step := range []string{"rotate", "retire"} {
		localtest.Eventually(t, func() error { return hushdex(t, "credentials", step, "--dir", c.Dir).differs(0, "") })
		exporter.Stop()
		update() // So the copy is behind where a new series would begin by itself.
		for _, process := range without(c.Processes, exporter) {
			process.Stop()
		}
		startAll(t, c.Processes...)
	}
	expect()
	if now := must(get(exporter.URL + "/pin")).body; bytes.Equal(now, pin) || !bytes.Contains(must(os.ReadFile(exporter.Log)), bytes.TrimSpace(now)) {
		t.Errorf("the pin %s has become %s", pin, now)
	}
}

func without(all []*local.Process, one *local.Process) []*local.Process {
	return slices.DeleteFunc(slices.Clone(all), func(p *local.Process) bool { return p == one })
}

func TestALocalCopyFromABucketAfterAGapInTheLog(t *testing.T) {
	t.Parallel()
	s3 := s3test.StartSeaweedFS(t)
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 2, Prepare: func(p *local.Process) {
		switch p.Role {
		case local.Export:
			p.SetFlags("--to", s3.URL("export"))
			p.Env = append(p.Env, s3.Environment()...)
		case auth.Catalog:
			p.SetFlags("--log-retention", "1")
		}
	}})
	exporters := c.Role(local.Export)
	p := startCopy(t, c, "copy", startMiddleman(t, c.URLs(local.Export)...).URL)
	awaitCopy(t, p)
	awaitStatus(t, c, 0, `(?s)Healthy.*export +export-1 +exporting, lag \d s`)
	exporters[0].Kill()
	exporters[1].Kill()
	awaitStatus(t, c, 1, "exporter export-1 is down")

	// Members keep 20 MiB of changes in memory, whatever their retention.
	w := loadForCopy(t, c, synth.Config{Seed: 65, Hashes: 900_000, Providers: 12})
	startAll(t, exporters...)
	awaitLog(t, p, "downloading the index again")
	w.audit(p)
	if log := string(must(os.ReadFile(exporters[0].Log))) + string(must(os.ReadFile(exporters[1].Log))); !strings.Contains(log, "no longer reaches back") {
		t.Errorf("the exporters met no gap:\n%s", log)
	}
}

func TestALocalCopyDropsWhatARollbackOfTheWholeClusterHasUndone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	exporter, ingest := c.Role(local.Export)[0], c.URLs(auth.Ingest)[0]
	p, cluster := startCopy(t, c, "copy", exporter.URL), without(c.Processes, exporter)
	r, lost, later := newReader(t, []string{p.URL}), newProvider(t, "lost", ingest), newProvider(t, "later", ingest)
	whileStopped := func(each func(*local.Process)) {
		for _, process := range slices.Backward(cluster) {
			process.Stop()
		}
		for _, process := range cluster {
			each(process)
		}
		startAll(t, cluster...)
	}
	older := map[*local.Process]string{}
	whileStopped(func(process *local.Process) { older[process] = copyOf(t, process.Dir) })
	undone, added := lost.hashes(20), later.hashes(20)
	lost.add("c", "m", undone)
	lost.publish()
	awaitCopy(t, p)
	r.expect(undone, lost.record("c", "m"))

	// The new log uses the same positions and generations again.
	exporter.Freeze()
	whileStopped(func(process *local.Process) {
		check(errors.Join(os.RemoveAll(process.Dir), os.Rename(older[process], process.Dir)))
	})
	later.add("c", "m", added)
	later.publish()
	exporter.Thaw()
	awaitCopy(t, p)
	r.expect(undone)
	r.expect(added, later.record("c", "m"))
	awaitLog(t, exporter, "contradicts it")
}

func TestAnExporterForgetsTheShardMapThatARollbackHasUndone(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	exporter := c.Role(local.Export)[0]
	cluster, older := without(c.Processes, exporter), map[*local.Process]string{}
	for _, process := range slices.Backward(cluster) {
		process.Stop()
	}
	for _, process := range cluster {
		older[process] = copyOf(t, process.Dir)
	}
	startAll(t, cluster...)
	must(c.AddNodes(3))
	check(c.WaitReady(t.Context()))
	succeed(t, "group", "add", "--wait", "--dir", c.Dir)
	awaitBase(t, c)

	exporter.Freeze()
	for _, process := range slices.Backward(without(c.Processes, exporter)) {
		process.Stop()
	}
	for _, process := range cluster {
		check(errors.Join(os.RemoveAll(process.Dir), os.Rename(older[process], process.Dir)))
	}
	startAll(t, cluster...)
	exporter.Thaw()
	awaitLog(t, exporter, "contradicts it")
	awaitCopy(t, startCopy(t, c, "copy", exporter.URL))
}

func TestALocalCopysBaseLacksADeniedKeyThatTwoFilesShare(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	w := loadForCopy(t, c, synth.Config{Seed: 66, Hashes: 120_000, Providers: 12})
	awaitBase(t, c)
	path := must(filepath.Glob(filepath.Join(c.ExportDir(), "*/*/bases/*/entries/00000/0000")))[0]
	file, first := must(os.ReadFile(path)), export.Part{}
	if must(export.Open(export.Signer(file), must(filepath.Rel(c.ExportDir(), path)), file, &first)); first.Done {
		t.Fatal("the first piece has only one part")
	}

	// A denial is its key's last entry, and the next base is cut at about the same key.
	var list bytes.Buffer
	var denied []index.Key
	for h := range synth.Hash(w.world.Config.Hashes) {
		hash := w.world.Multihash(h)
		if key := seal.ContentHash(hash).Second().Key(); key.Slot()-first.Next.Key.Slot()+200 < 400 {
			denied = append(denied, key)
			fmt.Fprintln(&list, cidOf(hash))
		}
	}
	check(os.WriteFile(filepath.Join(c.Dir, "list"), list.Bytes(), 0o600))
	succeed(t, "content", "deny", "--file", filepath.Join(c.Dir, "list"), "--dir", c.Dir)
	awaitBase(t, c)
	counts := keysInBases(c)
	if i := slices.IndexFunc(denied, func(key index.Key) bool { return counts[key] > 0 }); i >= 0 || len(denied) == 0 {
		t.Errorf("the base has entries of denied key %d of %d", i, len(denied))
	}
}

func TestALocalCopyServesTheStockReaderAndOutlastsAReindex(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1, Format: index.IPNI})
	exporter, ingest := c.Role(local.Export)[0], c.URLs(auth.Ingest)[0]
	provider, p := newProvider(t, "", ingest), startCopy(t, c, "copy", exporter.URL)
	large, small, removed := provider.hashes(100), provider.hashes(1), provider.hashes(1)
	provider.add("large", "m", large)
	provider.add("small", "m", small)
	provider.add("removed", "m", removed)
	provider.publish()
	expectStock := func(hash multihash.Multihash, want ...string) {
		t.Helper()
		if got := stockFind(t, stockReader(p.URL, ingest), hash); !slices.Equal(got, want) {
			t.Fatalf("go-libipni's reader gets %q, want %q", got, want)
		}
	}
	awaitCopy(t, p)
	expectStock(removed[0], provider.record("removed", "m"))

	backup, cluster := filepath.Join(t.TempDir(), "backup"), without(c.Processes, exporter)
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	destroy(cluster...)
	succeed(t, "catalog", "restore", "--nodes-stopped", "--accept-rollback", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--same-index")
	for _, process := range cluster {
		check(process.Start())
	}
	localtest.Eventually(t, func() error { return hushdex(t, "catalog", "open", "--dir", c.Dir).differs(0, "is open") })
	provider.remove("removed")
	provider.publish()
	awaitLog(t, exporter, "is another cluster's: empty it")
	check(os.RemoveAll(filepath.Join(c.ExportDir(), export.Root)))
	awaitCopy(t, p)
	expectStock(large[0], provider.record("large", "m"))
	expectStock(small[0], provider.record("small", "m"))
	expectStock(removed[0])
}
