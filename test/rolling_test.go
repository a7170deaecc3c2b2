package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	answers "github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A mixedCluster begins with an earlier release in every process.
type mixedCluster struct {
	*local.Cluster
	t        *testing.T
	from     uint64
	old, new string
}

func startRelease(t *testing.T, r localtest.Release, o local.Options) *mixedCluster {
	c := &mixedCluster{t: t, from: r.Version, old: r.Binary(t), new: localtest.Binary(t)}
	o.Prepare = func(p *local.Process) { p.SetBinary(c.old) }
	c.Cluster = localtest.Start(t, o)
	awaitStatus(t, c.Cluster, 0, fmt.Sprint("Cluster version ", r.Version))
	return c
}

// roll restarts processes with a program, one at a time.
func (c *mixedCluster) roll(binary string, processes ...*local.Process) {
	c.t.Helper()
	for _, p := range processes {
		c.t.Logf("%s goes to %s", p.Name, binary)
		p.Stop()
		p.SetBinary(binary)
		startAll(c.t, p)
	}
}

func (c *mixedCluster) except(some ...*local.Process) []*local.Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(p *local.Process) bool { return slices.Contains(some, p) })
}

// expectAwaited waits until the rise waits for just these processes, and has had time to go ahead wrongly.
func (c *mixedCluster) expectAwaited(names ...string) {
	c.t.Helper()
	localtest.Eventually(c.t, func() error {
		report := reportOf(c.t, c.Cluster)
		if report.Rules != c.from {
			c.t.Fatalf("the cluster version is %d", report.Rules)
		}
		if u := report.Upgrade; u == nil || !slices.EqualFunc(u.Awaited, names, func(p control.ProcessVersion, name string) bool { return p.Name == name }) {
			return fmt.Errorf("the upgrade is at %+v", u)
		}
		return nil
	})
	time.Sleep(3 * time.Second)
	awaited := 0.0
	for _, member := range c.Role(auth.Catalog) {
		awaited += metric(member.URL, "hushdex_catalog_upgrade_awaited")
	}
	if rules := reportOf(c.t, c.Cluster).Rules; rules != c.from || awaited != float64(len(names)) {
		c.t.Fatalf("the cluster version is %d, and the metric counts %v processes", rules, awaited)
	}
}

// expectAllUnderstood fails the test if any process has logged a message that it could not read.
func (c *mixedCluster) expectAllUnderstood() {
	for _, p := range c.Processes {
		for line := range strings.Lines(string(must(os.ReadFile(p.Log)))) {
			if strings.Contains(line, "malformed") || strings.Contains(line, "dropped a message") {
				c.t.Fatalf("%s logged: %s", p.Name, line)
			}
		}
	}
}

func (c *mixedCluster) awaitRisen() { awaitStatus(c.t, c.Cluster, 0, "Cluster version 8") }

// A workload is a base of content, a stream of advertisements, and readers whose every answer is checked.
type workload struct {
	c       *mixedCluster
	world   *synth.World
	chains  *synth.Publishers
	checker *answers.Checker
	runs    uint32
}

func (c *mixedCluster) startWorkload() *workload {
	w := &workload{c: c, world: synth.New(synth.Config{Seed: 1, Hashes: 20_000, Stream: 1_000_000})}
	w.chains = must(synth.Start(w.world, synth.Options{Ingest: c.URLs(auth.Ingest)}))
	w.checker = answers.New(w.chains.Progress(), answers.Options{})
	ctx, stop := context.WithCancel(c.t.Context())
	var playing sync.WaitGroup
	c.t.Cleanup(func() {
		stop()
		playing.Wait()
		check(w.chains.Close())
	})
	w.within(func(ctx context.Context) error { return w.chains.Load(ctx, w.world.Base) })
	playing.Go(func() { _ = w.chains.Play(ctx, w.world.Stream, 500) }) // which fails only when it is stopped
	return w
}

