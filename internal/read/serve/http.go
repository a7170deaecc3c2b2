package serve

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/wire"
)

const plaintextRefusal = "This index takes no plaintext lookups, and has not kept this one. " +
	"Use `hushdex find`, the Go client, or `hushdex gateway` on your own machine."

// A failure is an HTTP status with its explanation, which never quotes the request.
type failure struct {
	code int
	text string
}

var refusals = [...]failure{
	wire.OK:          {http.StatusOK, ""},
	wire.Overloaded:  {http.StatusTooManyRequests, "The index is overloaded."},
	wire.Unavailable: {http.StatusServiceUnavailable, "No replica can answer now."},
	wire.TooLarge:    {http.StatusUnprocessableEntity, fmt.Sprintf("The answer would exceed %d MiB.", wire.MaxFrameSize>>20)},
}

// ServeHTTP handles the node's find URL.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	w.Header().Set("Cache-Control", "no-store")
	var body []byte
	var f failure
	contentType := jsonType
	switch path := r.URL.Path; {
	case r.Method == http.MethodOptions:
		w.Header().Set("Access-Control-Allow-Headers", "*")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
		return
	case path == wire.LookupPath && r.Method == http.MethodPost:
		if f = s.native(w, r); f.code == 0 {
			return
		}
	case strings.HasPrefix(path, "/multihash"), strings.HasPrefix(path, "/cid/"), strings.HasPrefix(path, "/routing/v1/providers/"):
		f = failure{http.StatusBadRequest, plaintextRefusal}
	case r.Method != http.MethodGet:
		f = failure{http.StatusMethodNotAllowed, "Use GET, or POST for " + wire.LookupPath + "."}
	case strings.HasPrefix(path, encryptedPath):
		if contentType, f = negotiate(r.Header.Get("Accept")); f.code == 0 {
			body, f = s.stockEntries(nil, path[len(encryptedPath):], contentType, time.Now())
		}
	case strings.HasPrefix(path, metadataPath):
		body, f = s.stockMetadata(nil, path[len(metadataPath):], time.Now())
	case strings.HasPrefix(path, "/providers"):
		f = failure{http.StatusBadRequest, "Providers are listed at an ingest URL, not at a find URL."}
	default:
		f = failure{http.StatusBadRequest, "This is a Hushdex find URL, and it has no such path."}
	}
	if f.code != 0 {
		setRetry(w, f.code)
		http.Error(w, f.text, f.code)
		return
	}
	w.Header().Set("Content-Type", contentType)
	_, _ = w.Write(body) // a reader that has gone needs nothing more
}

func setRetry(w http.ResponseWriter, code int) {
	if code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
}

func (s *Server) native(w http.ResponseWriter, r *http.Request) failure {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, wire.MaxRequestSize))
	if err != nil {
		return failure{http.StatusRequestEntityTooLarge, fmt.Sprintf("A request may take %d bytes.", wire.MaxRequestSize)}
	}
	lookups, err := parseLookups(body)
	if err != nil {
		return failure{http.StatusBadRequest, "Bad lookup request: " + err.Error() + "."}
	}
	x := s.start(fromReader, lookups, time.Now())
	defer x.close()
	frame, more := x.next(nil)
	code := refusals[x.refusal()].code
	w.Header().Set("Content-Type", wire.ContentType)
	setRetry(w, code)
	w.WriteHeader(code)
	for {
		if _, err := w.Write(frame); err != nil || !more || http.NewResponseController(w).Flush() != nil {
			return failure{}
		}
		frame, more = x.next(frame[:0])
	}
}

func parseLookups(request []byte) ([]lookup, error) {
	queries, err := wire.ParseRequest(request)
	lookups := make([]lookup, len(queries))
	for i, q := range queries {
		if lookups[i].Range = q.Range(); q.All {
			lookups[i].kind = allContexts
		}
	}
	return lookups, err
}
