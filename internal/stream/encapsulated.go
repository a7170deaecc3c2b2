package stream

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/spacing"
)

const (
	// A stream that is awaited and has brought nothing for lookEvery is asked for a sign of life. It is retired after
	// silentLooks looks, and as long again as its opening took, which allows for a distant or narrow link.
	lookEvery   = 250 * time.Millisecond
	silentLooks = 3
	// loadBytes is how much of a large response weighs as much as one request.
	loadBytes = 4 << 10
)

// A Sink awaits the response to one encapsulated request. It gets Take or Ended, perhaps after Silent. No call may block.
type Sink interface {
	// Take may read the body. What it returns, unless nil, is flushed after the last response of the message.
	Take(r ohttp.StreamResponse, body io.Reader) Flusher
	// Silent says that the connection seems dead. The response may still come.
	Silent()
	Ended()
}

// A Flusher sends what it has gathered.
type Flusher interface{ Flush() }

// Encapsulated is the asking end of one stream of encapsulated requests. It is safe for concurrent use.
type Encapsulated struct {
	opening
	pool     *EncapsulatedPool
	spacer   spacing.Spacer
	patience int // in looks
	heard    atomic.Bool
	// inBody is set while a response is being read.
	inBody atomic.Bool
	// load counts the requests that are awaited, and the size of the response that is arriving.
	load atomic.Int64

	mu sync.Mutex
	// sinks is nil once the stream has ended.
	sinks  map[uint64]Sink
	nextID uint64
	// message holds the requests that are gathered.
	message  []byte
	gathered int
	// watching is set while its timer runs. A retired stream takes no more requests.
	watching, retired bool
}

// Header returns that of the response which opened the stream.
func (s *Encapsulated) Header() http.Header { return s.header }

// Bound reports whether the server has shown that the stream ends at it. See ohttp.BindingHeader.
func (s *Encapsulated) Bound() bool {
	own := ohttp.Binding(s.ws.NetConn(), s.socket.LocalAddr())
	return own != "" && own == s.header.Get(ohttp.BindingHeader)
}

// Abort ends the stream and its requests.
func (s *Encapsulated) Abort() { s.socket.Abort() }

// Received implements socket.Owner.
func (s *Encapsulated) Received(_, _ time.Time, _ bool) { s.heard.Store(true) }

// Backlogged and Drained implement socket.Owner. ohttp.MaxStreamOpen bounds the backlog.
func (s *Encapsulated) Backlogged(int) {}
func (s *Encapsulated) Drained(int)    {}

// Add copies a request, which leaves with the next Flush. It returns false if the stream takes no more.
func (s *Encapsulated) Add(encapsulated []byte, sink Sink) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retired || len(s.sinks) >= ohttp.MaxStreamOpen {
		return false
	}
	if s.gathered == ohttp.MaxStreamRequests || len(s.message)+ohttp.StreamOverhead+len(encapsulated) > ohttp.MaxStreamMessage {
		s.write()
	}
	s.message, s.sinks[s.nextID] = ohttp.StreamRequest{ID: s.nextID, Encapsulated: encapsulated}.Append(s.message), sink
	s.nextID++
	s.gathered++
	s.load.Add(1)
	s.beginWatching()
	return true
}

// beginWatching needs mu.
func (s *Encapsulated) beginWatching() {
	if !s.watching {
		s.watching = true
		s.heard.Store(false)
		s.watch(watch{})
	}
}

// Flush sends the requests that were added, once the pool's Spacing has passed since the last message.
func (s *Encapsulated) Flush() { s.spacer.Flush() }

func (s *Encapsulated) flushNow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered > 0 {
		s.write()
	}
}

// write needs mu.
func (s *Encapsulated) write() {
	s.send(s.message)
	s.message, s.gathered = s.message[:0], 0
}

// send needs mu.
func (s *Encapsulated) send(message []byte) {
	if s.ws.WriteMessage(websocket.BinaryMessage, message) != nil {
		s.Abort()
	}
}

// A watch counts looks and not time, so that a pause of this process is not blamed on the server.
type watch struct {
	looks, silent int
	// due is the ID before which all requests must have been answered when abandonAfter has next passed.
	due uint64
}

// watch needs mu.
func (s *Encapsulated) watch(w watch) {
	time.AfterFunc(lookEvery, func() {
		if silent, retires := s.look(w); retires {
			s.pool.remove(s)
			for _, sink := range silent {
				sink.Silent()
			}
		}
	})
}

// look reports whether it has retired the stream, and then returns its sinks.
func (s *Encapsulated) look(w watch) (silent []Sink, retires bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.silent++; s.heard.Swap(false) {
		w.silent = 0
	}
	if s.watching = len(s.sinks) > 0 || w.silent > 0 && !s.retired; !s.watching {
		if s.retired {
			s.Abort()
		}
		return nil, false
	}
	if w.silent == 1 {
		s.send(nil)
	}
	if retires = w.silent >= s.patience && !s.retired; retires {
		s.retired, silent = true, slices.Collect(maps.Values(s.sinks))
	}
	if w.looks++; w.looks%int(abandonAfter/lookEvery) == 1 {
		arriving := s.pool.SlowBodies && s.inBody.Load() && w.silent < int(abandonAfter/lookEvery)
		for id := range s.sinks {
			if id < w.due && !arriving {
				s.Abort()
				break
			}
		}
		w.due = s.nextID
	}
	s.watch(w)
	return silent, retires
}

// run passes responses on until the stream ends.
func (s *Encapsulated) run() {
	in := bufio.NewReaderSize(nil, ohttp.StreamOverhead) // bodies go past so small a buffer
	for s.readMessage(in) {
	}
	s.Abort()
	s.pool.remove(s)
	s.mu.Lock()
	sinks := s.sinks
	s.sinks, s.retired = nil, true
	s.mu.Unlock()
	for _, sink := range sinks {
		sink.Ended()
	}
}

func (s *Encapsulated) readMessage(in *bufio.Reader) (ok bool) {
	_, message, err := s.ws.NextReader()
	if err != nil {
		return false
	}
	flushers := make([]Flusher, 0, 32)
	defer func() {
		for _, f := range flushers {
			f.Flush()
		}
	}()
	in.Reset(message)
	for body := (&io.LimitedReader{R: in}); ; {
		response, err := ohttp.ReadStreamResponse(in)
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		s.mu.Lock()
		sink := s.sinks[response.ID]
		s.mu.Unlock()
		if sink == nil {
			return false
		}
		body.N = int64(response.Size)
		weight := body.N / loadBytes
		s.load.Add(weight)
		s.inBody.Store(true)
		if f := sink.Take(response, body); f != nil {
			flushers = append(flushers, f)
		}
		_, err = in.Discard(int(body.N))
		s.inBody.Store(false)
		s.load.Add(-weight - 1)
		s.mu.Lock()
		delete(s.sinks, response.ID) // only now, so that a body which stops half way is watched too
		s.mu.Unlock()
		if err != nil {
			return false
		}
	}
}