func (w *workload) within(work func(context.Context) error) {
	w.c.t.Helper()
	ctx, cancel := context.WithTimeout(w.c.t.Context(), localtest.Timeout)
	defer cancel()
	if err := work(ctx); err != nil {
		w.c.t.Fatal(err)
	}
}

// expectIngestion waits until an advertisement that is yet to be made, and all before it, are acknowledged.
func (w *workload) expectIngestion() {
	w.c.t.Helper()
	next := len(w.chains.Released(w.world.Stream))
	w.within(func(ctx context.Context) error { return w.chains.Wait(ctx, w.world.Stream[:next+1]) })
}

// during has readers ask the nodes, and others the fronts, while events happen. No answer may be wrong.
func (w *workload) during(mayRefuse bool, events func()) {
	t := w.c.t
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	for _, role := range []auth.Role{auth.Node, local.Front} {
		reader := must(load.NewReader(load.ReaderOptions{Protocol: load.Prefix, Find: w.c.URLs(role), Gateways: 2}))
		w.within(reader.Ready)
		w.runs++
		lookups := load.Checked(reader, w.checker, w.chains.Progress(), synth.MixOptions{Recent: 0.3}, w.runs)
		reading.Go(func() {
			defer reader.Close()
			r := load.Run(ctx, load.Plan{Rate: 200, Duration: time.Hour}, lookups)
			t.Logf("readers of each %s: %d lookups, %d refused", role, r.Total.Offered, r.Total.Refused)
			if r.FirstWrong != nil || r.FirstFailure != nil || r.FirstRefusal != nil && !mayRefuse || r.Total.Timely == 0 {
				t.Errorf("readers of each %s: wrong: %v; failed: %v; refused: %v", role, r.FirstWrong, r.FirstFailure, r.FirstRefusal)
			}
		})
	}
	events()
}

// audit asks each node and front for some content of every advertisement so far.
func (w *workload) audit() {
	hashes := slices.Concat(w.world.Base, w.chains.Released(w.world.Stream)).Sample(rand.New(rand.NewPCG(1, 1)))
	for _, url := range slices.Concat(w.c.URLs(auth.Node), w.c.URLs(local.Front)) {
		reader := must(load.NewReader(load.ReaderOptions{Protocol: load.Prefix, Find: []string{url}, Gateways: 1, OnlyGivenURLs: true}))
		defer reader.Close()
		w.within(func(ctx context.Context) error {
			_, err := load.Audit(ctx, hashes, func(h synth.Hash, done func(error)) {
				began := w.checker.Begin()
				reader.Find(w.world.Multihash(h), func(answer answers.Answer, err error) {
					if err == nil {
						err = load.Judge(w.checker, began, h, answer)
					}
					done(err)
				})
			})
			return err
		})
	}
}

func shuffled(seed uint64, processes []*local.Process) []*local.Process {
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes
}

// These four are not parallel, since they allow no refusal.
func TestAnUpgradeRollsAndGoesBackUnderLoad(t *testing.T) {
	rollAndGoBack(t, localtest.SeventhRelease)
}

func TestAnUpgradeRollsAndGoesBackUnderLoadFromTheSixthVersion(t *testing.T) {
	rollAndGoBack(t, localtest.SixthRelease)
}

func rollAndGoBack(t *testing.T, from localtest.Release) {
	c := startRelease(t, from, local.Options{Fronts: 2})
	w, last := c.startWorkload(), c.Role(auth.Ingest)[1]
	w.during(false, func() {
		for _, p := range shuffled(1, c.except(last)) {
			c.roll(c.new, p)
			w.expectIngestion()
		}
		c.expectAwaited(last.Name)
		awaitStatus(t, c.Cluster, 0, fmt.Sprintf(`(?s)waits for ingest "ingest-2" \(version %d\).*ingest-1 [^\n]* 8\n.*ingest-2 [^\n]* %[1]d\n`, c.from))

		c.roll(c.old, shuffled(2, c.except(last))...)
		w.expectIngestion()
		awaitStatus(t, c.Cluster, 0, map[uint64]string{version.Sixth: "leader runs an earlier release", version.Seventh: "Cluster version 7"}[c.from])
		c.expectAllUnderstood()

		c.roll(c.new, shuffled(3, c.except())...)
		c.awaitRisen()
		w.expectIngestion()
	})
	w.audit()
}

