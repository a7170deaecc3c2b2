package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// MaxBody bounds a request's.
	MaxBody = 1 << 10
	// requestTimeout bounds a request's wait for its turn and its answer.
	requestTimeout = 15 * time.Second
	// filesAtOnce bounds the files that are being read, and partsAtOnce the parts that the nodes are asked for on behalf of copies.
	filesAtOnce, partsAtOnce = 8, 8
	// partsPerAddress leaves turns for others, since a part can keep its turn until the next sync.
	partsPerAddress = 4
	// parkedBytes bounds the parts that wait for that without a turn.
	parkedBytes = 16 << 20
	// maxWaiting bounds the requests of each kind that have or wait for a turn. One address may have half.
	maxWaiting = 1024
)

// publicName matches the files that copies read. Its groups are a base, a file of records, a piece and a part.
var publicName = regexp.MustCompile(`^` + export.Root + `[a-z0-9]{26}/(?:changes/\d{6}/\d{3}/\d{3}|bases/(\d{6,9})/(?:records/(\d{6,9})|entries/(\d{5})/(\d{4,9})))$`)

// Handler serves copies. It must run under web.Standard.
func (e *Exporter) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+export.HeadPath, e.handle(serveHead))
	mux.Handle("POST "+export.SlotsPath, e.handle(inTurns(newTurns(partsAtOnce, partsPerAddress), memoryForRepairs, slotsHandler())))
	files := newTurns(filesAtOnce, filesAtOnce)
	mux.Handle("GET /"+export.Root, e.handle(inTurns(files, memoryForChanges, serveFile)))
	mux.Handle("GET /"+export.Root+"{series}/bases/", e.handle(inTurns(files, memoryForBases, serveFile)))
	mux.Handle("GET "+export.PinPath, e.handle(func(_ context.Context, s *series, _ *http.Request, header http.Header) ([]byte, error) {
		header.Set("Content-Type", web.TextType)
		return fmt.Appendln(nil, export.PinOf(s.key)), nil
	}))
	return process.RefuseLookups("an exporter's URL, which `hushdex copy --from` takes", mux)
}

// A refusal is an error that the asker may see. Others could name the cluster's machines.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

var (
	errBadRequest = refusal{http.StatusBadRequest, "This is no request of `hushdex copy`."}
	errNoFile     = refusal{http.StatusNotFound, "This export has no such file."}
	errBusy       = refusal{http.StatusTooManyRequests, "This exporter is busy."}
	errBehind     = refusal{http.StatusServiceUnavailable, "This exporter cannot reach its index or its files now."}
)

type handler func(ctx context.Context, s *series, r *http.Request, header http.Header) ([]byte, error)

func (e *Exporter) handle(h handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "application/octet-stream")
		var body []byte
		err := e.reporter.letIn(r)
		if s := e.current.Load(); err == nil && s == nil {
			err = errBehind
		} else if err == nil {
			body, err = h(ctx, s, r, w.Header())
		}
		if err == nil { // A key may have been revoked while the request waited.
			err = e.reporter.letIn(r)
		}
		if err != nil || !e.Public() { // or a cache would give it to anyone
			w.Header().Set("Cache-Control", "no-store")
		}
		if err != nil {
			why, is := errors.AsType[refusal](err)
			if !is {
				why = errBehind
			}
			if why.code == http.StatusUnauthorized {
				w.Header().Set("WWW-Authenticate", access.Challenge)
			}
			http.Error(w, why.text, why.code)
			return
		}
		body = wantedPart(w, r, body)
		e.metrics.served.Add(float64(len(body)))
		w.Write(body)
	})
}

// wantedPart serves the one kind of range with which a download resumes. HTTP lets a server ignore the others.
func wantedPart(w http.ResponseWriter, r *http.Request, body []byte) []byte {
	var first int
	if _, err := fmt.Sscanf(r.Header.Get("Range")+"\n", "bytes=%d-\n", &first); err != nil || r.Method != http.MethodGet || r.Header.Get("If-Range") != "" || first < 0 || first >= len(body) {
		return body
	}
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, len(body)-1, len(body)))
	w.WriteHeader(http.StatusPartialContent)
	return body[first:]
}

// A memoryRule reports whether there is memory for the reply to a request that has waited some time. If so, release must follow once the reply is ready.
type memoryRule func(r *http.Request, waited time.Duration) (release func(), ok bool)

// A download waits, and cuts nobody off. Each kind has a share of the server's memory, so that slow downloads of bases delay no repair, and neither delays the changes.
func memoryForBases(r *http.Request, _ time.Duration) (func(), bool) {
	return web.ReserveSpareMemory(r, 0.4, fileSize)
}

func memoryForRepairs(r *http.Request, _ time.Duration) (func(), bool) {
	return func() {}, web.HasSpareMemory(r, 0.55)
}

// Copies refuse lookups if they lack changes, so in the end those take the memory of connections that have stalled.
func memoryForChanges(r *http.Request, waited time.Duration) (func(), bool) {
	return func() {}, web.HasSpareMemory(r, 0.7) || waited >= requestTimeout/2 && web.HasMemoryFor(r)
}

// A turnHandler may end its turn before it returns.
type turnHandler func(ctx context.Context, s *series, r *http.Request, header http.Header, endTurn func()) ([]byte, error)

