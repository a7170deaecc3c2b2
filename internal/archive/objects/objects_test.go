package objects_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/tools/local/s3test"
)

func open(t *testing.T, location string) objects.Store {
	t.Helper()
	store, err := objects.Open(t.Context(), location)
	check(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantList(t *testing.T, store objects.Store, folder string, want ...string) {
	t.Helper()
	if got, err := store.List(t.Context(), folder); err != nil || !slices.Equal(got, want) {
		t.Fatalf("%q lists %d names (%.200q, %v), want %d (%.200q)", folder, len(got), fmt.Sprint(got), err, len(want), fmt.Sprint(want))
	}
}

// checkContract tests what the Store interface promises. Each call of location names an empty store.
func checkContract(t *testing.T, location func(name string) string) {
	t.Run("an object is created once", func(t *testing.T) {
		ctx, store := t.Context(), open(t, location("once"))
		if _, err := store.Get(ctx, "a/b"); !errors.Is(err, objects.ErrNotFound) {
			t.Fatalf("Get of nothing: %v", err)
		}
		wantList(t, store, "a/")
		large := bytes.Repeat([]byte("0123456789"), 2<<20) // S3 gets this in several parts.
		for name, data := range map[string][]byte{"a/b": []byte("first"), "a/c/large": large} {
			check(t, store.Create(ctx, name, data))
			if err := store.Create(ctx, name, append(data[1:], '!')); !errors.Is(err, objects.ErrExists) {
				t.Fatalf("second Create of %s: %v", name, err)
			}
			if got, err := store.Get(ctx, name); err != nil || !bytes.Equal(got, data) {
				t.Fatalf("Get of %s: %d bytes, %v", name, len(got), err)
			}
		}
		wantList(t, store, "a/", "a/b", "a/c/")
		wantList(t, open(t, location("once-more")), "a/")
		for _, want := range []bool{true, false, false} {
			if exists, err := store.Exists(ctx, "a/b"); exists != want || err != nil {
				t.Fatalf("Exists: %v, %v, want %v", exists, err, want)
			}
			check(t, store.Delete(ctx, "a/b"))
		}
		wantList(t, store, "a/", "a/c/")
		if err := store.Create(ctx, "huge", make([]byte, objects.MaxSize+1)); !errors.Is(err, objects.ErrTooLarge) {
			t.Fatalf("Create past the limit: %v", err)
		}
	})
	t.Run("one of racing writers wins", func(t *testing.T) {
		stores := []objects.Store{open(t, location("race")), open(t, location("race"))}
		var results [100][2]error
		var writers sync.WaitGroup
		for name := range results { // all at once, since SeaweedFS keeps each loser waiting for 2 s
			for i, store := range stores {
				writers.Go(func() { results[name][i] = store.Create(t.Context(), fmt.Sprint("race/", name), []byte{byte(i)}) })
			}
		}
		writers.Wait()
		for name, told := range results {
			data, err := stores[0].Get(t.Context(), fmt.Sprint("race/", name))
			check(t, err)
			if winner := data[0]; told[winner] != nil || !errors.Is(told[1-winner], objects.ErrExists) {
				t.Fatalf("the object is writer %d's, and the writers were told %v", winner, told)
			}
		}
	})
	t.Run("a listing has every page", func(t *testing.T) {
		store := open(t, location("pages"))
		var names []string
		var writers errgroup.Group
		writers.SetLimit(16)
		for i := range 1010 {
			name := fmt.Sprintf("many/%04d", i)
			names = append(names, name)
			writers.Go(func() error { return store.Create(t.Context(), name, []byte{1}) })
		}
		check(t, writers.Wait())
		wantList(t, store, "many/", names...)
	})
}

func TestFolder(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	checkContract(t, func(name string) string { return "file://" + filepath.Join(root, name) })
}

func TestAFolderThatCannotBeReadIsNotEmpty(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	check(t, os.Symlink("log", filepath.Join(root, "log"))) // a loop, which not even root can read
	store := open(t, "file://"+root)
	_, listErr := store.List(t.Context(), "log/")
	_, getErr := store.Get(t.Context(), "log/a")
	_, existsErr := store.Exists(t.Context(), "log/a")
	if listErr == nil || existsErr == nil || getErr == nil || errors.Is(getErr, objects.ErrNotFound) {
		t.Fatalf("List: %v; Get: %v; Exists: %v", listErr, getErr, existsErr)
	}
}

func TestBadURLsAreRefused(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"", "/a/path", "file://relative/path", "file:path", "file:///a?b", "file:///a#b", "s3://", "gs://bucket", "s3://me:hunter2@bucket", "s3://hunter2%"} {
		if _, err := objects.Parse(location); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", location, err)
		}
	}
}

