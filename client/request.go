package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// After freeHedgeAfter a hedge no longer needs the budget.
	freeHedgeAfter = 250 * time.Millisecond
	// After abandonAfter a silent node no longer holds up a lookup that others have refused.
	abandonAfter = 500 * time.Millisecond
)

// A request is one POST to one node.
type request struct {
	batch
	link        *link
	begun, sent time.Time
	patience    time.Duration
	// urgent is set if some lookup is on its second try, and so has waited enough.
	urgent bool

	mu    sync.Mutex
	timer *time.Timer // nil once the request has ended
	// These are used only by watch. Watched leaves out time in which this process itself stood still.
	watched time.Duration
	hedged  []bool
}

// A receiver is the reusable memory of one response.
type receiver struct {
	frame      bytes.Buffer
	parser     lookup.Parser
	answered   [maxBatch]bool
	overloaded int
}

var receivers = sync.Pool{New: func() any { return new(receiver) }}

func (r *request) run() {
	c := r.link.client
	ctx, cancel := context.WithTimeout(c.life, c.options.Timeout)
	defer cancel()
	r.mu.Lock()
	r.sent, r.timer = time.Now(), time.AfterFunc(r.patience, r.watch)
	r.mu.Unlock()

	in := receivers.Get().(*receiver)
	clear(in.answered[:])
	in.overloaded = 0
	load := r.link.load.Load()
	err := r.exchange(ctx, in)
	// A node that sheds load refuses whole requests. A few refusals come from a crowded key or another group.
	r.link.throttle.observe(r.sent, load, in.overloaded == len(r.queries) && in.overloaded >= minShed)

	r.mu.Lock()
	r.timer.Stop()
	r.timer = nil
	r.mu.Unlock()
	r.link.end()
	for id := range r.queries {
		if in.answered[id] {
			continue
		}
		for l := range r.askers(id) {
			r.link.load.Add(-1)
			l.fail(r.link, err)
		}
	}
	receivers.Put(in)
}

// exchange passes on the answers that come, and returns the error for those that do not.
func (r *request) exchange(ctx context.Context, in *receiver) error {
	response, err := r.link.request(ctx, http.MethodPost, lookup.LookupPath, lookup.AppendRequest(nil, r.queries))
	if err != nil {
		r.link.firstWord(r, false, false)
		return err
	}
	defer response.Body.Close()
	// A node that refuses everything says so in its status too, but still sends frames.
	native := response.Header.Get("Content-Type") == lookup.ContentType
	r.link.firstWord(r, native, response.Header.Get(lookup.BehindHeader) != "")
	if !native {
		return statusError(r.link.url, response.StatusCode)
	}
	for {
		switch err := lookup.ReadFrame(response.Body, &in.frame); {
		case errors.Is(err, io.EOF):
			return errUnanswered
		case err != nil:
			return r.link.unreachable(err)
		}
		if err := r.deliver(in); err != nil {
			return fmt.Errorf("%w: %w", ErrBadAnswer, err)
		}
	}
}

// deliver passes on the answers of one frame.
func (r *request) deliver(in *receiver) error {
	p := &in.parser
	p.Reset(in.frame.Bytes())
	if p.Err() != nil {
		return p.Err()
	}
	r.link.client.learn(p.Header, r.link)
	_, unknownFormat := index.ParseFormat(string(p.Format))
	delivered := int64(0)
	defer func() { r.link.load.Add(-delivered) }()
	for a, ok := p.Next(); ok; a, ok = p.Next() {
		switch {
		case a.ID >= len(r.queries) || in.answered[a.ID]:
			return errors.New("an answer that was not asked for")
		case a.Status == lookup.OK && unknownFormat != nil:
			return unknownFormat
		case a.Status == lookup.Overloaded:
			in.overloaded++
		}
		in.answered[a.ID] = true
		for l := range r.askers(a.ID) {
			delivered++
			if a.Status == lookup.OK {
				l.succeed(p.Format, a.Entries)
			} else {
				l.fail(r.link, refusals[a.Status])
			}
		}
	}
	return p.Err()
}

// watch hedges the lookups of a late request, and ends those that are out of time.
func (r *request) watch() {
	r.mu.Lock()
	running, age := r.timer != nil, time.Since(r.sent)
	r.mu.Unlock()
	if !running || len(r.lookups) == 0 {
		return
	}
	if r.hedged == nil {
		r.hedged = make([]bool, len(r.lookups))
	}
	// A node that answers other requests gets longer: it is more likely busy than gone.
	mute := r.link.mute(r.patience)
	late := mute || age >= 2*r.patience
	now, open := time.Now(), false
	for id, l := range r.lookups {
		switch {
		case l.finished.Load():
			continue
		case now.After(l.deadline):
			l.finish(nil, errTimedOut)
		case late && !r.hedged[id] && l.hedge(age >= freeHedgeAfter):
			r.hedged[id] = true
		case mute && r.watched >= abandonAfter:
			l.abandon()
		}
		open = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if open && r.timer != nil {
		pause := min(r.patience/2, 50*time.Millisecond)
		r.watched += pause
		r.timer.Reset(pause)
	}
}
