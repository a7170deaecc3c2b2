package ohttp

import "github.com/hushdex/hushdex/internal/proto/lookup"

const (
	// paddedRequest is the size of every request that Hushdex's clients encapsulate, but for those of protocol 5. One lookup takes 64 bytes at most.
	paddedRequest, paddedNamedRequest = 128, 64
	// NamedRequestSize is that of an encapsulated request of protocol 5, whose answer is small.
	NamedRequestSize = headerSize + publicSize + paddedNamedRequest + tagSize
	// MaxRequestSize bounds an encapsulated request. It leaves other software room for its fields and its padding.
	MaxRequestSize = 8 << 10

	// smallestResponse holds nearly every bucket of 16 candidates with its records, so that nearly all responses look alike to a relay.
	smallestResponse = 16 << 10
	// largestResponse holds a frame of the largest size.
	largestResponse = 32 << 20
	// MaxResponseSize bounds an encapsulated response.
	MaxResponseSize = responseNonceSize + largestResponse + tagSize
)

func (r Request) paddedSize() int {
	if r.Path == lookup.LookupPath && len(r.Body) > 0 && lookup.Protocol(r.Body[0]) == lookup.Protocol5 {
		return paddedNamedRequest
	}
	return paddedRequest
}

// PaddedSize returns the size to which a response of n bytes is padded: 16 KiB, or that times a power of four.
func PaddedSize(n int) int {
	size := smallestResponse
	for size < n {
		size *= 4
	}
	return max(n, min(size, largestResponse))
}

// pad appends zeros to the message that starts at buf[start], until it has the given size.
func pad(buf []byte, start, size int) []byte {
	return append(buf, make([]byte, start+size-len(buf))...)
}
