package ohttp

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// headerSize covers an encapsulated request's key ID and cipher suite.
	headerSize = 7
	// The sizes of AES-128-GCM. A response's own nonce is as long as the longer of the first two.
	keySize, nonceSize, tagSize = 16, 12, 16
	responseNonceSize           = keySize

	requestLabel  = "message/bhttp request\x00"
	responseLabel = "message/bhttp response"
)

// ErrForged reports a response that the holder of the key did not encapsulate for this request.
var ErrForged = errors.New("the sealed response does not open")

var errLowOrder = errors.New("the index's key is unusable: it is a point of low order")

// An Exchange is the secret that one request leaves at both ends, for its response.
type Exchange struct {
	secret [responseNonceSize]byte
	// enc is the request's ephemeral public key.
	enc [publicSize]byte
}

// Encapsulate encrypts a request for the key's holder, under a new ephemeral key. All results of one protocol have the same size.
func (c KeyConfig) Encapsulate(r Request) (encapsulated []byte, x Exchange, err error) {
	message, size := r.append(make([]byte, 0, paddedRequest+1)), r.paddedSize()
	if message = message[:len(message)-1]; len(message) > size { // an empty trailer may be left out
		return nil, Exchange{}, fmt.Errorf("a request of %d bytes would stand out from those of %d", len(message), size)
	}
	s := senders.Get().(*sender)
	defer senders.Put(s)
	ephemeral := s.next(c, time.Now())
	if !ephemeral.Secret.Valid() {
		return nil, Exchange{}, errLowOrder
	}
	cipher, x := s.to.schedule(&ephemeral.Public, &ephemeral.Secret)
	encapsulated = append(append(make([]byte, 0, headerSize+publicSize+size+tagSize), s.to.header...), x.enc[:]...)
	return cipher.seal(encapsulated, pad(message, 0, size)), x, nil
}

// AppendResponse pads and encapsulates the response. Its body must not overlap dst's spare room.
func (x Exchange) AppendResponse(dst []byte, r Response) []byte {
	return x.AppendPadded(dst, r, PaddedSize)
}

// AppendPadded is AppendResponse with another rule in place of PaddedSize.
func (x Exchange) AppendPadded(dst []byte, r Response, paddedSize func(int) int) []byte {
	head := r.appendHead(make([]byte, 0, 128))
	size := paddedSize(len(head) + len(r.Body) + 1) // the padding's first zero is the empty trailer
	start := len(dst) + responseNonceSize
	dst = slices.Grow(dst, responseNonceSize+size+tagSize)[:start]
	responseNonce := dst[start-responseNonceSize:]
	_, _ = rand.Read(responseNonce) // it never fails
	dst = pad(append(append(dst, head...), r.Body...), start, size)
	return x.cipher(responseNonce).seal(dst[:start], dst[start:])
}

// OpenResponse opens an encapsulated response in place.
func (x Exchange) OpenResponse(encapsulated []byte) (Response, error) {
	if len(encapsulated) < responseNonceSize {
		return Response{}, ErrForged
	}
	box := encapsulated[responseNonceSize:]
	message, err := x.cipher(encapsulated[:responseNonceSize]).open(box[:0], box)
	if err != nil {
		return Response{}, ErrForged
	}
	return parseResponse(message)
}
