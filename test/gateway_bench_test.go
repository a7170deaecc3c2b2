package test

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// BenchmarkGateway asks a gateway that has one core, as Kubo would, over 256
// connections. Half the lookups find nothing, and the rest two providers.
func BenchmarkGateway(b *testing.B) {
	const providers, share = 40, 5000
	c := localtest.Start(b, local.Options{Nodes: 3})
	cids := make([]string, 2*providers*share)
	for i := range cids {
		cids[i] = cidOf(must(multihash.Sum(fmt.Append(nil, i), multihash.SHA2_256, -1)))
	}
	held := cids[:providers*share]
	for p := range providers {
		next := (p + 1) % providers
		cmd := exec.Command(localtest.Binary(b), "publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", b.TempDir(),
			"--context", strings.Repeat("c", 36), "--addr", fmt.Sprintf("/dns4/provider-%d.invalid/tcp/4001", p), "-")
		cmd.Stdin = strings.NewReader(strings.Join(held[p*share:][:share], "\n") + "\n" + strings.Join(held[next*share:][:share], "\n"))
		must(cmd.CombinedOutput())
	}
	own, others := must(host.AllowedCores()).Split(1)
	for _, p := range c.Processes {
		check(others.Pin(p.PID()))
	}
	check(others.Pin(os.Getpid()))

	for _, exact := range []string{"--exact=false", "--exact=true"} {
		g := startTimedGateway(b, own, "--index", strings.Join(c.URLs(auth.Node), ","), exact)
		b.Run(exact[2:], func(b *testing.B) {
			g.time(b, func(random *rand.Rand) (path string, lines int) {
				i := random.IntN(len(cids))
				if i < len(held) {
					lines = 2
				}
				return kuboPath(cids[i]), lines
			})
		})
	}
}

func kuboPath(cid string) string {
	return "/routing/v1/providers/" + cid + "?filter-protocols=transport-bitswap,unknown"
}

// A timedGateway is a `hushdex gateway` with one core of its own.
type timedGateway struct {
	url string
	pid int
	web fasthttp.Client
}

func startTimedGateway(b *testing.B, core host.Cores, flags ...string) *timedGateway {
	cmd := exec.Command(localtest.Binary(b), append([]string{"gateway", "--listen", "127.0.0.1:0"}, flags...)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	output := bufio.NewReader(must(cmd.StderrPipe()))
	check(cmd.Start())
	b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	g := &timedGateway{url: strings.Fields(must(output.ReadString('\n')))[2], pid: cmd.Process.Pid}
	check(core.Pin(g.pid))
	return g
}

// time makes b.N of the lookups that draw picks, over 256 connections, and checks how many lines each answer has.
func (g *timedGateway) time(b *testing.B, draw func(*rand.Rand) (path string, lines int)) {
	before := must(host.Used(g.pid))
	var sent, wrong atomic.Int64
	var wg sync.WaitGroup
	for seed := range uint64(256) {
		wg.Go(func() {
			var req fasthttp.Request
			var resp fasthttp.Response
			req.Header.Set("Accept", "application/x-ndjson,application/json")
			for random := rand.New(rand.NewPCG(seed, uint64(b.N))); sent.Add(1) <= int64(b.N); {
				path, lines := draw(random)
				req.SetRequestURI(g.url + path)
				if err := g.web.Do(&req, &resp); err != nil || resp.StatusCode() != fasthttp.StatusOK || bytes.Count(resp.Body(), []byte("\n")) != lines {
					if wrong.Add(1) == 1 {
						b.Errorf("error %v, status %d: %.200s", err, resp.StatusCode(), resp.Body())
					}
				}
			}
		})
	}
	wg.Wait()
	if wrong.Load() > 0 {
		b.Fatalf("%d of %d lookups were refused or wrong", wrong.Load(), b.N)
	}
	used := must(host.Used(g.pid)).Since(before)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
	b.ReportMetric(used.CPU.Seconds()*1e6/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(must(host.Memory(g.pid))>>20), "MiB")
}
