// Package streamserver is the answering end of a stream of encapsulated requests, for a front and for a relay.
package streamserver

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// gap is the longest that a response waits for others, to share a message with them.
	gap = 2 * time.Millisecond
	// A response of largeResponse, and a message of fullMessage, wait for nothing.
	largeResponse, fullMessage = 64 << 10, 256 << 10
)

// A Receiver takes the requests of one message, and may keep them. It runs as a web.Receiver does.
// Unless it returns false, which ends the stream, each must get one response.
type Receiver func(s *Stream, requests []ohttp.StreamRequest, arrived time.Time) (open bool)

// A Stream gathers responses into messages. It is safe for concurrent use.
type Stream struct {
	socket *web.Stream

	mu   sync.Mutex
	open int
	// message is nil while no response waits.
	message *[]byte
	// linger runs while lingering is set.
	linger    *time.Timer
	lingering bool
}

// Wanted reports whether a request asks for such a stream.
func Wanted(r *web.Request) bool {
	return r.Method == http.MethodGet && r.Header("sec-websocket-protocol") == ohttp.StreamProtocol
}

// Accept opens the stream, or answers with an error. The header goes with the response.
func Accept(r *web.Request, header http.Header, receive Receiver) {
	s := new(Stream)
	header.Set(ohttp.StreamProtocolHeader, ohttp.StreamProtocol)
	s.socket = r.Upgrade(ohttp.MaxStreamMessage, header, func(message []byte, arrived time.Time) bool {
		requests, err := ohttp.ParseStreamRequests(bytes.Clone(message))
		if err == nil && s.expect(len(requests)) > ohttp.MaxStreamOpen {
			err = fmt.Errorf("over %d requests have no response yet", ohttp.MaxStreamOpen)
		}
		if err != nil {
			s.socket.Reject("Bad message: " + err.Error() + ".")
			return false
		}
		if len(requests) == 0 {
			s.socket.Send(nil)
			return true
		}
		return receive(s, requests, arrived)
	})
}

func (s *Stream) expect(requests int) (open int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open += requests
	return s.open
}

var messages = sync.Pool{New: func() any { return new([]byte) }}

// Add copies a response. It leaves with the last that the stream awaits, or else after a gap.
func (s *Stream) Add(id uint64, status int, body []byte) {
	s.add(id, status, body)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.open == 0:
		s.send()
	case s.message == nil || s.lingering:
	case s.linger == nil:
		s.lingering, s.linger = true, time.AfterFunc(gap, s.sendNow)
	default:
		s.lingering = true
		s.linger.Reset(gap)
	}
}

// add reports whether the response is the first of a message that has yet to be sent.
func (s *Stream) add(id uint64, status int, body []byte) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	large := len(body) >= largeResponse
	if large { // or the others would wait for all of it
		s.send()
	}
	if first = s.message == nil; first {
		s.message = messages.Get().(*[]byte)
	}
	s.open--
	*s.message = append(ohttp.StreamResponse{ID: id, Status: status, Size: len(body)}.Append(*s.message), body...)
	if large || len(*s.message) >= fullMessage {
		s.send()
		return false
	}
	return first
}

func (s *Stream) sendNow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.send()
}

// send needs mu.
func (s *Stream) send() {
	message := s.message
	if message == nil {
		return
	}
	if s.lingering {
		s.lingering = false
		s.linger.Stop()
	}
	s.socket.Send(*message)
	if s.message, *message = nil, (*message)[:0]; cap(*message) <= 2*fullMessage { // or every buffer would grow to the largest response in turn
		messages.Put(message)
	}
}
