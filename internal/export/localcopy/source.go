package localcopy

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/platform/dial"
	"github.com/hushdex/hushdex/internal/platform/proxy"
)

const (
	// A request ends once less than leastProgress bytes have come in a time of patience. That outlasts the exporter's own timeout.
	patience      = 20 * time.Second
	leastProgress = 16 << 10
	// headPatience leaves time for several tries within MaxAge.
	headPatience = 8 * time.Second
	// A separate cache has changesPatience for a file of changes, and basePatience for one of a base. One that only just meets
	// the first still lets a copy keep up, at filesAhead files at once.
	changesPatience, basePatience = 8 * time.Second, 2 * time.Minute
	// distrustFor is how long all caches are passed by after errMisfit, and a separate one after it has been too slow.
	distrustFor = 5 * time.Minute
	// filesAhead is how many numbered files are fetched at once.
	filesAhead = 16
	// resumeTries is how often in a row the rest of a file may be asked for in vain.
	resumeTries = 5
)

var (
	errNotFound = errors.New("the export has no such file")
	// errMisfit means that the exporter's files were rolled back and written again. A cache may still have the lost ones.
	errMisfit  = errors.New("signed files do not fit together")
	errStalled = errors.New("the server has stopped sending")
)

// A source makes all the requests of a copy. It knows nothing of lookups, and is safe for concurrent use.
type source struct {
	from, files string
	// authorization, if set, goes to from alone.
	authorization string
	pins          []export.Pin
	client        *http.Client
	now           func() time.Duration
	received      prometheus.Counter
	distrustUntil atomic.Int64
	// slowUntil is until when from stands in for files.
	slowUntil atomic.Int64
}

func (s *source) distrustCaches() { s.distrustUntil.Store(int64(s.now() + distrustFor)) }

func newClient() (_ *http.Client, err error) {
	transport := dial.NewTransport()
	if transport.Proxy, err = proxy.FromEnvironment(); err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.DisableCompression, transport.MaxResponseHeaderBytes = 2*filesAhead, true, 64<<10
	// Downloads are faster on several connections, and one that dies then takes only its own request along.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig = nil // The cloned one offers HTTP/2, whatever Protocols says.
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, nil
}

// A head is an export.Head that has been checked.
type head struct {
	export.Head
	signer export.Pin
	// askedAt is the copy's clock from before the nonce was drawn.
	askedAt time.Duration
}

// head asks the exporter for the visible position.
func (s *source) head(ctx context.Context) (*head, error) {
	ctx, cancel := context.WithTimeout(ctx, headPatience)
	defer cancel()
	h, nonce := &head{askedAt: s.now()}, make([]byte, export.NonceSize)
	rand.Read(nonce)
	reply, err := s.post(ctx, export.HeadPath, nonce)
	if err != nil {
		s.client.CloseIdleConnections() // so that a balancer chooses again
		return nil, err
	}
	h.signer = export.Signer(reply)
	if _, err := export.Open(h.signer, export.HeadName(nonce), reply, &h.Head); err != nil {
		return nil, fmt.Errorf("%s gave no live reply of an exporter", s.from)
	}
	if len(s.pins) > 0 && !slices.Contains(s.pins, h.signer) {
		return nil, fmt.Errorf("%s signs with the key %s, which is not pinned", s.from, h.signer)
	}
	return h, nil
}

// file fetches a file and fills in its header. If a cache fails, lies, or takes longer than limit, it asks the exporter itself.
func (s *source) file(ctx context.Context, signer export.Pin, name string, limit time.Duration, header any) (items [][]byte, size int, err error) {
	d := download{source: s, signer: signer, name: name, header: header}
	switch now := int64(s.now()); {
	case now < s.distrustUntil.Load():
		return s.ownFile(ctx, signer, name, header)
	case s.files == s.from || now < s.slowUntil.Load():
		items, size, err = d.finish(ctx, s.from, false)
	default:
		limited, cancel := context.WithTimeoutCause(ctx, limit, errStalled)
		defer cancel()
		if items, size, err = d.finish(limited, s.files, false); errors.Is(err, errStalled) {
			s.slowUntil.Store(int64(s.now() + distrustFor))
		}
	}
	if err == nil || ctx.Err() != nil {
		return items, size, err
	}
	if d.data.Len() > 0 { // What a slow cache has given may be sound.
		if items, size, err = d.finish(ctx, s.from, true); !errors.Is(err, export.ErrDamaged) {
			return items, size, err
		}
	}
	return s.ownFile(ctx, signer, name, header)
}

// ownFile is file, past any cache.
func (s *source) ownFile(ctx context.Context, signer export.Pin, name string, header any) (items [][]byte, size int, err error) {
	d := download{source: s, signer: signer, name: name, header: header}
	return d.finish(ctx, s.from, true)
}

