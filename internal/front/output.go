package front

import (
	"errors"
	"sync"

	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// An output is where an exchange's answers go, in the form that the reader wants.
type output interface {
	// add completes a result with the records that the reader lacks, and returns the status that it
	// ends up with and its number of entries, if they were counted. If that is forward.Large it added nothing.
	add(x *exchange, r result) (status lookup.Status, entries int)
	// size returns the bytes added since the last frame.
	size() int
	full() bool
	// idle gives back scratch memory before a wait.
	idle()
	close()
}

// A joiner is the scratch memory for completing results.
type joiner struct {
	scanner scan.Scanner
	entries []lookup.Entry
	bucket  []byte
	// grown is set if it is for large answers.
	grown bool
}

var joiners sizedPool[joiner]

// A sizedPool keeps memory that large answers have grown apart from the rest, or all of it would grow in turn.
type sizedPool[T any] struct{ small, large sync.Pool }

func (p *sizedPool[T]) of(large bool) *sync.Pool {
	if large {
		return &p.large
	}
	return &p.small
}

func (p *sizedPool[T]) get(large bool) *T {
	if v, ok := p.of(large).Get().(*T); ok {
		return v
	}
	return new(T)
}

func (p *sizedPool[T]) put(v *T, large bool) { p.of(large).Put(v) }

// scratch lends an output a joiner while it works.
type scratch struct{ *joiner }

// begin returns the budget for r.
func (s *scratch) begin(r result) (budget int) {
	if s.joiner == nil || s.grown != r.large {
		s.idle()
		s.joiner = joiners.get(r.large)
		s.grown = r.large
	}
	if r.large {
		return scan.MaxBudget
	}
	return serve.LargeAt
}

func (s *scratch) idle() {
	if s.joiner != nil {
		clear(s.entries) // or they would keep a node's message alive
		joiners.put(s.joiner, s.grown)
	}
	s.joiner = nil
}

// whole returns r as an answer with every record whole. It lasts until the next call.
func (s *scratch) whole(x *exchange, r result) lookup.Answer {
	a := lookup.Answer{ID: r.ID, Status: r.Status}
	if r.Status != lookup.OK {
		return a
	}
	var err error
	if budget := s.begin(r); r.records != nil {
		a.Entries, err = s.scanner.Entries(r.records.Records, r.Bucket, budget)
	} else {
		s.entries, err = r.Bucket.AppendEntries(s.entries[:0])
		a.Entries = s.entries
	}
	if err != nil {
		return lookup.Answer{ID: r.ID, Status: x.server.joinStatus(err)}
	}
	return a
}

func (s *Server) joinStatus(err error) lookup.Status {
	switch {
	case errors.Is(err, scan.ErrOverBudget):
		return forward.Large
	case errors.Is(err, scan.ErrTooLarge):
		return lookup.TooLarge
	}
	s.warnings.Do(func() { s.log.Warn("could not complete a node's answer", "error", err) })
	return lookup.Unavailable
}

// A visitor lends each answer, with whole records, to a function.
type visitor struct {
	scratch
	visit func(lookup.Answer)
	bytes int
}

func (v *visitor) add(x *exchange, r result) (lookup.Status, int) {
	a := v.whole(x, r)
	if a.Status != forward.Large {
		v.bytes += len(r.Bucket)
		v.visit(a)
	}
	return a.Status, len(a.Entries)
}

func (v *visitor) size() int  { return v.bytes }
func (v *visitor) full() bool { return false }
func (v *visitor) close()     { v.idle() }

// A frameOutput makes the frames of the native protocol.
type frameOutput struct {
	scratch
	protocol lookup.Protocol
	// limit is the size at which a frame is full.
	limit int
	// pending is nil while no answer waits for a frame.
	pending *pendingAnswers
}

type pendingAnswers struct {
	builder lookup.Builder // protocol 1
	replies []byte         // protocol 2
	grown   bool
}

var pendings sizedPool[pendingAnswers]

func (o *frameOutput) add(x *exchange, r result) (lookup.Status, int) {
	if o.pending == nil {
		o.pending = pendings.get(r.large)
		o.pending.grown = r.large
	}
	if o.protocol == lookup.Protocol2 {
		return o.addReply(x, r)
	}
	a := o.whole(x, r)
	if a.Status != forward.Large && !o.pending.builder.Add(a) {
		a = lookup.Answer{ID: a.ID, Status: lookup.TooLarge}
		o.pending.builder.Add(a)
	}
	return a.Status, len(a.Entries)
}

func (o *frameOutput) addReply(x *exchange, r result) (_ lookup.Status, entries int) {
	reply := r.Reply
	if reply.Status == lookup.OK && r.records != nil && !r.records.serves(&x.held) {
		var err error
		budget := o.begin(r)
		o.bucket, err = o.scanner.Join(o.bucket[:0], r.records.Records, x.batch.Queries[r.ID].Query, r.Bucket, &x.held, budget)
		reply.Bucket, entries = o.bucket, o.scanner.Cost()
		if err != nil {
			reply = lookup.Reply{ID: r.ID, Status: x.server.joinStatus(err)}
		}
	}
	if o.size()+len(reply.Bucket) > lookup.MaxBucketSize {
		reply = lookup.Reply{ID: r.ID, Status: lookup.TooLarge}
	}
	if reply.Status != forward.Large {
		o.pending.replies = reply.Append(o.pending.replies)
	}
	return reply.Status, max(entries, len(reply.Bucket)/lookup.NamedEntrySize)
}

func (o *frameOutput) size() int {
	if o.pending == nil {
		return 0
	}
	return o.pending.builder.Len() + len(o.pending.replies)
}

func (o *frameOutput) full() bool { return o.size() >= o.limit }

// appendFrame appends a frame of the answers added since the last.
func (o *frameOutput) appendFrame(dst []byte, h lookup.Header) []byte {
	if o.pending == nil {
		o.pending = pendings.get(false)
	}
	defer o.release(o.size())
	if o.protocol == lookup.Protocol1 {
		return o.pending.builder.AppendFrame(dst, h)
	}
	start := len(dst)
	dst = append(lookup.BeginFrame(dst, h), o.pending.replies...)
	lookup.EndFrame(dst[start:])
	return dst
}

func (o *frameOutput) close() { o.release(o.size()) }

// release gives back all memory, in which so many bytes of answers were pending.
func (o *frameOutput) release(size int) {
	o.idle()
	if p := o.pending; p != nil {
		p.builder.Reset()
		p.replies = p.replies[:0]
		pendings.put(p, p.grown || size > 2*fullFrame)
	}
	o.pending = nil
}
