package relay

import (
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/web"
)

// chunkSize holds a response of the usual size, with its header.
const chunkSize = 20 << 10

var (
	errNoRoom  = errors.New("no room for the response")
	errTooLong = errors.New("the response is longer than any that an index sends")
)

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A spool holds one response until it is whole. The index is always read to the end at full speed before
// anything is sent, so it sees neither how fast a reader is nor whether it is still there. For the same
// reason nothing waits for room: a response that gets none is read all the same, and thrown away.
type spool struct {
	conn   *web.Conn
	chunks []*[chunkSize]byte
	// held leaves out the first chunk, which the gate bounds. So a response of the usual size always has room.
	size, held int
}

// fill reads a whole body. The spool must then be closed.
func (s *spool) fill(response *http.Response) error {
	body := io.LimitReader(response.Body, ohttp.MaxResponseSize+1)
	// Room for a known length is taken at once, or responses that come together could each get a part, and none enough.
	announced := int(min(response.ContentLength, ohttp.MaxResponseSize))
	for {
		if need := max(announced, s.size) / chunkSize * chunkSize; need > s.held {
			if need > announced {
				need *= 2
			}
			if !s.conn.TryHold(need - s.held) {
				s.close()
				_, _ = io.Copy(io.Discard, body) // the reader is refused either way
				return errNoRoom
			}
			s.held = need
		}
		if s.size == len(s.chunks)*chunkSize {
			s.chunks = append(s.chunks, chunks.Get().(*[chunkSize]byte))
		}
		n, err := body.Read(s.chunks[len(s.chunks)-1][s.size%chunkSize:])
		s.size += n
		switch {
		case s.size > ohttp.MaxResponseSize:
			return errTooLong
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// send hands the body to the server, which counts its memory from then on.
func (s *spool) send(to web.Response, head *web.Head) {
	for i, chunk := range s.chunks {
		if s.held > 0 {
			s.held -= chunkSize
			s.conn.Hold(-chunkSize)
		}
		to.Send(head, chunk[:min(chunkSize, s.size-i*chunkSize)], i == len(s.chunks)-1)
		chunks.Put(chunk)
		head, s.chunks[i] = nil, nil
	}
	s.chunks = nil
}

func (s *spool) close() {
	for _, chunk := range s.chunks {
		chunks.Put(chunk)
	}
	if s.held > 0 {
		s.conn.Hold(-s.held)
	}
	s.chunks, s.size, s.held = nil, 0, 0
}
