package publish

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/term"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/publisher"
)

const (
	barWidth = 24
	// obstacleDelay is how long an obstacle must last to be shown. Just after an announce, the index may not know
	// the advertisement yet, or may still report that it could not reach the chain between two runs.
	obstacleDelay = time.Second
)

// A Progress shows how much of an advertisement the index has fetched, and its
// state: as a bar on a terminal, and elsewhere as a line for each change of state.
type Progress struct {
	out     io.Writer
	columns int // 0 unless out is a terminal
	chunks  int
	last    string
	// stuckSince is when the status became unknown or waiting. It is zero in other states.
	stuckSince time.Time

	mu     sync.Mutex
	unsent map[cid.Cid]bool
}

// NewProgress returns a Progress through the given chunks.
func NewProgress(out io.Writer, chunks []cid.Cid) *Progress {
	p := &Progress{out: out, chunks: len(chunks), unsent: map[cid.Cid]bool{}}
	if file, ok := out.(interface{ Fd() uintptr }); ok {
		p.columns, _, _ = term.GetSize(int(file.Fd()))
	}
	for _, chunk := range chunks {
		p.unsent[chunk] = true
	}
	return p
}

// Watch wraps the chain's handler, and notes each block that is fetched from it.
func (p *Progress) Watch(chain http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		chain.ServeHTTP(w, r)
		if block, err := outside.Link(path.Base(r.URL.Path)); err == nil {
			p.sent(block)
		}
	})
}

func (p *Progress) sent(block cid.Cid) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.unsent, block)
}

// Report shows a status.
func (p *Progress) Report(s publisher.Status) {
	if s.State != "unknown" && s.State != "waiting" {
		p.stuckSince = time.Time{}
	} else if p.stuckSince = cmp.Or(p.stuckSince, time.Now()); time.Since(p.stuckSince) < obstacleDelay {
		s.State, s.Reason = "waiting", ""
	}
	state := cmp.Or(s.State, "waiting")
	if s.Indexed {
		state = "acknowledged"
	} else if s.Reason != "" {
		state += ": " + s.Reason
	}
	state = strconv.QuoteToASCII(state) // it must not move the cursor
	state = strings.ReplaceAll(state[1:len(state)-1], `\"`, `"`)
	changed := state != p.last
	p.last = state
	if changed && (p.columns == 0 || s.Reason != "") {
		p.Clear()
		_, _ = fmt.Fprintln(p.out, state)
	}
	if p.columns == 0 {
		return
	}
	p.mu.Lock()
	done, steps := p.chunks-len(p.unsent), p.chunks+1 // the last step is the acknowledgement
	p.mu.Unlock()
	if s.Indexed {
		done = steps
	}
	bar := fmt.Sprintf("[%-*s] %3d%% %s", barWidth, strings.Repeat("=", barWidth*done/steps), 100*done/steps, state)
	_, _ = fmt.Fprintf(p.out, "\r%.*s\x1b[K", p.columns-1, bar)
}

// Clear erases the bar.
func (p *Progress) Clear() {
	if p.columns > 0 {
		_, _ = io.WriteString(p.out, "\r\x1b[K")
	}
}
