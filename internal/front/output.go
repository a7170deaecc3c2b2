package front

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// linger is the longest that answers wait for others of the same reader that are under way, to share a message with them.
	linger = 2 * time.Millisecond
	// fullFrame is the size from which answers wait for nothing.
	fullFrame = 64 << 10
)

// A carrier takes an output's frames to its reader.
type carrier interface {
	// carry copies a frame. After the last of a POST, refusal is the status that every lookup got, if that is not OK.
	carry(frame []byte, behind, last bool, refusal lookup.Status)
}

// An output makes the frames of one POST, or of all the requests on a stream. They leave at the end of a pass, or with a POST's last answer.
type output struct {
	server   *Server
	conn     *web.Conn
	protocol lookup.Protocol
	carrier  carrier

	mu sync.Mutex
	// Of the lookups that are open, underWay have started.
	open, underWay int
	flood          forward.Flood
	// pending is nil while nothing waits for a frame. Its answers hold room in the window.
	pending *pendingAnswers
	room    int
	behind  bool
	// positions is set once the reader has asked in protocol 4, whose frames it then gets.
	positions bool
	// due is set while a pass is to finish the output, and lingering while the timer is.
	due, lingering bool
	// hurries is set while the reader's assured lookups meet a backlog. They then wait neither for each other nor for room.
	hurries bool
	timer   *time.Timer
	// A POST's status must say whether all its lookups get the same refusal. So until mixed is set, they all got first, and nothing is sent.
	first          lookup.Status
	settled, mixed bool
}

type pendingAnswers struct {
	builder lookup.Builder // protocol 1
	replies []byte
	counts  [lookup.OverBudget + 1]int
}

var (
	pendings = sync.Pool{New: func() any { return new(pendingAnswers) }}
	// frames are apart from pendings, of which every waiting stream has one. The last one used is still in the processor's cache.
	frames = sync.Pool{New: func() any { return new([]byte) }}
)

// expect notes some more lookups, and returns how many are open.
func (o *output) expect(lookups int, positions bool) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.open, o.positions = o.open+lookups, o.positions || positions
	return o.open
}

func (o *output) begin(p *admission.Pass, lookups int, behind bool) (busy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.underWay, o.behind = o.underWay+lookups, behind
	if lookups == 0 { // a request without any gets a frame too
		o.touch(p)
	}
	return o.flood.Is(o.underWay, p.Now)
}

// whole returns a result's entries with every record whole. They last until the scratch's next use.
func whole(sc *serve.Scratch, r *result) (_ []lookup.Entry, err error) {
	if r.records != nil {
		return sc.Scanner.Entries(r.records.records, r.Bucket, r.budget)
	}
	sc.Entries, err = r.Bucket.AppendEntries(sc.Entries[:0])
	return sc.Entries, err
}

func (o *output) add(p *admission.Pass, sc *serve.Scratch, x *exchange, r result) (err error) {
	var entries []lookup.Entry
	reply := lookup.Reply{ID: x.firstID + r.ID, Bucket: r.Bucket}
	if o.protocol == lookup.Protocol1 {
		entries, err = whole(sc, &r)
	} else if r.records != nil && !r.records.serves(&x.Held) {
		sc.Bucket, err = sc.Scanner.Join(sc.Bucket[:0], r.records.records, x.Queries[r.ID].Query, r.Bucket, &x.Held, r.budget)
		reply.Bucket = sc.Bucket
	}
	var preamble []byte
	if x.terms != nil && err == nil {
		preamble, reply.Bucket, err = x.flatten(sc, &r, reply.Bucket)
	}
	if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.size() >= 4*fullFrame || r.budget > serve.LargeAt && o.size() > 0 { // so that any one answer fits
		o.mixed = true
		o.send()
	}
	o.touch(p)
	if o.protocol != lookup.Protocol1 {
		o.pending.replies = reply.AppendWith(o.pending.replies, preamble)
	} else if !o.pending.builder.Add(lookup.Answer{ID: r.ID, Entries: entries}) {
		return scan.ErrTooLarge
	}
	// A POST that is complete has nothing to share. Sent now, it leaves its buffers to the next while they are in the processor's cache.
	if o.count(&r); o.open == 0 && o.protocol != lookup.Protocol3 {
		o.send()
	}
	return nil
}