func TestAMissingRegionIsNamed(t *testing.T) {
	for _, name := range []string{"AWS_REGION", "AWS_DEFAULT_REGION", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", t.TempDir()+"/none")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	if _, err := objects.Open(t.Context(), "s3://bucket"); err == nil || !strings.Contains(err.Error(), "AWS_REGION") {
		t.Errorf("without a region: %v", err)
	}
	open(t, "s3://bucket?region=here")
}

func TestSeaweedFS(t *testing.T) {
	server := s3test.StartSeaweedFS(t)
	server.Setenv(t)
	checkContract(t, server.URL)

	store := open(t, server.URL("faults"))
	check(t, store.Create(t.Context(), "there/a", []byte("a")))
	for name, fault := range map[string]s3test.Fault{"away": s3test.Away, "hung": s3test.Hung} {
		t.Run("a store that is "+name+" is not empty", func(t *testing.T) {
			server.Play(fault)
			defer server.Play(nil)
			var calls errgroup.Group
			for call, f := range map[string]func(context.Context) error{
				"Create": func(ctx context.Context) error { return store.Create(ctx, "there/b", []byte("b")) },
				"Get":    func(ctx context.Context) error { _, err := store.Get(ctx, "there/a"); return err },
				"Exists": func(ctx context.Context) error { _, err := store.Exists(ctx, "there/a"); return err },
				"List":   func(ctx context.Context) error { _, err := store.List(ctx, "there/"); return err },
				"Delete": func(ctx context.Context) error { return store.Delete(ctx, "there/a") },
			} {
				calls.Go(func() error {
					if err := f(t.Context()); err == nil || errors.Is(err, objects.ErrNotFound) || errors.Is(err, objects.ErrExists) {
						t.Errorf("%s: %v", call, err)
					}
					return nil
				})
			}
			check(t, calls.Wait())
		})
	}
	t.Run("a full store is still read", func(t *testing.T) {
		server.Play(s3test.Full)
		defer server.Play(nil)
		if err := store.Create(t.Context(), "there/c", []byte("c")); err == nil || errors.Is(err, objects.ErrExists) {
			t.Fatalf("Create: %v", err)
		}
		wantList(t, store, "there/", "there/a")
	})
	t.Run("a write whose reply is lost meets itself", func(t *testing.T) {
		var lost atomic.Bool
		server.Play(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if lost.CompareAndSwap(false, true) {
				server.ServeHTTP(httptest.NewRecorder(), r)
				panic(http.ErrAbortHandler)
			}
			server.ServeHTTP(w, r)
		})
		defer server.Play(nil)
		if err := store.Create(t.Context(), "there/d", []byte("d")); !errors.Is(err, objects.ErrExists) {
			t.Fatalf("Create: %v", err)
		}
		wantList(t, store, "there/", "there/a", "there/d")
	})
}

func TestACallToAFolderThatHangsCanBeCancelled(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe") // Opening it blocks until there is a writer.
	check(t, syscall.Mkfifo(pipe, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	release := func() {
		if w, err := os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			w.Close()
		}
	}
	defer release()
	defer time.AfterFunc(10*time.Second, release).Stop()
	if _, err := open(t, "file://"+dir).Get(ctx, "pipe"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call was waited for, and returned %v", err)
	}
}

func TestASubfolderMayBeALinkToAnotherVolume(t *testing.T) {
	t.Parallel()
	root, volume := t.TempDir(), t.TempDir()
	check(t, os.Symlink(volume, filepath.Join(root, "a")))
	store := objects.Marked(open(t, "file://"+root), "a/")
	if _, err := store.List(t.Context(), "a/"); err == nil || store.Create(t.Context(), "a/b/c", nil) == nil {
		t.Fatal("a link to a bare mount point counts as present")
	}
	check(t, os.Mkdir(filepath.Join(volume, "b"), 0o700))
	for range 2 {
		check(t, store.Create(t.Context(), "a/b/c", []byte("data")))
		wantList(t, store, "a/", "a/b/")
		if data, err := store.Get(t.Context(), "a/b/c"); err != nil || string(data) != "data" {
			t.Fatalf("%q, %v", data, err)
		}
		check(t, store.Delete(t.Context(), "a/b/c"))
	}
	check(t, os.RemoveAll(volume))
	if _, err := store.List(t.Context(), "a/"); err == nil {
		t.Fatal("a link that leads nowhere counts as empty")
	}
}