// A download is that of one file.
type download struct {
	*source
	signer export.Pin
	name   string
	header any
	// data is what has come, and has yet to be checked.
	data bytes.Buffer
}

// finish asks for the rest of the file for as long as that gets further, and then checks it.
func (d *download) finish(ctx context.Context, root string, uncached bool) (items [][]byte, size int, _ error) {
	for tries, furthest := 1, d.data.Len(); ; tries++ {
		err := d.request(ctx, root, "/"+d.name, nil, uncached, &d.data)
		if err == nil {
			break
		}
		if d.data.Len() >= furthest+leastProgress {
			tries, furthest = 0, d.data.Len()
		}
		// A separate cache that stalls is passed by at once.
		if furthest == 0 || tries == resumeTries || root != d.from && errors.Is(err, errStalled) || !pause(ctx, time.Duration(tries)*retryPause) {
			return nil, 0, errors.Join(err, context.Cause(ctx))
		}
	}
	data := d.data.Bytes()
	d.data = bytes.Buffer{}
	items, err := export.Open(d.signer, d.name, data, d.header)
	return items, len(data), err
}

// slots has the exporter read a part from the nodes.
func (s *source) slots(ctx context.Context, signer export.Pin, request export.SlotsRequest, part *export.Part) (pages [][]byte, size int, _ error) {
	body, _ := json.Marshal(request) // It holds only numbers and a string.
	data, err := s.post(ctx, export.SlotsPath, body)
	if err == nil {
		pages, err = export.Open(signer, request.Name(), data, part)
	}
	return pages, len(data), err
}

func (s *source) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	var reply bytes.Buffer
	err := s.request(ctx, s.from, path, body, false, &reply)
	return reply.Bytes(), err
}

// request makes a POST if it is given a body, and otherwise a GET of what data still lacks. After an error, data has what has come.
func (s *source) request(ctx context.Context, root, path string, body []byte, uncached bool, data *bytes.Buffer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	url := root + path
	method, target := http.MethodGet, url
	if body != nil {
		method = http.MethodPost
	} else if uncached { // Many caches ignore a client's Cache-Control.
		target += "?" + rand.Text()
	}
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "hushdex-copy")
	if s.authorization != "" && root == s.from {
		request.Header.Set("Authorization", s.authorization)
	}
	if data.Len() > 0 {
		data.Truncate(data.Len() - 1) // A reply can break off after its last byte, and no range is empty.
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", data.Len()))
	}
	watched := &watchedReader{received: s.received, timer: time.AfterFunc(patience, func() { cancel(errStalled) })}
	defer watched.timer.Stop()
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch code := response.StatusCode; {
	case code == http.StatusOK: // A server may ignore the range.
		data.Reset()
	case code == http.StatusPartialContent: // The signature shows whether it is the right part.
	case code == http.StatusNotFound && method == http.MethodGet:
		return fmt.Errorf("%s: %w", url, errNotFound)
	default:
		if code == http.StatusRequestedRangeNotSatisfiable {
			data.Reset()
		}
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("%s: status %d: %q", url, code, bytes.TrimSpace(text))
	}
	room := int64(objects.MaxSize - data.Len())
	watched.Reader = io.LimitReader(response.Body, room)
	data.Grow(int(min(max(response.ContentLength, 0), room)) + bytes.MinRead)
	if _, err := data.ReadFrom(watched); err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	return nil
}

// A watchedReader puts off a timer for as long as bytes keep coming.
type watchedReader struct {
	io.Reader
	received prometheus.Counter
	timer    *time.Timer
	since    int
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.received.Add(float64(n))
	if w.since += n; w.since >= leastProgress {
		w.since = 0
		w.timer.Reset(patience)
	}
	return n, err
}

// inOrder fetches the numbers from first up to end, several at once, and passes the results to use in order.
func inOrder[T any](ctx context.Context, first, end uint64, fetch func(context.Context, uint64) (T, error), use func(T) error) error {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var ahead []chan result
	defer func() {
		cancel()
		for _, pending := range ahead {
			<-pending
		}
	}()
	for next := first; next < end || len(ahead) > 0; {
		for ; next < end && len(ahead) < filesAhead; next++ {
			pending, number := make(chan result, 1), next
			ahead = append(ahead, pending)
			go func() {
				value, err := fetch(ctx, number)
				pending <- result{value, err}
			}()
		}
		r := <-ahead[0]
		if ahead = ahead[1:]; r.err == nil {
			r.err = use(r.value)
		}
		if r.err != nil {
			return r.err
		}
	}
	return nil
}