// inTurns runs a few requests at a time, and only while there is memory for their answers.
func inTurns(turns *turns, hasMemory memoryRule, h turnHandler) handler {
	waiting := web.NewGate(maxWaiting)
	return func(ctx context.Context, s *series, r *http.Request, header http.Header) ([]byte, error) {
		if !waiting.Enter(web.NetworkOf(r)) {
			return nil, errBusy
		}
		defer waiting.Leave(web.NetworkOf(r))
		for arrived := time.Now(); ; {
			release, err := turns.take(ctx, web.NetworkOf(r))
			if err != nil {
				return nil, errBusy
			}
			if releaseMemory, ok := hasMemory(r, time.Since(arrived)); ok {
				endTurn := sync.OnceFunc(release)
				defer endTurn()
				defer releaseMemory()
				return h(ctx, s, r, header, endTurn)
			}
			if release(); !pause(ctx, declinePause) {
				return nil, errBusy
			}
		}
	}
}

// serveHead signs only the result of a sync that began after the request had arrived.
func serveHead(ctx context.Context, s *series, r *http.Request, _ http.Header) ([]byte, error) {
	nonce, err := io.ReadAll(r.Body)
	if err != nil || len(nonce) != export.NonceSize {
		return nil, errBadRequest
	}
	last, err := s.awaitSync(ctx)
	if err != nil {
		return nil, err
	}
	return export.Sign(s.key, export.HeadName(nonce), export.Head{Series: s.Series, Last: last, First: s.oldest(), Base: s.offered()}), nil
}

// slotsHandler lets a part wait for the next sync without its turn, while there is room. Otherwise a copy would get four slots a second.
func slotsHandler() turnHandler {
	parked := semaphore.NewWeighted(parkedBytes)
	return func(ctx context.Context, s *series, r *http.Request, _ http.Header, endTurn func()) ([]byte, error) {
		var held int64
		defer func() { parked.Release(held) }()
		return serveSlots(ctx, s, r, func(pages [][]byte) {
			var size int64
			for _, page := range pages {
				size += int64(len(page))
			}
			if held == 0 && parked.TryAcquire(size) {
				held = size
				endTurn()
			}
		})
	}
}

func serveSlots(ctx context.Context, s *series, r *http.Request, beforeWaiting func(pages [][]byte)) ([]byte, error) {
	var request export.SlotsRequest
	if json.NewDecoder(r.Body).Decode(&request) != nil || request.From.Key.Slot() > request.Last || request.From.Generation > index.MaxGeneration {
		return nil, errBadRequest
	}
	if request.Series != s.ID {
		return nil, errNoFile
	} else if !s.synced() {
		return nil, errBehind
	}
	since := s.lastPlace()
	if request.AtLeast > since.Mark.Position { // The copy has had a later head from another exporter.
		var err error
		if since, err = s.awaitSync(ctx); err != nil {
			return nil, err
		} else if request.AtLeast > since.Mark.Position {
			return nil, errBadRequest
		}
	}
	part, pages, err := s.readPart(ctx, request.From, request.Last, since.Mark.Position, beforeWaiting)
	if err == nil {
		err = s.confirm(ctx, part.ReadAt, since)
	}
	if err != nil {
		return nil, err
	}
	reply := export.Sign(s.key, request.Name(), part, pages...)
	s.repairBytes.Add(int64(len(reply)))
	return reply, nil
}

// serveFile checks a file before it lets caches keep it for good.
func serveFile(ctx context.Context, s *series, r *http.Request, header http.Header, _ func()) ([]byte, error) {
	name := r.URL.Path[1:]
	numbers := publicName.FindStringSubmatch(name)
	if numbers == nil || name[:len(s.Folder())] != s.Folder() {
		return nil, errNoFile
	}
	data, err := s.store.Get(ctx, name)
	if err == nil {
		_, err = export.Open(export.PinOf(s.key), name, data, new(struct{}))
	}
	if errors.Is(err, objects.ErrNotFound) || errors.Is(err, export.ErrDamaged) {
		s.noteMissing(ctx, name, numbers[1:], err)
		return nil, errNoFile
	} else if err != nil {
		return nil, err
	}
	header.Set("Cache-Control", "public, max-age=86400, immutable")
	return data, nil
}

// noteMissing has a file that copies need replaced by a new base. It takes the groups of publicName.
func (s *series) noteMissing(ctx context.Context, name string, groups []string, why error) {
	number := func(i int) int {
		n, _ := strconv.Atoi(groups[i]) // It has a few digits.
		return n
	}
	if n, is := changesNumber(name); is {
		// The file may have been written since it was looked for, so it is read again.
		if name == s.ChangesName(n) && s.oldest() <= n && n <= s.lastPlace().Number && s.lacks(ctx, name) {
			s.exporter.cfg.Log.Warn("a file of changes is gone, so copies that need it take a base", "file", name, "error", why)
			s.dropBefore(n + 1)
		}
		return
	}
	base := s.offered()
	if base == nil {
		return
	}
	folder, piece := s.BaseFolder(base.Number), export.Piece{}
	needed := name == folder.Records(number(1)) && number(1) < base.RecordFiles
	if first := index.Slot(number(2)); name == folder.Part(first, number(3)) && int(first)%base.Stride == 0 {
		_, _, err := s.read(ctx, folder.Piece(first), &piece)
		needed = number(3) < piece.Parts || errors.Is(err, objects.ErrNotFound) || errors.Is(err, export.ErrDamaged)
	}
	if needed && s.lacks(ctx, name) {
		s.dropBase(base.Number, fmt.Errorf("%s: %w", name, why))
	}
}

// lacks reports whether the store has answered, and has no sound file of a name.
func (s *series) lacks(ctx context.Context, name string) bool {
	_, _, err := s.read(ctx, name, new(struct{}))
	return errors.Is(err, objects.ErrNotFound) || errors.Is(err, export.ErrDamaged)
}
