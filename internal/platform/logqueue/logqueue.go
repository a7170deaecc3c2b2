// Package logqueue keeps a log whose reader has stalled from stopping the work that writes it.
package logqueue

import (
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/redact"
)

const (
	// maxQueued bounds the bytes that wait, which are some thousands of lines.
	maxQueued = 1 << 20
	// flushTimeout is how long a stalled reader may delay a process's exit.
	flushTimeout = 2 * time.Second
)

// Stderr is where the process logs. It must be flushed before the process exits.
var Stderr = New(redact.Writer{Out: os.Stderr})

// A Writer passes lines on in order, and never blocks. Past a bound it drops them, and later logs how many.
type Writer struct {
	out  io.Writer
	json atomic.Bool

	mu      sync.Mutex
	queued  []byte
	dropped int
	// drained is closed once all is written. It is nil while nothing waits.
	drained chan struct{}
}

// New returns a Writer to out.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// UseJSON makes each line a JSON object, in the loggers and writers that are made from now on.
func (w *Writer) UseJSON() { w.json.Store(true) }

// Logger returns one that writes to w, and leaves out what is below a level.
func (w *Writer) Logger(least slog.Level) *slog.Logger { return slog.New(w.handler(w, least)) }

// Sentences returns a writer for plain text. After UseJSON, each write becomes the message of a record of that level.
func (w *Writer) Sentences(level slog.Level) io.Writer {
	if !w.json.Load() {
		return w
	}
	return slog.NewLogLogger(w.handler(w, level), level).Writer()
}

func (w *Writer) handler(out io.Writer, least slog.Level) slog.Handler {
	if w.json.Load() {
		return slog.NewJSONHandler(out, &slog.HandlerOptions{Level: least})
	}
	return slog.NewTextHandler(out, &slog.HandlerOptions{Level: least})
}

// Write takes whole lines.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued) >= maxQueued {
		w.dropped++
	} else {
		w.queued = append(w.queued, line...)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queued) > 0 {
		lines, dropped := w.queued, w.dropped
		w.queued, w.dropped = nil, 0
		w.mu.Unlock()
		if _, _ = w.out.Write(lines); dropped > 0 { // there is nowhere to report an error
			slog.New(w.handler(w.out, slog.LevelInfo)).Warn("dropped lines of the log, since it was not read in time", "lines", dropped)
		}
		w.mu.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until all is written, or for flushTimeout.
func (w *Writer) Flush() {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}
