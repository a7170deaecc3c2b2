// Package test runs Hushdex as its users do: as real processes, seen from outside.
package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// must is for steps that only set a test up.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

var formats = []index.Format{index.IPNI, index.Compact}

// inEachFormat runs f against a new cluster of each format.
func inEachFormat(t *testing.T, f func(*testing.T, *local.Cluster)) {
	for _, format := range formats {
		t.Run(string(format), func(t *testing.T) {
			t.Parallel()
			f(t, localtest.Start(t, local.Options{Format: format}))
		})
	}
}

// An outcome is how a command ended.
type outcome struct {
	code           int
	stdout, stderr string
}

func run(t *testing.T, argv ...string) outcome {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = t.TempDir(), &stdout, &stderr
	if err := cmd.Run(); ctx.Err() != nil || cmd.ProcessState == nil {
		t.Fatalf("%q: %v\n%s%s", argv, err, &stdout, &stderr)
	}
	return outcome{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

func hushdex(t *testing.T, args ...string) outcome {
	t.Helper()
	return run(t, append([]string{localtest.Binary(t)}, args...)...)
}

// answerOf runs a command that makes a lookup. It waits out refusals, which a busy machine may cause.
func answerOf(t *testing.T, argv ...string) (o outcome) {
	t.Helper()
	patiently(t, func() error {
		o = run(t, argv...)
		if strings.Contains(o.stderr, client.ErrUnavailable.Error()) || strings.Contains(o.stderr, client.ErrOverloaded.Error()) {
			return fmt.Errorf("%q: %+v", argv, o)
		}
		return nil
	})
	return o
}

// hushdexFind returns the first outcome of `hushdex find` that is no refusal.
func hushdexFind(t *testing.T, args ...string) outcome {
	t.Helper()
	return answerOf(t, append([]string{localtest.Binary(t), "find"}, args...)...)
}

type response struct {
	*http.Response
	body []byte
}

// get takes headers as pairs of name and value.
func get(url string, headers ...string) (response, error) {
	return getWith(http.DefaultClient, url, headers...)
}

func getWith(web *http.Client, url string, headers ...string) (response, error) {
	request := must(http.NewRequest(http.MethodGet, url, nil))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	r, err := web.Do(request)
	if err != nil {
		return response{}, err
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	return response{r, body}, err
}

// getAnswer returns the first response that does not say to try again, as a busy machine's may.
func getAnswer(t *testing.T, url string, headers ...string) (r response) {
	t.Helper()
	patiently(t, func() error {
		r = must(get(url, headers...))
		if r.Header.Get("Retry-After") != "" {
			return fmt.Errorf("%s: %s", r.Status, r.body)
		}
		return nil
	})
	return r
}

func getJSON[T any](url string) (T, error) { return getJSONWith[T](http.DefaultClient, url) }

func getJSONWith[T any](web *http.Client, url string) (v T, err error) {
	r, err := getWith(web, url)
	if err != nil {
		return v, err
	}
	if r.StatusCode != http.StatusOK {
		return v, fmt.Errorf("GET %s: %s: %s", url, r.Status, r.body)
	}
	return v, json.Unmarshal(r.body, &v)
}

// A reader checks a cluster's answers through the public client.
type reader struct {
	t       *testing.T
	clients []*client.Client
}

// newReader returns a reader that takes turns: as the client does by default, and through each URL alone, where most lookups are forwarded.
func newReader(t *testing.T, urls []string) *reader {
	r := &reader{t: t}
	r.add(urls, client.Options{})
	for i, url := range urls {
		r.add([]string{url}, client.Options{OnlyGivenURLs: true, Exact: i%2 == 1})
	}
	return r
}

func (r *reader) add(urls []string, o client.Options) {
	c := must(client.New(urls, o))
	r.t.Cleanup(func() { c.Close() })
	r.clients = append(r.clients, c)
}

func readerOf(t *testing.T, c *local.Cluster) *reader { return newReader(t, c.URLs(auth.Node)) }

// describe puts a record in a form that can be compared and read.
func describe(provider fmt.Stringer, contextID, metadata []byte, addrs []string) string {
	return fmt.Sprintf("%s context=%q metadata=%q %s", provider, contextID, metadata, addrs)
}

// findPatiently waits out refusals, which a busy machine may cause.
func findPatiently(t *testing.T, c *client.Client, hash multihash.Multihash) (records []client.Record) {
	t.Helper()
	patiently(t, func() (err error) {
		records, err = c.Find(t.Context(), hash)
		if err != nil && !isRefusal(err) {
			t.Fatalf("hash %s: %v", hash, err)
		}
		return err
	})
	return records
}

// expect fails the test unless the first answer for each hash is exactly the records described.
func (r *reader) expect(hashes []multihash.Multihash, want ...string) {
	r.t.Helper()
	slices.Sort(want)
	for i, hash := range hashes {
		var got []string
		for _, record := range findPatiently(r.t, r.clients[i%len(r.clients)], hash) {
			got = append(got, describe(record.Provider, record.ContextID, record.Metadata, record.Addrs))
		}
		slices.Sort(got)
		if !slices.Equal(got, want) {
			r.t.Fatalf("hash %d of %d has records\n%q, want\n%q", i, len(hashes), got, want)
		}
	}
}
