package carmirror

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multihash"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A sample is an advertisement's file. The first link is the advertisement's.
type sample struct {
	links  []cid.Cid
	blocks [][]byte
	file   []byte
}

func newSample(t testing.TB, blocks, size int, options ...car.Option) (s sample) {
	random := rand.NewChaCha8([32]byte{})
	for range blocks {
		block := make([]byte, size)
		must(random.Read(block))
		s.links, s.blocks = append(s.links, cid.NewCidV1(cid.DagJSON, must(multihash.Sum(block, multihash.SHA2_256, -1)))), append(s.blocks, block)
	}
	file := must(os.Create(filepath.Join(t.TempDir(), "car")))
	defer file.Close()
	w := must(storage.NewWritable(file, s.links[:2], options...))
	for i, link := range s.links {
		must(0, w.Put(context.Background(), link.KeyString(), s.blocks[i]))
	}
	must(0, w.Finalize())
	s.file = must(os.ReadFile(file.Name()))
	return s
}

func compressed(data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func (s sample) read(ctx context.Context, all *Mirrors, i int) error {
	return all.Read(ctx, s.links[0], s.links[i], func(block io.Reader, size int64) error {
		data, err := io.ReadAll(io.LimitReader(block, 1<<20))
		if err == nil && (!bytes.Equal(data, s.blocks[i]) || size != int64(len(data))) {
			err = errors.New("wrong bytes")
		}
		return err
	})
}

func open(t testing.TB, location string) *Mirrors {
	all := must(Open(context.Background(), []string{location}, slog.New(slog.DiscardHandler), nil))
	t.Cleanup(all.Close)
	return all
}

// holding returns a mirror whose every CAR file comes from a function.
func holding(t testing.TB, file func(context.Context) io.Reader) *Mirrors {
	all := open(t, os.TempDir())
	all.mirrors[0].source = func(ctx context.Context, path string) (io.ReadCloser, error) {
		if path == layoutFile {
			return nil, os.ErrNotExist
		}
		return io.NopCloser(file(ctx)), nil
	}
	return all
}

func TestEveryFormOfAFileGivesItsBlocksInAnyOrder(t *testing.T) {
	for name, options := range map[string][]car.Option{"version 2": nil, "padded": {car.UseDataPadding(100)}, "version 1": {car.WriteAsCarV1(true)}} {
		s := newSample(t, 5, 100_000, options...)
		for suffix, data := range map[string][]byte{".car": s.file, ".car.gz": compressed(s.file)} {
			dir := t.TempDir()
			must(0, os.WriteFile(filepath.Join(dir, s.links[0].String()+suffix), data, 0o600))
			all := open(t, "file://"+dir)
			for _, i := range []int{0, 1, 2, 2, 4, 3, 1, 0} {
				if err := s.read(t.Context(), all, i); err != nil {
					t.Errorf("%s%s, block %d: %v", name, suffix, i, err)
				}
			}
		}
	}
}

func TestChunksInOrderTakeOneDownloadEvenIfCallersGiveUp(t *testing.T) {
	s, downloads := newSample(t, 50, 100_000), 0
	all := holding(t, func(context.Context) io.Reader { downloads++; return bytes.NewReader(s.file) })
	for i := 1; i < len(s.links); i += 2 {
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		if err := all.readFrom(gone, all.mirrors[0], s.links[0], s.links[i], nil); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		must(0, s.read(t.Context(), all, i))
	}
	if downloads != 1 || len(all.parked) != 0 {
		t.Errorf("%d downloads, of which %d are still open", downloads, len(all.parked))
	}
}

func TestOnlyAMirrorThatHasRepliedLacksABlock(t *testing.T) {
	s := newSample(t, 3, 10_000)
	var elsewhere atomic.Bool
	for name, test := range map[string]struct {
		serve http.HandlerFunc
		want  error
	}{
		"no file":          {http.NotFound, ErrAbsent},
		"no CAR file":      {func(w http.ResponseWriter, _ *http.Request) { must(io.WriteString(w, "<html>")) }, ErrAbsent},
		"a file cut short": {func(w http.ResponseWriter, _ *http.Request) { must(w.Write(compressed(s.file)[:15_000])) }, ErrAbsent},
		"an error":         {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }, ErrUnreadable},
		"a refusal":        {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, ErrUnreadable},
		"a redirect":       {func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/elsewhere", http.StatusFound) }, ErrUnreadable},
		"a lost connection": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "100000")
			must(w.Write(compressed(s.file)[:15_000]))
		}, ErrUnreadable},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if elsewhere.CompareAndSwap(false, r.URL.Path == "/elsewhere"); strings.HasSuffix(r.URL.Path, layoutFile) {
				http.NotFound(w, r)
			} else {
				test.serve(w, r)
			}
		}))
		if err := s.read(t.Context(), open(t, server.URL), 2); !errors.Is(err, test.want) || elsewhere.Load() {
			t.Errorf("%s gives %v", name, err)
		}
		server.Close()
	}
	dir := t.TempDir()
	all := open(t, dir)
	must(0, os.Remove(dir))
	if err := s.read(t.Context(), all, 2); !errors.Is(err, ErrUnreadable) {
		t.Errorf("a folder that has gone gives %v", err)
	}
}

