package ohttp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A stream is a WebSocket that carries many encapsulated requests at once, each as it would be the body of a POST.
//
//	request  = uint(ID) | bytes(encapsulated request)
//	response = uint(ID) | uint(HTTP status) | bytes(encapsulated response, or nothing)
//
// A message holds any number of either. An empty message asks for a sign of life, and gets an empty one.
const (
	// StreamProtocol is the WebSocket's subprotocol, and StreamProtocolHeader the field that names it.
	StreamProtocol       = "hushdex-sealed"
	StreamProtocolHeader = "Sec-Websocket-Protocol"

	// MaxStreamRequests and MaxStreamMessage bound a message of requests.
	MaxStreamRequests = 256
	MaxStreamMessage  = 64 << 10
	// MaxStreamOpen bounds a stream's requests that have no response.
	MaxStreamOpen = 8192
	// StreamOverhead is the most that a stream adds to a request or a response.
	StreamOverhead = 2 * binary.MaxVarintLen64
)

// A StreamRequest is one of a message's requests.
type StreamRequest struct {
	ID           uint64
	Encapsulated []byte
}

// Append adds r to a message.
func (r StreamRequest) Append(message []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(message, r.ID), r.Encapsulated)
}

var errStreamLimits = fmt.Errorf("a message may hold %d requests of %d bytes", MaxStreamRequests, MaxRequestSize)

// ParseStreamRequests returns a message's requests, which alias it.
func ParseStreamRequests(message []byte) (requests []StreamRequest, _ error) {
	in := codec.NewReader(message)
	for in.Len() > 0 {
		r := StreamRequest{in.Uint64(), in.Bytes()}
		if len(requests) == MaxStreamRequests || len(r.Encapsulated) > MaxRequestSize {
			return nil, errStreamLimits
		}
		requests = append(requests, r)
	}
	return requests, in.Close()
}

// A StreamResponse is what comes before a response's body.
type StreamResponse struct {
	ID           uint64
	Status, Size int
}

// Append adds r to a message. The body must follow.
func (r StreamResponse) Append(message []byte) []byte {
	return codec.AppendCount(codec.AppendCount(codec.AppendUint(message, r.ID), r.Status), r.Size)
}

// ReadStreamResponse reads up to the next response's body. At the message's end it returns io.EOF.
func ReadStreamResponse(message io.ByteReader) (StreamResponse, error) {
	id, err := binary.ReadUvarint(message)
	if err != nil {
		return StreamResponse{}, err
	}
	status, statusErr := binary.ReadUvarint(message)
	size, sizeErr := binary.ReadUvarint(message)
	if errors.Join(statusErr, sizeErr) != nil || status > 599 || size > MaxResponseSize {
		return StreamResponse{}, codec.ErrMalformed
	}
	return StreamResponse{id, int(status), int(size)}, nil
}
