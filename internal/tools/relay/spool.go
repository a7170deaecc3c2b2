package relay

import (
	"errors"
	"io"
	"sync"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/web"
)

// chunkSize holds a response of the usual sizes, with its header. An app's is padded to 16 or 24 KiB.
const chunkSize = 25 << 10

var (
	errNoRoom  = errors.New("no room for the response")
	errTooLong = errors.New("the response is longer than any that an index sends")
)

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A spool holds one response until it is whole. The index is always read to the end at full speed before
// anything is sent, so it sees neither how fast a reader is nor whether it is still there. For the same
// reason nothing waits for room: a response that gets none is read all the same, and thrown away.
type spool struct {
	conn  *web.Conn
	first *[chunkSize]byte
	body  []byte
	// held leaves out the first chunk, which the gate bounds. So a response of the usual size always has room.
	held int
}

// fill reads a whole body, whose size is -1 if it is not known. The spool must then be closed.
func (s *spool) fill(from io.Reader, size int64) error {
	from = io.LimitReader(from, ohttp.MaxResponseSize+1)
	s.first = chunks.Get().(*[chunkSize]byte)
	// Room for a known size is taken at once, or responses that come together could each get a part, and none enough.
	// With the byte more, a read finds the end.
	need := int(min(size, ohttp.MaxResponseSize)) + 1
	for s.body = s.first[:0]; ; {
		if len(s.body) == cap(s.body) {
			need = min(2*len(s.body), ohttp.MaxResponseSize+1)
		}
		if need > cap(s.body) {
			if !s.conn.TryHold(need - s.held) {
				_, _ = io.Copy(io.Discard, from) // the reader is refused either way
				return errNoRoom
			}
			s.held, s.body = need, append(make([]byte, 0, need), s.body...)
		}
		n, err := from.Read(s.body[len(s.body):cap(s.body)])
		s.body = s.body[:len(s.body)+n]
		switch {
		case len(s.body) > ohttp.MaxResponseSize:
			return errTooLong
		case errors.Is(err, io.EOF) && int64(len(s.body)) < size:
			return io.ErrUnexpectedEOF
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// handOver comes before the body is given to the server, which counts its memory from then on.
func (s *spool) handOver() {
	if s.held > 0 {
		s.conn.Hold(-s.held)
	}
	s.held = 0
}

func (s *spool) close() {
	s.handOver()
	chunks.Put(s.first)
}