func TestAFolderThatHoldsNoMirrorLacksNothing(t *testing.T) {
	s := newSample(t, 3, 10)
	for file, want := range map[string]error{
		"lost+found/other":            ErrUnreadable, // a mount point
		"baguqeeraxx/yy/other.car.gz": ErrUnreadable, // a copy without the layout file
		"other.car.gz":                ErrAbsent,
		layoutFile:                    ErrAbsent,
	} {
		dir := t.TempDir()
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, file)), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, file), []byte(`{"Version":"v1"}`), 0o600))
		if err := s.read(t.Context(), open(t, dir), 2); !errors.Is(err, want) {
			t.Errorf("a folder with only %s gives %v", file, err)
		}
	}
}

// A public bucket that may not be listed answers 403 for any file that it lacks, and many servers do for a name with a leading dot.
func TestAServerThatRefusesSomeFilesGivesTheOthers(t *testing.T) {
	s, other := newSample(t, 3, 10), newSample(t, 3, 20)
	for _, missing := range []int{http.StatusForbidden, http.StatusNotFound} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path[1:] {
			case s.links[0].String() + ".car":
				must(w.Write(s.file))
			case layoutFile:
				w.WriteHeader(http.StatusForbidden)
			default:
				w.WriteHeader(missing)
			}
		}))
		all := open(t, server.URL)
		if served, lacked := s.read(t.Context(), all, 2), other.read(t.Context(), all, 2); served != nil || !errors.Is(lacked, ErrUnreadable) {
			t.Errorf("with %d, a file that it has gives %v, and another %v", missing, served, lacked)
		}
		server.Close()
	}
}

type silentReader struct{ ctx context.Context }

func (r silentReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

func TestAMirrorThatFallsSilentIsUnreadable(t *testing.T) {
	s := newSample(t, 3, 100_000)
	synctest.Test(t, func(t *testing.T) {
		all := holding(t, func(ctx context.Context) io.Reader {
			return io.MultiReader(bytes.NewReader(s.file[:150_000]), silentReader{ctx})
		})
		if err := s.read(t.Context(), all, 2); !errors.Is(err, ErrUnreadable) {
			t.Error(err)
		}
	})
}

func TestOpenFilesAreBounded(t *testing.T) {
	s := newSample(t, 3, 10)
	all := holding(t, func(context.Context) io.Reader { return bytes.NewReader(s.file) })
	for i := range 2 * maxParked {
		s.links[0] = cid.NewCidV1(uint64(i+1), s.links[0].Hash())
		must(0, s.read(t.Context(), all, 1))
	}
	if len(all.parked) != maxParked {
		t.Errorf("%d files are open", len(all.parked))
	}
}

func FuzzAFileGivesABlockOrLacksIt(f *testing.F) {
	s := newSample(f, 3, 10)
	f.Add(s.file)
	f.Add(compressed(s.file))
	f.Fuzz(func(t *testing.T, file []byte) {
		all := holding(t, func(context.Context) io.Reader { return bytes.NewReader(file) })
		for i := range s.links {
			if err := s.read(t.Context(), all, i); err != nil && !errors.Is(err, ErrAbsent) {
				t.Error(err)
			}
		}
	})
}
