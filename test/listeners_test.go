package test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"golang.org/x/net/http2"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// dialURL returns a connection that lasts as long as the test.
func dialURL(t *testing.T, raw string) net.Conn {
	conn := must(net.Dial("tcp", must(url.Parse(raw)).Host))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// watchMemory returns a function that fails the test if a process has meanwhile grown by more than some MiB.
func watchMemory(t *testing.T, pid int) (wantUnder func(mib int64)) {
	before, peak, stop := must(host.Memory(pid)), make(chan int64), make(chan struct{})
	go func() {
		for most := before; ; {
			now, _ := host.Memory(pid) // a process that has died fails the test otherwise
			select {
			case <-time.After(10 * time.Millisecond):
				most = max(most, now)
			case <-stop:
				peak <- max(most, now)
				return
			}
		}
	}()
	return func(mib int64) {
		t.Helper()
		close(stop)
		grown := (<-peak - before) >> 20
		if t.Logf("it grew by %d MiB", grown); grown > mib && !race.Enabled { // whose shadow memory is several times the heap
			t.Errorf("that is over %d", mib)
		}
	}
}

func publishSome(t *testing.T, c *local.Cluster) (hashes []multihash.Multihash, record string) {
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes = p.hashes(50)
	p.add("c", "m", hashes)
	p.publish()
	return hashes, p.record("c", "m")
}

// askForHalf makes one lookup, without a retry, for half of what publishSome has put in.
func askForHalf(web *http.Client, node string) error {
	r, err := web.Post(node+lookup.LookupPath, lookup.ContentType, bytes.NewReader(lookup.AppendRequest(nil, []lookup.Query{{Bits: 1}})))
	if err != nil {
		return err
	}
	defer r.Body.Close()
	if body, err := io.ReadAll(r.Body); err != nil || r.StatusCode != http.StatusOK || len(body) < 500 {
		return errors.Join(err, fmt.Errorf("%s with %d bytes", r.Status, len(body)))
	}
	return nil
}

func TestPipelinedHealthChecksGetNoLookupRefused(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	hashes, record := publishSome(t, c)
	node := c.URLs(auth.Node)[0]
	newReader(t, []string{node}).expect(hashes, record)
	var flooded atomic.Int64
	for range 16 {
		conn, requests := dialURL(t, node), bytes.Repeat([]byte("GET /health HTTP/1.1\r\nHost: a\r\n\r\n"), 1000)
		go func() {
			for _, err := conn.Write(requests); err == nil; _, err = conn.Write(requests) {
			}
		}()
		go func() {
			for n, err := io.CopyN(io.Discard, conn, 1<<10); err == nil; n, err = io.CopyN(io.Discard, conn, 1<<10) {
				flooded.Add(n)
			}
		}()
	}
	began := time.Now() // they go on for longer than a queue takes to count as standing
	var readers sync.WaitGroup
	var answered, refused atomic.Int64
	for range 16 {
		readers.Go(func() {
			web := &http.Client{Transport: new(http.Transport)}
			defer web.CloseIdleConnections()
			for ; time.Since(began) < 2500*time.Millisecond; time.Sleep(10 * time.Millisecond) {
				if askForHalf(web, node) == nil {
					answered.Add(1)
				} else {
					refused.Add(1)
				}
			}
		})
	}
	readers.Wait()
	t.Logf("%d answered and %d refused, beside %d kB of health", answered.Load(), refused.Load(), flooded.Load()>>10)
	if refused.Load() > answered.Load()/20 || flooded.Load() == 0 { // a machine that is busy with other tests may refuse a few
		t.Fail()
	}
}

func TestStreamsWithoutAWindowTakeLittleMemory(t *testing.T) {
	t.Parallel()
	const connections, streams = 200, 250
	c := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, TLS: true})
	hashes, record := publishSome(t, c)
	front := c.Processes[len(c.Processes)-1]
	wantUnder := watchMemory(t, front.PID())
	var requests bytes.Buffer
	requests.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(&requests, nil)
	check(frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for i := range uint32(streams) {
		const health = "\x82\x87\x04\x07/health\x01\x01a" // GET, https, the path and the host, in HPACK
		check(frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: []byte(health), EndStream: true, EndHeaders: true}))
	}
	config := c.TLSConfig()
	config.NextProtos, config.ServerName = []string{"h2"}, "127.0.0.1"
	for range connections {
		conn := tls.Client(dialURL(t, front.URL), config)
		must(conn.Write(requests.Bytes()))
		for in, heard := http2.NewFramer(nil, conn), 0; heard < streams; {
			if kind := must(in.ReadFrame()).Header().Type; kind == http2.FrameHeaders || kind == http2.FrameRSTStream {
				heard++
			}
		}
	}
	r := &reader{t: t}
	r.add([]string{front.URL}, client.Options{Transport: &http.Transport{TLSClientConfig: c.TLSConfig()}})
	r.expect(hashes, record)
	wantUnder(100)
}

