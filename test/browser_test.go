package test

import (
	"bytes"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

//go:embed testdata/lookup.html
var lookupPage []byte

// A tap keeps the body of the latest lookup that was answered.
type tap struct {
	mu   sync.Mutex
	body []byte
}

func (w *tap) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil || r.URL.Path != lookup.LookupPath || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if r.ContentLength > int64(len((&lookup.Request{Protocol: lookup.Protocol4}).Append(nil))) { // not a probe
		w.mu.Lock()
		defer w.mu.Unlock()
		w.body = body
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// entries writes the tapped bucket as the page does. The client asks in protocol 4, and the page in 1.
func (w *tap) entries() (text string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var frame bytes.Buffer
	var p lookup.Replies
	check(lookup.ReadFrame(bytes.NewReader(w.body), &frame))
	p.Reset(frame.Bytes())
	reply, _ := p.Next()
	check(p.Err())
	for _, e := range must(reply.Bucket.AppendEntries(nil)) {
		text += fmt.Sprintf("%x %x %x %x\n", e.Key[:], e.Value, e.Context, e.Provider)
	}
	return text
}

func TestABrowserOnAnotherOriginGetsTheClientsBucket(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	node := c.URLs(auth.Node)[0]
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(400)
	p.add("one", "m1", hashes)
	p.add("two", "m2", hashes[:200])
	p.publish()

	// The client would take a longer prefix, so the cap decides.
	const bits = 3
	r, seen := &reader{t: t}, new(tap)
	localtest.Eventually(t, func() error {
		layout, err := getJSON[lookup.Layout](node + lookup.LayoutPath)
		if err == nil && layout.Keys < 1<<bits {
			return fmt.Errorf("the node counts %d keys", layout.Keys)
		}
		return err
	})
	r.add([]string{node}, client.Options{OnlyGivenURLs: true, Candidates: 2, MaxPrefixBits: bits, Transport: seen})
	r.expect(hashes[:1], p.record("one", "m1"), p.record("two", "m2"))
	want := seen.entries()
	if n := strings.Count(want, "\n"); n < 20 || n > 200 {
		t.Fatalf("an eighth of 600 entries is not %d", n)
	}

	// Chromium prints the document once it has loaded, so the page's image is held until its script is done.
	done := make(chan struct{})
	site := http.NewServeMux()
	site.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { must(w.Write(lookupPage)) })
	site.HandleFunc("/done", func(http.ResponseWriter, *http.Request) { close(done) })
	site.HandleFunc("/hold", func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-done:
		case <-r.Context().Done():
		}
	})
	origin := httptest.NewServer(site)
	defer origin.Close()
	dom := render(t, fmt.Sprintf("%s/?index=%s&multihash=%x&bits=%d", origin.URL, node, []byte(hashes[0]), bits))
	if !strings.Contains(dom, fmt.Sprintf("<pre>%s\n%s</pre>", c.Format(), want)) {
		t.Errorf("the client got\n%s\nand the page is\n%s", want, dom)
	}
}

// chromiumCommand returns the command line of a Chromium that reaches only this machine.
func chromiumCommand(t *testing.T) []string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	argv := []string{
		chromium, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + t.TempDir(), "--window-size=1400,950",
	}
	if os.Geteuid() == 0 {
		argv = append(argv, "--no-sandbox")
	}
	return argv
}

// render returns the document that Chromium makes of a page.
func render(t *testing.T, url string, flags ...string) string {
	o := run(t, append(append(chromiumCommand(t), flags...), "--dump-dom", url)...)
	if o.code != 0 {
		t.Fatalf("%+v", o)
	}
	return o.stdout
}
