// Package streamserver is the answering end of a stream of sealed requests, for a front and for a relay.
package streamserver

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/spacing"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// gap is the longest that a response waits for others, to share a message with them.
	gap = 2 * time.Millisecond
	// fullMessage is the size from which responses wait for nothing.
	fullMessage = 64 << 10
)

// A Receiver takes the requests of one message, and may keep them. It runs as a web.Receiver does.
// Unless it returns false, which ends the stream, each must get one response.
type Receiver func(s *Stream, requests []ohttp.StreamRequest, arrived time.Time) (open bool)

// A Stream gathers responses into messages. It is safe for concurrent use.
type Stream struct {
	socket *web.Stream
	spacer spacing.Spacer

	mu   sync.Mutex
	open int
	// message is nil while no response waits.
	message *[]byte
}

// Wanted reports whether a request asks for such a stream.
func Wanted(r *web.Request) bool {
	return r.Method == http.MethodGet && r.Header("sec-websocket-protocol") == ohttp.StreamProtocol
}

// Accept opens the stream, or answers with an error. The header goes with the response.
func Accept(r *web.Request, header http.Header, receive Receiver) {
	s := new(Stream)
	s.spacer.Gap, s.spacer.Send = gap, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.send()
	}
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

// Add copies a response. A Flush must follow.
func (s *Stream) Add(id uint64, status int, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(body) >= fullMessage { // or the others would wait for all of it
		s.send()
	}
	if s.message == nil {
		s.message = messages.Get().(*[]byte)
	}
	s.open--
	*s.message = append(ohttp.StreamResponse{ID: id, Status: status, Size: len(body)}.Append(*s.message), body...)
	if len(*s.message) >= fullMessage {
		s.send()
	}
}

// Flush sends the responses that wait, at once unless the last message has only just left.
func (s *Stream) Flush() { s.spacer.Flush() }

// send needs mu.
func (s *Stream) send() {
	message := s.message
	if message == nil {
		return
	}
	s.socket.Send(*message)
	if s.message, *message = nil, (*message)[:0]; cap(*message) <= 4*fullMessage { // or every buffer would grow to the largest response in turn
		messages.Put(message)
	}
}