func TestIdleConnectionsShutNobodyOutOfARelayOrAWorker(t *testing.T) {
	t.Parallel()
	const limit = 400
	fewFiles := []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(p *local.Process) {
		if p.Role == auth.Ingest {
			p.Argv = append(fewFiles, p.Argv...)
		}
	}})
	relay := startDaemon(t, append(fewFiles, localtest.Binary(t), "relay", "--index", c.URLs(auth.Node)[0], "--listen", "127.0.0.1:0")...).await(`http://\S+`)
	for _, listener := range append(c.URLs(auth.Ingest), relay) {
		for range 2 * limit {
			must(io.WriteString(dialURL(t, listener), "GET /health HTTP/1.1\r\nHost: a\r\n\r\n"))
		}
		newcomer := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: localtest.Timeout / 10}
		if r, err := getWith(newcomer, listener+"/health"); err != nil || string(r.body) != "ok\n" {
			t.Errorf("%s: %q, %v", listener, r.body, err)
		}
	}
	if !t.Failed() {
		hashes, record := publishSome(t, c)
		r := &reader{t: t}
		r.add(nil, client.Options{Relay: relay})
		r.expect(hashes, record)
	}
}

// publishLarge returns a hash whose every context takes 1 kB in a bucket, and 5 kB in the gateway's answer.
func publishLarge(t *testing.T, c *local.Cluster, contexts int) multihash.Multihash {
	const providers = 8
	hash := newProvider(t, "", "").hashes(1)
	var all []*provider
	for n := range providers {
		p := newProvider(t, fmt.Sprint(n), c.URLs(auth.Ingest)[0])
		p.addrs = longAddrs(4)
		for i := range contexts / providers {
			p.add(fmt.Sprint(i), httpMetadata+strings.Repeat("\x80\x12", 500), hash)
		}
		p.announce()
		all = append(all, p)
	}
	for _, p := range all {
		p.await(p.head, "acknowledged")
	}
	return hash[0]
}

func TestManyReadersOfALargeAnswerAtTheGateway(t *testing.T) {
	t.Parallel()
	const contexts = 2000
	c := localtest.Start(t, local.Options{Nodes: 3})
	hash := publishLarge(t, c, contexts)
	// With many cores the lookups share no request, so each opens a bucket of its own, and the collector can double what that takes.
	for cores, mib := range map[int]int64{2: 100, 32: 256} {
		gateway := startDaemon(t, "env", fmt.Sprint("GOMAXPROCS=", cores), localtest.Binary(t), "gateway", "--index", c.URLs(auth.Node)[0], "--listen", "127.0.0.1:0")
		readTogether(t, gateway.await(`http://[\d.:]+`)+"/multihash/"+hash.B58String(), contexts, gateway.cmd.Process.Pid, mib)
	}
}