func TestAnUpgradeSurvivesCrashesHalfWay(t *testing.T) {
	crashHalfWay(t, localtest.SeventhRelease)
}

func TestAnUpgradeSurvivesCrashesHalfWayFromTheSixthVersion(t *testing.T) {
	crashHalfWay(t, localtest.SixthRelease)
}

func crashHalfWay(t *testing.T, from localtest.Release) {
	c := startRelease(t, from, local.Options{Fronts: 2})
	w := c.startWorkload()
	members, nodes := c.Role(auth.Catalog), c.Role(auth.Node)
	half := []*local.Process{members[0], members[1], nodes[0], nodes[1], nodes[3], c.Role(local.Front)[0], c.Role(auth.Ingest)[0]}
	w.during(false, func() {
		c.roll(c.new, half...)
		for _, p := range []*local.Process{nodes[0], nodes[2], c.Role(local.Front)[0], c.Role(auth.Ingest)[1]} {
			p.Kill()
			time.Sleep(time.Second)
			startAll(t, p)
			w.expectIngestion()
		}
	})
	w.during(true, func() {
		for _, p := range c.Processes {
			p.Kill()
		}
		startAll(t, c.Processes...)
		w.expectIngestion()
	})
	w.during(false, func() {
		c.roll(c.new, c.except(half...)...)
		c.awaitRisen()
		w.expectIngestion()
	})
	w.audit()
}

func TestNewWorkersAndCommandsServeBeforeTheRise(t *testing.T) {
	t.Parallel()
	c := startRelease(t, localtest.SixthRelease, local.Options{Nodes: 3, Format: index.IPNI})
	workers, node := c.Role(auth.Ingest), c.Role(auth.Node)[0]
	c.roll(c.new, workers[0])
	var providers []*provider
	for n := range 8 { // Some of these fall to the new worker.
		providers = append(providers, newProvider(t, fmt.Sprint("p", n), workers[0].URL))
	}
	for _, step := range []func(){func() {}, func() { c.roll(c.new, c.Role(auth.Catalog)...) }} {
		step()
		for _, p := range providers {
			hashes := p.hashes(2)
			p.add("c", "m", hashes)
			p.publish()
			if got := stockFind(t, stockReader(node.URL, workers[0].URL), hashes[0]); !slices.Equal(got, []string{p.record("c", "m")}) {
				t.Fatalf("IPNI's own reader finds %q", got)
			}
			if p == providers[0] {
				succeed(t, "content", "deny", cidOf(hashes[1]), "--dir", c.Dir)
				readerOf(t, c.Cluster).expectDenied(hashes[1])
			}
		}
		succeed(t, "provider", "quota", providers[0].id.String(), "--contexts", "123", "--dir", c.Dir)
		tooNew := hushdex(t, "provider", "allow-publisher", providers[0].id.String(), providers[1].id.String(), "--serve-only", "--dir", c.Dir)
		if tooNew.code == 0 || !strings.Contains(tooNew.stderr, "must wait until the cluster has been upgraded") {
			t.Fatalf("a command that rules 6 lack: %+v", tooNew)
		}
		if o := hushdex(t, "settings", "set", "open", "false", "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, "must wait until the cluster has been upgraded") {
			t.Fatalf("a setting before the rise: %+v", o)
		}
		for command, want := range map[string]string{"provider list": providers[7].id.String(), "catalog history": "123", "status": "Healthy"} {
			if got := succeed(t, append(strings.Fields(command), "--dir", c.Dir)...); !strings.Contains(got, want) {
				t.Fatalf("%s lacks %q:\n%s", command, want, got)
			}
		}
	}
	if o := run(t, c.old, "content", "deny", cidOf(providers[0].hashes(1)[0]), "--dir", c.Dir); o.code != 0 {
		t.Fatalf("the last release's command, after this one's: %+v", o)
	}
	c.expectAllUnderstood()

	t.Log("without a worker of the last release, an announce waits for the rise")
	c.roll(c.new, workers[1])
	late := newProvider(t, "late", workers[1].URL)
	hashes := late.hashes(5)
	late.add("c", "m", hashes)
	late.announce()
	awaitStatus(t, c.Cluster, 1, `follows no chain until the cluster version rises to 8, which waits for node "node-1" \(version 6\)`)
	c.roll(c.new, c.Role(auth.Node)...)
	late.await(late.head, "acknowledged")
	readerOf(t, c.Cluster).expect(hashes, late.record("c", "m"))
}

