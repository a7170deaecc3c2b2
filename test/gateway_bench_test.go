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
	const providers, share, connections = 40, 5000, 256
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
		cmd := exec.Command(localtest.Binary(b), "gateway", "--index", strings.Join(c.URLs(auth.Node), ","), "--listen", "127.0.0.1:0", exact)
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		output := bufio.NewReader(must(cmd.StderrPipe()))
		check(cmd.Start())
		b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		url := strings.Fields(must(output.ReadString('\n')))[2] + "/routing/v1/providers/"
		check(own.Pin(cmd.Process.Pid))
		web := &fasthttp.Client{}
		b.Run(exact[2:], func(b *testing.B) {
			before := must(host.Used(cmd.Process.Pid))
			var sent, wrong atomic.Int64
			var wg sync.WaitGroup
			for seed := range uint64(connections) {
				wg.Go(func() {
					var req fasthttp.Request
					var resp fasthttp.Response
					req.Header.Set("Accept", "application/x-ndjson,application/json")
					for random := rand.New(rand.NewPCG(seed, 0)); sent.Add(1) <= int64(b.N); {
						i, want := random.IntN(len(cids)), 0
						if i < len(held) {
							want = 2
						}
						req.SetRequestURI(url + cids[i] + "?filter-protocols=transport-bitswap,unknown")
						if web.Do(&req, &resp) != nil || resp.StatusCode() != fasthttp.StatusOK || bytes.Count(resp.Body(), []byte("\n")) != want {
							wrong.Add(1)
						}
					}
				})
			}
			wg.Wait()
			if wrong.Load() > 0 {
				b.Fatalf("%d of %d lookups were refused or wrong", wrong.Load(), b.N)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lookups/s")
			b.ReportMetric(must(host.Used(cmd.Process.Pid)).Since(before).CPU.Seconds()*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}
