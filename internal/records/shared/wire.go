// Package shared lets all of a relay's readers have the same copy of the records. The relay's Keeper fetches the index's
// signed updates once, and each reader's Follower replays them. The index sees none of a follower's requests, so it can
// stall, pad or fork only a whole relay's copy. The relay also says when the copy is to be used, and all its readers
// switch at the same instant. docs/protocol.md describes the bytes, and journal/shared-records.md the attacks.
package shared

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// ContentType is that of a follower's POST to the relay's URL, and of the response.
const ContentType = "application/vnd.hushdex.shared-records"

const (
	version = 1
	// notice is how long a statement holds, and so how far ahead a switch is announced.
	notice = 3 * time.Second
	// pollEvery is the pause of a keeper or follower that is up to date. A copy is at most two of them old.
	pollEvery = 500 * time.Millisecond
	// batchSize is the size at which a response takes no further step.
	batchSize = 256 << 10
	// MaxResponseSize is more than the largest response takes.
	MaxResponseSize = 2*batchSize + records.MaxSignedSize
)

var errVersion = errors.New("unknown version of the protocol for shared records")

// A request asks for a statement and, unless held is nil, for the steps that follow it.
type request struct{ held *lookup.Held }

func (q request) append(dst []byte) []byte {
	if dst = codec.AppendBool(append(dst, version), q.held != nil); q.held == nil {
		return dst
	}
	return q.held.Append(dst)
}

func parseRequest(b []byte) (q request, _ error) {
	r := codec.NewReader(b)
	if r.Uint64() != version {
		return q, errVersion
	}
	if r.Bool() {
		q.held = new(lookup.ReadHeld(r))
	}
	return q, r.Close()
}

// A statement is what a relay tells all its readers alike.
type statement struct {
	// run changes when the relay is started again.
	run uint64
	// limit is the room that a copy needs. It is the relay's setting, and does not follow the records' size, which the index could pad.
	limit int
	// use says whether lookups may rely on the copy. If switchIn is not 0, that changes after so long.
	use      bool
	switchIn time.Duration
}

// A Response is a statement and some steps.
type Response struct {
	statement
	// lost is set if no step follows from what the reader holds, so that it must start again. more is set if further steps are ready.
	lost, more bool
	steps      [][]byte
}

// Size returns about the bytes that the response takes.
func (p *Response) Size() (size int) {
	for _, step := range p.steps {
		size += len(step) + binary.MaxVarintLen32
	}
	return size + 32
}

// Append encodes p.
func (p *Response) Append(dst []byte) []byte {
	dst = codec.AppendCount(codec.AppendUint(append(dst, version), p.run), p.limit)
	dst = codec.AppendCount(codec.AppendBool(dst, p.use), int((p.switchIn+time.Millisecond-1)/time.Millisecond))
	dst = codec.AppendBool(codec.AppendBool(dst, p.lost), p.more)
	return codec.AppendList(dst, p.steps, func(step, dst []byte) []byte { return codec.AppendBytes(dst, step) })
}

// maxLimit is a TiB.
const maxLimit = 1 << 40

// parseResponse returns one that aliases b.
func parseResponse(b []byte) (p Response, _ error) {
	r := codec.NewReader(b)
	if r.Uint64() != version {
		return p, errVersion
	}
	p.run, p.limit = r.Uint64(), int(min(r.Uint64(), maxLimit))
	p.use, p.switchIn = r.Bool(), time.Duration(codec.Uint[uint32](r))*time.Millisecond
	p.lost, p.more, p.steps = r.Bool(), r.Bool(), codec.List(r, (*codec.Reader).Bytes)
	return p, r.Close()
}