func TestNewWorkersFollowChainsUnderTheSeventhRules(t *testing.T) {
	t.Parallel()
	c := startRelease(t, localtest.SeventhRelease, local.Options{Nodes: 3})
	p := newProvider(t, "p", c.URLs(auth.Ingest)[0])
	for _, role := range []auth.Role{auth.Ingest, auth.Catalog} {
		c.roll(c.new, c.Role(role)...)
		hashes := p.hashes(5)
		p.add(string(role), "m", hashes)
		p.publish()
		readerOf(t, c.Cluster).expect(hashes, p.record(string(role), "m"))
		awaitStatus(t, c.Cluster, 0, "Cluster version 7")
	}
	c.expectAllUnderstood()
}

func TestTheLastReleaseIsTurnedAwayAfterTheRise(t *testing.T) {
	turnAwayAfterTheRise(t, localtest.SeventhRelease)
}

func TestTheLastReleaseIsTurnedAwayAfterTheRiseFromTheSixthVersion(t *testing.T) {
	turnAwayAfterTheRise(t, localtest.SixthRelease)
}

func turnAwayAfterTheRise(t *testing.T, from localtest.Release) {
	t.Parallel()
	c := startRelease(t, from, local.Options{Nodes: 3, Fronts: 2})
	p := newProvider(t, "p", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()
	refused := func(why string) {
		t.Helper()
		if o := hushdex(t, "catalog", "raise-version", "--dir", c.Dir); o.code == 0 || !strings.Contains(o.stderr, why) {
			t.Fatalf("want %q, got %+v", why, o)
		}
	}
	if c.from == version.Sixth { // A later leader knows the command, and finds nothing to raise.
		refused("upgrade the members first")
	}
	member, node, front, worker := c.Role(auth.Catalog)[2], c.Role(auth.Node)[2], c.Role(local.Front)[1], c.Role(auth.Ingest)[1]
	c.roll(c.new, c.except(member, node, front, worker)...)
	member.Stop()
	awaitStatus(t, c.Cluster, 1, "can go back")
	refused(fmt.Sprintf(`would turn away front "front-2" (version %d), ingest "ingest-2" (version %[1]d), node "node-3" (version %[1]d)`, c.from))

	t.Log("three come back as they were, from a pause")
	paused := []*local.Process{node, front, worker}
	for _, old := range paused {
		old.Freeze()
	}
	awaitStatus(t, c.Cluster, 1, `front "front-2" \(down\), ingest "ingest-2" \(down\), node "node-3" \(down\).*raise-version`)
	succeed(t, "catalog", "raise-version", "--dir", c.Dir)
	p.remove("c")
	p.publish()
	for _, old := range paused {
		old.Thaw()
	}
	awaitPage(t, worker, "/ready", http.StatusServiceUnavailable, "runs a release from before the cluster's version 8")
	awaitStatus(t, c.Cluster, 1, `(?s)front "front-2" runs a release from before.*ingest "ingest-2" runs.*node "node-3" runs`)
	awaitPage(t, node, "/ready", http.StatusServiceUnavailable, "")
	for _, old := range []*local.Process{node, front} {
		for _, client := range newReader(t, []string{old.URL}).clients {
			if records, err := client.Find(t.Context(), hashes[0]); len(records) > 0 || err != nil && !isRefusal(err) {
				t.Fatalf("%s answers %v, %v", old.Name, records, err)
			}
		}
	}
	time.Sleep(time.Second)
	if at := metric(node.URL, "hushdex_node_position"); at >= metric(c.URLs(auth.Node)[0], "hushdex_node_position") {
		t.Fatalf("%s has followed the log past the rise, to position %v", node.Name, at)
	}

	t.Log("the last release opens no folder that has seen the rise, but for a worker's, whose notes a restore needs")
	c.roll(c.new, member, node, front, worker)
	c.awaitRisen()
	backup := filepath.Join(t.TempDir(), "backup")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
	if o := run(t, c.old, "catalog", "restore", backup, "--dir", t.TempDir(), "--reindex", "--accept-rollback"); o.code == 0 || !strings.Contains(o.stderr, "release") {
		t.Fatalf("the last release restores a later backup: %+v", o)
	}
	worker.Stop()
	worker.SetBinary(c.old)
	check(worker.Start())
	awaitPage(t, worker, "/ready", http.StatusServiceUnavailable, "runs a release from before the cluster's version 8")
	for _, stopped := range []*local.Process{member, node, front} {
		want := map[uint64]string{version.Sixth: "needs-a-release-for-cluster-version-8", version.Seventh: "is of a cluster at version 8"}[c.from]
		if stopped == member {
			want = "follows version 8 of the rules"
		}
		stopped.Stop()
		stopped.SetBinary(c.old)
		if o := run(t, stopped.Argv...); o.code == 0 || !strings.Contains(o.stderr, want) {
			t.Fatalf("%s: want %q, got %+v", stopped.Name, want, o)
		}
		c.roll(c.new, stopped)
	}
	readerOf(t, c.Cluster).expect(hashes)
}

func TestWhatTheLastReleaseSavedIsRestored(t *testing.T) {
	restoreWhatWasSaved(t, localtest.SeventhRelease)
}

func TestWhatTheLastReleaseSavedIsRestoredFromTheSixthVersion(t *testing.T) {
	restoreWhatWasSaved(t, localtest.SixthRelease)
}

func restoreWhatWasSaved(t *testing.T, from localtest.Release) {
	for _, name := range []string{"backup", "backup with reindex", "archive"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, backup := local.Options{Nodes: 3}, filepath.Join(t.TempDir(), "backup")
			if name == "archive" {
				o.Archive = "file://" + t.TempDir()
			}
			c := startRelease(t, from, o)
			source := []string{backup, "--nodes-stopped", "--accept-rollback"}
			reindex := name == "backup with reindex"
			if name == "archive" {
				source = []string{"--archive", o.Archive, "--credentials", c.Credentials()}
			} else if reindex {
				source = append(source, "--reindex")
			}
			p := newProvider(t, "p", c.URLs(auth.Ingest)[0])
			before, after := p.hashes(10), p.hashes(10)
			p.add("before", "m", before)
			p.publish()
			succeed(t, "catalog", "backup", backup, "--dir", c.Dir)
			for _, process := range c.Processes {
				process.Kill()
				if process.SetBinary(c.new); process.Role == auth.Catalog || reindex && process.Role == auth.Node {
					check(os.RemoveAll(process.Dir))
				}
			}
			succeed(t, slices.Concat([]string{"catalog", "restore", "--dir", c.Role(auth.Catalog)[0].Dir}, source)...)
			for _, node := range c.Role(auth.Node) {
				check(node.Start())
			}
			startAll(t, slices.Concat(c.Role(auth.Catalog), c.Role(auth.Ingest))...)
			p.add("after", "m", after)
			if p.publish(); reindex {
				succeed(t, "catalog", "open", "--dir", c.Dir)
			}
			c.awaitRisen()
			readerOf(t, c.Cluster).expect(before, p.record("before", "m"))
			readerOf(t, c.Cluster).expect(after, p.record("after", "m"))
		})
	}
}
