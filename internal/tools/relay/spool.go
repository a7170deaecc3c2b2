package relay

import (
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/hushdex/hushdex/internal/ohttp"
)

const (
	// chunkSize holds a response of the usual size, with its header.
	chunkSize = 20 << 10
	// spoolChunks is 256 MiB. It leaves out each response's first chunk, which admission bounds.
	spoolChunks = 256 << 20 / chunkSize
)

var (
	errNoRoom  = errors.New("no room for the response")
	errTooLong = errors.New("the response is longer than any that an index sends")
)

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A spool holds responses between the index and their readers. The index is always read to the end at
// full speed, so it sees neither how fast a reader is nor whether it is still there. For the same
// reason nothing waits for room: a response that gets none is read all the same, and thrown away.
type spool struct {
	mu    sync.Mutex
	held  map[reader]int
	total int
}

// reserve lets a reader hold half as much as is free, so that some is always left for the next.
func (s *spool) reserve(r reader, n int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if 2*(s.held[r]+n) > spoolChunks-s.total {
		return false
	}
	if s.held == nil {
		s.held = map[reader]int{}
	}
	s.held[r] += n
	s.total += n
	return true
}

func (s *spool) release(r reader, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total -= n
	if s.held[r] -= n; s.held[r] == 0 {
		delete(s.held, r)
	}
}

// A spooled is one response's body. It must be closed.
type spooled struct {
	spool          *spool
	reader         reader
	chunks         []*[chunkSize]byte
	size, reserved int
}

// fill reads a whole body.
func (b *spooled) fill(response *http.Response) error {
	body := io.LimitReader(response.Body, ohttp.MaxResponseSize+1)
	// Room for a known length is taken at once, or responses that come together could each get a part, and none enough.
	announced := int(min(response.ContentLength, ohttp.MaxResponseSize)) / chunkSize
	for {
		if more := max(announced, b.size/chunkSize) - b.reserved; more > 0 {
			if !b.spool.reserve(b.reader, more) {
				b.close()
				_, _ = io.Copy(io.Discard, body) // the reader is refused either way
				return errNoRoom
			}
			b.reserved += more
		}
		if b.size == len(b.chunks)*chunkSize {
			b.chunks = append(b.chunks, chunks.Get().(*[chunkSize]byte))
		}
		n, err := body.Read(b.chunks[len(b.chunks)-1][b.size%chunkSize:])
		b.size += n
		switch {
		case b.size > ohttp.MaxResponseSize:
			return errTooLong
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// send writes the body until the reader is gone.
func (b *spooled) send(w io.Writer) {
	for i, chunk := range b.chunks {
		if _, err := w.Write(chunk[:min(chunkSize, b.size-i*chunkSize)]); err != nil {
			return
		}
	}
}

func (b *spooled) close() {
	for _, chunk := range b.chunks {
		chunks.Put(chunk)
	}
	if b.reserved > 0 {
		b.spool.release(b.reader, b.reserved)
	}
	b.chunks, b.size, b.reserved = nil, 0, 0
}