func readTogether(t *testing.T, target string, contexts, pid int, mib int64) {
	var whole response
	localtest.Eventually(t, func() error { // until the last advertisement shows
		var answer struct {
			MultihashResults []struct{ ProviderResults []struct{} }
		}
		if whole = getAnswer(t, target); json.Unmarshal(whole.body, &answer) != nil || len(answer.MultihashResults[0].ProviderResults) != contexts {
			return fmt.Errorf("%s: %.100s", whole.Status, whole.body)
		}
		return nil
	})
	t.Logf("the answer has %d MB", len(whole.body)/1e6)
	wantUnder := watchMemory(t, pid)
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() {
			patiently(t, func() error {
				r, err := http.Get(target)
				if err != nil {
					t.Error(err)
					return nil
				}
				defer r.Body.Close()
				if r.Header.Get("Retry-After") != "" {
					return fmt.Errorf("%s", r.Status)
				}
				if n, err := io.Copy(io.Discard, r.Body); r.StatusCode != http.StatusOK || n != int64(len(whole.body)) {
					t.Errorf("%s with %d bytes: %v", r.Status, n, err)
				}
				return nil
			})
		})
	}
	readers.Wait()
	wantUnder(mib)
	if race.Enabled { // memory is not judged then, and the first of the readers below might wait past the gateway's limit
		return
	}

	// Those readers were quick, so even whole answers would have fitted. These all wait, and cost the same on any number of cores.
	wantUnder = watchMemory(t, pid)
	var waiting []*http.Response
	for range 32 {
		patiently(t, func() error {
			r := must(http.Get(target)) //nolint:bodyclose // it is, below
			t.Cleanup(func() { r.Body.Close() })
			if r.Header.Get("Retry-After") != "" {
				return fmt.Errorf("%s", r.Status)
			}
			waiting = append(waiting, r) //nolint:bodyclose // by the cleanup above
			return nil
		})
	}
	for _, r := range waiting {
		if n, err := io.Copy(io.Discard, r.Body); r.StatusCode != http.StatusOK || n != int64(len(whole.body)) {
			t.Errorf("%s with %d bytes, after waiting: %v", r.Status, n, err)
		}
	}
	wantUnder(64)
}

// startMiddlebox passes connections on to a URL. After forget, those that it has carry nothing more, and stay open.
func startMiddlebox(t *testing.T, to string) (at string, forget func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	var epoch atomic.Int32
	carry := func(to, from net.Conn, began int32) {
		defer from.Close()
		buffer := make([]byte, 32<<10)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			if epoch.Load() == began {
				_, _ = to.Write(buffer[:n]) // the other direction sees its end
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", must(url.Parse(to)).Host); err == nil {
				go carry(far, near, epoch.Load())
				go carry(near, far, epoch.Load())
			}
		}
	}()
	return "http://" + listener.Addr().String(), func() { epoch.Add(1) }
}

func TestAGatewayOutlivesAMiddleboxThatForgetsItsConnections(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	hashes, _ := publishSome(t, c)
	box, forget := startMiddlebox(t, c.URLs(auth.Node)[0])
	gateway := startDaemon(t, localtest.Binary(t), "gateway", "--index", box, "--only-given-urls", "--listen", "127.0.0.1:0").await(`http://[\d.:]+`)
	ask := func(hash multihash.Multihash) error {
		if r := must(get(gateway + "/multihash/" + hash.B58String())); r.StatusCode != http.StatusOK || !bytes.Contains(r.body, []byte(`"ContextID":"Yw=="`)) {
			return fmt.Errorf("%s: %s", r.Status, r.body)
		}
		return nil
	}
	var burst sync.WaitGroup // which leaves a stream, and spare connections
	for _, hash := range hashes {
		localtest.Eventually(t, func() error { return ask(hash) })
		burst.Go(func() { _ = ask(hash) }) // only its connection matters
	}
	burst.Wait()
	forget()
	began, failed := time.Now(), 0
	for _, hash := range hashes {
		if err := ask(hash); err != nil {
			if failed++; failed > 1 {
				t.Fatalf("after %s: %v", time.Since(began), err)
			}
		}
	}
	t.Logf("%d lookups took %s, and %d failed", len(hashes), time.Since(began), failed)
}
