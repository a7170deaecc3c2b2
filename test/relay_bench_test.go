package test

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// BenchmarkRelay has 64 lookups at a time pass a relay that has one core, with TLS on both hops.
func BenchmarkRelay(b *testing.B) {
	c := localtest.Start(b, local.Options{Nodes: 3, TLS: true})
	p := newProvider(b, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(10_000)
	p.add("c", "m", hashes)
	p.publish()
	own, others := must(host.AllowedCores()).Split(1)
	for _, p := range c.Processes {
		check(others.Pin(p.PID()))
	}
	check(others.Pin(os.Getpid()))
	cmd := exec.Command(localtest.Binary(b), "relay", "--listen", "127.0.0.1:0", "--index", c.URLs(auth.Node)[0], "--tls-cert", c.CertificateFile(), "--tls-key", c.KeyFile())
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "SSL_CERT_FILE="+c.CertificateFile())
	output := bufio.NewReader(must(cmd.StderrPipe()))
	check(cmd.Start())
	b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	relay := strings.Fields(must(output.ReadString('\n')))[2]
	check(own.Pin(cmd.Process.Pid))

	for _, name := range []string{"stream", "http1", "http2"} {
		var transport http.RoundTripper = &http.Transport{TLSClientConfig: c.TLSConfig(), ForceAttemptHTTP2: name == "http2", MaxIdleConnsPerHost: 64}
		if name != "stream" {
			transport = struct{ http.RoundTripper }{transport} // in which the client cannot look for a way to dial
		}
		reader := must(client.New(nil, client.Options{Relay: relay, Transport: transport}))
		b.Cleanup(reader.Close)
		b.Run(name, func(b *testing.B) {
			before := must(host.Used(cmd.Process.Pid))
			var sent atomic.Int64
			var readers sync.WaitGroup
			for range 64 {
				readers.Go(func() {
					for i := int(sent.Add(1)); i <= b.N; i = int(sent.Add(1)) {
						if found, err := reader.Find(b.Context(), hashes[i%len(hashes)]); err != nil || len(found) != 1 || found[0].Provider != p.id {
							b.Errorf("%v, %v", found, err)
							return
						}
					}
				})
			}
			readers.Wait()
			b.ReportMetric(must(host.Used(cmd.Process.Pid)).Since(before).CPU.Seconds()*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}
