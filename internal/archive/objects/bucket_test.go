package objects

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// serveBucket returns a bucket whose requests go to a handler, over TLS. Its key is in a file, which giveKey replaces.
func serveBucket(t *testing.T, patience time.Duration, handler http.HandlerFunc) (_ Store, giveKey func(string)) {
	server, dir := httptest.NewTLSServer(handler), t.TempDir()
	t.Cleanup(server.Close)
	write := func(name string, data []byte) string {
		if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(dir, name)
	}
	giveKey = func(id string) {
		write("keys", []byte("[default]\naws_access_key_id="+id+"\naws_secret_access_key=madeup\n"))
	}
	giveKey("FIRST")
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"REGION": "here", "ENDPOINT_URL": server.URL, "EC2_METADATA_DISABLED": "true", "CONFIG_FILE": os.DevNull, "SHARED_CREDENTIALS_FILE": filepath.Join(dir, "keys"),
		"CA_BUNDLE": write("authority", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
	} {
		t.Setenv("AWS_"+name, value)
	}
	store, err := openBucket(t.Context(), &url.URL{Scheme: "s3", Host: "bucket"}, patience)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store, giveKey
}

var sample = []byte("an object that takes several replies")

func wantSample(t *testing.T, store Store) {
	t.Helper()
	if got, err := store.Get(t.Context(), "a"); err != nil || !bytes.Equal(got, sample) {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestASlowDownloadFinishes(t *testing.T) {
	const patience = 2 * time.Second
	store, _ := serveBucket(t, patience, func(w http.ResponseWriter, _ *http.Request) {
		for i := range sample {
			_, _ = w.Write(sample[i : i+1])
			w.(http.Flusher).Flush()
			time.Sleep(patience / time.Duration(len(sample)-5))
		}
	})
	wantSample(t, store)
}

func TestAnUploadThatDrainsSlowlyGetsLongerEachTime(t *testing.T) {
	const patience = 100 * time.Millisecond
	store, _ := serveBucket(t, patience, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(4 * patience)
	})
	err := errSilent
	for attempt := 0; errors.Is(err, errSilent) && attempt <= maxDoublings; attempt++ {
		err = store.Create(t.Context(), "a", make([]byte, drainSize))
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A cuttingWriter drops the connection after ten bytes of a body.
type cuttingWriter struct{ http.ResponseWriter }

func (w cuttingWriter) Write(data []byte) (int, error) {
	return w.ResponseWriter.Write(data[:min(len(data), 10)])
}

func TestADownloadThatBreaksOffIsTriedAgain(t *testing.T) {
	var requests, cuts atomic.Int32
	var ranges atomic.Bool
	store, _ := serveBucket(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		if !ranges.Load() {
			r.Header.Del("Range")
		}
		if requests.Add(1); cuts.Add(-1) >= 0 {
			w = cuttingWriter{w}
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(sample))
	})
	cuts.Store(2)
	wantSample(t, store)
	cuts.Store(1000)
	if _, err := store.Get(t.Context(), "a"); err == nil || requests.Load() != 3+maxCuts {
		t.Fatalf("one that never gets further ends after %d requests with %v", requests.Load()-3, err)
	}
	ranges.Store(true)
	wantSample(t, store)
}

func TestRequestsHaveOnlyWhatCommonStoresAccept(t *testing.T) {
	store, _ := serveBucket(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		h := r.Header
		if h.Get("X-Amz-Trailer") != "" || strings.Contains(h.Get("Authorization"), "accept-encoding") || h.Get("Accept-Encoding") != "identity" ||
			r.Method == http.MethodPut && h.Get("Content-MD5") == "" {
			t.Errorf("%s has %v", r.Method, h)
		}
		fmt.Fprint(w, "<Result><UploadId>1</UploadId></Result>")
	})
	_, getErr := store.Get(t.Context(), "a")
	_, listErr := store.List(t.Context(), "a/")
	inParts := make([]byte, 17<<20)
	if err := errors.Join(getErr, listErr, store.Create(t.Context(), "a", sample), store.Create(t.Context(), "b", inParts), store.Delete(t.Context(), "a")); err != nil {
		t.Fatal(err)
	}
}

func TestARenewedKeyIsUsedWithoutARestart(t *testing.T) {
	store, giveKey := serveBucket(t, time.Minute, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("Authorization")) })
	for i, step := range []struct{ inFile, used string }{{"FIRST", "FIRST"}, {"SECOND", "SECOND"}, {"", "SECOND"}} {
		if giveKey(step.inFile); i > 0 {
			time.Sleep(rereadPeriod + 10*time.Millisecond)
		}
		if signature, err := store.Get(t.Context(), "a"); err != nil || !bytes.Contains(signature, []byte(step.used)) {
			t.Fatalf("with %q in the file: %s, %v", step.inFile, signature, err)
		}
	}
}

func TestOnlyAListingShowsThatAnObjectIsAbsent(t *testing.T) {
	const withIt = "<ListBucketResult><Contents><Key>a/b</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>"
	for _, refusal := range []string{"404 page not found", "<Error><Code>NoSuchKey</Code></Error>", "<Error><Code>NoSuchBucket</Code></Error>"} {
		for listing, absent := range map[string]bool{"": false, withIt: false, strings.Replace(withIt, "a/b", "a/bc", 1): true} {
			store, _ := serveBucket(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Has("list-type") && listing != "" {
					fmt.Fprint(w, listing)
				} else {
					http.Error(w, refusal, http.StatusNotFound)
				}
			})
			_, getErr := store.Get(t.Context(), "a/b")
			exists, existsErr := store.Exists(t.Context(), "a/b")
			deleteErr := store.Delete(t.Context(), "a/b")
			if getErr == nil || exists || errors.Is(getErr, ErrNotFound) != absent || (existsErr == nil) != absent || (deleteErr == nil) != absent {
				t.Errorf("with %q and the listing %q: Get gives %v, Exists %v, and Delete %v", refusal, listing, getErr, existsErr, deleteErr)
			}
			if _, err := store.List(t.Context(), "a/"); (err == nil) != (listing != "") {
				t.Errorf("with %q and the listing %q: List gives %v", refusal, listing, err)
			}
		}
	}
}