func (o *output) refuse(p *admission.Pass, x *exchange, r result) {
	if r.Status == lookup.Later && o.protocol != lookup.Protocol3 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.touch(p)
	// Without an estimate the reader cannot lengthen its prefix, and would take this for final.
	if r.Status == lookup.TooLarge && !o.conn.Peer() && o.server.header(o.behind).Keys == 0 {
		r.Status = lookup.Unavailable
	}
	if o.protocol == lookup.Protocol1 {
		o.pending.builder.Add(lookup.Answer{ID: r.ID, Status: r.Status})
	} else {
		o.pending.replies = lookup.Reply{ID: x.firstID + r.ID, Status: r.Status}.Append(o.pending.replies)
	}
	if r.Status != lookup.Later {
		o.count(&r)
	}
}

// Finish implements admission.Finisher. A stream's answers linger only while the process is short of CPU.
func (o *output) Finish(p *admission.Pass) {
	o.mu.Lock()
	o.due = false
	o.hurries = o.conn.ReadsFirst() && o.server.queue.Hurries(p.Now)
	waits := !o.hurries && o.underWay > 0 && o.size() < fullFrame && (o.protocol != lookup.Protocol3 || o.server.queue.Room() < admission.MaxRoom)
	if waits && !o.lingering {
		if o.lingering = true; o.timer == nil {
			o.timer = time.AfterFunc(linger, o.flush)
		} else {
			o.timer.Reset(linger)
		}
	}
	o.mu.Unlock()
	if !waits {
		o.flush()
	}
}

func (o *output) flush() {
	defer contain.Abort(o.conn)
	if room := o.sendPending(); room > 0 {
		o.conn.Release(room)
	}
}

// sendPending returns the room that the settled lookups have taken of the connection's window.
func (o *output) sendPending() (room int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lingering {
		o.lingering = false
		o.timer.Stop()
	}
	if o.pending != nil && (o.mixed || o.open == 0 || o.protocol == lookup.Protocol3) {
		o.send()
	}
	room, o.room = o.room, 0
	return room
}

// The methods from here on need mu.

func (o *output) touch(p *admission.Pass) {
	if o.pending == nil {
		o.pending = pendings.Get().(*pendingAnswers)
	}
	if !o.due {
		o.due = true
		p.Finally(o)
	}
}

func (o *output) count(r *result) {
	o.open, o.underWay, o.room = o.open-1, o.underWay-1, o.room+r.room
	o.pending.counts[r.Status]++
	if !o.settled {
		o.first, o.settled = r.Status, true
	}
	o.mixed = o.mixed || r.Status == lookup.OK || r.Status != o.first
}

func (o *output) size() int {
	if o.pending == nil {
		return 0
	}
	return o.pending.builder.Len() + len(o.pending.replies)
}

func (o *output) send() {
	s, p, buffer := o.server, o.pending, frames.Get().(*[]byte)
	header, frame := s.header(o.behind), (*buffer)[:0]
	if o.protocol == lookup.Protocol1 {
		frame = p.builder.AppendFrame(frame, header)
	} else {
		if o.protocol == lookup.Protocol3 {
			frame = lookup.Grant{Room: s.room(o.hurries), Behind: o.behind}.Append(frame)
		}
		start := len(frame)
		if o.positions {
			header.Published = s.published(p.counts[lookup.OK] > 0)
			frame = lookup.BeginFrame4(frame, header)
		} else {
			frame = lookup.BeginFrame(frame, header)
		}
		frame = append(frame, p.replies...)
		lookup.EndFrame(frame[start:])
	}
	refusal := o.first
	if o.mixed {
		refusal = lookup.OK
	}
	o.carrier.carry(frame, o.behind, o.open == 0, refusal)
	for status, counter := range s.metrics.results {
		if n := p.counts[status]; n > 0 && !o.conn.Peer() {
			counter.Add(float64(n))
		}
	}
	if o.pending = nil; cap(frame) <= 16*fullFrame { // or every buffer would grow to the largest answer in turn
		*buffer, p.replies, p.counts = frame, p.replies[:0], [len(p.counts)]int{}
		frames.Put(buffer)
		pendings.Put(p)
	}
}
