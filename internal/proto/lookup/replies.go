package lookup

import (
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Reply settles one query in protocol 2. Only an OK reply has a bucket.
type Reply struct {
	ID     int
	Status Status
	Bucket Bucket
}

// BeginFrame appends the start of a frame of protocol 2. Replies are appended to it, and EndFrame completes it.
func BeginFrame(dst []byte, h Header) []byte { return h.append(dst, Protocol2) }

// BeginFrame4 is BeginFrame for protocol 4.
func BeginFrame4(dst []byte, h Header) []byte { return h.append(dst, Protocol4) }

// Append adds r to a frame. The caller keeps the frame within MaxFrameSize, which any one reply fits.
func (r Reply) Append(frame []byte) []byte { return r.AppendWith(frame, nil) }

// EndFrame completes a frame, given its bytes from the first that BeginFrame appended.
func EndFrame(frame []byte) { binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthSize)) }

// Replies reads a frame of protocol 2 or 4. What it returns aliases the frame.
type Replies struct {
	Header
	r codec.Reader
	// last is the highest status that is known.
	last Status
}

// Reset starts on a frame and reads its header.
func (p *Replies) Reset(frame []byte) {
	p.r, p.last = *codec.NewReader(frame), TooLarge
	p.Header = readHeader(&p.r, Protocol2, Protocol4)
}

// Next returns the next reply without looking into its bucket, or false at the end or on an error.
func (p *Replies) Next() (Reply, bool) {
	r := &p.r
	if r.Len() == 0 {
		return Reply{}, false
	}
	id, status := readOutcome(r, p.last)
	bucket := r.Bytes()
	if status != OK && len(bucket) > 0 {
		r.Fail()
	}
	return Reply{id, status, bucket}, r.Err() == nil
}

// Err reports whether the frame, as far as it was read, is malformed.
func (p *Replies) Err() error { return p.r.Err() }
